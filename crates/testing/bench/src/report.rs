//! The figures of a trial. Their names here are their names in JSON.

use std::{collections::BTreeMap, fmt, time::Duration};

use serde::Serialize;

use crate::{
    Checked, Host, Record,
    record::{Counts, IN_TIME},
};

/// How long the load waits for an answer. A miss counts as having waited this long, so that a cluster cannot
/// improve its percentiles by refusing.
pub(crate) const MISS_LATENCY: Duration = Duration::from_secs(10);

/// What became of the transactions, or the reads, that were due in some stretch of time.
#[derive(Clone, Debug, Serialize)]
#[expect(missing_docs, reason = "docs/internals/benchmarking.md defines each figure")]
pub struct Summary {
    pub rate: f64,
    pub offered_rate: f64,
    pub within_200ms_rate: f64,
    pub confirmed: u64,
    pub not_ok: u64,
    pub refused: u64,
    pub unsent: u64,
    pub unknown: u64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub max_ms: f64,
    pub confirmed_p99_ms: f64,
    pub refusal_p99_ms: f64,
}

/// A trial, summed up.
#[derive(Clone, Debug, Serialize)]
#[expect(missing_docs, reason = "docs/internals/benchmarking.md defines each figure")]
pub struct Report {
    #[serde(flatten)]
    pub whole: Summary,
    pub worst_second_p99_ms: f64,
    pub cold_start: Option<Summary>,
    pub hosts: Vec<Host>,
    pub executions_per_tx: Option<f64>,
    pub misses: BTreeMap<String, u64>,
    pub send_delay_max_ms: f64,
    pub traffic_seed: u64,
    pub check: Option<Checked>,
    pub reads: Summary,
    #[serde(flatten)]
    pub beside: BTreeMap<String, Summary>,
    pub steps: Vec<Summary>,
    pub series: Vec<Summary>,
    pub trials: Vec<Summary>,
}

impl Summary {
    pub(crate) fn new(counts: &Counts, seconds: usize) -> Self {
        let rate = |count: u64| (count as f64 * 10.0 / seconds.max(1) as f64).round() / 10.0;
        let (confirmed, refused) = (counts.confirmed.count(), counts.refused.count() + counts.unsent);
        let mut waits = counts.confirmed.clone();
        waits.record(MISS_LATENCY, refused + counts.unknown);
        Self {
            rate: rate(confirmed),
            offered_rate: rate(waits.count()),
            within_200ms_rate: rate(counts.in_time),
            confirmed,
            not_ok: counts.not_ok,
            refused,
            unsent: counts.unsent,
            unknown: counts.unknown,
            p50_ms: waits.quantile_ms(0.5),
            p99_ms: waits.quantile_ms(0.99),
            max_ms: waits.quantile_ms(1.0),
            confirmed_p99_ms: counts.confirmed.quantile_ms(0.99),
            refusal_p99_ms: counts.refused.quantile_ms(0.99),
        }
    }

    /// Whether all but the slowest 1% were confirmed within 200 ms.
    pub fn is_in_time(&self) -> bool {
        self.p99_ms <= IN_TIME.as_millis() as f64
    }
}

impl Report {
    /// Sums up a record.
    pub fn new(record: &Record) -> Self {
        let of_seconds = |seconds: &[Counts]| Summary::new(&Counts::sum(seconds), seconds.len());
        let (cold, timed) =
            record.seconds.split_at(record.seconds.len().min(record.schedule.warm_up.seconds as usize));
        let series: Vec<_> = timed.chunks(1).map(of_seconds).collect();
        Self {
            whole: of_seconds(timed),
            cold_start: (!cold.is_empty()).then(|| of_seconds(cold)),
            hosts: record.hosts.clone(),
            worst_second_p99_ms: series.iter().map(|second| second.p99_ms).fold(0.0, f64::max),
            executions_per_tx: record.executions_per_transaction,
            misses: record.misses.clone(),
            send_delay_max_ms: record.send_delay_max.as_micros() as f64 / 1000.0,
            traffic_seed: record.traffic_seed,
            check: None,
            reads: Summary::new(&record.reads, series.len()),
            beside: record
                .beside
                .iter()
                .map(|(kind, counts)| (kind.clone(), Summary::new(counts, series.len())))
                .collect(),
            steps: timed.chunks(record.schedule.step_seconds.max(1) as usize).map(of_seconds).collect(),
            series,
            trials: Vec::new(),
        }
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { offered_rate, confirmed, refused, unknown, p50_ms, p99_ms, max_ms, .. } = self;
        write!(
            out,
            "{offered_rate:.0}/s offered: {confirmed} confirmed, {refused} refused, {unknown} unknown; "
        )?;
        write!(out, "p50 {p50_ms:.1} ms, p99 {p99_ms:.1} ms, max {max_ms:.1} ms")
    }
}

