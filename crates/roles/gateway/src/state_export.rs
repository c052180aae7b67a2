//! Reading the whole state from an archive, a page at a time.

use keelhaul_clearing::{Packed, Packer, Seq, Write};
use keelhaul_protocol::{
    archive::{CheckpointPage, Delta},
    log::LogIndex,
};
use serde::{Deserialize, Serialize};

/// A place in the reading of the whole state: an archive's checkpoint, and then the changes since.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the variants' comments cover the fields")]
pub enum StateCursor {
    /// A page of the checkpoint that was taken at `index`.
    Checkpoint { index: LogIndex, page: u32 },
    /// The changes after this entry.
    Deltas(LogIndex),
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

/// What an archive's page means to a reader at `cursor`, if anything.
pub(crate) fn checkpoint_page(cursor: Option<StateCursor>, page: &CheckpointPage) -> Option<StatePage> {
    let index = page.position.index;
    let at = |page| StateCursor::Checkpoint { index, page };
    let restart = match cursor {
        Some(cursor) if cursor == at(page.page) => false,
        Some(StateCursor::Checkpoint { index: wanted, .. }) if wanted != index && page.page == 0 => true,
        None if page.page == 0 => true,
        _ => return None,
    };
    let next = if page.last { StateCursor::Deltas(index) } else { at(page.page + 1) };
    let seq = page.last.then_some(page.position.seq);
    Some(StatePage { restart, writes: page.writes.clone(), seq, next: Some(next) })
}

/// No deltas at all means that they are gone, and the reading starts over.
pub(crate) fn delta_page(deltas: &[Delta]) -> StatePage {
    let Some(last) = deltas.last() else { return StatePage { restart: true, ..StatePage::default() } };
    let mut writes = Packer::default();
    deltas.iter().for_each(|delta| writes.append(&delta.writes));
    let next = Some(StateCursor::Deltas(last.end.index));
    StatePage { restart: false, writes: writes.take(), seq: Some(last.end.seq), next }
}
