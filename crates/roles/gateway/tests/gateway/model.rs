//! The rest of the cluster, reduced to what a gateway can see: a log with the real registry, served at a
//! fixed rate. Each transaction's result is its own mark, so a misplaced result shows. A transfer of any asset but
//! the first calls a rule, which takes as many microseconds as the transfer's mark.

use std::{cell::RefCell, collections::VecDeque, rc::Rc, time::Duration};

use keelhaul_clearing::{
    Amount, AssetId, Demands, FeatureLevel, Movement, Notes, Operation, Outcome, RuleId, Seq, Status,
    Transaction,
};
use keelhaul_protocol::{
    Fatal, Io, Message, Node, NodeId, Report, Role, Time, Timestamp, Topology,
    archive::{ArchiveMessage, ArchiveStatus, Lookup, LookupResult},
    history::ExecutedBundle,
    log::{
        Bundle, Command, Committed, LogIndex, LogMessage, Proposal, Recall, Reference, Request,
        SequencerStatus,
    },
    results::{
        BundleResult, Disposition, Holdup, Original, Progress, Read, ReadResult, RequestUsage, ResultMessage,
        rule_list::RulePage,
    },
    timing::SEQUENCER_TIMEOUT,
};
use keelhaul_sequencing::{Admitted, Registry};

/// An asset whose rule is left at the default `cost_max`, and two with another rule, one of them at 400,000.
pub const BOND: AssetId = AssetId(2);
pub const EXOTIC: AssetId = AssetId(3);
pub const CAPPED_EXOTIC: AssetId = AssetId(4);
const RULES: [(AssetId, RuleId, u32); 3] =
    [(BOND, RuleId(1), 10_000_000), (EXOTIC, RuleId(2), 10_000_000), (CAPPED_EXOTIC, RuleId(2), 400_000)];

#[derive(Default)]
pub struct Model {
    /// The term and the leader's index.
    pub leader: Option<(u64, u16)>,
    /// Whether the majority is lost just after the next bundle is committed.
    pub is_doomed: bool,
    pub lacks_lease: bool,
    /// Whether the leader says so with each pong, for tests in which commits are slow.
    pub says_what_it_holds: bool,
    pub rate: u64,
    /// By how much the work takes longer than the resolvers report, as when machines are shared.
    pub slowdown: f64,
    /// The time of a pause that the next call to a rule will be charged with.
    pub unexplained: Duration,
    resumes_at: Duration,
    /// What the leader stamps on a bundle.
    pub time: Timestamp,
    pub backlog_bytes: u64,
    /// Whether the archives give that only as a bound.
    pub is_backlog_unknown: bool,
    pub is_store_away: bool,
    /// Whether each bundle's first request is struck.
    pub strikes: bool,
    /// Whether a late `set_date` is refused behind a rise to level 4 in its bundle, as a resolver does below that level.
    pub presumes_rises: bool,
    pub limits: Option<keelhaul_protocol::archive::Limits>,
    /// How many balances each transaction adds to the state.
    pub new_entries_each: i32,
    /// The archives that have forgotten all history.
    pub forgetful: Vec<u16>,
    /// Whether they can read it from the store all the same.
    pub has_store: bool,
    /// What the resolver says of them.
    pub holdups: Vec<Holdup>,
    /// The assets that were given a rule later.
    pub new_rules: Vec<(AssetId, RuleId, u32)>,
    pub registry: Registry,
    /// Each transaction's mark, in sequence order.
    pub marks: Vec<u64>,
    /// Each transaction's reference, in the same order.
    references: Vec<Option<Reference>>,
    /// Answers that are not yet due, and when they will be.
    queue: VecDeque<(Duration, BundleResult)>,
    answered: Vec<BundleResult>,
    clock: Duration,
}

impl Model {
    pub fn new(rate: u64) -> Self {
        Self { leader: Some((1, 0)), rate, ..Self::default() }
    }

    /// Execution stands still for this long. A resolver cannot tell that from a slow call.
    pub fn pause(&mut self, time: Duration) {
        self.queue.iter_mut().for_each(|(due, _)| *due += time);
        self.unexplained = time;
        self.resumes_at = self.resumes_at.max(self.clock) + time;
    }

