//! An entry on its way from a sequencer's log to a resolver's workers. Nothing in between needs to decode it.

use std::sync::OnceLock;

use bytes::Bytes;
use keelhaul_clearing::{Packer, sharing};
use serde::{Deserialize, Serialize};

use super::{Command, LogEntry};
use crate::{Fatal, chain::Link};

/// A [`LogEntry`] in postcard.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EncodedEntry {
    is_linked: bool,
    /// Any link, and then the command.
    bytes: Bytes,
    #[serde(skip)]
    peeked: OnceLock<Option<Box<LogEntry>>>,
}

impl EncodedEntry {
    /// Takes an entry as the replicated log holds it. Those that consensus makes for itself are empty.
    pub fn of_payload(payload: Bytes) -> Self {
        if payload.is_empty() {
            return LogEntry { link: None, command: Command::Nothing }.into();
        }
        Self { is_linked: true, bytes: payload, peeked: OnceLock::new() }
    }

    /// Whether it has a link.
    pub fn is_linked(&self) -> bool {
        self.is_linked
    }

    /// The length of its encoding.
    pub fn size_bytes(&self) -> usize {
        self.bytes.len()
    }

    /// The entry, whose lists share these bytes.
    pub fn decode(mut self) -> Result<LogEntry, Fatal> {
        self.peeked.take().flatten().map_or_else(|| self.decode_anew(), |entry| Ok(*entry))
    }

    /// The same, unless it is malformed. It is kept for [`Self::decode`].
    pub fn peek(&self) -> Option<&LogEntry> {
        self.peeked.get_or_init(|| self.decode_anew().ok().map(Box::new)).as_deref()
    }

    fn decode_anew(&self) -> Result<LogEntry, Fatal> {
        let decoded = sharing::sharing(&self.bytes, |bytes| match self.is_linked {
            true => postcard::from_bytes(bytes).map(|(link, command): (Link, _)| (Some(link), command)),
            false => postcard::from_bytes(bytes).map(|command| (None, command)),
        });
        let (link, command) = decoded.map_err(|error| {
            Fatal::other(format!("the log was written by another version of Keelhaul: {error}"))
        })?;
        Ok(LogEntry { link, command })
    }
}

impl From<LogEntry> for EncodedEntry {
    fn from(LogEntry { link, command }: LogEntry) -> Self {
        let mut bytes = Vec::new();
        link.iter().for_each(|link| Packer::encode_onto(&mut bytes, link));
        Packer::encode_onto(&mut bytes, &command);
        Self { is_linked: link.is_some(), bytes: bytes.into(), peeked: OnceLock::new() }
    }
}