impl fmt::Display for Report {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut line = |name: &str, figures: fmt::Arguments<'_>| writeln!(out, "{name:<14}{figures}");
        let Summary { rate, within_200ms_rate, confirmed_p99_ms, refusal_p99_ms, .. } = self.whole;
        line("transactions", format_args!("{}", self.whole))?;
        for (step, number) in self.steps.iter().zip(1..).filter(|_| self.steps.len() > 1) {
            line(&format!("  step {number}"), format_args!("{step}"))?;
        }
        line("confirmed", format_args!("{rate:.0}/s, and {within_200ms_rate:.0}/s within 200 ms"))?;
        line("worst second", format_args!("p99 {:.1} ms", self.worst_second_p99_ms))?;
        self.cold_start.iter().try_for_each(|cold| line("cold start", format_args!("{cold}")))?;
        if !self.misses.is_empty() {
            line("misses", format_args!("{:?}, each counted as a wait of {MISS_LATENCY:?}", self.misses))?;
            line(
                "",
                format_args!("p99 {confirmed_p99_ms:.1} ms if confirmed, {refusal_p99_ms:.1} ms if refused"),
            )?;
        }
        if let Some(executions) = self.executions_per_tx {
            line("executions", format_args!("{executions:.3} a transaction"))?;
        }
        line("reads", format_args!("{}", self.reads))?;
        for (kind, summary) in &self.beside {
            line(&kind.replace('_', " "), format_args!("{summary}"))?;
        }
        line("the load", format_args!("sent at most {:.1} ms after the due time", self.send_delay_max_ms))?;
        self.hosts.iter().try_for_each(|host| line("the machine", format_args!("{host}")))?;
        self.check.iter().try_for_each(|check| line("check", format_args!("{check}")))
    }
}

#[cfg(test)]
mod tests {
    use keelhaul_clearing::{Amount, Outcome, Seq, Status};
    use keelhaul_client::Code;

    use super::*;

    /// 100 transactions due in second 0 that took 10 ms, and 100 due in second 1 of which `missed` got `code`.
    fn record(missed: usize, code: Code) -> Record {
        let (mut record, ms) = (Record::default(), Duration::from_millis);
        let results = [(Seq(1), Outcome { status: Status::Ok, amount: Amount(1) }); 100];
        record.answer(&[ms(995); 100], ms(1005), Ok(&results));
        record.answer(&vec![ms(1000); 100 - missed], ms(1150), Ok(&results));
        record.answer(&vec![ms(1000); missed], ms(1001), Err(&code.because("of the test")));
        record
    }

    #[test]
    fn a_wait_counts_from_the_due_time_and_in_the_second_that_it_was_due() {
        let report = Report::new(&record(0, Code::Overloaded));
        assert_eq!(report.series.iter().map(|second| second.p99_ms as u64).collect::<Vec<_>>(), [10, 150]);
        assert_eq!(
            (report.whole.rate, report.whole.p50_ms as u64, report.worst_second_p99_ms as u64),
            (100.0, 10, 150)
        );
    }

    #[test]
    fn misses_spoil_the_percentiles_however_quickly_they_come() {
        for (code, refused, unknown) in [(Code::Overloaded, 3, 0), (Code::OutcomeUnknown, 0, 3)] {
            let whole = Report::new(&record(3, code)).whole;
            assert_eq!((whole.confirmed, whole.refused, whole.unknown), (197, refused, unknown));
            assert!(!whole.is_in_time() && whole.confirmed_p99_ms < 200.0 && whole.within_200ms_rate == 98.5);
            assert!(Report::new(&record(2, code)).whole.is_in_time());
        }
    }

    #[test]
    fn the_warm_up_is_the_cold_start_and_counts_in_nothing_else() {
        let (mut record, ms) = (Record::default(), Duration::from_millis);
        record.schedule.warm_up.seconds = 1;
        record.answer(&[ms(998), ms(999), ms(1000)], ms(1001), Err(&Code::Overloaded.because("of the test")));
        record.read(ms(999), ms(1500), None);
        record.sent(ms(999), ms(1500));
        let report = Report::new(&record);
        assert_eq!((report.cold_start.unwrap().refused, report.whole.refused), (2, 1));
        assert_eq!((report.misses["overloaded"], report.series.len()), (1, 1));
        assert_eq!((report.reads.confirmed, report.send_delay_max_ms), (0, 0.0));
    }

    #[test]
    fn records_from_files_add_up_to_the_whole() {
        let saved = serde_json::to_string(&record(4, Code::Overloaded)).unwrap();
        let mut merged = record(0, Code::Overloaded);
        merged.merge(serde_json::from_str(&saved).unwrap());
        let Report { whole, misses, worst_second_p99_ms, .. } = Report::new(&merged);
        assert_eq!((whole.offered_rate, whole.confirmed, misses["overloaded"]), (200.0, 396, 4));
        assert!(whole.is_in_time() && worst_second_p99_ms >= 10_000.0);
    }
}
