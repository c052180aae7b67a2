//! What a run found, for people and as JSON.

use std::{
    collections::BTreeMap,
    fmt,
    time::{Duration, SystemTime},
};

use keelhaul_history_checker::{Failed, FaultKind, Record, Summary, Violation};
use serde::Serialize;

use crate::{
    Trial,
    nemesis::Round,
    stalls::{self, DELAY_MAX},
};

const PROMISES: [&str; 5] = [
    "no acknowledged transaction was lost, repeated or reordered",
    "every result equals execution one at a time",
    "the ledger holds one gapless chain, with the right roots",
    "every read showed a prefix, and one that was fresh enough",
    "refusals were explicit and true, and service came back",
];

/// The outcome of a [`Trial`].
#[derive(Serialize)]
pub struct Report {
    seed: u64,
    /// Transactions by their answer: `acknowledged`, or an error's code.
    answers: BTreeMap<&'static str, u64>,
    delay_ms_max: u128,
    stalls: Vec<Stall>,
    faults: BTreeMap<FaultKind, StallSummary>,
    /// How much was checked, or the first broken promise.
    pub verdict: Result<Summary, Violation>,
}

#[derive(Serialize)]
struct Stall {
    unix_seconds: f64,
    run_seconds: f64,
    lasted_ms: u128,
    delay_ms: u128,
    missed: u64,
}

/// What one kind of fault cost, from its start until its round had healed.
#[derive(Default, Serialize)]
struct StallSummary {
    count: u32,
    alone_delay_ms: Option<u128>,
    overlapped_delay_ms: Option<u128>,
    /// From the end of the round's last fault until every node was ready and whole.
    heal_ms: u128,
}

impl Report {
    /// All but the verdict.
    pub(crate) fn new(trial: &Trial, started_at: SystemTime, record: &Record, rounds: &[Round]) -> Self {
        let mut answers = BTreeMap::new();
        for submit in stalls::honest_submits(record) {
            let name = match submit.answer {
                Ok(_) => "acknowledged",
                Err(Failed::Error(code, _)) => code.name(),
                Err(Failed::Silence) => "unanswered",
            };
            *answers.entry(name).or_default() += submit.request.transactions.len() as u64;
        }
        let delays = stalls::delays(record);
        let start = started_at.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        let stall = |stall: stalls::Stall| Stall {
            unix_seconds: (start + stall.began).as_secs_f64(),
            run_seconds: stall.began.as_secs_f64(),
            lasted_ms: (stall.ended - stall.began).as_millis(),
            delay_ms: stall.delay.as_millis(),
            missed: stall.missed,
        };
        Self {
            seed: trial.seed,
            answers,
            delay_ms_max: longest(&delays, Duration::ZERO, Duration::MAX),
            stalls: stalls::stalls(&delays).into_iter().map(stall).collect(),
            faults: stall_summaries(rounds, &delays),
            verdict: Ok(Summary::default()),
        }
    }

    fn write_faults(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(out, "\n                        longest stall, in ms")?;
        writeln!(out, "fault            times    alone   overlapped   healed in ms")?;
        for (kind, summary) in &self.faults {
            let [alone, overlapped] = [summary.alone_delay_ms, summary.overlapped_delay_ms]
                .map(|delay| delay.map_or("-".into(), |delay| delay.to_string()));
            writeln!(
                out,
                "{kind:16} {:5} {alone:>8} {overlapped:>12} {:14}",
                summary.count, summary.heal_ms
            )?;
        }
        Ok(())
    }

    fn write_stalls(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(out, "\nEvery refusal, and every delay over {DELAY_MAX:?}:")?;
        writeln!(out, "     Unix time   in the run   lasted ms   longest delay ms   not acknowledged")?;
        self.stalls.iter().try_for_each(|Stall { unix_seconds, run_seconds, lasted_ms, delay_ms, missed }| {
            writeln!(out, "{unix_seconds:14.2} {run_seconds:10.2} s {lasted_ms:11} {delay_ms:18} {missed:18}")
        })
    }
}

/// The longest delay of the transactions that were waiting at some moment between two times.
fn longest(delays: &[stalls::Stall], from: Duration, to: Duration) -> u128 {
    let met = delays.iter().filter(|each| each.began <= to && each.began + each.delay >= from);
    met.map(|each| each.delay.as_millis()).max().unwrap_or_default()
}

fn stall_summaries(rounds: &[Round], delays: &[stalls::Stall]) -> BTreeMap<FaultKind, StallSummary> {
    let mut stall_summaries = BTreeMap::<_, StallSummary>::new();
    for Round { incidents, healed } in rounds {
        let ended = incidents.iter().map(|incident| incident.ended).max().unwrap_or_default();
        for incident in incidents {
            let summary = stall_summaries.entry(incident.kind).or_default();
            summary.count += 1;
            summary.heal_ms = summary.heal_ms.max(healed.saturating_sub(ended).as_millis());
            let delay = if incidents.len() == 1 {
                &mut summary.alone_delay_ms
            } else {
                &mut summary.overlapped_delay_ms
            };
            *delay = (*delay).max(Some(longest(delays, incident.began, *healed)));
        }
    }
    stall_summaries
}

impl fmt::Display for Report {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let answers: Vec<_> = self.answers.iter().map(|(name, count)| format!("{count} {name}")).collect();
        writeln!(
            out,
            "Seed {}: {}. The longest delay was {} ms.",
            self.seed,
            answers.join(", "),
            self.delay_ms_max
        )?;
        if !self.stalls.is_empty() {
            self.write_stalls(out)?;
        }
        if !self.faults.is_empty() {
            self.write_faults(out)?;
        }
        let Ok(Summary { transactions, reads, batches, anchored_batches, .. }) = self.verdict else {
            return Ok(());
        };
        writeln!(
            out,
            "\nChecked {transactions} transactions, {reads} reads, {anchored_batches} anchored roots and \
             {batches} final batches:"
        )?;
        (1..).zip(PROMISES).try_for_each(|(number, promise)| writeln!(out, "  {number}. Kept: {promise}."))
    }
}
