//! The connection to one gateway, and whether it is worth using.
//!
//! A late request is the sign of nearly all trouble, and `hedging` deals with that. But a gateway that is always slow,
//! as in a distant site, makes no request unusually late. So a client that is in use pings each now and then.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use keelhaul_api_types::{Submission, Submissions, keelhaul_client::KeelhaulClient};
use keelhaul_clearing::Seq;
use prost::Message;
use smallvec::SmallVec;

use crate::{Failure, Results, channel::Channel, hedging};

/// A gateway is pinged this often, once its distance is known and it is in touch with the cluster.
const PING_PERIOD: Duration = Duration::from_secs(1);
/// A ping costs both ends as much as a request. So a client that has sent fewer than so many since the last waits this long.
const REQUESTS_PER_PING: u64 = 100;
const QUIET_PING_PERIOD: Duration = Duration::from_millis(2_500);
/// Any other gateway is pinged this often. A gateway that lets a ping wait as long is not used.
const PING_TIMEOUT: Duration = Duration::from_millis(100);
/// A gateway's distance is the median of so many pings' round trips, each with its own to the sequencers' leader.
const DISTANCES_KEPT: usize = 5;
/// One that is twice as far as the nearest, and this much more, is not used.
const DISTANCE_MARGIN: Duration = Duration::from_millis(3);
/// A message is closed at this size.
const MESSAGE_BYTES: usize = 256 << 10;
/// A submission counts as at least this much, which bounds how many a message has.
const SUBMISSION_BYTES_MIN: usize = 256;

pub type Rpc = KeelhaulClient<Channel>;

/// The answer to a ping.
pub struct Pong {
    pub connected: bool,
    pub log_round_trip: Duration,
    pub oldest_wait: Duration,
}

/// What the driver hears of a link.
pub enum Event {
    Opened,
    Heard {
        answers: Vec<(u64, Result<Results, Failure>)>,
        pong: Option<Pong>,
    },
    /// The session has ended, for this cause.
    Closed(String),
    /// No session could be opened, for this cause.
    Unreachable(String),
    /// The gateway does not know the client's key.
    Refused(Failure),
}

impl Event {
    pub fn last_confirmed(&self) -> Option<Seq> {
        let Self::Heard { answers, .. } = self else { return None };
        answers.iter().filter_map(|(_, results)| Some(results.as_ref().ok()?.last()?.0)).max()
    }
}

/// The driver's end of an open session.
#[derive(Default)]
pub struct Link {
    pub outbox: Vec<Submission>,
    /// A late queue wants to know how this gateway is doing.
    pub is_asked: bool,
    /// When the last ping was sent.
    pinged_at: Option<Instant>,
    /// How many requests the client had sent by then.
    pinged_after: u64,
    /// When its answer came, and the longest wait there as it would be felt here.
    answer: Option<(Instant, Duration)>,
    /// Whether it is in touch with the cluster. An election is too short to change that.
    is_connected: bool,
    /// Since when it has said that it is not.
    pub cut_off_since: Option<Instant>,
    distances: VecDeque<Duration>,
    distance: Option<Duration>,
}

/// The gateways that answer, are in touch with the cluster and are near it. If there is none, then those of which
/// nothing bad is known yet, or else any that is open.
pub fn usable(links: &[Option<Link>], now: Instant) -> SmallVec<[usize; 8]> {
    let open = || links.iter().enumerate().filter_map(|(place, link)| Some((place, link.as_ref()?)));
    let sound = || open().filter(|(_, link)| link.is_connected && !link.is_silent(PING_TIMEOUT, now));
    let distance_max =
        sound().filter_map(|(_, link)| link.distance).min().map(|nearest| 2 * nearest + DISTANCE_MARGIN);
    let near: SmallVec<_> =
        sound().filter(|(_, link)| link.distance <= distance_max).map(|(place, _)| place).collect();
    if !near.is_empty() {
        return near;
    }
    let untried =
        open().filter(|(_, link)| link.cut_off_since.is_none() && !link.is_silent(PING_TIMEOUT, now));
    let untried: SmallVec<_> = untried.map(|(place, _)| place).collect();
    if untried.is_empty() { open().map(|(place, _)| place).collect() } else { untried }
}

