//! The sequencer: a replicated log of [`Command`]s, and nothing more.
//!
//! The leader appends what is proposed, seals a batch every period, and tells a gateway when its bundles are
//! committed. Nobody depends on the leader, though. Every sequencer keeps the bundles that it is sent in its `inbox`, relays proposals
//! to the leader and its answers back, says who leads, pushes the log to its subscribers, and prunes what the archives have released. Before
//! the log starts cold, `witnesses` holds it to all that was made from it.

mod attester;
mod clocks;
mod inbox;
mod leadership;
mod lineage;
pub mod payload;
mod subscribers;
mod witnesses;

use std::{collections::BTreeMap, io::ErrorKind, time::Duration};

use keelhaul_disk::{Disk, DiskWatch};
use keelhaul_protocol::{
    Fatal, Io, Message, Node, NodeId, Report, Role, Time, Topology,
    chain::ChainKey,
    clocks::StoreTime,
    epochs::EpochMessage,
    keys::HaltKeys,
    log::{Command, LogIndex, LogMessage, Outage, OutageKind, Proposal, SequencerStatus},
    timing::log_limited,
    timing::{CatchUp, DISK_CHECK_PERIOD, Periodic, SEQUENCER_STATUS_PERIOD},
};
pub use keelhaul_replicated_log::Settings;
use keelhaul_replicated_log::{
    Replica,
    operator::{Order, Survey},
};

pub use crate::clocks::save_reckoning;
use crate::{
    attester::Attester,
    clocks::Clocks,
    inbox::Inbox,
    leadership::{ChainEnd, Leadership},
    lineage::Lineage,
    subscribers::Subscribers,
    witnesses::Witnesses,
};

/// One of the nodes that keep the log.
pub struct Sequencer {
    id: NodeId,
    topology: Topology,
    disk_watch: DiskWatch,
    replica: Replica,
    chain_key: ChainKey,
    halt_keys: HaltKeys,
    /// Gives the version of the store's key that is in use.
    key_in_use: Box<dyn Fn() -> usize + Send>,
    /// Present while this node leads.
    leadership: Option<Leadership>,
    inbox: Inbox,
    clocks: Clocks,
    witnesses: Witnesses,
    attester: Attester,
    lineage: Lineage,
    subscribers: Subscribers,
    /// Whether its own log holds what its leader has committed.
    catch_up: CatchUp<LogIndex>,
    status_timer: Periodic,
    /// The term and leader that were last announced.
    announced: Option<(u64, NodeId)>,
    /// What each archive has released.
    released: BTreeMap<NodeId, LogIndex>,
    bundles_appended: u64,
    bundles_received: u64,
    bundles_relayed: u64,
}

impl Sequencer {
    /// Opens a sequencer on its disk, which may be empty, old or damaged.
    pub fn new(
        id: NodeId,
        topology: &Topology,
        settings: Settings,
        venue: &str,
        halt_keys: impl Into<HaltKeys>,
        disk: Box<dyn Disk>,
    ) -> Result<Self, Fatal> {
        let disk_watch = DiskWatch::new(&*disk);
        let clocks = Clocks::new(disk.share())?;
        let lineage = Lineage::open(disk.share());
        let mut replica = Replica::open(id, topology, settings, disk)?;
        Ok(Self {
            id,
            topology: topology.clone(),
            disk_watch,
            witnesses: Witnesses::new(&mut replica),
            attester: Attester::new(id),
            lineage,
            replica,
            chain_key: ChainKey::of(venue),
            halt_keys: halt_keys.into(),
            key_in_use: Box::new(|| 0),
            leadership: None,
            inbox: Inbox::default(),
            clocks,
            subscribers: Subscribers::default(),
            status_timer: Periodic::new(SEQUENCER_STATUS_PERIOD),
            catch_up: CatchUp::default(),
            announced: None,
            released: BTreeMap::new(),
            bundles_appended: 0,
            bundles_received: 0,
            bundles_relayed: 0,
        })
    }