    /// Appends every bundle, though a real leader would spare the log most repeats. Only those in turn are confirmed.
    fn propose(&mut self, proposal: Proposal) -> Option<Committed> {
        let mut news = None;
        for bundle in proposal.bundles {
            let (channel, number) = (bundle.channel, bundle.number);
            if self.leader.is_some() {
                self.append(&Command::Bundle(Bundle { time: self.time, ..bundle }));
                self.leader = self.leader.filter(|_| !self.is_doomed);
            }
            let mut counted = self.answered.iter().chain(self.queue.iter().map(|(_, answer)| answer)).rev();
            if counted.find(|answer| answer.channel == channel).is_some_and(|last| last.number >= number) {
                news = Some(Committed { channel, through: number, was_relayed: false });
            }
        }
        news
    }

    fn status(&self) -> SequencerStatus {
        SequencerStatus {
            term: self.leader.map_or(0, |(term, _)| term),
            leader: self.leader.map(|(_, index)| NodeId { role: Role::Sequencer, index }),
            committed: self.registry.position().index,
            outage: self.lacks_lease.then(|| keelhaul_protocol::log::OutageKind::NoLease.into()),
            ..SequencerStatus::default()
        }
    }

    pub fn append(&mut self, command: &Command) {
        let (index, mut command) = (self.registry.position().index.next(), command.clone());
        if self.strikes {
            command.strike(0);
        }
        if let (true, Command::Bundle(bundle)) = (self.presumes_rises, &mut command) {
            let mut level = FeatureLevel::FIRST;
            for request in &mut bundle.requests {
                let mut demands = Demands::default();
                request.submission().iter().flat_map(|(_, it)| it.iter()).for_each(|it| demands.add(&it));
                if demands.misplace_date(level) {
                    *request = Request::MisplacedDate;
                }
                level = level.max(demands.raised);
            }
        }
        let command = &command;
        let (Admitted::Bundle(dispositions, _), Command::Bundle(bundle)) =
            (self.registry.admit(index, Default::default(), command).unwrap(), command)
        else {
            return;
        };
        let before = self.marks.len();
        let mut usage = vec![RequestUsage::default(); dispositions.len()];
        for (pair, usage) in bundle.requests.iter().zip(&dispositions).zip(&mut usage) {
            let (Request::Submit { reference, transactions, .. }, Disposition::Sequenced { .. }) = pair
            else {
                continue;
            };
            self.marks.extend(transactions.iter().map(|transaction| mark_of(&transaction)));
            usage.rule_time = transactions.iter().map(|transaction| rule_time(&transaction)).sum();
            usage.new_entries = self.new_entries_each * transactions.len() as i32;
            self.backlog_bytes += transactions.bytes().len() as u64;
            self.references
                .extend((0..transactions.len() as u64).map(|place| Some(reference.clone()?.advanced(place))));
        }
        let outcomes = self.marks[before..].iter().copied().map(outcome_of).collect();
        let work = Duration::from_secs((self.marks.len() - before) as u64) / self.rate as u32
            + usage.iter().map(|usage| usage.rule_time).sum::<Duration>();
        let due = self.queue.back().map_or(self.clock.max(self.resumes_at), |&(due, _)| due)
            + work.mul_f64(1.0 + self.slowdown);
        if let Some(usage) = usage.iter_mut().find(|usage| !usage.rule_time.is_zero()) {
            usage.rule_time += std::mem::take(&mut self.unexplained);
        }
        let (channel, number, seq) = (bundle.channel, bundle.number, self.registry.position().seq);
        self.queue.push_back((
            due,
            BundleResult {
                reasons: Vec::new(),
                channel,
                number,
                index,
                seq,
                originals: dispositions
                    .iter()
                    .filter(|it| matches!(it, Disposition::Repeat(_)))
                    .map(|_| Original::NotKept)
                    .collect(),
                dispositions,
                outcomes,
                usage,
                timing: Default::default(),
            },
        ));
    }

