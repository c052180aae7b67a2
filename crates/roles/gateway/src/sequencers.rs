//! Which sequencers a gateway can reach, and who they say leads.
//!
//! The gateway pings every sequencer, and believes only answers, because an answer proves that the link works both
//! ways. It can use the log while any one sequencer that answers is in touch with a leader.

use std::time::Duration;

use keelhaul_clearing::Seq;
use keelhaul_protocol::{
    Io, NodeId, Role, Time, Topology,
    lease::LeaseMessage,
    log::{
        LogIndex, LogMessage, Outage, OutageKind, SequencerStatus,
        receipts::{LogReceipt, Testimony},
    },
    timing::{FAILOVER_MAX, GATEWAY_CALL_TIMEOUT, Periodic, SEQUENCER_PING_TIMEOUT, SEQUENCER_STATUS_PERIOD},
};
use tracing::info;

/// A round trip is the shortest of this many, so that a hiccup does not count.
const ROUND_TRIP_SAMPLES: usize = 8;

/// The leader of the latest term that any sequencer has named.
#[derive(Clone, Copy)]
pub(crate) struct Leader {
    pub id: NodeId,
    /// The furthest that any sequencer has said the log is committed.
    pub committed: LogIndex,
    term: u64,
    named_at: Time,
}

struct Link {
    sequencer: NodeId,
    /// Its last answer.
    status: Option<SequencerStatus>,
    /// When the ping was sent that it last answered, the term in that answer, and its commit if it led.
    answer: Option<(Time, u64, Option<LogIndex>)>,
    /// When the first ping since then was sent. A gateway that was itself stalled has sent none, and so
    /// blames nobody.
    unanswered_since: Option<Time>,
    /// Newest first.
    round_trips: [Duration; ROUND_TRIP_SAMPLES],
}

impl Link {
    /// Whether it does not say if the lease is held: it has long been silent, or tells of a lasting outage instead.
    fn hides_the_lease(&self, now: Time) -> bool {
        let outage = self.status.as_ref().and_then(|status| status.outage.as_ref());
        self.unanswered_since.is_some_and(|since| now > since + GATEWAY_CALL_TIMEOUT / 4)
            || outage.is_some_and(|outage| outage.kind.is_lasting())
    }

    /// Its status, unless it has let a ping wait for longer than `timeout`.
    fn status(&self, now: Time, timeout: Duration) -> Option<&SequencerStatus> {
        let is_silent = self.unanswered_since.is_some_and(|since| now > since + timeout);
        if is_silent { None } else { self.status.as_ref() }
    }
}

#[derive(smart_default::SmartDefault)]
pub(crate) struct Sequencers {
    /// Those in this gateway's site first.
    links: Vec<Link>,
    #[default(Periodic::new(SEQUENCER_STATUS_PERIOD))]
    ping_timer: Periodic,
    pub leader: Option<Leader>,
    /// They renew the lease too, and are asked about it while no sequencer tells of it.
    archives: Vec<NodeId>,
    /// The uptime at the last question that was answered under the lease.
    leased_at: Option<Time>,
    /// The time and the uptime of the last ping. Only the uptime runs on while the machine is suspended.
    pinged_at: (Time, Time),
    /// The furthest that it was given. A sequencer gives another only if its log holds this one.
    receipt: Option<LogReceipt>,
}

impl Sequencers {
    pub fn new(gateway: NodeId, topology: &Topology) -> Self {
        let mut sequencers = Self::default();
        sequencers.reconfigure(gateway, topology);
        sequencers
    }

    /// Keeps what it knows of the sequencers that stay.
    pub fn reconfigure(&mut self, gateway: NodeId, topology: &Topology) {
        let (mut known, round_trips) = (std::mem::take(&mut self.links), [Duration::MAX; ROUND_TRIP_SAMPLES]);
        let link = |sequencer| {
            let known = known.extract_if(.., |link| link.sequencer == sequencer).next();
            known.unwrap_or(Link {
                sequencer,
                status: None,
                answer: None,
                unanswered_since: None,
                round_trips,
            })
        };
        self.links = topology.nearest_first(Role::Sequencer, gateway).into_iter().map(link).collect();
        self.archives = topology.of(Role::Archive).collect();
    }

