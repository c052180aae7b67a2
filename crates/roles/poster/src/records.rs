//! What the archives record of the venue, so that no older copy of its plan and no loss of its base ledger can undo it.
//!
//! Such a record only grows, so any two copies can be merged. Each archive has one on its disk and shares one in the store,
//! under `plan/`, and mends each from the other.

use std::{collections::BTreeSet, io, time::Duration};

use keelhaul_disk::{Disk, Worker, or_missing, record};
use keelhaul_ledger_format::PublicKey;
use keelhaul_protocol::{
    Time,
    mirror::{Choice, Publish},
    settlement::{BatchNumber, GenerationName},
    timing::{LEASE_RENEWAL_PERIOD, lease_term, log_limited},
};
use keelhaul_store::{Store, VenueStore, if_intact};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

const FOLDER: &str = "plan";
/// The name of a record's file on an archive's disk begins so.
pub const RECORD_FILE_PREFIX: &str = "plan-";
const POLL_PERIOD: Duration = Duration::from_millis(20);

/// One of those records. The store has none for as long as it is the default.
pub trait Record: Clone + Default + PartialEq + Serialize + DeserializeOwned + Send + 'static {
    /// That of its object and its file.
    const NAME: &'static str;
    /// Whether the base ledger has all of it too, so that a damaged copy is no loss.
    const IS_ON_LEDGER: bool;

    /// Takes in what another copy knows.
    fn merge(&mut self, other: Self);

    /// Reads one copy's bytes.
    fn decode(bytes: &[u8]) -> Option<Self> {
        serde_json::from_slice(bytes).ok()
    }

    /// The store's copy, or nothing if that is damaged.
    fn read(store: &VenueStore) -> io::Result<Option<Self>> {
        let key = format!("{FOLDER}/{}", Self::NAME);
        if store.list(FOLDER)?.iter().all(|object| object.key != key) {
            return Ok(Some(Self::default()));
        }
        Ok(if_intact(store.private().get(&key))?.and_then(|bytes| Self::decode(&bytes)))
    }

    /// An archive's copy, or nothing if that is missing or damaged.
    fn read_file(disk: &mut dyn Disk) -> io::Result<Option<Self>> {
        let bytes = or_missing(record::read(disk, &file_name::<Self>(), 0).map(Result::ok))?;
        Ok(bytes.and_then(|bytes| Self::decode(&bytes)))
    }

    /// Merges it with the store's copy, and replaces that if it knew less or is damaged.
    fn share(&mut self, store: &VenueStore) -> io::Result<()> {
        let stored = Self::read(store)?;
        self.share_over(stored, store)
    }

    /// The same, for a copy that has just been read.
    fn share_over(&mut self, stored: Option<Self>, store: &VenueStore) -> io::Result<()> {
        self.merge(stored.clone().unwrap_or_default());
        if stored.as_ref() == Some(self) {
            return Ok(());
        }
        store.private().put(&format!("{FOLDER}/{}", Self::NAME), serde_json::to_vec(self)?.into())
    }
}

fn file_name<R: Record>() -> String {
    format!("{RECORD_FILE_PREFIX}{}", R::NAME)
}

/// Which bodies may go to the base ledger.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Publishing {
    /// The newest that any archive has run with.
    pub choice: Choice,
    /// The last batch that stays private whatever is chosen later.
    pub private_through: BatchNumber,
    /// Whether an archive of a venue with mirrors has set that by the base ledger, if only to zero.
    #[serde(default)]
    pub knows_past: bool,
}

impl Record for Publishing {
    const NAME: &'static str = "publish";
    const IS_ON_LEDGER: bool = false;

    fn merge(&mut self, other: Self) {
        self.choice = self.choice.max(other.choice);
        self.private_through = self.private_through.max(other.private_through);
        self.knows_past |= other.knows_past;
    }

    /// The first such objects held only the mode's name.
    fn decode(bytes: &[u8]) -> Option<Self> {
        match str::from_utf8(bytes).ok()?.parse() {
            Ok(mode) => Some(Self { choice: Choice { number: 0, mode }, ..Self::default() }),
            Err(_) => serde_json::from_slice(bytes).ok(),
        }
    }
}

