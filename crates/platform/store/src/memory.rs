//! A store in memory, for simulations and tests.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::Arc,
    time::SystemTime,
};

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};

use crate::{Fault, Object, Store, listing};

/// How a [`MemoryStore`] behaves.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Condition {
    /// Every call works.
    #[default]
    Healthy,
    /// Every call fails.
    Away,
    /// Writes fail, but reads and deletions work.
    Full,
    /// Every write of this period fails: by turns before it takes effect, and after, as when an answer is lost.
    Flaky(u32),
}

/// A moment at which a [`MemoryStore`] can be [made to fail](MemoryStore::fail_when).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Call {
    /// Some of an object's bytes are asked for.
    Read,
    /// Its size or its age is.
    Size,
    /// A folder is listed.
    List,
    /// An object is about to be written or deleted.
    Change,
    /// That has been done, and is about to be answered.
    Answer,
}

type Saboteur = Box<dyn FnMut(Call, &str) -> Option<Fault> + Send>;

#[derive(derive_more::Debug, Default)]
struct Contents {
    #[debug(skip)]
    saboteur: Option<Saboteur>,
    kept_unread: Vec<Bytes>,
    objects: BTreeMap<String, Bytes>,
    unreadable: BTreeSet<String>,
    condition: Condition,
    write_count: u32,
    time: Option<SystemTime>,
}

impl Contents {
    fn allow(&mut self, call: Call, key: &str) -> io::Result<()> {
        let fault = self.saboteur.as_mut().and_then(|saboteur| saboteur(call, key));
        fault.map_or(Ok(()), |fault| Err(fault.at(key, "a simulated failure")))
    }
}

/// A store that fails on demand, and always in the same way. Its clones share their objects.
#[derive(Clone, Debug, Default)]
pub struct MemoryStore {
    contents: Arc<Mutex<Contents>>,
}

fn failure(kind: io::ErrorKind) -> io::Error {
    io::Error::new(kind, "a simulated failure of the store")
}

impl MemoryStore {
    /// Changes how it behaves from now on.
    pub fn set_condition(&self, condition: Condition) {
        self.contents.lock().condition = condition;
    }

    /// Sets its clock, which stands still in between.
    pub fn set_time(&self, time: SystemTime) {
        self.contents.lock().time = Some(time);
    }

    /// Makes every read of an object fail, as on a bad sector, until it is replaced or deleted.
    pub fn make_unreadable(&self, key: &str) {
        self.contents.lock().unreadable.insert(key.to_owned());
    }

    /// From now on, each call fails if `saboteur` gives a fault for it and its key.
    pub fn fail_when(&self, saboteur: impl FnMut(Call, &str) -> Option<Fault> + Send + 'static) {
        self.contents.lock().saboteur = Some(Box::new(saboteur));
    }

    /// The bytes of every object that it holds or has [kept unread](Store::keep_unread), whatever its condition.
    pub fn all_bytes(&self) -> Vec<Bytes> {
        let contents = self.contents.lock();
        contents.objects.values().chain(&contents.kept_unread).cloned().collect()
    }

    /// Adds an empty object, whatever the condition.
    pub(crate) fn plant(&self, key: String) {
        self.contents.lock().objects.insert(key, Bytes::new());
    }

    fn reach(&self, call: Call, key: &str) -> io::Result<MutexGuard<'_, Contents>> {
        let mut contents = self.contents.lock();
        if contents.condition == Condition::Away {
            return Err(failure(io::ErrorKind::ConnectionRefused));
        }
        contents.allow(call, key).map(|()| contents)
    }

    fn find(&self, call: Call, key: &str) -> io::Result<Bytes> {
        self.reach(call, key)?.objects.get(key).cloned().ok_or_else(|| Fault::Missing.at(key, "no such key"))
    }

    fn write(&self, key: &str, bytes: Bytes, may_replace: bool) -> io::Result<bool> {
        let mut contents = self.reach(Call::Change, key)?;
        contents.write_count += 1;
        let count = contents.write_count;
        let is_answer_lost = match contents.condition {
            Condition::Full => return Err(failure(io::ErrorKind::StorageFull)),
            Condition::Flaky(period) if count.is_multiple_of(2 * period) => {
                return Err(failure(io::ErrorKind::TimedOut));
            }
            Condition::Flaky(period) => count.is_multiple_of(period),
            Condition::Healthy | Condition::Away => false,
        };
        let is_written = may_replace || !contents.objects.contains_key(key);
        if is_written {
            contents.objects.insert(key.to_owned(), bytes);
            contents.unreadable.remove(key);
        }
        contents.allow(Call::Answer, key)?;
        if is_answer_lost { Err(failure(io::ErrorKind::TimedOut)) } else { Ok(is_written) }
    }
}

impl Store for MemoryStore {
    fn put(&self, key: &str, bytes: Bytes) -> io::Result<()> {
        self.write(key, bytes, true).map(drop)
    }

    fn create(&self, key: &str, bytes: Bytes) -> io::Result<bool> {
        self.write(key, bytes, false)
    }

    fn get(&self, key: &str) -> io::Result<Bytes> {
        let bytes = self.find(Call::Read, key)?;
        if self.contents.lock().unreadable.contains(key) {
            return Err(Fault::BadSector.at(key, "a simulated bad sector"));
        }
        Ok(bytes)
    }

    fn size(&self, key: &str) -> io::Result<u64> {
        Ok(self.find(Call::Size, key)?.len() as u64)
    }

    /// It keeps no times, so this is right only for an object that has just been written.
    fn modified(&self, key: &str) -> io::Result<SystemTime> {
        self.find(Call::Size, key)?;
        self.contents.lock().time.ok_or(io::ErrorKind::Unsupported.into())
    }

    fn list(&self, folder: &str) -> io::Result<Vec<Object>> {
        let folder = folder.trim_matches('/');
        let prefix = if folder.is_empty() { String::new() } else { format!("{folder}/") };
        let contents = self.reach(Call::List, folder)?;
        let inside = contents.objects.range(prefix.clone()..).take_while(|(key, _)| key.starts_with(&prefix));
        let inside = inside.filter(|(key, _)| listing::is_below(key, folder));
        Ok(inside.map(|(key, bytes)| Object { key: key.clone(), size: bytes.len() as u64 }).collect())
    }

    fn delete(&self, key: &str) -> io::Result<()> {
        let mut contents = self.reach(Call::Change, key)?;
        contents.objects.remove(key);
        contents.allow(Call::Answer, key)
    }

    fn keep_unread(&self, key: &str) -> io::Result<()> {
        let bytes = self.find(Call::Change, key)?;
        self.contents.lock().kept_unread.push(bytes);
        Ok(())
    }

    fn is_simulated(&self) -> bool {
        true
    }
}