/// The first gateway after this one that is not known to be cut off.
pub fn next_in_touch(links: &[Option<Link>], after: usize) -> Option<usize> {
    let is_in_touch = |&place: &usize| links[place].as_ref().is_some_and(|link| link.cut_off_since.is_none());
    (after + 1..links.len()).chain(0..after).find(is_in_touch)
}

impl Link {
    /// It is not used until it next answers a ping well.
    pub fn note_cut_off(&mut self, now: Instant) {
        (self.is_connected, self.cut_off_since) = (false, self.cut_off_since.or(Some(now)));
    }

    pub fn hear(&mut self, Pong { connected, log_round_trip, oldest_wait }: Pong, now: Instant) {
        let Some(round_trip) = self.pinged_at.map(|pinged_at| now - pinged_at) else { return };
        self.cut_off_since = (!connected).then(|| self.cut_off_since.unwrap_or(now));
        self.is_connected =
            self.cut_off_since.is_none_or(|since| self.is_connected && now < since + PING_TIMEOUT);
        self.answer = Some((now, round_trip + oldest_wait.max(log_round_trip)));
        self.distances.truncate(DISTANCES_KEPT - 1);
        self.distances.push_front(round_trip + log_round_trip);
        let mut sorted = Vec::from(self.distances.clone());
        sorted.sort_unstable();
        // One ping alone may have met a hiccup.
        self.distance = (sorted.len() > 1).then(|| sorted[(sorted.len() - 1) / 2]);
    }

    /// Whether it has let a ping wait this long.
    pub fn is_silent(&self, timeout: Duration, now: Instant) -> bool {
        self.answer.is_none() && self.pinged_at.is_some_and(|pinged_at| now >= pinged_at + timeout)
    }

    /// Whether it has been silent, or out of touch with the cluster, for longer than an election takes.
    pub fn has_failed(&self, now: Instant) -> bool {
        self.is_silent(PING_TIMEOUT, now)
            || self.cut_off_since.is_some_and(|since| now >= since + PING_TIMEOUT)
    }

    /// Whether it has answered a ping that was sent since this moment.
    pub fn has_answered(&self, since: Instant) -> bool {
        self.answer.is_some() && self.pinged_at >= Some(since)
    }

    /// Whether it has shown, since `late_at`, that it is far quicker than a request which was sent at `sent_at`.
    pub fn has_outrun(&self, sent_at: Instant, late_at: Instant) -> bool {
        self.cut_off_since.is_none()
            && self.has_answered(late_at)
            && self.answer.is_some_and(|(heard_at, wait)| hedging::is_worth_a_copy(heard_at - sent_at, wait))
    }

    fn is_ping_due(&self, sent_count: u64, now: Instant) -> bool {
        let is_known = self.cut_off_since.is_none() && self.distances.len() == DISTANCES_KEPT;
        let period = match self.answer {
            Some(_) if self.is_asked => Duration::ZERO,
            Some(_) if !is_known => PING_TIMEOUT,
            Some(_) if sent_count < self.pinged_after + REQUESTS_PER_PING => QUIET_PING_PERIOD,
            _ => PING_PERIOD,
        };
        self.pinged_at.is_none_or(|pinged_at| now >= pinged_at + period)
    }

    /// Sends the outbox, and a ping if one is due. The client has sent so many requests in all.
    pub fn flush(&mut self, sent_count: u64, now: Instant, mut send: impl FnMut(Submissions)) {
        let mut ping = self.is_ping_due(sent_count, now);
        self.is_asked = false;
        if ping {
            self.is_connected &= self.answer.take().is_some();
            (self.pinged_at, self.pinged_after) = (Some(now), sent_count);
        }
        while ping || !self.outbox.is_empty() {
            let mut bytes = 0;
            let fitting = self.outbox.iter().take_while(|submission| {
                let has_room = bytes < MESSAGE_BYTES;
                bytes += submission.encoded_len().max(SUBMISSION_BYTES_MIN);
                has_room
            });
            let rest = self.outbox.split_off(fitting.count());
            let submissions = std::mem::replace(&mut self.outbox, rest);
            send(Submissions { submissions, ping: std::mem::take(&mut ping), ping_id: 0 });
        }
    }
}

