//! The seeds in which every mechanism meets the others, and the rest that the venue then owes.

use std::time::Duration;

use keelhaul_clearing::Seq;
use keelhaul_gateway::{Call, Reply};
use keelhaul_history_checker::Violation;
use keelhaul_protocol::{NodeId, Role, mirror::Publish};
use rand::{Rng, SeedableRng};

use super::Run;
use crate::{
    FIRST_DEFAULTS_SEED, FIRST_MIXED_SEED, SeededRng, count,
    scenario::{LOG_ROLES, Scenario, pick},
};

/// How long nothing may change in a venue that is at rest, beyond two slots.
const REST_TIME: Duration = Duration::from_secs(5);
/// An idle log still notes the time and the slots, but with no more entries a second than this.
const IDLE_ENTRIES_MAX: u64 = 10;

impl Scenario {
    /// Adds what the mixed seeds have beyond clerks and strikes. Its draws leave the seed's others as they are.
    pub(super) fn mixed_for(mut self, seed: u64) -> Self {
        if seed < FIRST_MIXED_SEED {
            return self;
        }
        let rng = &mut SeededRng::seed_from_u64(!seed);
        (self.is_mixed, self.traffic, self.has_floods) = (true, "level-2", false);
        self.resolver.cross_check = true;
        let mut publish = pick(rng, &[Publish::Overflow, Publish::Overflow, Publish::Never]);
        if rng.random_ratio(1, 3) {
            publish = Publish::Overflow;
        }
        if rng.random_ratio(3, 4) {
            self.add_mirrors(pick(rng, &[2, 3, 3, 4]), publish);
            self.gateway.backlog_budget_bytes = 20 << 10;
        }
        self.has_defaults = seed >= FIRST_DEFAULTS_SEED;
        if self.has_defaults {
            (self.gateway, self.sequencer, self.resolver, self.archive, self.ledger) = Default::default();
            (self.poster_segment_bytes, self.topology.slot) = (None, Duration::from_secs(12));
        }
        self
    }
}

impl Run {
    /// Lists so many replicas of each log. The rest of five are leaving, and run on until they are killed.
    pub(super) fn resize(&mut self, count: u16) {
        let topology = &mut self.cluster.scenario.topology;
        if topology.founders.is_empty() {
            topology.founders = LOG_ROLES.into_iter().flat_map(|role| topology.of(role)).collect();
        }
        let all = LOG_ROLES.into_iter().flat_map(|role| (0..5).map(move |index| NodeId { role, index }));
        let (listed, leaving): (Vec<_>, _) = all.partition(|id| id.index < count);
        topology.nodes.retain(|id| !LOG_ROLES.contains(&id.role));
        topology.nodes.extend(listed);
        topology.nodes.sort_unstable();
        topology.leaving = leaving;
        self.cluster.world.reconfigure(topology);
    }

    /// At most once in a storm, three sequencers become five, or five become three.
    pub(super) fn maybe_resize(&mut self) {
        if self.cluster.scenario.topology.founders.is_empty() && self.rng.random_ratio(1, 4) {
            let size = if self.cluster.of(Role::Sequencer).len() == 3 { 5 } else { 3 };
            self.resize(size);
            count(&mut self.coverage, format_args!("logs resized to {size}"), 1);
        }
    }

    /// Stops the replicas that have left, but only once the logs have come to rest beside them.
    pub(super) fn finish_resizing(&mut self) -> Result<(), Violation> {
        self.await_rest()?;
        for id in std::mem::take(&mut self.cluster.scenario.topology.leaving) {
            self.cluster.kill(id);
        }
        self.cluster.world.reconfigure(&self.cluster.scenario.topology);
        Ok(())
    }

    /// Waits until the clerks, anchoring, the backup and the rosters have done their work, and then do nothing more.
    pub(super) fn await_rest(&mut self) -> Result<(), Violation> {
        self.await_clerks()?;
        let rest_time = REST_TIME + 2 * self.cluster.scenario.topology.slot;
        let (mut last, mut since, mut entries) = (String::new(), self.cluster.world.now(), [0; 2]);
        self.wait(|run| {
            let (now, state) = (run.cluster.world.now(), run.state_at_rest());
            let ends = LOG_ROLES.map(|role| run.metrics(role, "log_last_index").max().unwrap_or(0));
            let grows = (0..2).any(|log| ends[log] > entries[log] + IDLE_ENTRIES_MAX * rest_time.as_secs());
            if grows || state.as_ref() != Ok(&last) {
                (last, since, entries) = (state.unwrap_or_else(|work| work), now, ends);
            }
            (now < since + rest_time)
                .then(|| format!("there is no rest: the logs end at {ends:?}, and {last}"))
        })
    }

    /// What must no longer change, or else the work that is left.
    fn state_at_rest(&mut self) -> Result<String, String> {
        // A barrier would itself add to the log.
        let end = Seq(self.highest("executed_seq"));
        let Ok(Reply::Overview(overview)) = self.cluster.call_and_wait(Call::Overview) else {
            return Err("the gateways do not answer".into());
        };
        let settled = overview.settled.unwrap_or_default();
        if settled.finalized < end {
            return Err(format!("{end} is not final: {settled:?}"));
        }
        let size = |role| self.cluster.of(role).len() as u64;
        let rosters =
            LOG_ROLES.map(|role| [(role, "log_voters", size(role)), (role, "log_excused_voters", 0)]);
        let others = [(Role::Resolver, "on_roster", 1), (Role::Archive, "backup_seq", end.0)];
        for (role, metric, wanted) in rosters.into_iter().flatten().chain(others) {
            if let Some(found) = self.metrics(role, metric).find(|&found| found != wanted) {
                return Err(format!("one {role} has {found} for {metric}, not {wanted}"));
            }
        }
        let is_leader = |id: &NodeId| LOG_ROLES.contains(&id.role) && self.cluster.report(*id).leader;
        let leaders = Vec::from_iter(self.cluster.nodes().into_iter().filter(is_leader));
        let chain = keelhaul_audit::LedgerSource::standing(&mut self.cluster).map_err(|it| it.to_string())?;
        match self.cluster.unhealthy().first() {
            Some(&id) => Err(format!("{id} is not well: {:?}", self.cluster.report(id).not_ready)),
            None => Ok(format!("{leaders:?} lead at {end}, with {:?}", chain.tip.watermarks)),
        }
    }

    fn metrics(&self, role: Role, name: &str) -> impl Iterator<Item = u64> {
        self.cluster.of(role).into_iter().map(move |id| self.cluster.report(id).metric(name))
    }
}