    /// While it leads, it has annexes sealed with whichever version of the store's key this gives.
    #[must_use]
    pub fn with_key_in_use(self, key_in_use: impl Fn() -> usize + Send + 'static) -> Self {
        Self { key_in_use: Box::new(key_in_use), ..self }
    }

    /// Carries out an operator's order, if there is one, and says how this sequencer stands. One whose disk is exhausted
    /// is as silent here as it is to its peers, so that they can be told to go on without it.
    pub fn answer_operator(&mut self, order: Option<Order>, io: &mut dyn Io) -> Result<Survey, Fatal> {
        if self.disk_watch.is_exhausted() {
            return Err(ErrorKind::StorageFull.into());
        }
        let mut survey = self.replica.answer_operator(order.clone(), io)?;
        if order.is_some_and(|order| order.confirms_clocks() && order.was_taken(&survey)) {
            self.clocks.confirm(io);
        }
        survey.clock_doubt = self.clocks.doubt();
        Ok(survey)
    }

    /// See [`Replica::prepare_to_stop`]. One whose disk is exhausted can help to excuse nobody.
    pub fn prepare_to_stop(&mut self, io: &mut dyn Io) -> bool {
        self.disk_watch.is_exhausted() || self.replica.prepare_to_stop(io)
    }

    /// Takes a reading of the store's clock, by which it tells a stop from a jump of the sequencers' own.
    pub fn hear_store_clock(&mut self, shown: impl Into<StoreTime>, io: &dyn Io) {
        self.clocks.hear_store(shown.into(), io);
    }

    fn on_log_message(&mut self, from: NodeId, message: LogMessage, io: &mut dyn Io) -> Result<(), Fatal> {
        self.track_leadership(io.now())?;
        match message {
            LogMessage::Propose(proposal) => self.on_proposal(from, proposal, io),
            LogMessage::Relay(proposal) => {
                if let Some(leader) = self.relay_target(from) {
                    self.bundles_relayed += proposal.bundles.len() as u64;
                    io.send(leader, LogMessage::Propose(proposal.clone()).into());
                }
                self.on_proposal(from, proposal, io);
            }
            LogMessage::ProposeHalt(order) if !self.halt_keys.has_signed(&order) => {
                log_limited!(error, %from, "ignored an order to halt that the referee did not sign");
            }
            LogMessage::ProposeHalt(order) => match self.relay_target(from) {
                Some(leader) => io.send(leader, message.into()),
                None => {
                    if let Some(leadership) = &mut self.leadership {
                        leadership.chain.append(&Command::Halt(order.batch), &mut self.replica);
                    }
                }
            },
            LogMessage::ProposeRuling(seen, ruling) => {
                match (self.relay_target(from), &mut self.leadership) {
                    (Some(leader), _) => io.send(leader, LogMessage::ProposeRuling(seen, ruling).into()),
                    (None, Some(leadership)) => leadership.append_ruling(seen, ruling, &mut self.replica),
                    (None, None) => {}
                }
            }
            LogMessage::Objection(_) => {
                io.send_each(self.topology.of(Role::Resolver).filter(|&other| other != from), message)
            }
            LogMessage::Committed(news) => io.send(news.channel.gateway, message.into()),
            LogMessage::Holds(channel, _) => io.send(channel.gateway, message.into()),
            LogMessage::Ping(sent, uptime, testimony) => {
                self.clocks.tell(from, uptime, io);
                let keys = &self.halt_keys;
                let testimony =
                    testimony.filter(|it| it.receipt.is_none_or(|receipt| keys.has_signed_receipt(&receipt)));
                self.witnesses.hear_gateway(from, testimony);
                let attestation = self.attester.answer(
                    from,
                    testimony,
                    &mut self.replica,
                    &mut self.lineage,
                    keys,
                    io.uptime(),
                )?;
                io.send(from, LogMessage::Pong(sent, self.status(), attestation.map(Box::new)).into());
                self.tell_what_waits(from, from, io);
            }
            LogMessage::Subscribe { have, limit, rewind } if self.topology.nodes.contains(&from) => {
                self.subscribers.subscribe(from, have, limit, rewind, io.now());
                if let Some(leadership) = &mut self.leadership {
                    leadership.check_subscriber(from, have, &mut self.replica);
                }
            }
            LogMessage::Status(status) => self.attester.hear_doubt(from, status),
            LogMessage::AskLineage(orphan) => {
                io.send(from, self.lineage.answer(orphan, &mut self.replica)?.into())
            }
            LogMessage::Lineage(ancestry) => self.lineage.hear(&ancestry),
            LogMessage::AskTime(asked_at) => self.clocks.tell(from, asked_at, io),
            LogMessage::AskClock(asked_at) => self.clocks.answer(from, asked_at, io),
            LogMessage::Clock(asked_at, reading) => self.clocks.hear(from, asked_at, reading, io),
            LogMessage::Witness { held, store_end } => self.witnesses.hear(from, held, store_end),
            _ => {}
        }
        Ok(())
    }

