//! The gateway's logic: what stands between a broker's request and the log.
//!
//! A gateway keeps nothing that matters. Its one duty is to tell the truth about each request, and it does
//! so by one rule: **it refuses only what it has never sent**. What it has sent ends in the log's own
//! answer, or in `outcome_unknown`.
//!
//! Callers hand in a [`Call`] with a ticket of their choosing, and collect the ticket again from
//! [`Gateway::take_replies`] within 4.5 s. Calls arrive authenticated and checked for form.
//!
//! | for | see |
//! |---|---|
//! | a submission | `writes` follows it: past `admission`, and along the `line` into the log. `recalls` bounds repeats. |
//! | a read | `reads` says what is asked, and `asks` puts the question to other nodes. |
//! | what the gateway knows | the `keys`, the rest of the `cluster`, and its own `distance` from the log |
//! | what it measures | the rate of answers, in `meter` |

mod admission;
mod asks;
mod call;
mod cluster;
mod distance;
mod keys;
mod line;
mod meter;
mod reads;
mod recalls;
mod writes;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

pub use call::{Call, Reply, Results, StateCursor, StatePage, Submission};
pub use cluster::{NodeView, Overview};
use keelhaul_clearing::BrokerId;
use keelhaul_protocol::{
    Fatal, Hash, Histogram, Io, Message, Node, NodeId, Report, Role, Time, Topology,
    api::{Code, Failure},
    archive::ArchiveMessage,
    log::{KeyChange, LogMessage},
    results::ResultMessage,
};
pub use keys::{Keyring, key_hash};
use serde::{Deserialize, Serialize};

use crate::{
    admission::Admission,
    asks::{Asks, Question},
    cluster::Cluster,
    distance::Distance,
    keys::Keys,
    line::{Job, Line, Task},
    reads::Purpose,
    recalls::Recalls,
};

/// Every call is answered within this time, which leaves some of the promised 5 s for the network.
const PATIENCE: Duration = Duration::from_millis(4_400);

/// What an operator may tune.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// New transactions are refused while more than this waits to be published.
    pub backlog_budget_bytes: u64,
    /// Under overload, the queue is held to about this wait.
    pub queue_delay_ms: u64,
    /// A busy gateway proposes one bundle in this time.
    pub bundle_period_us: u64,
}

impl Default for Settings {
    fn default() -> Self {
        Self { backlog_budget_bytes: 3 << 30, queue_delay_ms: 90, bundle_period_us: 2_000 }
    }
}

/// A gateway whose callers mark their calls with a `Ticket`.
pub struct Gateway<Ticket = u64> {
    cluster: Cluster,
    distance: Distance,
    admission: Admission,
    line: Line<Ticket>,
    asks: Asks<Purpose<Ticket>>,
    keys: Keys,
    replies: Vec<(Ticket, Result<Reply, Failure>)>,
    failures: BTreeMap<Code, u64>,
    confirmed: u64,
    /// From a transaction's arrival to its result.
    waits: Histogram,
    /// The log's part of that: from a bundle's proposal to its commit.
    commits: Histogram,
    recalls: Recalls,
    is_ready: bool,
}

impl<Ticket> Gateway<Ticket> {
    /// A gateway that knows the cluster's first keys by their [`key_hash`].
    pub fn new(
        id: NodeId,
        topology: &Topology,
        settings: Settings,
        keys: impl IntoIterator<Item = (Hash, BrokerId)>,
    ) -> Self {
        Self {
            cluster: Cluster::new(topology, settings.backlog_budget_bytes),
            distance: Distance::new(id),
            admission: Admission::new(
                Duration::from_millis(settings.queue_delay_ms),
                topology.of(Role::Gateway).count(),
            ),
            line: Line::new(id, Duration::from_micros(settings.bundle_period_us)),
            asks: Asks::default(),
            keys: Keys::new(keys),
            replies: Vec::new(),
            failures: BTreeMap::new(),
            confirmed: 0,
            waits: Histogram::default(),
            commits: Histogram::default(),
            recalls: Recalls::default(),
            is_ready: false,
        }
    }

