//! The one place where a call to the store is tried again.

use std::{
    hash::{BuildHasher, RandomState},
    io,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    thread,
    time::{Duration, Instant},
};

use bytes::Bytes;

use crate::{Fault, Object, SharedStore, Store};

/// A role comes back to its work by itself, and must learn soon that the store is away.
pub(crate) const OF_A_ROLE: Duration = Duration::from_millis(300);
/// A command would have to begin anew. S3 throttles for some seconds when the rate jumps, as it does in a recovery.
const OF_A_COMMAND: Duration = Duration::from_secs(60);
const WAIT_MIN: Duration = Duration::from_millis(100);
const WAIT_MAX: Duration = Duration::from_secs(3);

struct Retrying {
    objects: SharedStore,
    patience: Duration,
    /// A store that was never in reach is more likely misnamed than restarting, and is not waited for.
    was_reached: AtomicBool,
}

pub(crate) fn retrying(objects: SharedStore, patience: Duration) -> SharedStore {
    Arc::new(Retrying { objects, patience, was_reached: AtomicBool::new(false) })
}

/// The same store, for a command. Each call waits out a minute of throttling, lost answers and broken connections.
pub fn patient(objects: SharedStore) -> SharedStore {
    retrying(objects, OF_A_COMMAND)
}

impl Retrying {
    fn call<T>(&self, call: impl Fn(&dyn Store) -> io::Result<T>) -> io::Result<T> {
        let (began, mut waited) = (Instant::now(), Duration::ZERO);
        loop {
            let answer = call(&*self.objects);
            let fault = answer.as_ref().err().and_then(Fault::of);
            let was_reached = self.was_reached.fetch_or(fault != Some(Fault::Unreachable), Ordering::Relaxed);
            let patience = match fault {
                Some(Fault::Passing) => self.patience,
                Some(Fault::Unreachable) if was_reached => self.patience,
                // A network file system gives the error of a bad sector for a timeout too.
                Some(Fault::Unreachable | Fault::BadSector) => WAIT_MIN,
                _ => return answer,
            };
            let is_simulated = self.objects.is_simulated();
            if waited >= patience || !is_simulated && began.elapsed() >= patience.max(WAIT_MAX) {
                return answer;
            }
            let wait = (waited + WAIT_MIN).min(WAIT_MAX);
            waited += wait;
            if !is_simulated {
                // Calls that were throttled together must not come back together.
                thread::sleep(wait + wait * (RandomState::new().hash_one(()) % 50) as u32 / 100);
            }
        }
    }
}

impl Store for Retrying {
    fn put(&self, key: &str, bytes: Bytes) -> io::Result<()> {
        self.call(|objects| objects.put(key, bytes.clone()))
    }

    fn create(&self, key: &str, bytes: Bytes) -> io::Result<bool> {
        self.call(|objects| objects.create(key, bytes.clone()))
    }

    fn get(&self, key: &str) -> io::Result<Bytes> {
        self.call(|objects| objects.get(key))
    }

    fn get_range(&self, key: &str, range: Range<u64>) -> io::Result<Bytes> {
        self.call(|objects| objects.get_range(key, range.clone()))
    }

    fn size(&self, key: &str) -> io::Result<u64> {
        self.call(|objects| objects.size(key))
    }

    fn modified(&self, key: &str) -> io::Result<std::time::SystemTime> {
        self.call(|objects| objects.modified(key))
    }

    fn list(&self, folder: &str) -> io::Result<Vec<Object>> {
        self.call(|objects| objects.list(folder))
    }

    fn delete(&self, key: &str) -> io::Result<()> {
        self.call(|objects| objects.delete(key))
    }

    fn keep_unread(&self, key: &str) -> io::Result<()> {
        self.call(|objects| objects.keep_unread(key))
    }

    fn is_simulated(&self) -> bool {
        self.objects.is_simulated()
    }

    fn is_distant(&self) -> bool {
        self.objects.is_distant()
    }
}
