//! Reading the whole state from an archive, a page at a time.

use keelhaul_clearing::{Packed, Packer, Seq, Write};
use keelhaul_protocol::{
    Shard,
    archive::{ArchiveMessage, Delta},
    checkpoint::{CheckpointId, Page},
    log::LogIndex,
};
use serde::{Deserialize, Serialize};

/// A place in the reading of the whole state: an archive's checkpoint, and then the changes since.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the variants' comments cover the fields")]
pub enum StateCursor {
    /// A page of a checkpoint, and the archive that has pinned it.
    Page { archive: u16, checkpoint: CheckpointId, number: u32 },
    /// The changes after an entry, and the archive that has pinned them.
    Changes { archive: u16, after: LogIndex },
}

impl StateCursor {
    /// The archive to ask first. Any other may have another checkpoint, and then the reading starts over.
    pub(crate) fn archive(self) -> u16 {
        let (Self::Page { archive, .. } | Self::Changes { archive, .. }) = self;
        archive
    }
}

/// A piece of the state.
#[derive(Clone, Debug, Default)]
pub struct StatePage {
    /// Whether all earlier pages are void.
    pub restart: bool,
    /// To be applied after those of the earlier pages.
    pub writes: Packed<Write>,
    /// If given, the pages so far make the state after exactly this many transactions.
    pub seq: Option<Seq>,
    /// Where to go on.
    pub next: Option<StateCursor>,
}

/// What to ask an archive on behalf of a reader at `cursor`.
pub(crate) fn state_request(cursor: Option<StateCursor>) -> ArchiveMessage {
    let shard = Shard::WHOLE;
    match cursor {
        None => ArchiveMessage::GetCheckpoint(shard),
        Some(StateCursor::Page { checkpoint, number, .. }) => {
            ArchiveMessage::GetPage { shard, checkpoint, number }
        }
        Some(StateCursor::Changes { after, .. }) => ArchiveMessage::GetDeltas { shard, after },
    }
}

/// What an archive's answer means to a reader at `cursor`, if anything.
pub(crate) fn state_page(
    cursor: Option<StateCursor>,
    archive: u16,
    answer: &ArchiveMessage,
) -> Option<StatePage> {
    match (answer, cursor) {
        (ArchiveMessage::Page(_, page), _) => page_of_pieces(cursor, archive, page),
        (ArchiveMessage::Deltas { after, deltas, .. }, Some(StateCursor::Changes { after: wanted, .. }))
            if wanted == *after =>
        {
            Some(delta_page(deltas, archive))
        }
        _ => None,
    }
}

fn page_of_pieces(cursor: Option<StateCursor>, archive: u16, page: &Page) -> Option<StatePage> {
    let Page { checkpoint, number, position, in_place_of, .. } = *page;
    let restart = match cursor {
        Some(StateCursor::Page { checkpoint: wanted, number: next, .. })
            if (wanted, next) == (checkpoint, number) =>
        {
            false
        }
        Some(StateCursor::Page { checkpoint: wanted, .. }) if Some(wanted) == in_place_of => true,
        None if number == 0 => true,
        _ => return None,
    };
    let writes: Vec<_> =
        page.pieces.iter().map(|(_, it)| keelhaul_image::writes_in(it).ok()).collect::<Option<_>>()?;
    let seq = (number >= page.count.checked_sub(1)?).then_some(position.seq);
    let next = match seq {
        Some(_) => StateCursor::Changes { archive, after: position.index },
        None => StateCursor::Page { archive, checkpoint, number: number + 1 },
    };
    Some(StatePage { restart, writes: Packed::concat(writes.iter()), seq, next: Some(next) })
}

/// No deltas at all means that they are gone, and the reading starts over.
fn delta_page(deltas: &[Delta], archive: u16) -> StatePage {
    let Some(last) = deltas.last() else { return StatePage { restart: true, ..StatePage::default() } };
    let mut writes = Packer::default();
    deltas.iter().for_each(|delta| writes.append(&delta.writes));
    let next = Some(StateCursor::Changes { archive, after: last.end.index });
    StatePage { restart: false, writes: writes.take(), seq: Some(last.end.seq), next }
}