impl Publishing {
    /// Whether the batches that are sealed now are private too.
    pub fn is_private(&self) -> bool {
        self.choice.mode == Publish::Never
    }

    /// Whether only the base ledger can say how far the venue was private. An earlier release kept no record.
    pub fn is_open_ended(&self, has_had_mirrors: bool) -> bool {
        self.is_private() || has_had_mirrors && *self == Self::default()
    }
}

/// What would be lost with the base ledger, and shows a plan or a ledger to be old.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LedgerHistory {
    /// The signing keys that have been replaced, on this ledger or an earlier one.
    pub replaced_keys: BTreeSet<PublicKey>,
    /// The newest generation that has run on another ledger than the venue's first, and that ledger's name.
    pub name: Option<(u32, GenerationName)>,
}

impl Record for LedgerHistory {
    const NAME: &'static str = "ledger";
    const IS_ON_LEDGER: bool = true;

    fn merge(&mut self, other: Self) {
        self.replaced_keys.extend(other.replaced_keys);
        self.name = self.name.max(other.name);
    }
}

/// Which copies of a record an archive has read since it started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Consulted {
    #[default]
    Nothing,
    /// That on its disk, which it first wrote once it had read the store's.
    Disk,
    Store,
}

/// Keeps an archive's copies of a record merged.
pub(crate) struct Keeper<R> {
    pub known: R,
    pub consulted: Consulted,
    store: VenueStore,
    disk: Box<dyn Disk>,
    /// It gives what it knows, what it has read, and whether both copies hold all that.
    worker: Worker<(R, Consulted, bool)>,
    period: Duration,
    due: Time,
    has_news: bool,
}

impl<R: Record> Keeper<R> {
    pub fn new(store: VenueStore, disk: Box<dyn Disk>, slot: Duration) -> Self {
        let worker = Worker::new(R::NAME, store.is_simulated());
        let (known, consulted, due, has_news) = Default::default();
        Self { known, consulted, store, disk, worker, period: lease_term(slot), due, has_news }
    }

    pub fn learn(&mut self, news: R) {
        let before = self.known.clone();
        self.known.merge(news);
        self.has_news |= self.known != before;
    }

    /// Says when to be called again.
    pub fn advance(&mut self, now: Time) -> Time {
        if let Some((merged, consulted, is_done)) = self.worker.poll() {
            self.known.merge(merged);
            self.consulted = self.consulted.max(consulted);
            self.due = now + if is_done { self.period } else { LEASE_RENEWAL_PERIOD };
        }
        if !self.worker.is_busy() && (std::mem::take(&mut self.has_news) || now >= self.due) {
            let (mut known, mut consulted) = (self.known.clone(), self.consulted);
            let (store, mut disk) = (self.store.clone(), self.disk.share());
            self.worker.start(move || {
                let outcome = merge_copies(&mut known, &mut consulted, &store, &mut *disk);
                if let Err(error) = &outcome {
                    log_limited!(warn, %error, "cannot bring {FOLDER}/{} up to date", R::NAME);
                }
                (known, consulted, outcome.is_ok())
            });
        }
        if self.worker.is_busy() { now + POLL_PERIOD } else { self.due }
    }
}

fn merge_copies<R: Record>(
    known: &mut R,
    consulted: &mut Consulted,
    store: &VenueStore,
    disk: &mut dyn Disk,
) -> io::Result<()> {
    // A file that cannot be read is replaced like a damaged one.
    let saved = R::read_file(disk).ok().flatten();
    if let Some(saved) = saved.clone() {
        known.merge(saved);
        *consulted = Consulted::Disk.max(*consulted);
    }
    let shared = R::read(store).and_then(|stored| {
        if stored.is_none() && *consulted == Consulted::Nothing && !R::IS_ON_LEDGER {
            return Err(io::Error::other(
                "it is damaged, so no body is published: give `init` --publish again",
            ));
        }
        *consulted = Consulted::Store;
        known.share_over(stored, store)
    });
    if *consulted > Consulted::Nothing && saved.as_ref() != Some(known) {
        record::replace(disk, &file_name::<R>(), &serde_json::to_vec(known)?)?;
    }
    shared
}
