//! The versions of the store's key.
//!
//! Objects are kept for ever, so a key that may be stolen cannot simply be dropped. It is *retired*: `keys/VERSION` lists the
//! proofs that the store held at that moment, under a later key, and from then on only those count. The old key still binds
//! each proof to its bytes and its name, as nobody can find other bytes with the same hash, even knowing the key.

use std::{
    collections::{BTreeMap, HashMap},
    io,
    ops::RangeInclusive,
    sync::Arc,
};

use parking_lot::{Mutex, RwLock};

use super::{DRAFTS_FOLDER, OWNER_FOLDER, Proof, VenueStore, marks::COPIES};
use crate::{Fault, Object, Store, damaged, if_intact, in_parallel};

const FOLDER: &str = "keys";

/// So much of a proof is listed.
type Listed = [u8; 16];

/// Every key that a venue has had for its store. It has no `Debug`, so that none can slip into a log.
#[derive(Clone)]
pub struct KeyRing {
    /// By version, from 0. During a rotation, the last is not in use yet.
    pub keys: Vec<[u8; 32]>,
    /// The version with which objects are proven.
    pub in_use: usize,
    /// Those before this one are retired.
    pub oldest_valid: usize,
}

/// A ring that all the views of one node share, so that they follow a rotation.
#[derive(Clone)]
pub struct StoreKeys(Arc<Shared>);

struct Shared {
    ring: RwLock<Arc<KeyRing>>,
    /// The version of each object's proof, from its making until the object is written.
    unwritten: Mutex<HashMap<String, usize>>,
    /// The lists of the retired keys, as far as they have been needed. Each is sorted.
    lists: Mutex<BTreeMap<usize, Arc<[Listed]>>>,
}

impl StoreKeys {
    /// Holds a ring, which must have the key that is in use.
    pub fn new(ring: KeyRing) -> Self {
        Self(Arc::new(Shared {
            ring: Arc::new(ring).into(),
            unwritten: Mutex::default(),
            lists: Mutex::default(),
        }))
    }

    /// Has every view go on with another ring.
    pub fn replace(&self, ring: KeyRing) {
        *self.0.ring.write() = Arc::new(ring);
    }

    pub(super) fn ring(&self) -> Arc<KeyRing> {
        self.0.ring.read().clone()
    }

    /// Fails if an object was proven with another key than the one now in use. Its key's list may be closed already.
    pub(super) fn ensure_fresh(&self, names: &[&str]) -> io::Result<()> {
        let (in_use, unwritten) = (self.ring().in_use, self.0.unwritten.lock());
        match names.iter().find(|&&name| unwritten.get(name).is_some_and(|&version| version != in_use)) {
            Some(name) => {
                Err(Fault::Passing.at(name, "the store's key was replaced while it was being made"))
            }
            None => Ok(()),
        }
    }

    pub(super) fn note_written(&self, names: &[&str]) {
        let mut unwritten = self.0.unwritten.lock();
        names.iter().for_each(|&name| _ = unwritten.remove(name));
    }
}

impl KeyRing {
    pub(super) fn valid(&self) -> RangeInclusive<usize> {
        self.oldest_valid..=self.keys.len() - 1
    }
}

fn listed(proof: &Proof) -> Listed {
    *proof.first_chunk().expect("a proof is longer")
}

impl VenueStore {
    /// The same view, but with every version of the key. The first must be its owner's.
    pub fn with_keys(self, keys: StoreKeys) -> Self {
        Self { keys, ..self }
    }

    pub(super) fn hash(&self, key: &[u8; 32], name: &str, bytes: &[u8]) -> blake3::Hash {
        let mut hasher = blake3::Hasher::new_keyed(key);
        for text in [&self.owner.venue, name] {
            hasher.update(&(text.len() as u64).to_le_bytes()).update(text.as_bytes());
        }
        hasher.update(bytes).finalize()
    }

    /// A secret that no rotation changes, so that every node makes the same bytes with it, whenever it took its file.
    pub fn derive(&self, name: &str, bytes: &[u8]) -> [u8; 32] {
        self.hash(&self.owner.key, name, bytes).into()
    }

    /// Such a secret from one version of the key, if this view has that.
    pub fn derive_from(&self, version: usize, name: &str) -> Option<[u8; 32]> {
        self.keys.ring().keys.get(version).map(|key| self.hash(key, name, &[]).into())
    }

    /// The version with which objects are proven.
    pub fn key_in_use(&self) -> usize {
        self.keys.ring().in_use
    }

    /// The proof for an object that is about to be written, and whose bytes must stay in a public format, as a Parquet file's.
    pub fn prove(&self, name: &str, bytes: &[u8]) -> Proof {
        let ring = self.keys.ring();
        self.keys.0.unwritten.lock().insert(name.to_owned(), ring.in_use);
        self.hash(&ring.keys[ring.in_use], name, bytes).into()
    }

