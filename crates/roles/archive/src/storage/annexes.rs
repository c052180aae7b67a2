//! Each batch's annex is kept in the record of its seal, so the backup has it too.

use bytes::Bytes;
use keelhaul_clearing::Seq;
use keelhaul_protocol::archive::Position;
use keelhaul_sequencing::AnnexKey;
use keelhaul_store::VenueStore;

use super::{
    Storage,
    segment::{HistoryRecord, MARK_SPAN_BYTES},
};
use crate::{files::Files, records::ReadError};

/// It comes from the store's key, which no poster has, and which outlives every other secret.
pub fn annex_key(store: &VenueStore) -> AnnexKey {
    AnnexKey(store.prove("the key of the annexes", &[]))
}

impl Storage {
    /// The end and the annex of the batch that holds a transaction which is not pruned, once that batch is sealed.
    pub fn annex_of(&self, seq: Seq, files: &mut Files) -> Result<Option<(Seq, Bytes)>, ReadError> {
        if seq > self.registry.sealed() {
            return Ok(None);
        }
        if self.recent.front().is_some_and(|oldest| oldest.change.end.seq < seq) {
            let mut later = self.recent.range(self.recent.partition_point(|it| it.change.end.seq < seq)..);
            return Ok(later
                .find(|it| it.change.sealed)
                .map(|seal| (seal.change.end.seq, seal.annex.clone())));
        }
        let batch = self.first_entry(files, |end| end.seq >= seq)?.end.batch;
        let seal = self.first_entry(files, |end| end.batch > batch)?;
        Ok(Some((seal.end.seq, seal.annex)))
    }

    fn first_entry(
        &self,
        files: &mut Files,
        is_late: impl Fn(Position) -> bool,
    ) -> Result<HistoryRecord, ReadError> {
        let segment = self.segment(|end| !is_late(end));
        let mark = segment.mark(files, |position| !is_late(position))?;
        let mut entries =
            files.read::<HistoryRecord>(segment.entries(mark.history_offset), MARK_SPAN_BYTES)?;
        entries.find(|entry| is_late(entry.end)).ok_or(ReadError::Damaged(segment.history().file))
    }
}
