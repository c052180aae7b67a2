//! From a list of machines to a plan.
//!
//! Each line of the list is a host and the roles that it runs. `exec[01-64]` stands for 64 hosts, and
//! `executor*4` for four executors on each. `site=east` says which site the hosts are in, and `auto` leaves their roles open.
//! `listen=10.0.0.7` names the one interface that their nodes listen on.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::{IpAddr, Ipv6Addr},
    path::Path,
};

use anyhow::{Context, ensure};
use keelhaul_protocol::{NodeId, Role};
use rustls::pki_types::ServerName;

use super::{
    Endpoint, LOG_ROLES, Options, Plan, PlanLock, free_name, placement,
    sites::{self, Sites},
};
use crate::starting;

/// Far beyond any real cluster, so more is a slip of the finger.
const NODES_MAX: usize = 1024;
const DEFAULT_BASE_PORT: u16 = 7400;

/// What a list of machines asks for.
#[derive(Default)]
struct MachineList {
    /// Each node's host and role.
    nodes: Vec<(String, Role)>,
    sites: Sites,
    /// The hosts that are marked `auto`.
    free_hosts: Vec<String>,
    /// By host, the interface to listen on.
    interfaces: BTreeMap<String, IpAddr>,
}

impl MachineList {
    fn hosts_of(&self, wanted: Role) -> Vec<String> {
        self.nodes.iter().filter(|(_, role)| *role == wanted).map(|(host, _)| host.clone()).collect()
    }

    /// Adds so many nodes on the machines of their `neighbours`: first where they are `placed`, and then site by site.
    fn add_beside(
        &mut self,
        neighbours: Role,
        role: Role,
        count: usize,
        placed: &BTreeMap<NodeId, Endpoint>,
    ) {
        for _ in 0..count.min(NODES_MAX) {
            let taken = self.hosts_of(role);
            let host = self.hosts_of(neighbours).into_iter().min_by_key(|host| {
                let here = taken.iter().filter(|&other| other == host).count();
                let before = placed.iter().filter(|(id, at)| id.role == role && at.host == *host).count();
                let in_site =
                    taken.iter().filter(|other| self.sites.of(other) == self.sites.of(host)).count();
                (here >= before, in_site, here)
            });
            self.nodes.extend(host.map(|host| (host, role)));
        }
    }
}

