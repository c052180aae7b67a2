//! Two sites that are near each other, and a third that is far from both.

use std::time::Duration;

use keelhaul_protocol::{NodeId, Role, Site, Topology};

use super::{Effects, SHARDS, SITE_RETURN_TIME, Trial, isolate};
use crate::scenario::Scenario;

const NEAR_ROUND_TRIP: Duration = Duration::from_millis(2);

/// Where the nodes are.
#[derive(Clone, Copy, Debug)]
pub struct FarSite {
    /// Its place in the operator's list, which is the order of preference.
    pub far: Site,
    /// From it to either of the others.
    pub round_trip: Duration,
    /// Whether it too has a gateway, a resolver and every shard.
    pub can_trade: bool,
    /// How many sequencers each of the others has. It has one.
    pub near_sequencers: u16,
    /// Whether the ledger now and then rewrites its newest entries, which puts finality off by four slots.
    pub has_rewrites: bool,
}

impl FarSite {
    /// The cluster.
    pub fn topology(&self) -> Topology {
        let mut topology = Topology { nodes: Vec::new(), ..super::topology() };
        for role in Role::CORE {
            let count = |site| match role {
                Role::Sequencer if site != self.far => self.near_sequencers,
                Role::Sequencer | Role::Archive | Role::Ledger => 1,
                _ if site == self.far && !self.can_trade => 0,
                Role::Executor => SHARDS,
                _ => 1,
            };
            let sites = (0..3).map(Site).flat_map(|site| vec![site; count(site).into()]);
            topology.sites.extend((0..).map(|index| NodeId { role, index }).zip(sites));
        }
        Topology { nodes: topology.sites.keys().copied().collect(), ..topology }
    }

    /// Whether the ledger's short slots keep their length when each commit needs the far site.
    pub fn keeps_slots(&self) -> bool {
        2 * self.round_trip < super::SLOT
    }

    /// Runs it under load through the loss of one site, and its return.
    pub fn lose(&self, lost: Site) -> Effects {
        let round_trip =
            |sites: [Site; 2]| if sites.contains(&self.far) { self.round_trip } else { NEAR_ROUND_TRIP };
        let mut scenario = Scenario::with_default_settings(self.topology());
        if !self.has_rewrites {
            scenario.ledger.rewrite_one_in = 0;
        }
        let mut trial = Trial::start(scenario, round_trip);
        // The first leader is elected before any distance is known.
        if self.far == Site(0) {
            trial.warm_up(SITE_RETURN_TIME);
        }
        trial.run(|cluster| isolate(cluster, lost), SITE_RETURN_TIME)
    }
}
