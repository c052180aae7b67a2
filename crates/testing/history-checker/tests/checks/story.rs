//! An honest run, told one request at a time, for the tests to falsify.

use std::{ops::Range, time::Duration};

use keelhaul_base_ledger::Chain;
use keelhaul_clearing::{AccountId, BrokerId, Outcome, Packed, Seq, Transaction};
use keelhaul_history_checker::{Check, Due, Exchange, Failed, Observation, Question, Record, Submit, check};
use keelhaul_ledger_format::{BodyEncoder, CodecSegment, Watermarks, compose};
use keelhaul_protocol::{
    api::Code,
    ledger::Append,
    log::{Reference, StreamId},
    settlement::{BatchNumber, Header},
};
use keelhaul_state::{Serial, genesis_root};
use keelhaul_workload::{Params, Workload};

pub type Attempt = Exchange<Submit, Vec<(Seq, Outcome)>>;

pub struct Story {
    pub record: Record,
    pub log: Vec<(Transaction, Outcome)>,
    pub traffic: Vec<Transaction>,
    serial: Serial,
    clock: Duration,
}

pub fn desk() -> StreamId {
    StreamId { broker: BrokerId(1), name: "desk".into() }
}

impl Story {
    /// The set-up was acknowledged, and then read.
    pub fn new() -> Self {
        let workload = Workload::new(Params::named("plain", 100, 1));
        let record = Record { results_kept: Duration::from_secs(600), ..Record::default() };
        let (traffic, serial) = (workload.setup().collect(), Serial::new());
        let mut story = Self { record, log: Vec::new(), traffic, serial, clock: Duration::ZERO };
        story.submit(None, 0..story.traffic.len());
        story.traffic = workload.traffic().take(100).collect();
        story.query(None);
        story
    }

    pub fn end(&self) -> Seq {
        Seq(self.log.len() as u64)
    }

    fn exchange<Request, Reply>(
        &mut self,
        request: Request,
        answer: Result<Reply, Failed>,
    ) -> Exchange<Request, Reply> {
        self.clock += Duration::from_secs(2);
        Exchange {
            request,
            sent: self.clock,
            returned: self.clock + Duration::from_secs(1),
            due: Due::Answer,
            answer,
        }
    }

    /// Some of the traffic enters the log.
    pub fn sequence(&mut self, places: Range<usize>) -> Vec<(Seq, Outcome)> {
        let sequence = |place: usize| {
            let outcome = self.serial.execute(&self.traffic[place]);
            self.log.push((self.traffic[place].clone(), outcome));
            (self.end(), outcome)
        };
        places.map(sequence).collect()
    }

    /// Some of the traffic was sent, perhaps on the stream, and this is what the client was told.
    pub fn tell(
        &mut self,
        first: Option<u64>,
        places: Range<usize>,
        answer: Result<Vec<(Seq, Outcome)>, Failed>,
    ) -> &mut Attempt {
        let reference = first.map(|first| Reference::Stream(desk(), first));
        let attempt =
            self.exchange(Submit { reference, transactions: self.traffic[places].iter().collect() }, answer);
        self.record.submits.push_mut(attempt)
    }

    pub fn submit(&mut self, first: Option<u64>, places: Range<usize>) -> &mut Attempt {
        let results = self.sequence(places.clone());
        self.tell(first, places, Ok(results))
    }

    pub fn fail(&mut self, first: Option<u64>, places: Range<usize>, code: Code) -> &mut Attempt {
        self.tell(first, places, Err(Failed::Error(code, None)))
    }

    pub fn see(&mut self, question: Question, seen: Observation) -> &mut Exchange<Question, Observation> {
        let read = self.exchange(question, Ok(seen));
        self.record.reads.push_mut(read)
    }

    /// Reads every account as it stands.
    pub fn query(&mut self, min_seq: Option<Seq>) -> &mut Exchange<Question, Observation> {
        let accounts: Vec<_> = AccountId(1).range(100).collect();
        let balances = accounts.iter().map(|&id| self.serial.state().holdings(id).unwrap().1).collect();
        self.see(Question::Accounts(accounts, min_seq), Observation::Accounts(self.end(), balances))
    }

    /// A chain on which the whole log is one final batch, whose header `forge` may alter.
    pub fn chain(&mut self, forge: impl FnOnce(&mut Header)) -> Chain {
        let transactions: Packed<Transaction> = self.log.iter().map(|entry| &entry.0).collect();
        let outcomes: Packed<Outcome> = self.log.iter().map(|entry| entry.1).collect();
        let mut header = Header {
            number: BatchNumber(1),
            first: Seq(1),
            last: self.end(),
            parent: [0; 32],
            previous_root: genesis_root(),
            root: self.serial.root(),
            transactions_hash: blake3::hash(transactions.bytes()).into(),
            results_hash: blake3::hash(outcomes.bytes()).into(),
        };
        forge(&mut header);
        let (mut stream, mut chain) = (BodyEncoder::new(CodecSegment::default()), Chain::default());
        transactions.iter().for_each(|transaction| _ = stream.push(&header, transaction).unwrap());
        let payload = compose(&Watermarks::default(), &[header], &stream).unwrap().encode();
        chain.append(Append { height: chain.head().tip().height.next(), parent: [0; 32], payload }).unwrap();
        (0..5).for_each(|_| chain.tick());
        chain
    }

    /// The check that fails, if any does.
    pub fn verdict_on(&self, mut chain: Chain) -> Option<Check> {
        check(&self.record, &self.log, &mut chain).err().map(|violation| violation.check)
    }
}
