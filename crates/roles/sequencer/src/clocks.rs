//! The time with which the leader stamps a bundle.
//!
//! The log's time never decreases, so one stamp from the far future would be the time of every later entry. Three rules
//! guard against that. A sequencer believes a jump ahead of its own clock only once the jump has lasted. One that
//! started during a jump is held to the time of any that saw it. And a stamp is within about a second of a time that a
//! majority of the sequencers believe, which covers a clock that stays wrong.

use std::{collections::BTreeMap, time::Duration};

use keelhaul_protocol::{
    Io, NodeId, Role, Time, Timestamp, Topology,
    log::{ClockReading, LogMessage},
    timing::{Periodic, log_limited},
};

/// How often a sequencer tells the others what its clock shows.
const PERIOD: Duration = Duration::from_millis(200);
/// Leaves room for a few lost messages, and for clocks that differ a little. A larger step of a clock is a jump.
const TOLERANCE_MS: u64 = 5 * PERIOD.as_millis() as u64;
/// A jump that lasts this long is a correction.
const JUMP_TIME_MAX: Duration = Duration::from_secs(30);

/// This machine's time of day, without its short jumps ahead. They show against the node's own clock, which only runs.
#[derive(Default)]
struct SteadyClock {
    /// The time of day at which the node's own clock began, as far as is believed.
    began: Option<u64>,
    /// What the machine says instead, and since when it has.
    jump: Option<(u64, Time)>,
}

impl SteadyClock {
    fn read(&mut self, io: &dyn Io) -> ClockReading {
        let (shown, now) = (io.wall_clock(), io.now());
        let uptime_ms = now.as_millis() as u64;
        let said = shown.0.saturating_sub(uptime_ms);
        let began = self.began.get_or_insert(said);
        self.jump.take_if(|(began, _)| began.abs_diff(said) > TOLERANCE_MS);
        if began.abs_diff(said) <= TOLERANCE_MS {
            *began = said;
        } else if let Some((_, since)) = self.jump {
            if now >= since + JUMP_TIME_MAX {
                tracing::warn!(%shown, "the jump of this machine's clock has lasted: believing it");
                (*began, self.jump) = (said, None);
            }
        } else {
            tracing::warn!(%shown, "this machine's clock has jumped: waiting to see whether that lasts");
            self.jump = Some((said, now));
        }
        // A time that is too early does no lasting harm.
        let time = shown.min(Timestamp(*began + uptime_ms));
        ClockReading {
            time,
            uptime: now,
            jump_age: self.jump.filter(|_| time < shown).map(|(_, since)| now - since),
        }
    }
}

#[derive(smart_default::SmartDefault)]
pub struct Clocks {
    own: SteadyClock,
    peers: Vec<NodeId>,
    /// What each peer last said, and when.
    readings: BTreeMap<NodeId, (ClockReading, Time)>,
    #[default(Periodic::new(PERIOD))]
    timer: Periodic,
}

impl Clocks {
    pub fn new(id: NodeId, topology: &Topology) -> Self {
        Self { peers: topology.of(Role::Sequencer).filter(|&peer| peer != id).collect(), ..Self::default() }
    }

    /// Tells the peers the time if that is due. A new leader may have just started, and must not be kept waiting.
    pub fn announce(&mut self, is_new_leader: bool, io: &mut dyn Io) {
        if self.timer.due(io.now()) || is_new_leader {
            let reading = self.own.read(io);
            self.peers.iter().for_each(|&peer| io.send(peer, LogMessage::Clock(reading).into()));
        }
    }

    /// A peer that has started since a jump must hear of that before it can be elected.
    pub fn hear(&mut self, peer: NodeId, reading: ClockReading, io: &mut dyn Io) {
        self.readings.insert(peer, (reading, io.now()));
        let own = self.own.read(io);
        if own.jump_age.is_some() && reading.jump_age.is_none() {
            io.send(peer, LogMessage::Clock(own).into());
        }
    }

    /// The time for a bundle, once enough peers have been heard.
    pub fn stamp(&mut self, io: &dyn Io) -> Option<Timestamp> {
        let (own, now) = (self.own.read(io), io.now());
        let all =
            || self.readings.values().map(|&(it, heard_at)| (it, now - heard_at)).chain([(own, Time::ZERO)]);
        let believe = |(reading, age): (ClockReading, Duration)| {
            // A jump is noticed only at the next reading.
            let has_missed =
                |jump_age| jump_age < JUMP_TIME_MAX && reading.uptime + age < jump_age + 2 * PERIOD;
            let witnesses =
                all().filter(|&(it, age)| it.jump_age.is_some_and(|jump_age| has_missed(jump_age + age)));
            witnesses
                .map(|(it, age)| Timestamp(it.time.0 + age.as_millis() as u64))
                .fold(reading.time, Ord::min)
        };
        let mut ranked: Vec<_> = all().map(believe).collect();
        let own = ranked.pop()?;
        ranked.sort_unstable_by(|one, other| other.cmp(one));
        let Some(enough) = self.peers.len().checked_sub(1).map(|others| others / 2) else { return Some(own) };
        // A majority has reached the first of these if this sequencer has, and the second whether it has or not.
        let latest = Timestamp(ranked.get(enough)?.0.saturating_add(TOLERANCE_MS));
        let earliest = ranked.get(enough + 1).copied().unwrap_or_default();
        let stamp = own.clamp(earliest, latest);
        if own.0.abs_diff(stamp.0) > TOLERANCE_MS {
            log_limited!(warn, %own, %stamp, "this clock differs from the other sequencers': using theirs");
        }
        Some(stamp)
    }
}
