//! The base ledger: a slow public chain that now and then rewrites its newest entries.
//!
//! It knows nothing of what its entries mean. [`Chain`] is the whole model, with no clock or disk.
//! [`Ledger`] is one replica of it, and [`http`] is how the public reaches one.

mod chain;
mod checkpoint;
mod final_ends;
pub mod http;
mod node;
mod notice_board;
mod read_index;
mod state_machine;

pub use chain::{Chain, seeded_rewrite};
pub use node::{Ledger, Settings};
pub use notice_board::find_stamp;
