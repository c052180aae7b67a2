//! What a resolver knows of the executors: which are alive, current, near, quick and free.

use std::{collections::BTreeMap, time::Duration};

use keelhaul_clearing::Seq;
use keelhaul_protocol::{
    Io, NodeId, Shard, Time, Topology,
    speculation::{ExecutorStatus, SpeculationMessage},
    timing::{self, MovingAverage, Periodic},
};

use super::{PATIENCE, flights::Attempt};

/// An executor is left out while it is further behind than the best was this long ago, or twice that.
const LAG_PERIOD: Duration = Duration::from_secs(1);
/// Long enough for an executor to be restarted before another gives up its shard.
const ORPHAN_TIMEOUT: Duration = Duration::from_secs(3);
/// One to run, and one on its way in the meantime.
const CHUNKS_PER_EXECUTOR: u32 = 2;
/// With so many threads it has room for twice that. The largest chunk then takes less time than its round trip, and the
/// others have work while one thread has lost its core.
const WIDE_THREADS_MIN: u8 = 4;
/// Instructions a microsecond, until measured.
const FIRST_SPEED: f64 = 3000.0;
/// The sizes of chunks are set for executors up to this speed, at which the largest takes about as long as its round trip.
const NOMINAL_SPEED: f64 = 20_000.0;
/// Two round trips, for a chunk and its fetch, until measured.
const FIRST_LATENESS: Duration = Duration::from_millis(4);
/// How much later than usual a chunk may be before it is sent to another executor.
const HEDGE_SLACK: Duration = Duration::from_millis(3);
/// No chunk is given longer than this beyond its work, however late chunks have been.
const LATENESS_MAX: Duration = Duration::from_millis(150);

/// While this site has executors, one in another gets work only if it was heard this lately. A lost site must not be
/// given the pile that its loss has caused. One that is well qualifies with each heartbeat, and then with each result.
const REMOTE_SILENCE_MAX: Duration = timing::EXECUTOR_HEARTBEAT_PERIOD.checked_div(2).unwrap();

/// One chunk in so many goes to the executor that has been idle longest, so that each is measured again now and
/// then, and has the rules compiled before the load rises.
const PROBE_PERIOD: u64 = 16;

/// What a chunk is sent for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Urgency {
    Ordinary,
    /// A gap for which no claim has come. An executor that was silent all that while may be the reason.
    Late,
    /// A hedge, which an executor takes even if it has its fill of chunks.
    Urgent,
}

/// The last transactions through which an executor knows the catalog.
#[derive(Clone, Copy)]
pub(super) struct Seen {
    pub changes: Seq,
    pub installs: Seq,
}

struct Member {
    status: ExecutorStatus,
    heard_at: Time,
    is_remote: bool,
    /// In instructions a microsecond. Machines differ by a factor of two.
    speed: MovingAverage,
    /// How many seconds later than their work alone its chunks come back.
    lateness: MovingAverage,
    chunks: u32,
    /// When it should be done with the chunks that it has.
    free_at: Time,
    /// It let a chunk go overdue, and gets no more until it is heard from.
    is_suspended: bool,
    /// The last `install_rule` that it was sent.
    last_install: Seq,
}

impl Member {
    fn room(&self) -> u32 {
        CHUNKS_PER_EXECUTOR * if self.status.threads >= WIDE_THREADS_MIN { 2 } else { 1 }
    }

    /// A speed is measured on chunks that are past, so this is bounded: the next may cost all that its instructions say.
    fn scale(&self) -> f64 {
        (self.speed.get().unwrap_or(FIRST_SPEED) / NOMINAL_SPEED).min(self.status.threads.into()).max(1.0)
    }

    fn lateness(&self) -> Duration {
        self.lateness.get().map_or(FIRST_LATENESS, Duration::from_secs_f64)
    }