    fn on_proposal(&mut self, from: NodeId, mut proposal: Proposal, io: &mut dyn Io) {
        proposal
            .bundles
            .iter_mut()
            .for_each(|bundle| self.halt_keys.vouch_for_clerks(bundle.clerks_proofs()));
        let relay = (from.role == Role::Sequencer).then_some(from);
        match &mut self.leadership {
            Some(leadership) => leadership.on_proposal(&proposal, relay),
            None => self.replica.await_leader(io),
        }
        self.bundles_received += proposal.bundles.len() as u64;
        let relayed_for = relay.and(proposal.bundles.first()).map(|bundle| bundle.channel.gateway);
        self.inbox.add(proposal, relay.is_some(), io.now());
        if let Some(gateway) = relayed_for {
            self.tell_what_waits(gateway, from, io);
        }
    }

    /// As the leader, says how far it holds a gateway's bundles, if any of them is yet to be committed.
    fn tell_what_waits(&self, gateway: NodeId, to: NodeId, io: &mut dyn Io) {
        if let Some((channel, before)) =
            self.leadership.as_ref().and_then(|it| it.waiting(gateway, &self.inbox))
        {
            io.send(to, LogMessage::Holds(channel, before).into());
        }
    }

    /// The leader, if a proposal from this sender should go on to it. Nothing is relayed twice, so nothing can circle.
    fn relay_target(&self, from: NodeId) -> Option<NodeId> {
        self.replica.leader().filter(|&leader| leader != self.id && from.role != Role::Sequencer)
    }

    /// Prunes what a majority of the archives has released.
    fn release(&mut self, archive: NodeId, through: LogIndex) -> Result<(), Fatal> {
        self.released.insert(archive, through);
        let archives = self.topology.of(Role::Archive);
        let mut released: Vec<_> =
            archives.map(|id| self.released.get(&id).copied().unwrap_or_default()).collect();
        released.sort_unstable();
        let by_majority = released.get(released.len().saturating_sub(1) / 2);
        // The last entry that has a link is kept, as the next leader goes on from its hash.
        let Some((&through, (linked, _))) =
            by_majority.zip(self.replica.last_proposed(self.replica.committed())?)
        else {
            return Ok(());
        };
        self.lineage.save(&mut self.replica)?;
        self.replica.prune(through.min(LogIndex(linked.0.saturating_sub(1))))
    }

