//! One replica of the ledger.
//!
//! Only the leader answers, and only once it has applied everything committed before its term. The others
//! pass requests on to it, so a replica with an old or empty disk has no say in any answer. A read also
//! waits until a majority confirms the leader, so no answer is older than one given before it was asked for.
//!
//! The leader keeps the slot clock and has one command in the log at a time. Every request is therefore
//! judged against the very state that it would change, and one that changes nothing never reaches the disk.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use keelhaul_disk::{Disk, DiskWatch};
use keelhaul_protocol::{
    Fatal, Io, Message, Node, NodeId, Report, Role, Time, Topology,
    epochs::EpochMessage,
    lease::LeaseMessage,
    ledger::{Author, Head, LedgerMessage, Request, Response},
    log::LogIndex,
};
use keelhaul_replicated_log::{
    Replica,
    operator::{Order, Survey},
};
use serde::{Deserialize, Serialize};

use crate::{
    final_ends::FinalEnds,
    read_index::ReadIndex,
    seeded_rewrite,
    state_machine::{Command, StateMachine},
};

/// How much of the log one turn applies: about a millisecond of reading and hashing.
const APPLY_BYTES_MAX: usize = 512 * 1024;
/// A replica that has more commands than this left to apply could not take over at once.
const READY_LAG_COMMANDS: u64 = 16;
/// Writes that may wait for their turn in the log.
const QUEUED_MAX: usize = 64;
/// The public's writes get in only while the queue is shorter than this, so they cannot crowd out the venue's.
const QUEUED_PUBLIC_MAX: usize = 16;
/// Requests that may wait for the leader's answer.
const FORWARDED_MAX: usize = 4096;
/// How long they wait.
const FORWARD_TIMEOUT: Duration = Duration::from_secs(2);

/// The ledger's part of the configuration file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, smart_default::SmartDefault)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// One slot in this many ends with a rewrite, if there is anything to rewrite. 0 means none does.
    /// A rewrite wastes three or four slots, so the default costs about 3% of them.
    #[default = 120]
    pub rewrite_one_in: u32,
    /// Decides which slots those are, and what each rewrite does.
    #[default = 1]
    pub rewrite_seed: u64,
}

/// Slots are long, so the ledger can afford a calmer log than the sequencers', and a smaller cache.
fn log_settings() -> keelhaul_replicated_log::Settings {
    keelhaul_replicated_log::Settings {
        heartbeat_ms: 50,
        election_ms: 300,
        tail_cache_bytes_max: 16 << 20,
        // Writing behind gains nothing at one entry a slot, and would let the saved state get ahead of the log on disk.
        write_behind_bytes_max: 0,
        ..Default::default()
    }
}

/// Who waits for an answer.
enum Caller {
    Node(NodeId, u64),
    Local(Box<dyn FnOnce(Response) + Send>),
}

impl Caller {
    fn respond(self, response: Response, io: &mut dyn Io) {
        match self {
            Self::Node(node, id) => io.send(node, Message::Ledger(LedgerMessage::Response { id, response })),
            Self::Local(callback) => callback(response),
        }
    }
}

/// A request that waits for the leader's answer. It is given up as soon as that leader is.
struct Forwarded {
    leader: NodeId,
    deadline: Time,
    caller: Caller,
}

/// What a leader has in hand. It is dropped with the term, and the callers try again.
struct Leadership {
    term: u64,
    /// What its heads bear. It is never 0, which stands for none.
    id: u64,
    /// The term's barrier has been applied.
    is_current: bool,
    /// The command that is in the log but not yet applied.
    in_flight: Option<(LogIndex, Option<Caller>)>,
    queue: VecDeque<(Author, Request, Caller)>,
    reads: ReadIndex<(Author, Request, Caller)>,
}

/// One replica of the base ledger.
pub struct Ledger {
    settings: Settings,
    slot: Duration,
    /// The base ledger is not the venue's, so its disks brake nothing. If they fill, settlement waits.
    disk_watch: DiskWatch,
    replica: Replica,
    state: StateMachine,
    leadership: Option<Leadership>,
    final_ends: FinalEnds,
    /// Followers track it too, so that a new leader does not cut a slot short.
    slot_end: Time,
    /// By the id under which each went to the leader.
    forwarded: BTreeMap<u64, Forwarded>,
}

