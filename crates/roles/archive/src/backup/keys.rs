//! A second copy of every change to the API keys.
//!
//! A recovery can bridge a hole in the backup with the tables or the base ledger, but neither has the keys, and a key
//! that was revoked in the hole must not work again. So each key that was added or revoked also has a small object of
//! its own, `keys/ID.added` or `keys/ID.revoked`. A revocation is for ever, so no order among them matters.
//!
//! Each copy says how many revocations there had been, as each record of the history and each file of transactions
//! does, and a memo on the base ledger. So whatever survives from after a revocation shows if that is lost.

use std::{collections::BTreeMap, io, time::Duration};

use bytes::Bytes;
use keelhaul_disk::{Task, pause};
use keelhaul_protocol::{Hash, Time, keys::KeyGrant};
use keelhaul_sequencing::Registry;
use keelhaul_store::{Object, SharedStore, Store, VenueStore, if_intact, in_parallel};

use crate::scrub::PAUSE;

const FOLDER: &str = "keys";
const RETRY_PERIOD: Duration = Duration::from_secs(1);
/// The rest between the checks of two copies, since a store may charge for each.
const REST: Duration = Duration::from_millis(20);
/// For more new changes than this the folder is listed, since an archive that starts finds most of them there.
const UNLISTED_MAX: usize = 64;
/// A job stores no more copies than this, so that a revocation never waits for long.
const COPIES_PER_JOB: usize = 16;

/// A key's id, and its grant unless it is revoked.
type Change = (Hash, Option<KeyGrant>);

/// What the store has of the changes to the keys.
#[derive(Default)]
pub struct StoredKeys {
    /// Those that are intact, by the keys of their objects.
    intact: BTreeMap<String, Change>,
    /// The keys of the other objects, but for those that added an API key whose revocation is intact.
    pub damaged: Vec<String>,
    /// The most revocations that any of them says there had been.
    pub revocation_count: u64,
}

impl StoredKeys {
    /// Reads those that it does not have yet. There is one for every key that the venue has ever had.
    pub fn refresh(&mut self, store: &VenueStore) -> io::Result<()> {
        let objects = store.private();
        let mut unread = objects.list(FOLDER)?;
        unread.retain(|object| !self.intact.contains_key(&object.key));
        self.damaged.clear();
        let copies = in_parallel(&*objects, &unread, |object| if_intact(objects.get(&object.key)));
        for (Object { key, .. }, copy) in unread.iter().zip(copies) {
            match copy?.and_then(|bytes| postcard::from_bytes(&bytes).ok()) {
                Some((change, revocation_count)) => {
                    self.intact.insert(key.clone(), change);
                    self.revocation_count = self.revocation_count.max(revocation_count);
                }
                None => self.damaged.push(key.clone()),
            }
        }
        // Nothing needs such a copy, and the registry has no grant to make it again from.
        self.damaged.retain(|key| !self.intact.contains_key(&key.replace(".added", ".revoked")));
        Ok(())
    }

    /// Those that are intact.
    pub fn changes(&self) -> impl ExactSizeIterator<Item = Change> {
        self.intact.values().copied()
    }

    /// The key of the object that says that an API key is revoked.
    pub fn revocation_of(id: Hash) -> String {
        key_of(&(id, None))
    }
}

/// Stores each change at once, and then reads all of them back, over and over.
pub(super) struct KeyCopier {
    objects: SharedStore,
    storing: Task<Backlog>,
    /// A job that is under way has it.
    backlog: Backlog,
    /// The version of the keys that is stored, or on its way.
    version: u64,
    checking: Task<u64>,
    check_at: Time,
}

impl KeyCopier {
    pub fn new(store: &VenueStore) -> Self {
        Self {
            objects: store.private(),
            storing: Task::new("keys", store.is_simulated()),
            backlog: Backlog::default(),
            version: 0,
            checking: Task::new("keys-checker", store.is_simulated()),
            check_at: Time::ZERO,
        }
    }

    /// Takes in the jobs' results, and says how many copies a check has found missing or damaged.
    pub fn poll(&mut self, now: Time) -> u64 {
        if let Some(backlog) = self.storing.poll(now) {
            self.backlog = backlog;
        }
        self.checking.poll(now).inspect(|_| self.check_at = now + PAUSE).unwrap_or(0)
    }

