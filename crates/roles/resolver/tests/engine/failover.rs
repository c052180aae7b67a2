//! Faults of a resolver or an executor, and what a gateway sees of them. Waits are on the simulated clock.

use std::{cell::RefCell, rc::Rc, time::Duration};

use keelhaul_clearing::{AccountId, Amount, AssetId, BrokerId, Movement, Operation, Transaction};
use keelhaul_protocol::{
    Message, NodeId, Role, Site, log::LogMessage, results::ResultMessage, speculation::SpeculationMessage,
};
use keelhaul_resolver::Settings;
use keelhaul_sim_world::Delivery;
use keelhaul_workload::{Params, Workload};
use rand::seq::SliceRandom;

use crate::{
    rig::{Rig, node},
    set_up,
};

const EXECUTORS: u16 = 8;
/// A quarter of what a broker is promised.
const WAIT_MAX: Duration = Duration::from_millis(50);
const SLOW_TURN: Option<Duration> = Some(Duration::from_millis(20));

#[derive(Clone, Copy, Debug)]
struct Variant {
    /// Each gives a test other random draws.
    seed: u64,
}

/// Each test runs in a venue from 0.4 and in a new one. `SEEDS=100..200` runs other seeds than the usual one.
fn variants() -> impl Iterator<Item = Variant> {
    let seeds = std::env::var("SEEDS").unwrap_or_else(|_| "0..1".to_owned());
    let (first, end) = seeds.split_once("..").expect("SEEDS looks like 100..200");
    (first.parse().unwrap()..end.parse().unwrap())
        .map(|seed| Variant { seed })
        .inspect(|variant| println!("{variant:?}"))
}

impl Variant {
    fn rig(self, seed: u64, executors: u16, adjust: impl FnOnce(&mut Settings)) -> Rig {
        let mut rig = Rig::with(seed + 1_000 * self.seed, executors, adjust);
        rig.wait_for("the roster", |rig| rig.total("on_roster") == 2);
        rig
    }

    fn venue(self, params: Params, executors: u16) -> (Rig, Workload) {
        set_up(self.rig(params.seed, executors, |_| {}), params)
    }
}

/// The resolver that sends the chunks, or either if none was sent, and the other.
fn resolvers(rig: &mut Rig) -> (NodeId, NodeId) {
    rig.wait_for("both resolvers", |rig| rig.reports(Role::Resolver).all(|(_, report)| report.is_ready()));
    let (leader, _) = rig.reports(Role::Resolver).max_by_key(|(_, report)| report.leader).unwrap();
    (leader, node(Role::Resolver, 1 - leader.index))
}

/// A venue that is trading steadily.
struct Market {
    rig: Rig,
    workload: Workload,
}

impl Market {
    fn open(variant: Variant, seed: u64) -> Self {
        let rig = variant.rig(seed, EXECUTORS, |settings| {
            settings.block_buffer_bytes = 32 << 20;
            settings.chunk_cost_min = 500_000;
        });
        let (rig, workload) = set_up(rig, Params { param: Some(20), ..Params::named("close", 2000, seed) });
        let mut market = Self { rig, workload };
        market.trade(300);
        market.rig.take_longest_wait();
        market
    }

    /// Sends a small bundle every 4 ms.
    fn trade(&mut self, period_ms: usize) {
        for bundle in self.workload.traffic().take(period_ms).collect::<Vec<_>>().chunks(4) {
            self.rig.send(bundle.to_vec(), 4);
            self.rig.world.run_for(Duration::from_millis(4));
        }
    }

    /// Delays the links that `is_slow` picks by more and more, so that nobody is ever silent for long.
    fn creep(&mut self, is_slow: impl Fn(NodeId, NodeId) -> bool + Copy + 'static) {
        for delay in (20..=100).step_by(20).map(Duration::from_millis) {
            let fate = move |from, to, _: &_| {
                if is_slow(from, to) { Delivery::Delay(delay) } else { Delivery::Pass }
            };
            self.rig.world.set_filter(fate);
            self.trade(100);
        }
    }

    fn cut(&mut self, victim: NodeId, role: Role, (outward, inward): (bool, bool)) {
        for other in (0..EXECUTORS).map(|index| node(role, index)) {
            if outward {
                self.rig.world.cut(victim, other);
            }
            if inward {
                self.rig.world.cut(other, victim);
            }
        }
    }

