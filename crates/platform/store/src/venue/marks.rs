//! The empty objects under `owner/`. Each is named `VENUE.STATEMENT.PROOF`.
//!
//! | statement | says |
//! |---|---|
//! | `GENERATION.COPY` | that this generation has taken the store |
//! | `GENERATION.COPY.NAME` | what that generation is called |
//! | `place.ID.COPY` | that the venue has moved here, or to a store of which this is a copy, and drawn this id |
//! | `left.ID.COPY` | that it has moved on from the store of that id |
//! | `uses.VERSION.COPY` | that nobody may write with an older key |
//! | `retired.VERSION.COPY` | that the older keys have their lists |
//!
//! A mark counts if a key that is not retired proves it. Each is made with the key in use, and with any that is about to be.

use std::{collections::BTreeSet, io};

use bytes::Bytes;

use super::{OWNER_FOLDER, Standing, VenueStore};

/// Each statement is made this many times, so that the loss of one object does not undo it.
pub(super) const COPIES: usize = 2;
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
    pub keys: KeysMarked,
}

/// What the marks say of the versions of the store's key.
#[derive(Clone, Debug, Default)]
pub struct KeysMarked {
    /// Those that prove any mark.
    pub proving: BTreeSet<usize>,
    /// No older one may be in use.
    pub in_use: usize,
    /// The older ones are retired.
    pub oldest_valid: usize,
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
            let version = self.prover_of(&object.key).filter(|_| is_own);
            marks.keys.proving.extend(version);
            // The thief of a key must not speak for later ones.
            let up_to_own = |named: &str| named.parse().ok().min(version).unwrap_or(0);
            match parts[1..] {
                ["left", _] if is_own => marks.was_left_by_url = true,
                _ if version.is_none() => marks.other = Some(parts[0].to_owned()),
                ["place", id, _, _] => _ = marks.places.insert(id.to_owned()),
                ["left", id, _, _] => _ = marks.left.insert(id.to_owned()),
                ["uses", named, _, _] => marks.keys.in_use = marks.keys.in_use.max(up_to_own(named)),
                ["retired", named, _, _] => {
                    marks.keys.oldest_valid = marks.keys.oldest_valid.max(up_to_own(named))
                }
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

    /// The version of the key that proves a mark, unless that is retired.
    fn prover_of(&self, key: &str) -> Option<usize> {
        let (ring, (text, proof)) = (self.keys.ring(), key.rsplit_once('.')?);
        let proof = blake3::Hash::from_hex(proof).ok()?;
        ring.valid().find(|&version| self.hash(&ring.keys[version], text, &[]) == proof)
    }

    /// The keys of the objects that make these statements.
    pub(super) fn marks(&self, statements: impl Iterator<Item = String>) -> impl Iterator<Item = String> {
        statements.flat_map(|statement| {
            let (ring, text) = (self.keys.ring(), format!("{OWNER_FOLDER}/{}.{statement}", self.owner.venue));
            Vec::from_iter(
                ring.keys[ring.in_use..].iter().map(|key| format!("{text}.{}", self.hash(key, &text, &[]))),
            )
        })
    }

    /// Each mark that counts: its key, its statement, and the version that proves it.
    fn proven_marks(&self) -> io::Result<Vec<(String, String, usize)>> {
        let proven = self.list_valid(OWNER_FOLDER)?.into_iter().filter_map(|object| {
            let statement = object.key.split_once('.')?.1.rsplit_once('.')?.0.to_owned();
            self.prover_of(&object.key).map(|version| (object.key, statement, version))
        });
        Ok(proven.collect())
    }

    /// What the marks say of the keys that this view has.
    pub fn keys_marked(&self) -> io::Result<KeysMarked> {
        Ok(self.read_marks()?.keys)
    }

    /// Makes every mark again with the key in use, and with any that is about to be.
    pub fn renew_marks(&self) -> io::Result<()> {
        self.check()?;
        let is_lasting =
            |statement: &String| !statement.starts_with("uses.") && !statement.starts_with("retired.");
        let statements =
            self.proven_marks()?.into_iter().map(|(_, statement, _)| statement).filter(is_lasting);
        self.state(BTreeSet::from_iter(statements).into_iter())
    }

    /// Shuts out whoever lacks the key in use, and so would take its objects for damaged ones.
    pub fn drop_older_marks(&self) -> io::Result<()> {
        self.renew_marks()?;
        let in_use = self.keys.ring().in_use;
        self.proven_marks()?
            .iter()
            .filter(|mark| mark.2 < in_use)
            .try_for_each(|mark| self.objects.delete(&mark.0))
    }

    pub(super) fn state_key(&self, what: &str) -> io::Result<()> {
        self.state(copies(&format!("{what}.{}", self.keys.ring().in_use)))
    }

    /// Takes back the statement that any key is retired.
    pub fn unretire_keys(&self) -> io::Result<()> {
        let marks = self.proven_marks()?;
        marks
            .iter()
            .filter(|mark| mark.1.starts_with("retired."))
            .try_for_each(|mark| self.objects.delete(&mark.0))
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
