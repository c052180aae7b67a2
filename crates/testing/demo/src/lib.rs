//! What `keelhaul demo` adds to a local cluster: [`trade`], which is its traffic, and a [`front`] for the
//! console.
//!
//! No node has any way to kill another. That power stays with the demo's own process, which started them.

mod depository;
mod front;
mod traffic;

pub use depository::{open_depository, run_depository};
pub use front::{NodeCommands, front};
pub use traffic::{careless_rule, trade};