    /// Fails with [`Fault::Damaged`] unless `proof` is that of these bytes under this name, and is of a key that is valid or
    /// was when they were stored.
    pub fn verify(&self, name: &str, bytes: &[u8], proof: &[u8]) -> io::Result<()> {
        self.verify_from(0, name, bytes, proof)
    }

    fn verify_from(&self, first_version: usize, name: &str, bytes: &[u8], proof: &[u8]) -> io::Result<()> {
        let ring = self.keys.ring();
        // Hashes are compared in constant time.
        let found = (first_version..ring.keys.len()).rev().find_map(|version| {
            Some((version, self.hash(&ring.keys[version], name, bytes))).filter(|(_, hash)| *hash == *proof)
        });
        let (version, hash) =
            found.ok_or_else(|| damaged(name, "it is not what this venue stored under that name"))?;
        if version < ring.oldest_valid
            && self.list_of(version)?.binary_search(&listed(hash.as_bytes())).is_err()
        {
            return Err(damaged(name, "it was stored after its key had been replaced"));
        }
        Ok(())
    }

    /// Without a list nothing is known of its key's objects, so that is no damage to them.
    fn list_of(&self, version: usize) -> io::Result<Arc<[Listed]>> {
        if let Some(list) = self.keys.0.lists.lock().get(&version) {
            return Ok(list.clone());
        }
        let read = |name: &String| self.read_list(version, name);
        let names = list_names(version);
        let list = read(&names[0]).or_else(|_| read(&names[1])).map_err(|error| {
            let advice = "put it back, or give `recover` --accept-replaced-key";
            Fault::Refused.at(
                &names[0],
                format_args!("it says which objects of a replaced key count, so {advice} ({error})"),
            )
        })?;
        self.keys.0.lists.lock().insert(version, list.clone());
        Ok(list)
    }

    fn read_list(&self, version: usize, name: &str) -> io::Result<Arc<[Listed]>> {
        let object = self.objects.get(name)?;
        let (bytes, proof) = object.split_at(object.len().saturating_sub(size_of::<Proof>()));
        self.verify_from(version + 1, name, bytes, proof).map(|()| Arc::from(bytes.as_chunks().0))
    }

    /// Whether any key is retired, so that the store may need [its list](Self::mend_key_lists).
    pub fn has_retired_keys(&self) -> bool {
        self.keys.ring().oldest_valid > 0
    }

    /// Stores each missing or damaged copy of a retired key's list again, from the other copy or from memory, and names those.
    ///
    /// A store that was empty when the venue moved there has no list and needs none. Any other's objects show such a lack.
    pub fn mend_key_lists(&self) -> io::Result<Vec<String>> {
        let mut mended = Vec::new();
        // A list is proven by a later key, which may be retired too.
        for version in (0..self.keys.ring().oldest_valid).rev() {
            let mut lost = Vec::new();
            for name in list_names(version) {
                match if_intact(self.read_list(version, &name))? {
                    Some(list) => _ = self.keys.0.lists.lock().insert(version, list),
                    None => lost.push(name),
                }
            }
            let Some(list) = self.keys.0.lists.lock().get(&version).cloned() else { continue };
            for name in lost {
                self.put(&name, self.with_proof(&name, list.as_flattened()))?;
                mended.push(name);
            }
        }
        Ok(mended)
    }

    /// Retires every key before the one in use. It shuts out whoever still writes with one, and then lists the proofs that
    /// `proofs_in` finds in each object. It may be repeated.
    pub fn retire_older_keys(
        &self,
        proofs_in: impl Fn(&Self, &Object) -> io::Result<Vec<Proof>> + Sync,
    ) -> io::Result<()> {
        let ring = self.keys.ring();
        self.drop_older_marks()?;
        self.state_key("uses")?;
        let mut objects = self.list("")?;
        objects.retain(|it| {
            [OWNER_FOLDER, DRAFTS_FOLDER].iter().all(|&folder| it.key.split('/').next() != Some(folder))
        });
        let mut list = Vec::new();
        for proofs in in_parallel(self, &objects, |object| if_intact(proofs_in(self, object))) {
            list.extend(proofs?.iter().flatten().map(listed));
        }
        list.sort_unstable();
        for name in (ring.oldest_valid..ring.in_use).flat_map(list_names) {
            let object = self.with_proof(&name, list.as_flattened());
            self.put(&name, object.clone()).and_then(|()| self.ensure_holds(&name, &object))?;
        }
        self.state_key("retired")
    }
}

fn list_names(version: usize) -> [String; COPIES] {
    std::array::from_fn(|copy| format!("{FOLDER}/{version}.{copy}"))
}
