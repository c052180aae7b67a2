//! One seed, from the start of the cluster to the check of its record.
//!
//! First comes one fault alone, through which service must go on. Then comes a storm of overlapping ones,
//! in which only the truth is owed. Then all is healed, and must come back by itself. In a third of the seeds an
//! operator then makes one of the [`mistakes`]. One seed in five ends with a [`disaster`].

mod clerks;
mod coincidences;
#[cfg(test)]
mod corrections;
mod disaster;
#[cfg(test)]
mod gaps;
mod left_out;
mod mistakes;
mod mixed;
mod objections;
#[cfg(test)]
mod prefix;
#[cfg(test)]
mod refusals;
#[cfg(test)]
mod remains;
#[cfg(test)]
mod succession;
#[cfg(test)]
mod tests;

use std::{cell::RefCell, ops::Range, panic, rc::Rc, time::Duration};

use keelhaul_clearing::Seq;
use keelhaul_gateway::{Call, Reply};
use keelhaul_history_checker::{Check, Failed, FaultKind, Violation};
use keelhaul_ledger_format::Notice;
use keelhaul_protocol::{
    Role, Timestamp,
    ledger::{Author, Request},
    settlement::BatchNumber,
};
use keelhaul_sim_world::World;
use keelhaul_store::Store;
use rand::{Rng, SeedableRng, seq::IndexedRandom};

pub use self::mistakes::Mistake;
use crate::{
    Coverage, Failure, Outcome, SeededRng,
    clients::{Clients, Expectation, STREAMS_KEPT_FEW},
    clock_faults::ClockFaults,
    cluster::Cluster,
    count,
    fork_detector::ForkDetector,
    history::{self, StoreFaults},
    nemesis::Nemesis,
    scenario::{Scenario, pick},
    store_mistakes::StoreMistakes,
};

/// How often clients and the nemesis act.
const STEP: Duration = Duration::from_millis(2);
/// How often a condition that is waited for is looked at.
const POLL_PERIOD: Duration = Duration::from_millis(100);
/// The mean time between faults is about half of one of these, and a storm is so many times as long.
const GAPS_MS: [u64; 4] = [300, 800, 2_000, 4_000];
const STORM_GAPS: u64 = 6;
/// From work that takes no time, to a crowded machine of one core on which a small message takes 60 µs.
const TIMES_PER_BYTE: [Duration; 3] = [Duration::ZERO, Duration::from_nanos(30), Duration::from_nanos(300)];
/// How long the cluster may take for each part of its recovery.
const RECOVERY_MAX: Duration = Duration::from_secs(60);
/// With the default settings, finality takes several slots of 12 s...
const DEFAULTS_RECOVERY_MAX: Duration = Duration::from_secs(180);
/// ...and a slow rule is suspended for this long, in which a clerk that needs it is not well.
const DEFAULT_SUSPENSION: Duration = Duration::from_secs(600);
/// An archive's check of the backup is slow on purpose. It takes up to this long for each small piece...
const CHECK_TIME_PER_PIECE: Duration = Duration::from_micros(17_500);
/// ...and rests this long before the next check.
const CHECK_PAUSE: Duration = Duration::from_secs(5);

struct Run {
    rng: SeededRng,
    cluster: Cluster,
    clients: Clients,
    nemesis: Nemesis,
    store_faults: StoreFaults,
    store_mistakes: StoreMistakes,
    clock_faults: ClockFaults,
    fork_detector: Rc<RefCell<ForkDetector>>,
    is_trading: bool,
    has_disaster: bool,
    coverage: Coverage,
}

pub(crate) fn run(seed: u64) -> Outcome {
    let mut run = Run::new(seed);
    let scenario = run.cluster.scenario.to_string();
    let failure = match panic::catch_unwind(panic::AssertUnwindSafe(|| run.run_scenario())) {
        Ok(verdict) => verdict.err().map(Failure::from),
        Err(panic) => {
            let message = panic.downcast_ref::<String>().map(String::as_str);
            Some(Failure::Panic(message.or(panic.downcast_ref().copied()).unwrap_or_default().into()))
        }
    };
    let Run { cluster, nemesis, coverage, .. } = run;
    let reports =
        cluster.nodes().into_iter().filter_map(|id| Some((id, cluster.world.report(id)?))).collect();
    let (incidents, fingerprint) = (nemesis.incidents, cluster.world.fingerprint());
    Outcome { seed, scenario, incidents, coverage, reports, fingerprint, failure }
}

