//! What a resolver knows of the executors: who is alive, current, quick and free.

use std::{collections::BTreeMap, time::Duration};

use keelhaul_clearing::Seq;
use keelhaul_protocol::{
    Io, NodeId, Shard, Time,
    speculation::{ExecutorStatus, SpeculationMessage},
    timing::Periodic,
};

/// Three missed reports.
const SILENCE_MAX: Duration = Duration::from_millis(350);
/// An executor is left out while it is further behind than the best was this long ago, or twice that.
const LAG_PERIOD: Duration = Duration::from_secs(1);
/// Long enough for an executor to be restarted before another gives up its shard.
const ORPHAN_PATIENCE: Duration = Duration::from_secs(3);
/// One to run, and one to fetch for in the meantime.
const CHUNKS_PER_EXECUTOR: u32 = 2;
/// Instructions a microsecond, until measured.
const FIRST_SPEED: f64 = 3000.0;

struct Member {
    status: ExecutorStatus,
    heard: Time,
    speed: f64,
    chunks: u32,
    /// When it should be done with the chunks that it has.
    free_at: Time,
    /// It let a chunk go overdue, and gets no more until it has been heard from after this.
    benched_until: Time,
}

pub(crate) struct ExecutorPool {
    shards: u16,
    members: BTreeMap<NodeId, Member>,
    /// Those fit for work, by shard.
    copies: Vec<Vec<NodeId>>,
    /// The best head at the last two samples, older first.
    best_heads: [Seq; 2],
    sample: Periodic,
    /// When each shard last had a live copy that the archives feed.
    held_at: Vec<Time>,
}

impl ExecutorPool {
    pub fn new(shards: u16) -> Self {
        Self {
            shards,
            members: BTreeMap::new(),
            copies: vec![Vec::new(); shards.into()],
            best_heads: [Seq(0); 2],
            sample: Periodic::new(LAG_PERIOD),
            held_at: vec![Time::ZERO; shards.into()],
        }
    }

    pub fn hear(&mut self, executor: NodeId, status: ExecutorStatus, now: Time) {
        let (free_at, benched_until) = (Time::ZERO, Time::ZERO);
        let new = Member { status, heard: now, speed: FIRST_SPEED, chunks: 0, free_at, benched_until };
        let member = self.members.entry(executor).or_insert(new);
        (member.status, member.heard) = (status, now);
    }

    /// Works out again who is fit for work.
    pub fn review(&mut self, now: Time) {
        let alive = || self.members.iter().filter(|(_, member)| member.is_heard(now));
        let best = alive().filter_map(|(_, member)| member.status.head).max().unwrap_or_default();
        if self.sample.due(now) {
            self.best_heads = [self.best_heads[1], best];
        }
        self.copies.iter_mut().for_each(Vec::clear);
        for (&id, member) in alive().filter(|(_, member)| member.status.shard.count == self.shards) {
            let shard = usize::from(member.status.shard.index);
            if !member.status.is_stalled {
                self.held_at[shard] = now;
            }
            if member.status.head >= Some(self.best_heads[0].min(best)) {
                self.copies[shard].push(id);
            }
        }
        // When all are stalled the archives are at fault, and no shard would gain from changing hands.
        if alive().next().is_some() && alive().all(|(_, member)| member.status.is_stalled) {
            self.held_at.fill(now);
        }
    }

    /// Has a shard that lost all its copies taken over from the shard with the most.
    pub fn rehome_orphans(&mut self, io: &mut dyn Io) {
        let now = io.now();
        let Some(orphan) = self.held_at.iter().position(|&held| now > held + ORPHAN_PATIENCE) else { return };
        let fed = |copies: &Vec<NodeId>| {
            copies.iter().copied().filter(|id| !self.members[id].status.is_stalled).collect::<Vec<_>>()
        };
        let richest = self.copies.iter().map(fed).max_by_key(Vec::len).unwrap_or_default();
        if let [_, .., spare] = richest[..] {
            tracing::warn!(shard = orphan, executor = %spare, "a shard has no working copy, so it changes hands");
            self.copies.iter_mut().for_each(|copies| copies.retain(|&id| id != spare));
            io.send(
                spare,
                SpeculationMessage::Adopt(Shard { index: orphan as u16, count: self.shards }).into(),
            );
            self.held_at[orphan] = now;
            self.members.remove(&spare);
        }
    }

