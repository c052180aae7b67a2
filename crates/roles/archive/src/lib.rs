//! The archive: everything durable but the log.
//!
//! An archive pulls blocks from a resolver, keeps them, and makes from them whatever other nodes need in order
//! to start, to catch up or to look at the past. Start reading at `archive`, which ties these together:
//!
//! | module | does |
//! |---|---|
//! | `block_fetcher`, `root_collector`, `site_watch` | pull in blocks, and the executors' roots |
//! | `spool` | keeps new blocks aside while every archive waits for a refill |
//! | `root_checker` | hashes what only one executor has voted on |
//! | `storage` | holds the blocks, the batch headers and the checkpoints |
//! | `records`, `files`, `block_writer` | put those on the disk |
//! | `reader`, `server` | read them back, and answer other nodes |
//! | `compaction` | makes the next checkpoint |
//! | `closes` | records why each instruction was open at a day's close |
//! | `retention` | says what may be pruned, here and in the log |
//! | `floors` | promises epochs to both logs, and keeps the base ledger's floor |
//! | `scrub` | finds damage |
//! | `stages` | notices when backing up, anchoring or storing stands still |
//! | `backup` | keeps in the object store all that a recovery needs, and refills the disk from there |
//! | `salvage` | reads what is left of the backup and of old disks, for `keelhaul recover` |
//!
//! Its historian has all history copied to the object store, and makes statements from it.
//!
//! Archives need no consensus among themselves. Their files are pure functions of the log, alike to the byte, so one
//! that lacks something stays silent about it until it has refilled from the store. Workers do all that is slow, such
//! as syncing blocks and making checkpoints, so that the archive's own thread never waits for it.

mod archive;
mod backup;
mod block_fetcher;
mod block_writer;
mod closes;
mod compaction;
mod files;
mod floors;
mod peers;
mod reader;
mod records;
mod retention;
mod root_checker;
mod root_collector;
mod salvage;
mod scrub;
mod server;
mod settings;
mod site_watch;
mod spool;
mod stages;
mod storage;

pub use keelhaul_history::{annex_keys, proofs_in};

pub use archive::Archive;
pub use backup::{NewBackup, SpooledEntry, check_snapshots};
pub use closes::{record_closes_in_children, record_of_close, serve_closes};
pub use floors::{Finality, known_finality, save_succession};
pub use salvage::Remains;
pub use settings::Settings;
pub use storage::{
    batches::{Batch, OpenBatch},
    segment::HistoryRecord,
};