    fn time_for(&self, cost: u64) -> Duration {
        Duration::from_micros((cost as f64 / self.speed.get().unwrap_or(FIRST_SPEED).max(100.0)) as u64)
    }
}

pub(crate) struct ExecutorPool {
    id: NodeId,
    topology: Topology,
    members: BTreeMap<NodeId, Member>,
    /// Those fit for work, by shard.
    copies: Vec<Vec<NodeId>>,
    /// The best head at the last two samples, older first.
    best_heads: [Seq; 2],
    sample: Periodic,
    /// For each shard, for how many reviews it has lacked a copy that another shard could have spared.
    orphaned_reviews: Vec<u32>,
    booked: u32,
    /// How many chunks were ever booked.
    bookings: u64,
}

impl ExecutorPool {
    pub fn new(id: NodeId, topology: &Topology) -> Self {
        Self {
            id,
            topology: topology.clone(),
            members: BTreeMap::new(),
            copies: vec![Vec::new(); topology.shards.into()],
            best_heads: [Seq(0); 2],
            sample: Periodic::new(LAG_PERIOD),
            orphaned_reviews: vec![0; topology.shards.into()],
            booked: 0,
            bookings: 0,
        }
    }

    pub fn reconfigure(&mut self, topology: &Topology) {
        self.topology = topology.clone();
        for (&executor, member) in &mut self.members {
            member.is_remote = !topology.is_same_site(self.id, executor);
        }
    }

    pub fn on_status(&mut self, executor: NodeId, status: ExecutorStatus, now: Time) {
        let member = self.members.entry(executor).or_insert_with(|| Member {
            status,
            heard_at: now,
            is_remote: !self.topology.is_same_site(self.id, executor),
            speed: MovingAverage::new(1.0 / 8.0),
            lateness: MovingAverage::new(1.0 / 8.0),
            chunks: 0,
            free_at: Time::ZERO,
            is_suspended: false,
            last_install: Seq(0),
        });
        member.status = status;
        self.hear(executor, now);
    }

    /// Notes a sign of life.
    pub(super) fn hear(&mut self, executor: NodeId, now: Time) {
        if let Some(member) = self.members.get_mut(&executor) {
            member.heard_at = now;
            member.is_suspended = false;
        }
    }

    /// Works out again which executors are fit for work. It is called once for each of the resolver's heartbeats.
    pub fn review(&mut self, io: &mut dyn Io) {
        let now = io.now();
        let alive =
            || self.members.iter().filter(|(_, member)| now < member.heard_at + timing::EXECUTOR_TIMEOUT);
        let best = alive().filter_map(|(_, member)| member.status.head).max().unwrap_or_default();
        if self.sample.due(now) {
            self.best_heads = [self.best_heads[1], best];
        }
        // Heads that stand still, as while the archives are away, have stopped in slightly different places.
        let head_min = if best == self.best_heads[0] { Seq(0) } else { self.best_heads[0].min(best) };
        self.copies.iter_mut().for_each(Vec::clear);
        self.orphaned_reviews.iter_mut().for_each(|reviews| *reviews += 1);
        for (&id, member) in alive().filter(|(_, member)| member.status.shard.count == self.topology.shards) {
            let shard = usize::from(member.status.shard.index);
            if !member.status.is_stalled {
                self.orphaned_reviews[shard] = 0;
            }
            if member.status.head >= Some(head_min) {
                self.copies[shard].push(id);
            }
        }
        self.reassign_orphan(io);
    }

