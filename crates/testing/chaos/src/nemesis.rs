//! Carries out faults on a cluster of processes.
//!
//! Faults overlap, so none is ever undone as such. At every tick the nemesis works out from the phases in
//! force what each node and link should be, and makes it so.

use std::{
    collections::{BTreeSet, VecDeque},
    fs, thread,
    time::{Duration, Instant},
};

use keelhaul_base_ledger::http;
use keelhaul_history_checker::{Check, Incident, Violation};
use keelhaul_node::{Faults, LocalCluster};
use keelhaul_protocol::{NodeId, Time, ledger::Request};

use crate::{
    RECOVERY_TIMEOUT, Trial, damage, disaster,
    fault_schedule::{Fault, FaultSchedule, Phase},
    load::Load,
};

const TICK: Duration = Duration::from_millis(5);
/// A slow node runs for one tick in so many.
const SLOWDOWN: u64 = 10;
/// Keeps one round's stall apart from the next one's, and outlasts the time that nodes take to learn of a
/// healed network.
const ROUND_GAP: Duration = Duration::from_millis(500);
/// A rewrite is skipped if the ledger is down.
const LEDGER_TIMEOUT: Duration = Duration::from_millis(300);
const ROUGH: Faults =
    Faults { seed: 1, drop_percent: 3, repeat_percent: 10, delay_ms: 1, jitter_ms: 10, cuts: Vec::new() };

/// Faults that overlapped, and when every node was ready again.
pub(crate) struct Round {
    pub incidents: Vec<Incident>,
    pub healed: Time,
}

/// A fault under way.
struct ActiveFault {
    incident: Incident,
    in_force: Option<Phase>,
    next_at: Time,
    coming: VecDeque<Phase>,
}

pub(crate) struct Nemesis<'a> {
    trial: &'a Trial,
    cluster: &'a mut LocalCluster,
    ledger: http::Client,
    fault_schedule: FaultSchedule,
    down: BTreeSet<NodeId>,
    frozen: BTreeSet<NodeId>,
    network_faults: Faults,
    ticks: u64,
}

impl<'a> Nemesis<'a> {
    pub fn new(trial: &'a Trial, cluster: &'a mut LocalCluster) -> anyhow::Result<Self> {
        keep_old_copies(cluster)?;
        let manifest = cluster.manifest();
        let ledger = http::Client::new(&manifest.ledgers, manifest.ledger_authority())?;
        let ledger = ledger.with_token(cluster.ledger_token()).with_timeout(LEDGER_TIMEOUT);
        let fault_schedule = FaultSchedule::new(trial.seed, &trial.kinds, cluster.topology());
        Ok(Self {
            trial,
            cluster,
            ledger,
            fault_schedule,
            down: BTreeSet::new(),
            frozen: BTreeSet::new(),
            network_faults: Faults::default(),
            ticks: 0,
        })
    }

    /// Runs rounds until the time is up, or until a node dies by itself or the cluster fails to heal.
    pub fn run(mut self, start: Instant, load: &Load) -> anyhow::Result<(Vec<Round>, Option<Violation>)> {
        let mut rounds = Vec::new();
        thread::sleep(ROUND_GAP);
        while rounds.is_empty() || start.elapsed() < self.trial.duration {
            let faults = self.fault_schedule.next_round(&load.recorder().leaders());
            let mut active: Vec<_> =
                faults.into_iter().map(|fault| ActiveFault::new(fault, start.elapsed())).collect();
            let outcome = self.play(&mut active, start, load).and_then(|()| self.await_health(load, start));
            let incidents = active.into_iter().map(|active| active.incident).collect();
            rounds.push(Round { incidents, healed: start.elapsed() });
            if let Err(error) = outcome {
                return Ok((rounds, Some(error.downcast()?)));
            }
            thread::sleep(ROUND_GAP);
        }
        Ok((rounds, None))
    }

    fn play(&mut self, faults: &mut [ActiveFault], start: Instant, load: &Load) -> anyhow::Result<()> {
        while faults.iter().any(ActiveFault::is_unfinished) {
            for place in 0..faults.len() {
                if faults[place].is_unfinished() && faults[place].next_at <= start.elapsed() {
                    self.next_phase(faults, place, start, load)?;
                }
            }
            self.ticks += 1;
            self.enforce(faults)?;
            thread::sleep(TICK);
        }
        Ok(())
    }