    /// Pings every sequencer if it is time, and says when it next will be. `seq` and `verdict` are for its [`Testimony`].
    pub fn ping(&mut self, seq: Seq, verdict: Option<bool>, io: &mut dyn Io) -> Time {
        let now = io.now();
        if self.ping_timer.due(now) {
            self.pinged_at = (now, io.uptime());
            if self.links.iter().all(|link| link.hides_the_lease(now)) {
                let question = LeaseMessage::AskForRepeats(io.uptime().as_micros() as u64);
                io.send_each(self.archives.iter().copied(), question);
            }
            for link in &mut self.links {
                let testimony = Some(Testimony { receipt: self.receipt, seq, verdict });
                link.unanswered_since.get_or_insert(now);
                io.send(link.sequencer, LogMessage::Ping(now, io.uptime(), testimony).into());
            }
        }
        self.ping_timer.next()
    }

    pub fn on_pong(&mut self, from: NodeId, sent: Time, status: SequencerStatus, now: Time) {
        if status.outage.as_ref().is_none_or(|it| it.kind != OutageKind::NoLease && !it.kind.is_lasting()) {
            self.leased_at =
                self.leased_at.max(Some((sent + self.pinged_at.1).saturating_sub(self.pinged_at.0)));
        }
        let Some(link) = self.links.iter_mut().find(|link| link.sequencer == from) else { return };
        let commit = status.head.filter(|_| status.leader == Some(from));
        link.answer = link.answer.max(Some((sent, status.term, commit)));
        link.status = Some(status);
        link.unanswered_since = None;
        link.round_trips.rotate_right(1);
        link.round_trips[0] = now.saturating_sub(sent);
    }

    /// One for the same entry replaces the last too, as it may be signed with a newer key.
    pub fn on_receipt(&mut self, receipt: LogReceipt) {
        if self.receipt.is_none_or(|known| known.index <= receipt.index) {
            self.receipt = Some(receipt);
        }
    }

    /// Takes an archive's word that the lease had so long `left`. The question's id is when it was asked.
    pub fn on_lease(&mut self, id: u64, left: Duration) {
        self.leased_at =
            self.leased_at.max((!left.is_zero()).then(|| Time::from_micros(id).min(self.pinged_at.1)));
    }

    /// Whether no recovery can have ended yet. One waits out the lease, and then a call's deadline.
    pub fn had_lease_lately(&self, io: &dyn Io) -> bool {
        io.uptime() < self.unreplaced_until()
    }

    /// The uptime until which that is so.
    pub fn unreplaced_until(&self) -> Time {
        self.leased_at.map_or(Time::ZERO, |at| at + GATEWAY_CALL_TIMEOUT)
    }

    /// Learns who leads. True if that is news.
    pub fn on_status(&mut self, from: NodeId, status: &SequencerStatus, now: Time) -> bool {
        let Some(id) = status.leader else { return false };
        let known = self.leader;
        // Terms go back only if the whole log was restored, and then the later leader is no longer named.
        if known.is_some_and(|known| status.term < known.term && now < known.named_at + FAILOVER_MAX) {
            return false;
        }
        // The news of an election comes unasked, and the link's last answer may be from before it.
        if let Some(link) = self.links.iter_mut().find(|link| link.sequencer == from && link.status.is_some())
        {
            link.status = Some(status.clone());
        }
        let head = status.head.unwrap_or(status.committed);
        let committed = known.map_or(head, |known| known.committed.max(head));
        self.leader = Some(Leader { id, committed, term: status.term, named_at: now });
        let is_new = known.is_none_or(|known| known.term != status.term);
        if is_new {
            info!(leader = %id, term = status.term, "following a new leader");
        }
        is_new
    }

    /// Whether a sequencer has lately answered.
    pub fn is_up(&self, id: NodeId, now: Time) -> bool {
        self.links.iter().any(|link| link.sequencer == id && link.status(now, FAILOVER_MAX).is_some())
    }

    fn leaders_contradiction(&self, now: Time) -> Option<OutageKind> {
        let leader = self.leader?.id;
        let status = self.links.iter().find(|link| link.sequencer == leader)?.status(now, FAILOVER_MAX)?;
        Some(status.outage.as_ref()?.kind).filter(|kind| kind.is_lasting())
    }

    /// The links that have answered within `timeout`, from sequencers that are in touch with the leader.
    fn routes(&self, now: Time, timeout: Duration) -> impl Iterator<Item = &Link> + Clone {
        // Only the leader can tell that a running log lacks what was committed, so its followers go on naming it.
        let leader =
            self.leader.map(|leader| leader.id).filter(|_| self.leaders_contradiction(now).is_none());
        self.links.iter().filter(move |link| {
            leader.is_some() && link.status(now, timeout).and_then(|it| it.leader) == leader
        })
    }

