//! Each batch's annex is kept in the record of the entry that ends it, so the backup has it too.

use bytes::Bytes;
use keelhaul_clearing::Seq;
use keelhaul_protocol::archive::Position;

use super::{
    Storage,
    segment::{HistoryRecord, MARK_SPAN_BYTES},
};
use crate::{files::Files, records::ReadError};

impl Storage {
    /// The end and the annex of the batch that holds a transaction which is not pruned, once that batch is sealed.
    pub fn annex_of(&self, seq: Seq, files: &mut Files) -> Result<Option<(Seq, Bytes)>, ReadError> {
        if seq > self.registry.sealed() {
            return Ok(None);
        }
        if self.recent.front().is_some_and(|oldest| oldest.change.end.seq < seq) {
            let later = self.recent.range(self.recent.partition_point(|it| it.change.end.seq < seq)..);
            let end = later.flat_map(|it| &it.batch_ends).find(|(_, last, _)| *last >= seq);
            return Ok(end.map(|(_, last, annex)| (*last, annex.clone())));
        }
        let end_in = |entry: &HistoryRecord| entry.batch_ends().into_iter().find(|(_, last, _)| *last >= seq);
        let holder = self.first_entry(files, |end| end.seq >= seq)?;
        let end = match end_in(&holder) {
            None => end_in(&self.first_entry(files, |end| end.batch > holder.end.batch)?),
            within => within,
        };
        Ok(end.map(|(_, last, annex)| (last, annex)))
    }

    /// The last transaction up to this one with which an entry of the log ends. What is pruned is taken to end one.
    pub fn entry_end_by(&self, seq: Seq, files: &mut Files) -> Result<Seq, ReadError> {
        let count = self.recent.partition_point(|it| it.change.end.seq <= seq);
        if let Some(place) = count.checked_sub(1) {
            return Ok(self.recent[place].change.end.seq);
        } else if seq <= self.floor().seq {
            return Ok(seq);
        }
        let holder = self.first_entry(files, |end| end.seq >= seq)?;
        Ok(if holder.end.seq == seq { seq } else { Seq(holder.first().0 - 1) })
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
