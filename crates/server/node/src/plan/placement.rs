//! Giving roles to the machines that a list marks `auto`.

use anyhow::ensure;
use keelhaul_protocol::Role;

use super::sites::{Sites, VOTING_ROLES};

/// The first so many sites each get one of every voting role, so any one may be lost.
pub const VOTING_SITES: usize = 3;
/// The first so many also get all that is needed to trade.
pub const TRADING_SITES: usize = 2;
/// The costliest come first, so that they get machines of their own if only some can.
const TRADING_ROLES: [Role; 6] =
    [Role::Resolver, Role::Gateway, Role::Executor, Role::Executor, Role::Gateway, Role::Poster];

/// Adds to the `nodes` that a list names, so that each site has its share. Only `free_hosts` get any.
///
/// Those keep the nodes that an earlier run has `placed` on them, and one that is left over in a site that trades gets an executor.
pub fn place(
    nodes: &mut Vec<(String, Role)>,
    sites: &Sites,
    free_hosts: &[String],
    were_free: &[String],
    placed: impl Iterator<Item = (String, Role)>,
) -> anyhow::Result<()> {
    if free_hosts.is_empty() {
        return Ok(());
    }
    let placed = Vec::from_iter(placed);
    ensure!(
        sites.names().len() >= VOTING_SITES || !placed.is_empty(),
        "`auto` needs three sites or more, so that any one may be lost: give each machine one, as in site=east"
    );
    nodes.extend(placed.iter().filter(|(host, _)| free_hosts.contains(host)).cloned());
    let count = |nodes: &[(String, Role)], role: Role, site: Option<&str>| {
        nodes.iter().filter(|node| node.1 == role && site.is_none_or(|_| sites.of(&node.0) == site)).count()
    };
    let load = |nodes: &[(String, Role)], host: &String, role: Role| {
        let own = nodes.iter().filter(|node| node.0 == *host);
        (own.clone().filter(|node| node.1 == role).count(), own.count())
    };

    let lost = Vec::from_iter(
        placed.iter().filter(|node| were_free.contains(&node.0) && !nodes.contains(node)).cloned(),
    );
    // Those of an `auto` machine that is taken off the list go to the others. Named ones do only if too few would be left.
    for role in VOTING_ROLES {
        let before = if placed.is_empty() { VOTING_SITES } else { count(&placed, role, None) };
        let present = count(nodes, role, None);
        let least = if role == Role::Archive { before } else { VOTING_SITES };
        for _ in present..(present + count(&lost, role, None)).max(least).min(before) {
            let host = free_hosts.iter().min_by_key(|host| {
                (
                    count(nodes, role, sites.of(host)),
                    load(nodes, host, role).0,
                    sites.place_of(host),
                    load(nodes, host, role).1,
                )
            });
            nodes.extend(host.map(|host| (host.clone(), role)));
        }
    }
    for site in sites.names().iter().take(TRADING_SITES) {
        let lacks_referee = count(nodes, Role::Referee, None) == 0;
        let roles = Vec::from_iter(TRADING_ROLES.into_iter().chain(lacks_referee.then_some(Role::Referee)));
        for (place, &role) in roles.iter().enumerate() {
            if count(nodes, role, Some(site)) < roles[..=place].iter().filter(|&&it| it == role).count() {
                let hosts = free_hosts.iter().filter(|host| sites.of(host) == Some(site));
                let host = hosts.min_by_key(|host| load(nodes, host, role));
                nodes.extend(host.map(|host| (host.clone(), role)));
            }
        }
        for host in free_hosts.iter().filter(|host| sites.of(host) == Some(site)) {
            if nodes.iter().all(|node| node.0 != *host) {
                nodes.push((host.clone(), Role::Executor));
            }
        }
    }
    Ok(())
}

#[test]
fn added_replicas_that_are_taken_off_the_list_are_not_replaced_but_that_of_an_auto_machine_is() {
    let before =
        ["east-1", "west-1", "far-1", "east-9", "west-9"].map(|host| (host.to_owned(), Role::Sequencer));
    let were_free = ["east-1", "west-1", "far-1"].map(String::from);
    for (free_hosts, were_free, named, expected) in [
        ("east-1 west-1 far-1", &were_free[..0], &before[..0], 3),
        ("east-1 west-1 far-1 far-2", &were_free, &before[..0], 3),
        ("east-1 west-1 far-2", &were_free, &before[3..], 5),
        ("east-2 west-1 far-1", &were_free, &before[3..], 5),
        ("west-1 far-1", &were_free, &before[3..], 5),
    ] {
        let (mut nodes, mut sites) = (named.to_vec(), Sites::default());
        let free_hosts = Vec::from_iter(free_hosts.split(' ').map(String::from));
        for host in free_hosts.iter().chain(named.iter().map(|(host, _)| host)) {
            sites.add(host, host.split('-').next().unwrap()).unwrap();
        }
        place(&mut nodes, &sites, &free_hosts, were_free, before.iter().cloned()).unwrap();
        assert_eq!(nodes.iter().filter(|(_, role)| *role == Role::Sequencer).count(), expected);
    }
}