    /// Ends one fault's present phase, and begins its next.
    fn next_phase(
        &mut self,
        faults: &mut [ActiveFault],
        place: usize,
        start: Instant,
        load: &Load,
    ) -> anyhow::Result<()> {
        let is_first = faults[place].in_force.take().is_none();
        if faults[place].coming.front().is_some_and(|phase| phase.awaits_health) {
            self.enforce(faults)?;
            self.await_nodes()?;
        }
        let fault = &mut faults[place];
        fault.incident.ended = start.elapsed();
        fault.in_force = fault.coming.pop_front();
        if is_first {
            fault.incident.began = fault.incident.ended;
        }
        let Some(phase) = &faults[place].in_force else {
            (self.trial.print_progress)(&faults[place].incident.to_string());
            return Ok(());
        };
        self.enforce(faults)?;
        for &(id, damage) in &phase.damage {
            damage.inflict(&self.cluster.data_dir(id))?;
        }
        if let Some((lost, seed)) = &phase.disaster {
            disaster::strike_and_recover(self.cluster, lost, *seed, load)?;
            // A folder from before a recovery is refused, so it cannot serve as an old disk.
            keep_old_copies(self.cluster)?;
        }
        if let Some(rewrite) = phase.rewrite {
            _ = self.ledger.ask(Request::Rewrite(rewrite));
        }
        faults[place].next_at = start.elapsed() + phase.duration;
        Ok(())
    }

    fn enforce(&mut self, faults: &[ActiveFault]) -> anyhow::Result<()> {
        self.check_no_node_exited()?;
        let phases = || faults.iter().filter_map(|fault| fault.in_force.as_ref());
        let down: BTreeSet<_> = phases().flat_map(|phase| &phase.down).copied().collect();
        let slowed = phases().flat_map(|phase| &phase.slow).filter(|_| !self.ticks.is_multiple_of(SLOWDOWN));
        let frozen = phases().flat_map(|phase| &phase.frozen).chain(slowed);
        let frozen: BTreeSet<_> = frozen.filter(|id| !down.contains(id)).copied().collect();

        // All stop before any is killed, so that those that die together do so at one instant.
        down.difference(&self.down).try_for_each(|&id| self.cluster.pause(id))?;
        self.down.difference(&down).try_for_each(|&id| self.cluster.restart(id))?;
        frozen.difference(&self.frozen).try_for_each(|&id| self.cluster.pause(id))?;
        down.difference(&self.down).try_for_each(|&id| self.cluster.kill(id))?;
        let mut thawed = self.frozen.difference(&frozen).filter(|id| !down.contains(id));
        thawed.try_for_each(|&id| self.cluster.resume(id))?;
        (self.down, self.frozen) = (down, frozen);

        let network_faults = Faults {
            cuts: phases().flat_map(|phase| &phase.cuts).copied().collect(),
            ..if phases().any(|phase| phase.is_rough) { ROUGH } else { Faults::default() }
        };
        if network_faults != self.network_faults {
            self.cluster.set_faults(network_faults.clone())?;
            self.network_faults = network_faults;
        }
        Ok(())
    }

    fn await_health(&mut self, load: &Load, start: Instant) -> anyhow::Result<()> {
        self.await_nodes()?;
        let since = start.elapsed();
        self.await_that("service has not come back", |_| load.recorder().is_healthy(since))
    }

    fn await_nodes(&mut self) -> anyhow::Result<()> {
        let mut nodes = self.cluster.nodes().into_iter();
        nodes
            .try_for_each(|id| self.await_that(&format!("{id} is not ready"), |cluster| cluster.is_ready(id)))
    }

    fn await_that(&mut self, complaint: &str, is_so: impl Fn(&LocalCluster) -> bool) -> anyhow::Result<()> {
        let deadline = Instant::now() + RECOVERY_TIMEOUT;
        while !is_so(self.cluster) {
            self.check_no_node_exited()?;
            if Instant::now() > deadline {
                return Err(Check::Recovery
                    .fails(format!("{RECOVERY_TIMEOUT:?} after the faults, {complaint}"))
                    .into());
            }
            thread::sleep(4 * TICK);
        }
        Ok(())
    }

    /// No fault that is injected is a reason for a node to end.
    fn check_no_node_exited(&mut self) -> Result<(), Violation> {
        let Some((id, status)) = self.cluster.ended().pop() else { return Ok(()) };
        let log = fs::read_to_string(self.cluster.log_path(id)).unwrap_or_default();
        let last_life = log.rsplit(" started ").next().unwrap_or_default().lines().skip(1);
        let last_words: Vec<_> = last_life.filter(|line| !line.contains("INFO")).collect();
        Err(Check::Recovery.fails(format!("{id} ended by itself, with {status}: {}", last_words.join(" "))))
    }
}

fn keep_old_copies(cluster: &mut LocalCluster) -> anyhow::Result<()> {
    cluster.wait_until_ready(&cluster.nodes()).map_err(|error| Check::Recovery.fails(error.to_string()))?;
    for id in cluster.nodes() {
        cluster.pause(id)?;
        damage::keep_copy(&cluster.data_dir(id))?;
        cluster.resume(id)?;
    }
    Ok(())
}

impl ActiveFault {
    fn new(Fault { kind, victims, delay, phases }: Fault, now: Time) -> Self {
        let incident = Incident { kind, nodes: victims, began: now + delay, ended: now + delay };
        Self { incident, in_force: None, next_at: now + delay, coming: phases.into() }
    }

    fn is_unfinished(&self) -> bool {
        self.in_force.is_some() || !self.coming.is_empty()
    }
}
