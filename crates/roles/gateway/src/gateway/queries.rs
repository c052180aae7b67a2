//! What a gateway asks of resolvers and archives, for its callers or for itself, and what it does with the answers.

use std::time::Duration;

use keelhaul_clearing::{BrokerId, Seq};
use keelhaul_protocol::{
    Io, NodeId, Time,
    api::Code,
    archive::{ArchiveMessage, LookupResult},
    log::{LogIndex, StreamId},
    results::{Precedent, Read, ReadResult},
    timing::{FAILOVER_MAX, GATEWAY_CALL_TIMEOUT},
};

use super::{Caller, Continuation, Gateway, PROBE_PERIOD, deduplication::without_lookup, recalls};
use crate::{
    answers::{fits_lookup, fits_proof, fits_read},
    call::Reply,
    hedged_requests::Query,
    state_export::{StateCursor, StatePage, state_page},
};

/// After this long, a query for the keys or for the times of calls is given up and made anew.
const REFRESH_TIMEOUT: Duration = GATEWAY_CALL_TIMEOUT.checked_div(8).unwrap();

impl<Ticket> Gateway<Ticket> {
    pub(super) fn read(
        &mut self,
        ticket: Caller<Ticket>,
        reader: BrokerId,
        read: Read,
        min_seq: Seq,
        io: &mut dyn Io,
    ) {
        if self.cluster.has_resolver(io.now()) {
            self.request_for(ticket, Query::Read { reader, read, min_seq, min_index: LogIndex(0) }, io);
        } else {
            self.fail(ticket, Code::Unavailable.because("this gateway reaches no resolver"));
        }
    }

    /// Makes a query whose answer is a caller's reply.
    pub(super) fn request_for(&mut self, ticket: Caller<Ticket>, query: Query, io: &mut dyn Io) {
        if let Some(doubt) = self.cluster.doubt(io.now()) {
            return self.fail(ticket, Code::Unavailable.because(doubt));
        }
        self.request(query, Continuation::Reply(ticket), io.now() + GATEWAY_CALL_TIMEOUT, io);
    }

    pub(super) fn request(
        &mut self,
        mut query: Query,
        continuation: Continuation<Ticket>,
        deadline: Time,
        io: &mut dyn Io,
    ) {
        if let Query::Read { read: read @ Read::KeyChanges(_), .. } = &mut query {
            *read = self.keys.next_read();
        }
        let is_over_share = self.requests.is_over_share(&query);
        match continuation {
            Continuation::Reply(ticket) if is_over_share => self.fail(
                ticket,
                Code::Overloaded.because("too many of this broker's reads and dry runs are under way"),
            ),
            _ if is_over_share || self.requests.is_full_for(&query) => self.give_up(continuation),
            _ => self.requests.request(query, continuation, deadline, &self.cluster.topology, io),
        }
    }

    /// A gateway that has just started asks for the keys as of the log's end, if a leader tells it of that.
    pub(super) fn refresh_keys(&mut self, io: &mut dyn Io) {
        let progress = &self.cluster.progress;
        let is_due = self.keys.is_older_than(progress.keys_version) && self.cluster.has_listened(io.now());
        if is_due && !self.keys.is_asking {
            self.keys.is_asking = true;
            let committed =
                if self.keys.keyring().is_none() { self.cluster.committed() } else { LogIndex(0) };
            let query = Query::Read {
                reader: BrokerId::VENUE,
                read: Read::KeyChanges(0),
                min_seq: Seq(0),
                min_index: committed.max(progress.index),
            };
            self.request(query, Continuation::Keys, io.now() + REFRESH_TIMEOUT, io);
        }
    }

    /// Asks which rules the assets have, if a resolver's digest shows that this has changed.
    pub(super) fn refresh_rules(&mut self, io: &mut dyn Io) {
        let progress = &self.cluster.progress;
        let rules = &mut self.admission.rules;
        rules.is_known |= rules.digest == progress.rules_digest && self.cluster.is_connected(io.now());

        // A gateway that has just started lets the rules that wait in the log be set first.
        let may_ask = rules.is_known || self.is_ready;
        if rules.is_behind(progress) && !rules.is_asking && may_ask {
            rules.is_asking = true;
            let query = Query::Read {
                reader: BrokerId::VENUE,
                read: Read::RulePage(rules.cursor),
                min_seq: rules.read_after,
                min_index: progress.index,
            };
            self.request(query, Continuation::Rules, io.now() + REFRESH_TIMEOUT, io);
        }
    }

    /// Results come unasked, so only a read shows that the resolvers hear this gateway. An idle gateway makes one itself.
    pub(super) fn probe_resolvers(&mut self, io: &mut dyn Io) {
        let now = io.now();
        let silence = now.saturating_sub(self.read_answered_at);
        self.can_read = silence < FAILOVER_MAX;
        if silence >= PROBE_PERIOD && self.probe_timer.due(now) {
            let read = Read::Stream(StreamId { broker: BrokerId::VENUE, name: String::new() }, None);
            let query =
                Query::Read { reader: BrokerId::VENUE, read, min_seq: Seq(0), min_index: LogIndex(0) };
            self.request(query, Continuation::Probe, now + PROBE_PERIOD, io);
        }
    }

