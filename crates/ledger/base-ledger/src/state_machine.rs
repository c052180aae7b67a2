//! The chain as a fold over the replicas' log.
//!
//! Slots and rewrites are commands like any other, so no replica's clock or randomness can make it differ. The
//! log is never pruned, and is the only copy of final payloads: a checkpoint says where each one is.

use std::io;

use bytes::Bytes;
use keelhaul_protocol::{
    Fatal, Timestamp,
    ledger::{Author, FinalEnd, Height, LedgerEntry, PAGE_ENTRIES_MAX, Reply, Request, Response, Rewrite},
    log::LogIndex,
};
use keelhaul_replicated_log::Replica;
use serde::{Deserialize, Serialize};

use keelhaul_disk::Disk;

use crate::{
    Chain,
    checkpoint::{Checkpoint, CheckpointFiles, FinalEntry},
};

/// A checkpoint follows this many commands, so a restart applies at most 8 MiB of the log.
const CHECKPOINT_COMMANDS: u64 = 32;
/// A replica that is catching up makes them less often, as each one takes several syncs.
const CHECKPOINT_COMMANDS_WHILE_BEHIND: u64 = 1024;

/// One entry of the replicas' log.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Command {
    /// Changes nothing. A new leader that has applied its own has applied all before it.
    Barrier,
    /// Ends the running slot, perhaps with a rewrite.
    EndSlot(Option<Rewrite>),
    /// A request that changes the chain.
    Serve(Author, Request),
}

impl Command {
    /// Nothing reads the time. It makes the entries of two histories differ, even in idle slots, and replicas tell a folder
    /// of another history by that.
    pub fn encode(&self, proposed_at: Timestamp) -> Bytes {
        postcard::to_stdvec(&(self, proposed_at)).expect("encoding into memory cannot fail").into()
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, Fatal> {
        if bytes.is_empty() {
            return Ok(Self::Barrier);
        }
        postcard::from_bytes(bytes).map_err(|_| io::Error::other("the log is not a base ledger's"))
    }
}

/// The chain after some prefix of the log.
pub(crate) struct StateMachine {
    state: Checkpoint,
    files: CheckpointFiles,
    /// What was applied when the last checkpoint was saved.
    saved: LogIndex,
}

impl StateMachine {
    /// Starts from the checkpoint on a disk, or from the start of the log if it has no sound one.
    pub fn open(disk: Box<dyn Disk>) -> Result<Self, Fatal> {
        let mut files = CheckpointFiles(disk);
        let state = files.load()?;
        Ok(Self { saved: state.applied, state, files })
    }

    /// The last command that was applied. It goes back to the start if the checkpoint's files prove damaged.
    pub fn applied(&self) -> LogIndex {
        self.state.applied
    }

    pub fn chain(&self) -> &Chain {
        &self.state.chain
    }

    /// The last append that it has applied, or else the log's first entry. An append names its parent, and so the whole chain.
    pub fn last_append(&mut self) -> Result<LogIndex, Fatal> {
        let (mut found, mut height) =
            (self.state.appends.values().max().copied(), self.chain().head().finalized.height);
        while found.is_none() && height.0 > 0 {
            found = self.files.read_final_entry(height)?.and_then(|entry| entry.append);
            height.0 -= 1;
        }
        Ok(found.unwrap_or(LogIndex(1)))
    }

    /// Applies the log's next command, and gives the answer if it was a request.
    pub fn apply(&mut self, command: Command) -> Result<Option<Response>, Fatal> {
        let state = &mut self.state;
        state.applied = state.applied.next();
        match command {
            Command::Barrier => Ok(None),
            Command::EndSlot(rewrite) => {
                if let Some(rewrite) = rewrite {
                    state.chain.rewrite(rewrite).expect("a seeded rewrite has a valid depth");
                }
                state.chain.tick();
                self.store_final_entries().map(|()| None)
            }
            Command::Serve(author, request) => {
                let notes_before = state.chain.head().notes;
                let response = state.chain.serve(author, request);
                if let Reply::Accepted(link) = response.reply {
                    state.appends.insert(link.height, state.applied);
                }
                for note in state.chain.board.page(notes_before + 1, u32::MAX) {
                    state.notes_bytes = self.files.write_note(state.notes_bytes, &note)?;
                }
                Ok(Some(response))
            }
        }
    }

