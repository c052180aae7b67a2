//! Brokers that submit and read at any gateway, and write down all that they send and get.

use std::{collections::BTreeMap, time::Duration};

use keelhaul_clearing::{AssetId, BrokerId, Notes, Seq, Transaction};
use keelhaul_gateway::{Call, Reply, Results, Submission};
use keelhaul_history_checker::{Due, Exchange, Failed, Question, Record, Submit};
use keelhaul_protocol::{
    NodeId, Role, Time,
    api::{Code, REQUEST_TRANSACTIONS_MAX},
    log::Reference,
    timing::REQUEST_DEADLINE,
};
use rand::{Rng, seq::IndexedRandom};

use crate::{
    SeededRng,
    cluster::Cluster,
    gateway_host::CallId,
    ids::Ids,
    reading::{self, Next},
    scenario::{Traffic, is_set_date, pick},
    stream::Stream,
};

const STREAMS: u16 = 5;
/// If a registry keeps only this many of a broker's streams, one broker has twice as many more.
pub(crate) const STREAMS_KEPT_FEW: u32 = 4;
const STREAM_IN_FLIGHT_MAX: usize = 3;
/// A little longer than a gateway may take.
const TIMEOUT: Duration = Duration::from_millis(5_100);
/// Enough of the largest requests to fill more than one entry of the ledger.
const FLOOD_REQUESTS: usize = 10;
/// More copies of an old request than three gateways look up for one broker at once, so that some are shed.
const FLOOD_REPEATS: usize = 4_000;

/// Which reads must succeed, given the faults.
#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Expectation {
    /// All, but at these gateways.
    Reads(Vec<NodeId>),
    /// Those with `min_seq`.
    ReadsWithoutMajority,
    None,
}

enum Request {
    /// With its place among the streams, if it has one.
    Submit(Submit, Option<usize>),
    /// With the replies so far.
    Read(Question, Vec<Reply>),
}

struct Pending {
    request: Request,
    gateway: NodeId,
    /// When its first call was sent, and its latest.
    began: Time,
    sent: Time,
    due: Due,
}

pub(crate) struct Clients {
    rng: SeededRng,
    traffic: Traffic,
    /// The first is the venue's, and begins with the set-up.
    streams: Vec<Stream>,
    ids: Ids,
    pending: BTreeMap<CallId, Pending>,
    last_call_id: CallId,
    /// Runs a nanosecond ahead at each use, so that events of one instant keep their order.
    clock: Time,
    acknowledged: Seq,
    expectation: Expectation,
    pub record: Record,
    /// The latest error's own words, which the record does not keep.
    pub last_error: String,
}

impl Clients {
    pub fn new(rng: SeededRng, mut traffic: Traffic, streams_kept: u32) -> Self {
        let stream = |broker| Stream::new(BrokerId(broker), "desk", std::mem::take(&mut traffic.setup));
        let files = 0..if streams_kept == STREAMS_KEPT_FEW { 2 * streams_kept } else { 0 };
        let files = files.map(|number| Stream::new(BrokerId(1), &format!("file-{number}"), Vec::new()));
        let streams = (0..STREAMS).map(stream).chain(files).collect();
        Self {
            rng,
            traffic,
            streams,
            ids: Ids::default(),
            pending: BTreeMap::new(),
            last_call_id: 0,
            clock: Time::ZERO,
            acknowledged: Seq(0),
            expectation: Expectation::None,
            record: Record::default(),
            last_error: String::new(),
        }
    }

    /// Sets what is due from now on. Reads in flight are let off.
    pub fn expect(&mut self, expectation: Expectation) {
        self.expectation = expectation;
        let demanding = self.pending.values_mut().filter(|pending| pending.due == Due::Success);
        demanding.for_each(|pending| pending.due = Due::Answer);
    }

    /// Whether every stream is known to be applied to its end, and nothing is in flight.
    pub fn are_settled(&self) -> bool {
        self.streams.iter().all(Stream::is_settled) && self.pending.is_empty()
    }

    /// Sends a submit or a read.
    pub fn act(&mut self, cluster: &mut Cluster) {
        let place = self.rng.random_range(0..self.streams.len());
        let count = pick(&mut self.rng, &[1, 1, 2, 3, 5, 8, 30]);
        let is_level_4 = cluster.scenario.traffic == "level-4";
        if is_level_4
            && self.streams[0].has_begun()
            && let Some(set_date) = self.traffic.endless.next_if(is_set_date)
        {
            return self.open_day(set_date, count, cluster);
        }
        let next = || self.traffic.endless.next_if(|it| !(is_level_4 && is_set_date(it)));
        let fresh = std::iter::from_fn(next).take(count);
        let request = match self.rng.random_range(0..14) {
            _ if !self.streams[0].has_begun() => return self.settle(cluster),
            0..5 if self.streams[place].in_flight < STREAM_IN_FLIGHT_MAX => {
                Request::Submit(self.streams[place].draw(fresh.collect(), &mut self.rng), Some(place))
            }
            5..7 => Request::Submit(Submit { reference: None, transactions: fresh.collect() }, None),
            10..14 => {
                let request = self.ids.draw(fresh.collect(), cluster.world.wall_clock(), &mut self.rng);
                // Two copies leave at once, and as a rule for two gateways.
                if self.rng.random_ratio(1, 4) {
                    self.send(Request::Submit(request.clone(), None), cluster);
                }
                Request::Submit(request, None)
            }
            _ => Request::Read(self.question(), Vec::new()),
        };
        self.send(request, cluster);
    }

