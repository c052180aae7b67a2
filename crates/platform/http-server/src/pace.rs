//! Shares out a port's processor time and bandwidth, by making whoever takes too much wait.
//!
//! A refusal cannot do that: by then the request has been received and decoded, and the next is on its way. Not
//! reading from a socket does, since the client's own system then holds it back.
//!
//! Each client has a token bucket of time. One that has used up half of its burst is *heavy*, and any other is *light*.
//! A heavy client is charged its time multiplied by the number of heavy clients, so together they get one thread.

use std::{
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use tokio::time::{Instant, sleep_until};

/// A byte in either direction counts as this much time, so one thread's time is 32 MB a second.
/// That is twice what a broker needs for half the peak in JSON, with each transaction in a request of its own.
const BYTE_TIME: Duration = Duration::from_nanos(31);
/// A client may be this far ahead of its share. Beyond half of that it is heavy.
const BURST: Duration = Duration::from_millis(100);
/// Downloads stop at this, which is enough to count as heavy. The rest of the burst is left for the client's calls,
/// which would otherwise have to race its downloads for every step.
const DOWNLOAD_BURST: Duration = Duration::from_millis(60);
/// No client waits longer than this at once, so that its calls can still be answered in time.
const WAIT_MAX: Duration = Duration::from_secs(1);
/// Clients are counted over one to two such periods.
const PERIOD: Duration = Duration::from_millis(500);

/// The clients that share a thread's time.
pub struct Paces {
    /// Whether the heavy ones go as fast as they like while no light one is there.
    lends: bool,
    began: Instant,
    /// The number of the present period, and the clients that were counted in it and in the one before.
    counts: Mutex<(u64, [Count; 2])>,
}

#[derive(Clone, Copy, Default)]
struct Count {
    all: u32,
    heavy: u32,
}

impl Paces {
    /// Clients that are held back only for the sake of a light one among them.
    pub fn lending() -> Arc<Self> {
        Arc::new(Self { lends: true, began: Instant::now(), counts: Mutex::default() })
    }

    /// Clients that are always held back, for the sake of others who are not among them.
    pub fn strict() -> Arc<Self> {
        Arc::new(Self { lends: false, began: Instant::now(), counts: Mutex::default() })
    }

    /// The pace of one more client. One that `is_trusted` always counts as light.
    pub fn add(self: &Arc<Self>, is_trusted: bool) -> Arc<Pace> {
        let account = Account {
            paid_up_at: self.began,
            seen_in: None,
            heavy_in: None,
            sharers: Count::default(),
            is_held: true,
            is_newcomer: !self.lends,
        };
        Arc::new(Pace { paces: self.clone(), is_trusted, account: Mutex::new(account) })
    }

    /// Adds to a period's count. Returns how many there are, and whether the heavy ones are held back.
    fn count(&self, period: u64, more: Count) -> (Count, bool) {
        let (current, counts) = &mut *self.counts.lock().expect("nothing panics under this lock");
        if period > *current {
            *counts = [Count::default(), if period == *current + 1 { counts[0] } else { Count::default() }];
            *current = period;
        }
        counts[0].all += more.all;
        counts[0].heavy += more.heavy;
        let has_light = counts.iter().any(|count| count.all > count.heavy);
        let most =
            Count { all: counts[0].all.max(counts[1].all), heavy: counts[0].heavy.max(counts[1].heavy) };
        (most, has_light || !self.lends)
    }
}

/// What one client has taken.
pub struct Pace {
    paces: Arc<Paces>,
    is_trusted: bool,
    account: Mutex<Account>,
}

struct Account {
    /// When it will have earned all that it has taken.
    paid_up_at: Instant,
    /// The last periods in which it was counted at all, and as heavy.
    seen_in: Option<u64>,
    heavy_in: Option<u64>,
    /// How many clients there were when it was last counted, and whether the heavy ones were held back then.
    sharers: Count,
    is_held: bool,
    /// A stranger that has had no answer yet may be a broker about to show its key, so its charges are not
    /// multiplied unless it is heavy itself.
    is_newcomer: bool,
}

impl Pace {
    /// Counts the time that a thread has spent on this client.
    pub fn charge(&self, time: Duration) {
        self.add(time, false);
    }

    pub(crate) fn charge_bytes(&self, bytes: usize) {
        self.add(BYTE_TIME * bytes as u32, true);
    }

    /// Counts a request of an unauthenticated client. One such could open many connections and keep each of them light,
    /// so the charge is multiplied by the number of all clients, heavy or not.
    pub(crate) fn charge_request(&self, time: Duration) {
        let mut account = self.account();
        account.is_newcomer = false;
        let Count { all, heavy } = account.sharers;
        drop(account);
        self.add(time * all.max(1) / heavy.max(1), true);
    }

    /// Charges time. A light client is counted as present only if this `is_traffic` on a connection of its own.
    fn add(&self, time: Duration, is_traffic: bool) {
        let (now, mut account) = (Instant::now(), self.account());
        let period = ((now - self.paces.began).as_millis() / PERIOD.as_millis()) as u64;
        let sharers = if account.is_newcomer { 1 } else { account.sharers.heavy.max(1) };
        let debt = account.paid_up_at.saturating_duration_since(now) + time * sharers;
        let is_heavy = !self.is_trusted && debt > BURST / 2;
        account.is_newcomer &= !is_heavy;
        let is_new = (is_traffic || is_heavy) && account.seen_in.replace(period) != Some(period);
        // A light client takes the lock that all share only once in a period.
        if is_new || is_heavy {
            let is_newly_heavy = is_heavy && account.heavy_in.replace(period) != Some(period);
            let more = Count { all: is_new.into(), heavy: is_newly_heavy.into() };
            (account.sharers, account.is_held) = self.paces.count(period, more);
        }
        let wait_max = if account.is_held && !self.is_trusted { WAIT_MAX } else { Duration::ZERO };
        account.paid_up_at = now + debt.min(BURST + wait_max);
    }

    /// Until when the client must wait, if it must.
    pub(crate) fn held_until(&self) -> Option<Instant> {
        let paid_up_at = self.account().paid_up_at;
        (paid_up_at > Instant::now() + BURST).then(|| paid_up_at - BURST)
    }

    /// Until when the client's downloads must wait, if they must.
    pub(crate) fn downloads_held_until(&self) -> Option<Instant> {
        let Account { paid_up_at, is_held, .. } = *self.account();
        let is_ahead = paid_up_at > Instant::now() + DOWNLOAD_BURST;
        (is_ahead && is_held && !self.is_trusted).then(|| paid_up_at - DOWNLOAD_BURST)
    }

    /// Waits until the client is within its share.
    pub async fn ready(&self) {
        while let Some(until) = self.held_until() {
            sleep_until(until).await;
        }
    }

    fn account(&self) -> MutexGuard<'_, Account> {
        self.account.lock().expect("nothing panics under this lock")
    }
}

