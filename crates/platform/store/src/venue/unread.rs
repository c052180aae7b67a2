//! Doing without an object that cannot be read, and taking one out of use, so that no byte is lost either way.

use std::{collections::BTreeMap, io, sync::Arc};

use bytes::Bytes;
use parking_lot::Mutex;

use super::{SET_ASIDE_FOLDER, VenueStore};
use crate::{Fault, Store};

/// An object that a [skipping](VenueStore::skipping) view has done without. It may well be intact.
#[derive(Clone, Debug)]
pub struct Unread {
    /// Its whole key.
    pub key: String,
    /// Whether it can be [set aside](VenueStore::set_aside) all the same.
    pub is_movable: bool,
    /// What the store said, with the key.
    pub message: String,
}

/// What a view does about an object that the store will not give.
#[derive(Clone)]
pub(super) enum IfUnread {
    Fail,
    Skip(Arc<Mutex<BTreeMap<String, Unread>>>),
    Mend,
}

impl VenueStore {
    /// A view that does without what cannot be read, and so may not be written through. Its owner must answer for all
    /// that is [`Self::unread`].
    pub fn skipping(self) -> Self {
        Self { if_unread: IfUnread::Skip(Arc::default()), ..self }
    }

    /// What this view and its clones have skipped, in order of key.
    pub fn unread(&self) -> Vec<Unread> {
        match &self.if_unread {
            IfUnread::Skip(unread) => unread.lock().values().cloned().collect(),
            IfUnread::Fail | IfUnread::Mend => Vec::new(),
        }
    }

    /// The view of one who stores lost objects again. It may do that for one on a bad sector too, which it is told of
    /// only once the old file has [a second name](Store::keep_unread). A refusal stays an error.
    pub fn mending(self) -> Self {
        Self { if_unread: IfUnread::Mend, ..self }
    }

    /// The error that this view gives for a failed read.
    pub(super) fn judge(&self, key: &str, error: io::Error) -> io::Error {
        let Some(fault @ (Fault::BadSector | Fault::Refused)) = Fault::of(&error) else { return error };
        let is_movable = fault == Fault::BadSector;
        match &self.if_unread {
            IfUnread::Skip(unread) => {
                let object = Unread { key: key.to_owned(), is_movable, message: error.to_string() };
                unread.lock().insert(key.to_owned(), object);
            }
            IfUnread::Mend if is_movable && self.answers() && self.keep_unread(key).is_ok() => {}
            IfUnread::Fail | IfUnread::Mend => return error,
        }
        Fault::PassedOver.at(key, error)
    }

    /// Takes an object out of use, once it is safe under `set-aside/`.
    pub fn set_aside(&self, key: &str) -> io::Result<()> {
        if self.preserve(key)? { self.delete(key) } else { Ok(()) }
    }

    /// Writes an object that could not be made again from others, once whatever had its key is safe under `set-aside/`.
    pub fn replace(&self, key: &str, bytes: Bytes) -> io::Result<()> {
        if !self.create(key, bytes.clone())?
            && !self.holds(key, &bytes).unwrap_or(false)
            && self.preserve(key)?
        {
            self.put(key, bytes.clone())?;
        }
        self.ensure_holds(key, &bytes)
    }

    /// Reads an object back, and fails unless it is these bytes.
    pub fn ensure_holds(&self, key: &str, bytes: &[u8]) -> io::Result<()> {
        match self.holds(key, bytes)? {
            true => Ok(()),
            false => Err(io::Error::other(format!("{key} in the store does not read back as it should"))),
        }
    }

    fn holds(&self, key: &str, bytes: &[u8]) -> io::Result<bool> {
        // Here an object that is not found is a failure of the store, and no finding for the caller to act on.
        self.objects.get(key).map(|found| found == bytes).map_err(io::Error::other)
    }

    /// Makes a copy of an object and verifies it, or says that there is no such object.
    fn preserve(&self, key: &str) -> io::Result<bool> {
        let bytes = match self.objects.get(key) {
            Ok(bytes) => bytes,
            Err(error) => {
                return match Fault::of(&error) {
                    Some(Fault::Missing) => self.check().map(|()| false),
                    Some(Fault::BadSector | Fault::Damaged) => self.keep_unread(key).map(|()| true),
                    _ => Err(error),
                };
            }
        };
        // A read that was garbled or cut off on its way would make a faithful copy of the wrong bytes.
        self.ensure_holds(key, &bytes)?;
        if self.objects.size(key).map_err(io::Error::other)? != bytes.len() as u64 {
            return Err(Fault::Passing.at(key, "a read gave fewer or more bytes than it has"));
        }
        let mut copy = format!("{SET_ASIDE_FOLDER}/{}/{key}", self.owner.generation);
        if !self.create(&copy, bytes.clone())? && !self.holds(&copy, &bytes)? {
            copy = format!("{copy}.{}", &blake3::hash(&bytes).to_hex()[..32]);
            self.put(&copy, bytes.clone())?;
        }
        self.ensure_holds(&copy, &bytes).map(|()| true)
    }
}
