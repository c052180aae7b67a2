//! A store as one generation of one venue sees it.
//!
//! Keys are made of sequence numbers, so two histories in one store would take each other's objects for their own.
//! Four things keep them apart, and all rest on a key that the store never holds:
//!
//! - Empty objects under `owner/` say, by their names alone, whose store it is and which generation is the newest.
//!   Two copies of a store can both reach a generation's number, so further ones give the generation's name.
//!   Others give the ids that the venue has known the store by, and say which of those it has left.
//! - A private object ends with a proof of its name and its venue, so none can stand in for another.
//! - Each generation has a folder of its own for its backup, which the late writes of an older one cannot reach.
//! - A file that generations share says which one wrote it, and counts only as far as recoveries have kept that one's.

use std::{
    collections::BTreeSet,
    hash::{BuildHasher, RandomState},
    io,
    ops::Range,
    sync::{Arc, OnceLock},
};

use bytes::Bytes;

pub use self::{
    keys::{KeyRing, StoreKeys},
    marks::KeysMarked,
    unread::Unread,
};
use self::{
    marks::{Marks, NO_ID},
    unread::IfUnread,
};
use crate::{Fault, MemoryStore, Object, SharedStore, Store, in_parallel, is_damage, listing};

mod keys;
mod marks;
mod unread;

pub(crate) const OWNER_FOLDER: &str = "owner";
/// Nothing that counts lies here.
pub(crate) const DRAFTS_FOLDER: &str = "drafts";
pub(crate) const SET_ASIDE_FOLDER: &str = "set-aside";

/// Shows that bytes were stored under a name by someone who holds the venue's key.
pub type Proof = [u8; 32];

/// The generation of a venue that uses a store. It has no `Debug`, so that its key cannot slip into a log.
#[derive(Clone)]
pub struct Owner {
    /// The venue's name, which is no secret.
    pub venue: String,
    /// How many times it has been recovered.
    pub generation: u32,
    /// The venue's first secret for its store, which all generations share.
    pub key: [u8; 32],
}

/// Whose a store is, to one that would use it.
#[derive(Clone, Debug, PartialEq, Eq, derive_more::Display)]
pub enum Standing {
    /// It is this generation's.
    #[display("the store is this venue's")]
    Ours,
    /// No venue has marked it, as when a folder is not mounted yet.
    #[display("the store is empty; mount it, or put it back")]
    Empty,
    /// It is the store of the venue with this name.
    #[display("the store belongs to another venue, {_0}")]
    Foreign(String),
    /// It is this venue's, but from before a recovery: it ends with this generation.
    #[display("the store is a copy from before a recovery, of generation {_0}; put the current one back")]
    Outdated(u32),
    /// It is this venue's, but another has taken its place.
    #[display(
        "the venue has moved to another store; mount that one, or take a fresh file or plan. If this one has all its history, \
         name it with --store and --move-store"
    )]
    Left,
    /// It is this venue's, but lacks the id of the store that is in use.
    #[display(
        "the store is from before the venue moved to another store, or lacks its id; mount the current one. If this one has all \
         its history, name it with --store and --move-store"
    )]
    Misplaced,
    /// It is this venue's, but a rotation lies between its key and the one in use here.
    #[display(
        "the store has another version of its key; take a fresh file, or mount the current store. To recover from a copy that is \
         older than a `keelhaul rotate`, give --accept-replaced-key"
    )]
    OtherKey,
    /// A recovery has given it to this later generation.
    #[display("the venue was recovered, and the store has gone to its generation {_0}")]
    Superseded(u32),
    /// It is this venue's, but its generation of this number is the work of another recovery.
    #[display("the store is a copy that another recovery has taken; put this generation's own back")]
    Rival,
}

