//! Holds a trial against one-at-a-time execution of the cluster's log.
//!
//! Three things must agree with it: the result of every entry in the log, every answer that the load was given
//! (the same transactions, at the same sequence numbers, with the same results), and the cluster's state root.

use std::{
    fmt,
    time::{Duration, Instant},
};

use anyhow::{Context, ensure};
use indicatif::ProgressBar;
use keelhaul_clearing::{Outcome, Packer, Seq, Transaction};
use keelhaul_client::{Client, Entry, rpc::Batch};
use keelhaul_manifest::Manifest;
use keelhaul_state::Serial;
use serde::Serialize;

use crate::{PROGRESS_TIMEOUT, Record, as_venue, record::Receipt};

const PAGE_ENTRIES: u64 = 10_000;
/// How long the cluster may go without a new root before the check gives up.
const ROOT_TIMEOUT: Duration = Duration::from_secs(60);
const POLL_PERIOD: Duration = Duration::from_millis(100);

/// A check that passed.
#[derive(Clone, Debug, Serialize)]
pub struct Checked {
    /// How many transactions were executed again: the whole log.
    pub transactions: u64,
    /// How many of them the load was told the results of.
    pub acknowledged: u64,
    /// How many came after the start and are not among those: unknown outcomes, and other clients' traffic.
    pub unacknowledged: u64,
    /// The state root after the last, in hexadecimal.
    pub root: String,
}

impl fmt::Display for Checked {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { transactions, acknowledged, root, .. } = self;
        write!(
            out,
            "{acknowledged} answers and root {root} match serial execution of {transactions} transactions"
        )
    }
}

/// Checks a record whose trial kept its receipts. Any difference is an error.
pub fn check(manifest: &Manifest, record: &Record, progress: &ProgressBar) -> anyhow::Result<Checked> {
    let mut replay = Replay::new(record.receipts.clone());
    as_venue(manifest, PROGRESS_TIMEOUT, async |client| {
        let acknowledged =
            record.receipts.iter().map(|receipt| receipt.first.0 + u64::from(receipt.count) - 1);
        let batch = batch_covering(client, acknowledged.max().unwrap_or(0)).await?;
        progress.set_length(batch.last);
        let fetch = |after: u64| {
            let (client, limit) = (client.clone(), PAGE_ENTRIES.min(batch.last - after));
            (limit > 0).then(|| tokio::spawn(async move { client.log(Seq(after + 1), limit).await }))
        };
        let mut next_page = fetch(0);
        while let Some(page) = next_page {
            let entries = page.await?.context("the log cannot be read")?.entries;
            let last = entries.last().context("the log ends before its latest batch does")?.seq;
            next_page = fetch(last.0.min(batch.last));
            replay.execute(entries)?;
            progress.set_position(last.0);
        }
        replay.finish(&batch.root, record.executed_before)
    })
    .context("the check failed")
}

/// Waits for a batch whose root covers all that is executed, and `acknowledged` at least.
async fn batch_covering(client: &Client, acknowledged: u64) -> anyhow::Result<Batch> {
    let wanted = client.status().await?.executed.max(acknowledged);
    let (mut covered, mut since) = (0, Instant::now());
    loop {
        match client.status().await?.batch {
            Some(batch) if batch.last >= wanted => return Ok(batch),
            Some(batch) if batch.last > covered => (covered, since) = (batch.last, Instant::now()),
            _ => ensure!(since.elapsed() < ROOT_TIMEOUT, "no state root covers transaction {wanted}"),
        }
        tokio::time::sleep(POLL_PERIOD).await;
    }
}

struct Replay {
    serial: Serial,
    executed: u64,
    /// Those not yet matched, with the earliest last.
    receipts: Vec<Receipt>,
    /// What the log holds so far of the earliest receipt's request.
    transactions: Packer<Transaction>,
    results: Vec<(Seq, Outcome)>,
    acknowledged: u64,
}

impl Replay {
    fn new(mut receipts: Vec<Receipt>) -> Self {
        receipts.sort_unstable_by_key(|receipt| std::cmp::Reverse(receipt.first));
        let (serial, transactions, results) = Default::default();
        Self { serial, executed: 0, receipts, transactions, results, acknowledged: 0 }
    }