#[test]
fn a_gateway_is_not_used_while_it_is_silent_cut_off_or_much_farther_than_another() {
    let (mut now, mut sent_count, ms) = (Instant::now(), 0, Duration::from_millis);
    let mut links = [(); 3].map(|()| Some(Link::default()));
    // For each gateway: whether it is connected, and its round trip to the leader, unless it is silent.
    let mut usable_after = |rounds, answers: [Option<(bool, u64)>; 3]| {
        for _ in 0..rounds {
            for (link, answer) in links.iter_mut().flatten().zip(answers) {
                link.flush(sent_count, now, drop);
                answer.inspect(|&(connected, to_log)| {
                    link.hear(Pong { connected, log_round_trip: ms(to_log), oldest_wait: ms(0) }, now + ms(2))
                });
            }
            now += PING_PERIOD;
            sent_count += REQUESTS_PER_PING;
        }
        usable(&links, now).to_vec()
    };
    let (near, far) = (Some((true, 2)), Some((true, 40)));
    assert_eq!(usable_after(6, [near; 3]), [0, 1, 2]);
    assert_eq!(usable_after(2, [near, far, near]), [0, 1, 2], "a hiccup moves nobody");
    assert_eq!(usable_after(1, [near, far, near]), [0, 2]);
    assert_eq!(usable_after(5, [far; 3]), [0, 1, 2]);
    assert_eq!(usable_after(1, [None, Some((false, 40)), far]), [1, 2], "an election moves nobody");
    assert_eq!(usable_after(1, [None, Some((false, 40)), far]), [2]);
    assert_eq!(usable_after(1, [None; 3]), [0, 1, 2]);
}

#[test]
fn a_late_request_is_copied_only_to_a_gateway_that_has_just_shown_itself_far_quicker() {
    let (sent_at, ms) = (Instant::now(), Duration::from_millis);
    let is_copied = |pinged_after, connected, oldest_wait| {
        let mut link = Link::default();
        link.flush(0, sent_at + ms(pinged_after), drop);
        assert!(!link.has_outrun(sent_at, sent_at + ms(20)), "it has not answered");
        let pong = Pong { connected, log_round_trip: ms(2), oldest_wait: ms(oldest_wait) };
        link.hear(pong, sent_at + ms(pinged_after + 2));
        link.has_outrun(sent_at, sent_at + ms(20))
    };
    assert!(is_copied(20, true, 8));
    assert!(!is_copied(20, true, 19), "the whole venue stalls");
    assert!(!is_copied(20, false, 0), "it is cut off");
    assert!(!is_copied(10, true, 0), "its answer is from before the stall");
}

#[test]
fn no_message_is_longer_than_a_gateway_reads_whichever_fields_make_its_requests_long() {
    use keelhaul_api_types::SubmitRequest;
    use keelhaul_public_types::api::REQUEST_BYTES_MAX;
    let long = || vec![0; REQUEST_BYTES_MAX].into();
    let requests = [
        SubmitRequest { packed: long(), ..Default::default() },
        SubmitRequest { packed_notes: long(), ..Default::default() },
    ];
    let submit = |place: usize| Submission { request: Some(requests[place].clone()), ..Default::default() };
    let (mut link, mut count) = (Link { outbox: [0, 1, 1, 0, 0].map(submit).into(), ..Link::default() }, 0);
    link.flush(0, Instant::now(), |message| {
        assert!(message.encoded_len() <= 8 << 20);
        count += message.submissions.len();
    });
    assert_eq!(count, 5);
}
