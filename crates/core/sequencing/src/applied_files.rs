//! Which files have been applied in full, as far as the streams and the runs show.
//!
//! Nothing is recorded for this. A file's stream is named after its contents, and is as long as the file once all is applied.

use std::collections::{BTreeMap, BTreeSet};

use keelhaul_clearing::BrokerId;
use keelhaul_protocol::{
    file_runs::{AppliedFile, FileVersion, stream_name, stream_of},
    log::StreamId,
};

use rustc_hash::FxHashSet;

use crate::{Registry, StreamKey};

impl Registry {
    /// The lengths of `reader`'s streams, in order. The venue's key may also have used those of a file's first broker.
    pub fn stream_lengths(&self, reader: BrokerId, first_by: BrokerId) -> Vec<u64> {
        let owners = BTreeSet::from([reader, if reader == BrokerId::VENUE { first_by } else { reader }]);
        let streams = owners.into_iter().flat_map(|owner| self.streams.kept.range(StreamKey::all_of(owner)));
        let lengths = FxHashSet::from_iter(streams.map(|(_, kept)| kept.next - 1));
        BTreeSet::from_iter(lengths).into_iter().collect()
    }

    /// The streams that have applied any of these files. A broker learns of the venue's only that they have, and only if
    /// the file began with its own line.
    pub fn applied_files(
        &self,
        reader: BrokerId,
        first_by: BrokerId,
        files: &[FileVersion],
    ) -> Vec<AppliedFile> {
        let is_venue = reader == BrokerId::VENUE;
        let first_by = if is_venue { first_by } else { reader };
        let counts = BTreeMap::from_iter(files.iter().map(|file| (file.contents, file.count)));
        let owners = BTreeSet::from([first_by, BrokerId::VENUE]);
        let runs =
            owners.iter().filter_map(|owner| self.file_runs.lists.get(owner)).flat_map(|runs| runs.iter());
        let under_other_names = runs
            .filter(|it| it.run.first_by == first_by)
            .filter_map(|it| Some((it.run.stream.clone(), *counts.get(&it.run.contents)?)));
        let under_own_names =
            files.iter().map(|file| (stream_of(reader, stream_name(file.owner, &file.contents)), file.count));
        let applied = |(mut stream, count): (StreamId, u64)| {
            let length = self.streams.kept.get(StreamKey::of(&stream))?.next - 1;
            stream.name.retain(|_| is_venue || stream.broker == reader);
            (length >= count).then_some(AppliedFile { stream, count, has_grown: length > count })
        };
        under_own_names.chain(under_other_names).filter_map(applied).collect()
    }
}
