//! Coincidences that a storm would hardly ever bring about. Mixed seeds play them on a venue that has healed.

use keelhaul_clearing::{Amount, AssetId, BrokerId, FeatureLevel, Operation, Transaction};
use keelhaul_history_checker::{Submit, Violation};
use keelhaul_protocol::{
    Role,
    log::{Reference, StreamId},
};
use keelhaul_replicated_log::operator;

use super::{Run, STEP};
use crate::{
    count, nemesis,
    scenario::{LOG_ROLES, pick},
};

impl Run {
    /// A request is sent again at once, with a raise of the feature level added. If the first copy is struck, the second
    /// turns from a repeat into the one that counts. Every resolver must then be at the new level, also after a restart.
    pub(super) fn raise_level_behind_a_strike(&mut self) -> Result<(), Violation> {
        let by_venue = |operation| Transaction { by: BrokerId::VENUE, operation };
        let request = |name: &str, transactions: &[Transaction]| Submit {
            reference: Some(Reference::Stream(StreamId { broker: BrokerId::VENUE, name: name.into() }, 1)),
            transactions: transactions.iter().collect(),
        };
        let mut transactions = self.clients.brokers_transactions(pick(&mut self.rng, &[8, 30, 100]));
        let first = request("raise", &transactions);
        transactions.push(by_venue(Operation::SetFeatureLevel { level: FeatureLevel::THIRD }));
        let raise = request("raise", &transactions);
        let (asset, rate, per) = (AssetId(1), Amount(1), 3.try_into().ok());
        let usage = request(
            "usage",
            &[by_venue(Operation::Declare { asset, rate, retire_ppm: 0, next: None, per, extra: None })],
        );

        let struck_before = self.fork_detector.borrow().struck_count();
        keelhaul_engine::simulate_slow_calls(true);
        self.clients.submit(first, &mut self.cluster);
        self.clients.submit(raise.clone(), &mut self.cluster);
        self.pass_some(200..400)?;
        keelhaul_engine::simulate_slow_calls(false);
        // Simulated clients pass no port, which would refuse a request beyond the level.
        if !self.clients.record.submits.iter().any(|it| it.request == raise && it.answer.is_ok()) {
            return self.heal();
        }
        let was_struck = self.fork_detector.borrow().struck_count() > struck_before;
        count(&mut self.coverage, "raises behind a strike", was_struck.into());

        self.clients.submit(usage, &mut self.cluster);
        self.pass_some(20..100)?;
        self.cluster.kill(pick(&mut self.rng, &self.cluster.of(Role::Resolver)));
        self.heal()
    }

    /// A minority lags. Of the others, one has the end of its log damaged, and the rest are away. The operator resumes
    /// if `resume` lets that be done, which must then lose nothing.
    pub(super) fn resume_beside_a_damaged_end(&mut self) -> Result<(), Violation> {
        let role = pick(&mut self.rng, &LOG_ROLES);
        let (lagging, mut away) = self.split(role);
        self.is_trading = true;
        self.nemesis.keep_down(&lagging, &mut self.cluster);
        self.pass_some(300..900)?;
        self.nemesis.keep_down(&away, &mut self.cluster);
        self.pass(STEP)?;
        let damaged = away.pop().expect("a majority is not empty");
        nemesis::damage_end(damaged, pick(&mut self.rng, &[400, 4_000]), &mut self.rng, &mut self.cluster);
        self.nemesis.release();
        self.nemesis.keep_down(&away, &mut self.cluster);
        self.pass_some(1_000..2_000)?;
        let orders = operator::resume(&self.cluster.survey(role));
        count(&mut self.coverage, "refusals to resume beside a damaged end", orders.is_err().into());
        for (id, order) in orders.unwrap_or_default() {
            self.cluster.tell_replica(id, Some(order));
        }
        self.pass_some(1_000..2_000)?;
        self.nemesis.release();
        self.heal()
    }
}

/// Few mixed seeds get their raise behind a strike, and which they are shifts with every change of timing.
#[test]
fn a_raise_of_the_level_behind_a_strike_holds() -> Result<(), Violation> {
    use rand::SeedableRng;
    let mut hits = 0;
    for seed in 0..60 {
        let mut run = Run::forgetful_but(|scenario| {
            (scenario.traffic, scenario.has_strikes) = ("level-2", true);
            (scenario.resolver.strike_after_us, scenario.resolver.speculation_cost_min) = (60, u64::MAX);
        })?;
        run.rng = crate::SeededRng::seed_from_u64(seed);
        run.pass_some(100..1_000)?;
        run.await_service()?;
        run.raise_level_behind_a_strike()?;
        if run.coverage.get("raises behind a strike") > Some(&0) {
            run.check()?;
            hits += 1;
        }
        if hits == 4 {
            return Ok(());
        }
    }
    panic!("only {hits} raises came behind a strike");
}
