//! The chain as a fold over the replicas' log.
//!
//! Slots and rewrites are commands like any other, so no replica's clock or dice can make it differ. The
//! log is never pruned, and is the only copy of final payloads: memory holds where each one is.

use std::io;

use bytes::Bytes;
use keelhaul_protocol::{
    Fatal,
    ledger::{Author, Entry, Height, PAGE_ENTRIES_MAX, Reply, Request, Response, Rewrite},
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
pub(crate) struct StateMachine {
    pub applied: LogIndex,
    pub chain: Chain,
    /// Every final entry, the venue's without their payloads.
    final_entries: Vec<Entry>,
    /// For each height, the last append that was accepted there.
    appends: Vec<LogIndex>,
}

impl StateMachine {
    /// Applies the log's next command, and gives the answer if it was a request.
    pub fn apply(&mut self, command: Command) -> Option<Response> {
        self.applied = self.applied.next();
        match command {
            Command::Barrier => None,
            Command::EndSlot(rewrite) => {
                if let Some(rewrite) = rewrite {
                    self.chain.rewrite(rewrite).expect("a seeded rewrite has a valid depth");
                }
                self.chain.tick();
                self.move_final_entries();
                None
            }
            Command::Serve(author, request) => {
                let response = self.chain.serve(author, request);
                if let Reply::Accepted(link) = response.reply {
                    self.appends.resize(index(link.height), LogIndex::default());
                    self.appends.push(self.applied);
                }
                Some(response)
            }
        }
    }

    /// Answers a request that changes nothing, or gives `None` while the log is repairing what it needs.
    pub fn read(
        &mut self,
        replica: &mut Replica,
        author: Author,
        request: Request,
    ) -> Result<Option<Response>, Fatal> {
        let Request::Entries { from, limit, pending } = request else {
            return Ok(Some(self.chain.serve(author, request)));
        };
        let limit = limit.min(PAGE_ENTRIES_MAX) as usize;
        let older = (index(from)..self.final_entries.len())
            .take(limit)
            .map(|index| self.read_final_entry(replica, index));
        let Some(mut entries) = older.collect::<Result<Option<Vec<_>>, _>>()? else { return Ok(None) };
        entries.extend(self.chain.page(from, (limit - entries.len()) as u32, pending));
        Ok(Some(Response { head: self.chain.head(), reply: Reply::Entries(entries) }))
    }

    fn move_final_entries(&mut self) {
        while let Some(mut entry) = self.chain.take_final() {
            if entry.author == Author::Venue {
                entry.payload = Bytes::new();
            }
            self.final_entries.push(entry);
        }
    }

    fn read_final_entry(&self, replica: &mut Replica, index: usize) -> Result<Option<Entry>, Fatal> {
        let entry = self.final_entries[index].clone();
        if entry.author != Author::Venue {
            return Ok(Some(entry));
        }
        let Some(bytes) = replica.read(self.appends[index], 1)?.into_iter().next() else { return Ok(None) };
        let Command::Serve(_, Request::Append(append)) = Command::decode(&bytes)? else {
            panic!("the log has changed under the entry at {:?}", entry.height);
        };
        Ok(Some(Entry { payload: append.payload, ..entry }))
    }
}

fn index(height: Height) -> usize {
    height.0.saturating_sub(1) as usize
}