    pub(super) fn advance_requests(&mut self, io: &mut dyn Io) -> Time {
        let (expired, due) = self.requests.advance(&self.cluster.topology, io);
        expired.into_iter().for_each(|continuation| self.give_up(continuation));
        due
    }

    /// Ends a query that got no answer in time, or one of the wrong kind.
    pub(super) fn give_up(&mut self, continuation: Continuation<Ticket>) {
        match continuation {
            Continuation::Reply(ticket) => {
                self.fail(ticket, Code::Unavailable.because("no node could serve this read in time"))
            }
            Continuation::Duplicate(job, search) => {
                let failure = search.unanswered();
                self.end_search(job, search, failure);
            }
            Continuation::Refusal(job, failure, permit) => {
                self.duplicate_lookups.end(permit);
                self.fail(job.ticket, without_lookup(failure));
            }
            Continuation::Recall(stream) => self.end_recall(&stream, recalls::unanswered()),
            Continuation::Keys => self.keys.is_asking = false,
            Continuation::Probe => {}
            Continuation::Rules => self.admission.rules.is_asking = false,
        }
    }

    pub(super) fn on_read_result(
        &mut self,
        from: NodeId,
        id: u64,
        seq: Seq,
        found: ReadResult,
        io: &mut dyn Io,
    ) {
        if !self.requests.awaits(
            id,
            from,
            |it| matches!(it, Query::Read { read, .. } if fits_read(read, &found)),
        ) {
            return;
        }
        let Some(continuation) = self.requests.close(id, from) else { return };
        self.read_answered_at = io.now();
        match &found {
            ReadResult::Keys(version, changes) => self.keys.learn_all(*version, changes),
            ReadResult::KeyChanges(version, changes) => self.keys.learn_changes(*version, changes),
            ReadResult::RulePage(page) => self.admission.rules.learn(seq, page),
            _ => {}
        }
        match (continuation, found) {
            (Continuation::Reply(ticket), found) => self.reply(ticket, Reply::Found(seq, found)),
            (Continuation::Refusal(job, failure, permit), ReadResult::Precedent(precedent, through)) => {
                self.refuse_unless(precedent, through, (job, failure, permit), io)
            }
            (continuation, _) => self.give_up(continuation),
        }
    }

    pub(super) fn on_archive_message(&mut self, from: NodeId, message: ArchiveMessage, io: &mut dyn Io) {
        match message {
            ArchiveMessage::LookupResult { id, result } => {
                if !self.requests.awaits(
                    id,
                    from,
                    |it| matches!(it, Query::Lookup(it) if fits_lookup(it, &result)),
                ) {
                    return;
                }
                if matches!(result, LookupResult::Pruned(_))
                    && !self.requests.is_lacking(id, from, &self.cluster.topology, io)
                {
                    return;
                }
                let Some(continuation) = self.requests.close(id, from) else { return };
                match (continuation, result) {
                    (Continuation::Duplicate(job, search), result) => {
                        self.continue_search(job, search, result, io)
                    }
                    (Continuation::Reply(ticket), result) => self.reply(ticket, Reply::Lookup(result)),
                    (Continuation::Recall(stream), LookupResult::Recall(recall)) => {
                        self.on_recall(&stream, recall)
                    }
                    (Continuation::Refusal(job, failure, permit), LookupResult::Recall(Some(recall))) => {
                        let next = recall.next.number();
                        let is_used = job.stream().is_some_and(|(_, number)| number < next);
                        let precedent = is_used.then_some(Precedent::Stream { next });
                        self.refuse_unless(precedent, recall.last_used, (job, failure, permit), io)
                    }
                    (continuation, _) => self.give_up(continuation),
                }
            }
            ArchiveMessage::Proof { id, batch, path } => {
                let fits = |it: &Query| matches!(*it, Query::Proof(account, asset) if fits_proof(account, asset, &path));
                if self.requests.awaits(id, from, fits) {
                    self.pass_on(id, from, Reply::Path(batch, path));
                }
            }
            ArchiveMessage::Page(..) | ArchiveMessage::Deltas { .. } => {
                self.pass_on_state(from, |cursor| state_page(cursor, from.index, &message));
            }
            _ => {}
        }
    }

    fn pass_on(&mut self, id: u64, from: NodeId, reply: Reply) {
        if let Some(Continuation::Reply(ticket)) = self.requests.close(id, from) {
            self.reply(ticket, reply);
        }
    }

    fn pass_on_state(&mut self, from: NodeId, page_for: impl Fn(Option<StateCursor>) -> Option<StatePage>) {
        for (id, cursor) in self.requests.state_cursors() {
            if let Some(page) = page_for(cursor) {
                self.pass_on(id, from, Reply::State(page));
            }
        }
    }
}