    /// Saves a checkpoint if enough was applied since the last.
    pub fn save_if_due(&mut self, committed: LogIndex) -> Result<(), Fatal> {
        let is_behind = self.applied() < committed;
        let interval = if is_behind { CHECKPOINT_COMMANDS_WHILE_BEHIND } else { CHECKPOINT_COMMANDS };
        if self.applied().0 >= self.saved.0 + interval {
            self.files.save(&self.state)?;
            self.saved = self.applied();
        }
        Ok(())
    }

    /// Answers a request that changes nothing, or gives `None` while what it needs is being repaired.
    pub fn read(
        &mut self,
        replica: &mut Replica,
        author: Author,
        request: Request,
    ) -> Result<Option<Response>, Fatal> {
        match request {
            Request::Entries { from, limit, pending } => self.read_entries(replica, from, limit, pending),
            _ => Ok(Some(self.state.chain.serve(author, request))),
        }
    }

    /// Whether the chain and the notice board go on from there. It is `None` if the state was discarded as damaged.
    pub fn holds(&mut self, end: &FinalEnd) -> Result<Option<bool>, Fatal> {
        let (last, checksum) = (self.chain().head().finalized, self.chain().board.checksum(end.notes));
        if checksum.is_none() || end.notes_checksum.is_some_and(|it| Some(it) != checksum) {
            return Ok(Some(false));
        } else if end.height >= last.height {
            return Ok(Some((end.height, end.hash) == (last.height, last.hash)));
        }
        match self.files.read_final_entry(end.height.next())? {
            Some(child) => Ok(Some(child.entry.parent == end.hash)),
            None => self.start_again("a final entry is damaged").map(|()| None),
        }
    }

    /// Forgets what was applied if the log no longer has it all, since other entries may take its place.
    pub fn stay_within(&mut self, last: LogIndex) -> Result<(), Fatal> {
        if self.applied() > last { self.start_again("it is beyond the end of the log") } else { Ok(()) }
    }

    fn start_again(&mut self, reason: &str) -> Result<(), Fatal> {
        self.state = self.files.discard(reason)?;
        self.saved = self.applied();
        Ok(())
    }

    fn read_entries(
        &mut self,
        replica: &mut Replica,
        from: Height,
        limit: u32,
        pending: bool,
    ) -> Result<Option<Response>, Fatal> {
        let (head, limit) = (self.chain().head(), limit.min(PAGE_ENTRIES_MAX) as usize);
        let mut entries = Vec::new();
        for height in (from.0.max(1)..=head.finalized.height.0).take(limit) {
            let Some(entry) = self.read_final_entry(replica, Height(height))? else { return Ok(None) };
            entries.push(entry);
        }
        entries.extend(self.chain().page(from, (limit - entries.len()) as u32, pending));
        Ok(Some(Response { head, reply: Reply::Entries(entries) }))
    }

    fn store_final_entries(&mut self) -> Result<(), Fatal> {
        while let Some(mut entry) = self.state.chain.take_final() {
            // A filler may stand where an append was rewritten.
            let append = self.state.appends.remove(&entry.height).filter(|_| entry.author == Author::Venue);
            if append.is_some() {
                entry.payload = Bytes::new();
            }
            self.files.write_final_entry(&FinalEntry { entry, append })?;
        }
        Ok(())
    }

    fn read_final_entry(
        &mut self,
        replica: &mut Replica,
        height: Height,
    ) -> Result<Option<LedgerEntry>, Fatal> {
        let Some(FinalEntry { entry, append }) = self.files.read_final_entry(height)? else {
            return self.start_again("a final entry is damaged").map(|()| None);
        };
        let Some(index) = append else { return Ok(Some(entry)) };
        let Some(bytes) = replica.read(index, 1)?.into_iter().next() else { return Ok(None) };
        let Command::Serve(_, Request::Append(append) | Request::Displace { append, .. }) =
            Command::decode(&bytes)?
        else {
            return self.start_again("a final entry is not this log's").map(|()| None);
        };
        Ok(Some(LedgerEntry { payload: append.payload, ..entry }))
    }
}

#[test]
fn the_format_is_pinned() {
    keelhaul_golden::Schema::default()
        .with::<Command>("an entry of the log")
        .assert_pinned("base-ledger-log");
}
