//! Where epochs and floors are kept: in a file on each archive's disk, and in an object for each archive in the backup.
//!
//! An archive starts from the greatest that any of them holds. So a copy that is old, damaged or missing only knows less.

use std::{io, time::Duration};

use keelhaul_disk::{Disk, Worker, record};
use keelhaul_protocol::{
    NodeId, Role, Time,
    epochs::{Claimants, Epoch, Floors},
    ledger::Head,
    timing::log_limited,
};
use keelhaul_store::{VenueStore, if_intact};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::Finality;

/// The name of the file, and of the folder in the backup.
const NAME: &str = "epochs";
const POLL_PERIOD: Duration = Duration::from_millis(5);
const RETRY_PERIOD: Duration = Duration::from_millis(200);

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Kept {
    pub finality: Finality,
    pub sequencers: Floors,
    pub ledgers: Floors,
    pub claimants: Claimants,
}

/// What the file holds. A recovery begins the sequencers' log anew, so what another generation kept does not count.
#[derive(Serialize, Deserialize)]
struct File {
    generation: (u32, [u8; 16]),
    kept: Kept,
}

impl Kept {
    /// What the base ledger must hold, which is nothing if an operator has since accepted its loss.
    pub fn binding_finality(&self) -> Finality {
        let is_void = Epoch::of(self.finality.seen_at.term) < self.ledgers.void_below;
        if is_void { Finality::default() } else { self.finality }
    }

    pub fn of(&mut self, role: Role) -> &mut Floors {
        if role == Role::Ledger { &mut self.ledgers } else { &mut self.sequencers }
    }

    pub fn merge(&mut self, other: &Self) {
        self.sequencers.merge(other.sequencers);
        self.finality = self.finality.max(other.finality);
        self.ledgers.merge(other.ledgers);
        self.claimants.merge(&other.claimants);
    }
}

/// The disk or the store. Either may hang while the other works.
struct Place {
    /// What it is known to hold. Nothing is known until it has been read.
    holds: Option<Kept>,
    worker: Worker<io::Result<Kept>>,
    retry_at: Time,
}

impl Place {
    /// Does a job unless it holds what is `wanted`, and says when to look again. A job gives what the place then holds.
    fn advance<Job>(&mut self, wanted: &Kept, now: Time, job: impl FnOnce(Option<&Kept>) -> Job) -> Time
    where
        Job: FnOnce() -> io::Result<Kept> + Send + 'static,
    {
        let is_behind = |holds: Option<&Kept>| {
            holds.is_none_or(|holds| {
                let mut merged = holds.clone();
                merged.merge(wanted);
                merged != *holds
            })
        };
        if is_behind(self.holds.as_ref()) && !self.worker.is_busy() && now >= self.retry_at {
            self.worker.start(job(self.holds.as_ref()));
        }
        match self.worker.poll() {
            Some(Ok(holds)) => self.holds = Some(holds),
            Some(Err(error)) => {
                log_limited!(warn, %error, "cannot read or save the logs' epochs and floors");
                self.retry_at = now + RETRY_PERIOD;
            }
            None => {}
        }
        if is_behind(self.holds.as_ref()) { self.retry_at.max(now + POLL_PERIOD) } else { Time::MAX }
    }
}

pub struct Copies {
    id: NodeId,
    disk: Box<dyn Disk>,
    store: VenueStore,
    on_disk: Place,
    in_store: Place,
}

impl Copies {
    pub fn open(id: NodeId, disk: Box<dyn Disk>, store: VenueStore) -> Self {
        // Otherwise one copy on a bad sector would keep every archive from answering, and so the logs from starting.
        let store = store.mending();
        let file = read_file(&*disk).ok().flatten();
        let kept = file.filter(|file| file.generation == generation(&store)).map(|file| file.kept);
        let place = |holds, is_simulated| Place {
            holds,
            worker: Worker::new(NAME, is_simulated),
            retry_at: Time::ZERO,
        };
        let on_disk = place(Some(kept.unwrap_or_default()), disk.is_simulated());
        Self { id, on_disk, in_store: place(None, store.backup().is_simulated()), disk, store }
    }

    pub fn has_read_store(&self) -> bool {
        self.in_store.holds.is_some()
    }

