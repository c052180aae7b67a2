//! Hearing from each site that has a replica of the base ledger.
//!
//! Any such site can go on alone, with a base ledger that is made of its one replica. The other replicas are still a majority
//! of the old one, and know nothing of that. But the site's nodes are stopped first, and so answer the old venue no more.
//! Only its ledger runs again, so that one's answer counts only if it shows a chain without a successor.

use std::collections::BTreeMap;

use keelhaul_protocol::{NodeId, Role, Site, Time, Topology};

/// Each `Time` here is an uptime.
#[derive(Default)]
pub struct SiteCheck {
    /// For each such site but this node's own, when the last question was asked that it has answered.
    answered: BTreeMap<Site, Option<Time>>,
    pub ledgers: Vec<NodeId>,
}

impl SiteCheck {
    pub fn reconfigure(&mut self, id: NodeId, topology: &Topology) {
        let ledgers = topology.of(Role::Ledger).filter(|&ledger| !topology.is_same_site(ledger, id));
        let sites = ledgers.clone().map(|ledger| topology.site_of(ledger));
        self.answered = sites.map(|site| (site, self.answered.get(&site).copied().flatten())).collect();
        self.ledgers = ledgers.collect();
    }

    pub fn hear(&mut self, site: Site, asked_at: Time) {
        self.answered.entry(site).and_modify(|last| *last = Some(asked_at).max(*last));
    }

    /// A moment after which every one of them still ran. With only one site, that is any.
    pub fn all_ran_after(&self) -> Option<Time> {
        self.answered.values().copied().min().unwrap_or(Some(Time::MAX))
    }
}
