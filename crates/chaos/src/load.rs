//! The clients, and the record that they keep.
//!
//! Transactions go through the public client, which resends across gateways by itself, so a submit in the
//! record is what a broker's program saw. Each read goes to one gateway, once, and the gateways take turns.
//! The load is open loop, and a submit counts as sent when it was due.

use std::{
    sync::{
        Arc, Mutex, MutexGuard,
        atomic::{AtomicBool, Ordering},
    },
    thread,
    time::{Duration, Instant},
};

use indicatif::ProgressBar;
use keelhaul_bench::Source;
use keelhaul_clearing::{AccountId, Amount, AssetId, BrokerId, Outcome, Packed, Seq, Transaction};
use keelhaul_client::{Client, Failure, OnRefusal, Options, Stream, rpc};
use keelhaul_history::{Due, Exchange, Observation, Question, Record, Stages, Submit};
use keelhaul_manifest::Manifest;
use keelhaul_protocol::{NodeId, Time, log::StreamId};
use keelhaul_workload::{Lane, Traffic};
use tokio::runtime::Runtime;

use crate::{PATIENCE, Trial};

/// How often all that has come due is sent.
const TICK: Duration = Duration::from_millis(10);
const STREAMS: usize = 8;
const STATUS_TICKS: u32 = 10;
const ACCOUNTS_PER_READ: usize = 3;
/// An outage of some seconds fills this, and further reads are left out.
const READS_IN_FLIGHT_MAX: usize = 2_000;

type Attempt = Exchange<Submit, Vec<(Seq, Outcome)>>;

/// What the answers have brought so far.
#[derive(Default)]
struct Notes {
    /// By stream, with each request's place in it.
    submits: [Vec<(u32, Attempt)>; STREAMS],
    /// With the number of the gateway that was asked.
    reads: Vec<(usize, Exchange<Question, Observation>)>,
    submits_in_flight: usize,
    reads_in_flight: usize,
    /// When the latest submit and read that succeeded were sent.
    served: [Option<Instant>; 2],
    status: Option<(Instant, rpc::StatusReply)>,
}

#[derive(Default)]
struct Shared {
    notes: Mutex<Notes>,
    is_stopped: AtomicBool,
}

pub(crate) struct Load {
    pub runtime: Runtime,
    /// For untimed work. It waits out refusals.
    pub venue: Client,
    /// How many transactions the cluster had before the load began.
    pub before: Seq,
    shared: Arc<Shared>,
    names: Vec<String>,
    sender: Option<Sender>,
    read_gateways: Vec<usize>,
}

struct Sender {
    shared: Arc<Shared>,
    start: Instant,
    traffic: Traffic,
    rates: [u32; 2],
    writer: Client,
    streams: Vec<Stream>,
    readers: Vec<Client>,
}

impl Shared {
    fn notes(&self) -> MutexGuard<'_, Notes> {
        self.notes.lock().expect("nobody panics while taking notes")
    }
}

impl Load {
    /// Funds the venue, and connects.
    pub fn prepare(trial: &Trial, manifest: &Manifest) -> anyhow::Result<Self> {
        keelhaul_bench::prepare(manifest, &Source::Workload(trial.workload.clone()), &ProgressBar::hidden())?;
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
        let _inside = runtime.enter();
        let options = Options { patience: PATIENCE, ..Options::of(manifest) };
        let venue = Client::new(Options { on_refusal: OnRefusal::Retry, ..options.clone() })?;
        let before = Seq(runtime.block_on(venue.query_at(&[AccountId::FEES], None))?.seq);
        let reader = |url: &String| Client::new(Options { gateways: vec![url.clone()], ..options.clone() });
        let readers = manifest.gateways.iter().map(reader).collect::<Result<_, _>>()?;
        let writer = Client::new(options)?;
        let names: Vec<_> = (0..STREAMS).map(|index| format!("chaos-{before}-{index}")).collect();
        let shared = Arc::<Shared>::default();
        let sender = Some(Sender {
            shared: shared.clone(),
            start: Instant::now(),
            traffic: trial.workload.lane(Lane::WHOLE, trial.seed),
            rates: [trial.rate, trial.read_rate],
            streams: names.iter().map(|name| writer.stream(name, 1)).collect(),
            writer,
            readers,
        });
        Ok(Self { runtime, venue, before, shared, names, sender, read_gateways: Vec::new() })
    }

    /// The record's times count from `start`.
    pub fn start(&mut self, start: Instant) {
        let sender = self.sender.take().expect("the load starts once");
        self.runtime.spawn(Sender { start, ..sender }.run());
    }

    /// Those that led at the last status.
    pub fn leaders(&self) -> Vec<NodeId> {
        let notes = self.shared.notes();
        let nodes = notes.status.iter().flat_map(|(_, status)| &status.nodes);
        nodes.filter(|node| node.leader).filter_map(|node| node.name.parse().ok()).collect()
    }

    /// Whether a submit and a read sent after `since` have succeeded, and no archive has files to repair.
    pub fn is_well(&self, since: Instant) -> bool {
        let notes = self.shared.notes();
        let is_whole =
            |node: &rpc::NodeStatus| node.metrics.get("files_lacking").is_none_or(|&count| count == 0);
        notes.served.iter().all(|&served| served > Some(since))
            && notes
                .status
                .as_ref()
                .is_some_and(|(at, status)| *at > since && status.nodes.iter().all(is_whole))
    }

