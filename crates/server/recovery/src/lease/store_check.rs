//! Renewing the lease in the store, which also shows whose the store is and what its clock says.
//!
//! The object holds no time, as clocks may be wrong. A recovery reads it twice, and sees whether it has changed.

use std::{
    collections::BTreeMap,
    io,
    time::{Duration, UNIX_EPOCH},
};

use keelhaul_disk::Worker;
use keelhaul_protocol::{
    Io, NodeId, Time, Timestamp,
    clocks::StoreTime,
    timing::{LEASE_RENEWAL_PERIOD, Periodic, Stall, lease_term, store_renewal_period},
};
use keelhaul_store::{Standing, Store, VenueStore, if_intact};

const FOLDER: &str = "leases";
const POLL_PERIOD: Duration = Duration::from_millis(20);
/// A reading of the store's clock counts only if it came this soon, which bounds its error.
const CLOCK_DELAY_MAX: Duration = LEASE_RENEWAL_PERIOD.saturating_mul(20);

enum Renewal {
    /// With the time since 1970 that the store gave the object.
    Written(Option<Duration>),
    Failed(io::Result<Standing>),
}

/// Each `Time` here is an uptime.
pub struct StoreCheck {
    key: String,
    store: VenueStore,
    worker: Worker<(Time, Renewal)>,
    timer: Periodic,
    slot: Duration,
    /// Until then an archive is known to renew the lease, and to pass the word on.
    relieved_until: Time,
    standing: Option<Standing>,
    /// When the last renewal that succeeded was begun.
    renewed: Option<Time>,
    renewals: Stall<Option<Time>>,
    /// When that ended, and what the store's clock showed then.
    reading: Option<(Time, StoreTime)>,
}

impl StoreCheck {
    pub fn new(id: NodeId, store: VenueStore, slot: Duration) -> Self {
        Self {
            key: format!("{FOLDER}/{}/{id}", store.generation()),
            worker: Worker::new("lease", store.is_simulated()),
            store,
            timer: Periodic::new(LEASE_RENEWAL_PERIOD),
            slot,
            relieved_until: Time::ZERO,
            standing: None,
            renewed: None,
            renewals: Stall::new(slot),
            reading: None,
        }
    }

    pub fn generation(&self) -> u32 {
        self.store.generation()
    }

    /// What the store said when it was last in reach.
    pub fn standing(&self) -> Option<&Standing> {
        self.standing.as_ref()
    }

    /// A moment after which the store was still this generation's. Only a write counts, since a recovery can see that.
    pub fn confirmed_at(&self) -> Option<Time> {
        self.renewed
    }

    /// Whether a write has succeeded since this node started, and they have not stalled since.
    pub fn can_write(&self) -> bool {
        self.renewed.is_some() && !self.renewals.is_stalled()
    }

    /// What the store's clock shows, if it has just been read.
    pub fn clock(&self, now: Time) -> Option<StoreTime> {
        let life = store_renewal_period(self.slot) + 2 * LEASE_RENEWAL_PERIOD;
        let (read_at, shown) = self.reading.filter(|&(read_at, _)| now < read_at + life)?;
        Some(shown.after(now - read_at))
    }

    /// Learns how much of the store's word an archive had `left` when it was asked. While that shows it to renew in time,
    /// this node writes only once in a term, to see that its own way to the store is sound.
    pub fn hear_archive(&mut self, asked_at: Time, left: Duration) {
        if left + store_renewal_period(self.slot) + LEASE_RENEWAL_PERIOD >= lease_term(self.slot) {
            self.relieved_until = self.relieved_until.max(asked_at + LEASE_RENEWAL_PERIOD);
        }
    }

    fn needs_renewal(&self, now: Time) -> bool {
        let period =
            if now < self.relieved_until { lease_term(self.slot) } else { store_renewal_period(self.slot) };
        // The timer does not run on the uptime, so it may be a little early.
        self.confirmed_at().is_none_or(|at| now + LEASE_RENEWAL_PERIOD / 2 >= at + period)
    }

