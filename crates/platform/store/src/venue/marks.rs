//! The empty objects under `owner/`. Each is named `VENUE.STATEMENT.PROOF`.
//!
//! | statement | says |
//! |---|---|
//! | `GENERATION.COPY` | that this generation has taken the store |
//! | `GENERATION.COPY.NAME` | what that generation is called |
//! | `place.ID.COPY` | that the venue has moved here, or to a store of which this is a copy, and drawn this id |
//! | `left.ID.COPY` | that it has moved on from the store of that id |

use std::{collections::BTreeSet, io};

use bytes::Bytes;

use super::{OWNER_FOLDER, Standing, VenueStore};

/// Each statement is made this many times, so that the loss of one object does not undo it.
const COPIES: u32 = 2;
/// Stands for the id in the plan and the files of a venue whose store has yet to get one.
pub(super) const NO_ID: &str = "none";

/// What the marks say.
#[derive(Default)]
pub(super) struct Marks {
    /// The last generation that has taken the store.
    pub newest: Option<u32>,
    pub names: BTreeSet<(u32, [u8; 16])>,
    pub places: BTreeSet<String>,
    pub left: BTreeSet<String>,
    /// Whether it has a mark that named a URL in the place of an id. Nothing shows whether that is this store's, or that of
    /// one which this is a copy of.
    pub was_left_by_url: bool,
    /// The venue that a mark names which is not proven.
    pub other: Option<String>,
}

fn copies(statement: &str) -> impl Iterator<Item = String> + use<> {
    let statement = statement.to_owned();
    (0..COPIES).map(move |copy| format!("{statement}.{copy}"))
}

impl VenueStore {
    pub(super) fn read_marks(&self) -> io::Result<Marks> {
        let mut marks = Marks::default();
        for object in self.list_valid(OWNER_FOLDER)? {
            let parts = Vec::from_iter(object.key[OWNER_FOLDER.len() + 1..].split('.'));
            let is_own = parts[0] == self.owner.venue;
            match parts[1..] {
                ["left", _] if is_own => marks.was_left_by_url = true,
                _ if !is_own || !self.is_proven_mark(&object.key) => marks.other = Some(parts[0].to_owned()),
                ["place", id, _, _] => _ = marks.places.insert(id.to_owned()),
                ["left", id, _, _] => _ = marks.left.insert(id.to_owned()),
                [generation, _, _] => marks.newest = marks.newest.max(generation.parse().ok()),
                [generation, _, name, _] => {
                    let name = u128::from_str_radix(name, 16).map(u128::to_be_bytes);
                    marks.names.extend(generation.parse().ok().zip(name.ok()));
                }
                _ => {}
            }
        }
        Ok(marks)
    }

    fn is_proven_mark(&self, key: &str) -> bool {
        let Some((text, proof)) = key.rsplit_once('.') else { return false };
        blake3::Hash::from_hex(proof).is_ok_and(|proof| self.verify(text, &[], proof.as_bytes()).is_ok())
    }

    /// The keys of the objects that make these statements.
    pub(super) fn marks(&self, statements: impl Iterator<Item = String>) -> impl Iterator<Item = String> {
        statements.map(|statement| {
            let text = format!("{OWNER_FOLDER}/{}.{statement}", self.owner.venue);
            format!("{text}.{}", blake3::Hash::from(self.prove(&text, &[])))
        })
    }

    fn state(&self, statements: impl Iterator<Item = String>) -> io::Result<()> {
        self.marks(statements).try_for_each(|key| self.objects.put(&key, Bytes::new()))
    }

    pub(super) fn generation_marks(&self) -> impl Iterator<Item = String> + use<> {
        copies(&self.owner.generation.to_string())
    }

    /// Makes the store this generation's, under this view's id.
    pub(super) fn mark(&self) -> io::Result<()> {
        let place = self.id.iter().flat_map(|id| copies(&format!("place.{id}")));
        let names = self.drawn_name().into_iter().flat_map(|name| {
            self.generation_marks().map(move |it| format!("{it}.{:032x}", u128::from_be_bytes(name)))
        });
        self.state(place.chain(names).chain(self.generation_marks()))?;
        self.check()
    }

    /// Gives its first id to a store that is in use without one.
    pub fn adopt_id(&self, id: &str) -> io::Result<()> {
        self.check().and_then(|()| self.state(copies(&format!("place.{id}"))))
    }

    /// Shuts out the nodes and plans that know this store by any id that it has had, or the others would take what those back
    /// up for safe. It does nothing to the store that has this view's id, by whatever way that is reached.
    pub fn leave(&self) -> io::Result<()> {
        assert!(self.id.is_some(), "only its id tells the store in use from one that was left");
        if !matches!(self.standing()?, Standing::Left | Standing::Misplaced) {
            return Ok(());
        }
        let ids = self.read_marks()?.places.into_iter().chain([NO_ID.to_owned()]);
        self.state(ids.flat_map(|id| copies(&format!("left.{id}"))))
    }
}
