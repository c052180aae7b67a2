//! Who holds how much of a port, and whose connection is closed when that is too much.
//!
//! An idle connection is never timed out, as brokers keep theirs open all day. And a call is never broken to make room:
//! an ordinary client opens a connection for each call that finds none idle, so any delay makes its pool grow. In a
//! crowded port a connection is *dismissed*, which ends it with its next answer, and in a full one the first call of a
//! new connection is refused. Those that must be closed all the same get a [farewell](crate::farewell).

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    hash::Hash,
    net::SocketAddr,
    sync::{
        Arc, Mutex, MutexGuard, OnceLock,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use futures_util::task::AtomicWaker;
use keelhaul_timing::log_limited;
use rustc_hash::FxHashMap;

use crate::{
    Share,
    metered::Meter,
    scheduler::{Task, lock, move_current, shed_current, welcome_current},
};

/// A connection is idle once it has had no request for one such period.
pub(crate) const IDLE_PERIOD: Duration = Duration::from_secs(5);
/// Connections may pass their budget by this factor before any is closed for it.
const SURGE_FACTOR: usize = 3;
/// A client that is overloaded itself may take this long from connecting to sending its request.
const GRACE: Duration = Duration::from_secs(2);
/// A dismissed connection is closed when so many periods have ended: one to make a call in, and one for its answer.
const LEAVING_PERIODS_MAX: u8 = 3;
/// An owner with no more connections than this is not to blame for the wait of a new one.
const MODEST_POOL_MAX: usize = 8;

/// Whose key a connection has shown: a broker's number, which is 0 for the venue.
pub type Owner = u16;

/// What those who connect to one port may hold.
#[derive(Clone, Copy, Debug, smart_default::SmartDefault)]
pub struct Budgets {
    /// The most threads that serve them.
    #[default(1)]
    pub threads: usize,
    /// Connections that have shown no key.
    /// As many as the owners have, since a growing pool's new connections show no key until they are first used.
    #[default(4096)]
    pub stranger_connections: usize,
    /// Those that have, of all owners together.
    /// Twenty for each of 200 brokers.
    #[default(4096)]
    pub owned_connections: usize,
    /// Memory for the requests and the unread answers of all strangers together.
    #[default(64 << 20)]
    pub stranger_bytes: usize,
    /// The same for each owner. It is above a broker's quota at the API, which refuses requests and closes nothing.
    #[default(384 << 20)]
    pub owner_bytes: usize,
    /// How many of the process's open files may be connections to this port.
    #[default(1 << 20)]
    pub files: usize,
    /// A client whose machine takes nothing for this long is gone.
    #[default(Duration::from_secs(60))]
    pub silence: Duration,
}

impl Budgets {
    /// The most connections of strangers. One file is left over, for the newcomer who pushes others out.
    pub(crate) fn strangers_max(&self) -> usize {
        (SURGE_FACTOR * self.stranger_connections).min(self.files - self.owned_max() - 1)
    }

    fn owned_max(&self) -> usize {
        (SURGE_FACTOR * self.owned_connections).min(self.files / 5 * 3)
    }

    /// A port with more owned connections than this is crowded. The rest of its room is for those that are leaving.
    fn kept_max(&self) -> usize {
        self.owned_max() / 4 * 3
    }
}

/// One client's connection. A request to a [`Router`](axum::Router) carries its own as an extension.
#[derive(Clone)]
pub struct Connection(pub(crate) Arc<Record>);

pub(crate) struct Record {
    number: u64,
    address: SocketAddr,
    opened_at: Instant,
    owner: OnceLock<Owner>,
    pub task: Arc<Task>,
    pub open_requests: AtomicUsize,
    /// Whether it was opened, or finished a request, in this [`IDLE_PERIOD`].
    pub was_used: AtomicBool,
    /// Whether it speaks HTTP/2.
    pub is_multiplexed: AtomicBool,
    is_dismissed: AtomicBool,
    held_bytes: AtomicUsize,
    pub meter: Meter,
    /// Of its task, for when that must stop.
    pub waker: AtomicWaker,
    table: Arc<Connections>,
}

impl Connection {
    /// Notes that the running request has shown a valid key, and moves it to one of that owner's shares. For the
    /// connection the first owner counts, as a proxy may carry the requests of several. If the port has no room for
    /// another connection of that owner's, or no time, the request is [shed](crate::is_shed).
    pub fn identify(&self, owner: Owner, share: fn(Owner) -> Share) {
        if self.owner().is_none() {
            match self.0.table.promote(self, owner) {
                Some(pool_size) => welcome_current(owner, owner != 0 && pool_size > MODEST_POOL_MAX),
                None => {
                    self.dismiss();
                    shed_current();
                }
            }
        }
        move_current(|place| place.share = share(owner));
    }

    /// Closes it, whatever is still to be sent on it.
    pub fn close(&self, cause: &str) {
        self.0.table.lock().evict(self.0.number, cause);
    }

    pub(crate) fn owner(&self) -> Option<Owner> {
        self.0.owner.get().copied()
    }

    /// Counts memory that the client makes this node hold, until it is released.
    pub(crate) fn hold(&self, bytes: usize) {
        self.0.held_bytes.fetch_add(bytes, Relaxed);
        self.0.table.note_growth(bytes);
    }

    pub(crate) fn release(&self, bytes: usize) {
        let before = self.0.held_bytes.fetch_sub(bytes, Relaxed);
        assert!(before >= bytes, "only what was held is released");
        // What a closed connection holds is in no sum any more.
        if !self.is_evicted() {
            let shrink = |growth: usize| Some(growth.saturating_sub(bytes));
            _ = self.0.table.growth_bytes.fetch_update(Relaxed, Relaxed, shrink);
        }
    }

    pub(crate) fn is_evicted(&self) -> bool {
        self.0.task.is_cancelled()
    }

    /// Whether it is to close once it has answered what it has taken. Only HTTP/2 can say so between two calls, without
    /// breaking one that is on its way.
    pub(crate) fn is_stopping(&self) -> bool {
        self.0.table.is_stopping.load(Relaxed) || self.is_dismissed() && self.0.is_multiplexed.load(Relaxed)
    }

    pub(crate) fn is_dismissed(&self) -> bool {
        self.0.is_dismissed.load(Relaxed)
    }

    fn dismiss(&self) {
        self.0.is_dismissed.store(true, Relaxed);
        if self.is_stopping() {
            self.0.waker.wake();
        }
    }

    /// 0 if it is idle, and 2 if it has a request open, or waits to be read.
    fn activity(&self) -> u8 {
        let is_in_use = self.0.open_requests.load(Relaxed) > 0 || self.0.task.is_queued();
        if is_in_use { 2 } else { self.0.was_used.load(Relaxed).into() }
    }
}

/// All the connections of one port.
pub(crate) struct Connections {
    budgets: Budgets,
    /// How much more is held than at the lowest point since the budgets of memory were last enforced.
    growth_bytes: AtomicUsize,
    is_stopping: AtomicBool,
    open: Mutex<Open>,
}

/// By number, and so from the oldest.
type Table = BTreeMap<u64, Connection>;

#[derive(Default)]
struct Open {
    next_number: u64,
    strangers: Table,
    owned: Table,
    pools: FxHashMap<Owner, Pool>,
}

/// The numbers of one owner's connections.
#[derive(Default)]
struct Pool {
    kept: BTreeSet<u64>,
    /// Those that are dismissed, and how many periods have ended since.
    leaving: BTreeMap<u64, u8>,
}

impl Connections {
    pub fn new(budgets: Budgets) -> Arc<Self> {
        Arc::new(Self { budgets, growth_bytes: 0.into(), is_stopping: false.into(), open: Mutex::default() })
    }

    /// Whether one more newcomer would push out others that have only just connected. That is no reason to wait if one
    /// address has over an eighth of them, or it could keep everybody out.
    pub fn is_full_of_newcomers(&self, now: Instant) -> bool {
        let (strangers, most) = (&self.lock().strangers, self.budgets.strangers_max());
        let is_young = |connection: &Connection| now < connection.0.opened_at + GRACE;
        let mut counts = FxHashMap::<_, usize>::default();
        let is_modest = |connection: &Connection| {
            let count = counts.entry(connection.0.address.ip()).or_default();
            *count += 1;
            *count <= most / 8
        };
        strangers.len() >= most
            && strangers.values().nth(most / SURGE_FACTOR).is_some_and(is_young)
            && strangers.values().all(is_modest)
    }

    /// Takes in a newcomer, which `task` will serve.
    pub fn admit(self: &Arc<Self>, address: SocketAddr, task: Arc<Task>) -> Connection {
        let mut open = self.lock();
        let most = self.budgets.strangers_max();
        if open.strangers.len() >= most {
            let excess = open.excess_strangers(most - most / SURGE_FACTOR);
            excess.iter().for_each(|it| open.evict(it.0.number, "too many connections have shown no key"));
        }
        let number = open.next_number;
        open.next_number += 1;
        let connection = Connection(Arc::new(Record {
            number,
            address,
            opened_at: Instant::now(),
            owner: OnceLock::new(),
            task,
            open_requests: AtomicUsize::new(0),
            was_used: AtomicBool::new(true),
            is_multiplexed: AtomicBool::new(false),
            is_dismissed: AtomicBool::new(false),
            held_bytes: AtomicUsize::new(0),
            meter: Meter::default(),
            waker: AtomicWaker::new(),
            table: self.clone(),
        }));
        open.strangers.insert(number, connection.clone());
        connection
    }

    /// Forgets a connection that has ended, and drops its requests.
    pub fn remove(&self, connection: &Connection) {
        connection.0.task.cancel();
        self.lock().remove(connection.0.number);
    }

    /// Tells every connection to stop in good order, and says whether all have.
    pub fn stop(&self) -> bool {
        self.is_stopping.store(true, Relaxed);
        self.lock().all().inspect(|connection| connection.0.waker.wake()).count() == 0
    }

    /// If the port is crowded, closes the owners' idle connections beyond the budget. It is called once in each
    /// [`IDLE_PERIOD`].
    pub fn close_idle_excess(&self) {
        let mut open = self.lock();
        if open.owned.len() >= self.budgets.kept_max() {
            let excess = open.excess_owned(self.budgets.owned_connections);
            for connection in excess.iter().filter(|connection| connection.activity() == 0) {
                open.evict(connection.0.number, "it is idle, and the port is crowded");
            }
        }
        open.review_leaving(self.budgets.kept_max());
        open.all().for_each(|connection| connection.0.was_used.store(false, Relaxed));
    }

    /// Makes a stranger's connection an owner's, if there is room, and says how many that owner then keeps. The last
    /// eighth of the room is for owners who have not been asked to give any up.
    fn promote(&self, connection: &Connection, owner: Owner) -> Option<usize> {
        let (mut open, number) = (self.lock(), connection.0.number);
        // It may have been evicted while its request was on the way, or another request may have been quicker.
        if !open.strangers.contains_key(&number) {
            return Some(0);
        }
        let (most, kept_max) = (self.budgets.owned_max(), self.budgets.kept_max());
        let is_shrinking = open.pools.get(&owner).is_some_and(|pool| !pool.leaving.is_empty());
        if open.owned.len() >= if is_shrinking { most - most / 8 } else { most } {
            log_limited!(warn, broker = owner, "refused a call: the port has no room for its connection");
            return None;
        }
        connection.0.owner.set(owner).expect("a stranger's connection has no owner");
        connection.0.task.place().share = Share::Calls(owner);
        open.strangers.remove(&number);
        open.owned.insert(number, connection.clone());
        open.pools.entry(owner).or_default().kept.insert(number);
        if open.owned.len() > kept_max && open.kept_count() > kept_max {
            open.dismiss_one(owner, number);
        }
        Some(open.pools[&owner].kept.len())
    }

    /// Summing what all connections hold is too slow for every request, so budgets may be passed by an eighth of
    /// the strangers'.
    fn note_growth(&self, bytes: usize) {
        if self.growth_bytes.fetch_add(bytes, Relaxed) + bytes > self.budgets.stranger_bytes / 8 {
            self.growth_bytes.store(0, Relaxed);
            self.enforce_memory_budgets();
        }
    }

    fn enforce_memory_budgets(&self) {
        let mut open = self.lock();
        let held_bytes = |connection: &Connection| connection.0.held_bytes.load(Relaxed);
        let mut totals = FxHashMap::<_, usize>::default();
        open.all().for_each(|it| *totals.entry(it.owner()).or_default() += held_bytes(it));
        for (owner, mut total_bytes) in totals {
            let budget = if owner.is_some() { self.budgets.owner_bytes } else { self.budgets.stranger_bytes };
            if total_bytes <= budget {
                continue;
            }
            let theirs = open.all().filter(|it| it.owner() == owner);
            let mut theirs: Vec<_> = theirs.map(|it| (held_bytes(it), it.0.number)).collect();
            theirs.sort_unstable();
            while total_bytes > budget
                && let Some((bytes, number)) = theirs.pop()
            {
                open.evict(number, "it holds the most memory in requests and unread answers");
                total_bytes = total_bytes.saturating_sub(bytes);
            }
        }
    }

    fn lock(&self) -> MutexGuard<'_, Open> {
        lock(&self.open)
    }
}

