//! A store in memory, for simulations and tests.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::Arc,
};

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};

use crate::{Object, Store, listing, unreadable};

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

#[derive(Debug, Default)]
struct Contents {
    objects: BTreeMap<String, Bytes>,
    unreadable: BTreeSet<String>,
    condition: Condition,
    write_count: u32,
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

    /// Makes every read of an object fail, as on a bad sector, until it is replaced or deleted.
    pub fn make_unreadable(&self, key: &str) {
        self.contents.lock().unreadable.insert(key.to_owned());
    }

    /// Adds an empty object, whatever the condition.
    pub(crate) fn plant(&self, key: String) {
        self.contents.lock().objects.insert(key, Bytes::new());
    }

    fn reach(&self) -> io::Result<MutexGuard<'_, Contents>> {
        let contents = self.contents.lock();
        if contents.condition == Condition::Away {
            return Err(failure(io::ErrorKind::ConnectionRefused));
        }
        Ok(contents)
    }

    fn find(&self, key: &str) -> io::Result<Bytes> {
        let missing = || io::Error::new(io::ErrorKind::NotFound, format!("the store has no {key}"));
        self.reach()?.objects.get(key).cloned().ok_or_else(missing)
    }

    fn write(&self, key: &str, bytes: Bytes, may_replace: bool) -> io::Result<bool> {
        let mut contents = self.reach()?;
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
        let bytes = self.find(key)?;
        if self.contents.lock().unreadable.contains(key) {
            return Err(unreadable("a simulated bad sector"));
        }
        Ok(bytes)
    }

    fn size(&self, key: &str) -> io::Result<u64> {
        Ok(self.find(key)?.len() as u64)
    }

    fn list(&self, folder: &str) -> io::Result<Vec<Object>> {
        let folder = folder.trim_matches('/');
        let prefix = if folder.is_empty() { String::new() } else { format!("{folder}/") };
        let contents = self.reach()?;
        let inside = contents.objects.range(prefix.clone()..).take_while(|(key, _)| key.starts_with(&prefix));
        let inside = inside.filter(|(key, _)| listing::is_below(key, folder));
        Ok(inside.map(|(key, bytes)| Object { key: key.clone(), size: bytes.len() as u64 }).collect())
    }

    fn delete(&self, key: &str) -> io::Result<()> {
        self.reach()?.objects.remove(key);
        Ok(())
    }

    fn is_simulated(&self) -> bool {
        true
    }
}
