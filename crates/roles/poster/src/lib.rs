//! The way from the archives to the base ledger, on which each batch goes exactly once.
//!
//! Each archive is wrapped in [`Signing`], which composes the venue's next entry and signs it. A [`Poster`] only carries
//! that to the ledger, so nothing that it says is believed. Neither keeps its place on disk: each reads from the ledger how
//! far posting has come.
//!
//! | module | does |
//! |---|---|
//! | `ledger_watcher` | follows the ledger's newest entries, and the verdicts on challenges |
//! | `fork_check` | checks that the headers there are this venue's own |
//! | `observer` | joins those two, and tells the cluster how far settlement has come |
//! | `feeds` | fetches headers, annexes and transactions, and has the transactions compressed |
//! | `pace` | decides when that compression yields to other work |
//! | `schedule` | decides when in a slot to post |
//! | `certifier` | gathers the mirrors' signatures |
//! | `composer` | joins those four, and makes the next entry |
//! | `records`, `recorder` | keep what no older plan may undo, and withhold the bodies that are private |
//! | `expiries` | keeps an id from being called expired before the ledger knows |
//! | `postscripts` | tells the ledger of revocations, and of other closures that no batch follows |
//! | `warm_up` | keeps a restarted archive unhealthy until it can offer bodies |
//! | `signing`, `poster` | are the two nodes |

mod certifier;
mod composer;
mod expiries;
mod feeds;
mod fork_check;
mod ledger_watcher;
mod observer;
mod pace;
mod poster;
mod postscripts;
mod recorder;
mod records;
mod schedule;
mod signing;
mod voucher;
mod warm_up;

pub use composer::Compression;
pub use observer::Observer;
pub use poster::Poster;
pub use recorder::Recorder;
pub use records::{LedgerHistory, Publishing, RECORD_FILE_PREFIX, Record};
pub use signing::{Signer, Signing};