    /// At level 4 a `set_date` must head its request. So it goes with an id, and on no stream, whose requests begin anywhere.
    fn open_day(&mut self, set_date: Transaction, count: usize, cluster: &mut Cluster) {
        let rest = std::iter::from_fn(|| self.traffic.endless.next_if(|it| !is_set_date(it)));
        let transactions = [set_date].into_iter().chain(rest).take(count).collect();
        let request = self.ids.fresh(transactions, cluster.world.wall_clock(), &mut self.rng);
        self.send(Request::Submit(request, None), cluster);
    }

    /// The next transactions that could be struck, as they are not the venue's own operations.
    pub fn brokers_transactions(&mut self, count: usize) -> Vec<Transaction> {
        self.traffic.endless.by_ref().filter(|it| !it.operation.is_venue_only()).take(count).collect()
    }

    pub fn submit(&mut self, request: Submit, cluster: &mut Cluster) {
        self.send(Request::Submit(request, None), cluster);
    }

    pub fn flood(&mut self, cluster: &mut Cluster) {
        for _ in 0..FLOOD_REQUESTS {
            let transactions = self.traffic.endless.by_ref().take(REQUEST_TRANSACTIONS_MAX).collect();
            self.send(Request::Submit(Submit { reference: None, transactions }, None), cluster);
        }
        let repeat = self.streams[1..].iter().find_map(Stream::oldest);
        for repeat in repeat.into_iter().flat_map(|it| std::iter::repeat_n(it, FLOOD_REPEATS)) {
            self.send(Request::Submit(repeat, None), cluster);
        }
    }

    /// Sends again what each idle stream has in doubt.
    pub fn settle(&mut self, cluster: &mut Cluster) {
        (0..self.streams.len()).for_each(|place| self.settle_stream(place, cluster));
    }

    fn settle_stream(&mut self, place: usize, cluster: &mut Cluster) {
        let stream = &self.streams[place];
        if stream.in_flight == 0 && !stream.is_settled() {
            self.send(Request::Submit(stream.unsettled(), Some(place)), cluster);
        }
    }

    fn question(&mut self) -> Question {
        let accounts: Vec<_> = self.traffic.accounts.choose_multiple(&mut self.rng, 6).copied().collect();
        match self.rng.random_range(0..16) {
            0..6 => Question::Accounts(accounts, None),
            6..11 => Question::Accounts(accounts, Some(self.acknowledged)),
            11 => Question::Stream(self.streams[self.rng.random_range(0..self.streams.len())].id.clone()),
            12 => Question::Log(Seq(self.rng.random_range(1..=self.acknowledged.0.max(1)))),
            13 => Question::Proof(accounts[0], AssetId(self.rng.random_range(1..4))),
            14 if self.rng.random_ratio(1, 4) => Question::Accounts(accounts, Some(reading::EXPORT)),
            _ => Question::Status,
        }
    }

    fn tick(&mut self, cluster: &Cluster) -> Time {
        self.clock = cluster.world.now().max(self.clock + Duration::from_nanos(1));
        self.clock
    }

    fn send(&mut self, request: Request, cluster: &mut Cluster) {
        let gateway = pick(&mut self.rng, &cluster.of(Role::Gateway));
        let call = match &request {
            Request::Submit(Submit { reference, transactions }, _) => Call::Submit(Submission {
                key: crate::cluster::venue_key(),
                broker: reference.as_ref().map_or(BrokerId::VENUE, Reference::broker),
                reference: reference.clone(),
                transactions: transactions.clone(),
                notes: Notes::NONE,
                wants_legs: false,
            }),
            Request::Read(question, _) => reading::first_call(question),
        };
        let due = match (&call, &self.expectation) {
            (Call::Read { .. }, Expectation::Reads(spared)) if !spared.contains(&gateway) => Due::Success,
            (Call::Read { min_seq: Some(_), .. }, Expectation::ReadsWithoutMajority) => Due::Success,
            _ => Due::Answer,
        };
        let sent = self.tick(cluster);
        self.call(call, Pending { request, gateway, began: sent, sent, due }, cluster);
    }