impl Ledger {
    /// Opens a replica on its disk, which may be empty.
    pub fn new(
        id: NodeId,
        topology: &Topology,
        settings: Settings,
        disk: Box<dyn Disk>,
    ) -> Result<Self, Fatal> {
        let (disk_watch, mut state) = (DiskWatch::new(&*disk), StateMachine::open(disk.share())?);
        let mut replica = Replica::open(id, topology, log_settings(), disk)?;
        replica.compare_from(state.last_append()?);
        Ok(Self {
            settings,
            slot: topology.slot,
            disk_watch,
            state,
            replica,
            leadership: None,
            final_ends: FinalEnds::default(),
            slot_end: topology.slot,
            forwarded: BTreeMap::new(),
        })
    }

    /// Takes a request from this process. If there will be no answer, `callback` is dropped uncalled, and
    /// a write may or may not have happened.
    pub fn ask(
        &mut self,
        author: Author,
        request: Request,
        callback: impl FnOnce(Response) + Send + 'static,
        io: &mut dyn Io,
    ) {
        self.route(author, request, Caller::Local(Box::new(callback)), io);
    }

    /// The end of the chain as far as this replica has applied the log.
    pub fn head(&self) -> Head {
        self.state.chain().head()
    }

    fn route(&mut self, author: Author, request: Request, caller: Caller, io: &mut dyn Io) {
        if self.replica.leading().is_some() {
            return self.enqueue(author, request, caller);
        }
        // Otherwise the request is dropped, and its sender tries another replica.
        if let Some(leader) = self.replica.leader()
            && self.forwarded.len() < FORWARDED_MAX
        {
            let id = io.random();
            self.forwarded.insert(id, Forwarded { leader, deadline: io.now() + FORWARD_TIMEOUT, caller });
            io.send(leader, Message::Ledger(LedgerMessage::Forward { id, author, request }));
        }
    }

    /// Queues a write for the log, or a read for the leader's confirmation.
    fn enqueue(&mut self, author: Author, request: Request, caller: Caller) {
        let term = self.replica.leading();
        let Some(leadership) = self
            .leadership
            .as_mut()
            .filter(|leadership| leadership.is_current && Some(leadership.term) == term)
        else {
            return;
        };
        // An append may be the child of one that is still on its way into the log.
        let may_follow = author == Author::Venue
            && matches!(request, Request::Append(_))
            && (leadership.in_flight.is_some() || !leadership.queue.is_empty());
        let queued_max = if author == Author::Public { QUEUED_PUBLIC_MAX } else { QUEUED_MAX };
        if !may_follow && !self.state.chain().would_change(author, &request) {
            leadership.reads.push((author, request, caller));
        } else if leadership.queue.len() < queued_max {
            leadership.queue.push_back((author, request, caller));
        }
    }

    /// Carries out an operator's order, if there is one, and says how this replica stands. Empty slots are no history.
    pub fn answer_operator(&mut self, order: Option<Order>, io: &mut dyn Io) -> Result<Survey, Fatal> {
        let mut survey = self.replica.answer_operator(order, io)?;
        let is_applied = self.replica.is_ready() && self.state.applied() >= self.replica.committed();
        survey.holds_history &= !is_applied || self.head().tip().height.0 > 0;
        Ok(survey)
    }

    /// See [`Replica::prepare_to_stop`].
    pub fn prepare_to_stop(&mut self, io: &mut dyn Io) -> bool {
        self.replica.prepare_to_stop(io)
    }

    /// Answers the reads that a majority has confirmed, and says when to look again.
    fn serve_reads(&mut self, io: &mut dyn Io) -> Result<Time, Fatal> {
        while let Some((author, request, caller)) =
            self.leadership.as_mut().and_then(|leadership| leadership.reads.pop_confirmed(&self.replica))
        {
            if self.state.chain().would_change(author, &request) {
                // It is a write that would have been rejected when it came, but the chain has moved since.
                self.enqueue(author, request, caller);
            } else if let Some(response) = self.state.read(&mut self.replica, author, request)? {
                self.respond(caller, response, io);
            } else if self.state.applied() == LogIndex(0) {
                // The state was discarded. It starts its term's work afresh, and so answers nothing until it has caught up.
                self.leadership = None;
                return Ok(io.now());
            }
        }
        Ok(self.leadership.as_mut().map_or(Time::MAX, |leadership| {
            leadership.reads.advance(&self.replica.peers(), self.replica.life(), io)
        }))
    }

    fn respond(&self, caller: Caller, mut response: Response, io: &mut dyn Io) {
        (response.head.term, response.head.index) = (self.replica.term(), self.state.applied().0);
        response.head.leadership = self.leadership.as_ref().map_or(0, |leadership| leadership.id);
        response.head.slot_left_ms = self.slot_end.saturating_sub(io.now()).as_millis() as u64;
        caller.respond(response, io);
    }

