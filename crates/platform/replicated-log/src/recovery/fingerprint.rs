//! Telling whether two logs are of one history.
//!
//! Raft takes two entries with the same position to be equal. But if most disks were once put back, two histories have
//! used the same terms. So replicas compare what their entries hold. If each payload carries a hash of all before it, as
//! a sequencer's does, then one entry vouches for the log up to there.

use std::io;

use serde::{Deserialize, Serialize};

use crate::{
    log::{Entry, Position},
    member::Member,
};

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
    position: Position,
    checksum: u32,
}

impl Sample {
    fn of(entry: Entry) -> Self {
        Self { position: entry.position, checksum: crc32fast::hash(&entry.payload) }
    }
}

impl Fingerprint {
    pub fn of(member: &Member) -> io::Result<Self> {
        let sample = |through| -> io::Result<_> {
            let entry = member.log_mut().last_proposed(through)?;
            Ok(entry.filter(|entry| entry.position.index > 0).map(Sample::of))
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
                && let Some(ours) = member.log_mut().read(index, index, 0)?.pop()
                && Sample::of(ours).checksum != theirs.checksum
            {
                return Ok(Some(index));
            }
        }
        Ok(None)
    }
}