/// The store, held to its owner. As a [`Store`] it keeps objects as they are given, for others to read.
///
/// A write succeeds only if the store was the owner's both before and after it. So a recovery, which takes the store
/// before it reads, sees every object that an older generation was told it had written. Nor does an object seem to be
/// missing merely because the store is the wrong one. Such calls fail with [`io::ErrorKind::PermissionDenied`].
#[derive(Clone)]
pub struct VenueStore {
    objects: SharedStore,
    owner: Owner,
    name: [u8; 16],
    id: Option<Arc<str>>,
    keys: StoreKeys,
    tables_kept: Arc<[u64]>,
    /// Once it is known, nothing more is read: the same keys may now hold another history.
    successor: Arc<OnceLock<u32>>,
    is_for_reading: bool,
    if_unread: IfUnread,
}

impl VenueStore {
    /// Nothing is read or written yet, so this succeeds while the store is away.
    pub fn new(objects: SharedStore, owner: Owner) -> Self {
        let (name, id, tables_kept, successor) = Default::default();
        Self {
            objects,
            keys: StoreKeys::new(KeyRing { keys: vec![owner.key], in_use: 0, oldest_valid: 0 }),
            owner,
            name,
            id,
            tables_kept,
            successor,
            is_for_reading: false,
            if_unread: IfUnread::Fail,
        }
    }

    /// The same view, with [a command's patience](crate::patient).
    pub fn patient(self) -> Self {
        Self { objects: crate::patient(self.objects), ..self }
    }

    /// The same view, but of the store that has this id. Each move draws one, so no spelling of a URL, mount or link can
    /// pass one store off as another. Without an id, it takes any store of the venue's that has never been left.
    pub fn with_id(self, id: Option<&str>) -> Self {
        Self { id: id.map(Arc::from), ..self }
    }

    /// The same view, but knowing its generation's name. That is zeros unless a recovery has drawn one.
    pub fn named(self, name: [u8; 16]) -> Self {
        Self { name, ..self }
    }

    /// What it was told of [that](Self::named).
    pub fn name(&self) -> [u8; 16] {
        self.name
    }

    /// A venue's store in memory, for simulations and tests. It is marked as that venue's in any condition.
    pub fn simulated(memory: &MemoryStore) -> Self {
        let owner = Owner { venue: "simulated".to_owned(), generation: 0, key: [0; 32] };
        let store = Self::new(Arc::new(memory.clone()), owner);
        store.marks(store.generation_marks()).for_each(|key| memory.plant(key));
        store
    }

    /// The generation that this is the view of.
    pub fn generation(&self) -> u32 {
        self.owner.generation
    }

    /// The same store, as another generation of the venue sees it.
    pub fn of_generation(&self, generation: u32) -> Self {
        let owner = Owner { generation, ..self.owner.clone() };
        let name = if generation == self.owner.generation { self.name } else { Default::default() };
        Self::new(self.objects.clone(), owner)
            .with_keys(self.keys.clone())
            .named(name)
            .with_id(self.id.as_deref())
            .keeping(&self.tables_kept)
    }

    /// The same view, but knowing for each generation from 0 on the last transaction of its tables that was kept.
    pub fn keeping(self, tables_kept: &[u64]) -> Self {
        Self { tables_kept: tables_kept.into(), ..self }
    }

    /// What it was told of [that](Self::keeping).
    pub fn tables_kept(&self) -> &[u64] {
        &self.tables_kept
    }

    /// Fails with [`Fault::GivenUp`] if a recovery gave up what a generation stored of a transaction. Its
    /// number may have gone to another since.
    pub fn ensure_kept(&self, name: &str, generation: u32, seq: u64) -> io::Result<()> {
        if self.tables_kept.get(generation as usize).is_none_or(|&kept| seq <= kept) {
            return Ok(());
        }
        Err(Fault::GivenUp.at(name, format_args!("generation {generation} stored it")))
    }

    /// The view of a recovery, which reads what a generation has left, whoever has the store by now.
    pub fn for_reading(&self, generation: u32) -> Self {
        Self { is_for_reading: true, ..self.of_generation(generation) }
    }

    /// The view for objects that only the venue reads, and that stay true through a recovery.
    ///
    /// An object that is damaged, or was written under another name or by anyone else, fails with
    /// [`Fault::Damaged`]. To read a range reads the whole object.
    pub fn private(&self) -> SharedStore {
        Arc::new(Private { store: self.clone(), folder: String::new() })
    }

