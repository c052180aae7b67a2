//! The poster, which carries batches to the base ledger exactly once, as a rollup's batch submitter does.
//!
//! A poster has no disk. It reads from the ledger how far posting has come, and goes on from there.
//!
//! | module | does |
//! |---|---|
//! | `ledger_watcher` | follows the ledger's newest entries, and the verdicts on challenges |
//! | `fork_check` | checks that the headers there are this venue's own |
//! | `feeds` | fetches headers and transactions from the archives, and compresses the transactions |
//! | `pace` | decides when that compression yields to other work |
//! | `memos` | posts what a recovery must know of those transactions, and no entry says |
//! | `schedule` | decides when in a slot to post |
//! | `poster` | joins these, and tells the cluster how far settlement has come |
//! | `observer` | joins the first two alone, for a gateway that hears no poster |

mod feeds;
mod fork_check;
mod ledger_watcher;
mod memos;
mod observer;
mod pace;
mod poster;
mod schedule;

pub use observer::Observer;
pub use pace::Background;
pub use poster::Poster;
