//! Striking requests whose rules are holding up the log. The crate's README describes the design.
//!
//! The `debts` say whom to suspect, and the `roster` says what is safe. This module only chooses when to object and
//! which ruling to propose, so a mistake here costs time, and never a right answer.

mod debts;
mod roster;
mod slow_calls;
#[cfg(test)]
mod tests;

use std::{collections::BTreeMap, time::Duration};

use keelhaul_clearing::{Movement, RuleId, View};
use keelhaul_protocol::{
    Io, NodeId, Report, Role, Time,
    log::{
        LogIndex, LogMessage, Request,
        rulings::{Life, Objection, Place, Ruling, Suspect},
    },
    results::ResultMessage,
    timing::{RESOLVER_HEARTBEAT_PERIOD, RESOLVER_PEER_TIMEOUT, log_limited},
};

use self::{debts::Debts, roster::Roster};
use crate::Resolver;

/// A resolver that has not kept up for this long loses its seat.
const SILENCE_MAX: Duration = Duration::from_secs(1);
/// How long a resolver stands still for the other to object too. That one hears nothing during a slow call, which can
/// take a second on a busy machine.
const PATIENCE: Duration = Duration::from_secs(3);
/// One that is excused and comes straight back is only cut off from this one, and is not excused again for this long.
const EXCUSE_GAP: Duration = Duration::from_secs(10);
/// How often the log is told what has been answered. A reader without a seat, such as `recover`, reads ahead to that.
const STAND_PERIOD: Duration = Duration::from_millis(250);
/// A struck broker counts as having held up the log for so many times the limit on debts, which by default makes 1 s.
const HOLDUP_FACTOR: u32 = 4;
/// A struck rule is suspended for so many times that limit, which by default makes 10 minutes.
const SUSPENSION_FACTOR: u32 = 2_400;

/// The nonce of a life that has yet to need one.
const UNNAMED: u64 = 0;

pub(crate) struct Strikes {
    pub roster: Roster,
    pub debts: Debts,
    /// The last finished entry that has requests.
    pub answered: LogIndex,
    /// Until when each other resolver counts as keeping up.
    present_until: BTreeMap<NodeId, Time>,
    suspected_at: Option<Time>,
    /// Whether it has heard the other load its state, since it last had a seat itself. Neither then waits for the other.
    is_peer_new: bool,
    /// While it has no seat: the entry that is to be finished before it next asks for one, and since when it has waited for a ruling.
    joining: Option<(Option<LogIndex>, Time)>,
    ruled_at: Time,
    /// When an objection or a proposal may next be sent.
    send_at: Time,
    suspended_until: BTreeMap<RuleId, Time>,
    objection_count: u64,
    strike_count: u64,
    struck_count: u64,
}

impl Strikes {
    pub fn new(resolver: NodeId, limit: Duration) -> Self {
        Self {
            roster: Roster::new(Life { resolver, nonce: UNNAMED }, LogIndex(0)),
            debts: Debts::new(limit),
            answered: LogIndex(0),
            present_until: BTreeMap::new(),
            suspected_at: None,
            is_peer_new: false,
            joining: None,
            ruled_at: Time::ZERO,
            send_at: Time::ZERO,
            suspended_until: BTreeMap::new(),
            objection_count: 0,
            strike_count: 0,
            struck_count: 0,
        }
    }

    /// A state that was just loaded may be older than what this process has shown, so it must not keep its seat.
    pub fn begin_life(&mut self, finished: LogIndex, limit: Duration) {
        self.roster = Roster::new(Life { nonce: UNNAMED, ..self.roster.own }, finished);
        (self.debts, self.answered) = (Debts::new(limit), finished);
    }

    /// One that is loading or far behind could not object in time, and so is as good as silent.
    pub fn on_heartbeat(&mut self, from: NodeId, finished: LogIndex, now: Time) {
        self.is_peer_new |= finished == LogIndex(0);
        if finished >= self.roster.stood {
            self.present_until.insert(from, now + SILENCE_MAX);
        }
    }

    pub fn on_objection(&mut self, objection: Objection, now: Time) {
        if self.roster.objection_of(objection.life).is_none() {
            self.send_at = now;
        }
        self.debts.doubted.extend(objection.suspects.iter().map(|&suspect| (suspect, now + PATIENCE)));
        self.roster.hear(objection, now);
    }

