//! One turn of a resolver's loop: take in entries, dispatch chunks, execute for a short while, and send the results.

use std::time::Duration;

use keelhaul_clearing::{BrokerId, FeatureLevel, Seq, TooOld, View};
use keelhaul_protocol::{
    Io, ReplicaClient, Role, Shard, Time,
    log::LogIndex,
    results::{Disposition, Holdup, Progress, ResultMessage},
    speculation::{Heartbeat, SpeculationMessage},
    timing::{self, Periodic},
};
use keelhaul_sequencing::Admitted;
use keelhaul_speculation::CheckpointLoader;

use super::{
    Resolver, Workers,
    entry::NumberedEntry,
    holdups::EntryTimes,
    publisher::{Published, rule_times},
    validator::Validator,
};

/// Messages wait this long at most, or for one rule. Every turn costs a system call for each busy link.
const WORK_SLICE: Duration = Duration::from_millis(2);
/// A resolver is current once it needs no longer than this to reach the end that the log had when it set out.
const CATCH_UP_TIME_MAX: Duration = Duration::from_millis(500);
/// A longer gap between two turns is a pause, since no call to a rule takes as long.
const PAUSE_MIN: Duration = Duration::from_millis(200);
/// After a pause it asks for no entries and sends no chunks for this long, in which it hears how far the other has got.
const LISTEN_TIME: Duration = timing::RESOLVER_HEARTBEAT_PERIOD.saturating_mul(2);
/// No more entries are asked for while this much waits.
const WAITING_TRANSACTIONS_MAX: u64 = 1_000_000;
const WAITING_ENTRIES_MAX: u64 = 50_000;

pub(crate) enum Readiness {
    Loading(Box<CheckpointLoader>),
    /// It serves no gateway yet. It holds the end of the log that it is trying to reach, and when it began to.
    CatchingUp(Option<(LogIndex, Time)>),
    Current,
}

impl Readiness {
    pub fn loading(archives: ReplicaClient, workers: &Workers, now: Time) -> Self {
        Self::Loading(Box::new(CheckpointLoader::new(Shard::WHOLE, archives, workers.are_simulated(), now)))
    }
}

#[derive(smart_default::SmartDefault)]
pub(crate) struct Timers {
    #[default(Periodic::new(timing::RESOLVER_HEARTBEAT_PERIOD))]
    heartbeat: Periodic,
    #[default(Periodic::new(timing::RESOLVER_PROGRESS_PERIOD))]
    progress: Periodic,
    last_turn: Option<Time>,
    pub listening_until: Time,
}

