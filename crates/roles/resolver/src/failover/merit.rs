//! Evidence that a spare would do better than a resolver that is slow, but steady.
//!
//! Late results are no evidence, as under overload they are late whoever makes them. So two things are
//! measured that a queue of work does not change, and both are measured on either resolver.
//!
//! *Lateness* is the time from taking in an entry to hearing that the other has it too. Both get the log from
//! one source, so that is the delay on the other's links, in and out, whatever the delay on one's own.
//!
//! *Absence* is time in which a resolver had work, but no core. One with little work is seldom absent, so a
//! spare proves itself in an *audition*, during which it never sleeps.

use std::{collections::BTreeMap, time::Duration};

use keelhaul_protocol::{NodeId, Time, log::LogIndex, speculation::Heartbeat};

/// Lateness includes the wait for the next beat, so a difference of less than this means nothing.
const LATENESS_MARGIN: Duration = Duration::from_millis(20);
/// The other must be the later this many times in a row, and for this long. A hiccup is neither.
const LATE_STREAK_MIN: (u64, Duration) = (3, Duration::from_millis(400));
/// A turn takes its slice of 2 ms, and its sockets about 1 ms more. All beyond this is absence.
const TURN_MAX: Duration = Duration::from_millis(4);
/// Half of what a core does, so that a long rule is not taken for absence.
const INSTRUCTIONS_PER_NS_MIN: u64 = 2;
/// Presence is counted over this time. A hiccup spoils one window, and an audition is the second.
const WINDOW: Duration = Duration::from_millis(150);
/// One that is present for less than this share of a window is short of a core.
const PRESENCE_MIN: f64 = 0.4;
/// An audition takes a core from a machine that may have none to spare.
const AUDITION_GAP: Duration = Duration::from_secs(1);

/// An entry that the other has yet to name, when it was taken in here, and this resolver's absence until then.
struct Probe {
    index: LogIndex,
    since: Time,
    absence: Duration,
}

#[derive(Default)]
struct Lateness {
    probe: Option<Probe>,
    probed: LogIndex,
    latest: Option<Duration>,
    streak: (u64, Duration),
}

struct Turn {
    ended: Time,
    next_due: Time,
    /// Of all rules that were run here until then.
    cost_run: u64,
}

/// Both resolvers' absences so far, at one moment.
#[derive(Clone, Copy)]
struct Tally {
    at: Time,
    own: Duration,
    other: Duration,
}

#[derive(Default)]
pub(crate) struct Merit {
    lateness: BTreeMap<NodeId, Lateness>,
    absence: Duration,
    last_turn: Option<Turn>,
    window: Option<Tally>,
    is_auditioning: bool,
    next_audition: Time,
}

impl Merit {
    /// Another resolver is on duty, whose absence is counted from here.
    pub fn begin_term(&mut self) {
        (self.window, self.is_auditioning) = (None, false);
    }

    pub fn absence(&self) -> Duration {
        self.absence
    }

    pub fn lateness_of(&self, other: NodeId) -> Option<Duration> {
        self.lateness.get(&other)?.latest
    }

    /// Notes that a turn has ended, having taken in entries through `taken`.
    pub fn note_turn(&mut self, taken: LogIndex, cost_run: u64, wake: Time, now: Time) {
        if let Some(last) = self.last_turn.replace(Turn { ended: now, next_due: wake.max(now), cost_run }) {
            let in_rules = Duration::from_nanos((cost_run - last.cost_run) / INSTRUCTIONS_PER_NS_MIN);
            let allowed = TURN_MAX.max(in_rules);
            // One that missed its alarm would have missed any message too, so all of that sleep counts.
            if now > last.next_due + allowed {
                self.absence += now - last.ended - allowed;
            }
        }
        for lateness in self.lateness.values_mut().filter(|it| it.probe.is_none() && taken > it.probed) {
            lateness.probe = Some(Probe { index: taken, since: now, absence: self.absence });
            lateness.probed = taken;
        }
    }

    pub fn is_auditioning(&self, now: Time) -> bool {
        self.is_auditioning && self.window.is_some_and(|began| now < began.at + WINDOW * 2)
    }

    /// Whether the other has been much the later for long enough, be it on duty or not.
    pub fn is_quicker(&mut self, other: NodeId, beat: &Heartbeat, now: Time) -> bool {
        let lateness = self.lateness.entry(other).or_default();
        if let Some(probe) = lateness.probe.take_if(|probe| beat.taken >= probe.index) {
            let took = now - probe.since;
            // One that is short of time finds the other's beats queued behind its blocks.
            let was_listening = self.absence - probe.absence < took / 4;
            let is_late = beat.your_lateness.is_some_and(|own| took > own * 3 / 2 + LATENESS_MARGIN);
            let (count, length) = lateness.streak;
            lateness.streak =
                if is_late && was_listening { (count + 1, length + took) } else { Default::default() };
            lateness.latest = Some(took);
        }
        lateness.streak.0 >= LATE_STREAK_MIN.0 && lateness.streak.1 >= LATE_STREAK_MIN.1
    }

    /// Whether an audition has just shown that this resolver gets twice as much of a core as the one on duty.
    pub fn is_more_present(&mut self, beat: &Heartbeat, now: Time) -> bool {
        let tally = Tally { at: now, own: self.absence, other: beat.absence };
        let began = *self.window.get_or_insert(tally);
        if now < began.at + WINDOW {
            return false;
        }
        self.window = Some(tally);
        let presence = |absence: Duration| 1.0 - absence.div_duration_f64(now - began.at).min(1.0);
        let (own, other) =
            (presence(tally.own - began.own), presence(tally.other.saturating_sub(began.other)));
        let is_starved = other < PRESENCE_MIN;
        let has_won = self.is_auditioning && is_starved && own > (other * 2.0).max(PRESENCE_MIN);
        self.is_auditioning = is_starved && now >= self.next_audition;
        if self.is_auditioning {
            self.next_audition = now + AUDITION_GAP;
        }
        has_won
    }
}