    pub fn announce_suspensions(
        &mut self,
        gateways: impl Iterator<Item = NodeId>,
        now: Time,
        io: &mut dyn Io,
    ) {
        self.suspended_until.retain(|_, until| now < *until);
        if !self.suspended_until.is_empty() {
            let rules = self.suspended_until.iter().map(|(&rule, &until)| (rule, until - now));
            io.send_each(gateways, ResultMessage::SuspendedRules(rules.collect()));
        }
    }

    /// It heard nobody during a long step or a pause, which must not cost the others their seats and let slow calls stand.
    pub fn on_own_absence(&mut self, now: Time) {
        self.present_until.values_mut().for_each(|until| *until = (*until).max(now + SILENCE_MAX / 4));
    }

    fn is_present(&self, life: Life, now: Time) -> bool {
        self.present_until.get(&life.resolver).is_some_and(|&until| now < until)
    }

    fn has_stopped(&self, life: Life, now: Time, io: &dyn Io) -> bool {
        io.has_stopped(life.resolver) && !self.is_present(life, now + SILENCE_MAX - RESOLVER_PEER_TIMEOUT)
    }

    /// To object is to stand still, so unless the others object too, it is done ever more seldom. One that comes
    /// back objects by itself, and is then joined at once.
    fn is_worth_objecting(&mut self, now: Time, io: &dyn Io) -> bool {
        if self.debts.suspects.is_empty() || !self.roster.is_seated() {
            self.suspected_at = None;
            return false;
        }
        let waited = now - *self.suspected_at.get_or_insert(now);
        let is_turn = (waited.as_secs() / PATIENCE.as_secs() + 2).is_power_of_two();
        self.roster.others().all(|life| {
            self.roster.objection_of(life).is_some_and(|&(_, heard_at)| now < heard_at + PATIENCE)
                || (is_turn && !self.has_stopped(life, now, io))
        })
    }

    /// The roster as it should be, if it is otherwise. A new one lets all that waits stand, so while any calls are slow,
    /// a silent resolver keeps its seat in the hope that it will object.
    fn new_roster(&self, finished: LogIndex, now: Time, io: &dyn Io) -> Option<Ruling> {
        let is_calm = self.debts.suspects.is_empty()
            && self.debts.doubted.is_empty()
            && self.debts.troubled_at.is_none_or(|at| now > at + PATIENCE);
        let stays =
            |&life: &Life| !self.has_stopped(life, now, io) && (self.is_present(life, now) || !is_calm);
        let is_due = match self.roster.is_seated() {
            true => !self.roster.others().all(|life| stays(&life)),
            false => finished >= self.roster.stood,
        };
        let others = self.roster.others().filter(|life| !self.roster.is_seated() || stays(life));
        is_due.then(|| Ruling::Roster(others.chain([self.roster.own]).collect()))
    }

    pub fn report(&self, report: Report) -> Report {
        report
            .gauge(
                "on_roster",
                "Whether it may answer an entry as soon as that is committed.",
                self.roster.is_seated(),
            )
            .counter(
                "objections_total",
                "Times that it stopped for slow calls to rules.",
                self.objection_count,
            )
            .counter(
                "strikes_total",
                "Times that the log struck requests for their slow rules.",
                self.strike_count,
            )
            .counter("requests_struck_total", "The requests that were struck.", self.struck_count)
    }
}

impl Resolver {
    /// Obeys the rulings that the pipeline has taken in, and the strikes that blocks have shown.
    pub(crate) fn obey_rulings(&mut self, io: &mut dyn Io) {
        // A strike drains the intake, which may bring more.
        loop {
            self.take_copied();
            let Some((index, ruling)) = self.pipeline.rulings.pop_front() else { return };
            let strikes = &mut self.strikes;
            let now = io.now();
            if let Ruling::Roster(lives) = &ruling {
                for life in
                    strikes.roster.others().filter(|old| lives.iter().all(|it| it.resolver != old.resolver))
                {
                    strikes.present_until.insert(life.resolver, now + EXCUSE_GAP);
                }
                lives.iter().for_each(|life| {
                    _ = strikes.present_until.entry(life.resolver).or_insert(now + SILENCE_MAX)
                });
                log_limited!(info, index = index.0, ?lives, "the resolvers' roster has changed");
            }
            strikes.roster.obey(index, &ruling);
            (strikes.ruled_at, strikes.send_at, strikes.joining) = (now, now, None);
            if let Ruling::Strike(places, suspects) = ruling {
                self.strike(places.iter().copied());
                self.strikes.debts.acquit();
                self.strikes.suspected_at = None;
                // One that is catching up may be reading of something that was over long ago.
                if self.is_current() {
                    let requests = places.len();
                    tracing::warn!(
                        requests,
                        ?suspects,
                        "struck requests whose calls to rules held up the log"
                    );
                    self.strikes.strike_count += 1;
                    self.strikes.struck_count += requests as u64;
                    // More of their requests may have been on their way to the log.
                    self.strikes.debts.doubted.extend(suspects.iter().map(|&it| (it, now + PATIENCE)));
                    self.restrain(&suspects, now, io);
                }
            }
        }
    }