    /// Stops sending, and gives the record, by choice once all that is in flight has its answer.
    pub fn finish(&mut self, awaits_answers: bool) -> Record {
        self.shared.is_stopped.store(true, Ordering::Relaxed);
        while awaits_answers && self.shared.notes().is_awaiting() {
            thread::sleep(TICK);
        }
        let mut notes = self.shared.notes();
        let mut record = Record { results_kept: Time::MAX / 2, ..Record::default() };
        (self.read_gateways, record.reads) = notes.reads.drain(..).unzip();
        for (name, submits) in self.names.iter().zip(&mut notes.submits) {
            record.submits.extend(number(name, std::mem::take(submits)));
        }
        record
    }

    /// The gateway that each read of the finished record went to.
    pub fn read_gateways(&self) -> &[usize] {
        &self.read_gateways
    }
}

impl Notes {
    fn is_awaiting(&self) -> bool {
        self.submits_in_flight + self.reads_in_flight > 0
    }
}

/// Gives a stream's requests the numbers that the client promises them: in order, and none if refused.
fn number(name: &str, mut submits: Vec<(u32, Attempt)>) -> impl Iterator<Item = Attempt> {
    submits.sort_unstable_by_key(|&(place, _)| place);
    let (stream, mut next) = (StreamId { broker: BrokerId::VENUE, name: name.into() }, 1);
    submits.into_iter().map(move |(_, mut submit)| {
        if submit.answer.is_ok() || submit.is_in_doubt() {
            submit.request.stream = Some((stream.clone(), next));
            next += submit.request.transactions.len() as u64;
        }
        submit
    })
}

impl Sender {
    async fn run(mut self) {
        for tick in 1.. {
            let due = TICK * tick;
            tokio::time::sleep_until((self.start + due).into()).await;
            let due_by = |rate, tick: u32| (u128::from(rate) * (TICK * tick).as_millis() / 1000) as usize;
            let [writes, reads] = self.rates.map(|rate| due_by(rate, tick - 1)..due_by(rate, tick));
            let transactions: Vec<_> = self.traffic.by_ref().take(writes.len()).collect();
            let requests = transactions.chunks(transactions.len().div_ceil(STREAMS).max(1));
            if !self.reserve(requests.len()) {
                return;
            }
            requests
                .enumerate()
                .for_each(|(stream, request)| self.submit(stream, tick, request.iter().collect()));

            // The fee account changes with every trade, so it tells any two prefixes apart.
            let movements = transactions.iter().flat_map(Transaction::movements);
            let mut dealers = movements.filter_map(|movement| movement.accounts().max());
            for turn in reads {
                let accounts =
                    dealers.by_ref().take(ACCOUNTS_PER_READ - 1).chain([AccountId::FEES]).collect();
                let min_seq = (turn / self.readers.len()).is_multiple_of(2).then(|| self.writer.seen());
                self.read(turn, Question::Accounts(accounts, min_seq));
            }
            if tick.is_multiple_of(STATUS_TICKS) {
                self.read((tick / STATUS_TICKS) as usize, Question::Status);
            }
        }
    }

    /// Counts requests as in flight, unless the load has been stopped.
    fn reserve(&self, count: usize) -> bool {
        let mut notes = self.shared.notes();
        let goes_on = !self.shared.is_stopped.load(Ordering::Relaxed);
        notes.submits_in_flight += if goes_on { count } else { 0 };
        goes_on
    }

    fn submit(&self, stream: usize, tick: u32, transactions: Packed<Transaction>) {
        let (shared, start, sent) = (self.shared.clone(), self.start, TICK * tick);
        let request = Submit { stream: None, transactions: transactions.clone() };
        self.streams[stream].submit_then(transactions, move |answer| {
            let (returned, mut notes) = (start.elapsed(), shared.notes());
            notes.served[0] = notes.served[0].max(answer.is_ok().then_some(start + sent));
            let answer = answer.map_err(Into::into);
            notes.submits[stream]
                .push((tick, Exchange { request, sent, returned, due: Due::Nothing, answer }));
            notes.submits_in_flight -= 1;
        });
    }

    fn read(&self, turn: usize, request: Question) {
        let mut notes = self.shared.notes();
        if notes.reads_in_flight == READS_IN_FLIGHT_MAX {
            return;
        }
        notes.reads_in_flight += 1;
        let gateway = turn % self.readers.len();
        let (shared, start, client) = (self.shared.clone(), self.start, self.readers[gateway].clone());
        tokio::spawn(async move {
            let sent = start.elapsed();
            let answer = ask(&client, &request, &shared).await.map_err(Into::into);
            let (returned, mut notes) = (start.elapsed(), shared.notes());
            notes.served[1] = notes.served[1].max(answer.is_ok().then_some(start + sent));
            notes.reads.push((gateway, Exchange { request, sent, returned, due: Due::Nothing, answer }));
            notes.reads_in_flight -= 1;
        });
    }
}

async fn ask(client: &Client, question: &Question, shared: &Shared) -> Result<Observation, Failure> {
    if let Question::Accounts(accounts, min_seq) = question {
        let reply = client.query_at(accounts, *min_seq).await?;
        return Ok(Observation::Accounts(Seq(reply.seq), reply.accounts.iter().map(balances).collect()));
    }
    let (sent, status) = (Instant::now(), client.status().await?);
    let [sequenced, executed, anchored, published, finalized] =
        [status.sequenced, status.executed, status.anchored, status.published, status.r#final].map(Seq);
    shared.notes().status = Some((sent, status));
    Ok(Observation::Status(Stages { sequenced, executed, anchored, published, finalized }))
}

fn balances(account: &rpc::AccountBalances) -> Vec<(AssetId, Amount)> {
    let mut balances: Vec<_> =
        account.balances.iter().map(|(&asset, &amount)| (AssetId(asset), Amount(amount))).collect();
    balances.sort_unstable();
    balances
}
