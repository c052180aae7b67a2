//! Telling whether two logs are of one history.
//!
//! Raft takes two entries with the same position to be equal. But if most disks were once put back, two histories have
//! used the same terms. So replicas compare what their entries hold. If each payload carries a hash of all before it, as
//! a sequencer's does, then one entry vouches for the log up to there. Older releases gave every idle slot of the
//! base ledger the same entry, so in a log that they wrote last a sample reaches back to one that does vouch.

use std::io;

use serde::{Deserialize, Serialize};

use crate::{log::Position, member::Member};

/// Two entries of a log, neither of them consensus's own. One that is pruned or damaged is left out.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fingerprint {
    /// The last that is known to be committed.
    committed: Option<Sample>,
    /// The last of all.
    last: Option<Sample>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Sample {
    /// The checksum is of the entries from this index up to the position.
    first: u64,
    position: Position,
    checksum: u32,
}

impl Fingerprint {
    pub fn of(member: &Member) -> io::Result<Self> {
        let sample = |through| -> io::Result<_> {
            let mut log = member.log_mut();
            let entry = log.last_proposed(through)?.filter(|entry| entry.position.index > 0);
            let Some(position) = entry.map(|entry| entry.position) else { return Ok(None) };
            let first = member.compared_from.filter(|_| log.is_unmarked()).unwrap_or(u64::MAX);
            let first = first.min(position.index);
            Ok(log.checksum(first, position.index)?.map(|checksum| Sample { first, position, checksum }))
        };
        Ok(Self { committed: sample(member.committed())?, last: sample(u64::MAX)? })
    }

    /// An index at which this member's log differs as no log of the same history can: both have committed the entry,
    /// or both have it from the same term. What is pruned or damaged here is not compared.
    pub fn contradiction(&self, member: &Member) -> io::Result<Option<u64>> {
        for (sample, is_committed) in [(self.committed, true), (self.last, false)] {
            let Some(theirs) = sample else { continue };
            let index = theirs.position.index;
            let must_match = is_committed && index <= member.committed()
                || member.log().position(index) == Some(theirs.position);
            if must_match
                && member.log_mut().checksum(theirs.first, index)?.is_some_and(|ours| ours != theirs.checksum)
            {
                return Ok(Some(index));
            }
        }
        Ok(None)
    }
}
