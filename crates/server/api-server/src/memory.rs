//! The one budget for what a broker can make a gateway hold.
//!
//! Whatever a call needs is reserved before it is made: its body before that is read, its transactions before they
//! wait, and its answer before that is built. It stays reserved until the transport has let go of the answer. What
//! finds no room is refused, so a client that reads nothing soon gets nothing.
//!
//! Only a small part of a broker's budget is its own. The rest is one pool for all, so that a few who fill their
//! budgets cannot fill the gateway, nor take what another needs in ordinary times. Nobody can empty the pool, as a broker
//! must leave in it half as much as it borrows.
//!
//! A small call of the venue's may *overdraw* its budget for as long as it may be a freeze or a revocation.

use std::sync::{
    Arc,
    atomic::{AtomicIsize, AtomicUsize, Ordering::Relaxed},
};

use keelhaul_protocol::api::{Code, Failure};

/// Enough for 0.8 s of half the peak with each transaction in a plain call of its own, and for 8 s in sessions.
pub const BUDGET_BYTES: usize = 256 << 20;
const OWN_BYTES: usize = BUDGET_BYTES / 8;
/// With this, a broker that is alone can borrow all the rest of its budget.
const POOL_BYTES: usize = (BUDGET_BYTES - OWN_BYTES) * 3 / 2;
/// Enough for the largest urgent request, in any form, and its answer.
const OVERDRAFT_BYTES: usize = 256 << 10;
/// What one item of an answer takes, as a message and then encoded: a result, a leg, a line or an asset.
pub const ITEM_BYTES: usize = 256;

/// How much all brokers hold beyond what is their own. Two threads' changes may cross, and take it below 0 for a moment.
pub type Pool = Arc<AtomicIsize>;

/// How much of its budget one broker holds.
pub struct Memory {
    held: AtomicUsize,
    pool: Pool,
}

impl Memory {
    pub fn new(pool: Pool) -> Arc<Self> {
        Arc::new(Self { held: AtomicUsize::new(0), pool })
    }

    pub fn reserve(self: &Arc<Self>, bytes: usize) -> Result<Reservation, Failure> {
        self.reserve_with(bytes, false)
    }

    /// The same, for a call that may be urgent if `may_overdraw`.
    pub fn reserve_with(self: &Arc<Self>, bytes: usize, may_overdraw: bool) -> Result<Reservation, Failure> {
        let reservation = Reservation { memory: self.clone(), bytes: AtomicUsize::new(0), may_overdraw };
        reservation.add(bytes).map(|()| reservation)
    }

    /// Whether it has less room left than its other calls may need in ordinary times.
    pub fn is_nearly_spent(&self) -> bool {
        let borrowed = (self.held.load(Relaxed) + OWN_BYTES / 2).saturating_sub(OWN_BYTES);
        !may_borrow(borrowed, || self.pool.load(Relaxed) + borrowed.min(OWN_BYTES / 2) as isize)
    }

    /// Counts more, and says whether there was room for it.
    fn take(&self, bytes: usize) -> bool {
        let borrowed = (self.held.fetch_add(bytes, Relaxed) + bytes).saturating_sub(OWN_BYTES);
        let more = borrowed.min(bytes) as isize;
        may_borrow(borrowed, || self.pool.fetch_add(more, Relaxed) + more)
    }

    fn give_back(&self, bytes: usize) {
        if let Some(excess) = self.held.fetch_sub(bytes, Relaxed).checked_sub(OWN_BYTES) {
            self.pool.fetch_sub(excess.min(bytes) as isize, Relaxed);
        }
    }
}

/// Whether a broker may have borrowed so much, if all have then borrowed `total`.
fn may_borrow(bytes: usize, total: impl FnOnce() -> isize) -> bool {
    bytes == 0 || bytes as isize <= 2 * (POOL_BYTES as isize - total())
}

/// Memory that counts against a broker until this is dropped.
pub struct Reservation {
    memory: Arc<Memory>,
    bytes: AtomicUsize,
    may_overdraw: bool,
}

impl Reservation {
    /// Reserves more, unless there is no room for it.
    pub fn add(&self, bytes: usize) -> Result<(), Failure> {
        self.add_for(bytes, || true)
    }

    /// The same, once it can be told whether the call is urgent.
    pub fn add_for(&self, bytes: usize, is_urgent: impl FnOnce() -> bool) -> Result<(), Failure> {
        let may_overdraw =
            || self.may_overdraw && self.bytes.load(Relaxed) + bytes <= OVERDRAFT_BYTES && is_urgent();
        if !self.memory.take(bytes) && !may_overdraw() {
            self.memory.give_back(bytes);
            return Err(Code::Overloaded.because("this broker has too many calls open, or answers unread"));
        }
        self.bytes.fetch_add(bytes, Relaxed);
        Ok(())
    }

    /// Reserves this much in all, unless it does already or there is no room.
    pub fn grow_to(&self, bytes: usize) -> Result<(), Failure> {
        bytes.checked_sub(self.bytes.load(Relaxed)).map_or(Ok(()), |more| self.add(more))
    }

    /// Counts at least this much, which exists already, and so needs no room.
    pub fn cover(&self, bytes: usize) {
        self.memory.take(bytes.saturating_sub(self.bytes.fetch_max(bytes, Relaxed)));
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.memory.give_back(*self.bytes.get_mut());
    }
}

#[cfg(test)]
mod tests;
