//! The [`Log`] as the Raft library wants to see it.

use std::{
    cell::{Cell, RefCell},
    io,
};

use raft::{GetEntriesContext, RaftState, StorageError, eraftpb};

use crate::{
    log::{Entry, Log, Position, weight},
    roster::Roster,
};

/// A full message for each of four followers.
const READ_BYTES_PER_TURN: usize = 2 << 20;

pub struct RaftStorage {
    pub log: RefCell<Log>,
    /// The library takes its members from each snapshot, so every snapshot has those that it has already.
    pub configuration: eraftpb::ConfState,
    /// What may still be read for followers in this turn. Left alone, the library would read a follower's whole
    /// window at once, and commits would wait.
    read_budget_bytes: Cell<usize>,
    /// The library panics on an error of the disk, so that is kept from it, here.
    failure: Cell<Option<io::Error>>,
}

impl RaftStorage {
    pub fn new(log: Log) -> Self {
        Self {
            log: RefCell::new(log),
            configuration: eraftpb::ConfState::default(),
            read_budget_bytes: Cell::new(READ_BYTES_PER_TURN),
            failure: Cell::new(None),
        }
    }

    /// Renews the budget for reads, and reports a read that failed.
    pub fn end_turn(&self) -> io::Result<()> {
        self.read_budget_bytes.set(READ_BYTES_PER_TURN);
        self.failure.take().map_or(Ok(()), Err)
    }

    /// A snapshot holds no state. It only says where the log goes on, and under which roster.
    pub fn snapshot_at(&self, pruned: Position, roster: Option<Roster>) -> eraftpb::Snapshot {
        let mut snapshot =
            eraftpb::Snapshot { data: Roster::to_bytes(roster), ..eraftpb::Snapshot::default() };
        let metadata = snapshot.mut_metadata();
        (metadata.term, metadata.index) = (pruned.term, pruned.index);
        metadata.mut_conf_state().clone_from(&self.configuration);
        snapshot
    }
}

impl raft::Storage for RaftStorage {
    fn initial_state(&self) -> raft::Result<RaftState> {
        let (log, mut state) = (self.log.borrow(), RaftState::default());
        (state.hard_state.term, state.hard_state.vote) = log.hard_state();
        state.hard_state.commit = log.committed();
        Ok(state)
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_size: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<eraftpb::Entry>> {
        let mut log = self.log.borrow_mut();
        let budget = self.read_budget_bytes.get();
        if budget > 0 {
            // A read that may reach the disk is the turn's last.
            let is_cached = log.is_cached(low);
            self.read_budget_bytes.set(0);
            match log.read(low, high - 1, max_size.into().map_or(usize::MAX, |size| size as usize)) {
                Ok(entries) if entries.is_empty() => {}
                Ok(entries) => {
                    if is_cached {
                        let bytes = entries.iter().map(|entry| weight(&entry.payload)).sum();
                        self.read_budget_bytes.set(budget.saturating_sub(bytes));
                    }
                    return Ok(entries.into_iter().map(Into::into).collect());
                }
                Err(error) => self.failure.set(Some(error)),
            }
        }
        Err(StorageError::LogTemporarilyUnavailable.into())
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        Ok(self.log.borrow().position(index).ok_or(StorageError::Unavailable)?.term)
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.log.borrow().pruned().index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.log.borrow().last().index)
    }

    fn snapshot(&self, _: u64, _: u64) -> raft::Result<eraftpb::Snapshot> {
        let log = self.log.borrow();
        Ok(self.snapshot_at(log.pruned(), log.roster_at(log.pruned().index)))
    }
}

impl From<Entry> for eraftpb::Entry {
    fn from(Entry { position: Position { term, index }, payload, roster }: Entry) -> Self {
        Self { term, index, data: payload, context: Roster::to_bytes(roster), ..Self::default() }
    }
}

impl From<&eraftpb::Entry> for Entry {
    fn from(entry: &eraftpb::Entry) -> Self {
        Self {
            position: Position { term: entry.term, index: entry.index },
            payload: entry.data.clone(),
            roster: Roster::from_bytes(&entry.context),
        }
    }
}

/// Where a snapshot says that the log goes on.
pub fn position_of(snapshot: &eraftpb::Snapshot) -> Position {
    Position { term: snapshot.get_metadata().term, index: snapshot.get_metadata().index }
}
