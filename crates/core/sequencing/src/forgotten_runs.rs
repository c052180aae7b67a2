//! What is left of the [runs](crate::file_runs) that had to make room: enough to stop a file that may be one of theirs.
//!
//! Each broker has three Bloom filters, of which only the words that are not zero take room. However many runs there are, a
//! filter stays under 1 MiB and misses none. It only takes more and more other files for theirs.

use keelhaul_clearing::BrokerId;
use keelhaul_protocol::file_runs::{Digest, FileRun, parse_name};
use serde::{Deserialize, Serialize};

use crate::paged_map::PagedMap;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Filter {
    /// The contents of files that went on under an earlier version's name. It is never emptied.
    #[default]
    Mended,
    /// The first and last lines of runs that had not finished.
    Unfinished,
    /// Only a recovery by 0.4 made any such marks, and nothing reads them.
    Named,
    /// The first and last lines of finished runs. It is never emptied.
    Finished,
    /// No filter, but a flag: a finished run has made room.
    HasMadeRoom,
    /// A flag: runs may have made room before the switch, and left no mark.
    UnmarkedRuns,
    /// A flag: there were streams before the switch, whose files have no mark.
    UnmarkedStreams,
}

/// Whose filter a word is in, in which, and where.
pub(crate) type Place = (BrokerId, Filter, u16);

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct ForgottenRuns(pub PagedMap<Place, u64>);

impl ForgottenRuns {
    /// Each mark names a broker that may learn of it: for the first line its own, and for the last the stream's.
    pub fn add(&mut self, run: &FileRun, is_finished: bool) {
        let owner = run.stream.broker;
        let mut mark = |filter, broker, digest: &Digest| self.mark(owner, filter, broker, digest);
        if parse_name(&run.stream.name).is_some_and(|named| named != (owner, run.contents)) {
            mark(Filter::Mended, run.first_by, &run.contents);
        }
        if !is_finished {
            mark(Filter::Unfinished, run.first_by, &run.first);
            run.last.iter().for_each(|last| mark(Filter::Unfinished, owner, last));
        }
    }

    /// 0.4 cannot read such a mark, nor a flag.
    pub fn add_finished(&mut self, run: &FileRun) {
        let owner = run.stream.broker;
        self.mark(owner, Filter::Finished, run.first_by, &run.first);
        run.last.iter().for_each(|last| self.mark(owner, Filter::Finished, owner, last));
    }

    pub fn raise(&mut self, owner: BrokerId, flag: Filter) {
        self.0.insert((owner, flag, 0), 1);
    }

    pub fn is_raised(&self, owner: BrokerId, flag: Filter) -> bool {
        self.0.get((owner, flag, 0)).is_some()
    }

    fn mark(&mut self, owner: BrokerId, filter: Filter, broker: BrokerId, digest: &Digest) {
        let (place, bits) = locate(owner, filter, broker, digest);
        self.0.insert(place, self.0.get(place).unwrap_or(0) | bits);
    }

    pub fn may_have(&self, owner: BrokerId, filter: Filter, broker: BrokerId, digest: &Digest) -> bool {
        let (place, bits) = locate(owner, filter, broker, digest);
        self.0.get(place).is_some_and(|word| word & bits == bits)
    }

    pub fn has_unfinished(&self, owner: BrokerId) -> bool {
        self.0.range((owner, Filter::Unfinished, 0)..=(owner, Filter::Unfinished, u16::MAX)).next().is_some()
    }

    /// Gives up all of a broker's unfinished ones, and those that left no mark.
    pub fn abandon(&mut self, owner: BrokerId) {
        self.0.remove((owner, Filter::UnmarkedRuns, 0));
        self.0.remove((owner, Filter::UnmarkedStreams, 0));
        self.0
            .remove_where((owner, Filter::Unfinished, 0)..=(owner, Filter::Unfinished, u16::MAX), |_, _| {
                true
            });
    }
}

/// The place of a mark's word, and its bits in that.
fn locate(owner: BrokerId, filter: Filter, broker: BrokerId, digest: &Digest) -> (Place, u64) {
    let hash = blake3::Hasher::new().update(&broker.0.to_be_bytes()).update(digest).finalize();
    let [a, b, rest @ ..] = *hash.as_bytes();
    let bits = rest[..8].iter().fold(0, |bits, byte| bits | 1 << (byte % 64));
    ((owner, filter, u16::from_le_bytes([a, b])), bits)
}
