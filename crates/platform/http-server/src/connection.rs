//! One client's connection, as routes and the rest of the port know it.

use std::{
    hash::BuildHasher,
    net::SocketAddr,
    sync::{
        Arc, Mutex, OnceLock,
        atomic::{
            AtomicBool, AtomicIsize, AtomicU32, AtomicUsize,
            Ordering::{Acquire, Relaxed},
        },
    },
    task::Waker,
    time::{Duration, Instant},
};

use rustc_hash::FxBuildHasher;
use tokio::sync::oneshot;

use crate::{
    account::{Account, BULK_BYTES, Throttle},
    connections::Connections,
    lock,
    metered::Meter,
    turns::{Class, Flow, Turns, Waiter},
};

/// Whose key a connection has shown.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Owner {
    /// One that can stop an abuse. It is never refused room.
    Venue,
    /// Any other, by its broker's number.
    Broker(u16),
}

/// An owner has turns and bandwidth for each of these.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Traffic {
    /// Its submissions and reads.
    Calls,
    /// Its feeds, statements and pages of the log, which must not delay those.
    History,
}

/// One client's connection. A request to a [`Router`](axum::Router) carries its own as an extension.
#[derive(Clone)]
pub struct Connection(pub(crate) Arc<Record>);

/// A key's hash, and what says whether the key still holds.
type ShownKey = (u64, Box<dyn Fn() -> bool + Send>);
const SHOWN_KEYS_MAX: usize = 8;

/// Other threads than its own only look at it, dismiss it or close it.
pub(crate) struct Record {
    pub number: u64,
    pub address: SocketAddr,
    pub own_address: OnceLock<SocketAddr>,
    pub turns: Arc<Turns>,
    table: Arc<Connections>,
    owner: Mutex<Option<(Owner, Arc<Account>)>>,
    /// The last few keys that gave it priority. Its open calls may have any of them.
    priority: Mutex<Vec<ShownKey>>,
    pub last_arrival: Mutex<Instant>,
    /// Whether it waits to be read, or has yet to be looked at.
    pub has_unread: AtomicBool,
    /// Whether its task is at work. A call that it has just read is neither unread nor open.
    pub is_running: AtomicBool,
    pub request_count: AtomicU32,
    pub open_requests: AtomicUsize,
    /// Whether it speaks HTTP/2.
    pub is_multiplexed: AtomicBool,
    /// Whether it speaks HTTP/1.1, and its present answer goes on until the client hangs up.
    pub has_endless_answer: AtomicBool,
    is_dismissed: AtomicBool,
    /// It is far below 0 once the connection is closed, and no longer counts in any account.
    held_bytes: AtomicIsize,
    pub meter: Meter,
    /// Of its task.
    pub waker: OnceLock<Waker>,
}

impl Connection {
    pub(crate) fn new(number: u64, address: SocketAddr, turns: Arc<Turns>, table: Arc<Connections>) -> Self {
        Self(Arc::new(Record {
            number,
            address,
            own_address: OnceLock::new(),
            turns,
            table,
            owner: None.into(),
            priority: Vec::new().into(),
            last_arrival: Instant::now().into(),
            has_unread: true.into(),
            is_running: false.into(),
            request_count: 0.into(),
            open_requests: 0.into(),
            is_multiplexed: false.into(),
            has_endless_answer: false.into(),
            is_dismissed: false.into(),
            held_bytes: 0.into(),
            meter: Meter::default(),
            waker: OnceLock::new(),
        }))
    }

    /// The addresses of its other end and of this one.
    pub fn ends(&self) -> Option<[SocketAddr; 2]> {
        Some([self.0.address, *self.0.own_address.get()?])
    }

    /// Notes that a request has shown a valid key. The first owner counts, as a proxy may carry the requests of several.
    /// It says whether the port has room for this connection. If not, the request should be refused at once.
    #[must_use]
    pub fn identify(&self, owner: Owner) -> bool {
        self.owner().is_some() || self.0.table.promote(self, owner, Instant::now())
    }

    /// Gives one of the venue's its turns and bandwidth until no key that it has shown holds. That is asked
    /// before each turn, and from then on it takes turns as a new connection. Its next request finds it anonymous.
    pub fn give_priority_while(&self, key: &str, key_holds: impl Fn() -> bool + Send + 'static) {
        let (hash, mut shown) = (FxBuildHasher.hash_one(key), lock(&self.0.priority));
        shown.retain(|(other, _)| *other != hash);
        shown.insert(0, (hash, Box::new(key_holds)));
        shown.truncate(SHOWN_KEYS_MAX);
    }

    pub(crate) fn note_request(&self) {
        self.0.request_count.fetch_add(1, Relaxed);
        if self.has_lost_priority() && self.0.table.demote(self, Instant::now()) {
            lock(&self.0.priority).clear();
        }
    }

    fn has_priority(&self) -> bool {
        lock(&self.0.priority).iter().any(|(_, key_holds)| key_holds())
    }

    /// Whether the key that gave it priority no longer holds. It is then the first of the venue's to give up its room.
    pub(crate) fn has_lost_priority(&self) -> bool {
        self.owner() == Some(Owner::Venue) && !self.has_priority() && !lock(&self.0.priority).is_empty()
    }

    /// Whose turns and bandwidth it takes now.
    fn payer(&self) -> Option<Owner> {
        self.owner().filter(|&owner| owner != Owner::Venue || self.has_priority())
    }

    /// Since when the bytes that were read last had been seen to wait. A request's deadline counts from there.
    pub fn last_arrival(&self) -> Instant {
        *lock(&self.0.last_arrival)
    }

