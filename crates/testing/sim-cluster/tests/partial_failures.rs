//! No one cut of a link, or of a node from a whole role, stops the venue or goes unreported. All times are simulated.

use std::{num::NonZeroUsize, thread, time::Duration};

use keelhaul_protocol::{NodeId, Role, Site};
use keelhaul_sim_cluster::partial_failures::{Cut, Direction, Effects, FarSite, Peers, Service, lose_site};

/// Of the 200 ms that are promised, what the protocol's own timeouts may use.
const WAIT_MAX: Duration = Duration::from_millis(130);
/// A client needs the rest to move to another gateway and send again.
const WARNING_MAX: Duration = Duration::from_millis(100);

/// Whether the cut leaves this node with no working link to a role.
fn severs(cut: &Cut, node: NodeId, role: Role) -> bool {
    cut.node == node && cut.peers == Peers::Role(role)
}

/// Whether the cut keeps its node from doing its job, in which case its health must say so.
fn disables(cut: &Cut) -> bool {
    let Peers::Role(peers) = cut.peers else { return false };
    matches!(
        (cut.node.role, peers),
        (Role::Gateway, Role::Sequencer | Role::Resolver)
            | (Role::Sequencer, Role::Sequencer)
            | (Role::Executor, Role::Archive)
            | (Role::Poster, Role::Archive | Role::Ledger)
            | (Role::Ledger | Role::Referee, Role::Ledger)
    )
}

fn judge_gateway(cut: &Cut, gateway: NodeId, service: &Service) -> Option<String> {
    let lacks_resolvers = severs(cut, gateway, Role::Resolver);
    let lacks_sequencers = severs(cut, gateway, Role::Sequencer);
    if !lacks_resolvers && !lacks_sequencers {
        let is_quick = service.longest_submit.max(service.longest_read) <= WAIT_MAX;
        return (!is_quick).then(|| format!("{gateway} was slow: {service:?}"));
    }
    // Results come unasked, so a gateway that only cannot ask the resolvers still takes submissions.
    if lacks_resolvers && cut.direction == Direction::Outgoing && service.longest_submit <= WAIT_MAX {
        return None;
    }
    let lacking = if lacks_sequencers { "sequencer" } else { "resolver" };
    let has_warned = service.sent_clients_away_after.is_some_and(|after| after <= WARNING_MAX);
    let has_explained = service.last_error.as_ref().is_some_and(|error| error.contains(lacking));
    (!has_warned || !has_explained).then(|| format!("{gateway} did not say what it lacks: {service:?}"))
}

fn judge(cut: &Cut, effects: &Effects) -> Vec<String> {
    let gateways = effects.service.iter();
    let mut flaws: Vec<_> =
        gateways.filter_map(|(&gateway, service)| judge_gateway(cut, gateway, service)).collect();
    if !effects.has_settled {
        flaws.push("nothing became final".into());
    }
    if disables(cut) && !effects.not_ready.contains_key(&cut.node) {
        flaws.push("its health did not show it".into());
    }
    let is_bystander = |&node: &NodeId| node != cut.node && cut.peers != Peers::Node(node);
    for (node, reason) in effects.not_ready.iter().filter(|(node, _)| is_bystander(node)) {
        flaws.push(format!("{node} was not ready: {reason}"));
    }
    if !effects.has_recovered {
        flaws.push("the cluster did not recover".into());
    }
    flaws.into_iter().map(|flaw| format!("{cut}: {flaw}")).collect()
}

#[test]
fn service_goes_on_and_health_tells_the_truth_through_any_cut_on_the_way_to_a_result() {
    let peers_role = |cut: &Cut| match cut.peers {
        Peers::Node(peer) => peer.role,
        Peers::Role(role) => role,
    };
    // A transaction waits for the first three roles alone. Of the rest, one node stands for its role.
    let is_chosen = |cut: &Cut| {
        cut.node.role.max(peers_role(cut)) <= Role::Resolver || (disables(cut) && cut.node.index == 0)
    };
    assert_harmless(&Cut::all().into_iter().filter(is_chosen).collect::<Vec<_>>());
}

#[test]
#[ignore = "over 1,000 cuts take some ten minutes of processor time"]
fn service_goes_on_and_health_tells_the_truth_through_any_cut_at_all() {
    assert_harmless(&Cut::all());
}

#[test]
fn the_other_sites_serve_through_the_loss_and_return_of_one_and_the_first_gets_the_lead_back() {
    let sequencer = |index| Some(NodeId { role: Role::Sequencer, index });
    // An election and the commit after it take five round trips between sites.
    for (round_trip_ms, wait_max) in [(2, WAIT_MAX), (20, WAIT_MAX + Duration::from_millis(100))] {
        for lost in 0..3 {
            let effects = lose_site(Site(lost), Duration::from_millis(round_trip_ms));
            let what = format!("site {lost}, {round_trip_ms} ms away: {effects:?}");
            for (gateway, service) in &effects.service {
                if gateway.index == lost {
                    assert!(service.sent_clients_away_after.is_some_and(|after| after <= wait_max), "{what}");
                } else {
                    println!("site {lost} lost, {round_trip_ms} ms away: {gateway} {service:?}");
                    assert!(service.longest_submit.max(service.longest_read) <= wait_max, "{what}");
                }
            }
            println!("site {lost} lost, {round_trip_ms} ms away: final after {:?}", effects.settled_after);
            assert!(effects.has_settled && effects.has_recovered, "{what}");
            assert_eq!(
                effects.leaders,
                [sequencer(0), sequencer(u16::from(lost == 0)), sequencer(0)],
                "{what}"
            );
        }
    }
}