impl Resolver {
    pub(crate) fn turn(&mut self, io: &mut dyn Io) -> Result<Time, TooOld> {
        self.pipeline.book.feature_level().ensure_supported()?;
        let now = io.now();
        if self.timers.last_turn.replace(now).is_some_and(|last| now > last + PAUSE_MIN) {
            self.timers.listening_until = self.timers.listening_until.max(now + LISTEN_TIME);
            self.strikes.on_own_absence(now);
        }
        let ready =
            self.dispatcher.release(&self.pipeline, &mut self.validator).min(self.pipeline.sequenced());
        let workers = &mut self.validator.engine.workers;
        workers.backlog = ready.0.saturating_sub(self.pipeline.executed().0) as usize;
        if let Some(window) = self.load_gauge.note(&self.pipeline, now, io) {
            self.splitter.note(window, workers.backlog as u64, || self.pipeline.book.whole().used_bytes());
        }
        workers.is_busy = self.load_gauge.is_busy();
        self.intake.feed(&mut self.pipeline, &self.validator.engine.workers, now);
        self.obey_rulings(io);
        self.object_if_due(now, io);
        self.entry_timer.begin_turn(self.pipeline.finished(), self.received(), now);
        let is_stuck = now >= self.timers.listening_until && self.dispatcher.is_stuck(now);
        if let Some(coming) = self.intake.room_for_copies() {
            self.block_fetcher.poll(&self.pipeline, coming, is_stuck, io);
        }
        self.subscription.poll(self.received(), self.wants_entries(now), io);
        self.dispatcher.look_ahead(self.subscription.tentative(self.pipeline.taken()), &self.pipeline, now);
        let mut wake = Time::MAX;
        if now < self.timers.listening_until {
            wake = self.timers.listening_until;
        } else if self.pipeline.fetched_through().0 == self.pipeline.released() {
            // Otherwise fetched blocks wait to be applied, and would overtake any chunk.
            let made_elsewhere =
                self.block_fetcher.made_elsewhere(&self.pipeline, self.dispatcher.is_overdue(now), now);
            wake = self.dispatcher.poll(made_elsewhere, &self.pipeline, &mut self.validator, io);
            io.flush();
        }
        if self.work(now, io)? {
            wake = now;
        } else if self.pipeline.executed() < self.pipeline.sequenced() {
            self.entry_timer.wait_for_executors(io.now());
        }
        self.hide_begun_request();
        let worked_until = io.now();
        if worked_until > now + PAUSE_MIN {
            self.strikes.on_own_absence(worked_until);
        }
        self.restrain_slow_calls(worked_until, io);
        self.seek_ruling(worked_until, io);
        // A resolver that is catching up has only results that were given long ago, and a stale state to read.
        if self.is_current() {
            self.gateway_service.serve(io);
            wake = wake.min(self.read_service.serve(&self.pipeline, io));
            let settled = self.pipeline.finished().max(self.strikes.roster.stood);
            self.read_service.release_held(settled, self.pipeline.shown(), io);
            io.flush();
        }
        wake = wake.min(self.block_buffer.serve(self.fence.of_blocks(self.pipeline.taken()), io));
        if self.timers.heartbeat.due(now) {
            self.on_heartbeat_timer(io);
        }
        Ok(wake.min(self.intake.due()).min(self.timers.heartbeat.next()))
    }

    /// Whether to ask the sequencers for more.
    fn wants_entries(&self, now: Time) -> bool {
        let waiting = self.pipeline.sequenced().0 - self.pipeline.executed().0;
        let has_room = waiting + self.intake.weight() as u64 <= WAITING_TRANSACTIONS_MAX
            && self.received().0 - self.pipeline.finished().0 <= WAITING_ENTRIES_MAX;
        let roster = &self.strikes.roster;
        let awaits_ruling =
            roster.promise.is_some() || roster.limit().is_some_and(|it| it <= self.pipeline.finished());
        // For a resolver that is far behind, the leader would read old entries from its disk while every commit waited.
        now >= self.timers.listening_until
            && !self.block_fetcher.is_far_behind(self.received(), now)
            && (has_room || awaits_ruling || self.fence.awaits_entry())
    }

    /// Executes and finishes entries for a slice of the turn that `began` then. True if it got anything done.
    fn work(&mut self, began: Time, io: &mut dyn Io) -> Result<bool, TooOld> {
        let executors = self.dispatcher.executor_pool().usable();
        let times = std::mem::take(&mut self.validator.usage.call_times);
        if !times.is_empty() && self.pipeline.released() >= self.strikes.roster.stood {
            self.strikes.debts.count_executors_times(&times, executors, &self.pipeline, io.now());
        }
        let (mut worked, mut looked_at) = (false, began);
        loop {
            self.dispatcher.send_filled(io);
            self.finish_published(io);
            // With no room for blocks nothing is executed, but entries are still taken in, so that keys can be revoked.
            let has_room = !self.block_buffer.is_full();
            looked_at = if worked { io.now() } else { looked_at };
            let is_late =
                worked && (looked_at >= began + WORK_SLICE || !self.strikes.debts.suspects.is_empty());
            // What is executed costs little to release, and its brokers are waiting.
            let limit = self.strikes.roster.limit();
            let Validator { engine, usage, .. } = &mut self.validator;
            engine.batch_size =
                self.splitter.batch_size(self.pipeline.sequenced().0 - self.pipeline.executed().0);
            if has_room && let Some(release) = self.pipeline.release(limit, !is_late, engine) {
                self.publisher.push(release, usage, executors, &engine.workers);
            } else if is_late {
                break;
            } else {
                let through = if has_room {
                    let pause = self.read_service.pause_after(&self.pipeline);
                    let allowed = limit.map_or(Seq(u64::MAX), |limit| self.pipeline.last_of(limit));
                    self.dispatcher.release(&self.pipeline, &mut self.validator).min(pause).min(allowed)
                } else {
                    Seq(0)
                };
                self.validator.engine.may_be_struck = self.pipeline.released() >= self.strikes.roster.stood;
                let count = |pipeline: &_, engine: &_, elapsed| {
                    self.strikes.debts.count(engine, elapsed, executors, pipeline, io)
                };
                let has_stepped = self.pipeline.step(through, &mut self.validator, count, io);
                let has_taken =
                    self.intake.feed(&mut self.pipeline, &self.validator.engine.workers, looked_at);
                if !has_stepped && !has_taken {
                    break;
                }
                self.obey_rulings(io);
            }
            // A step may have executed past a raise of the feature level, but none of its results has left this node yet.
            self.pipeline.book.feature_level().ensure_supported()?;
            worked = true;
        }
        Ok(worked)
    }