impl Open {
    fn all(&self) -> impl Iterator<Item = &Connection> {
        self.strangers.values().chain(self.owned.values())
    }

    /// The oldest, as a broker's connection is a stranger's only until its first request. But an address that has
    /// more than an eighth of them goes first, so that one machine cannot turn them all over.
    fn excess_strangers(&self, kept: usize) -> Vec<Connection> {
        excess(&self.strangers, kept, kept / 8, |connection| connection.0.address.ip())
    }

    fn excess_owned(&self, kept: usize) -> Vec<Connection> {
        excess(&self.owned, kept, 0, Connection::owner)
    }

    fn remove(&mut self, number: u64) -> Option<Connection> {
        let connection = self.strangers.remove(&number).or_else(|| self.owned.remove(&number))?;
        if let Some(pool) = connection.owner().and_then(|owner| self.pools.get_mut(&owner)) {
            pool.kept.remove(&number);
            pool.leaving.remove(&number);
        }
        Some(connection)
    }

    fn kept_count(&self) -> usize {
        self.pools.values().map(|pool| pool.kept.len()).sum()
    }

    /// Dismisses the connection that an owner has just opened, which is sure to have an answer coming. But if another
    /// owner keeps over twice as many, it is the newest of those.
    fn dismiss_one(&mut self, owner: Owner, opened: u64) {
        let largest = self.pools.iter().max_by_key(|(_, pool)| pool.kept.len());
        let largest = largest.filter(|(_, pool)| pool.kept.len() > 2 * self.pools[&owner].kept.len());
        let newest = largest.and_then(|(&other, pool)| Some((other, *pool.kept.last()?)));
        let (owner, number) = newest.unwrap_or((owner, opened));
        let pool = self.pools.get_mut(&owner).expect("it has a connection");
        pool.kept.remove(&number);
        pool.leaving.insert(number, 0);
        self.owned[&number].dismiss();
    }

