//! Which parts of its memory a call has written.
//!
//! The memory is cut into *cards*, and metered code marks the card in which each store begins. The marks are a byte for each
//! card, at the start of a second memory, the *scratch*, which no instruction of a valid rule can name. So putting a memory
//! back, or saying what it holds, takes as long as the call wrote, and not as long as the memory is.

use std::ops::Range;

use keelhaul_rules::limits::MEMORY_PAGES_MAX;

use crate::program::{PAGE_BYTES, Pages};

/// The card of an address is the address shifted by this.
pub(crate) const CARD_SHIFT: u32 = 7;
/// The part of the scratch that the marks take. A bulk instruction may also mark the card just past its end.
pub(crate) const MARKS_BYTES: usize = ((MEMORY_PAGES_MAX as usize * PAGE_BYTES) >> CARD_SHIFT) + 1;
pub(crate) const SCRATCH_PAGES: Pages = Pages { initial: 1, max: 1 };

/// All that a store which begins in a card can change, in a memory of so many bytes.
pub(crate) fn span(card: u16, memory_bytes: usize) -> Range<usize> {
    let start = usize::from(card) << CARD_SHIFT;
    start..memory_bytes.min(start + (1 << CARD_SHIFT) + size_of::<u64>() - 1)
}

/// Replaces `dirty` with the marked cards of a memory of so many bytes, in order.
pub(crate) fn list_dirty(scratch: &[u8], memory_bytes: usize, dirty: &mut Vec<u16>) {
    const LINE: usize = 64;
    dirty.clear();
    let (lines, _) = scratch[..memory_bytes >> CARD_SHIFT].as_chunks::<LINE>();
    for (line, first) in lines.iter().zip((0..).step_by(LINE)).filter(|(line, _)| **line != [0; LINE]) {
        dirty
            .extend(line.iter().zip(first..).filter(|(mark, _)| **mark != 0).map(|(_, card): (_, u16)| card));
    }
}
