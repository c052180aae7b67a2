//! The venue's time on a node that is no sequencer. Its own machine's time of day plays no part.
//!
//! Gateways issue keys and end them by it. Resolvers keep it only to pass it on, since a gateway that starts while no
//! majority of the sequencers is up can still serve reads.

use std::time::Duration;

use crate::{Io, NodeId, Time, Timestamp, log::LogMessage};

/// How often it asks for the time, and how often while it knows none.
const PERIOD: Duration = Duration::from_millis(200);
const HASTY_PERIOD: Duration = Duration::from_millis(20);
/// An answer that took longer says too little of the present. A time that is earlier by less has only been delayed.
const DELAY_MAX: Duration = Duration::from_secs(1);

/// Runs on from the last answer. Each `Time` here is an [uptime](Io::uptime), so a suspension does not stop it.
#[derive(Debug, Default)]
pub struct VenueClock {
    /// A time of the venue's, and when it was heard.
    heard: Option<(Timestamp, Time)>,
    /// Whether a majority of the sequencers had borne that out.
    is_borne_out: bool,
    asked_at: Option<Time>,
}

impl VenueClock {
    /// It is not known until another node has told it, since nothing on a disk says how long a stop has lasted.
    pub fn at(&self, uptime: Time) -> Option<Timestamp> {
        let (time, heard_at) = self.heard?;
        Some(Timestamp(time.0.saturating_add(uptime.saturating_sub(heard_at).as_millis() as u64)))
    }

    /// Whether it runs on from a time that a majority of the sequencers had borne out.
    pub fn is_borne_out(&self) -> bool {
        self.is_borne_out
    }

    /// Asks these nodes, if that is due.
    pub fn ask(&mut self, nodes: impl Iterator<Item = NodeId>, io: &mut dyn Io) {
        let (now, period) = (io.uptime(), if self.heard.is_some() { PERIOD } else { HASTY_PERIOD });
        if self.asked_at.is_none_or(|asked_at| now >= asked_at + period) {
            self.asked_at = Some(now);
            io.send_each(nodes, LogMessage::AskTime(now));
        }
    }

    /// Takes an answer. One node's word counts only until a majority's has come, and then the latest wins, so that no
    /// key outlives its time.
    pub fn hear(&mut self, asked_at: Time, time: Timestamp, is_borne_out: bool, uptime: Time) {
        if !(asked_at..asked_at.saturating_add(DELAY_MAX)).contains(&uptime) {
            return;
        }
        let is_news = match (self.at(uptime), self.is_borne_out, is_borne_out) {
            (None, ..) | (_, false, true) => true,
            (_, true, false) => false,
            (Some(known), false, false) => time > known,
            (Some(known), true, true) => time > known || known.0 - time.0 >= DELAY_MAX.as_millis() as u64,
        };
        if is_news {
            (self.heard, self.is_borne_out) = (Some((time, uptime)), is_borne_out);
        }
    }
}

#[test]
fn one_nodes_word_counts_until_a_majoritys_comes_and_a_late_answer_never() {
    let (mut clock, now) = (VenueClock::default(), Duration::from_secs(5));
    clock.hear(Time::ZERO, Timestamp(1_000), true, now);
    assert_eq!(clock.at(now), None);
    let answers = [(20_000, false), (10_000, false), (30_000, false), (15_000, true), (40_000, false)];
    let times = answers.map(|(time, is_borne_out)| {
        clock.hear(now, Timestamp(time), is_borne_out, now);
        clock.at(now).unwrap().0
    });
    assert_eq!(times, [20_000, 20_000, 30_000, 15_000, 15_000]);
}