impl Run {
    fn new(seed: u64) -> Self {
        let mut rng = SeededRng::seed_from_u64(seed);
        let scenario = Scenario::draw(&mut rng)
            .at_level_of(seed)
            .with_mirrors_of(seed)
            .with_strikes_of(seed)
            .mixed_for(seed);
        let mut world = World::new(rng.random())
            .checking_permissions()
            .with_time_per_byte(TIMES_PER_BYTE[seed as usize % TIMES_PER_BYTE.len()]);
        let streams_kept = if seed % 7 == 5 { STREAMS_KEPT_FEW } else { keelhaul_sequencing::STREAMS_KEPT };
        keelhaul_sequencing::simulate_streams_kept(streams_kept);
        Self {
            clients: Clients::new(SeededRng::from_rng(&mut rng), scenario.traffic(seed), streams_kept),
            nemesis: Nemesis::new(SeededRng::from_rng(&mut rng)),
            store_faults: StoreFaults::new(seed),
            store_mistakes: StoreMistakes::new(seed),
            clock_faults: ClockFaults::new(seed),
            fork_detector: ForkDetector::install(&mut world),
            cluster: Cluster::new(world, scenario),
            rng,
            is_trading: true,
            has_disaster: seed % 5 == 4,
            coverage: Coverage::new(),
        }
    }

    fn run_scenario(&mut self) -> Result<(), Violation> {
        // Some storms strike a cluster that has yet to elect its first leader.
        if self.rng.random_ratio(3, 4) {
            self.await_health()?;
            self.single_fault()?;
        }
        keelhaul_engine::simulate_slow_calls(self.cluster.scenario.has_strikes);
        self.storm()?;
        if self.rng.random() {
            self.run_degraded()?;
        }
        self.heal()?;
        if self.cluster.scenario.is_mixed {
            self.finish_resizing()?;
        }
        if self.cluster.is_store_harmed {
            self.prove_backup()?;
        }
        if self.rng.random_ratio(1, 3) {
            let mistake = pick(&mut self.rng, &Mistake::ALL);
            self.make_mistake(mistake)?;
            self.heal()?;
        }
        if self.cluster.scenario.is_mixed {
            self.raise_level_behind_a_strike()?;
            self.resume_beside_a_damaged_end()?;
            if self.rng.random_ratio(1, 3) {
                let role = pick(&mut self.rng, &crate::scenario::LOG_ROLES);
                let (left_out, fate) =
                    (self.leave_out_a_hung_replica(role)?, pick(&mut self.rng, &left_out::ArchivesFate::ALL));
                let are_emptied = self.rng.random();
                self.wake_beside_forgetful_disks(&left_out, are_emptied, fate)?;
                self.heal()?;
            }
        }
        if self.has_disaster {
            keelhaul_engine::simulate_slow_calls(self.cluster.scenario.has_strikes);
            self.suffer_disaster()?;
            self.heal()?;
        }
        self.check()
    }

    /// Once the archives have checked the store, they all lose their disks, so that it must hold everything.
    fn prove_backup(&mut self) -> Result<(), Violation> {
        let archive = self.cluster.of(Role::Archive)[0];
        // One check may be under way already.
        let wanted = self.cluster.report(archive).metric("backup_checks_total") + 2;
        let objects = self.cluster.store.list("").unwrap_or_default();
        let piece_count = objects.iter().filter(|object| object.key.contains("/pieces/")).count();
        let paced = 2 * (CHECK_TIME_PER_PIECE * piece_count as u32 + CHECK_PAUSE);
        self.wait_up_to(RECOVERY_MAX.max(paced), |run| {
            let report = run.cluster.report(archive);
            (report.metric("backup_checks_total") < wanted).then(|| format!("checks stall: {report:?}"))
        })?;
        // A fresh snapshot may have been called for at the very end.
        self.pass(Duration::from_secs(1))?;
        self.cluster.is_store_harmed = false;
        self.nemesis.inject(FaultKind::LostArchives, POLL_PERIOD, &mut self.cluster);
        self.heal()
    }