    /// A new leader takes proposals at once. They are committed together with its first entry. Only if the last
    /// link in its log is damaged does it wait, for the repair.
    fn track_leadership(&mut self, now: Time) -> Result<(), Fatal> {
        let term = (self.replica.leader() == Some(self.id)).then(|| self.replica.term());
        self.leadership.take_if(|leadership| Some(leadership.term()) != term);
        if let (Some(term), None) = (term, &self.leadership)
            && let Some(hash) = payload::hash_through(&mut self.replica, LogIndex(u64::MAX))?
        {
            let (_, incarnation) = self.replica.life();
            let chain = ChainEnd::new(self.chain_key, hash, incarnation.wrapping_add(term));
            self.leadership =
                Some(Leadership::new(term, chain, self.replica.next_index(), now, &self.topology));
        }
        Ok(())
    }

    fn status(&self) -> SequencerStatus {
        let doubt = self.clocks.doubt().filter(|doubt| doubt.is_outage());
        let outage = self.replica.outage().or(self.attester.outage().map(Into::into));
        let outage = outage.or(doubt.map(|doubt| OutageKind::Clocks(doubt).into()));
        let outage = outage.or(self.disk_watch.is_exhausted().then(|| OutageKind::NoLeader.into()));
        let is_in_touch = outage.is_none() && !self.replica.is_unheard();
        SequencerStatus {
            term: self.replica.term(),
            leader: self.replica.leader().filter(|_| is_in_touch),
            committed: self.replica.committed(),
            head: self.replica.head().filter(|_| is_in_touch),
            pruned: self.replica.pruned(),
            outage,
        }
    }

    /// Sends this sequencer's status to whoever is due to hear it.
    fn announce(&mut self, io: &mut dyn Io) {
        let leader = self.replica.leader().map(|leader| (self.replica.term(), leader));
        let is_new_leader = std::mem::replace(&mut self.announced, leader) != leader && leader.is_some();
        // Gateways ask for the status, but news of an election must not wait for that.
        let listeners: &[Role] = match (self.status_timer.due(io.now()), is_new_leader) {
            (_, true) => &[Role::Gateway, Role::Resolver, Role::Archive],
            (true, false) => &[Role::Resolver, Role::Archive],
            (false, false) => return,
        };
        let status = self.status();
        if let Some((_, leader)) = leader.filter(|&(_, leader)| leader != self.id)
            && let Some(doubt) = self.attester.doubt(&self.replica)
        {
            let report = SequencerStatus { outage: Some(doubt.into()), ..status.clone() };
            io.send(leader, LogMessage::Status(report).into());
        }
        io.send_each(listeners.iter().flat_map(|&role| self.topology.of(role)), LogMessage::Status(status));
    }

    /// Tells subscribers and gateways what is new.
    fn publish(&mut self, io: &mut dyn Io) -> Result<(), Fatal> {
        if self.replica.is_ready() {
            self.subscribers.push(&mut self.replica, io)?;
        }
        if let Some(leadership) = &mut self.leadership {
            leadership.acknowledge(self.replica.committed(), io);
        }
        self.announce(io);
        Ok(())
    }
}

impl Node for Sequencer {
    fn receive(&mut self, from: NodeId, message: Message, io: &mut dyn Io) -> Result<(), Fatal> {
        match message {
            Message::Log(LogMessage::Release(through)) => self.release(from, through),
            // A gateway needs word of the lease to answer repeats.
            Message::Log(LogMessage::Ping(sent, ..)) if self.disk_watch.is_exhausted() => {
                io.send(from, LogMessage::Pong(sent, self.status(), None).into());
                Ok(())
            }
            // With a full disk it otherwise only prunes, and seems paused to the others.
            _ if self.disk_watch.is_exhausted() => Ok(()),
            Message::Consensus(bytes) => self.replica.receive(from, &bytes, io),
            Message::Log(message) => self.on_log_message(from, message, io),
            Message::Epoch(EpochMessage::Answer(answer)) => {
                if self.replica.hear_archive(from, &answer, io) {
                    self.witnesses.hasten();
                }
                self.witnesses.hear(from, answer.held, None);
                Ok(())
            }
            _ => Ok(()),
        }
    }

