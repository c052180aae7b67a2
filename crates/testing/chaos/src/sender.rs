//! What the clients send.
//!
//! Transactions go through the public client, which resends across gateways by itself, so a submit in the
//! record is what a broker's program saw. Half of the requests have ids, and half are on streams. A few are
//! *echoes*: each has an id or a stream to itself, and is sent again long afterwards, as by a broker that crashed. An
//! echo with an id first goes through two gateways at once, and its id is also tried with other transactions.
//! Each read goes to one gateway, once, and the
//! gateways take turns. The load is open loop, and a submit counts as sent when it was due.

use std::{
    ops::Range,
    time::{Duration, Instant},
};

use keelhaul_bench::Source;
use keelhaul_clearing::{AccountId, AssetId, BrokerId, Seq, Transaction};
use keelhaul_client::{Client, Failure, Options, RequestId, Results, Stream, new_id};
use keelhaul_history_checker::{Due, Exchange, Question, Submit};
use keelhaul_manifest::Manifest;
use keelhaul_protocol::log::{Reference, StreamId};
use keelhaul_workload::Lane;
use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

use crate::{RECOVERY_TIMEOUT, Trial, reads::ask, recorder::SharedRecorder};

/// How often all that has come due is sent.
const TICK: Duration = Duration::from_millis(10);
/// Each tick has a request on each stream, and as many with ids.
const STREAMS: usize = 8;
/// How often come an echo, and the reads other than of balances.
const RARE_TICKS: u32 = 10;
const ECHO_TRANSACTIONS: usize = 3;
/// Five minutes' worth, which is well within the time that results are kept.
const ECHOES_MAX: usize = 3_000;
/// An id of this age has expired.
pub(crate) const STALE_MS: u64 = 600_000;
const DEALERS_PER_READ: usize = 2;
const CASH: AssetId = AssetId(1);

pub(crate) struct Sender {
    notebook: SharedRecorder,
    start: Instant,
    name: String,
    rng: ChaCha8Rng,
    traffic: Box<dyn Iterator<Item = Transaction> + Send>,
    rate: u32,
    read_rate: u32,
    writer: Client,
    streams: Vec<(StreamId, Stream)>,
    echoes: Vec<Submit>,
    id_echoes: Vec<Submit>,
    /// One for each gateway.
    readers: Vec<Client>,
}

impl Sender {
    /// Its streams' names all begin with `name`.
    pub fn new(
        trial: &Trial,
        manifest: &Manifest,
        name: String,
        notebook: SharedRecorder,
        start: Instant,
    ) -> Result<Self, Failure> {
        let options = Options { timeout: RECOVERY_TIMEOUT, ..Options::of(manifest) };
        let reader = |url: &String| Client::new(Options { gateways: vec![url.clone()], ..options.clone() });
        let readers = manifest.gateways.iter().map(reader).collect::<Result<_, _>>()?;
        let writer = Client::new(options)?;
        let open = |id: StreamId| (id.clone(), writer.fresh_stream(&id.name, 1));
        Ok(Self {
            streams: (0..STREAMS).map(|index| open(stream_id(format!("{name}-{index}")))).collect(),
            rng: ChaCha8Rng::seed_from_u64(trial.seed),
            traffic: match &trial.source {
                Source::Workload(workload) => Box::new(workload.lane(Lane::WHOLE, trial.seed)),
                Source::File { traffic, .. } => Box::new(traffic.clone().into_iter().cycle()),
            },
            rate: trial.rate,
            read_rate: trial.read_rate,
            echoes: Vec::new(),
            id_echoes: Vec::new(),
            notebook,
            start,
            name,
            writer,
            readers,
        })
    }

    pub fn clients(&self) -> Vec<Client> {
        self.readers.iter().chain([&self.writer]).cloned().collect()
    }

    pub async fn run(mut self) {
        for tick in 1.. {
            tokio::time::sleep_until((self.start + TICK * tick).into()).await;
            if self.notebook.open().is_closed {
                return;
            }
            let transactions: Vec<_> = self.traffic.by_ref().take(turns(self.rate, tick).len()).collect();
            let mut requests = transactions.chunks(transactions.len().div_ceil(2 * STREAMS).max(1));
            for ((id, stream), request) in self.streams.iter().zip(requests.by_ref()) {
                let reference = Some(Reference::Stream(id.clone(), 0));
                self.submit(stream, Submit { reference, transactions: request.iter().collect() }, tick);
            }
            for request in requests {
                self.submit_with_id(&self.writer, with_id(new_id(), request), tick);
            }
            self.read_balances(&transactions, tick);
            if tick.is_multiple_of(RARE_TICKS) {
                self.echo(tick);
                self.echo_with_id(tick);
                self.read_the_rest((tick / RARE_TICKS) as usize);
            }
        }
    }

