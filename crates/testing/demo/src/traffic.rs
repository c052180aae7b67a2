//! The demo's traffic, which goes through the public client like any broker's.

use std::{f64::consts::TAU, time::Duration};

use keelhaul_clearing::{Operation, Packed, Transaction};
use keelhaul_client::Client;
use keelhaul_workload::{Params, Traffic, Workload};
use tokio::time::{Instant, MissedTickBehavior, interval};

/// Every request costs each node some work, whatever its size, and a laptop runs all of them.
const REQUEST_PERIOD: Duration = Duration::from_millis(40);
/// Waves in the rate: each one's period in seconds, and its height as a share of the mean. They are low,
/// so that nobody takes one for the effect of a kill.
const SWELLS: [(f64, f64); 2] = [(19.0, 0.04), (7.0, 0.03)];

/// One bond in this many gets the careless rule.
const CARELESS_ONE_IN: u32 = 10;

/// Gives a few of a venue's bonds a rule that reads the market maker's exact balance. That is sometimes stale,
/// so the console has some re-runs to show.
pub fn careless_rule(venue: &Params) -> Packed<Transaction> {
    let params = Params { param: Some(venue.param()), ..Params::named("storm", venue.accounts, venue.seed) };
    let is_wanted = |transaction: &Transaction| match transaction.operation {
        Operation::SetRule { asset, .. } => asset.0.is_multiple_of(CARELESS_ONE_IN),
        ref operation => matches!(operation, Operation::InstallRule { .. }),
    };
    Workload::new(params).reset().into_iter().filter(is_wanted).collect()
}

/// Submits about `rate` transactions a second for `duration`. What the cluster refuses is dropped.
pub async fn trade(client: Client, mut traffic: Traffic, rate: u32, duration: Duration) {
    let (began, mut ticks, mut due) = (Instant::now(), interval(REQUEST_PERIOD), 0.0);
    // A laptop that wakes from sleep owes nothing.
    ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
    while began.elapsed() < duration {
        let seconds = (ticks.tick().await - began).as_secs_f64();
        let swell: f64 = SWELLS.iter().map(|(period, height)| height * (TAU * seconds / period).sin()).sum();
        due += f64::from(rate) * (1.0 + swell) * REQUEST_PERIOD.as_secs_f64();
        client.submit_then(traffic.by_ref().take(due as usize).collect(), drop);
        due = due.fract();
    }
}
