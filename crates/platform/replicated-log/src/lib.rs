//! A replicated log of byte strings.
//!
//! A [`Replica`] is one copy. The `raft` library elects leaders and replicates entries, and this crate
//! gives it what it leaves open: files (`log`), a `wire` format, and `election` timers. It also takes away one of
//! Raft's assumptions, that a disk remembers. A replica cannot tell an old disk from a good one, so after every
//! start it goes through `recovery`: it takes no part in Raft until its peers have shown it all that it may have
//! forgotten. `journal/restarting-without-trusting-the-disk.md` has the argument. Of two processes with one name,
//! only the newer of those `lives` counts. A log begins, or goes on without
//! a replica that it should have waited for, only on the word of an [`operator`].
//! The log's own `roster` says which those are, and `attendance` changes it as replicas come and go. Whenever it goes on
//! without one, the archives vouch for it through `epochs`.
//!
//! Start reading at `replica`. It passes Raft's output through `persistence`, which syncs before anything is promised,
//! and `ranking` moves the lead to the replica that would commit soonest.

mod attendance;
mod election;
mod epochs;
mod lives;
mod log;
mod member;
pub mod operator;
mod persistence;
mod proposals;
mod raft_storage;
mod ranking;
mod recovery;
mod repair;
mod replica;
mod roster;
mod settings;
mod stopped;
mod timers;
mod window;
mod wire;

pub use replica::Replica;
pub use roster::REPLICAS_MAX;
pub use settings::Settings;
pub use stopped::StoppedLog;