    fn pass(&mut self, duration: Duration) -> Result<(), Violation> {
        let (end, cluster) = (self.cluster.world.now() + duration, &mut self.cluster);
        while cluster.world.now() < end {
            self.nemesis.step(cluster);
            self.store_faults.step(&cluster.store, cluster.world.now());
            self.clock_faults.step(cluster);
            self.store_mistakes.step(cluster)?;
            self.clients.listen(cluster);
            if self.is_trading && self.rng.random_bool(STEP.div_duration_f64(cluster.scenario.request_gap)) {
                self.clients.act(cluster);
            }
            cluster.world.run_for(STEP);
            cluster.check_failures()?;
            self.fork_detector.borrow_mut().violation.take().map_or(Ok(()), Err)?;
        }
        Ok(())
    }

    fn pass_some(&mut self, milliseconds: Range<u64>) -> Result<(), Violation> {
        let duration = Duration::from_millis(self.rng.random_range(milliseconds));
        self.pass(duration)
    }

    /// Lets time pass until `lacking` has nothing more to say.
    fn wait(&mut self, mut lacking: impl FnMut(&mut Self) -> Option<String>) -> Result<(), Violation> {
        if !self.cluster.scenario.has_defaults {
            return self.wait_up_to(RECOVERY_MAX, lacking);
        }
        let is_suspension = |lack: &String| lack.contains("is suspended");
        match self.wait_up_to(DEFAULTS_RECOVERY_MAX, &mut lacking) {
            Err(late) if is_suspension(&late.evidence) => {
                let rest = DEFAULT_SUSPENSION + RECOVERY_MAX - DEFAULTS_RECOVERY_MAX;
                self.wait_up_to(rest, |run| lacking(run).filter(is_suspension))?;
                self.wait_up_to(DEFAULTS_RECOVERY_MAX, lacking)
            }
            waited => waited,
        }
    }

    fn wait_up_to(
        &mut self,
        limit: Duration,
        mut lacking: impl FnMut(&mut Self) -> Option<String>,
    ) -> Result<(), Violation> {
        let began = self.cluster.world.now();
        while let Some(lack) = lacking(self) {
            if self.cluster.world.now() > began + limit {
                return Err(Check::Recovery.fails(format!("{limit:?} after {began:?}, {lack}")));
            }
            self.pass(POLL_PERIOD)?;
        }
        Ok(())
    }

    fn await_health(&mut self) -> Result<(), Violation> {
        self.wait(|run| {
            let unhealthy = run.cluster.unhealthy();
            unhealthy.first().map(|&id| format!("{id} is not well: {:?}", run.cluster.report(id)))
        })
    }

    fn single_fault(&mut self) -> Result<(), Violation> {
        self.pass_some(100..500)?;
        let duration = Duration::from_millis(pick(&mut self.rng, &[300, 300, 2_000, 5_500]));
        self.nemesis.inject(pick(&mut self.rng, FaultKind::ALL), duration, &mut self.cluster);
        let Some(incident) = self.nemesis.incidents.last() else { return Ok(()) };
        self.clients.expect(match incident.kind {
            FaultKind::LostMajority => Expectation::ReadsWithoutMajority,
            FaultKind::LostRole if incident.nodes[0].role > Role::Resolver => Expectation::Reads(Vec::new()),
            FaultKind::LostRole | FaultKind::Partition | FaultKind::RoughNetwork => Expectation::None,
            FaultKind::BareMajority | FaultKind::PowerLoss | FaultKind::RollingRestart => Expectation::None,
            FaultKind::FlippedBit if incident.nodes.len() > 1 => Expectation::None,
            _ => Expectation::Reads(incident.nodes.clone()),
        });
        self.pass(incident.ended - incident.began)?;
        self.clients.expect(Expectation::None);
        Ok(())
    }