    /// Applies some of what is committed, and says whether there was any.
    fn apply(&mut self, io: &mut dyn Io) -> Result<bool, Fatal> {
        if self.state.applied() >= self.replica.committed() {
            return Ok(false);
        }
        let commands = self.replica.read(self.state.applied().next(), APPLY_BYTES_MAX)?;
        for bytes in &commands {
            let command = Command::decode(bytes)?;
            let ends_slot = matches!(command, Command::EndSlot(_));
            let before = self.head();
            let response = self.state.apply(command)?;
            let own_caller = self.take_applied_caller();
            // Only the leader that proposed a change logs it, so that a replay at a restart stays silent.
            if own_caller.is_some() {
                log_changes(&before, &self.head());
            }
            if ends_slot {
                self.begin_slot(own_caller.is_some(), io.now());
            }
            if let Some((caller, response)) = own_caller.flatten().zip(response) {
                self.respond(caller, response, io);
            }
        }
        self.state.save_if_due(self.replica.committed())?;
        Ok(!commands.is_empty())
    }

    /// If the command just applied is this leader's own, gives whoever waits for it.
    fn take_applied_caller(&mut self) -> Option<Option<Caller>> {
        let leadership = self.leadership.as_mut()?;
        let (_, caller) = leadership.in_flight.take_if(|(index, _)| *index == self.state.applied())?;
        leadership.is_current = true;
        Some(caller)
    }

    /// A leader keeps to its grid, unless it is so late that the new slot would be cut in half.
    fn begin_slot(&mut self, is_own: bool, now: Time) {
        let is_on_time = is_own && now < self.slot_end + self.slot / 2;
        self.slot_end = if is_on_time { self.slot_end } else { now } + self.slot;
    }

    /// Notices a term's start or end. A leader that the archives do not believe may lack final entries, so it serves nobody.
    fn track_leadership(&mut self, io: &mut dyn Io) {
        let term = self.replica.leading().filter(|_| !self.replica.is_opposed());
        if self.leadership.as_ref().map(|leadership| leadership.term) != term {
            self.leadership = term.map(|term| Leadership {
                term,
                id: io.random() | 1,
                is_current: false,
                in_flight: None,
                queue: VecDeque::new(),
                reads: ReadIndex::new(io),
            });
        }
    }

    /// Holds the chain to the archives' records before any more of it is served. It says whether that ended the leadership.
    fn check_final_ends(&mut self, io: &mut dyn Io) -> Result<bool, Fatal> {
        let current = self.leadership.as_ref().filter(|it| it.is_current).map(|it| it.id);
        let may_serve = current.map_or(Ok(true), |it| self.final_ends.check(&mut self.state, it, io))?;
        self.leadership.take_if(|_| !may_serve);
        self.replica.note_lacked_floor(self.final_ends.lacked(&mut self.state)?);
        Ok(!may_serve)
    }

    /// Does the leader's next job, if the log is free for it, and says whether there was one.
    fn propose(&mut self, io: &mut dyn Io) -> Result<bool, Fatal> {
        let Some(leadership) = self.leadership.as_mut().filter(|leadership| leadership.in_flight.is_none())
        else {
            return Ok(false);
        };
        let (command, caller) = if !leadership.is_current {
            (Command::Barrier, None)
        } else if io.now() >= self.slot_end {
            let Settings { rewrite_seed, rewrite_one_in } = self.settings;
            let rewrite = seeded_rewrite(rewrite_seed, rewrite_one_in, self.state.chain().head().slot);
            (Command::EndSlot(rewrite), None)
        } else if let Some((author, request, caller)) = leadership.queue.pop_front() {
            if !self.state.chain().would_change(author, &request) {
                leadership.reads.push((author, request, caller));
                return Ok(true);
            }
            (Command::Serve(author, request), Some(caller))
        } else {
            return Ok(false);
        };
        leadership.in_flight =
            self.replica.propose(command.encode(io.wall_clock())).map(|index| (index, caller));
        Ok(leadership.in_flight.is_some())
    }
}

fn log_changes(before: &Head, after: &Head) {
    if after.rewrites > before.rewrites {
        tracing::info!(
            slot = after.slot,
            tip_before = before.tip().height.0,
            tip_now = after.tip().height.0,
            "rewrote the newest entries"
        );
    }
    if after.notes > before.notes {
        tracing::info!(number = after.notes, "added a note to the notice board");
    }
}