    /// As [`Self::private`], but inside this generation's own folder, `backup/GENERATION/`. It is for all that
    /// depends on the entries of the log, which a recovery may number anew.
    pub fn backup(&self) -> SharedStore {
        Arc::new(Private { store: self.clone(), folder: format!("backup/{}/", self.owner.generation) })
    }

    /// Writes several objects at once, in no order, and asks whose the store is only before and after them all.
    pub fn put_all(&self, objects: Vec<(String, Bytes)>) -> io::Result<()> {
        self.write(&names_of(&objects), |store| {
            in_parallel(store, &objects, |(key, bytes)| store.put(key, bytes.clone())).collect()
        })
    }

    /// As [`Self::put_all`], but one after another, and only up to the first whose key is taken. Says how many it wrote.
    pub fn create_in_order(&self, objects: Vec<(String, Bytes)>) -> io::Result<usize> {
        self.write(&names_of(&objects), |store| {
            let created = objects.iter().map(|(key, bytes)| store.create(key, bytes.clone()));
            created.take_while(|it| !matches!(it, Ok(false))).map(|it| it.map(usize::from)).sum()
        })
    }

    /// What is stored for an object of the [private](Self::private) view.
    pub fn with_proof(&self, name: &str, bytes: &[u8]) -> Bytes {
        [bytes, &self.prove(name, bytes)].concat().into()
    }

    /// The generation that has taken the store, if any call through this view or a clone has shown one. It asks nothing.
    pub fn known_successor(&self) -> Option<u32> {
        self.successor.get().copied()
    }

    /// Asks the store whose it is. An error means that it is away.
    pub fn standing(&self) -> io::Result<Standing> {
        if let Some(&successor) = self.successor.get() {
            return Ok(Standing::Superseded(successor));
        }
        let Marks { newest, names, places, left, was_left_by_url, other, keys } = self.read_marks()?;
        let names = names.into_iter().filter(|it| it.0 == self.owner.generation).map(|it| it.1);
        let (is_placed, is_left) = match self.id.as_deref() {
            Some(id) if places.contains(id) => (true, left.contains(id)),
            id => (id.is_none(), was_left_by_url || left.contains(NO_ID)),
        };
        Ok(match newest {
            None if other.as_ref() == Some(&self.owner.venue) => Standing::OtherKey,
            None => other.map_or(Standing::Empty, Standing::Foreign),
            Some(newest) if newest < self.owner.generation => Standing::Outdated(newest),
            Some(newest) if newest == self.owner.generation && keys.in_use > self.keys.ring().in_use => {
                Standing::OtherKey
            }
            Some(newest) if newest == self.owner.generation && is_left => Standing::Left,
            Some(newest) if newest == self.owner.generation && !is_placed => Standing::Misplaced,
            Some(newest) if newest == self.owner.generation => {
                if names.into_iter().eq(self.drawn_name()) {
                    Standing::Ours
                } else {
                    Standing::Rival
                }
            }
            Some(newest) => Standing::Superseded(*self.successor.get_or_init(|| newest)),
        })
    }

    /// The view of the generation that has the store now, for an operator whose plan may be from before a recovery.
    pub fn as_newest(&self) -> io::Result<Self> {
        let Marks { newest, names, .. } = self.read_marks()?;
        let Some(newest) = newest.filter(|&newest| newest > self.owner.generation) else {
            return Ok(self.clone());
        };
        let name = names.into_iter().find(|it| it.0 == newest).map(|it| it.1);
        Ok(self.of_generation(newest).named(name.unwrap_or_default()))
    }

    /// The number and the name of every recovery that has taken this store, and had drawn a name.
    pub fn names(&self) -> io::Result<BTreeSet<(u32, [u8; 16])>> {
        Ok(self.read_marks()?.names)
    }

    fn drawn_name(&self) -> Option<[u8; 16]> {
        Some(self.name).filter(|name| *name != [0; 16])
    }

