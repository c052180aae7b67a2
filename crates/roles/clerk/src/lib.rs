//! The clerk, which does the venue's routine work at feature level 2: `settle`, `pay_holders` and `fill_orders`.
//!
//! It keeps nothing that matters, and its transactions are checked like any others, so a wrong plan only wastes an attempt.
//! Start reading at `desk`. crates/roles/clerk/README.md has the design.
//!
//! | module | does |
//! |---|---|
//! | `feed` | gets every write from an archive |
//! | `reader`, `facts` | read from a resolver what the work needs, and keep it current |
//! | `instructions`, `probe` | choose what to settle, and try it first |
//! | `ranges` | has the executors find holders and orders |
//! | `draft`, `outbox` | make one request at a time, and send it to a gateway |
//! | `shift` | keeps two clerks from doing the same work |

mod desk;
mod draft;
mod facts;
mod feed;
mod instructions;
mod metrics;
mod outbox;
mod probe;
mod ranges;
mod reader;
mod shift;

use std::time::Duration;

use keelhaul_clearing::Seq;
use keelhaul_protocol::{
    Fatal, Io, Message, Node, NodeId, ReplicaClient, Report, Role, Time, Topology,
    archive::ArchiveMessage,
    clerical::ClerkMessage,
    keys::KeyProof,
    log::LogIndex,
    results::{Progress, ReadResult, ResultMessage},
};

use self::{desk::Desk, feed::Feed, metrics::Totals, reader::Reader};

/// At level 1, this read is all that it does.
const IDLE_READ_PERIOD: Duration = Duration::from_secs(1);
/// It is unhealthy once it has been kept from its work for this long.
const STUCK_TIME: Duration = Duration::from_secs(10);

/// The clerk role.
pub struct Clerk {
    id: NodeId,
    topology: Topology,
    key: Box<dyn Fn() -> KeyProof + Send>,
    reader: Reader,
    /// The last entry at which the venue is known to have been at level 1. A feed from there shows all instructions in their order.
    before_level_2: Option<LogIndex>,
    desk: Option<Box<Desk>>,
    totals: Totals,
    /// The times of its first turn and its latest.
    turns: Option<(Time, Time)>,
}

impl Clerk {
    /// A clerk that shows whatever `key` gives at the time, since that may be replaced while it runs.
    pub fn new(id: NodeId, topology: &Topology, key: impl Fn() -> KeyProof + Send + 'static) -> Self {
        let resolvers = ReplicaClient::new(id, Role::Resolver, topology);
        Self {
            id,
            topology: topology.clone(),
            key: Box::new(key),
            reader: Reader { resolvers, asked: None, answered_at: None },
            before_level_2: None,
            desk: None,
            totals: Totals::default(),
            turns: None,
        }
    }

    /// Resolvers tell clerks of their progress only at level 2.
    fn on_progress(&mut self, progress: &Progress, now: Time) {
        let desk = self.desk.get_or_insert_with(|| {
            let start = self.before_level_2.take();
            let (after, applied) = start.map_or((progress.index, progress.executed), |index| (index, Seq(0)));
            let feed =
                Feed::new(ReplicaClient::new(self.id, Role::Archive, &self.topology), after, applied, now);
            self.reader.asked = None;
            Box::new(Desk::new(self.id, &self.topology, feed, start.is_none()))
        });
        desk.feed.on_progress(progress.executed, now);
    }

    fn trouble(&self) -> Option<(Duration, &str)> {
        let (first, latest) = self.turns?;
        let reads = (self.reader.answered_at.unwrap_or(first), "no resolver answers it");
        let (since, reason) = self.desk.iter().filter_map(|desk| desk.trouble()).chain([reads]).min()?;
        Some((latest.saturating_sub(since), reason)).filter(|&(time, _)| time > 2 * IDLE_READ_PERIOD)
    }
}