    /// Has a shard that lost all its copies taken over by an executor of the shard with the most.
    ///
    /// The wait is counted in reviews, and only while there is an executor to spare. Otherwise a resolver that came
    /// back from a pause or a partition would move the first executors that it heard to the shards of the rest.
    fn reassign_orphan(&mut self, io: &mut dyn Io) {
        // One that the archives do not feed is no use to its own shard, and would be none to another.
        let fed = |copies: &Vec<NodeId>| {
            copies.iter().copied().filter(|id| !self.members[id].status.is_stalled).collect::<Vec<_>>()
        };
        let [_, .., executor] = self.copies.iter().map(fed).max_by_key(Vec::len).unwrap_or_default()[..]
        else {
            return self.orphaned_reviews.fill(0);
        };
        let is_orphan = |&reviews: &u32| timing::RESOLVER_HEARTBEAT_PERIOD * reviews > ORPHAN_TIMEOUT;
        if let Some(orphan) = self.orphaned_reviews.iter().position(is_orphan) {
            tracing::warn!(shard = orphan, %executor, "a shard has no working copy, so it changes hands");
            let shard = Shard { index: orphan as u16, count: self.topology.shards };
            io.send(executor, SpeculationMessage::Adopt(shard).into());
            self.orphaned_reviews[orphan] = 0;
            // Its own shard must not count on it in the next review, or it could give away its last copy.
            self.members.entry(executor).and_modify(|it| {
                it.status = ExecutorStatus { shard, head: None, is_stalled: false, ..it.status }
            });
        }
    }

    pub fn usable(&self) -> usize {
        self.copies.iter().map(Vec::len).sum()
    }

    /// How many chunks those may have at once, besides hedges.
    pub(super) fn room(&self) -> u32 {
        self.copies.iter().flatten().map(|id| self.members[id].room()).sum()
    }

    /// A chunk's size, raised as far as those have all shown that they are quicker than it was set for. Otherwise the work in
    /// flight would last them less than a round trip, and they would idle however much waits.
    pub(super) fn scaled(&self, cost: u64) -> u64 {
        let least = self.copies.iter().flatten().map(|id| self.members[id].scale()).reduce(f64::min);
        (cost as f64 * least.unwrap_or(1.0)) as u64
    }

    /// How many chunks the executors have, from either resolver.
    pub(super) fn booked(&self) -> u32 {
        self.booked
    }

    /// The executor with room that would finish `cost` soonest.
    pub(super) fn pick(
        &self,
        cost: u64,
        urgency: Urgency,
        is_excluded: impl Fn(NodeId) -> bool,
        now: Time,
    ) -> Option<NodeId> {
        let has_room =
            |member: &Member| member.chunks < member.room() + u32::from(urgency == Urgency::Urgent);
        let fit = self.copies.iter().flatten().map(|id| (*id, &self.members[id]));
        let has_local = fit.clone().any(|(_, member)| !member.is_remote && !member.is_suspended);
        let silence_max = if urgency == Urgency::Late { PATIENCE } else { REMOTE_SILENCE_MAX };
        let may_be_lost =
            |member: &Member| has_local && member.is_remote && now > member.heard_at + silence_max;
        let with_room = fit
            .filter(|(_, member)| !may_be_lost(member))
            .filter(|&(id, member)| has_room(member) && !member.is_suspended && !is_excluded(id));
        let rank = |member: &Member| match (member.chunks, urgency) {
            (0, Urgency::Ordinary) if self.bookings.is_multiple_of(PROBE_PERIOD) => member.free_at,
            // Every result waits for the slowest chunk before it, so a slow machine is best left idle.
            (0, Urgency::Ordinary) => member.time_for(cost) + member.lateness(),
            // Whatever stopped one executor may have stopped its neighbours, so take one that was just heard.
            (0, Urgency::Late | Urgency::Urgent) => now.saturating_sub(member.heard_at),
            _ => member.free_at.max(now) + member.time_for(cost) + member.lateness(),
        };
        // Work goes to another site only when this one has no room.
        with_room
            .min_by_key(|(_, member)| (member.is_remote, member.chunks > 0, rank(member)))
            .map(|(id, _)| id)
    }