    /// Makes a store that holds nothing the venue's, or gives a new id to one that is the venue's. It may be repeated.
    pub fn found(&self) -> io::Result<()> {
        match self.standing()? {
            Standing::Ours | Standing::Left | Standing::Misplaced => {}
            Standing::Empty => {
                if let Some(object) = self.objects.list("")?.first() {
                    return Err(denied(format!("the store is not empty: it holds {}", object.key)));
                }
            }
            other => return Err(denied(other)),
        }
        self.mark().and_then(|()| self.try_changes())
    }

    /// Fails unless a store that has been marked can write conditionally and delete. Trading needs neither, so their lack
    /// would show only halfway through a recovery.
    pub fn try_changes(&self) -> io::Result<()> {
        let explain =
            |what| move |error| io::Error::other(format!("the store must be able to {what}: {error}"));
        let key = format!("{DRAFTS_FOLDER}/trial");
        // The second must find the key taken, or else the third, if a rival's trial has deleted it in between.
        let refusal =
            (0..3).map(|_| self.objects.create(&key, Bytes::new())).find(|it| !matches!(it, Ok(true)));
        let deletion = self.objects.delete(&key);
        refusal
            .unwrap_or_else(|| {
                Err(io::Error::other("it ignores `If-None-Match`, and writes over what is there"))
            })
            .map_err(explain("write an object only if it is absent"))?;
        deletion.map_err(explain("delete an object"))
    }

    /// Whether another view leads to the same objects, and not to a copy of them. It writes only through this one.
    pub fn is_same_as(&self, other: &Self) -> io::Result<bool> {
        let key = format!("{DRAFTS_FOLDER}/sign-{}", RandomState::new().hash_one(()));
        self.objects.put(&key, Bytes::new())?;
        let is_seen = other.objects.size(&key).is_ok();
        // A store that denies this keeps an empty draft.
        _ = self.objects.delete(&key);
        Ok(is_seen)
    }

    /// Takes the store from the venue's older generations, which can write nothing that counts from then on.
    ///
    /// It fails if a rival has taken it for this generation. The caller answers for a store whose marks are lost.
    pub fn take_over(&self) -> io::Result<()> {
        let first_mark = self.marks(self.generation_marks()).next().expect("there are some");
        match self.standing()? {
            Standing::Outdated(_) | Standing::Empty if self.claim(&first_mark)? => self.mark(),
            Standing::Foreign(venue) => Err(denied(Standing::Foreign(venue))),
            _ => Err(denied("another recovery has taken the store")),
        }
    }

    /// Says whether it is the first to make an object. A random number shows that, should the store's answer be lost.
    fn claim(&self, key: &str) -> io::Result<bool> {
        let nonce = Bytes::from_iter(RandomState::new().hash_one(()).to_le_bytes());
        Ok(self.objects.create(key, nonce.clone())? || self.objects.get(key)? == nonce)
    }

    fn check(&self) -> io::Result<()> {
        if self.is_for_reading {
            return Ok(());
        }
        match self.standing()? {
            Standing::Ours => Ok(()),
            other => Err(denied(other)),
        }
    }

    /// Makes a call that changes the store, and that writes the objects with these names.
    fn write<T>(&self, names: &[&str], call: impl FnOnce(&dyn Store) -> io::Result<T>) -> io::Result<T> {
        let is_skipping = matches!(self.if_unread, IfUnread::Skip(_));
        assert!(!self.is_for_reading && !is_skipping, "a view for reading is not written through");
        let check = || self.check().and_then(|()| self.keys.ensure_fresh(names));
        check()?;
        let answer = call(&*self.objects)?;
        check()?;
        self.keys.note_written(names);
        Ok(answer)
    }

    fn read<T>(&self, key: &str, call: impl FnOnce(&dyn Store) -> io::Result<T>) -> io::Result<T> {
        let answer = call(&*self.objects).map_err(|error| self.judge(key, error));
        if answer.as_ref().is_err_and(is_damage) || self.successor.get().is_some() {
            self.check()?;
        }
        answer
    }

    /// Whether the store is in reach just now, so that one of its marks can be read.
    pub fn answers(&self) -> bool {
        let marks = self.list_valid(OWNER_FOLDER).unwrap_or_default();
        marks.iter().any(|mark| self.objects.get(&mark.key).is_ok())
    }