    /// Starts the next job, and says when to be called again.
    pub fn advance(&mut self, registry: &Registry, now: Time) -> Time {
        let (objects, revocation_count) = (self.objects.clone(), registry.revocation_count());
        let is_new = registry.keys_version() > self.version;
        if !self.storing.is_busy() && (is_new || !self.backlog.is_empty()) {
            self.version = self.version.max(registry.keys_version());
            let news = is_new.then(|| (registry.keys(), revocation_count));
            self.storing.start(std::mem::take(&mut self.backlog).work_off(objects, news));
        } else if !self.storing.is_busy()
            && !self.checking.is_busy()
            && now >= self.check_at
            && self.version > 0
        {
            self.checking.start(check(objects, registry.keys(), revocation_count));
        }
        self.storing.due(now).min(self.checking.due(now))
    }
}

fn key_of((id, grant): &Change) -> String {
    format!("{FOLDER}/{}.{}", blake3::Hash::from(*id), if grant.is_some() { "added" } else { "revoked" })
}

fn encode(change: &Change, revocation_count: u64) -> Bytes {
    postcard::to_stdvec(&(change, revocation_count)).expect("encoding into memory cannot fail").into()
}

/// The changes that are yet to be stored.
#[derive(Default)]
struct Backlog {
    /// The keys as it last saw them, in order, and how many of those are revoked.
    seen: Vec<Change>,
    revocation_count: u64,
    /// Revocations are stored first, and of those the newest.
    revoked: Vec<Change>,
    added: Vec<Change>,
}

impl Backlog {
    fn is_empty(&self) -> bool {
        self.revoked.is_empty() && self.added.is_empty()
    }

    /// Takes in the keys as they are now, and stores some changes. It waits out a store that fails, which the uploader of
    /// the pieces reports.
    async fn work_off(mut self, objects: SharedStore, news: Option<(Vec<Change>, u64)>) -> Self {
        if let Some((keys, revocation_count)) = news {
            while self.add_changes(&*objects, &keys).is_err() {
                pause(RETRY_PERIOD).await;
            }
            (self.seen, self.revocation_count) = (keys, revocation_count);
        }
        for _ in 0..COPIES_PER_JOB {
            let Some(change) = self.revoked.pop().or_else(|| self.added.pop()) else { break };
            // No copy counts one that is yet to be written, or a rehearsal would take that for lost.
            let counted = self.revocation_count.saturating_sub(self.revoked.len() as u64);
            while objects.create(&key_of(&change), encode(&change, counted)).is_err() {
                pause(RETRY_PERIOD).await;
            }
        }
        self
    }

    fn add_changes(&mut self, objects: &dyn Store, keys: &[Change]) -> io::Result<()> {
        let seen = |id| self.seen.binary_search_by_key(&id, |it| it.0).map(|place| self.seen[place]);
        let mut changes: Vec<_> = keys.iter().filter(|&&change| seen(change.0) != Ok(change)).collect();
        if changes.len() > UNLISTED_MAX {
            let stored = objects.list(FOLDER)?;
            let is_missing = |key: String| stored.binary_search_by(|object| object.key.cmp(&key)).is_err();
            changes.retain(|change| is_missing(key_of(change)));
        }
        for &change in changes {
            if change.1.is_none() { &mut self.revoked } else { &mut self.added }.push(change);
        }
        Ok(())
    }
}

/// Stores again the copies that are missing or damaged, and says how many those were. If the store fails, the next check
/// comes back to them.
async fn check(objects: SharedStore, changes: Vec<Change>, revocation_count: u64) -> u64 {
    let mut damage_count = 0;
    for change in &changes {
        let key = key_of(change);
        if let Ok(None) = if_intact(objects.get(&key)) {
            let is_mended = objects.put(&key, encode(change, revocation_count)).is_ok();
            tracing::warn!(key, is_mended, "the copy of a change to a key was missing or damaged");
            damage_count += 1;
        }
        pause(REST).await;
    }
    damage_count
}

#[cfg(test)]
mod tests;