    /// Trades through a fault and through the victim's return, and checks that nobody noticed either.
    fn endure(mut self, what: &str, victim: NodeId) {
        let witness = node(Role::Resolver, u16::from(victim == node(Role::Resolver, 0)));
        let counts = |rig: &Rig| {
            ["rules_unspeculated_total", "traces_validated_total"].map(|name| rig.metric(witness, name))
        };
        let before = counts(&self.rig);
        self.trade(1_200);
        self.rig.world.heal();
        self.rig.world.set_filter(|_, _, _| Delivery::Pass);
        self.rig.world.set_slow(victim, None);
        self.rig.world.set_paused(victim, false);
        if !self.rig.world.is_up(victim) {
            self.rig.start(victim);
        }
        self.trade(800);
        let wait = self.rig.take_longest_wait();
        assert!(wait <= WAIT_MAX, "with {victim} {what}, a bundle waited {wait:?}");
        // Rules take no simulated time, so a resolver that ran them all itself would not be late here.
        let [in_place, traced] = [0, 1].map(|place| counts(&self.rig)[place] - before[place]);
        assert!(
            in_place * 20 < traced,
            "with {victim} {what}, {witness} ran {in_place} rules and was spared {traced}"
        );
        self.rig.check();
    }
}

/// Tries a fault on the resolver that sends the chunks, and on the other.
fn on_either_resolver(what: &str, fault: impl Fn(&mut Market, NodeId)) {
    for variant in variants() {
        for seed in [2, 4] {
            let mut market = Market::open(variant, seed);
            let (leader, other) = resolvers(&mut market.rig);
            let victim = if seed == 2 { leader } else { other };
            fault(&mut market, victim);
            market.endure(what, victim);
        }
    }
}

#[test]
fn both_resolvers_execute_everything_and_each_rule_runs_on_two_executors() {
    for variant in variants() {
        let mut market = Market::open(variant, 2);
        let counts = |rig: &Rig| {
            ["transactions_total", "traces_validated_total", "speculated_total", "dispatch_leads_total"]
                .map(|name| rig.total(name))
        };
        let before = counts(&market.rig);
        market.trade(2_000);
        market.rig.check();
        let [executed, validated, speculated, leads] =
            [0, 1, 2, 3].map(|place| counts(&market.rig)[place] - before[place]);
        assert_eq!((executed, leads), (2 * 2_000, 0));
        assert!(
            speculated > 1_000 && validated * 100 >= speculated * 95,
            "{speculated} ran, and {validated} were used"
        );
    }
}

#[test]
fn nobody_notices_a_resolver_that_is_killed_or_paused_or_its_return() {
    on_either_resolver("killed", |market, victim| market.rig.world.kill(victim));
    on_either_resolver("paused", |market, victim| market.rig.world.set_paused(victim, true));
}

#[test]
fn nobody_notices_a_resolver_that_is_cut_from_a_role_either_way() {
    let roles = [Role::Gateway, Role::Sequencer, Role::Resolver, Role::Executor, Role::Archive];
    for ways in [(true, false), (false, true), (true, true)] {
        for role in roles {
            on_either_resolver(&format!("cut from each {role} {ways:?}"), |market, victim| {
                market.cut(victim, role, ways)
            });
        }
        on_either_resolver(&format!("cut off {ways:?}"), |market, victim| {
            roles.into_iter().for_each(|role| market.cut(victim, role, ways));
        });
    }
}

#[test]
fn nobody_notices_a_resolver_whose_messages_are_late_either_way() {
    on_either_resolver("heard late", |market, slow| market.creep(move |from, _| from == slow));
    on_either_resolver("told late", |market, slow| market.creep(move |_, to| to == slow));
    on_either_resolver("far from the other", |market, _| {
        market.creep(|from, to| from.role == Role::Resolver && to.role == Role::Resolver);
    });
}

#[test]
fn nobody_notices_a_resolver_that_is_short_of_a_core() {
    on_either_resolver("slow", |market, slow| market.rig.world.set_slow(slow, SLOW_TURN));
}