/// Writes the files for a list of machines into `dir`. If a plan is there already, its secrets are kept, and
/// so are the names and ports of the nodes that stay where they are.
pub fn init(machines: &Path, dir: &Path, options: &Options) -> anyhow::Result<Plan> {
    let text = keelhaul_environment::read_text(machines)
        .with_context(|| format!("cannot read {}", machines.display()))?;
    let mut lock = PlanLock::take(dir)?;
    let mut plan = Plan::open(&std::path::absolute(dir)?)?;
    let hosts = plan.endpoints().into_values().map(|place| place.host).collect();
    let mut list = parse(&text, hosts).with_context(|| format!("{} is wrong", machines.display()))?;
    ensure!(
        options.store.is_some() || !plan.is_new(),
        "a venue needs a store: name an empty one with --store file:///FOLDER or --store s3://BUCKET/PREFIX"
    );
    let (before, machine_files) = (plan.clone(), plan.machine_files());
    // It is the first replicas that `auto` places, and later ones are named.
    let were_free = plan.auto_hosts.replace(list.free_hosts.clone()).unwrap_or_else(|| {
        let is_first =
            |id: &NodeId| LOG_ROLES.contains(&id.role) && usize::from(id.index) < placement::VOTING_SITES;
        plan.endpoints().into_iter().filter(|(id, _)| is_first(id)).map(|(_, at)| at.host).collect()
    });
    let placed = plan
        .endpoints()
        .into_iter()
        .filter(|(id, _)| Role::CORE.contains(&id.role) && !plan.leaving.contains(id));
    placement::place(
        &mut list.nodes,
        &list.sites,
        &list.free_hosts,
        &were_free,
        placed.map(|(id, at)| (at.host, id.role)),
    )?;
    plan.mirrors = options.mirrors.or(plan.mirrors);
    let listed = list.hosts_of(Role::Mirror).len();
    ensure!(
        options.mirrors.is_none_or(|wanted| usize::from(wanted) >= listed),
        "the list has {listed} mirrors, which is more than --mirrors asks for"
    );
    let unlisted = usize::from(plan.mirrors.unwrap_or(0)).saturating_sub(listed);
    list.add_beside(Role::Archive, Role::Mirror, unlisted, &before.endpoints());
    plan.clerks = options
        .clerks
        .or(plan.clerks)
        .or_else(|| (!list.free_hosts.is_empty()).then_some(placement::TRADING_SITES as u16));
    let (listed, wanted) = (list.hosts_of(Role::Clerk).len(), plan.clerks.unwrap_or(0).into());
    ensure!(
        listed == 0 || listed == wanted || options.clerks.is_none(),
        "the list has {listed} clerks, but --clerks asks for {wanted}"
    );
    list.add_beside(Role::Poster, Role::Clerk, if listed == 0 { wanted } else { 0 }, &before.endpoints());
    let executors = list.nodes.iter().filter(|(_, role)| *role == Role::Executor).count();
    let shards = options.shards.unwrap_or(plan.shards_for(executors as u16));
    // A plan that names no base port shows it by its lowest.
    let lowest_port = plan.members.values().map(|member| member.place.port).min();
    let base_port = options.base_port.or(plan.base_port).or(lowest_port).unwrap_or(DEFAULT_BASE_PORT);
    plan.base_port = Some(base_port);
    let mut endpoints = assign(&list, plan.endpoints(), &plan.leaving, base_port, shards.max(1))?;
    let is_replica = |id: &&NodeId| LOG_ROLES.contains(&id.role);
    if !endpoints.keys().filter(is_replica).eq(plan.members.keys().filter(is_replica)) && !plan.is_new() {
        starting::note_if_begun(&plan)?;
    }
    let gone = starting::have_left(&plan);
    plan.sites = list.sites.members(endpoints.iter().map(|(&id, place)| (id, place.host.as_str())))?;
    // A replica that is taken off the list stays in the files until a later run finds that its log has let it go.
    let mut leaving = plan.replicas_besides(&Vec::from_iter(endpoints.keys().copied()));
    leaving.retain(|id| !gone.contains(id));
    endpoints.extend(plan.endpoints().into_iter().filter(|(id, _)| leaving.contains(id)));
    plan.place(endpoints, leaving)?;
    for member in plan.members.values_mut() {
        // A list that says nothing opens no port that was closed, not even for a node that is new on its host.
        let neighbours = before.members.values().filter(|it| it.place.host == member.place.host);
        let inherited = neighbours.map(|it| it.listen).reduce(|one, other| one.filter(|_| one == other));
        member.listen =
            list.interfaces.get(&member.place.host).copied().or(member.listen).or(inherited.flatten());
    }
    plan.tune(options)?;
    // A venue that has lost a site is better off with its nodes in the two that are left than without them.
    if plan.is_new() {
        plan.check_sites()?;
    }
    plan.take_up_store(&before.store(), options)?;
    plan.leave_stores()?;
    lock.write(&plan)?;
    plan.begin_machine_files(&machine_files)?;
    plan.write_manifest(&plan.manifest())?;
    Ok(plan)
}

/// A host keeps the spelling that it has among those that are `placed`, or else its first in the list.
fn parse(text: &str, placed: BTreeSet<String>) -> anyhow::Result<MachineList> {
    let mut spellings = BTreeMap::from_iter(placed.iter().map(|host| (canonical(host), host.clone())));
    let mut spell = |host: String| match placed.contains(&host) {
        true => host,
        false => spellings.entry(canonical(&host)).or_insert(host).clone(),
    };
    let mut list = MachineList::default();
    for (number, line) in (1..).zip(text.lines()) {
        let line = line.split('#').next().unwrap_or_default();
        parse_line(line, &mut spell, &mut list).with_context(|| format!("line {number}"))?;
    }
    Ok(list)
}

fn canonical(host: &str) -> String {
    match host.parse::<IpAddr>() {
        Ok(address) => address.to_canonical().to_string(),
        Err(_) => host.trim_end_matches('.').to_ascii_lowercase(),
    }
}

