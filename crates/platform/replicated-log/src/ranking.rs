//! Which replica would lead best.
//!
//! Each replica pings all its peers, and its *score* is the mean time in which a quorum answers. That is what a commit
//! would take if it led. Slow links, a slow processor and a machine that often stalls all raise it, so none of them has
//! to be told apart. Every ping carries its sender's score. Followers campaign in that order, and a leader that is
//! clearly worse than its heir resigns.
//!
//! Once a near site is lost, its neighbour's score is as bad as a far site's. So who is *remote* goes by each one's best.

use std::{collections::BTreeMap, time::Duration};

use keelhaul_protocol::{Io, Time, timing::Backoff};

use crate::{
    member::Member,
    persistence::Durable,
    timers::syncing_silence,
    wire::{Peer, PeerMessage},
};

/// Heartbeats between two pings, on average. The gaps are random, or they would fall into step with regular stalls.
const PERIOD_HEARTBEATS: u32 = 5;
/// A round trip is the mean of about so many. A median would not show stalls.
const SAMPLES: u32 = 64;
/// One round trip counts for at most this much more than the mean, so a single hiccup moves no leader.
const OUTLIER_MAX: Duration = Duration::from_millis(30);
/// A leader is clearly worse if its score is half as much again as its heir's, and at least this much more.
const MARGIN_MIN: Duration = Duration::from_millis(2);
/// It resigns once that has lasted so long. The time doubles with each resignation, because elections do not cure a
/// slowness that comes with leading. It is reset when no leader has resigned for twice the longest.
const TOLERANCE: Backoff = Backoff::new(Duration::from_millis(200), Duration::from_secs(60));
const RESET_AFTER: Duration = Duration::from_secs(120);
/// A replica is remote if its best score is twice the best of all, and this much more.
const REMOTE_MARGIN: Duration = Duration::from_millis(10);
/// A replica that was silent for this long may have restarted, and then knows nothing of its best score.
const BEST_SCORE_MEMORY: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, Default)]
struct Rival {
    round_trip: Duration,
    samples: u32,
    answered_at: Duration,
    /// Its own score, and when it said so.
    score: Option<(Duration, Duration)>,
    /// The least of those, and when it last had any.
    best_score: Option<(Duration, Duration)>,
    /// The shortest round trip of late, which shows the distance and no stall.
    distance: Option<Duration>,
    /// What the slower of its last two writes to its disk took.
    sync_time: Duration,
}

impl Rival {
    fn announce(&mut self, score: Option<Duration>, now: Duration) {
        self.score = score.map(|score| (score, now));
        if let Some(score) = score {
            self.best_score = Some((self.best_score(now).map_or(score, |best| best.min(score)), now));
        }
    }

    fn best_score(&self, now: Duration) -> Option<Duration> {
        self.best_score.filter(|&(_, at)| now < at + BEST_SCORE_MEMORY).map(|(best, _)| best)
    }
}

#[derive(Debug)]
pub struct Ranking {
    period: Duration,
    ping_at: Option<Duration>,
    /// The sender and the timestamp of each ping that is yet to be answered.
    unanswered: Vec<(Peer, Time)>,
    /// Every member, this one too, so that all go by the scores that were announced.
    rivals: BTreeMap<Peer, Rival>,
    pub outranked_since: Option<Duration>,
    tolerance: Backoff,
    resigned_at: Duration,
}

impl Ranking {
    pub fn new(member: &Member) -> Self {
        let (period, tolerance) = (member.timers.heartbeat * PERIOD_HEARTBEATS, TOLERANCE);
        let (ping_at, unanswered, rivals, outranked_since, resigned_at) = Default::default();
        Self { period, ping_at, unanswered, rivals, outranked_since, tolerance, resigned_at }
    }

    /// Answers this turn's pings, and sends its own if they are due. Returns when the next are due.
    pub fn advance(&mut self, _: &Durable, member: &mut Member, io: &mut dyn Io) -> Duration {
        for (peer, sent) in self.unanswered.drain(..) {
            member.send(peer, &PeerMessage::Pong { sent, sync_time: member.timers.slower_sync_time() }, io);
        }
        let now = member.now();
        let due = self.ping_at.unwrap_or(now);
        if now < due {
            return due;
        }
        let score = self.own_score(member);
        member.timers.round_trip = score.unwrap_or_default();
        let distances = member.counted().iter().filter_map(|peer| self.rivals.get(&peer)?.distance);
        member.timers.longest_round_trip = distances.max().unwrap_or_default();
        member.timers.voters_sync_time = self.voters_sync_time(member);
        self.rivals.entry(member.raft.id).or_default().announce(score, now);
        // A ping is timed from when it was due, or its sender's own stalls would seldom show.
        member.broadcast(&PeerMessage::Ping { sent: io.now().saturating_sub(now - due), score }, io);
        *self.ping_at.insert(now + self.period.mul_f64(0.5 + io.random() as f64 / u64::MAX as f64))
    }