    /// All that would outlast a restart.
    pub fn merged(&self) -> Kept {
        let mut merged = self.on_disk.holds.clone().unwrap_or_default();
        self.in_store.holds.iter().for_each(|holds| merged.merge(holds));
        merged
    }

    /// Reads the store if it has yet to, and saves this in both places. Says when to look again.
    pub fn advance(&mut self, kept: &Kept, now: Time) -> Time {
        let disk_due = self.on_disk.advance(kept, now, |_| {
            let file = File { generation: generation(&self.store), kept: kept.clone() };
            let mut disk = self.disk.share();
            move || record::replace(&mut *disk, NAME, &encode(&file, &file.kept)).map(|()| file.kept)
        });
        disk_due.min(self.in_store.advance(kept, now, |holds| {
            let (store, id, kept, is_read) = (self.store.clone(), self.id, kept.clone(), holds.is_some());
            move || if is_read { write(&store, id, &kept).map(|()| kept) } else { read(&store) }
        }))
    }
}

/// Gives the archives of a new generation their first floor: a head of the base ledger on which its succession is final.
pub fn save_succession(store: &VenueStore, head: &Head) -> io::Result<()> {
    let floor = head.floor();
    let ledgers =
        Floors { epoch: Epoch::of(floor.term), newest: floor, succession: floor, ..Floors::default() };
    write(
        store,
        "recovery",
        &Kept { ledgers, finality: Finality::of(head, head.finalized.height), ..Kept::default() },
    )
}

/// What the archives of a generation knew to be final on the base ledger, by its store and by any of these disks of theirs.
pub fn known_finality<'a>(
    store: &VenueStore,
    disks: impl Iterator<Item = &'a dyn Disk>,
) -> io::Result<Finality> {
    let mut kept = read(store)?;
    for disk in disks {
        if let Some(file) = read_file(disk)?.filter(|file| file.generation.0 == store.generation()) {
            kept.merge(&file.kept);
        }
    }
    Ok(kept.binding_finality())
}

/// It is `None` if the file is missing or damaged.
fn read_file(disk: &dyn Disk) -> io::Result<Option<File>> {
    match record::read(&mut *disk.share(), NAME, 0) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        read => Ok(read?.ok().and_then(|bytes| decode(&bytes, |file: &mut File| &mut file.kept))),
    }
}

fn read(store: &VenueStore) -> io::Result<Kept> {
    let (backup, mut kept) = (store.backup(), Kept::default());
    for object in backup.list(NAME)? {
        let bytes = if_intact(backup.get(&object.key))?;
        kept.merge(&bytes.and_then(|bytes| decode(&bytes, |kept: &mut Kept| kept)).unwrap_or_default());
    }
    Ok(kept)
}

fn write(store: &VenueStore, writer: impl std::fmt::Display, kept: &Kept) -> io::Result<()> {
    store.backup().put(&format!("{NAME}/{writer}"), encode(kept, kept).into())
}

fn generation(store: &VenueStore) -> (u32, [u8; 16]) {
    (store.generation(), store.name())
}

/// The value, and then the checksum of the notes in what it holds.
fn encode(value: &impl Serialize, kept: &Kept) -> Vec<u8> {
    postcard::to_stdvec(&(value, kept.finality.notes_checksum)).expect("encoding into memory cannot fail")
}

fn decode<T: DeserializeOwned>(bytes: &[u8], kept_in: fn(&mut T) -> &mut Kept) -> Option<T> {
    let (mut value, rest) = postcard::take_from_bytes(bytes).ok()?;
    kept_in(&mut value).finality.notes_checksum = postcard::from_bytes(rest).unwrap_or_default();
    Some(value)
}

#[test]
fn a_copy_is_read_with_or_without_the_checksum_of_the_notes() {
    let mut kept = Kept::default();
    kept.finality.notes = 3;
    assert_eq!(decode(&postcard::to_stdvec(&kept).unwrap(), |kept| kept), Some(kept.clone()));
    kept.finality.notes_checksum = Some(7);
    assert_eq!(decode(&encode(&kept, &kept), |kept| kept), Some(kept));
}

#[test]
fn the_format_is_pinned() {
    keelhaul_golden::Schema::default().with::<File>("the file").assert_pinned("archive-epochs");
}
