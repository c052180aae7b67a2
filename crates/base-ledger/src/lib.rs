//! The base ledger: a slow public chain that now and then rewrites its newest entries.
//!
//! It knows nothing of what its entries mean. [`Chain`] is the whole model, with no clock or disk.

mod board;
mod chain;

pub use board::find_stamp;
pub use chain::{Chain, seeded_rewrite};
