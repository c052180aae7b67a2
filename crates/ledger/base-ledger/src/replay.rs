//! The chain as a fold over the replicas' log.
//!
//! Slots and rewrites are commands like any other, so no replica's clock or dice can make it differ. The
//! log is never pruned, and is the only copy of final payloads: memory holds where each one is.

use std::io;

use bytes::Bytes;
use keelhaul_protocol::{
    Fatal,
    ledger::{Answer, Author, Entry, Height, PAGE_ENTRIES_MAX, Reply, Request, Rewrite},
    log::LogIndex,
};
use keelhaul_replicated_log::Replica;
use serde::{Deserialize, Serialize};

use crate::Chain;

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
    pub fn encode(&self) -> Bytes {
        postcard::to_stdvec(self).expect("encoding into memory cannot fail").into()
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, Fatal> {
        if bytes.is_empty() {
            return Ok(Self::Barrier);
        }
        postcard::from_bytes(bytes).map_err(|_| io::Error::other("the log is not a base ledger's"))
    }
}

/// The chain after some prefix of the log.
#[derive(Debug, Default)]
pub(crate) struct Replay {
    pub applied: LogIndex,
    pub chain: Chain,
    /// Every final entry, the venue's without their payloads.
    shelf: Vec<Entry>,
    /// For each height, the last append that was accepted there.
    appends: Vec<LogIndex>,
}

impl Replay {
    /// Applies the log's next command, and gives the answer if it was a request.
    pub fn apply(&mut self, command: Command) -> Option<Answer> {
        self.applied = self.applied.next();
        match command {
            Command::Barrier => None,
            Command::EndSlot(rewrite) => {
                if let Some(rewrite) = rewrite {
                    self.chain.rewrite(rewrite).expect("a seeded rewrite has a valid depth");
                }
                self.chain.tick();
                self.shelve();
                None
            }
            Command::Serve(author, request) => {
                let answer = self.chain.serve(author, request);
                if let Reply::Accepted(link) = answer.reply {
                    self.appends.resize(place(link.height), LogIndex::default());
                    self.appends.push(self.applied);
                }
                Some(answer)
            }
        }
    }

    /// Answers a request that changes nothing, or gives `None` while the log is repairing what it needs.
    pub fn read(
        &mut self,
        replica: &mut Replica,
        author: Author,
        request: Request,
    ) -> Result<Option<Answer>, Fatal> {
        let Request::Entries { from, limit, pending } = request else {
            return Ok(Some(self.chain.serve(author, request)));
        };
        let limit = limit.min(PAGE_ENTRIES_MAX) as usize;
        let shelved = (place(from)..self.shelf.len()).take(limit).map(|place| self.unshelve(replica, place));
        let Some(mut entries) = shelved.collect::<Result<Option<Vec<_>>, _>>()? else { return Ok(None) };
        entries.extend(self.chain.page(from, (limit - entries.len()) as u32, pending));
        Ok(Some(Answer { head: self.chain.head(), reply: Reply::Entries(entries) }))
    }

    fn shelve(&mut self) {
        while let Some(mut entry) = self.chain.take_final() {
            if entry.author == Author::Venue {
                entry.payload = Bytes::new();
            }
            self.shelf.push(entry);
        }
    }

    fn unshelve(&self, replica: &mut Replica, place: usize) -> Result<Option<Entry>, Fatal> {
        let entry = self.shelf[place].clone();
        if entry.author != Author::Venue {
            return Ok(Some(entry));
        }
        let Some(bytes) = replica.read(self.appends[place], 1)?.into_iter().next() else { return Ok(None) };
        let Command::Serve(_, Request::Append(append)) = Command::decode(&bytes)? else {
            panic!("the log has changed under the entry at {:?}", entry.height);
        };
        Ok(Some(Entry { payload: append.payload, ..entry }))
    }
}

fn place(height: Height) -> usize {
    height.0.saturating_sub(1) as usize
}