impl Node for Clerk {
    fn receive(&mut self, _: NodeId, message: Message, io: &mut dyn Io) -> Result<(), Fatal> {
        let now = io.now();
        match (message, &mut self.desk) {
            (Message::Results(ResultMessage::Progress(progress)), _) => {
                progress.feature_level.ensure_supported()?;
                self.on_progress(&progress, now);
            }
            (
                Message::Results(ResultMessage::ReadResult { id, seq, found: ReadResult::Extract(extract) }),
                desk,
            ) => match (self.reader.on_answer(id), desk) {
                (Some(asked), Some(desk)) => desk.on_extract(asked, seq, &extract, now),
                (Some(_), None) => self.before_level_2 = extract.before_level_2.or(self.before_level_2),
                (None, _) => {}
            },
            (Message::Archive(ArchiveMessage::Deltas { after, deltas, .. }), Some(desk)) => {
                if let Err(feed::Lost) = desk.feed.on_deltas(after, deltas, now) {
                    tracing::warn!(
                        after = after.0,
                        "loading the open work afresh, as no archive has what follows"
                    );
                    self.desk = None;
                }
            }
            (Message::Clerk(ClerkMessage::Receipt { id, receipt }), Some(desk)) => {
                desk.on_receipt(id, receipt, &mut self.totals, now);
            }
            (Message::Clerk(ClerkMessage::Findings { id, findings }), Some(desk)) => {
                desk.ranges.on_findings(id, findings.as_ref(), &desk.facts, now);
            }
            _ => {}
        }
        Ok(())
    }

    fn advance(&mut self, io: &mut dyn Io) -> Result<Time, Fatal> {
        let now = io.now();
        self.turns.get_or_insert((now, now)).1 = now;
        if let Some(desk) = &mut self.desk {
            return Ok(desk.turn(&mut self.reader, &self.topology, &self.key, io));
        }
        if self.reader.is_free(now) {
            self.reader.ask(None, IDLE_READ_PERIOD, LogIndex(0), io);
        }
        Ok(now + self.reader.resolvers.timeout)
    }

    fn reconfigure(&mut self, topology: &Topology) {
        self.topology = topology.clone();
        self.reader.resolvers.reconfigure(Role::Resolver, topology);
        self.desk.iter_mut().for_each(|desk| desk.outbox.gateways.reconfigure(Role::Gateway, topology));
    }

    fn check_invariants(&self) {
        self.desk.iter().for_each(|desk| desk.check_invariants());
    }

    fn report(&self) -> Report {
        let (desk, (stuck_for, reason)) = (self.desk.as_deref(), self.trouble().unwrap_or_default());
        let (matched, blocked) = desk.map(|desk| desk.instructions.counts()).unwrap_or_default();
        let behind_since = desk.and_then(|desk| desk.instructions.behind_since()).zip(self.turns);
        let behind =
            behind_since.map(|(since, (_, latest))| latest.saturating_sub(since)).unwrap_or_default();
        let report = Report::healthy()
            .not_ready_if(self.reader.answered_at.is_none(), "no resolver has answered it yet")
            .not_ready_if(
                desk.is_some_and(|desk| desk.loading.is_some()),
                "it is loading the open instructions",
            )
            .not_ready_if(stuck_for >= STUCK_TIME, reason)
            .not_ready_if(behind >= STUCK_TIME, "it is behind with instructions that are due")
            .gauge("clerk_behind_seconds", "For how long a due instruction has waited to be tried.", behind)
            .leading(desk.is_some_and(|desk| desk.shift.is_ours))
            .gauge("clerk_stuck_seconds", "For how long it has been kept from its work.", stuck_for)
            .gauge("clerk_instructions", "Matched instructions that it knows of.", matched)
            .gauge(
                "clerk_blocked_instructions",
                "Those that it has tried, and that cannot settle yet.",
                blocked,
            )
            .gauge(
                "clerk_jobs",
                "Events and struck cycles that have not ended.",
                desk.map_or(0, |it| it.ranges.job_count()),
            )
            .gauge(
                "clerk_facts",
                "Accounts, balances, assets and rules that it holds.",
                desk.map_or(0, |it| it.facts.count()),
            );
        self.totals.report(report)
    }
}
