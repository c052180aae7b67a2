//! Faults on real processes under load, recorded and checked. docs/internals/chaos.md is the guide.
//!
//! The *load* trades and reads without a break, and writes down all that it sends and gets. Meanwhile the
//! *nemesis* injects faults in *rounds*: one fault or several that overlap, after which the cluster must heal
//! by itself. At the end the record, the exported log and the base ledger are held against the five promises.

mod check;
mod damage;
mod disaster;
mod fault_schedule;
mod load;
mod nemesis;
mod reads;
mod recorder;
mod report;
mod sender;
mod stalls;

use std::time::{Duration, Instant, SystemTime};

pub use fault_schedule::KINDS;
use keelhaul_bench::Source;
use keelhaul_history_checker::{FaultKind, Record};
use keelhaul_manifest::Manifest;
use keelhaul_node::LocalCluster;
pub use report::Report;

use crate::{load::Load, nemesis::Nemesis};

/// A cluster that makes no progress for this long, with no fault in force, has failed to heal.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(120);

/// One run.
pub struct Trial {
    /// The traffic. Its set-up is applied first, unless the cluster has it.
    pub source: Source,
    /// Seeds the traffic and the faults.
    pub seed: u64,
    /// Transactions a second.
    pub rate: u32,
    /// Reads a second.
    pub read_rate: u32,
    /// No round begins after this.
    pub duration: Duration,
    /// The kinds of fault to draw from.
    pub kinds: Vec<FaultKind>,
    /// Whether a healthy gateway that takes over 5 s to answer fails the run.
    pub has_deadlines: bool,
    /// Told what is happening, a line at a time.
    pub print_progress: fn(&str),
}

/// What a trial runs on.
#[expect(clippy::large_enum_variant, reason = "a run has only one")]
pub enum Target<'a> {
    /// A cluster of its own, into which it injects the faults. Everything must become final.
    Own(&'a mut LocalCluster),
    /// A running cluster, whose faults are somebody else's business. Everything must be anchored.
    Foreign(Manifest),
}

impl Trial {
    /// Runs it to its end. An error means that it could not be run; a broken promise is in the report.
    pub fn run(&self, target: Target) -> anyhow::Result<(Record, Report)> {
        let (manifest, cluster) = match target {
            Target::Own(cluster) => (cluster.manifest(), Some(cluster)),
            Target::Foreign(manifest) => (manifest, None),
        };
        let must_settle = cluster.is_some();
        (self.print_progress)("Setting up.");
        let mut load = Load::prepare(self, &manifest)?;
        let nemesis = cluster.map(|cluster| Nemesis::new(self, cluster)).transpose()?;

        let (start, started_at) = (Instant::now(), SystemTime::now());
        (self.print_progress)(&format!("Offering {} a second.", self.rate));
        load.start(self, &manifest, start)?;
        let (rounds, failure) = match nemesis {
            Some(nemesis) => nemesis.run(start, &load)?,
            None => {
                std::thread::sleep(self.duration);
                (Vec::new(), None)
            }
        };
        let (mut record, read_gateways) = load.finish(failure.is_none());
        record.incidents = rounds.iter().flat_map(|round| round.incidents.clone()).collect();
        if must_settle && self.has_deadlines {
            check::set_deadlines(&mut record, &read_gateways);
        }
        let mut report = Report::new(self, started_at, &record, &rounds);

        (self.print_progress)("Checking.");
        report.verdict = match failure {
            Some(violation) => Err(violation),
            None => check::check_run(&load, &manifest, &mut record, must_settle)?,
        };
        Ok((record, report))
    }
}
