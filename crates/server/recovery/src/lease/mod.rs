//! The lease, without which a generation of the venue acknowledges nothing.
//!
//! A sequencer holds it for one [term](keelhaul_protocol::timing::lease_term) of uptime after it *asked* the base ledger and
//! was told that the chain is still its generation's. Only while the ledger is silent does the store's word serve instead,
//! since an old venue may have a copy of the store to itself. A recovery takes both, and waits out a term. In a venue with
//! several sites, the ledger's word counts only beside the store's or [every site's](site_check).
//!
//! A sequencer without the lease goes on replicating, but no gateway or resolver hears of any entry from it. That is
//! checked as each message is sent, so it also holds for entries that were appended in time and committed late.

mod ledger_check;
mod predecessors;
mod site_check;
mod store_check;
#[cfg(test)]
mod tests;

use std::time::Duration;

use keelhaul_disk::{Disk, or_missing, record};
use keelhaul_protocol::{
    Fatal, Io, Message, Node, NodeId, Report, Role, Time, Timestamp, Topology,
    clocks::StoreTime,
    lease::LeaseMessage,
    ledger::{LedgerMessage, Request},
    log::{LogMessage, OutageKind},
    timing::{LEASE_RENEWAL_PERIOD, Periodic, lease_term},
};
use keelhaul_sequencer::Sequencer;
use keelhaul_store::{Standing, VenueStore};

pub use self::store_check::Leases;
use self::{
    ledger_check::{LedgerCheck, LedgerWord},
    site_check::SiteCheck,
    store_check::StoreCheck,
};

/// How often a sequencer asks the other nodes, and how often while it lacks the lease.
const ASK_PERIOD: Duration = Duration::from_millis(500);
const HASTY_ASK_PERIOD: Duration = Duration::from_millis(20);
/// On a sequencer's disk: whether it has been told of a successor. A restart beside a copy of the store must not undo that.
const DENIAL_FILE: &str = "superseded";

/// An archive or a sequencer, which also renews the lease and stops for good once its generation is superseded.
///
/// A sequencer need not reach the store itself, since the archives pass its word on.
pub struct Leaseholder<N> {
    node: N,
    id: NodeId,
    topology: Topology,
    store: StoreCheck,
    /// Only a sequencer has one.
    lease: Option<Lease>,
    hear_store_clock: fn(&mut N, StoreTime, &dyn Io),
    /// Whether an archive has seen a successor on the ledger. The store's word then counts for nothing, as it may be a copy.
    is_superseded: fn(&N) -> bool,
    /// Once it has stopped for good, when to tell the others so again.
    stopped: Option<Periodic>,
}

/// Each `Time` here is an uptime.
struct Lease {
    ledger: LedgerCheck,
    sites: SiteCheck,
    /// When the ledger's last word runs out.
    ledger_end: Time,
    /// When it ends by what the ledger or the store has told this sequencer. Only this is passed on, so that no
    /// confirmation can circle.
    own_end: Time,
    /// When it ends by what they have told any sequencer.
    end: Time,
    /// When the store's last word runs out.
    store_end: Time,
    /// Whether it was told of a successor, and the ledger has not taken that back.
    is_denied: bool,
    was_held: bool,
    /// The last questions to the other nodes, and when each was asked.
    questions: Vec<(u64, Time)>,
    disk: Box<dyn Disk>,
}

impl Lease {
    fn left(&self, end: Time, now: Time) -> Duration {
        if self.is_denied { Duration::ZERO } else { end.saturating_sub(now) }
    }

    fn is_held(&self, now: Time) -> bool {
        !self.left(self.end, now).is_zero()
    }

    fn asked_at(&self, id: u64) -> Option<Time> {
        self.questions.iter().find(|question| question.0 == id).map(|&(_, asked_at)| asked_at)
    }

    /// Extends it as far as all that has been heard allows.
    fn extend(&mut self, term: Duration) {
        let sites_end =
            self.sites.all_ran_after().map_or(Time::ZERO, |asked_at| asked_at.saturating_add(term));
        let by_ledger = self.ledger_end.min(self.store_end.max(sites_end));
        let end = if self.ledger.is_silent() { by_ledger.max(self.store_end) } else { by_ledger };
        (self.own_end, self.end) = (self.own_end.max(end), self.end.max(end));
    }

    fn set_denied(&mut self, is_denied: bool) -> Result<(), Fatal> {
        if std::mem::replace(&mut self.is_denied, is_denied) != is_denied {
            record::replace(&mut *self.disk, DENIAL_FILE, &[is_denied.into()])?;
        }
        Ok(())
    }