    fn advance(&mut self, io: &mut dyn Io) -> Result<Time, Fatal> {
        let audience = self.topology.of(Role::Gateway).chain(self.topology.of(Role::Archive));
        self.disk_watch.advance(0, audience, io);
        if self.disk_watch.is_exhausted() {
            self.replica.finish_writes()?;
            return Ok(io.now() + DISK_CHECK_PERIOD);
        }
        self.track_leadership(io.now())?;
        let grace = if self.leadership.is_some() { self.clocks.stamp_wait_max() } else { Duration::ZERO };
        if !self.leadership.as_ref().is_some_and(Leadership::is_backed_up) {
            self.inbox.expire(io.now(), grace);
        }
        self.clocks.follow_roster(self.replica.other_voters());
        self.clocks.advance(self.leadership.is_some(), self.replica.leader().is_some(), io);
        let peers = self.topology.of(Role::Sequencer).filter(|&peer| peer != self.id);
        self.lineage.advance(&mut self.replica, peers, io)?;
        self.attester.advance(&mut self.replica, &mut self.lineage, io.uptime())?;
        if let Some(leadership) = self.leadership.as_mut().filter(|_| !self.attester.is_contradicted()) {
            leadership.announce((self.key_in_use)(), &mut self.replica);
            if let Some(stamp) = self.clocks.stamp() {
                let until = self.clocks.stamp_serves_until(io);
                self.bundles_appended +=
                    leadership.append_from(&mut self.inbox, stamp, until, &mut self.replica);
            }
            leadership.cut(&mut self.replica, io.now());
        }
        // What this burst brought goes out first, so that it does not wait for the next entries' fsync.
        self.publish(io)?;
        self.witnesses.review(&mut self.replica, &self.topology, io)?;
        let (committed, read_at) = (self.replica.committed(), io.now());
        let due = self.replica.advance(io)?;
        if self.replica.leading().is_some() {
            self.subscribers.push(&mut self.replica, io)?;
        }
        if let Some(head) = self.replica.head() {
            self.catch_up.hear_told(head, read_at);
            self.catch_up.note_sync(io.now() - read_at);
        }
        self.catch_up.review(io.now(), |&head| self.replica.committed() >= head);
        if self.subscribers.has_more() || self.replica.committed() != committed {
            return Ok(io.now());
        }
        Ok(due.min(self.status_timer.next()))
    }

    fn reconfigure(&mut self, topology: &Topology) {
        self.topology = topology.clone();
        self.replica.reconfigure(topology);
    }

    fn check_invariants(&self) {
        self.inbox.check_invariants();
        self.subscribers.check_invariants();
        self.leadership.iter().for_each(Leadership::check_invariants);
    }

    fn report(&self) -> Report {
        let trouble = self.clocks.trouble().map(|doubt| format!("it {doubt}"));
        let fork = self.attester.outage().map(|kind| format!("it {}", Outage::from(kind)));
        let skew = self.clocks.stamp().map(|(_, skew)| skew).unwrap_or_default();
        let is_waiting = self.clocks.doubt().is_some_and(|doubt| doubt.is_outage());
        self.disk_watch
            .report(self.replica.report())
            .not_ready_if(fork.is_some(), fork.unwrap_or_default())
            .not_ready_if(!self.catch_up.is_current(), "it is behind its leader")
            .not_ready_if(trouble.is_some(), trouble.unwrap_or_default())
            .gauge(
                "clock_skew_seconds",
                "How far most clocks are ahead of the venue's time.",
                skew.0 as f64 / 1e3,
            )
            .gauge(
                "waiting_for_clocks",
                "Whether nothing is sequenced until the clocks are trusted.",
                is_waiting,
            )
            .counter("bundles_appended_total", "Bundles appended as leader.", self.bundles_appended)
            .counter("bundles_received_total", "Bundles that came, copies included.", self.bundles_received)
            .counter("bundles_relayed_total", "Bundles passed on to the leader.", self.bundles_relayed)
    }
}
