//! A copy of a whole state, in a small part of its memory.

use keelhaul_clearing::Shard;
use keelhaul_state::State;

use crate::{Builder, Piece, Section, core_count, pieces_of, side_by_side};

/// A thread is started for each section, which a smaller state would not repay.
const SHARED_BYTES_MIN: u64 = 64 << 20;

/// The images of some of a state's sections, in order.
pub fn images_of(state: &State, sections: &[Section]) -> impl Iterator<Item = (Section, Vec<Piece>)> {
    let threads = if state.used_bytes() < SHARED_BYTES_MIN { 1 } else { core_count() };
    side_by_side(sections, threads, |&section| (section, pieces_of(state, section)))
}

/// The image of every section of a state of all accounts.
pub struct Image(Vec<(Section, Vec<Piece>)>);

impl Image {
    /// That of a state.
    pub fn of(state: &State) -> Self {
        Self(images_of(state, &Vec::from_iter(Section::of(Shard::WHOLE))).collect())
    }

    /// The state again.
    pub fn into_state(self) -> State {
        let mut builder = Builder::new(Shard::WHOLE, core_count());
        let push =
            |(section, pieces): (_, Vec<_>)| pieces.into_iter().try_for_each(|it| builder.push(section, it));
        self.0.into_iter().try_for_each(push).and_then(|()| builder.finish()).expect("it was made of a state")
    }
}
