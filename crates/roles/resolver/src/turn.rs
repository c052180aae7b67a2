//! One turn of a resolver's loop.

use std::time::Duration;

use keelhaul_protocol::{
    Io, Message, Role, Time,
    archive::ArchiveMessage,
    log::LogIndex,
    results::{Progress, ResultMessage},
    speculation::{Heartbeat, SpeculationMessage},
    timing::Periodic,
};

use super::{Resolver, failover::LAG_MAX, state_loader::StateLoader};

/// Messages wait this long at most, or for one rule. Every turn costs a system call for each busy link.
const WORK_SLICE: Duration = Duration::from_millis(2);
/// Transactions between two looks at the clock.
const STEP_TRANSACTIONS: u64 = 64;
const BEAT_PERIOD: Duration = Duration::from_millis(15);
const PROGRESS_PERIOD: Duration = Duration::from_millis(50);
const OFFER_PERIOD: Duration = Duration::from_millis(100);
/// A resolver is current once it reaches within this time what was the end of the log.
const CATCH_UP_LAP: Duration = Duration::from_millis(500);

pub(crate) enum Readiness {
    Loading(Box<StateLoader>),
    /// It serves no gateway yet. With the entry that it is making for, and since when.
    CatchingUp(Option<(LogIndex, Time)>),
    Current,
}

pub(crate) struct Rhythm {
    beat: Periodic,
    progress: Periodic,
    offer: Periodic,
}

impl Rhythm {
    pub fn new() -> Self {
        Self {
            beat: Periodic::new(BEAT_PERIOD),
            progress: Periodic::new(PROGRESS_PERIOD),
            offer: Periodic::new(OFFER_PERIOD),
        }
    }
}

impl Resolver {
    pub(crate) fn turn(&mut self, io: &mut dyn Io) -> Time {
        let now = io.now();
        // One that went on duty after an absence may lack entries that the sequencers have pruned. And if
        // it is far behind, copying is much quicker than executing.
        let reach = self.pipeline.taken().min(LogIndex(self.pipeline.finished().0 + LAG_MAX));
        let is_overtaken = self.block_fetcher.archives(now).any(|(_, held)| held.stored.index > reach);
        let copying_archive = (self.failover.term().is_none() || is_overtaken)
            && self.block_fetcher.poll(self.failover.lead(now), &self.pipeline, io);
        if self.is_current() || !copying_archive {
            self.follower.poll(&self.pipeline, io);
            self.failover.review(self.dispatcher.executor_pool.heard(now), now);
        }
        let mut wake = Time::MAX;
        // Blocks that are at hand would overtake any chunk, which would then be cut and sent all over again.
        if self.failover.term().is_some() && self.pipeline.made_through() == self.pipeline.finished() {
            wake = self.dispatcher.poll(&mut self.pipeline, &mut self.validator, io);
            io.flush();
        }
        if self.work(now + WORK_SLICE, io) {
            wake = now;
        }
        let worked_until = io.now();
        self.dispatcher.pressure.note(now, worked_until, worked_until >= now + WORK_SLICE);
        if self.is_current() {
            wake = wake.min(self.gateway_service.serve(&self.pipeline, io));
        }
        wake = wake.min(self.block_buffer.serve(io));
        if self.rhythm.beat.due(now) {
            self.beat(io);
        }
        wake = if self.failover.merit.is_auditioning(now) { now } else { wake.min(self.rhythm.beat.next()) };
        self.failover.merit.note_turn(self.pipeline.taken(), self.validator.cost_run, wake, io.now());
        wake
    }

    /// Finishes entries until `deadline`. True if it got anything done.
    fn work(&mut self, deadline: Time, io: &mut dyn Io) -> bool {
        let mut worked = false;
        while !self.block_buffer.is_full() && (!worked || io.now() < deadline) {
            if let Some((block, answer)) = self.pipeline.finish() {
                self.block_buffer.push(block);
                if let Some(answer) = answer {
                    self.gateway_service.file(answer, self.is_current());
                }
            } else {
                let Some(_) = self.failover.term() else { break };
                let through = self.dispatcher.release(self.pipeline.executed(), &mut self.validator);
                if !self.pipeline.execute(through, STEP_TRANSACTIONS, &mut self.validator) {
                    break;
                }
            }
            worked = true;
        }
        worked
    }

