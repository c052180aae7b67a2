//! Speculation and resolution: parallel execution whose outcome is exactly the serial one.
//!
//! A transaction has a cheap part, its checks and legs, and sometimes a dear one, its asset's rule.
//!
//! - An [`Executor`] *speculates*: it runs a *chunk* of transactions on slightly old state, and returns a
//!   *trace* of each rule that ran. What the chunk is expected to read comes *enclosed* with it, and the
//!   executor *fetches* the rest from the shards. A resolver that is short of time encloses nothing, and has it
//!   all fetched from the spare resolver: see [`Reads`].
//! - A [`Resolver`] walks the log in order over the exact state. It applies the legs, which are guarded
//!   deltas and so never conflict, and takes each rule's verdict from its trace if the trace's
//!   *observations* still hold. If not, that is a *conflict*, and it *re-runs* that one rule on the spot.
//! - While conflicts are costing it time, it *scouts* ahead and tells the executors what rules will read.
//!   Where even that fails, speculation is *futile*: the resolver runs the rules itself, and sends out only a
//!   *sample*, to learn when the traffic has changed.
//!
//! Neither has a disk. Both start from an archive's checkpoint, and all that they hold can be recomputed.

mod executor;
mod habits;
mod loader;
mod pace;
mod resolver;

pub use executor::Executor;
pub use resolver::{Reads, Reruns, Resolver, Settings};

use keelhaul_clearing::View;
use keelhaul_protocol::speculate::{Cell, Key};

/// What a key holds in a view.
fn cell(view: &impl View, (account, asset): Key) -> Cell {
    view.account(account).map(|record| (record, view.balance(account, asset)))
}