    /// Says when to be called again, as [`Io::now`] counts.
    pub fn advance(&mut self, io: &mut dyn Io) -> Time {
        match self.worker.poll() {
            Some((asked_at, Renewal::Written(shown))) => {
                let now = io.uptime();
                let shown = shown.filter(|_| now < asked_at + CLOCK_DELAY_MAX);
                let earliest = shown.map(|shown| Timestamp(shown.as_millis() as u64));
                self.reading = earliest.map(|earliest| (now, StoreTime { earliest, width: now - asked_at }));
                self.renewed = Some(asked_at);
                self.learn(Standing::Ours);
            }
            Some((_, Renewal::Failed(Ok(standing)))) => self.learn(standing),
            Some((_, Renewal::Failed(Err(_)))) | None => {}
        }
        self.renewals.review(self.renewed, true, io.now());
        // In a venue that trades, the backup meets a recovery's mark before a renewal does.
        self.store.known_successor().into_iter().for_each(|it| self.learn(Standing::Superseded(it)));
        if self.timer.due(io.now()) && !self.worker.is_busy() && self.needs_renewal(io.uptime()) {
            let (store, key, nonce, asked_at) =
                (self.store.clone(), self.key.clone(), io.random(), io.uptime());
            self.worker.start(move || (asked_at, renew(&store, &key, nonce)));
        }
        if self.worker.is_busy() { io.now() + POLL_PERIOD } else { self.timer.next() }
    }

    fn learn(&mut self, standing: Standing) {
        match standing {
            _ if self.standing.as_ref() == Some(&standing) => {}
            Standing::Ours => tracing::info!("{standing}"),
            _ => tracing::error!("{standing}; nothing is written to it"),
        }
        self.standing = Some(standing);
    }
}

fn renew(store: &VenueStore, key: &str, nonce: u64) -> Renewal {
    match store.private().put(key, nonce.to_le_bytes().to_vec().into()) {
        Ok(()) => {
            Renewal::Written(store.modified(key).ok().and_then(|at| at.duration_since(UNIX_EPOCH).ok()))
        }
        // A store that is full still says whose it is.
        Err(_) => Renewal::Failed(store.standing()),
    }
}

/// What each node that ever ran has last written to show that it lives.
pub struct Leases(BTreeMap<String, Vec<u8>>);

impl Leases {
    /// Reads the intact ones of every generation.
    pub fn read(store: &VenueStore) -> io::Result<Self> {
        let objects = store.private();
        let read = |key: String| if_intact(objects.get(&key).map(|nonce| (key, nonce.to_vec()))).transpose();
        objects.list(FOLDER)?.into_iter().filter_map(|it| read(it.key)).collect::<Result<_, _>>().map(Self)
    }

    /// Only those of one role's nodes.
    #[must_use]
    pub fn of(mut self, role: keelhaul_protocol::Role) -> Self {
        let node = |key: &str| key.rsplit('/').next()?.parse::<NodeId>().ok();
        self.0.retain(|key, _| node(key).is_some_and(|node| node.role == role));
        self
    }

    /// Whether no node has ever run.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// A node that has renewed its lease since an earlier reading.
    pub fn renewed_since(&self, earlier: &Self) -> Option<&str> {
        let (key, _) = self.0.iter().find(|(key, nonce)| earlier.0.get(*key) != Some(nonce))?;
        key.rsplit('/').next()
    }

    /// The generations that have run.
    pub(crate) fn generations(&self) -> impl Iterator<Item = u32> {
        self.0.keys().filter_map(|key| key.split('/').nth(1)?.parse().ok())
    }
}

#[test]
fn a_slow_store_shows_the_time_and_still_betrays_a_jump_of_this_nodes_clock() {
    const START: Duration = Duration::from_secs(1_000_000);
    struct Machine(Time, Duration);
    impl Io for Machine {
        fn now(&self) -> Time {
            self.0
        }

        fn wall_clock(&self) -> Timestamp {
            Timestamp((START + self.0 + self.1).as_millis() as u64)
        }

        fn send(&mut self, _: NodeId, _: keelhaul_protocol::Message) {}

        fn random(&mut self) -> u64 {
            1
        }
    }
    for (renewal_seconds, jump_seconds, error_seconds) in [(4, 0, 0), (16, 0, 0), (4, 600, 2)] {
        let (memory, renewal) =
            (keelhaul_store::MemoryStore::default(), Duration::from_secs(renewal_seconds));
        let store = VenueStore::simulated(&memory);
        memory.set_time(UNIX_EPOCH + START + renewal / 2);
        let mut check = StoreCheck::new("archive-0".parse().unwrap(), store, Duration::from_secs(12));
        let mut machine = Machine(Time::ZERO, Duration::from_secs(jump_seconds));
        check.advance(&mut machine);
        machine.0 = renewal;
        check.advance(&mut machine);
        let expected = START + renewal + Duration::from_secs(error_seconds);
        let nearest = check.clock(renewal).map(|shown| shown.nearest_to(machine.wall_clock()));
        assert_eq!(nearest, Some(Timestamp(expected.as_millis() as u64)));
    }
}