    /// The leader, if there has been a way to it within `timeout`.
    pub fn reachable_leader(&self, now: Time, timeout: Duration) -> Option<NodeId> {
        self.routes(now, timeout).next().and(self.leader).map(|leader| leader.id)
    }

    /// How far the log is committed, by those who are in touch with a leader now. This goes back if the log is restored.
    pub fn present_head(&self, now: Time) -> Option<LogIndex> {
        self.routes(now, SEQUENCER_PING_TIMEOUT).filter_map(|link| link.status.as_ref()?.head).max()
    }

    /// The leader's commit, and the latest moment since which it and most of the `voter_count` have answered in its term.
    pub fn confirmed_commit(
        &self,
        voter_count: Option<usize>,
        votes: impl Fn(NodeId) -> bool,
    ) -> Option<(LogIndex, Time)> {
        let leader = self.leader?.id;
        let (asked_at, term, commit) = self.links.iter().find(|link| link.sequencer == leader)?.answer?;
        let answers = self.links.iter().filter(|link| votes(link.sequencer)).filter_map(|link| link.answer);
        let mut moments = Vec::from_iter(answers.filter(|answer| answer.1 == term).map(|answer| answer.0));
        moments.sort_unstable();
        let &of_most = moments.iter().nth_back(voter_count.unwrap_or(self.links.len()) / 2)?;
        Some((commit?, asked_at.min(of_most)))
    }

    /// A follower that can relay to the leader. Each `attempt` gets another, the nearest first.
    pub fn relay(&self, attempt: usize, now: Time) -> Option<NodeId> {
        let leader = self.leader?.id;
        let followers =
            self.routes(now, SEQUENCER_PING_TIMEOUT).map(|link| link.sequencer).filter(|&id| id != leader);
        followers.cycle().nth(attempt % self.links.len())
    }

    /// How far the log is: the round trip to the leader, or else to the nearest follower that can relay.
    pub fn round_trip(&self, now: Time) -> Option<Duration> {
        let mut routes = self.routes(now, SEQUENCER_PING_TIMEOUT);
        let direct = routes.clone().find(|link| Some(link.sequencer) == self.leader.map(|leader| leader.id));
        direct
            .or_else(|| routes.next())?
            .round_trips
            .into_iter()
            .min()
            .filter(|&shortest| shortest < Duration::MAX)
    }

    /// Whether the log does not start, because it lacks what was made from it, or its disks are of two histories.
    pub fn are_contradicted(&self, now: Time) -> bool {
        let mut outages =
            self.links.iter().filter_map(|link| link.status(now, FAILOVER_MAX)?.outage.as_ref());
        outages.any(|outage| outage.kind.is_lasting() && outage.kind != OutageKind::EmptyDisks)
            && self.reachable_leader(now, FAILOVER_MAX).is_none()
    }

    /// Whether the leader's log, or every sequencer's, ends before what was made from it.
    pub fn is_log_short(&self, now: Time) -> bool {
        let outage = |link: &Link| Some(link.status(now, FAILOVER_MAX)?.outage.as_ref()?.kind);
        let is_short = |kind| matches!(kind, Some(OutageKind::Shorter { .. }));
        is_short(self.leaders_contradiction(now)) || self.links.iter().map(outage).all(is_short)
    }

    /// Why there is no way to a leader, in words for a broker or an operator.
    pub fn explain_outage(&self, now: Time) -> String {
        let answers =
            self.links.iter().filter_map(|link| Some((link.sequencer, link.status(now, FAILOVER_MAX / 2)?)));
        if answers.clone().next().is_none() {
            return "this gateway gets no answer from any sequencer".into();
        }
        let outages = answers.filter_map(|(sequencer, status)| Some((sequencer, status.outage.as_ref()?)));
        match outages.min_by_key(|(_, outage)| !outage.kind.is_lasting()) {
            Some((sequencer, Outage { kind: OutageKind::Clocks(doubt), .. })) => {
                format!("the sequencers cannot tell the time: {sequencer} {doubt}")
            }
            Some((sequencer, outage @ Outage { kind: OutageKind::NoLease, .. })) => {
                format!("{sequencer} {outage}")
            }
            Some((sequencer, outage)) => {
                format!("this gateway reaches no majority of the sequencers: {sequencer} {outage}")
            }
            None => "this gateway reaches no majority of the sequencers: they are electing a leader".into(),
        }
    }
}
