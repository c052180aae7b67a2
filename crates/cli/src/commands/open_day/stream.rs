//! The one stream on which every day is opened. Its numbers work as a compare-and-swap between runs.

use std::collections::BTreeSet;

use anyhow::{Context, bail};
use keelhaul_clearing::{AssetId, BrokerId, Date, Operation, Outcome, Packed, Seq, Status, Transaction};
use keelhaul_client::{Client, Code, Stream, rpc};

/// Brokers' transactions wait behind a request, so it is kept well below the largest.
const REQUEST_TRANSACTIONS: usize = 2_000;

pub struct DayStream<'a> {
    client: &'a Client,
    name: &'a str,
    /// The first number that earlier runs had not used.
    end: u64,
    stream: Stream,
}

pub fn by_venue(operations: impl IntoIterator<Item = Operation>) -> Packed<Transaction> {
    operations.into_iter().map(|operation| Transaction { by: BrokerId::VENUE, operation }).collect()
}

impl<'a> DayStream<'a> {
    pub async fn open(client: &'a Client, name: &'a str) -> anyhow::Result<Self> {
        let end = client.stream_next(name).await?;
        Ok(Self { client, name, end, stream: client.fresh_stream(name, end) })
    }

    /// One request goes at a time. Otherwise a later one could follow another run's request that took an earlier one's numbers.
    pub async fn send(&self, operations: impl Iterator<Item = Operation>) -> anyhow::Result<Vec<Outcome>> {
        let (mut operations, mut outcomes) = (operations.peekable(), Vec::new());
        while operations.peek().is_some() {
            match self.stream.submit(by_venue(operations.by_ref().take(REQUEST_TRANSACTIONS))).await {
                Err(failure) if failure.code == Code::StreamConflict => {
                    bail!("another run has sent something since this one made its plan")
                }
                results => outcomes.extend(results?.iter().map(|(_, outcome)| *outcome)),
            }
        }
        Ok(outcomes)
    }

    /// The assets for which earlier runs declared a payment on this business date.
    pub async fn declared_on(&self, date: Date) -> anyhow::Result<BTreeSet<AssetId>> {
        let (date, mut number, mut end) = (date.to_string(), 1, self.end);
        while number < end {
            let middle = number.midpoint(end);
            match self.client.stream_entry(self.name, middle).await?.date < date {
                true => number = middle + 1,
                false => end = middle,
            }
        }
        let mut assets = BTreeSet::new();
        while number < self.end {
            let first = self.client.stream_entry(self.name, number).await?;
            if first.date > date {
                break;
            }
            let mut page = self.client.entries(Seq(first.seq), REQUEST_TRANSACTIONS as u64).await?.entries;
            // A broker may have a stream of the same name.
            let is_venues = |it: &rpc::Transaction| it.by == Some(BrokerId::VENUE.0.into());
            page.retain(|it| it.stream == first.stream && it.transaction.as_ref().is_some_and(is_venues));
            number =
                1 + page.last().and_then(|it| it.number).context("the log lacks an entry of the stream")?;
            for entry in page.into_iter().filter(|it| it.date == date && it.status == Status::Ok.name()) {
                if let Some(rpc::transaction::Operation::Declare(it)) =
                    entry.transaction.and_then(|it| it.operation)
                {
                    assets.insert(AssetId(it.asset));
                }
            }
        }
        Ok(assets)
    }
}