    /// Each storm has only a few kinds of fault, since some kinds would always hide what others do.
    fn storm(&mut self) -> Result<(), Violation> {
        let variety = pick(&mut self.rng, &[2, 4, 8, FaultKind::ALL.len()]);
        let mut kinds: Vec<_> = FaultKind::ALL.choose_multiple(&mut self.rng, variety).copied().collect();
        kinds.extend(self.cluster.of(Role::Mirror).first().map(|_| FaultKind::Rewrite));
        kinds.extend(self.cluster.scenario.is_mixed.then_some(FaultKind::FlippedBit));
        let gap_ms = pick(&mut self.rng, &GAPS_MS);
        let end = self.cluster.world.now() + Duration::from_millis(STORM_GAPS * gap_ms.max(800));
        let mut floods = self.cluster.scenario.has_floods;
        while self.cluster.world.now() < end {
            let longest_ms = pick(&mut self.rng, &[50, 400, 2 * gap_ms, 4 * gap_ms]);
            let duration_ms = self.rng.random_range(1..=longest_ms);
            self.nemesis.inject(
                pick(&mut self.rng, &kinds),
                Duration::from_millis(duration_ms),
                &mut self.cluster,
            );
            if self.cluster.scenario.is_mixed {
                self.maybe_resize();
            }
            self.pass_some(1..gap_ms)?;
            if self.cluster.scenario.has_strikes {
                self.disturb_objections()?;
            }
            // By now the fault has struck, so the archives' health shows it.
            self.store_mistakes.deal(&mut self.cluster, &mut self.coverage);
            self.is_trading = self.rng.random_ratio(7, 8);
            if floods && self.rng.random() {
                floods = false;
                self.clients.flood(&mut self.cluster);
            }
            if self.rng.random_ratio(1, 10) {
                self.challenge();
            }
        }
        Ok(())
    }

    /// Challenges a batch, though every one is right.
    fn challenge(&mut self) {
        let body = Notice::Challenge(BatchNumber(self.rng.random_range(1..20))).encode();
        let replica = pick(&mut self.rng, &self.cluster.of(Role::Ledger));
        self.cluster.ask_ledger(replica, Author::Public, Request::Post { body, stamp: 0 });
    }

    /// The faults end, but some nodes stay away. Else their return could be what gets the others going.
    fn run_degraded(&mut self) -> Result<(), Violation> {
        let withheld = self.nemesis.withhold(&self.cluster).to_vec();
        let without = |mut violation: Violation| {
            withheld.iter().for_each(|id| violation.evidence.insert_str(0, &format!("without {id}, ")));
            violation
        };
        self.wait(|run| (!run.nemesis.is_idle()).then(|| "faults go on".into()))?;
        self.await_service().and_then(|()| self.await_finality()).map_err(without)?;
        self.nemesis.release();
        Ok(())
    }

    fn heal(&mut self) -> Result<(), Violation> {
        self.store_faults.end(&self.cluster.store);
        let is_over = |run: &Self| run.nemesis.is_idle() && run.cluster.unmounted.is_none();
        self.wait(|run| (!is_over(run)).then(|| "faults go on".into()))?;
        // Recovery must not depend on new traffic, nor be held up by it.
        self.is_trading = self.rng.random();
        self.await_health()?;
        self.await_service()
    }

    /// Trades until a submit and a read have succeeded, and then until nothing is in flight or in doubt.
    fn await_service(&mut self) -> Result<(), Violation> {
        let began = self.cluster.world.now();
        self.is_trading = true;
        self.wait(|run| {
            let record = &run.clients.record;
            let has_written = record.submits.iter().any(|it| it.sent > began && it.answer.is_ok());
            let has_read = record.reads.iter().any(|it| it.sent > began && it.answer.is_ok());
            (!has_written || !has_read).then(|| format!("requests fail: {}", run.clients.last_error))
        })?;
        // A request that calls a slow rule would be struck for ever.
        keelhaul_engine::simulate_slow_calls(false);
        self.is_trading = false;
        self.wait(|run| {
            run.clients.settle(&mut run.cluster);
            (!run.clients.are_settled()).then(|| format!("resends fail: {}", run.clients.last_error))
        })
    }

