//! What resolvers and executors share for optimistic parallel execution.
//!
//! A transaction has a cheap part, its checks and legs, and sometimes an expensive one, its asset's rule.
//!
//! - An executor *speculates*: it runs a *chunk* of transactions on slightly old state, and returns a *trace* of
//!   each rule that ran, which holds the rule's *read set* and its verdict.
//! - A resolver walks the log in order over the exact state. It applies the legs, which are guarded deltas and so
//!   never conflict. It takes each rule's verdict from its trace if the read set is still valid. If not, that is
//!   a *conflict*, and the resolver runs that one rule again itself.
//!
//! Neither has a disk. Both start from an archive's checkpoint, and all that they hold can be recomputed.

mod access_patterns;
mod checkpoint_loader;

use keelhaul_clearing::View;
use keelhaul_protocol::speculation::{Cell, Key};

pub use self::{
    access_patterns::AccessPatterns,
    checkpoint_loader::{CheckpointLoader, Loaded},
};

/// What a key holds in a view.
pub fn read_cell(view: &impl View, (account, asset): Key) -> Cell {
    view.account(account).map(|record| (record, view.balance(account, asset)))
}