/// Loses each site in turn. A failover takes a timeout, and then two rounds of votes and a commit with the far site.
fn assert_survives(layout: FarSite) {
    let (topology, wait_max) = (layout.topology(), Duration::from_millis(80) + 4 * layout.round_trip);
    let mut flaws = Vec::new();
    for lost in (0..3).map(Site) {
        let effects = layout.lose(lost);
        let is_near = |site| site != lost && site != layout.far;
        let near = effects.service.iter().filter(|(gateway, _)| is_near(topology.site_of(**gateway)));
        let wait = near.map(|(_, service)| service.longest_submit.max(service.longest_read)).max().unwrap();
        let leaders = effects.leaders.map(|leader| leader.map(|id| topology.site_of(id)));
        println!("{layout:?}, without {lost:?}: {wait:?}, {} terms, leaders in {leaders:?}", effects.terms);
        let holds = wait <= wait_max
            && effects.terms == u64::from(leaders[0] == Some(lost))
            && leaders.iter().all(|site| site.is_some_and(|site| site != layout.far))
            && effects.not_ready.keys().all(|&node| topology.site_of(node) == lost)
            && effects.has_published
            && (effects.has_settled || !layout.keeps_slots())
            && effects.has_recovered;
        flaws.extend((!holds).then(|| format!("without {lost:?}: {effects:?}")));
    }
    assert!(flaws.is_empty(), "{layout:?}:\n{}", flaws.join("\n"));
}

const FAR_SITE: FarSite = FarSite {
    far: Site(2),
    round_trip: Duration::from_millis(30),
    can_trade: false,
    near_sequencers: 1,
    has_rewrites: false,
};

#[test]
fn three_sequencers_lose_any_site_in_one_term_though_one_site_is_far() {
    assert_survives(FAR_SITE);
}

#[test]
fn five_sequencers_lose_any_site_in_one_term_though_one_site_is_far() {
    assert_survives(FarSite { near_sequencers: 2, ..FAR_SITE });
}

#[test]
fn a_venue_loses_any_site_in_one_term_though_one_is_on_another_continent() {
    assert_survives(FarSite { round_trip: Duration::from_millis(150), ..FAR_SITE });
}

#[test]
fn a_far_site_that_is_listed_first_does_not_keep_the_lead() {
    assert_survives(FarSite { far: Site(0), can_trade: true, ..FAR_SITE });
}

#[test]
fn a_far_site_that_is_listed_second_does_not_inherit_the_lead() {
    assert_survives(FarSite { far: Site(1), ..FAR_SITE });
}

/// What `assert_survives` leaves out: finality during the loss, at any distance, and though the ledger rewrites.
fn assert_settles(layout: FarSite) {
    for lost in (0..3).map(Site) {
        let effects = FarSite { has_rewrites: true, ..layout }.lose(lost);
        println!("{layout:?}, without {lost:?}: final after {:?}", effects.settled_after);
        assert!(effects.has_settled, "nothing became final without {lost:?}: {effects:?}");
    }
}

#[test]
fn settlement_is_in_time_after_the_loss_of_a_site_though_the_ledger_rewrites() {
    assert_settles(FAR_SITE);
}

#[test]
fn settlement_is_in_time_after_the_loss_of_a_site_though_one_is_on_another_continent() {
    assert_settles(FarSite { round_trip: Duration::from_millis(150), ..FAR_SITE });
}

fn assert_harmless(cuts: &[Cut]) {
    let jobs = thread::available_parallelism().map_or(1, NonZeroUsize::get);
    let trials: Vec<(&Cut, Effects)> = thread::scope(|scope| {
        let run = |job| {
            let share = cuts.iter().skip(job).step_by(jobs);
            scope.spawn(|| share.map(|cut| (cut, cut.simulate())).collect::<Vec<_>>())
        };
        let threads: Vec<_> = (0..jobs).map(run).collect();
        threads.into_iter().flat_map(|thread| thread.join().unwrap()).collect()
    });
    // With `--nocapture`, this shows the cuts that anybody noticed.
    for (cut, effects) in &trials {
        let waits = effects.service.values().map(|service| service.longest_submit.max(service.longest_read));
        if waits.clone().any(|wait| wait > WAIT_MAX / 5) || !effects.not_ready.is_empty() {
            let waits: Vec<_> = waits.map(|wait| (wait < Duration::MAX).then_some(wait)).collect();
            println!("{cut}: the longest waits at the gateways were {waits:?}");
            effects
                .not_ready
                .iter()
                .for_each(|(node, reason)| println!("    {node} was not ready: {reason}"));
        }
    }
    let flaws: Vec<String> = trials.iter().flat_map(|(cut, effects)| judge(cut, effects)).collect();
    assert!(flaws.is_empty(), "of {} cuts:\n{}", cuts.len(), flaws.join("\n"));
}