    /// Sends a new echo, and one of the earlier ones again.
    fn echo(&mut self, tick: u32) {
        let id = stream_id(format!("{}-echo-{tick}", self.name));
        let transactions: Vec<_> = self.traffic.by_ref().take(ECHO_TRANSACTIONS).collect();
        let new =
            Submit { reference: Some(Reference::Stream(id, 1)), transactions: transactions.iter().collect() };
        for request in self.echoes.choose(&mut self.rng).cloned().into_iter().chain([new.clone()]) {
            let (id, first) =
                request.reference.as_ref().and_then(Reference::stream).expect("an echo has a stream");
            self.submit(&self.writer.fresh_stream(&id.name, first), request, tick);
        }
        self.echoes.push(new);
        self.echoes.drain(..self.echoes.len().saturating_sub(ECHOES_MAX));
    }

    /// The same with ids. Now and then it also misuses an earlier one, and sends one that is too old.
    fn echo_with_id(&mut self, tick: u32) {
        let transactions: Vec<_> = self.traffic.by_ref().take(ECHO_TRANSACTIONS).collect();
        let new = with_id(new_id(), &transactions);
        for gateway in self.readers.choose_multiple(&mut self.rng, 2) {
            self.submit_with_id(gateway, new.clone(), tick);
        }
        if let Some(earlier) = self.id_echoes.choose(&mut self.rng).cloned() {
            if self.rng.random_ratio(1, 8) {
                let other: Vec<_> = self.traffic.by_ref().take(1).collect();
                let stale = RequestId::new(new_id().made_at_ms() - STALE_MS, self.rng.random());
                self.submit_with_id(&self.writer, with_id(stale, &other), tick);
                self.submit_with_id(
                    &self.writer,
                    Submit { transactions: other.iter().collect(), ..earlier.clone() },
                    tick,
                );
            }
            self.submit_with_id(&self.writer, earlier, tick);
        }
        self.id_echoes.push(new);
        self.id_echoes.drain(..self.id_echoes.len().saturating_sub(ECHOES_MAX));
    }

    /// Of accounts that were just traded in, and of the fee account, which tells any two prefixes apart.
    fn read_balances(&self, transactions: &[Transaction], tick: u32) {
        let movements = transactions.iter().flat_map(Transaction::movements);
        let mut dealers = movements.filter_map(|movement| movement.accounts().max());
        for turn in turns(self.read_rate, tick) {
            let accounts = dealers.by_ref().take(DEALERS_PER_READ).chain([AccountId::FEES]).collect();
            let min_seq = (turn / self.readers.len()).is_multiple_of(2).then(|| self.writer.seen());
            self.read(turn, Question::Accounts(accounts, min_seq));
        }
    }

    fn read_the_rest(&mut self, turn: usize) {
        let stream = self.streams[self.rng.random_range(0..STREAMS)].0.clone();
        let past = Seq(self.rng.random_range(1..=self.writer.seen().0.max(1)));
        let proof = Question::Proof(AccountId::FEES, CASH);
        for question in [Question::Status, Question::Stream(stream), Question::Log(past), proof] {
            self.read(turn, question);
        }
    }

    fn submit(&self, stream: &Stream, request: Submit, tick: u32) {
        if let Some(done) = self.note(request.clone(), tick) {
            stream.submit_then(request.transactions, done);
        }
    }

    fn submit_with_id(&self, client: &Client, request: Submit, tick: u32) {
        let id = request.reference.as_ref().and_then(Reference::id).expect("it has an id");
        if let Some(done) = self.note(request.clone(), tick) {
            let answer = client.submit_with_id(id, request.transactions);
            tokio::spawn(async { done(answer.await) });
        }
    }

    /// Notes that a request is sent, unless no more may be, and gives what notes its answer.
    fn note(&self, request: Submit, tick: u32) -> Option<impl FnOnce(Result<Results, Failure>) + use<>> {
        let (notebook, start, sent) = (self.notebook.clone(), self.start, TICK * tick);
        let submit_id = notebook.open().begin_submit(sent)?;
        Some(move |answer: Result<Results, Failure>| {
            let (returned, answer) = (start.elapsed(), answer.map(|it| it.outcomes).map_err(Into::into));
            notebook
                .open()
                .end_submit(submit_id, Exchange { request, sent, returned, due: Due::Nothing, answer });
        })
    }

    fn read(&self, turn: usize, request: Question) {
        if !self.notebook.open().begin_read() {
            return;
        }
        let gateway = turn % self.readers.len();
        let (notebook, start, client) = (self.notebook.clone(), self.start, self.readers[gateway].clone());
        tokio::spawn(async move {
            let sent = start.elapsed();
            let answer = ask(&client, &request, |status| notebook.open().status = Some((sent, status))).await;
            let (returned, answer) = (start.elapsed(), answer.map_err(Into::into));
            notebook
                .open()
                .end_read(gateway, Exchange { request, sent, returned, due: Due::Nothing, answer });
        });
    }
}

/// The numbers of the events that a rate brings in one tick.
fn turns(rate: u32, tick: u32) -> Range<usize> {
    let due_by = |tick: u32| (u128::from(rate) * (TICK * tick).as_millis() / 1000) as usize;
    due_by(tick - 1)..due_by(tick)
}

fn stream_id(name: String) -> StreamId {
    StreamId { broker: BrokerId::VENUE, name }
}

fn with_id(id: RequestId, transactions: &[Transaction]) -> Submit {
    Submit {
        reference: Some(Reference::Id(BrokerId::VENUE, id)),
        transactions: transactions.iter().collect(),
    }
}
