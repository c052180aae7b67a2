//! Runs a node on real sockets and a real clock.

mod handle;

pub use handle::{Busy, Handle};
