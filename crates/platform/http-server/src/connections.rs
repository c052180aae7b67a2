//! Who holds how much of a port, and whose connection is closed when that is too much.
//!
//! An idle connection is never timed out, as brokers keep theirs open all day.

use std::{
    collections::BTreeMap,
    net::{IpAddr, SocketAddr},
    sync::{
        Arc, Mutex, MutexGuard, OnceLock, Weak,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    time::Instant,
};

use keelhaul_timing::LogLimiter;
use rustc_hash::FxHashMap;
use tokio::sync::Notify;

use crate::{
    groups::Groups,
    pace::{Pace, Paces},
};

/// Whose key a connection has shown: a broker's number, which is 0 for the venue.
pub type Owner = u16;

/// What those who connect to one port may hold.
#[derive(Clone, Copy, Debug)]
pub struct Budgets {
    /// Connections that have shown no key.
    pub stranger_connections: usize,
    /// Those that have, of all owners together.
    pub owned_connections: usize,
    /// Memory for the requests and the unread answers of all strangers together.
    pub stranger_bytes: usize,
    /// The same for each owner. It is above a broker's quota at the API, which refuses requests and closes nothing.
    pub owner_bytes: usize,
}

impl Default for Budgets {
    fn default() -> Self {
        Self {
            stranger_connections: 2048,
            // Twenty for each of 200 brokers.
            owned_connections: 4096,
            stranger_bytes: 64 << 20,
            owner_bytes: 384 << 20,
        }
    }
}

/// One client's connection. Every request carries its own as an extension.
#[derive(Clone)]
pub struct Connection(Arc<Record>);

struct Record {
    number: u64,
    address: SocketAddr,
    owner: OnceLock<Owner>,
    strangers_pace: Arc<Pace>,
    owners_paces: OnceLock<OwnersPaces>,
    held_bytes: AtomicUsize,
    is_evicted: AtomicBool,
    evicted: Notify,
    table: Weak<Connections>,
}

struct OwnersPaces {
    requests: Arc<Pace>,
    downloads: Arc<Pace>,
}

impl Connection {
    /// Notes that a valid key was shown. The first owner counts, as a proxy may carry the requests of several.
    pub fn identify(&self, owner: Owner) {
        if self.0.owner.set(owner).is_ok()
            && let Some(table) = self.0.table.upgrade()
        {
            table.promote(self, owner);
        }
    }

    /// Sets the paces that apply once it is identified: one for what the client sends, and one for every answer
    /// that is not a [`PromptAnswer`](crate::PromptAnswer). Only the first call has any effect.
    pub fn set_paces(&self, requests: &Arc<Pace>, downloads: &Arc<Pace>) {
        self.0
            .owners_paces
            .get_or_init(|| OwnersPaces { requests: requests.clone(), downloads: downloads.clone() });
    }

    /// Closes it, whatever is still to be sent on it.
    pub fn close(&self, cause: &str) {
        if let Some(table) = self.0.table.upgrade() {
            table.lock().evict(self.0.number, cause);
        }
    }

    /// The pace of reading from the socket.
    pub(crate) fn read_pace(&self) -> Option<&Pace> {
        self.strangers_pace().or_else(|| Some(&self.0.owners_paces.get()?.requests))
    }

    /// A stranger's whole socket is paced. An owner's is always written to, since its answers are paced one by one.
    pub(crate) fn strangers_pace(&self) -> Option<&Pace> {
        self.is_strangers().then_some(&self.0.strangers_pace)
    }

    pub(crate) fn download_pace(&self) -> Option<&Pace> {
        Some(&self.0.owners_paces.get()?.downloads)
    }

    pub(crate) fn is_strangers(&self) -> bool {
        self.0.owner.get().is_none()
    }

    /// Counts memory that the client makes this node hold, until it is released.
    pub(crate) fn hold(&self, bytes: usize) {
        self.0.held_bytes.fetch_add(bytes, Relaxed);
        if let Some(table) = self.0.table.upgrade() {
            table.note_growth(bytes);
        }
    }

    pub(crate) fn release(&self, bytes: usize) {
        let before = self.0.held_bytes.fetch_sub(bytes, Relaxed);
        assert!(before >= bytes, "only what was held is released");
    }

    pub(crate) fn is_evicted(&self) -> bool {
        self.0.is_evicted.load(Relaxed)
    }

    /// Waits until it must be closed.
    pub(crate) async fn evicted(&self) {
        self.0.evicted.notified().await;
    }
}

/// All the connections of one port.
pub(crate) struct Connections {
    budgets: Budgets,
    /// How much has been held since the budgets of memory were last enforced, whether released since or not.
    growth_bytes: AtomicUsize,
    strangers_paces: Arc<Paces>,
    open: Mutex<Open>,
}

struct Open {
    next_number: u64,
    /// By number, and so from the oldest.
    strangers: BTreeMap<u64, Connection>,
    owned: BTreeMap<u64, (Owner, Connection)>,
    strangers_by_address: Groups<IpAddr>,
    owned_by_owner: Groups<Owner>,
    started: Instant,
    eviction_log: LogLimiter,
}

impl Connections {
    pub fn new(budgets: Budgets) -> Arc<Self> {
        let open = Open {
            next_number: 0,
            strangers: BTreeMap::new(),
            owned: BTreeMap::new(),
            strangers_by_address: Groups::new(),
            owned_by_owner: Groups::new(),
            started: Instant::now(),
            eviction_log: LogLimiter::default(),
        };
        Arc::new(Self {
            budgets,
            growth_bytes: AtomicUsize::new(0),
            strangers_paces: Paces::strict(),
            open: Mutex::new(open),
        })
    }

    /// Takes in a newcomer, who pushes out another stranger if there are too many.
    pub fn admit(self: &Arc<Self>, address: SocketAddr) -> Connection {
        let mut open = self.lock();
        if open.strangers.len() >= self.budgets.stranger_connections
            && let Some(number) = open.least_deserving_stranger()
        {
            open.evict(number, "too many connections have shown no key");
        }
        let number = open.next_number;
        open.next_number += 1;
        let connection = Connection(Arc::new(Record {
            number,
            address,
            owner: OnceLock::new(),
            strangers_pace: self.strangers_paces.add(false),
            owners_paces: OnceLock::new(),
            held_bytes: AtomicUsize::new(0),
            is_evicted: AtomicBool::new(false),
            evicted: Notify::new(),
            table: Arc::downgrade(self),
        }));
        open.strangers.insert(number, connection.clone());
        open.strangers_by_address.insert(address.ip(), number);
        connection
    }

    /// Forgets a connection that has ended.
    pub fn remove(&self, connection: &Connection) {
        self.lock().remove(connection.0.number);
    }

    fn promote(&self, connection: &Connection, owner: Owner) {
        let mut open = self.lock();
        // It may have been evicted while its request was on the way.
        let Some(connection) = open.remove(connection.0.number) else { return };
        open.owned_by_owner.insert(owner, connection.0.number);
        open.owned.insert(connection.0.number, (owner, connection));
        if open.owned.len() > self.budgets.owned_connections {
            let (_, number) = open.owned_by_owner.largest().expect("there are too many");
            open.evict(number, "the port is full, and its broker has the most connections");
        }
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
        for (owner, mut total_bytes) in open.totals_by_owner(held_bytes) {
            let budget = if owner.is_some() { self.budgets.owner_bytes } else { self.budgets.stranger_bytes };
            if total_bytes <= budget {
                continue;
            }
            let theirs = open.all().filter(|it| it.0.owner.get().copied() == owner);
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
        self.open.lock().expect("nothing panics while holding it")
    }
}

impl Open {
    fn all(&self) -> impl Iterator<Item = &Connection> {
        self.strangers.values().chain(self.owned.values().map(|(_, connection)| connection))
    }

    fn totals_by_owner(&self, measure: impl Fn(&Connection) -> usize) -> FxHashMap<Option<Owner>, usize> {
        let mut totals = FxHashMap::default();
        for connection in self.strangers.values() {
            *totals.entry(None).or_default() += measure(connection);
        }
        for (owner, connection) in self.owned.values() {
            *totals.entry(Some(*owner)).or_default() += measure(connection);
        }
        totals
    }

    /// The oldest, as a broker's connection is a stranger's only until its first request. But an address that has
    /// more than an eighth of them goes first, so that one machine cannot turn them all over.
    fn least_deserving_stranger(&self) -> Option<u64> {
        let (count, its_oldest) = self.strangers_by_address.largest()?;
        let is_crowding = count > self.strangers.len() / 8 && count > 1;
        if is_crowding { Some(its_oldest) } else { self.strangers.keys().next().copied() }
    }

    fn remove(&mut self, number: u64) -> Option<Connection> {
        if let Some(connection) = self.strangers.remove(&number) {
            self.strangers_by_address.remove(connection.0.address.ip(), number);
            return Some(connection);
        }
        let (owner, connection) = self.owned.remove(&number)?;
        self.owned_by_owner.remove(owner, number);
        Some(connection)
    }

    fn evict(&mut self, number: u64, cause: &str) {
        let Some(Connection(record)) = self.remove(number) else { return };
        record.is_evicted.store(true, Relaxed);
        record.evicted.notify_one();
        if let Some(suppressed) = self.eviction_log.admit(self.started.elapsed()) {
            let (address, broker) = (record.address, record.owner.get());
            tracing::warn!(%address, broker, suppressed, cause, "closed an HTTP connection");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn table() -> Arc<Connections> {
        Connections::new(Budgets {
            stranger_connections: 32,
            owned_connections: 8,
            stranger_bytes: 800,
            owner_bytes: 2000,
        })
    }

    fn connect(table: &Arc<Connections>, host: u8, owner: Option<Owner>) -> Connection {
        let connection = table.admit(([10, 0, 0, host], 1).into());
        owner.inspect(|&owner| connection.identify(owner));
        connection
    }

    fn is_open(table: &Connections, connection: &Connection) -> bool {
        table.lock().all().any(|it| it.0.number == connection.0.number)
    }

    #[test]
    fn strangers_from_many_addresses_push_out_only_strangers() {
        let table = table();
        let brokers: Vec<_> = (0..8).map(|_| connect(&table, 1, Some(7))).collect();
        (2..200).for_each(|host| drop(connect(&table, host, None)));
        assert!(brokers.iter().all(|it| is_open(&table, it)));
        assert_eq!(table.lock().strangers.len(), 32);
    }

    #[test]
    fn one_address_cannot_push_out_a_newcomer_from_another() {
        let table = table();
        let newcomer = connect(&table, 1, None);
        (0..200).for_each(|_| drop(connect(&table, 2, None)));
        assert!(is_open(&table, &newcomer));
    }

    #[test]
    fn a_broker_with_too_many_connections_pushes_out_only_its_own() {
        let table = table();
        let modest = [1, 2].map(|_| connect(&table, 1, Some(1)));
        (0..50).for_each(|host| drop(connect(&table, host, Some(2))));
        assert!(modest.iter().all(|it| is_open(&table, it)));
        assert_eq!(table.lock().owned.len(), 8);
    }

    #[test]
    fn over_a_budget_of_memory_the_connection_that_holds_the_most_of_it_goes() {
        let table = table();
        let holdings =
            [(Some(1), 1900), (Some(2), 1900), (None, 600), (None, 150), (None, 150), (Some(2), 150)];
        let connections = holdings.map(|(owner, bytes)| {
            let connection = connect(&table, 1, owner);
            connection.hold(bytes);
            connection
        });
        assert_eq!(connections.map(|it| is_open(&table, &it)), [true, false, false, true, true, true]);
    }
}
