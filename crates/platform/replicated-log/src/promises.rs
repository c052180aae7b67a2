//! Telling a restart of the process from one after which the disk may be old.
//!
//! Before a replica votes or acknowledges, it notes how far its disk has come in the machine's memory, which no copy of
//! a disk carries. If the next process finds all of that on the disk, nothing that was promised is forgotten. It then
//! *continues* the same life, and is to its peers as if that had only been paused. So if a successor has run on another
//! machine meanwhile, it is outlived as a paused process would be.

use std::{collections::BTreeMap, io};

use keelhaul_disk::Disk;
use serde::{Deserialize, Serialize};

use crate::{lives::Life, log::Position, member::Member, persistence::Durable, wire::Peer};

/// All that a life may have promised to remember.
#[derive(PartialEq, Serialize, Deserialize)]
struct Promises {
    life: Life,
    lives: BTreeMap<Peer, Life>,
    /// The vote needs no note, since a replica joins as one that has voted.
    term: u64,
    synced: Position,
}

impl Promises {
    fn of(member: &Member) -> Option<Self> {
        let log = member.log();
        let synced = log.position(member.raft.raft_log.persisted.max(log.pruned().index))?;
        Some(Self { life: member.lives.own, lives: log.lives().clone(), term: member.raft.term, synced })
    }

    fn are_kept_by(&self, member: &Member) -> bool {
        let log = member.log();
        log.is_whole()
            && !log.is_unmarked()
            && log.lives().get(&member.raft.id) == Some(&self.life)
            && self.lives.iter().all(|(peer, life)| log.lives().get(peer) >= Some(life))
            && log.hard_state().0 >= self.term
            && log.position(self.synced.index) == Some(self.synced)
    }
}

/// A replica's note in its machine's memory.
pub struct PromiseNote {
    disk: Box<dyn Disk>,
    noted: Option<Promises>,
}

impl PromiseNote {
    pub fn load(disk: Box<dyn Disk>) -> Self {
        let noted = disk.volatile_note().and_then(|bytes| postcard::from_bytes(&bytes).ok()).flatten();
        Self { disk, noted }
    }

    /// The life that left the note, if a replica that has just been opened holds all that it promised.
    pub fn life_to_continue(&self, member: &Member) -> Option<Life> {
        self.noted.as_ref().filter(|promises| promises.are_kept_by(member)).map(|promises| promises.life)
    }

    /// It must come before anything is promised. A life that `may_have_forgotten` leaves nothing to continue.
    pub fn update(&mut self, _: &Durable, member: &Member, may_have_forgotten: bool) -> io::Result<()> {
        let promises = Promises::of(member).filter(|_| !may_have_forgotten);
        if promises != self.noted {
            self.disk.set_volatile_note(&postcard::to_stdvec(&promises).map_err(io::Error::other)?)?;
            self.noted = promises;
        }
        Ok(())
    }
}