#[test]
fn two_slow_resolvers_do_not_get_in_each_others_way() {
    for variant in variants() {
        let mut market = Market::open(variant, 2);
        (0..2).for_each(|index| market.rig.world.set_slow(node(Role::Resolver, index), SLOW_TURN));
        market.trade(6_000);
        // One turn to send a chunk, one to take its traces, and the wait for the first of them.
        let wait = market.rig.take_longest_wait();
        assert!(wait < Duration::from_millis(200), "{wait:?}");
        market.rig.check();
    }
}

#[test]
fn nobody_notices_the_faults_of_an_executor_or_an_archive() {
    for variant in variants() {
        type Fault = fn(&mut Market, NodeId);
        let faults: [(&str, Fault); 6] = [
            ("killed", |market, victim| market.rig.world.kill(victim)),
            ("paused", |market, victim| market.rig.world.set_paused(victim, true)),
            ("slow", |market, victim| market.rig.world.set_slow(victim, SLOW_TURN)),
            ("unheard", |market, victim| market.cut(victim, Role::Resolver, (true, false))),
            ("deaf", |market, victim| market.cut(victim, Role::Resolver, (false, true))),
            ("cut from the archives", |market, victim| market.cut(victim, Role::Archive, (true, true))),
        ];
        for (what, fault) in faults {
            for victim in [node(Role::Executor, 3), node(Role::Archive, 0)] {
                let mut market = Market::open(variant, 2);
                fault(&mut market, victim);
                market.endure(what, victim);
            }
        }
    }
}

#[test]
fn a_resolver_that_returns_moves_no_executor_to_another_shard() {
    for variant in variants() {
        let mut market = Market::open(variant, 2);
        let (away, _) = resolvers(&mut market.rig);
        let shards =
            |rig: &Rig| rig.reports(Role::Executor).map(|(_, it)| it.metric("shard")).collect::<Vec<_>>();
        let before = shards(&market.rig);
        market.cut(away, Role::Executor, (true, true));
        market.rig.world.run_for(Duration::from_secs(5));
        // It hears both copies of one shard a moment before the others.
        market.rig.world.heal();
        [1, 2, 3, 5, 6, 7]
            .into_iter()
            .for_each(|index| market.rig.world.cut(node(Role::Executor, index), away));
        market.trade(300);
        market.rig.world.heal();
        market.trade(300);
        assert_eq!(shards(&market.rig), before);
    }
}

#[test]
fn answers_come_though_one_neither_reaches_the_gateway_nor_hears_the_other() {
    for variant in variants() {
        let (mut rig, workload) = variant.venue(Params::named("plain", 2000, 2), 2);
        rig.settings.block_buffer_bytes = 32 << 20;
        (0..2).for_each(|index| rig.start(node(Role::Resolver, index)));
        let (leader, other) = resolvers(&mut rig);
        rig.world.cut(leader, node(Role::Gateway, 0));
        rig.world.cut(other, leader);
        rig.send(workload.traffic().take(500), 20);
        rig.check();
    }
}

#[test]
fn one_that_is_far_behind_copies_from_the_archives_what_it_could_execute() {
    for variant in variants() {
        let (mut rig, workload) = variant.venue(Params::named("close", 2000, 2), 2);
        let (leader, other) = resolvers(&mut rig);
        let executed = |rig: &Rig| rig.world.report(other).unwrap().metric("transactions_total");
        // It follows the log and hears who is ahead, but gets no block and no trace.
        rig.world.cut(other, leader);
        (0..3).for_each(|index| rig.world.cut(other, node(Role::Archive, index)));
        (0..2).for_each(|index| rig.world.cut(node(Role::Executor, index), other));
        rig.send(workload.traffic().take(100), 5);
        rig.check();
        let level = |rig: &Rig| rig.metric(other, "executed_seq") == rig.metric(leader, "executed_seq");
        rig.wait_for("it to do the work itself", level);
        // Now it loses the log too, which it could later get from the sequencers.
        let before = executed(&rig);
        (0..3).for_each(|index| rig.world.cut(node(Role::Sequencer, index), other));
        rig.send(workload.traffic().take(6000), 5);
        rig.check();
        rig.world.kill(leader);
        rig.world.set_paused(other, true);
        rig.world.run_for(Duration::from_millis(200));
        rig.world.heal();
        rig.world.set_paused(other, false);
        rig.send(workload.traffic().take(5), 5);
        rig.check();
        assert!(executed(&rig) - before < 3000);
    }
}