    /// Waits for a turn in which to do about so much work that no read has paid for.
    pub async fn take_turn(&self, traffic: Traffic, cost: Duration) {
        let ((class, flow), (task, wait)) = (self.place(traffic), oneshot::channel());
        if !self.0.turns.ask(class, flow, cost, || Waiter::Task(task)) {
            _ = wait.await;
        }
    }

    /// Lets its owner send so many bytes on top of its bandwidth.
    pub fn grant(&self, traffic: Traffic, bytes: usize) {
        if self.payer().is_some() {
            self.with_account(|account| lock(&account.buckets[traffic as usize]).grant(bytes));
        }
    }

    /// Closes it, whatever is still to be sent on it.
    pub fn close(&self, cause: &str) {
        self.0.table.evict(self, cause);
    }

    /// Where it queues, once it has made a request.
    pub(crate) fn place(&self, traffic: Traffic) -> (Class, Flow) {
        match (self.payer(), traffic) {
            // Each is a flow of its own, so that a freeze does not wait behind the venue's other calls either.
            (Some(Owner::Venue), Traffic::Calls) => (Class::Venue, Flow::Connection(self.0.number)),
            // Its next call may show the venue's new key, and must not wait behind those that are known not to.
            (None, Traffic::Calls) if self.has_lost_priority() => {
                (Class::Handshakes, Flow::Address(self.0.address.ip()))
            }
            (owner, _) => (Class::Brokers, Flow::Owner(owner, traffic)),
        }
    }

    pub(crate) fn pay_for(&self, traffic: Traffic, bytes: usize) -> Throttle {
        if bytes < BULK_BYTES {
            return Throttle::default();
        }
        let pay = |account: &Account| {
            Throttle::pay(&mut lock(&account.buckets[traffic as usize]), bytes, &self.0.table.empty_buckets)
        };
        match (self.payer(), traffic) {
            (Some(Owner::Venue), Traffic::Calls) => Throttle::default(),
            (Some(_), _) => self.with_account(pay),
            (None, _) => pay(&self.0.table.anonymous),
        }
    }

    pub(crate) fn owner(&self) -> Option<Owner> {
        lock(&self.0.owner).as_ref().map(|&(owner, _)| owner)
    }

    fn with_account<T>(&self, work: impl FnOnce(&Account) -> T) -> T {
        work(lock(&self.0.owner).as_ref().map_or(&self.0.table.anonymous, |(_, account)| account))
    }

    /// Moves what it holds to an owner's account, or the anonymous one. It must be open, and the table locked.
    pub(crate) fn set_owner(&self, owner: Option<(Owner, Arc<Account>)>) {
        let bytes = self.0.held_bytes.load(Relaxed);
        self.with_account(|account| account.held_bytes.fetch_sub(bytes, Relaxed));
        *lock(&self.0.owner) = owner;
        self.with_account(|account| account.held_bytes.fetch_add(bytes, Relaxed));
    }

    /// Counts memory that the client makes this node hold, until it is released.
    pub(crate) fn hold(&self, bytes: usize) {
        if self.count(bytes as isize) > self.0.table.budgets.bytes_of(self.owner()) as isize {
            self.0.table.enforce_memory_budget(self.owner());
        }
    }

    pub(crate) fn release(&self, bytes: usize) {
        self.count(-(bytes as isize));
    }

    /// Gives what its account then holds, or 0 if it is closed.
    fn count(&self, change: isize) -> isize {
        let is_open = self.0.held_bytes.fetch_add(change, Relaxed) >= 0;
        if is_open { self.with_account(|it| it.held_bytes.fetch_add(change, Relaxed)) + change } else { 0 }
    }

    pub(crate) fn held_bytes(&self) -> usize {
        self.0.held_bytes.load(Relaxed).max(0) as usize
    }

    /// Ends its task, and takes what it holds off its account. The table must be locked.
    pub(crate) fn mark_closed(&self) {
        let bytes = self.0.held_bytes.swap(isize::MIN / 2, Relaxed);
        assert!(bytes >= 0, "only what was held is released, and a connection is closed once");
        self.with_account(|account| account.held_bytes.fetch_sub(bytes, Relaxed));
        self.wake();
    }

    pub(crate) fn wake(&self) {
        self.0.waker.get().into_iter().for_each(Waker::wake_by_ref);
    }

    pub(crate) fn is_closed(&self) -> bool {
        self.0.held_bytes.load(Relaxed) < 0
    }

    /// Whether it is to close once it has answered what it has taken. Only HTTP/2 can say so between two calls, without
    /// breaking one that is on its way.
    pub(crate) fn is_stopping(&self) -> bool {
        self.0.table.is_stopping() || self.is_dismissed() && self.0.is_multiplexed.load(Relaxed)
    }

    /// Whether it is stopping, and may be told so. HTTP/1.1 would be closed at once between two calls, though the next may
    /// be waiting for its turn.
    pub(crate) fn may_stop(&self) -> bool {
        self.is_stopping() && (self.0.open_requests.load(Relaxed) > 0 || !self.0.has_unread.load(Relaxed))
    }

    pub(crate) fn is_dismissed(&self) -> bool {
        self.0.is_dismissed.load(Relaxed)
    }

    pub(crate) fn dismiss(&self) {
        self.0.is_dismissed.store(true, Relaxed);
        self.wake();
    }

    /// Whether a call may have come that is not open yet.
    pub(crate) fn is_receiving(&self) -> bool {
        self.0.has_unread.load(Acquire) || self.0.is_running.load(Acquire)
    }

    /// For how long it has had no request open, and nothing to read.
    pub(crate) fn idle_time(&self, now: Instant) -> Duration {
        let is_in_use = self.is_receiving() || self.0.open_requests.load(Relaxed) > 0;
        if is_in_use { Duration::ZERO } else { now.saturating_duration_since(self.last_arrival()) }
    }
}