    /// Takes requests out of the pipeline, and forgets all that went by the old numbers.
    pub(crate) fn strike(&mut self, places: impl IntoIterator<Item = Place>) {
        self.publisher.settle(0);
        let keys = self.intake.drain(&mut self.pipeline);
        let past = || self.publisher.press().expect("it is settled").registry();
        let is_renumbered = self.pipeline.strike(places, &keys, past, &mut self.validator.engine);
        drop(keys);
        if is_renumbered {
            self.dispatcher.forget();
            self.validator.forget();
            self.read_service.forget_held();
        }
        self.hide_begun_request();
    }

    /// Notes which executed transactions could still be undone.
    pub(crate) fn hide_begun_request(&mut self) {
        let revocable = self.pipeline.begun().filter(|begun| {
            begun.place.index > self.strikes.roster.stood && self.validator.engine.can_undo_from(begun.first)
        });
        self.pipeline.hidden = revocable.map_or(0, |begun| self.pipeline.executed().0 + 1 - begun.first.0);
    }

    /// Has the gateways hold back those whose calls keep being slow. That undoes nothing, and so needs no ruling.
    pub(crate) fn restrain_slow_calls(&mut self, now: Time, io: &mut dyn Io) {
        let suspects = self.strikes.debts.take_offenders();
        if !suspects.is_empty() && self.is_current() {
            log_limited!(warn, ?suspects, "slow calls to rules keep holding up the log");
            self.restrain(&suspects, now, io);
        }
    }

    fn restrain(&mut self, suspects: &[Suspect], now: Time, io: &mut dyn Io) {
        let (strikes, limit) = (&mut self.strikes, self.settings.strike_after());
        for &suspect in suspects {
            match suspect {
                Suspect::Broker(broker) => self.holdups.name(broker, limit * HOLDUP_FACTOR, now),
                Suspect::Rule(rule) => {
                    _ = strikes.suspended_until.insert(rule, now + limit * SUSPENSION_FACTOR)
                }
            }
        }
        self.announce_progress(io);
    }

    /// The suspects' requests that could be struck, from a place on.
    fn offending_from(&self, from: Place) -> impl Iterator<Item = Place> {
        let (state, suspects) = (&self.pipeline.book, &self.strikes.debts.suspects);
        let has_rules = suspects.iter().any(|suspect| matches!(suspect, Suspect::Rule(_)));
        let calls_suspect = move |request: &Request| {
            let mut is_found = false;
            let mut visit = |movement: &Movement| {
                is_found |= state
                    .asset(movement.asset())
                    .is_some_and(|it| suspects.contains(&Suspect::Rule(it.rule)));
            };
            let transactions = request.submission().into_iter().flat_map(|(_, packed)| packed.iter());
            transactions.for_each(|transaction| transaction.for_each_call(|key| state.row(key), &mut visit));
            is_found
        };
        let from = from.max(self.first_open());
        self.pipeline.requests_from(from).filter_map(move |(place, request)| {
            let is_suspect = suspects.contains(&Suspect::Broker(request.sender()?))
                || (has_rules && calls_suspect(request));
            (is_suspect && request.can_be_struck()).then_some(place)
        })
    }

    fn first_open(&self) -> Place {
        self.strikes.roster.first_open(self.pipeline.first_revocable(&self.validator.engine))
    }