#[test]
fn one_that_is_paused_in_the_middle_of_an_entry_takes_the_rest_from_the_others_block() {
    for variant in variants() {
        // Chunks are kept small, so that it cannot have the whole entry's traces before it is paused.
        let rig = variant.rig(2, 2, |settings| settings.chunk_cost_max = 10_000_000);
        let (mut rig, workload) = set_up(rig, Params::named("close", 2000, 2));
        let (leader, other) = resolvers(&mut rig);
        let metric = |rig: &Rig, name| rig.world.report(leader).unwrap().metric(name);
        let before = metric(&rig, "transactions_total");
        // A credit is the one write that must not be applied twice.
        let (idle, asset) = (AccountId(5000), AssetId(1));
        let open = Operation::OpenAccounts { first: idle, count: 1, broker: BrokerId(1), class: 0 };
        let credit = Operation::Issue { asset, first: idle, count: 1, amount: Amount(7) };
        let by_venue = |operation| Transaction { by: BrokerId::VENUE, operation };
        rig.send([open, credit].map(by_venue).into_iter().chain(workload.traffic().take(3998)), 4000);
        rig.wait_for("a beginning", |rig| metric(rig, "transactions_total") > before + 100);
        rig.world.set_paused(leader, true);
        // With the traces it could go on by itself.
        (0..2).for_each(|index| rig.world.cut(node(Role::Executor, index), leader));
        rig.wait_for_answers();
        rig.world.heal();
        rig.world.set_paused(leader, false);
        rig.check();
        assert!(metric(&rig, "transactions_total") < before + 4000);
        // Left alone, it shows that its state is right.
        rig.world.kill(other);
        let sweep = Movement::Sweep { from: idle, to: AccountId(4), asset, keep: Amount(0) };
        rig.send([by_venue(Operation::Move(sweep))], 1);
        rig.check();
    }
}

#[test]
fn the_resolver_beside_the_sequencers_comes_to_send_the_chunks_to_its_own_site() {
    for variant in variants() {
        let mut market = Market::open(variant, 2);
        // The one that leads now is put 10 ms away, with half of the executors.
        let (far, near) = resolvers(&mut market.rig);
        let is_far = move |id: NodeId| id == far || (id.role == Role::Executor && id.index >= EXECUTORS / 2);
        let mut topology = market.rig.topology.clone();
        topology.sites = topology.nodes.iter().map(|&id| (id, Site(is_far(id).into()))).collect();
        market.rig.world.reconfigure(&topology);
        market.rig.world.set_filter(move |from, to, _| {
            if is_far(from) == is_far(to) {
                Delivery::Pass
            } else {
                Delivery::Delay(Duration::from_millis(9))
            }
        });
        market.trade(500);
        market.rig.take_longest_wait();
        let far_work = |rig: &Rig| {
            (EXECUTORS / 2..EXECUTORS)
                .map(|index| rig.metric(node(Role::Executor, index), "speculated_total"))
                .sum::<u64>()
        };
        let before = far_work(&market.rig);
        market.trade(1_000);
        let wait = market.rig.take_longest_wait();
        assert!(wait < Duration::from_millis(15), "{wait:?}");
        assert_eq!((resolvers(&mut market.rig).0, far_work(&market.rig)), (near, before));
        market.rig.check();
    }
}