    /// How many executors can be heard, fit for work or not.
    pub fn heard(&self, now: Time) -> usize {
        self.members.values().filter(|member| member.is_heard(now)).count()
    }

    pub fn usable(&self) -> usize {
        self.copies.iter().map(Vec::len).sum()
    }

    /// The executor with room that would finish `cost` soonest. Of the idle, the one idle longest is taken,
    /// so that all take part and all their speeds are known.
    pub fn pick(&self, cost: u64, now: Time) -> Option<NodeId> {
        self.pick_below(CHUNKS_PER_EXECUTOR, cost, now)
    }

    /// The same for a hedge or a repair, which an executor takes even if it has its fill of chunks.
    pub fn pick_urgently(&self, cost: u64, now: Time) -> Option<NodeId> {
        self.pick_below(CHUNKS_PER_EXECUTOR + 1, cost, now)
    }

    fn pick_below(&self, chunks_max: u32, cost: u64, now: Time) -> Option<NodeId> {
        let fit = self.copies.iter().flatten().map(|id| (*id, &self.members[id]));
        fit.filter(|(_, member)| member.chunks < chunks_max && member.heard >= member.benched_until)
            .min_by_key(|(_, member)| match member.chunks {
                0 => (false, member.free_at),
                _ => (true, member.free_at.max(now) + member.time_for(cost)),
            })
            .map(|(id, _)| id)
    }

    /// Books a chunk, and says when its work should be done.
    pub fn book(&mut self, executor: NodeId, cost: u64, now: Time) -> Time {
        let member = self.members.get_mut(&executor).expect("it was picked");
        let start = if member.chunks == 0 { now } else { member.free_at.max(now) };
        member.chunks += 1;
        member.free_at = start + member.time_for(cost);
        member.free_at
    }

    /// Notes that a chunk came back, with its cost and time if it was this executor that ran it.
    pub fn returned(&mut self, executor: NodeId, work: Option<(u64, Duration)>) {
        let Some(member) = self.members.get_mut(&executor) else { return };
        member.chunks = member.chunks.saturating_sub(1);
        if let Some((cost, busy)) = work {
            let speed = cost.max(1) as f64 / busy.as_micros().max(1) as f64;
            member.speed += (speed.min(member.speed * 2.0) - member.speed) / 8.0;
        }
    }

    /// Notes that a chunk did not.
    pub fn failed(&mut self, executor: NodeId, now: Time) {
        if let Some(member) = self.members.get_mut(&executor) {
            member.chunks = member.chunks.saturating_sub(1);
            member.benched_until = now;
        }
    }

    /// Puts an executor back to work, as its overdue chunk came after all.
    pub fn pardon(&mut self, executor: NodeId) {
        if let Some(member) = self.members.get_mut(&executor) {
            member.benched_until = Time::ZERO;
        }
    }

    pub fn forget_chunks(&mut self) {
        self.members.values_mut().for_each(|member| member.chunks = 0);
    }

    /// Whom `executor` should read each shard from. It is the same copy every time, to keep links few and warm.
    pub fn sources(&self, executor: NodeId, fallback: NodeId) -> Vec<NodeId> {
        let rank = usize::from(executor.index / self.shards);
        let source =
            |copies: &Vec<NodeId>| copies.get(rank % copies.len().max(1)).copied().unwrap_or(fallback);
        self.copies.iter().map(source).collect()
    }

    pub fn head(&self, executor: NodeId) -> Seq {
        self.members[&executor].status.head.unwrap_or_default()
    }
}

impl Member {
    fn is_heard(&self, now: Time) -> bool {
        now < self.heard + SILENCE_MAX
    }

    fn time_for(&self, cost: u64) -> Duration {
        Duration::from_micros((cost as f64 / self.speed.max(100.0)) as u64)
    }
}
