//! Who holds how much of a port, and whose connection is closed when that is too much.
//!
//! An idle connection is never timed out, as brokers keep theirs open all day. And a call is not broken to make room: an
//! ordinary client opens a connection for each call that finds none idle, so any delay makes its pool grow. In a crowded
//! port a connection of the largest pool is *dismissed*, which ends it with its next answer. While too many of those are
//! still there, the first call of a large pool's new connection is refused. Those that must be closed all the same get a
//! [farewell](crate::farewell).

use std::{
    cmp::Reverse,
    net::{IpAddr, SocketAddr},
    sync::{
        Arc, Mutex, MutexGuard,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use keelhaul_timing::{REQUEST_DEADLINE, log_limited};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::{
    Connection, Owner,
    account::{Account, EmptyBuckets},
    lock,
    pools::{Member, Pools},
    turns::Turns,
};

/// A client that is overloaded itself may take this long from connecting to sending its request.
const GRACE: Duration = Duration::from_secs(2);
/// A flood is taken to have ended once no anonymous connection has been pushed out for this long.
const FLOOD_GAP: Duration = Duration::from_secs(30);
/// A dismissed connection has this long to make a call and get its answer.
const LEAVING_TIME: Duration = REQUEST_DEADLINE.saturating_mul(2);
/// The connection that must go is the idlest of so many of the oldest.
const CANDIDATES: usize = 16;
/// Those of a revoked key are sought among so many of the venue's oldest, which is more than it has use for itself.
const VENUE_CANDIDATES: usize = 1_024;
/// Leaving connections may have one in so many of the files, and anonymous ones are sure of twice that.
const SPARE_FILES_PART: usize = 64;
/// An address with one in so many of the anonymous connections may be part of a flood.
const FLOOD_PART: usize = 256;
/// So many addresses that have shown a key are remembered, and then all are forgotten.
const KEYED_ADDRESSES_MAX: usize = 1 << 16;

/// What those who connect to one port may hold.
#[derive(Clone, Copy, Debug, smart_default::SmartDefault)]
pub struct Budgets {
    /// The threads that serve them.
    #[default(1)]
    pub threads: usize,
    /// Whether the routes' [resident](crate::Routes::resident) has one more thread to itself. If not, it shares the first.
    pub is_resident_alone: bool,
    /// Connections that have shown no key. A growing pool's new ones show none until they are first used.
    #[default(12_288)]
    pub anonymous_connections: usize,
    /// Those that have, of all owners together. A third as many again may be leaving.
    #[default(24_576)]
    pub kept_connections: usize,
    /// Memory for the requests and the unread answers of all anonymous connections together.
    #[default(64 << 20)]
    pub anonymous_bytes: usize,
    /// The same for each owner. It is above a broker's budget at the API, which refuses requests and closes nothing.
    #[default(384 << 20)]
    pub owner_bytes: usize,
    /// How many of the process's open files may be connections to this port.
    #[default(1 << 20)]
    pub files: usize,
    /// A client whose machine takes nothing for this long is gone.
    #[default(Duration::from_secs(60))]
    pub silence: Duration,
    /// It is told how many owners have connected so far, whenever a connection has shown its key. It must be quick.
    #[default(drop as fn(usize))]
    pub note_owners: fn(usize),
}

impl Budgets {
    pub(crate) fn bytes_of(&self, owner: Option<Owner>) -> usize {
        if owner.is_some() { self.owner_bytes } else { self.anonymous_bytes }
    }

    fn kept_max(&self) -> usize {
        self.kept_connections.min(self.files - 3 * self.files / SPARE_FILES_PART)
    }

    /// One that is pushed out keeps its file until its thread wakes. If each new connection had to wait for that, only
    /// 4,000 would be accepted in a second.
    fn closing_max(&self) -> usize {
        self.files.div_ceil(4 * SPARE_FILES_PART)
    }

    fn leaving_max(&self) -> usize {
        (self.kept_connections / 3).min(self.files / SPARE_FILES_PART)
    }
}

/// All the connections of one port. A request takes its lock only if it is the first to show a key, or passes a budget.
#[derive(Default)]
pub(crate) struct Connections {
    pub budgets: Budgets,
    pub anonymous: Account,
    pub empty_buckets: EmptyBuckets,
    is_stopping: AtomicBool,
    open: Mutex<Open>,
}

#[derive(Default)]
struct Open {
    next_number: u64,
    anonymous: Pools<IpAddr>,
    keyed_addresses: FxHashSet<IpAddr>,
    /// How many anonymous connections have been pushed out without a gap, and when the last was.
    pushed_out: Option<(usize, Instant)>,
    kept: Pools<Owner>,
    leaving: Pools<Owner>,
    accounts: FxHashMap<Owner, Arc<Account>>,
}

impl Connections {
    pub fn new(budgets: Budgets) -> Arc<Self> {
        Arc::new(Self { budgets, ..Self::default() })
    }

    /// Takes in a new connection, unless that would push out one that has only just come.
    pub fn admit(
        self: &Arc<Self>,
        address: SocketAddr,
        turns: &Arc<Turns>,
        now: Instant,
    ) -> Option<Connection> {
        let mut open = self.lock();
        let files = self.budgets.files - open.kept.len() - open.leaving.len() - self.budgets.closing_max();
        while open.anonymous.len() >= self.budgets.anonymous_connections.min(files) {
            let victim = open
                .anonymous_victim(self.budgets.anonymous_connections, now)
                .or_else(|| open.flood_victim(address.ip(), now))?;
            open.evict(&victim, "too many connections have shown no key");
            open.pushed_out = Some((open.lately_pushed_out(now) + 1, now));
        }
        open.next_number += 1;
        let connection = Connection::new(open.next_number, address, turns.clone(), self.clone());
        open.anonymous.insert(address.ip(), connection.clone(), now);
        Some(connection)
    }

    /// Whether an address has many connections, and has had the time to show a key, but never has. Its next connection
    /// is not worth waiting for, as the kernel's queue is first come, first served, and a freeze may be behind it.
    pub fn is_flooding(&self, address: IpAddr, now: Instant) -> bool {
        self.lock().is_flooding(address, now)
    }

    /// Gives an anonymous connection to an owner, and says whether there was room.
    pub fn promote(&self, connection: &Connection, owner: Owner, now: Instant) -> bool {
        let mut open = self.lock();
        if open.keyed_addresses.len() == KEYED_ADDRESSES_MAX {
            open.keyed_addresses.clear();
        }
        open.keyed_addresses.insert(connection.0.address.ip());
        let largest = open.kept.largest().filter(|_| open.kept.len() >= self.budgets.kept_max());
        let is_large =
            owner != Owner::Venue && largest.is_some_and(|(most, _)| 2 * open.kept.size_of(owner) >= most);
        if connection.is_closed()
            || largest.is_some() && !open.make_room_to_leave(self.budgets.leaving_max(), is_large, now)
        {
            log_limited!(warn, ?owner, "refused a call: the port has no room for its connection");
            connection.dismiss();
            return false;
        }
        connection.set_owner(Some((owner, open.accounts.entry(owner).or_default().clone())));
        (self.budgets.note_owners)(open.accounts.len());
        open.anonymous.remove(connection);
        open.kept.insert(owner, connection.clone(), now);
        if let Some(revoked) = largest.and_then(|(_, largest)| open.find_revoked(largest)) {
            open.dismiss(revoked, now);
        } else if let Some((_, largest)) = largest {
            let other = idlest(open.kept.of(largest), now).expect("no pool is empty").connection;
            // The one that has just come is sure to have an answer on its way, and so to leave soon.
            let is_own_turn = is_large && other.idle_time(now) < REQUEST_DEADLINE;
            open.dismiss(if is_own_turn { connection.clone() } else { other }, now);
        }
        true
    }

    /// Makes an owner's connection anonymous again, unless it is closed. It has had its time to send a request.
    pub fn demote(&self, connection: &Connection, now: Instant) -> bool {
        let mut open = self.lock();
        let is_open = open.kept.remove(connection) || open.leaving.remove(connection);
        if is_open {
            connection.set_owner(None);
            open.anonymous.insert(
                connection.0.address.ip(),
                connection.clone(),
                now.checked_sub(GRACE).unwrap_or(now),
            );
        }
        is_open
    }

    /// Forgets a connection that has ended.
    pub fn remove(&self, connection: &Connection) {
        self.lock().remove(connection);
    }

    pub fn evict(&self, connection: &Connection, cause: &str) {
        self.lock().evict(connection, cause);
    }

    /// Tells every connection to stop in good order, and says whether all have.
    pub fn stop(&self) -> bool {
        let (was_stopping, open) = (self.is_stopping.swap(true, Relaxed), self.lock());
        let all = || open.anonymous.all().chain(open.kept.all()).chain(open.leaving.all());
        if !was_stopping {
            all().for_each(|member| member.connection.wake());
        }
        all().next().is_none()
    }

    pub fn is_stopping(&self) -> bool {
        self.is_stopping.load(Relaxed)
    }

    /// Closes the connections that hold the most of one budget, but first those of a revoked key of the venue's. It frees an
    /// eighth, so that it is not soon needed again.
    pub fn enforce_memory_budget(&self, owner: Option<Owner>) {
        let mut open = self.lock();
        let holding = |member: &Member| (member.connection.held_bytes(), member.connection.clone());
        let mut holdings: Vec<_> = match owner {
            Some(owner) => open.kept.of(owner).chain(open.leaving.of(owner)).map(holding).collect(),
            None => open.anonymous.all().map(holding).collect(),
        };
        holdings.sort_by_cached_key(|(bytes, connection)| (connection.has_lost_priority(), *bytes));
        let mut total_bytes: usize = holdings.iter().map(|(bytes, _)| bytes).sum();
        while total_bytes > self.budgets.bytes_of(owner) / 8 * 7
            && let Some((bytes, connection)) = holdings.pop()
        {
            open.evict(&connection, "it holds the most memory in requests and unread answers");
            total_bytes -= bytes;
        }
    }

    fn lock(&self) -> MutexGuard<'_, Open> {
        lock(&self.open)
    }
}

impl Open {
    fn lately_pushed_out(&self, now: Instant) -> usize {
        self.pushed_out.filter(|&(_, last)| now < last + FLOOD_GAP).map_or(0, |(count, _)| count)
    }

    fn is_flooding(&self, address: IpAddr, now: Instant) -> bool {
        !self.keyed_addresses.contains(&address)
            && self.anonymous.size_of(address) > self.anonymous.len().div_ceil(FLOOD_PART)
            && self.anonymous.of(address).next().is_some_and(|oldest| now >= oldest.since + GRACE / 4)
    }

    /// A flood's connection, which gives way at once to one from any other address.
    fn flood_victim(&self, newcomer: IpAddr, now: Instant) -> Option<Connection> {
        let (_, largest) = self.anonymous.largest()?;
        if !self.is_flooding(largest, now) || self.is_flooding(newcomer, now) {
            return None;
        }
        Some(idlest(self.anonymous.of(largest), now)?.connection)
    }

    /// One of the oldest, as a broker's connection is anonymous only until its first request. But an address that has
    /// over an eighth of them goes first, and gets no time to send a request, or it could keep everybody out.
    fn anonymous_victim(&self, usual_room: usize, now: Instant) -> Option<Connection> {
        let count = self.anonymous.len();
        let (Member { connection, since }, grace) = match self.anonymous.largest()? {
            (most, address) if most > count / 8 => (idlest(self.anonymous.of(address), now)?, Duration::ZERO),
            // However few files are left for them, as many are taken in each second.
            _ => (idlest(self.anonymous.all(), now)?, GRACE * count as u32 / usual_room as u32),
        };
        // That so many have let their time pass shows a flood, which must not be left to fill the kernel's queue.
        let is_flood = self.lately_pushed_out(now) > usual_room / 8;
        let grace = if connection.is_receiving() {
            GRACE
        } else if is_flood {
            grace / 8
        } else {
            grace
        };
        (now >= since + grace).then_some(connection)
    }

    /// A connection that is in the venue's pool by a key that no longer holds, if this is that pool.
    fn find_revoked(&self, pool: Owner) -> Option<Connection> {
        let candidates = self.kept.of(pool).take(if pool == Owner::Venue { VENUE_CANDIDATES } else { 0 });
        candidates.map(|it| &it.connection).find(|it| it.has_lost_priority()).cloned()
    }

    /// Whether one more connection may be dismissed. Half of that room is kept for the owners of small pools, and only
    /// for them is a call broken.
    fn make_room_to_leave(&mut self, room: usize, is_for_large_pool: bool, now: Instant) -> bool {
        let Some(Member { connection, since }) =
            idlest(self.leaving.all(), now).filter(|_| self.leaving.len() >= room / 2)
        else {
            return true;
        };
        let has_had_its_time = connection.idle_time(now) >= REQUEST_DEADLINE || now >= since + LEAVING_TIME;
        if has_had_its_time || !is_for_large_pool && self.leaving.len() >= room {
            self.evict(&connection, "the port is crowded, and it was asked to leave");
        }
        has_had_its_time || !is_for_large_pool
    }

    fn dismiss(&mut self, connection: Connection, now: Instant) {
        connection.dismiss();
        self.kept.remove(&connection);
        self.leaving.insert(connection.owner().expect("it was kept"), connection, now);
    }

    fn remove(&mut self, connection: &Connection) -> bool {
        let was_open = self.anonymous.remove(connection)
            || self.kept.remove(connection)
            || self.leaving.remove(connection);
        if was_open {
            connection.mark_closed();
        }
        was_open
    }

    fn evict(&mut self, connection: &Connection, cause: &str) {
        if self.remove(connection) {
            let (address, owner) = (connection.0.address, connection.owner());
            log_limited!(warn, %address, ?owner, cause, "closed an HTTP connection");
        }
    }
}

fn idlest<'a>(oldest_first: impl Iterator<Item = &'a Member>, now: Instant) -> Option<Member> {
    oldest_first.take(CANDIDATES).min_by_key(|member| Reverse(member.connection.idle_time(now))).cloned()
}

#[cfg(test)]
mod tests;