    fn call(&mut self, call: Call, mut pending: Pending, cluster: &mut Cluster) {
        self.last_call_id += 1;
        let Some(is_running) = cluster.call(pending.gateway, self.last_call_id, call) else { return };
        if !is_running {
            pending.due = Due::Nothing;
        }
        if let Request::Submit(_, Some(place)) = pending.request {
            self.streams[place].in_flight += 1;
        }
        self.pending.insert(self.last_call_id, pending);
    }

    /// Takes in what has come back, and gives up on what will not.
    pub fn listen(&mut self, cluster: &mut Cluster) {
        for (call_id, reply) in cluster.take_replies() {
            if let Some(pending) = self.pending.remove(&call_id) {
                let mut split_stream = None;
                if let Request::Submit(_, Some(place)) = pending.request {
                    let fits = reply.as_ref().err().and_then(|error| error.fits);
                    let was_piece = std::mem::replace(&mut self.streams[place].fits, fits).is_some();
                    split_stream = (fits.is_some() || (was_piece && reply.is_ok())).then_some(place);
                }
                let reply = reply.inspect_err(|error| self.last_error = error.to_string());
                self.conclude(pending, reply.map_err(Failed::from), cluster);
                // Like the real clients, it goes on with the rest of a split request at once.
                split_stream.into_iter().for_each(|place| self.settle_stream(place, cluster));
            }
        }
        let mut lost = Vec::new();
        for gateway in std::mem::take(&mut cluster.disturbed) {
            self.pending.values_mut().filter(|it| it.gateway == gateway).for_each(|it| it.due = Due::Nothing);
            lost.extend(
                self.pending.extract_if(.., |_, it| it.gateway == gateway && !cluster.world.is_up(gateway)),
            );
        }
        while let Some(oldest) =
            self.pending.first_entry().filter(|it| cluster.world.now() > it.get().sent + TIMEOUT)
        {
            lost.push(oldest.remove_entry());
        }
        lost.into_iter().for_each(|(_, pending)| self.conclude(pending, Err(Failed::Silence), cluster));
    }

    fn conclude(&mut self, pending: Pending, reply: Result<Reply, Failed>, cluster: &mut Cluster) {
        let (Pending { request, gateway, began, sent, due }, returned) = (pending, self.tick(cluster));
        match (request, reply) {
            (Request::Submit(request, place), reply) => {
                let answer = reply.map(|reply| match reply {
                    Reply::Results(results, _) => results,
                    other => panic!("a submit was answered with {other:?}"),
                });
                self.learn(place, Exchange { request, sent, returned, due, answer }, cluster);
            }
            (Request::Read(request, _), Err(failed)) => {
                self.record.reads.push(Exchange { request, sent, returned, due, answer: Err(failed) });
            }
            (Request::Read(request, mut replies), Ok(reply)) => {
                replies.push(reply);
                match reading::next(&request, &replies) {
                    Next::Observe(seen) => {
                        // A forgotten stream takes several calls. Each must be in time, but a broker makes only the first,
                        // so the answer need not cover what was acknowledged after that.
                        let is_timely_stream =
                            matches!(request, Question::Stream(_)) && returned <= sent + REQUEST_DEADLINE;
                        let (sent, due) = if is_timely_stream && began < sent {
                            (began, Due::Nothing)
                        } else {
                            (sent, due)
                        };
                        self.record.reads.push(Exchange { request, sent, returned, due, answer: Ok(seen) });
                    }
                    Next::Ask(call) => {
                        // Only the store knows of a stream that was forgotten.
                        let needs_store = matches!(request, Question::Stream(_));
                        let due = if needs_store && due == Due::Success { Due::Answer } else { due };
                        let request = Request::Read(request, replies);
                        self.call(call, Pending { request, gateway, began, sent: returned, due }, cluster);
                    }
                    Next::Nothing => {}
                }
            }
        }
    }

    fn learn(&mut self, place: Option<usize>, attempt: Exchange<Submit, Results>, cluster: &mut Cluster) {
        if let (Some(place), Some(Reference::Stream(_, first))) = (place, &attempt.request.reference) {
            let stream = &mut self.streams[place];
            stream.in_flight -= 1;
            match attempt.answer {
                Ok(ref results) => stream.learn_next(first + results.len() as u64),
                Err(Failed::Error(Code::AlreadyApplied, Some(next))) => stream.learn_next(next),
                Err(_) => {}
            }
        }
        if let Some(&(seq, _)) = attempt.answer.as_ref().ok().and_then(|results| results.last()) {
            self.acknowledged = self.acknowledged.max(seq);
            // A read on the heels of a write is the likeliest to be stale.
            if self.rng.random_ratio(1, 4) {
                let question = self.question();
                self.send(Request::Read(question, Vec::new()), cluster);
            }
        }
        self.record.submits.push(attempt);
    }
}