#[cfg(test)]
mod tests {
    use tokio::{task::JoinSet, time::sleep};

    use super::*;

    /// The seconds that some heavy clients need for two seconds of work each.
    async fn seconds_taken(paces: Arc<Paces>, heavy: usize, has_light: bool) -> u64 {
        let (began, mut clients) = (Instant::now(), JoinSet::new());
        for pace in std::iter::repeat_with(|| paces.add(false)).take(heavy) {
            clients.spawn(async move {
                for _ in 0..200 {
                    pace.ready().await;
                    pace.charge(Duration::from_millis(10));
                    sleep(Duration::from_millis(1)).await;
                }
            });
        }
        let light = paces.add(false);
        while !clients.is_empty() {
            if has_light {
                light.charge_bytes(3_000);
                assert_eq!(light.held_until(), None);
            }
            sleep(Duration::from_millis(10)).await;
            clients.try_join_next();
        }
        began.elapsed().as_secs_f64().round() as u64
    }

    #[tokio::test(start_paused = true)]
    async fn a_stranger_gains_nothing_by_spreading_its_requests_over_many_connections() {
        let (paces, mut served) = (Paces::strict(), 0);
        let connections: Vec<_> = (0..500).map(|_| paces.add(false)).collect();
        for _ in 0..500 {
            for pace in connections.iter().filter(|pace| pace.held_until().is_none()) {
                pace.charge_request(Duration::from_micros(100));
                served += 1;
            }
            sleep(Duration::from_millis(10)).await;
        }
        // Each connection asks for a hundredth of a thread for five seconds, and one thread serves 10,000 a second.
        assert!((40_000..80_000).contains(&served), "{served}");
        let newcomer = paces.add(false);
        (0..4).for_each(|_| newcomer.charge_bytes(16 << 10));
        assert_eq!(newcomer.held_until(), None);
    }

    #[tokio::test(start_paused = true)]
    async fn heavy_clients_share_one_thread_unless_nobody_else_needs_it() {
        assert_eq!(seconds_taken(Paces::lending(), 1, true).await, 2);
        assert_eq!(seconds_taken(Paces::lending(), 5, true).await, 10);
        assert_eq!(seconds_taken(Paces::lending(), 5, false).await, 0);
        assert_eq!(seconds_taken(Paces::strict(), 5, false).await, 10);
    }
}
