//! A venue's history, made by executing transactions one at a time, and the right answers about it.

use std::collections::BTreeMap;

use keelhaul_clearing::{
    AccountId, Amount, AssetId, BrokerId, Date, Notes, Packer, Seq, Transaction, Unopened, View, for_each_leg,
};
use keelhaul_protocol::{
    RequestId, Timestamp,
    brokers::Brokers,
    history::{ExecutedBundle, Line, Particulars},
    log::{Reference, StreamId},
};
use keelhaul_state::Serial;
use rand::Rng;

#[derive(Default)]
pub struct Book {
    pub bundles: Vec<ExecutedBundle>,
    pub lines: BTreeMap<AccountId, Vec<Line>>,
    /// The business date after each transaction.
    pub dates: Vec<Date>,
    pub streams: BTreeMap<StreamId, Vec<Seq>>,
    /// Each request that has an id, with its first transaction.
    pub ids: Vec<(Reference, Seq)>,
    pub leg_count: usize,
    pub transactions: Vec<Transaction>,
}

impl Book {
    /// Cuts the transactions into bundles and requests of random sizes.
    pub fn new(transactions: Vec<Transaction>, rng: &mut impl Rng) -> Self {
        Self::on_streams(transactions, |number| format!("desk/{number}"), rng)
    }

    /// The same, with other names for its twelve streams.
    pub fn on_streams(
        transactions: Vec<Transaction>,
        name_of: fn(i32) -> String,
        rng: &mut impl Rng,
    ) -> Self {
        let (mut book, mut serial) = (Self::default(), Serial::new());
        let (mut rest, mut time) = (&transactions[..], Timestamp(1_800_000_000_000));
        while !rest.is_empty() {
            let count = rng.random_range(1..60).min(rest.len());
            time.0 += rng.random_range(0..3);
            book.add_bundle(&mut serial, rest.split_off(..count).unwrap(), time, name_of, rng);
        }
        Self { transactions, ..book }
    }

    fn add_bundle(
        &mut self,
        serial: &mut Serial,
        transactions: &[Transaction],
        time: Timestamp,
        name_of: fn(i32) -> String,
        rng: &mut impl Rng,
    ) {
        let (first, date) = (Seq(self.end().0 + 1), serial.state().date());
        let (mut requests, mut outcomes, mut details) =
            (Packer::default(), Packer::default(), Packer::default());
        let mut brokers = Packer::default();
        for request in transactions.chunks(rng.random_range(1..20)) {
            let name = name_of(rng.random_range(0..12));
            let stream =
                rng.random_bool(0.8).then(|| StreamId { broker: BrokerId(rng.random_range(0..3)), name });
            let next = |stream: &StreamId| self.streams.get(stream).map_or(0, Vec::len) as u64 + 1;
            let mut reference = stream.clone().map(|stream| Reference::Stream(stream.clone(), next(&stream)));
            let start = self.end().0 + 1;
            if reference.is_none() && !start.is_multiple_of(4) {
                let id =
                    Reference::Id(BrokerId(1), RequestId::new(time.0 - start % 3 * 30_000, start.into()));
                self.ids.push((reference.insert(id).clone(), Seq(start)));
            }
            requests.push(&(request.len() as u32, reference));
            for transaction in request {
                let seq = Seq(self.end().0 + 1);
                let (outcome, mut detail) = serial.execute_in_detail(transaction);
                Unopened::note(transaction, outcome.status, serial.state(), &mut detail);
                let terms = |asset| Some(serial.state().asset(asset)?.listing.security?.terms());
                for_each_leg(transaction, outcome, detail.as_ref(), terms, |leg| {
                    self.leg_count += 1;
                    let (kind, asset, amount) = (leg.kind, leg.asset, leg.amount.0 as i64);
                    for (account, amount, counterparty) in
                        [(leg.from, -amount, leg.to), (leg.to, amount, leg.from)]
                    {
                        let line = Line { seq, time, kind, asset, amount, counterparty };
                        account.inspect(|&account| self.lines.entry(account).or_default().push(line));
                    }
                });
                detail.inspect(|detail| details.push(&(outcomes.count(), detail.clone())));
                outcomes.push(&outcome);
                brokers.push(&Brokers::of(transaction, outcome.status, serial.state()));
                self.dates.push(serial.state().date());
                stream.as_ref().inspect(|&stream| self.streams.entry(stream.clone()).or_default().push(seq));
            }
        }
        self.bundles.push(ExecutedBundle {
            // Old and recovered blocks name none.
            brokers: if first.0.is_multiple_of(3) { Default::default() } else { brokers.take() },
            first,
            time,
            requests: requests.take(),
            transactions: transactions.iter().collect(),
            notes: Notes::NONE,
            outcomes: outcomes.take(),
            particulars: Particulars { date, details: details.take() },
            revocation_count: 0,
        });
    }

    pub fn end(&self) -> Seq {
        Seq(self.dates.len() as u64)
    }

    /// The bundles from the one that holds a transaction on.
    pub fn bundles_from(&self, from: Seq) -> &[ExecutedBundle] {
        &self.bundles[self.bundles.partition_point(|bundle| bundle.last() < from)..]
    }

    /// Some accounts' balances after each count of transactions, from the state itself and not from any leg.
    pub fn balances(&self, accounts: &[AccountId]) -> Vec<BTreeMap<AccountId, Vec<(AssetId, Amount)>>> {
        let mut serial = Serial::new();
        let look = |serial: &Serial| {
            let of =
                |account| serial.state().holdings(account).map(|(_, balances)| balances).unwrap_or_default();
            accounts.iter().map(|&account| (account, of(account))).collect()
        };
        let mut all = vec![look(&serial)];
        for transaction in &self.transactions {
            serial.execute(transaction);
            all.push(look(&serial));
        }
        all
    }
}
