//! Brings a venue back after a disaster, and keeps its generations apart.

mod lease;

pub use lease::{Leaseholder, Leases};