    /// Hands the blocks and results that the publisher has made to those who serve them.
    fn finish_published(&mut self, io: &dyn Io) {
        while let Some(published) = self.publisher.pop() {
            self.backlog.add(published.block.index, published.sequenced_bytes);
            let Published {
                block,
                size_bytes,
                writes,
                has_requests,
                rule_times,
                result,
                unauthorized_count,
                ..
            } = published;
            self.pipeline.finish(block.index);
            self.requests_unauthorized += unauthorized_count as u64;
            self.read_service.on_writes(&writes);
            if has_requests {
                self.strikes.answered = block.index;
            }
            if let Some(mut result) = result {
                let now = io.now();
                result.timing = self.entry_timer.timing(result.index, now);
                if let Some(entry) = self.times_of(result.index, || rule_times, now) {
                    self.holdups.count(entry, self.received(), now);
                }
                // A flood of results that the other resolver gave long ago would hold up its new ones.
                let is_stale = self.block_fetcher.is_far_behind(result.index, now);
                self.gateway_service.push_result(result, self.is_current() && !is_stale);
            }
            self.block_buffer.push_sized(size_bytes, block);
        }
    }

    /// What the requests of an entry took, if that may have held anybody up. It has not if another node was done sooner.
    fn times_of(
        &self,
        index: LogIndex,
        requests: impl FnOnce() -> Vec<(BrokerId, Duration)>,
        now: Time,
    ) -> Option<EntryTimes> {
        let since =
            self.entry_timer.arrived_at(index).filter(|&since| now > since + timing::QUEUE_DEADLINE)?;
        if !self.is_current() || self.block_fetcher.furthest(now) >= Some(index) {
            return None;
        }
        Some(EntryTimes {
            index,
            since,
            requests: requests(),
            is_finished: index <= self.pipeline.finished(),
        })
    }

    /// Counts the entry that is under way, so that a broker is named while it holds up the log, and not only afterwards.
    fn review_holdups(&mut self, now: Time) -> Vec<Holdup> {
        let executors = self.dispatcher.executor_pool().usable();
        if let Some(NumberedEntry { index, command, admitted: Admitted::Bundle(dispositions, _), .. }) =
            self.pipeline.front().filter(|_| self.pipeline.finished() == self.pipeline.released())
            && let Some(mut press) = self.publisher.press()
        {
            press.usage.take_in(self.validator.usage.take());
            let times = dispositions.iter().map(|disposition| match *disposition {
                Disposition::Sequenced { first, count } => press.usage.time_so_far(first, count, executors),
                _ => Duration::ZERO,
            });
            if let Some(entry) = self.times_of(*index, || rule_times(command, times), now) {
                self.holdups.count(entry, self.received(), now);
            }
        }
        self.holdups.current(now)
    }

