//! The one budget for what a broker can make a gateway hold.
//!
//! Whatever a call needs is reserved before it is made: its body before that is read, its transactions before they
//! wait, and its answer before that is built. It stays reserved until the transport has let go of the answer. What
//! finds no room is refused, so a client that reads nothing soon gets nothing.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use keelhaul_protocol::api::{Code, Failure};

/// Enough for 0.8 s of half the peak with each transaction in a plain call of its own, and for 8 s in sessions.
const BUDGET_BYTES: usize = 256 << 20;
/// What one item of an answer takes, as a message and then encoded: a result, a leg, a line or an asset.
pub const ITEM_BYTES: usize = 256;

/// How much of its budget one broker holds.
#[derive(Clone, Default)]
pub struct Memory(Arc<AtomicUsize>);

impl Memory {
    pub fn reserve(&self, bytes: usize) -> Result<Reservation, Failure> {
        let reservation = Reservation { memory: self.clone(), bytes: AtomicUsize::new(0) };
        reservation.add(bytes).map(|()| reservation)
    }
}

/// Memory that counts against a broker until this is dropped.
pub struct Reservation {
    memory: Memory,
    bytes: AtomicUsize,
}

impl Reservation {
    /// Reserves more, unless there is no room for it.
    pub fn add(&self, bytes: usize) -> Result<(), Failure> {
        let grow = |held: usize| held.checked_add(bytes).filter(|&total| total <= BUDGET_BYTES);
        self.memory.0.fetch_update(Relaxed, Relaxed, grow).map_err(|_| {
            Code::Overloaded.because("this broker has too many calls open, or answers unread")
        })?;
        self.bytes.fetch_add(bytes, Relaxed);
        Ok(())
    }

    /// Reserves this much in all, unless it does already or there is no room.
    pub fn grow_to(&self, bytes: usize) -> Result<(), Failure> {
        bytes.checked_sub(self.bytes.load(Relaxed)).map_or(Ok(()), |more| self.add(more))
    }

    /// Counts at least this much, which exists already, and so needs no room.
    pub fn cover(&self, bytes: usize) {
        self.memory.0.fetch_add(bytes.saturating_sub(self.bytes.fetch_max(bytes, Relaxed)), Relaxed);
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.memory.0.fetch_sub(*self.bytes.get_mut(), Relaxed);
    }
}

#[test]
fn what_finds_no_room_is_refused_until_memory_is_let_go() {
    let memory = Memory::default();
    let reservation = memory.reserve(BUDGET_BYTES - 1).unwrap();
    assert_eq!(reservation.add(2).unwrap_err().code, Code::Overloaded);
    drop(memory.reserve(1).unwrap());
    reservation.cover(BUDGET_BYTES + 1);
    assert!(memory.reserve(0).is_err());
    drop(reservation);
    assert_eq!(memory.0.load(Relaxed), 0);
}