fn parse_line(
    line: &str,
    spell: impl FnMut(String) -> String,
    MachineList { nodes, sites, free_hosts, interfaces }: &mut MachineList,
) -> anyhow::Result<()> {
    let mut words =
        line.split(|it: char| it.is_whitespace() || it == ',').filter(|word| !word.is_empty()).peekable();
    let Some(pattern) = words.next() else { return Ok(()) };
    ensure!(words.peek().is_some(), "`{pattern}` needs at least one role after it");
    let hosts = Vec::from_iter(expand(pattern)?.into_iter().map(spell));
    for word in words {
        if let Some(site) = word.strip_prefix("site=") {
            hosts.iter().try_for_each(|host| sites.add(host, site))?;
            continue;
        } else if let Some(address) = word.strip_prefix("listen=") {
            let address = address.parse().ok().with_context(|| format!("`{word}` needs an IP address"))?;
            for host in &hosts {
                let known = *interfaces.entry(host.clone()).or_insert(address);
                ensure!(known == address, "{host} cannot listen on both {known} and {address}");
            }
            continue;
        } else if word == "auto" {
            free_hosts.extend(hosts.iter().cloned());
            ensure!(free_hosts.len() <= NODES_MAX / 2, "over {} machines are `auto`", NODES_MAX / 2);
            continue;
        }
        let (role, copies) = word.split_once('*').unwrap_or((word, "1"));
        let role: Role = role.parse().map_err(anyhow::Error::msg)?;
        let copies: u16 = copies.parse().ok().with_context(|| format!("write `{word}` as in {role}*4"))?;
        ensure!(
            nodes.len() + hosts.len() * usize::from(copies) <= NODES_MAX,
            "there are over {NODES_MAX} nodes"
        );
        nodes.extend(hosts.iter().flat_map(|host| vec![(host.clone(), role); copies.into()]));
    }
    Ok(())
}

fn expand(pattern: &str) -> anyhow::Result<Vec<String>> {
    let in_brackets = pattern.strip_prefix('[').and_then(|rest| rest.strip_suffix(']'));
    let pattern = in_brackets.filter(|address| address.parse::<Ipv6Addr>().is_ok()).unwrap_or(pattern);
    let hosts = if pattern.contains('[') {
        expand_range(pattern).with_context(|| format!("write the range in `{pattern}` as in exec[1-64]"))?
    } else {
        vec![pattern.to_owned()]
    };
    let valid = hosts.iter().all(|host| ServerName::try_from(host.as_str()).is_ok());
    ensure!(valid, "`{pattern}` is not a host name or an IP address");
    Ok(hosts)
}

fn expand_range(pattern: &str) -> Option<Vec<String>> {
    let (prefix, rest) = pattern.split_once('[')?;
    let (range, suffix) = rest.split_once(']')?;
    let (first, last) = range.split_once('-')?;
    let (width, numbers) = (first.len(), first.parse::<u16>().ok()?..=last.parse().ok()?);
    (!numbers.is_empty()).then(|| numbers.map(|number| format!("{prefix}{number:0width$}{suffix}")).collect())
}

/// Names the nodes and gives them ports. Those in `endpoints` that are still listed keep theirs. A newcomer takes over
/// the name of a node of its role that has just been taken off the list, or else a free one.
fn assign(
    list: &MachineList,
    mut endpoints: BTreeMap<NodeId, Endpoint>,
    leaving: &[NodeId],
    base_port: u16,
    shards: u16,
) -> anyhow::Result<BTreeMap<NodeId, Endpoint>> {
    let mut newcomers = list.nodes.clone();
    let unlisted = BTreeMap::from_iter(endpoints.extract_if(.., |id, place| {
        let line = newcomers.iter().position(|(host, role)| *host == place.host && *role == id.role);
        line.map(|line| newcomers.remove(line)).is_none()
    }));
    // Gateways come first, so that one has the base port wherever it runs.
    newcomers.sort_by_key(|&(_, role)| role);
    for (host, role) in newcomers {
        let mut ports = (base_port..u16::MAX).step_by(Endpoint::PORTS.into());
        let clashes = |port: u16, other: &Endpoint| {
            other.host.eq_ignore_ascii_case(&host) && other.port.abs_diff(port) < Endpoint::PORTS
        };
        // A replica that is off the list runs on until its log has let it go.
        let leavers = unlisted.iter().filter(|(id, _)| LOG_ROLES.contains(&id.role));
        let taken = endpoints.iter().chain(leavers);
        let port = ports.find(|&port| !taken.clone().any(|(_, other)| clashes(port, other)));
        let port = port.with_context(|| format!("{host} has too few ports from {base_port} on"))?;
        let id = if role == Role::Executor {
            let executors = endpoints.iter().filter(|(id, _)| id.role == role);
            let named = executors.map(|(id, place)| (id.index, list.sites.of(&place.host))).collect();
            sites::executor_name(&named, list.sites.of(&host), shards)
                .context("there are too many executors")?
        } else {
            let is_vacant =
                |id: &NodeId| id.role == role && !leaving.contains(id) && !endpoints.contains_key(id);
            unlisted.keys().copied().find(is_vacant).map_or_else(|| free_name(&endpoints, role), Ok)?
        };
        endpoints.insert(id, Endpoint { host, port });
    }
    Ok(endpoints)
}
