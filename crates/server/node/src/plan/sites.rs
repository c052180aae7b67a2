//! Sites: groups of machines that may fail together. A new plan that names sites must survive the loss of any one.

use std::collections::BTreeMap;

use anyhow::{Context, ensure};
use keelhaul_protocol::{NodeId, Role, Topology, mirror::signatures_needed};

use crate::config::SiteMembers;

/// Roles that decide by majority.
pub const VOTING_ROLES: [Role; 3] = [Role::Sequencer, Role::Archive, Role::Ledger];
/// Roles of which one node is enough. A referee is not among them, as challenges can wait for its return.
const REDUNDANT_ROLES: [Role; 4] = [Role::Gateway, Role::Resolver, Role::Poster, Role::Clerk];

/// Which site each host is in.
#[derive(Default)]
pub struct Sites {
    /// In the order of their first mention.
    names: Vec<String>,
    by_host: BTreeMap<String, String>,
}

impl Sites {
    /// Puts a host in a site.
    pub fn add(&mut self, host: &str, site: &str) -> anyhow::Result<()> {
        ensure!(!site.is_empty(), "write the site as in site=east");
        let first_spelling =
            self.names.iter().find(|name| name.to_lowercase() == site.to_lowercase()).cloned();
        let site = first_spelling.as_deref().unwrap_or(site);
        let known = self.by_host.entry(host.to_owned()).or_insert_with(|| site.to_owned());
        ensure!(known == site, "{host} is in site {known} already");
        if !self.names.iter().any(|name| name == site) {
            self.names.push(site.to_owned());
        }
        Ok(())
    }

    /// The site that a host is in, if it was given one.
    pub fn of(&self, host: &str) -> Option<&str> {
        self.by_host.get(host).map(String::as_str)
    }

    /// In order of preference.
    pub fn names(&self) -> &[String] {
        &self.names
    }

    /// Where a host's site comes in that order.
    pub fn place_of(&self, host: &str) -> Option<usize> {
        self.names.iter().position(|name| Some(name.as_str()) == self.of(host))
    }

    /// Sorts nodes, each given with its host, into their sites.
    pub fn members<'a>(
        &self,
        nodes: impl Iterator<Item = (NodeId, &'a str)>,
    ) -> anyhow::Result<Vec<SiteMembers>> {
        let empty = |name: &String| SiteMembers { name: name.clone(), nodes: Vec::new() };
        let mut sites: Vec<SiteMembers> = self.names.iter().map(empty).collect();
        if sites.is_empty() {
            return Ok(sites);
        }
        for (id, host) in nodes {
            let site = sites.iter_mut().find(|site| Some(site.name.as_str()) == self.of(host));
            site.with_context(|| format!("{host} has no site; name one for every machine, or for none"))?
                .nodes
                .push(id);
        }
        Ok(sites)
    }
}

/// Fails, saying what to move, if the venue would stop with the loss of any one site.
pub fn check_survives_any_loss(topology: &Topology, sites: &[SiteMembers]) -> anyhow::Result<()> {
    for site in sites {
        check_survives_loss(topology, site)
            .with_context(|| format!("losing site {} would stop the venue", site.name))?;
    }
    Ok(())
}

fn check_survives_loss(topology: &Topology, lost: &SiteMembers) -> anyhow::Result<()> {
    let survivors = |role| topology.of(role).filter(|id| !lost.nodes.contains(id));
    for role in VOTING_ROLES {
        let total = topology.of(role).count();
        let left = survivors(role).count();
        ensure!(
            2 * left > total,
            "it has {} of the {total} {role}s, and the rest are no majority; spread them over at least three sites",
            total - left
        );
    }
    let (total, left) = (topology.of(Role::Mirror).count(), survivors(Role::Mirror).count());
    ensure!(
        topology.publish.is_always() || left >= signatures_needed(total),
        "it has {} of the {total} mirrors, and the rest can sign no certificate; have three or more, each in its own site",
        total - left
    );
    for role in REDUNDANT_ROLES.into_iter().filter(|&role| topology.of(role).next().is_some()) {
        ensure!(survivors(role).next().is_some(), "it has every {role}; add one in another site");
    }
    let shards = topology.shards;
    for shard in 0..shards {
        ensure!(
            survivors(Role::Executor).any(|executor| executor.index % shards == shard),
            "it has every copy of shard {shard} of {shards}; add executors in another site, or use fewer shards"
        );
    }
    Ok(())
}

/// The name for a new executor in `site`, given the sites of those that are named already.
///
/// Executor N holds shard N mod `shards`, so the name places a copy of a shard. The shard that is in the fewest
/// sites comes first, so that each gets a second site. Then each site gets every shard, so that reads stay in it.
pub fn executor_name(named: &BTreeMap<u16, Option<&str>>, site: Option<&str>, shards: u16) -> Option<NodeId> {
    let first_free =
        |shard| (shard..u16::MAX).step_by(shards.into()).find(|index| !named.contains_key(index));
    let need = |&index: &u16| {
        let copies = named.iter().filter(|(other, _)| *other % shards == index % shards);
        let copies_here = copies.clone().filter(|(_, theirs)| **theirs == site).count();
        let mut sites: Vec<_> = copies.map(|(_, theirs)| theirs).collect();
        sites.sort_unstable();
        sites.dedup();
        (copies_here, sites.len(), index)
    };
    let index = (0..shards).filter_map(first_free).min_by_key(need)?;
    Some(NodeId { role: Role::Executor, index })
}