impl Node for Ledger {
    fn receive(&mut self, from: NodeId, message: Message, io: &mut dyn Io) -> Result<(), Fatal> {
        match (from.role, message) {
            (Role::Ledger, Message::Consensus(bytes)) => self.replica.receive(from, &bytes, io)?,
            (_, Message::Epoch(EpochMessage::Answer(answer))) => {
                self.replica.hear_archive(from, &answer, io);
                self.final_ends.hear(from, &answer);
            }
            (Role::Ledger, Message::Ledger(LedgerMessage::Forward { id, author, request })) => {
                self.enqueue(author, request, Caller::Node(from, id));
            }
            // A replica forgets its leader as soon as it takes part in a later term.
            (Role::Ledger, Message::Ledger(LedgerMessage::ConfirmLeader { round, life }))
                if self.replica.leader() == Some(from) && !self.replica.is_outlived(from, life) =>
            {
                io.send(
                    from,
                    Message::Ledger(LedgerMessage::LeaderConfirmed { round, life: self.replica.life() }),
                );
            }
            (Role::Ledger, Message::Ledger(LedgerMessage::LeaderConfirmed { round, life }))
                if !self.replica.is_outlived(from, life) =>
            {
                if let Some(leadership) = &mut self.leadership {
                    leadership.reads.on_confirmation(from, round);
                }
            }
            (Role::Ledger, Message::Ledger(LedgerMessage::Response { id, response })) => {
                if let Some(Forwarded { caller, .. }) = self.forwarded.remove(&id) {
                    caller.respond(response, io);
                }
            }
            (_, Message::Lease(LeaseMessage::ReadLedger { id, request })) => {
                self.route(Author::Public, request, Caller::Node(from, id), io);
            }
            (role, Message::Ledger(LedgerMessage::Request { id, request })) => {
                let author = match role {
                    Role::Poster => Author::Venue,
                    Role::Referee => Author::Referee,
                    Role::Archive => Author::Archive,
                    _ => Author::Public,
                };
                self.route(author, request, Caller::Node(from, id), io);
            }
            _ => {}
        }
        Ok(())
    }

    fn advance(&mut self, io: &mut dyn Io) -> Result<Time, Fatal> {
        self.disk_watch.advance(0, [], io);
        let wake = self.replica.advance(io)?;
        self.state.stay_within(self.replica.last())?;
        self.track_leadership(io);
        let has_applied = self.apply(io)?;
        let has_resigned = self.check_final_ends(io)?;
        let wake = wake.min(self.serve_reads(io)?);
        let has_proposed = self.propose(io)?;
        let (now, leader) = (io.now(), self.replica.leader());
        self.forwarded.retain(|_, waiting| waiting.deadline > now && Some(waiting.leader) == leader);
        if has_applied || has_resigned || has_proposed {
            return Ok(now);
        }
        // A slot that is overdue waits for the command in flight, whose commit will wake this replica.
        let slot_end = (self.leadership.is_some() && self.slot_end > now).then_some(self.slot_end);
        Ok(self.forwarded.values().map(|waiting| waiting.deadline).chain(slot_end).fold(wake, Time::min))
    }

    fn check_invariants(&self) {
        self.state.chain().check_invariants();
        assert!(self.forwarded.len() <= FORWARDED_MAX);
        assert!(self.leadership.as_ref().is_none_or(|leadership| leadership.queue.len() <= QUEUED_MAX));
    }

    fn reconfigure(&mut self, topology: &Topology) {
        self.replica.reconfigure(topology);
    }

    fn report(&self) -> Report {
        let head = self.head();
        let is_replaying = self.leadership.as_ref().is_some_and(|leadership| !leadership.is_current);
        let is_behind = self.replica.committed().0 > self.state.applied().0 + READY_LAG_COMMANDS;
        self.disk_watch
            .report(self.replica.report())
            .not_ready_if(is_behind, "it is applying the log")
            .not_ready_if(is_replaying, "it leads, but has not yet applied the whole log")
            .counter("slots_total", "Slots since the base ledger began.", head.slot)
            .gauge("height", "The newest entry on the base ledger.", head.included().height.0)
            .gauge("final_height", "The newest entry that no rewrite can reach.", head.finalized.height.0)
            .gauge("pending_appends", "Entries that wait for a slot.", head.pending.len())
            .counter("rewrites_total", "Times that the newest entries were rewritten.", head.rewrites)
            .counter("notes_total", "Challenges and verdicts recorded.", head.notes)
    }
}