    /// Takes in a call. [`Node::advance`] must follow.
    pub fn call(&mut self, ticket: Ticket, call: Call, io: &mut dyn Io) {
        let now = io.now();
        let task = match call {
            Call::Submit(submission) if submission.transactions.is_empty() => {
                return self.reply(ticket, Reply::Results(Results::new()));
            }
            Call::Submit(submission) => Task::Submit { submission, recalled: Results::new() },
            Call::SetKey { key, broker, author } => {
                let initial_venue_keys = self.keys.initial_venue_keys();
                Task::SetKey(KeyChange { key, broker, author, initial_venue_keys })
            }
            Call::Barrier => Task::Barrier(None),
            Call::Read { read, min_seq: None } => Task::Barrier(Some(read)),
            Call::Read { read, min_seq: Some(min_seq) } => return self.read(ticket, read, min_seq, io),
            Call::Lookup(lookup) => return self.ask_for(ticket, Question::Lookup(lookup), io),
            Call::Prove(account, asset) => return self.ask_for(ticket, Question::Proof(account, asset), io),
            Call::State(cursor) => return self.ask_for(ticket, Question::State(cursor), io),
            Call::Overview => {
                return self.reply(ticket, Reply::Overview(Box::new(self.cluster.overview(now))));
            }
            Call::Ping => {
                let is_in_touch = self.is_connected(now) && !self.distance.is_remote(now);
                return self.reply(ticket, Reply::Connected(is_in_touch));
            }
        };
        let arrived_after = self.cluster.progress.executed;
        self.admit(Job { ticket, task, arrived_at: now, is_in_doubt: false, arrived_after }, io);
    }

    /// The calls that have ended since this was last asked.
    pub fn take_replies(&mut self) -> Vec<(Ticket, Result<Reply, Failure>)> {
        std::mem::take(&mut self.replies)
    }

    /// The keys in force, once this gateway has learnt which of the first ones were revoked.
    pub fn keyring(&self) -> Option<&Arc<Keyring>> {
        self.keys.ring()
    }

    fn is_connected(&self, now: Time) -> bool {
        self.cluster.is_connected(now) && self.keys.ring().is_some()
    }

    fn reply(&mut self, ticket: Ticket, reply: Reply) {
        self.replies.push((ticket, Ok(reply)));
    }

    fn fail(&mut self, ticket: Ticket, failure: Failure) {
        *self.failures.entry(failure.code).or_default() += 1;
        self.replies.push((ticket, Err(failure)));
    }
}

impl<Ticket> Node for Gateway<Ticket> {
    fn receive(&mut self, from: NodeId, message: Message, io: &mut dyn Io) -> Result<(), Fatal> {
        let now = io.now();
        match message {
            Message::Log(LogMessage::Leading { term, committed }) => {
                let is_new = self.cluster.hear_leader(from, term, committed, now);
                if is_new {
                    self.line.follow(from, io);
                }
            }
            Message::Log(LogMessage::Committed { channel, number }) => {
                if let Some(delay) = self.line.commit(channel, number, now) {
                    self.admission.note_commit(delay);
                    self.commits.observe(1, delay);
                }
            }
            Message::Log(LogMessage::Echo(sent)) => self.distance.hear_echo(sent, now),
            Message::Log(LogMessage::RoundTrip(theirs)) => self.distance.hear_other(from, theirs, now),
            Message::Results(ResultMessage::Results(answers)) => {
                self.cluster.hear_resolver(now);
                answers.iter().for_each(|answer| self.take_answer(answer, io));
            }
            Message::Results(ResultMessage::Progress(progress)) => self.cluster.hear_progress(progress, now),
            Message::Results(ResultMessage::ReadResult { id, seq, found }) => {
                self.take_found(from, id, seq, found, io)
            }
            Message::Archive(ArchiveMessage::Holding(holding)) => {
                self.cluster.hear_holding(from, holding, now)
            }
            Message::Archive(message) => self.take_archive_message(from, message, io),
            Message::Settled(settled) => self.cluster.hear_settled(settled),
            Message::Report(report) => self.cluster.hear_report(from, report, now),
            _ => {}
        }
        Ok(())
    }

    fn advance(&mut self, io: &mut dyn Io) -> Result<Time, Fatal> {
        self.is_ready = self.is_connected(io.now());
        self.refresh_keys(io);
        self.distance.poll(&self.cluster, io);
        let line_due = self.advance_line(io);
        Ok(line_due.min(self.advance_asks(io)))
    }

    fn reconfigure(&mut self, topology: &Topology) {
        self.cluster.topology = topology.clone();
    }

    fn report(&self) -> Report {
        let mut report = Report::healthy()
            .not_ready_if(!self.is_ready, "it cannot reach a leader and a resolver")
            .counter("transactions_confirmed_total", "Transactions answered with a result.", self.confirmed)
            .counter("recalls_total", "Lookups of the results of a repeated request.", self.recalls.begun)
            .gauge("keys_version", "The number of key changes that this gateway knows.", self.keys.version())
            .histogram("wait_seconds", "Time from a transaction's arrival to its result.", &self.waits)
            .histogram("commit_seconds", "Time from proposing a bundle to its commit.", &self.commits);
        for (code, &count) in &self.failures {
            report = report
                .counter("errors_total", "Transactions answered with an error.", count)
                .label("code", code.name());
        }
        self.admission.report(self.line.report(report))
    }
}
