//! A *trial* is a dry run of transactions that could take long, on an executor, before they are sequenced.
//!
//! There a slow rule holds up one executor of many, which the resolvers then avoid, and the request can still be refused.
//! A rule may be quick in its trial and slow in its turn, so passing one does not widen the broker's window.

use std::time::Duration;

use keelhaul_clearing::{BrokerId, Packed, Packer, Transaction};
use keelhaul_protocol::{
    api::{Code, Failure, Share},
    speculation::{TRIAL_TRANSACTION_TIME_MAX, TrialRequest, TrialResult},
};

use super::{
    cost::{CallTimes, Cost},
    window::Windows,
};

/// The way to an executor and back, or through the log, seldom takes this long.
const SLACK: Duration = Duration::from_millis(30);

/// Where a queued request stands.
pub(super) enum Trial {
    Needed(Packed<Transaction>),
    Running,
    Passed,
    /// With the time for which its broker's trials will fail.
    Failed(Duration),
}

impl Trial {
    pub fn of(cost: Cost, transactions: Packed<Transaction>) -> Self {
        if cost.needs_trial() { Self::Needed(transactions) } else { Self::Passed }
    }

    pub fn end(&mut self, result: TrialResult) {
        if let Self::Running = self {
            *self = match result.barred_ms {
                0 => Self::Passed,
                barred_ms => Self::Failed(Duration::from_millis(barred_ms.into())),
            };
        }
    }
}

/// Gathers the first requests that need a trial, as many as a window holds. Returns their transactions that call
/// rules, and the time by which the executor should have answered.
pub(super) fn begin<'a>(
    broker: BrokerId,
    requests: impl Iterator<Item = (&'a mut Trial, Cost)>,
    windows: &Windows,
    call_times: &CallTimes,
) -> (TrialRequest, Duration) {
    let (mut packer, mut time, mut largest) = (Packer::default(), Duration::ZERO, Duration::ZERO);
    for (trial, cost) in requests {
        let Trial::Needed(transactions) = trial else { continue };
        if !time.is_zero() && time + cost.rules > windows.time {
            break;
        }
        transactions.iter().filter(|it| call_times.calls_rule(it)).for_each(|it| packer.push(&it));
        time += cost.rules;
        largest = largest.max(cost.rules);
        *trial = Trial::Running;
    }
    // An empty window takes any one request, so a broker could get a large one through each gateway at once. The
    // executor prevents that: after one gateway's trial, it makes the other gateways' wait for the time of `hold`.
    let (hold, turns) = match windows.exceeds_gateway_part(largest) {
        true => (time + SLACK, windows.gateways as u32),
        false => (Duration::ZERO, 1),
    };
    (TrialRequest { broker, transactions: packer.take(), hold }, (time + SLACK) * turns)
}

pub(super) fn too_slow(wait: Duration) -> Failure {
    let message = format!(
        "this broker is over its share of execution: in a trial, the rules of one of its transactions took over \
         {TRIAL_TRANSACTION_TIME_MAX:?}, which is taken only while the venue is quiet"
    );
    Code::Overloaded.because(message).over_share(Share::Execution, Some(wait))
}
