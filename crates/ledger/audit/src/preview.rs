//! The headers that the ledger holds beyond the reader, which takes only final entries and must decode them.
//!
//! A batch may be executed under such a header at once. A rewrite can take the header back, but an honest venue then posts
//! the same again. What was found *counts* only once the reader has met that very header.

use std::collections::VecDeque;

use keelhaul_protocol::{
    ledger::{Head, Height, LedgerEntry},
    settlement::{BatchNumber, Header},
};

use crate::reader::ReaderState;

#[derive(Default)]
pub(crate) struct Preview {
    /// Where the chain stands after the last final entry that was seen here. It is of use while the reader is behind that.
    cursor: ReaderState,
    /// They follow the reader's newest header, and each other.
    pub headers: VecDeque<Header>,
}

/// One of some consecutive headers.
pub(crate) fn find(headers: &VecDeque<Header>, batch: BatchNumber) -> Option<Header> {
    let place = batch.0.checked_sub(headers.front()?.number.0)?;
    headers.get(place.try_into().ok()?).copied().filter(|header| header.number == batch)
}

impl Preview {
    /// The first entry that it may yet learn from.
    pub fn next_height(&self, reader: &ReaderState) -> Height {
        self.cursor.link.height.max(reader.link.height).next()
    }

    /// Takes the headers from a page that begins at [`Self::next_height`]. Whatever is wrong there is left to the reader.
    pub fn read(&mut self, reader: &ReaderState, head: &Head, entries: &[LedgerEntry]) {
        let mut state =
            place_of(if self.cursor.link.height > reader.link.height { &self.cursor } else { reader });
        for entry in entries {
            if !state.is_followed_by(entry) {
                break;
            }
            if let Ok(Some((payload, _))) = state.admit(entry) {
                state.anchor_all(payload.headers);
            }
            if entry.height <= head.finalized.height {
                self.cursor = place_of(&state);
            }
        }
        let mut parent = self.headers.back().map_or(reader.watermarks.header_hash, Header::hash);
        for header in state.headers {
            if header.parent == parent {
                parent = header.hash();
                self.headers.push_back(header);
            }
        }
    }

    /// Lets go of the headers that the reader has just anchored. If it has others in their place, this gives the first.
    pub fn confirm(&mut self, reader: &ReaderState) -> Option<BatchNumber> {
        while let Some(seen) = self.headers.pop_front_if(|it| it.number <= reader.watermarks.anchored.batch) {
            if find(&reader.headers, seen.number) != Some(seen) {
                self.headers.clear();
                return Some(seen.number);
            }
        }
        None
    }
}

/// As much of a state as it takes to anchor further headers.
fn place_of(state: &ReaderState) -> ReaderState {
    let mut place = ReaderState::default();
    (place.link, place.watermarks, place.root) = (state.link, state.watermarks, state.root);
    (place.chain, place.invalid) = (state.chain, state.invalid);
    place.key.clone_from(&state.key);
    place
}
