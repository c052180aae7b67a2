//! A replicated log of byte strings.
//!
//! A [`Replica`] is one copy. The `raft` library elects leaders and replicates entries, and this crate
//! gives it what it leaves open: files, a wire format and timers. It also takes away one of Raft's
//! assumptions, that a disk remembers. A replica cannot tell an old disk from a good one, so after every
//! start it *recovers*: it takes no part in Raft until its peers have shown it all that it may have
//! forgotten. `journal/restarting-without-trusting-the-disk.md` has the argument.

mod log;
mod recovery;
mod replica;
mod settings;
mod store;
mod timers;
mod wire;

pub use replica::Replica;
pub use settings::Settings;