    fn beat(&mut self, io: &mut dyn Io) {
        let now = io.now();
        self.dispatcher.executor_pool.review(now);
        self.block_buffer.trim(
            self.block_fetcher.archives(now).map(|(_, holding)| holding.durable),
            self.settings.shelf_bytes,
        );
        self.review_readiness(now);
        if self.failover.term().is_some() {
            self.dispatcher.executor_pool.rehome_orphans(io);
        }
        for other in self.topology.of(Role::Resolver).filter(|&other| other != self.id) {
            let beat = Heartbeat {
                term: self.failover.term(),
                taken: self.pipeline.taken(),
                finished: self.pipeline.finished(),
                executed: self.pipeline.executed(),
                shelved_after: self.block_buffer.after(),
                executors: self.dispatcher.executor_pool.heard(now) as u16,
                absence: self.failover.merit.absence(),
                your_lateness: self.failover.merit.lateness_of(other),
            };
            io.send(other, SpeculationMessage::Heartbeat(beat).into());
        }
        if self.is_current() && self.rhythm.progress.due(now) {
            let progress = Progress {
                sequenced: self.pipeline.sequenced(),
                executed: self.pipeline.executed(),
                index: self.pipeline.finished(),
                keys_version: self.pipeline.registry.keys_version(),
                halted: self.pipeline.registry.halted(),
                hottest: self.failover.term().map_or(Vec::new(), |_| self.validator.hottest.accounts.clone()),
            };
            let (halted, progress) = (progress.halted.is_some(), ResultMessage::Progress(progress).into());
            self.tell(Role::Gateway, &progress, io);
            if halted {
                self.tell(Role::Poster, &progress, io);
            }
        }
        if self.rhythm.offer.due(now) {
            self.offer_blocks(io);
        }
        if self.catch_up.review(now, |&committed| self.pipeline.finished() >= committed) {
            let is_current = self.catch_up.is_current();
            tracing::info!(is_current, "whether it keeps up with the log has changed");
        }
        let archives: Vec<_> = self.block_fetcher.archives(now).collect();
        if let Some(archive) = self.archive_watch.review(&archives, self.block_buffer.after(), now) {
            self.reload(archive, "the archives lack blocks that only executing again can make", now);
        }
    }

    /// Spares the resolver on duty three copies of every block.
    fn offer_blocks(&self, io: &mut dyn Io) {
        let (now, finished) = (io.now(), self.pipeline.finished());
        if self.failover.lead(now).is_some_and(|lead| lead.beat.finished.0 <= finished.0 + LAG_MAX) {
            let within_reach = self
                .block_fetcher
                .archives(now)
                .filter(|(_, held)| held.stored.index >= self.block_buffer.after());
            within_reach.for_each(|(archive, _)| io.send(archive, ArchiveMessage::Offer.into()));
        }
    }

    fn tell(&self, role: Role, message: &Message, io: &mut dyn Io) {
        self.topology.of(role).for_each(|node| io.send(node, message.clone()));
    }

    fn review_readiness(&mut self, now: Time) {
        let Readiness::CatchingUp(lap) = &mut self.readiness else { return };
        match *lap {
            Some((end, began)) if now < began + CATCH_UP_LAP && self.pipeline.finished() >= end => {
                self.readiness = Readiness::Current;
            }
            Some((_, began)) if now < began + CATCH_UP_LAP => {}
            _ => {
                let stored = self.block_fetcher.archives(now).map(|(_, holding)| holding.stored.index);
                let lead = self.failover.lead(now).map(|lead| lead.beat.finished);
                let end = stored.chain(lead).chain(self.follower.committed(now)).max();
                *lap = end.map(|end| (end.max(self.pipeline.taken()), now));
            }
        }
    }
}