    /// Books a chunk. Gives the attempt, and the time at which it is overdue.
    pub(super) fn book(
        &mut self,
        executor: NodeId,
        cost: u64,
        is_own: bool,
        now: Time,
    ) -> Option<(Attempt, Time)> {
        let member = self.members.get_mut(&executor)?;
        let start = if member.chunks == 0 { now } else { member.free_at.max(now) };
        let expected = start + member.time_for(cost);
        member.chunks += 1;
        member.free_at = expected;
        self.booked += 1;
        self.bookings += 1;
        // Costs are only estimates, and the executor has a shard to hash as well, so both parts get some slack.
        let usual = expected + (expected - now) / 2 + member.lateness() * 2 + HEDGE_SLACK;
        Some((Attempt { executor, expected, is_own }, usual))
    }

    /// Frees the room that an attempt took, however it ended.
    pub(super) fn release(&mut self, attempt: Attempt) {
        self.member(attempt).chunks -= 1;
        self.booked -= 1;
    }

    /// Notes that a chunk of this cost came back, after its executor had been `busy` with it.
    pub(super) fn on_returned(&mut self, attempt: Attempt, cost: u64, busy: Duration, now: Time) {
        let speed = &mut self.member(attempt).speed;
        // A chunk whose transactions all failed before their rules says nothing of the machine.
        let most = speed.get().unwrap_or(FIRST_SPEED) * 2.0;
        speed.add((cost.max(1) as f64 / busy.as_micros().max(1) as f64).min(most));
        self.finish(attempt, now);
    }

    /// Notes that a chunk did not come back in time.
    pub(super) fn on_overdue(&mut self, attempt: Attempt, now: Time) {
        self.member(attempt).is_suspended = true;
        self.finish(attempt, now);
    }

    fn finish(&mut self, attempt: Attempt, now: Time) {
        // Another resolver's chunk was booked only once it had arrived, so its round trip is not known here.
        if attempt.is_own {
            self.member(attempt)
                .lateness
                .add(now.saturating_sub(attempt.expected).min(LATENESS_MAX).as_secs_f64());
        }
        self.release(attempt);
    }

    fn member(&mut self, attempt: Attempt) -> &mut Member {
        self.members.get_mut(&attempt.executor).expect("only members are booked, and none is removed")
    }

    /// Checks that the room which is booked is just that of the `attempts`. Any that leaked would be lost for ever.
    pub(super) fn check_invariants<'a>(&self, attempts: impl Iterator<Item = &'a Attempt>) {
        assert_eq!(attempts.count(), self.booked as usize);
        assert_eq!(self.members.values().map(|member| member.chunks).sum::<u32>(), self.booked);
    }

    /// How much later than their work alone chunks come back from the median executor.
    pub(super) fn median_lateness(&self) -> Duration {
        let mut all: Vec<_> = self.members.values().map(Member::lateness).collect();
        all.sort_unstable();
        all.get(all.len() / 2).copied().unwrap_or_default()
    }

    /// Whom `executor` should read each shard from: a copy in its own site if there is one. It is the same copy
    /// every time, to keep links few and warm.
    pub(super) fn sources(&self, executor: NodeId) -> Vec<NodeId> {
        let rank = usize::from(executor.index / self.topology.shards);
        let source = |copies: &Vec<NodeId>| {
            let in_turn = copies.iter().cycle().skip(rank % copies.len().max(1)).take(copies.len());
            in_turn
                .copied()
                .min_by_key(|&copy| !self.topology.is_same_site(executor, copy))
                .unwrap_or(self.id)
        };
        self.copies.iter().map(source).collect()
    }

    /// What an executor knows, before a chunk tells it of the rules that are installed through `last_install`.
    pub(super) fn brief(&mut self, executor: NodeId, last_install: Seq) -> Seen {
        let member = self.members.get_mut(&executor).expect("it was picked from the pool");
        let head = member.status.head.unwrap_or_default();
        Seen { changes: head, installs: std::mem::replace(&mut member.last_install, last_install).max(head) }
    }
}

#[cfg(test)]
mod tests;