/// The nodes of a site do not fall silent at one instant, so the last words of some are ahead of what the survivors have.
#[test]
fn nobody_waits_long_when_the_site_that_sends_the_chunks_is_lost_one_link_after_another() {
    for variant in variants() {
        let longest_wait = |seed: u64| {
            let mut market = Market::open(variant, 2 * seed);
            let (leader, _) = resolvers(&mut market.rig);
            let is_lost = move |id: NodeId| match id.role {
                Role::Executor => id.index < EXECUTORS / 2,
                Role::Archive => id.index == 0,
                _ => id == leader,
            };
            let mut topology = market.rig.topology.clone();
            let site = |id: NodeId| Site((is_lost(id) || id.role == Role::Sequencer).into());
            topology.sites = topology.nodes.iter().map(|&id| (id, site(id))).collect();
            market.rig.world.reconfigure(&topology);
            market.trade(200 + 4 * seed as usize);
            let (lost, left): (Vec<_>, Vec<_>) = topology.nodes.iter().partition(|&&id| is_lost(id));
            let mut links =
                Vec::from_iter(lost.iter().flat_map(|&from| left.iter().map(move |&to| (from, to))));
            links.shuffle(market.rig.world.rng());
            for some in links.chunks(links.len() / 10) {
                for &(one, other) in some {
                    market.rig.world.cut(one, other);
                    market.rig.world.cut(other, one);
                }
                market.trade(if seed.is_multiple_of(2) { 4 } else { 12 });
            }
            market.trade(600);
            market.rig.take_longest_wait()
        };
        let waits = Vec::from_iter((1..=40).map(longest_wait));
        assert!(
            waits.iter().all(|&wait| wait <= WAIT_MAX),
            "{:?}",
            Vec::from_iter(waits.iter().map(Duration::as_millis))
        );
    }
}

/// It hears the claims of only some executors, so the chunks that it must send lie between those that it need not.
#[test]
fn a_resolver_that_is_left_with_many_gaps_fills_them_all_at_once() {
    for variant in variants() {
        let mut market = Market::open(variant, 2);
        let (leader, other) = resolvers(&mut market.rig);
        for executor in (0..EXECUTORS / 2).map(|index| node(Role::Executor, index)) {
            market.rig.world.cut(executor, other);
            market.rig.world.cut(other, executor);
        }
        // The leader's own answers and blocks never arrive, as if its site were being cut off.
        for role in [Role::Gateway, Role::Resolver, Role::Archive] {
            market.cut(leader, role, (true, false));
        }
        let mut topology = market.rig.topology.clone();
        let is_lost = |id: NodeId| id.role == Role::Executor && id.index < EXECUTORS / 2;
        // No executor is in the leader's site, so it uses them all alike.
        let site = |id| Site(if id == leader { 2 } else { is_lost(id).into() });
        topology.sites = topology.nodes.iter().map(|&id| (id, site(id))).collect();
        market.rig.world.reconfigure(&topology);
        for _ in 0..50 {
            market.rig.send(market.workload.traffic().take(200), 200);
            market.rig.world.run_for(Duration::from_millis(4));
        }
        let wait = market.rig.take_longest_wait();
        assert!(wait <= WAIT_MAX, "{wait:?}");
        market.rig.check();
    }
}

/// What its peers said during the pause is lost, as if it lay behind the entries in its sockets.
#[test]
fn one_that_wakes_far_behind_floods_nobody_with_what_the_other_has_done() {
    for variant in variants() {
        let mut market = Market::open(variant, 2);
        let (victim, _) = resolvers(&mut market.rig);
        let mut traffic = market.workload.traffic();
        let mut trade = |rig: &mut Rig, period_ms| {
            for _ in 0..period_ms {
                rig.send(traffic.by_ref().take(2), 1);
                rig.world.run_for(Duration::from_millis(1));
            }
        };
        market.rig.world.set_paused(victim, true);
        market.rig.world.set_filter(move |from, to, _| match to == victim && from.role != Role::Sequencer {
            true => Delivery::Drop,
            false => Delivery::Pass,
        });
        trade(&mut market.rig, 3_000);

        let counts = Rc::new(RefCell::new([0; 3]));
        let counted = counts.clone();
        market.rig.world.set_filter(move |from, _, message| {
            let [results, chunks, requests] = &mut *counted.borrow_mut();
            match message {
                _ if from != victim => {}
                Message::Results(ResultMessage::Results(sent)) => *results += sent.len(),
                Message::Speculation(SpeculationMessage::Chunk(_)) => *chunks += 1,
                Message::Log(LogMessage::Subscribe { have, limit, .. }) if limit > have => *requests += 1,
                _ => {}
            }
            Delivery::Pass
        });
        market.rig.world.set_paused(victim, false);
        trade(&mut market.rig, 20);
        let [_, chunks, requests] = *counts.borrow();
        trade(&mut market.rig, 200);
        let [results, ..] = *counts.borrow();
        // It missed 6,000 entries.
        assert!((chunks, requests) == (0, 0) && results < 2_000, "{chunks} {requests} {results}");
        market.rig.check();
    }
}