    /// Waits until the whole log is final, and says where it ends.
    fn await_finality(&mut self) -> Result<Seq, Violation> {
        let mut end = Seq(0);
        let waited = self.wait(|run| {
            match [Call::Barrier, Call::Overview].map(|call| run.cluster.call_and_wait(call)) {
                [Ok(Reply::Reached(reached, _)), Ok(Reply::Overview(overview))] => {
                    end = reached;
                    let settled = overview.settled.unwrap_or_default();
                    (settled.finalized < end).then(|| format!("the log ends at {end}, but {settled:?}"))
                }
                [barrier, _] => Some(format!("{barrier:?}")),
            }
        });
        if let Err(stall) = waited {
            // A chain that is wrong says more than the stall that follows from it. The audit needs the store, whose
            // failures must not be mistaken for the chain's.
            self.store_faults.end(&self.cluster.store);
            self.cluster.check_chain().map_err(|mut broken| {
                broken.evidence += &format!("; and {}", stall.evidence);
                broken
            })?;
            return Err(stall);
        }
        Ok(end)
    }

    fn check(&mut self) -> Result<(), Violation> {
        if self.cluster.scenario.is_mixed {
            self.await_rest()?;
            count(&mut self.coverage, "ends of logs damaged", self.nemesis.damaged_ends);
        }
        self.await_clerks()?;
        let end = self.await_finality()?;
        self.await_health()?;
        let mut record = std::mem::take(&mut self.clients.record);
        (record.incidents, record.results_kept) =
            (self.nemesis.incidents.clone(), self.cluster.scenario.results_kept());
        record.epoch =
            Timestamp(self.cluster.world.wall_clock().0 - self.cluster.world.now().as_millis() as u64);
        let log = self.cluster.export_noting_clerks(end, &mut record.places_of_clerks)?;
        record.sent_by_clerks.extend(self.fork_detector.borrow().sent_by_clerks());
        if self.cluster.scenario.has_clerks() {
            clerks::check_nothing_is_left(&log)?;
        }
        let summary = keelhaul_history_checker::check(&record, &log, &mut self.cluster)?;
        self.wait(|run| match run.cluster.call_and_wait(Call::Overview) {
            Ok(Reply::Overview(overview)) if overview.stored == Some(end) => None,
            _ => Some(format!("the log ends at {end}, but not all of it is stored")),
        })?;
        history::check(&mut self.cluster, &log, &mut self.rng)?;
        self.wait(|run| run.cluster.lack_of_a_mirror())?;
        self.cluster.count_certificates(&mut self.coverage).map_err(|error| Check::Chain.fails(error))?;
        self.cluster.coverage(&mut self.coverage);
        self.store_mistakes.check(&self.coverage)?;
        if self.cluster.scenario.has_strikes {
            count(&mut self.coverage, "requests struck", self.fork_detector.borrow().struck_count());
        }
        let totals = [
            ("transactions", summary.transactions),
            ("submits acknowledged", summary.acknowledged),
            ("reads", summary.reads),
            ("batches", summary.batches),
            ("jumps of most sequencers' clocks", self.clock_faults.jumps),
            ("simulated seconds", self.cluster.world.now().as_secs()),
        ];
        totals.into_iter().for_each(|(name, total)| count(&mut self.coverage, name, total));
        record
            .incidents
            .iter()
            .for_each(|it| count(&mut self.coverage, format_args!("fault: {}", it.kind), 1));
        for failed in record.submits.iter().filter_map(|submit| submit.answer.as_ref().err()) {
            let name = if let Failed::Error(code, _) = failed { code.name() } else { "silence" };
            count(&mut self.coverage, format_args!("submit failed: {name}"), 1);
        }
        Ok(())
    }
}
