//! Each broker's room at a gateway: what it may hold of the memory, and have under way of costly work.
//!
//! The queues of tokio, of a resolver and of an archive are first come, first served, so a flood in any of
//! them would make everybody wait. A broker's costly work therefore queues here, behind only its own, and
//! goes on a little at a time. The venue is trusted with more.

use std::{
    collections::BTreeMap,
    sync::{
        Arc, Mutex,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use keelhaul_clearing::BrokerId;
use keelhaul_protocol::api::{Code, Failure};
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    task::spawn_blocking,
    time::timeout,
};

/// What one broker's calls, and the answers that it has not read yet, may hold of this gateway's memory.
const HELD_BYTES_MAX: usize = 256 << 20;
/// Accounts that one broker may be reading at once. A larger query goes alone.
const ACCOUNTS_MAX: u32 = 1_024;
/// Two, so that one long search of the log does not shut out the same broker's other lookups.
const LOOKUPS_MAX: u32 = 2;
const VENUE_FACTOR: u32 = 8;
/// Leaves most of the promised 5 s for the work itself.
const WAIT_MAX: Duration = Duration::from_millis(1_500);

/// What a broker must take turns at.
#[derive(Clone, Copy)]
pub enum Work {
    /// About as much as a resolver's reading of this many accounts.
    Reading(usize),
    /// Questions to the archives, one after another.
    Lookup,
    /// Keeping a thread busy.
    Computing,
}

/// The leave to do some work. It ends with its last copy.
pub type Turn = Arc<OwnedSemaphorePermit>;

#[derive(Clone, Default)]
pub struct Rooms(Arc<Mutex<BTreeMap<BrokerId, Arc<Room>>>>);

impl Rooms {
    pub fn of(&self, broker: BrokerId) -> Arc<Room> {
        let factor = if broker == BrokerId::VENUE { VENUE_FACTOR } else { 1 };
        let mut rooms = self.0.lock().expect("nothing panics under this lock");
        rooms.entry(broker).or_insert_with(|| Room::new(factor)).clone()
    }
}

pub struct Room {
    held_bytes: AtomicUsize,
    reading: Arc<Semaphore>,
    lookups: Arc<Semaphore>,
    threads: Arc<Semaphore>,
}

impl Room {
    pub fn new(factor: u32) -> Arc<Self> {
        let turns = |count: u32| Arc::new(Semaphore::new((count * factor) as usize));
        Arc::new(Self {
            held_bytes: AtomicUsize::new(0),
            reading: turns(ACCOUNTS_MAX),
            lookups: turns(LOOKUPS_MAX),
            threads: turns(1),
        })
    }

    /// Counts memory that is in use, whether or not there is space for it.
    pub fn hold(self: &Arc<Self>, bytes: usize) -> Hold {
        let hold = Hold { room: self.clone(), bytes: AtomicUsize::new(0) };
        hold.grow_to(bytes);
        hold
    }

    pub fn ensure_space(&self) -> Result<(), Failure> {
        let has_space = self.held_bytes.load(Relaxed) <= HELD_BYTES_MAX;
        has_space.then_some(()).ok_or_else(no_space)
    }

    /// Waits behind this broker's other work of the kind. Large answers come only of turns, so a broker that
    /// leaves too many unread gets none.
    pub async fn turn(&self, work: Work) -> Result<Turn, Failure> {
        let (turns, count) = match work {
            Work::Reading(accounts) => (&self.reading, accounts.clamp(1, ACCOUNTS_MAX as usize) as u32),
            Work::Lookup => (&self.lookups, 1),
            Work::Computing => (&self.threads, 1),
        };
        let turn = timeout(WAIT_MAX, turns.clone().acquire_many_owned(count)).await.ok().and_then(Result::ok);
        let turn = turn.ok_or_else(|| Code::Overloaded.because("too many costly calls are under way"))?;
        self.ensure_space().map(|()| Arc::new(turn))
    }

    /// Does long work in its turn, away from the threads that serve everybody.
    pub async fn compute<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> Result<T, Failure> + Send + 'static,
    ) -> Result<T, Failure> {
        let turn = self.turn(Work::Computing).await?;
        let (result, _turn) = spawn_blocking(|| (work(), turn)).await.expect("bad input never panics");
        result
    }
}

pub fn no_space() -> Failure {
    Code::Overloaded.because("this broker has too many calls open, or answers unread")
}

/// Memory that counts against a broker until this is dropped.
pub struct Hold {
    pub room: Arc<Room>,
    bytes: AtomicUsize,
}

impl Hold {
    pub fn grow_to(&self, bytes: usize) {
        self.room.held_bytes.fetch_add(bytes.saturating_sub(self.bytes.fetch_max(bytes, Relaxed)), Relaxed);
    }
}

impl Drop for Hold {
    fn drop(&mut self) {
        self.room.held_bytes.fetch_sub(*self.bytes.get_mut(), Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[tokio::test]
    async fn a_broker_waits_behind_its_own_work_only() {
        let rooms = Rooms::default();
        let (flooder, other) = (rooms.of(BrokerId(1)), rooms.of(BrokerId(2)));
        for work in [Work::Reading(usize::MAX), Work::Lookup, Work::Computing] {
            let turns: Vec<_> = (0..3).map_while(|_| flooder.turn(work).now_or_never()).collect();
            assert!((1..3).contains(&turns.len()));
            assert!(matches!(other.turn(work).now_or_never(), Some(Ok(_))));
            drop(turns);
            assert!(matches!(flooder.turn(work).now_or_never(), Some(Ok(_))));
        }
    }

    #[tokio::test]
    async fn a_full_room_gives_no_turn_until_its_memory_is_let_go() {
        let room = Room::new(1);
        let hold = room.hold(1);
        hold.grow_to(HELD_BYTES_MAX + 1);
        assert_eq!(room.turn(Work::Lookup).await.unwrap_err().code, Code::Overloaded);
        drop(hold);
        assert_eq!(room.held_bytes.load(Relaxed), 0);
        room.turn(Work::Lookup).await.unwrap();
    }
}