    pub fn on_ping(&mut self, member: &Member, from: Peer, sent: Time, score: Option<Duration>) {
        self.rivals.entry(from).or_default().announce(score, member.now());
        self.unanswered.push((from, sent));
    }

    pub fn on_pong(&mut self, member: &Member, from: Peer, round_trip: Duration, sync_time: Duration) {
        self.rivals.entry(from).or_default().sync_time = sync_time;
        let Rival { round_trip: mean, samples, answered_at, distance, .. } =
            self.rivals.entry(from).or_default();
        // Any leader would wait for a slow disk that it needs, so the peer's syncs must not make this one seem worse.
        let is_disk_slow = sync_time > member.timers.heartbeat && *samples > 0;
        let syncing = if is_disk_slow { syncing_silence(sync_time) } else { Duration::ZERO };
        let sample = round_trip.saturating_sub(syncing).max(round_trip.min(*mean));
        *samples = SAMPLES.min(*samples + 1);
        *mean = (*mean * (*samples - 1) + sample.min(*mean + OUTLIER_MAX)) / *samples;
        *answered_at = member.now();
        // It creeps up, in case a route has become longer.
        *distance =
            Some(distance.map_or(round_trip, |known| round_trip.min(known + known / 8 + MARGIN_MIN / 8)));
    }

    /// What a peer has said that a sync takes it.
    pub fn sync_time(&self, peer: Peer) -> Duration {
        self.rivals.get(&peer).map_or(Duration::ZERO, |rival| rival.sync_time)
    }

    fn is_recent(&self, member: &Member, moment: Duration) -> bool {
        member.now() < moment + 3 * self.period
    }

    /// The slowest disk among the quickest peers that are up, and that would make a quorum with this replica.
    fn voters_sync_time(&self, member: &Member) -> Duration {
        let counted = member.counted().iter().filter_map(|peer| self.rivals.get(&peer));
        let up = counted.filter(|it| {
            it.samples > 0 && self.is_recent(member, it.answered_at + syncing_silence(it.sync_time))
        });
        let mut times = Vec::from_iter(up.map(|it| it.sync_time));
        times.sort_unstable();
        times.into_iter().take(member.roster.quorum().saturating_sub(1)).next_back().unwrap_or_default()
    }

    /// There is none unless a quorum has answered lately.
    fn own_score(&self, member: &Member) -> Option<Duration> {
        let counted = self.rivals.iter().filter(|(peer, _)| member.counted().contains(**peer));
        let rivals = counted.filter(|(_, it)| it.samples > 0 && self.is_recent(member, it.answered_at));
        let mut round_trips: Vec<_> = rivals.map(|(_, rival)| rival.round_trip).collect();
        round_trips.sort_unstable();
        round_trips.get(member.roster.quorum().checked_sub(2)?).copied()
    }

    /// The score that a member has announced lately.
    pub fn score(&self, member: &Member, peer: Peer) -> Option<Duration> {
        let (score, heard_at) = self.rivals.get(&peer)?.score?;
        self.is_recent(member, heard_at).then_some(score)
    }

    /// Whether a member has always been much further from a quorum than some other.
    pub fn is_remote(&self, member: &Member, peer: Peer) -> bool {
        let best = |peer| self.rivals.get(&peer)?.best_score(member.now());
        let least = member.counted().iter().filter_map(best).min();
        best(peer).zip(least).is_some_and(|(own, least)| own > 2 * least + REMOTE_MARGIN)
    }

    /// Compares this replica and a peer, either way round. With `counts_the_trip`, the heir must also make up for their distance.
    pub fn is_clearly_worse(&self, member: &Member, leader: Peer, heir: Peer, counts_the_trip: bool) -> bool {
        let peer = if leader == member.raft.id { heir } else { leader };
        let trip = self.rivals.get(&peer).and_then(|it| it.distance).filter(|_| counts_the_trip);
        let scores = self.score(member, leader).zip(self.score(member, heir));
        scores.is_some_and(|(own, heirs)| own > heirs + MARGIN_MIN.max(heirs / 2) + trip.unwrap_or_default())
    }

    /// Whether this replica leads, and has been clearly worse than its heir for long enough.
    pub fn is_outranked(&mut self, member: &Member, is_worse: bool) -> bool {
        self.outranked_since =
            (is_worse && !member.timers.is_busy()).then(|| self.outranked_since.unwrap_or(member.now()));
        if member.now() > self.resigned_at + RESET_AFTER {
            self.tolerance.reset();
        }
        self.outranked_since.is_some_and(|since| member.now() >= since + self.tolerance.delay())
    }

    /// Notes that a leader has resigned, whichever it was.
    pub fn on_resignation(&mut self, member: &Member) {
        self.tolerance.fail();
        (self.outranked_since, self.resigned_at) = (None, member.now());
    }
}