    /// Each transaction is a bundle of its own, and one comes at a time.
    fn look_up(&self, lookup: &Lookup) -> LookupResult {
        match *lookup {
            Lookup::Reference { ref reference, .. } => {
                let place = self.references.iter().position(|known| known.as_ref() == Some(reference));
                LookupResult::Reference(place.map(|place| Seq(place as u64 + 1)))
            }
            Lookup::Entries { from, repeater, .. } => {
                assert!(repeater.is_some(), "a small repeat must not fetch the whole of a large bundle");
                let mark = self.marks[from.0 as usize - 1];
                LookupResult::Entries(vec![ExecutedBundle {
                    brokers: Default::default(),
                    first: from,
                    time: Default::default(),
                    requests: [(1, self.references[from.0 as usize - 1].clone())].iter().collect(),
                    transactions: [crate::marked(mark)].iter().collect(),
                    notes: Notes::NONE,
                    outcomes: [outcome_of(mark)].iter().collect(),
                    particulars: Default::default(),
                    revocation_count: 0,
                }])
            }
            Lookup::Recall { ref stream, through } => {
                let uses =
                    (1..).zip(&self.references).filter_map(|(seq, it)| Some((seq, it.as_ref()?.stream()?)));
                let last = uses.filter(|(_, (its, _))| *its == stream).last();
                let (seq, number) = last.map_or((0, 0), |(seq, (_, number))| (seq, number));
                LookupResult::Recall(Some(Recall { through, next: (number + 1).into(), last_used: Seq(seq) }))
            }
            _ => panic!("the tests look up nothing else"),
        }
    }

    fn progress(&self) -> Progress {
        let position = self.registry.position();
        Progress {
            sequenced: position.seq,
            executed: self.answered.last().map_or(Seq(0), |answer| answer.seq),
            index: self.queue.front().map_or(position.index, |(_, answer)| LogIndex(answer.index.0 - 1)),
            key_time: self.registry.key_time(),
            keys_version: self.registry.keys_version(),
            revocation_count: self.registry.revocation_count(),
            closures: Vec::new(),
            rules_digest: self.rules_digest(),
            halted: self.registry.halted(),
            feature_level: Default::default(),
            hottest: Vec::new(),
            holdups: self.holdups.clone(),
            backlog_bytes: (!self.is_backlog_unknown).then_some(self.backlog_bytes),
        }
    }

    /// How many transactions wait in the log.
    pub fn unanswered(&self) -> usize {
        self.queue.iter().map(|(_, answer)| answer.outcomes.len()).sum()
    }

    fn rules_digest(&self) -> u64 {
        1 + self.new_rules.len() as u64
    }

    fn find(&self, read: &Read) -> ReadResult {
        if let Read::KeyChanges(version) = *read
            && let Some(changes) = self.registry.key_changes_since(version)
        {
            return ReadResult::KeyChanges(self.registry.keys_version(), changes);
        }
        match read {
            Read::Stream(stream, recall) => ReadResult::Stream(self.registry.stream(stream, *recall)),
            Read::RulePage(_) => {
                let (seq, rules) = (self.registry.position().seq, [&RULES[..], &self.new_rules].concat());
                ReadResult::RulePage(RulePage::whole(seq, self.rules_digest(), rules))
            }
            Read::Precedent(reference) => {
                ReadResult::Precedent(self.registry.precedent(reference), self.registry.position().seq)
            }
            Read::DryRun(..) => ReadResult::DryRun(Vec::new()),
            _ => ReadResult::Keys(self.registry.keys_version(), self.registry.keys()),
        }
    }
}

fn mark_of(transaction: &Transaction) -> u64 {
    match transaction.operation {
        Operation::SetPrice { price, .. } => price.0,
        Operation::Move(Movement::Transfer { amount, .. }) => amount.0,
        Operation::Atomic(ref legs) => match legs[0] {
            Movement::Transfer { amount, .. } => amount.0,
            _ => 0,
        },
        _ => 0,
    }
}

fn rule_time(transaction: &Transaction) -> Duration {
    let calls_rule = transaction.movements().iter().any(|movement| movement.asset() != AssetId(1));
    Duration::from_micros(if calls_rule { mark_of(transaction) } else { 0 })
}

fn outcome_of(mark: u64) -> Outcome {
    Outcome { status: Status::Ok, amount: Amount(mark) }
}

/// One node's share of the model.
pub struct Part {
    pub id: NodeId,
    pub topology: Topology,
    pub model: Rc<RefCell<Model>>,
    pub speak_at: Time,
    /// The proposals that a sequencer keeps for when it leads, and when each came.
    pub inbox: VecDeque<(Time, Proposal)>,
}

