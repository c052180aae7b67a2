//! The one stream on which every day is opened. Its numbers work as a compare-and-swap between runs.

use anyhow::bail;
use keelhaul_clearing::{BrokerId, Operation, Outcome, Packed, Seq, Transaction};
use keelhaul_client::{Client, Code, Stream};
use keelhaul_protocol::history::moment::OPEN_DAY_STREAM;

/// Brokers' transactions wait behind a request, so it is kept well below the largest.
pub const REQUEST_TRANSACTIONS: usize = 2_000;

pub struct DayStream(Stream);

pub fn by_venue(operations: impl IntoIterator<Item = Operation>) -> Packed<Transaction> {
    operations.into_iter().map(|operation| Transaction { by: BrokerId::VENUE, operation }).collect()
}

impl DayStream {
    pub async fn open(client: &Client, prefix: Option<&str>) -> anyhow::Result<Self> {
        let name = prefix.map_or(OPEN_DAY_STREAM.to_owned(), |prefix| format!("{prefix}-{OPEN_DAY_STREAM}"));
        Ok(Self(client.resume_stream(&name).await?))
    }

    /// One request goes at a time. Otherwise a later one could follow another run's request that took an earlier one's numbers.
    pub async fn send(
        &self,
        operations: impl Iterator<Item = Operation>,
    ) -> anyhow::Result<Vec<(Seq, Outcome)>> {
        let (mut operations, mut outcomes) = (operations.peekable(), Vec::new());
        while operations.peek().is_some() {
            match self.0.submit(by_venue(operations.by_ref().take(REQUEST_TRANSACTIONS))).await {
                Err(failure) if failure.code == Code::StreamConflict => {
                    bail!("another run has sent something since this one made its plan")
                }
                results => outcomes.extend(results?.iter().copied()),
            }
        }
        Ok(outcomes)
    }
}