    /// Keeps the dismissed connections after all, as far as there is room by now. Closes those that will not leave.
    fn review_leaving(&mut self, kept_max: usize) {
        let (mut room, mut overdue) = (kept_max.saturating_sub(self.kept_count()), Vec::new());
        for Pool { kept, leaving } in self.pools.values_mut() {
            leaving.retain(|&number, periods| {
                let connection = &self.owned[&number];
                *periods += 1;
                if room > 0 {
                    room -= 1;
                    connection.0.is_dismissed.store(false, Relaxed);
                    kept.insert(number);
                } else if connection.activity() == 0 || *periods == LEAVING_PERIODS_MAX {
                    overdue.push(number);
                }
                !kept.contains(&number)
            });
        }
        overdue.into_iter().for_each(|it| self.evict(it, "the port is crowded, and it was asked to leave"));
    }

    fn evict(&mut self, number: u64, cause: &str) {
        let Some(Connection(record)) = self.remove(number) else { return };
        record.task.cancel();
        record.waker.wake();
        log_limited!(warn, address = %record.address, broker = record.owner.get(), cause, "closed an HTTP connection");
    }
}

/// The connections that must go for `kept` to be left. The groups with the most lose theirs, down to `spared` each.
/// Otherwise the least active go first, and of those the oldest.
fn excess<Group: Hash + Eq>(
    table: &Table,
    kept: usize,
    spared: usize,
    group: impl Fn(&Connection) -> Group,
) -> Vec<Connection> {
    if table.len() <= kept {
        return Vec::new();
    }
    let mut ranked: Vec<_> = table.values().rev().map(|connection| (0, connection)).collect();
    ranked.sort_by_cached_key(|(_, connection)| Reverse(connection.activity()));
    let mut sizes = FxHashMap::<_, usize>::default();
    for (rank, connection) in &mut ranked {
        let size = sizes.entry(group(connection)).or_default();
        *size += 1;
        *rank = size.saturating_sub(spared);
    }
    ranked.sort_by_key(|&(rank, _)| rank);
    ranked[kept..].iter().map(|&(_, connection)| connection.clone()).collect()
}

#[cfg(test)]
mod tests;