    fn advance(&mut self, others: impl Iterator<Item = NodeId>, term: Duration, io: &mut dyn Io) {
        self.ledger.advance(io);
        let now = io.uptime();
        self.extend(term);
        let is_held = self.is_held(now);
        match (std::mem::replace(&mut self.was_held, is_held), is_held) {
            (false, true) => tracing::info!("this sequencer holds the lease"),
            (true, false) => tracing::error!("this sequencer {}", OutageKind::NoLease),
            _ => {}
        }
        let period = if is_held { ASK_PERIOD } else { HASTY_ASK_PERIOD };
        if self.questions.last().is_none_or(|&(_, asked_at)| now >= asked_at + period) {
            let id = io.random();
            self.questions.retain(|&(_, asked_at)| now < asked_at + LEASE_RENEWAL_PERIOD);
            self.questions.push((id, now));
            io.send_each(others, LeaseMessage::Ask(id));
            let read = LeaseMessage::ReadLedger { id, request: Request::Head };
            let is_store_silent = self.store_end < now + term - term / 4;
            io.send_each(self.sites.ledgers.iter().copied().filter(|_| is_store_silent), read);
        }
    }
}

impl Leaseholder<Sequencer> {
    /// Wraps the sequencer that has this name and this disk.
    pub fn sequencer(
        node: Sequencer,
        id: NodeId,
        topology: &Topology,
        store: VenueStore,
        mut disk: Box<dyn Disk>,
    ) -> Self {
        // A note that cannot be read counts, until the ledger takes it back.
        let note =
            record::read(&mut *disk, DENIAL_FILE, 0).map(|note| !note.is_ok_and(|note| note[..] == [0]));
        let mut sites = SiteCheck::default();
        sites.reconfigure(id, topology);
        let lease = Lease {
            ledger: LedgerCheck::new(id, topology, store.clone()),
            sites,
            ledger_end: Time::ZERO,
            own_end: Time::ZERO,
            end: Time::ZERO,
            store_end: Time::ZERO,
            is_denied: or_missing(note).unwrap_or(true),
            was_held: false,
            questions: Vec::new(),
            disk,
        };
        let holder = Self::archive(node, |_| false, id, topology, store);
        Self { lease: Some(lease), hear_store_clock: Sequencer::hear_store_clock, ..holder }
    }
}

impl<N> Leaseholder<N> {
    /// Wraps the archive that has this name.
    pub fn archive(
        node: N,
        is_superseded: fn(&N) -> bool,
        id: NodeId,
        topology: &Topology,
        store: VenueStore,
    ) -> Self {
        let (topology, store) = (topology.clone(), StoreCheck::new(id, store, topology.slot));
        Self {
            node,
            id,
            topology,
            store,
            lease: None,
            hear_store_clock: |_, _, _| {},
            is_superseded,
            stopped: None,
        }
    }

    /// The node inside.
    pub fn node(&mut self) -> &mut N {
        &mut self.node
    }

    fn term(&self) -> Duration {
        lease_term(self.topology.slot)
    }

    /// When the store's last word to this node runs out.
    fn store_end(&self) -> Time {
        self.store.confirmed_at().map_or(Time::ZERO, |asked_at| asked_at + self.term())
    }

    fn stop(&mut self, witness: impl std::fmt::Display) -> Result<(), Fatal> {
        tracing::error!("the venue was recovered, as {witness} shows, so this node has stopped for good");
        self.stopped = Some(Periodic::new(LEASE_RENEWAL_PERIOD));
        self.lease.iter_mut().try_for_each(|lease| lease.set_denied(true))
    }

    fn on_lease_message(&mut self, from: NodeId, message: LeaseMessage, io: &mut dyn Io) {
        let (now, term) = (io.uptime(), self.term());
        match (message, &mut self.lease) {
            (LeaseMessage::AskForRepeats(_), _) if (self.is_superseded)(&self.node) => {}
            (LeaseMessage::Ask(id) | LeaseMessage::AskForRepeats(id), lease) => {
                let own = lease.as_ref().map(|lease| lease.left(lease.own_end, now));
                let left = own.unwrap_or(self.store_end().saturating_sub(now));
                let store_time = self.store.clock(now);
                io.send(from, LeaseMessage::Answer { id, left, store_time }.into());
            }
            (LeaseMessage::Answer { id, left, store_time }, Some(lease)) => {
                let Some(asked_at) = lease.asked_at(id) else { return };
                lease.sites.hear(self.topology.site_of(from), asked_at);
                let known = if from.role == Role::Sequencer { &mut lease.end } else { &mut lease.store_end };
                *known = (asked_at + left.min(term)).max(*known);
                if from.role == Role::Archive {
                    self.store.hear_archive(asked_at, left);
                }
                let shown = store_time;
                if let Some(shown) = shown.filter(|_| now < asked_at + LEASE_RENEWAL_PERIOD) {
                    (self.hear_store_clock)(&mut self.node, shown, io);
                }
            }
            _ => {}
        }
    }
}