    /// Callers take keys apart, so they get only valid ones, whatever a server has answered.
    fn list_valid(&self, folder: &str) -> io::Result<Vec<Object>> {
        let mut objects = self.objects.list(folder)?;
        objects.retain(|object| listing::is_below(&object.key, folder));
        Ok(objects)
    }
}

fn names_of(objects: &[(String, Bytes)]) -> Vec<&str> {
    objects.iter().map(|(key, _)| key.as_str()).collect()
}

fn denied(reason: impl ToString) -> io::Error {
    io::Error::new(io::ErrorKind::PermissionDenied, reason.to_string())
}

impl Store for VenueStore {
    fn put(&self, key: &str, bytes: Bytes) -> io::Result<()> {
        self.write(&[key], |objects| objects.put(key, bytes))
    }

    fn create(&self, key: &str, bytes: Bytes) -> io::Result<bool> {
        self.write(&[key], |objects| objects.create(key, bytes))
    }

    fn get(&self, key: &str) -> io::Result<Bytes> {
        self.read(key, |objects| objects.get(key))
    }

    fn get_range(&self, key: &str, range: Range<u64>) -> io::Result<Bytes> {
        self.read(key, |objects| objects.get_range(key, range.clone()))
    }

    fn size(&self, key: &str) -> io::Result<u64> {
        self.read(key, |objects| objects.size(key))
    }

    fn modified(&self, key: &str) -> io::Result<std::time::SystemTime> {
        self.objects.modified(key)
    }

    fn list(&self, folder: &str) -> io::Result<Vec<Object>> {
        let objects = self.list_valid(folder)?;
        self.check().map(|()| objects)
    }

    fn delete(&self, key: &str) -> io::Result<()> {
        self.write(&[], |objects| objects.delete(key))
    }

    fn keep_unread(&self, key: &str) -> io::Result<()> {
        self.write(&[], |objects| objects.keep_unread(key))
    }

    fn is_simulated(&self) -> bool {
        self.objects.is_simulated()
    }

    fn is_distant(&self) -> bool {
        self.objects.is_distant()
    }
}

/// Objects that each end with their proof, which callers never see.
struct Private {
    store: VenueStore,
    /// What every key begins with in the store.
    folder: String,
}

impl Private {
    fn name(&self, key: &str) -> String {
        format!("{}{key}", self.folder)
    }

    fn with_proof(&self, key: &str, bytes: &[u8]) -> Bytes {
        self.store.with_proof(&self.name(key), bytes)
    }
}

fn without_proof(size: u64) -> u64 {
    size.saturating_sub(size_of::<Proof>() as u64)
}

impl Store for Private {
    fn put(&self, key: &str, bytes: Bytes) -> io::Result<()> {
        self.store.put(&self.name(key), self.with_proof(key, &bytes))
    }

    fn create(&self, key: &str, bytes: Bytes) -> io::Result<bool> {
        self.store.create(&self.name(key), self.with_proof(key, &bytes))
    }

    fn get(&self, key: &str) -> io::Result<Bytes> {
        let name = self.name(key);
        let mut bytes = self.store.get(&name)?;
        let proof = bytes.split_off(without_proof(bytes.len() as u64) as usize);
        // Another venue's object is not damage to be mended, but a sign of the wrong store.
        self.store.verify(&name, &bytes, &proof).or_else(|damage| self.store.check().and(Err(damage)))?;
        Ok(bytes)
    }

    fn size(&self, key: &str) -> io::Result<u64> {
        self.store.size(&self.name(key)).map(without_proof)
    }

    fn list(&self, folder: &str) -> io::Result<Vec<Object>> {
        let objects = self.store.list(self.name(folder).trim_end_matches('/'))?.into_iter();
        let inside = |Object { key, size }| Object {
            key: key[self.folder.len()..].to_owned(),
            size: without_proof(size),
        };
        Ok(objects.map(inside).collect())
    }

    fn delete(&self, key: &str) -> io::Result<()> {
        self.store.delete(&self.name(key))
    }

    fn is_simulated(&self) -> bool {
        self.store.is_simulated()
    }

    fn is_distant(&self) -> bool {
        self.store.is_distant()
    }
}