    /// Does all that need not be done in every turn, and tells the other nodes how far this one has come.
    fn on_heartbeat_timer(&mut self, io: &mut dyn Io) {
        let now = io.now();
        self.dispatcher.executor_pool().review(io);
        self.strikes.debts.review(now);
        self.block_buffer.trim(
            self.block_fetcher.archives(now).map(|(_, status)| status),
            self.archive_watch.is_helped,
            self.settings.block_buffer_bytes,
        );
        self.validator.engine.prepare_rules(self.pipeline.book.catalog());
        self.review_readiness(now);
        let (finished, executed) = (self.pipeline.finished(), self.pipeline.shown());
        self.send_heartbeat(Heartbeat { finished, executed, buffered_after: self.block_buffer.after() }, io);
        if self.is_current() && self.timers.progress.due(now) {
            self.announce_progress(io);
        }
        if self.catch_up.review(now, |&committed| self.pipeline.finished() >= committed) {
            let is_current = self.catch_up.is_current();
            tracing::info!(is_current, "whether it keeps up with the log has changed");
        }
        let archives: Vec<_> = self.block_fetcher.archives(now).collect();
        let in_peer = self.block_fetcher.peers(now).map(|(_, peer)| peer.buffered_after).min();
        if let Some(archive) = self.archive_watch.review(&archives, self.block_buffer.after(), in_peer, now) {
            self.reload(archive, "the archives lack blocks that only executing again can make", now);
        }
    }

    /// One that loads a checkpoint will make every block after it, and says so by starting from nothing.
    pub(crate) fn announce_loading(&mut self, io: &mut dyn Io) -> Time {
        if self.timers.heartbeat.due(io.now()) {
            self.send_heartbeat(Heartbeat::default(), io);
        }
        self.timers.heartbeat.next()
    }

    fn send_heartbeat(&self, heartbeat: Heartbeat, io: &mut dyn Io) {
        let others = self.topology.of(Role::Resolver).filter(|&other| other != self.id);
        io.send_each(others, SpeculationMessage::Heartbeat(heartbeat));
    }

    pub(crate) fn announce_progress(&mut self, io: &mut dyn Io) {
        let now = io.now();
        self.strikes.announce_suspensions(self.topology.of(Role::Gateway), now, io);
        let holdups = self.review_holdups(now);
        let registry = self.pipeline.registry();
        let progress = Progress {
            holdups,
            sequenced: self.pipeline.last_of(self.strikes.roster.stood).max(self.pipeline.shown()),
            executed: self.pipeline.shown(),
            index: self.pipeline.finished(),
            key_time: registry.key_time(),
            keys_version: registry.keys_version(),
            revocation_count: registry.revocation_count(),
            closures: Vec::new(),
            rules_digest: self.pipeline.book.catalog().rules_digest(),
            halted: registry.halted(),
            feature_level: self.pipeline.book.feature_level(),
            hottest: self.validator.hottest.accounts.clone(),
            backlog_bytes: self.backlog.bytes,
        };
        drop(registry);
        let is_raised = progress.feature_level > FeatureLevel::FIRST;
        io.send_each(self.topology.of(Role::Gateway), ResultMessage::Progress(progress.clone()));
        // The others need to hear of it only if they may have to stop, or clerks to begin.
        if progress.halted.is_some() || is_raised {
            io.send_each(self.topology.of(Role::Poster), ResultMessage::Progress(progress.clone()));
        }
        if is_raised {
            let others = self.topology.of(Role::Archive).chain(self.topology.of(Role::Clerk));
            io.send_each(others, ResultMessage::Progress(progress));
        } else {
            // An archive that spools cannot tell from its own files how long the backlog is.
            let spooling = self.block_fetcher.archives(now).filter(|(_, it)| it.spooled.is_some());
            io.send_each(spooling.map(|(archive, _)| archive), ResultMessage::Progress(progress));
        }
    }

    fn review_readiness(&mut self, now: Time) {
        let received = self.received();
        // A checkpoint that the log has not reached may be of another history.
        if self.subscription.committed(now).is_some_and(|head| head < self.block_buffer.after()) {
            return;
        }
        let Readiness::CatchingUp(goal) = &mut self.readiness else { return };
        match *goal {
            Some((end, began)) if now < began + CATCH_UP_TIME_MAX && self.pipeline.finished() >= end => {
                tracing::info!(finished = end.0, "caught up: answering gateways");
                self.readiness = Readiness::Current;
            }
            Some((_, began)) if now < began + CATCH_UP_TIME_MAX => {}
            _ => {
                let end = self.block_fetcher.furthest(now).max(self.subscription.committed(now));
                *goal = end.map(|end| (end.max(received), now));
            }
        }
    }
}

#[cfg(test)]
mod tests;