    /// To join lets all that waits stand. So another resolver that may be alone on the roster is given time to strike, or to
    /// finish what is committed. A life that began at a checkpoint may not know the roster.
    fn delays_joining(&mut self, now: Time, io: &dyn Io) -> bool {
        self.strikes.is_peer_new &= !self.strikes.roster.is_seated();
        if self.strikes.roster.has_own_resolver() || self.strikes.is_peer_new {
            return false;
        }
        let committed = self.subscription.committed(now).filter(|_| now >= self.timers.listening_until);
        let committed = committed.map(|committed| committed.max(self.received()));
        let Strikes { joining, present_until, send_at, .. } = &mut self.strikes;
        let (end, since) = joining.get_or_insert((None, now));
        *end = end.or(committed);
        // A resolver says nothing during a slow step.
        let may_strike = |peer| {
            let until = present_until.get(&peer).copied().unwrap_or_default().max(*since + SILENCE_MAX);
            peer != self.id && now + SILENCE_MAX / 2 < until && !io.has_stopped(peer)
        };
        end.take_if(|end| *end <= self.pipeline.finished() && now >= *send_at).is_none()
            && now < *since + SILENCE_MAX
            && self.topology.of(Role::Resolver).any(may_strike)
    }

    /// Makes its promise if it has reason to object, and says whether it has. Any ruling ends a promise, so this must also
    /// come before the next step, which may be a very slow one.
    pub(crate) fn object_if_due(&mut self, now: Time, io: &dyn Io) -> bool {
        if self.pipeline.latest.is_before_switch {
            return false;
        }
        if !self.strikes.debts.suspects.is_empty() && self.offending_from(self.first_open()).next().is_none()
        {
            self.strikes.debts.acquit();
        }
        let objects = self.strikes.is_worth_objecting(now, io);
        if objects && self.strikes.roster.promise.is_none() {
            log_limited!(warn, suspects = ?self.strikes.debts.suspects, "objecting to slow calls to rules");
            (self.strikes.roster.promise, self.strikes.send_at) = (Some(self.first_open()), now);
            self.strikes.objection_count += 1;
        }
        objects
    }

    /// Objects, and proposes a ruling, if either is due. Both are repeated until a ruling comes.
    pub(crate) fn seek_ruling(&mut self, now: Time, io: &mut dyn Io) {
        assert!(self.pipeline.rulings.is_empty(), "it has obeyed all that it says it has seen");
        if self.pipeline.latest.is_before_switch {
            return;
        }
        if self.strikes.roster.own.nonce == UNNAMED {
            self.strikes.roster.own.nonce = io.random().max(1);
        }
        if self.delays_joining(now, io) {
            return;
        }
        let objects = self.object_if_due(now, io);
        if now < self.strikes.send_at {
            return;
        }
        self.strikes.send_at = now + RESOLVER_HEARTBEAT_PERIOD;
        let (Strikes { roster, debts, .. }, seen) = (&self.strikes, self.pipeline.taken());
        let (life, suspects) = (roster.own, debts.suspects.clone());
        let audience = roster.others().map(|life| life.resolver).chain(self.subscription.sequencers());
        if let Some(from) = roster.promise.filter(|_| objects) {
            io.send_each(audience, LogMessage::Objection(Objection { life, from, seen, suspects }));
        }
        if let Some((seen, ruling)) = self.due_ruling(objects, now, io) {
            io.send_each(self.subscription.sequencers(), LogMessage::ProposeRuling(seen, ruling));
        }
    }

    fn due_ruling(&self, objects: bool, now: Time, io: &dyn Io) -> Option<(LogIndex, Ruling)> {
        let (strikes, seen, finished) = (&self.strikes, self.pipeline.taken(), self.pipeline.finished());

        if objects {
            let (from, seen) = strikes.roster.agreement(seen)?;
            let places = Vec::from_iter(self.offending_from(from));
            return (!places.is_empty())
                .then(|| (seen, Ruling::Strike(places, strikes.debts.suspects.clone())));
        }
        // Any ruling frees it of its promise.
        let is_stand_due = strikes.roster.promise.is_some()
            || (strikes.answered > strikes.roster.stood && now >= strikes.ruled_at + STAND_PERIOD);
        let ruling =
            strikes.new_roster(finished, now, io).or(is_stand_due.then_some(Ruling::Stand(finished)))?;
        Some((seen, ruling))
    }
}