impl Node for Part {
    fn receive(&mut self, from: NodeId, message: Message, io: &mut dyn Io) -> Result<(), Fatal> {
        let model = self.model.borrow();
        let reply = match message {
            Message::Log(LogMessage::Propose(proposal) | LogMessage::Relay(proposal)) => {
                // A request with an id has at most this many bytes outside its transactions.
                let item_bytes =
                    proposal.bundles.iter().map(|bundle| 64 * bundle.requests.len()).sum::<usize>();
                assert!(item_bytes < Message::item_bytes_max(from.role), "{item_bytes}");
                self.inbox.push_back((io.now(), proposal));
                return Ok(());
            }
            Message::Log(LogMessage::Ping(sent, ..)) => {
                let answers = model.answered.iter().chain(model.queue.iter().map(|(_, answer)| answer));
                if model.says_what_it_holds
                    && model.status().leader == Some(self.id)
                    && let Some(last) = answers.rev().find(|answer| answer.channel.gateway == from)
                {
                    io.send(from, LogMessage::Holds(last.channel, last.number + 1).into());
                }
                Message::Log(LogMessage::Pong(sent, model.status(), None))
            }
            Message::Results(ResultMessage::Resend { channel, from }) => {
                let wanted =
                    model.answered.iter().filter(|answer| answer.channel == channel && answer.number >= from);
                Message::Results(ResultMessage::Results(wanted.cloned().collect()))
            }
            Message::Results(ResultMessage::Read { id, read, .. }) => {
                Message::Results(ResultMessage::ReadResult {
                    id,
                    seq: model.progress().executed,
                    found: model.find(&read),
                })
            }
            Message::Archive(ArchiveMessage::Lookup { id, lookup }) => {
                let result = if model.forgetful.contains(&self.id.index) && !model.has_store {
                    LookupResult::Pruned(Seq(model.marks.len() as u64 + 1))
                } else {
                    model.look_up(&lookup)
                };
                Message::Archive(ArchiveMessage::LookupResult { id, result })
            }
            _ => return Ok(()),
        };
        io.send(from, reply);
        Ok(())
    }

    fn advance(&mut self, io: &mut dyn Io) -> Result<Time, Fatal> {
        let (mut model, now) = (self.model.borrow_mut(), io.now());
        let is_leader = model.leader.is_some_and(|(_, index)| index == self.id.index);
        if self.inbox.back().is_some_and(|&(heard_at, _)| now > heard_at + SEQUENCER_TIMEOUT) {
            self.inbox.clear();
        }
        while let Some((_, proposal)) = self.inbox.pop_front_if(|_| is_leader) {
            if let Some(news) = model.propose(proposal) {
                io.send(news.channel.gateway, LogMessage::Committed(news).into());
            }
        }
        if self.id.role == Role::Resolver {
            model.clock = now;
            while let Some((_, answer)) = model.queue.pop_front_if(|(due, _)| *due <= now) {
                io.send(
                    answer.channel.gateway,
                    Message::Results(ResultMessage::Results(vec![answer.clone()])),
                );
                model.answered.push(answer);
            }
        }
        let (message, period_ms) = match self.id.role {
            Role::Resolver => (Message::Results(ResultMessage::Progress(model.progress())), 25),
            Role::Archive => {
                let status = ArchiveStatus {
                    backlog_bytes: (!model.is_backlog_unknown).then_some(model.backlog_bytes),
                    backlog_bytes_max: Some(model.backlog_bytes),
                    limits: model.limits,
                    backup: (!model.is_store_away).then(|| keelhaul_protocol::archive::BackupEnd {
                        position: model.registry.position(),
                        ..Default::default()
                    }),
                    ..ArchiveStatus::default()
                };
                (Message::Archive(ArchiveMessage::Status(status.into())), 100)
            }
            _ => return Ok(now + Duration::from_millis(1)),
        };
        if now >= self.speak_at {
            self.speak_at = now + Duration::from_millis(period_ms);
            self.topology.of(Role::Gateway).for_each(|gateway| io.send(gateway, message.clone()));
        }
        Ok(now + Duration::from_millis(1))
    }

    fn reconfigure(&mut self, _: &Topology) {}

    fn report(&self) -> Report {
        Report::default()
    }
}