    fn execute(&mut self, entries: Vec<Entry>) -> anyhow::Result<()> {
        for Entry { seq, transaction, outcome, .. } in entries {
            self.executed += 1;
            ensure!(seq.0 == self.executed, "the log has {seq} where {} belongs", self.executed);
            transaction.check().with_context(|| format!("transaction {seq} is malformed"))?;
            let right = self.serial.execute(&transaction);
            ensure!(
                outcome == right,
                "transaction {seq} has {outcome:?} in the log, and should have {right:?}"
            );

            let Some(&receipt) = self.receipts.last().filter(|receipt| receipt.first <= seq) else {
                continue;
            };
            self.transactions.push(&transaction);
            self.results.push((seq, right));
            if self.results.len() == receipt.count as usize {
                let logged = Receipt::new(&self.transactions.take(), &std::mem::take(&mut self.results));
                ensure!(logged == receipt, "the log from {} is not what the load was told", receipt.first);
                self.acknowledged += u64::from(receipt.count);
                self.receipts.pop();
            }
        }
        Ok(())
    }

    fn finish(mut self, clusters_root: &str, executed_before: Seq) -> anyhow::Result<Checked> {
        let Self { executed, acknowledged, .. } = self;
        ensure!(self.receipts.is_empty(), "{} acknowledged requests are not in the log", self.receipts.len());
        let root = hex::encode(self.serial.root());
        ensure!(root == clusters_root, "the root after {executed} is {clusters_root}, and should be {root}");
        let unacknowledged = executed.saturating_sub(executed_before.0 + acknowledged);
        Ok(Checked { transactions: executed, acknowledged, unacknowledged, root })
    }
}

#[cfg(test)]
mod tests {
    use keelhaul_workload::conflict;

    use super::*;

    struct Run {
        log: Vec<Entry>,
        receipts: Vec<Receipt>,
        root: String,
    }

    fn receipt(entries: &[Entry]) -> Receipt {
        let results: Vec<_> = entries.iter().map(|entry| (entry.seq, entry.outcome)).collect();
        Receipt::new(&entries.iter().map(|entry| &entry.transaction).collect(), &results)
    }

    /// A right run of 300 transactions, the last 100 in requests of 10, after `tamper` has had its way.
    fn check_after(tamper: impl FnOnce(&mut Run)) -> Result<u64, String> {
        let mut serial = Serial::new();
        let entry = |(transaction, seq)| Entry {
            seq: Seq(seq),
            outcome: serial.execute(&transaction),
            transaction,
            note: Default::default(),
        };
        let log: Vec<_> = conflict::random(1, 300).into_iter().zip(1..).map(entry).collect();
        let receipts = log[200..].chunks(10).map(receipt).collect();
        let mut run = Run { log, receipts, root: hex::encode(serial.root()) };
        tamper(&mut run);
        let mut replay = Replay::new(run.receipts);
        let checked = replay.execute(run.log).and_then(|()| replay.finish(&run.root, Seq(200)));
        checked.map(|checked| checked.acknowledged).map_err(|error| error.to_string())
    }

    fn assert_caught(complaint: &str, tamper: impl FnOnce(&mut Run)) {
        let error = check_after(tamper).unwrap_err();
        assert!(error.contains(complaint), "{error}");
    }

    #[test]
    fn a_right_run_passes() {
        assert_eq!(check_after(|_| {}), Ok(100));
    }

    #[test]
    fn a_wrong_log_or_root_is_caught() {
        assert_caught("transaction 251 has", |run| run.log[250].outcome.amount.0 += 1);
        assert_caught("where 251 belongs", |run| drop(run.log.remove(250)));
        assert_caught("not in the log", |run| run.log.truncate(295));
        assert_caught("the root after 300", |run| run.root = "00".into());
    }

    #[test]
    fn an_answer_that_the_log_does_not_bear_out_is_caught() {
        let changes: [fn(&mut Entry); 3] = [
            |entry| entry.outcome.amount.0 += 1,
            |entry| entry.transaction.by.0 += 1,
            |entry| entry.seq.0 += 1,
        ];
        for change in changes {
            assert_caught("not what the load was told", |run| {
                let mut told = run.log[200..210].to_vec();
                change(&mut told[3]);
                run.receipts[0] = receipt(&told);
            });
        }
        assert_caught("not what the load was told", |run| run.receipts.push(run.receipts[2]));
    }
}