impl<N: Node> Node for Leaseholder<N> {
    fn receive(&mut self, from: NodeId, message: Message, io: &mut dyn Io) -> Result<(), Fatal> {
        let term = self.term();
        match (message, &mut self.lease) {
            _ if self.stopped.is_some() => {}
            (Message::Superseded(_), _) => self.stop(from)?,
            (Message::Lease(message), _) => self.on_lease_message(from, message, io),
            (Message::Ledger(LedgerMessage::Response { id, response }), Some(lease)) => {
                if let Some(asked_at) = lease.asked_at(id)
                    && lease.ledger.vouches_for(&response)
                {
                    lease.sites.hear(self.topology.site_of(from), asked_at);
                }
                match lease.ledger.receive(id, &response, io) {
                    Some(LedgerWord::Ours { asked_at }) => {
                        lease.set_denied(false)?;
                        lease.ledger_end = lease.ledger_end.max(asked_at + term);
                        lease.extend(term);
                    }
                    Some(LedgerWord::SuccessionPending) => lease.set_denied(true)?,
                    Some(LedgerWord::Superseded) => self.stop("the base ledger")?,
                    None => {}
                }
            }
            (Message::Log(LogMessage::Propose(_) | LogMessage::Relay(_)), Some(lease))
                if !lease.is_held(io.uptime()) => {}
            (message, lease) => {
                self.node.receive(from, message, &mut Fenced { io, lease: lease.as_ref() })?
            }
        }
        Ok(())
    }

    fn advance(&mut self, io: &mut dyn Io) -> Result<Time, Fatal> {
        let due = if self.stopped.is_none() { self.store.advance(io) } else { Time::MAX };
        if let (None, Some(Standing::Superseded(_))) = (&self.stopped, self.store.standing()) {
            self.stop("the store")?;
        }
        let holders = self.topology.of(Role::Archive).chain(self.topology.of(Role::Sequencer));
        let others = holders.filter(|&other| other != self.id);
        if let Some(timer) = &mut self.stopped {
            if timer.due(io.now()) {
                io.send_each(others, Message::Superseded(self.store.generation() + 1));
            }
            return Ok(timer.next());
        }
        let (store_end, term) = (self.store_end(), self.term());
        if let Some(lease) = &mut self.lease {
            lease.store_end = lease.store_end.max(store_end);
            lease.advance(others, term, io);
            if let Some(shown) = self.store.clock(io.uptime()) {
                (self.hear_store_clock)(&mut self.node, shown, io);
            }
        }
        Ok(self.node.advance(&mut Fenced { io, lease: self.lease.as_ref() })?.min(due))
    }

    fn reconfigure(&mut self, topology: &Topology) {
        self.topology = topology.clone();
        if let Some(lease) = &mut self.lease {
            lease.ledger.reconfigure(topology);
            lease.sites.reconfigure(self.id, topology);
        }
        self.node.reconfigure(topology);
    }

    fn check_invariants(&self) {
        assert!(self.lease.as_ref().is_none_or(|lease| lease.own_end <= lease.end));
        self.node.check_invariants();
    }

    fn report(&self) -> Report {
        let mut report = self.node.report();
        match self.store.standing() {
            _ if self.stopped.is_some() => {
                report.not_ready = Some("the venue was recovered, so this node has stopped for good".into());
                report.leader = false;
            }
            Some(Standing::Ours) => {}
            Some(standing) => report.not_ready = Some(standing.to_string()),
            None => report = report.not_ready_if(self.lease.is_none(), "it has not reached the store yet"),
        }
        let Some(lease) = &self.lease else {
            // An archive that stands by writes nothing else, so only this shows that it could not take over.
            return report.not_ready_if(!self.store.can_write(), "it cannot write to the store");
        };
        let is_held = lease.was_held && !lease.is_denied;
        report
            .not_ready_if(!is_held, format!("it {}", OutageKind::NoLease))
            .gauge(
                "lease_held",
                "Whether the base ledger or the store has lately confirmed this generation.",
                is_held,
            )
            .gauge(
                "lease_ledger_silent",
                "Whether only the store can, as no ledger answers.",
                lease.ledger.is_silent(),
            )
    }
}

/// What the node inside is given to send through.
struct Fenced<'a> {
    io: &'a mut dyn Io,
    lease: Option<&'a Lease>,
}

impl Io for Fenced<'_> {
    fn send(&mut self, to: NodeId, mut message: Message) {
        let may_answer_brokers = matches!(to.role, Role::Gateway | Role::Resolver);
        if may_answer_brokers && self.lease.is_some_and(|lease| !lease.is_held(self.io.uptime())) {
            match &mut message {
                Message::Log(LogMessage::Pong(_, status, _)) => {
                    (status.leader, status.head) = (None, None);
                    // A gateway gives no repeats on this word, so a passing outage must not hide it.
                    status.outage.take_if(|outage| !outage.kind.is_lasting());
                    status.outage.get_or_insert(OutageKind::NoLease.into());
                }
                Message::Log(LogMessage::AskWitness | LogMessage::Time(..)) | Message::Room(_) => {}
                _ => return,
            }
        }
        self.io.send(to, message);
    }

    fn now(&self) -> Time {
        self.io.now()
    }

    fn uptime(&self) -> Time {
        self.io.uptime()
    }

    fn wall_clock(&self) -> Timestamp {
        self.io.wall_clock()
    }

    fn has_stopped(&self, node: NodeId) -> bool {
        self.io.has_stopped(node)
    }

    fn flush(&mut self) {
        self.io.flush();
    }

    fn random(&mut self) -> u64 {
        self.io.random()
    }
}
