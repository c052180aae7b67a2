//! A dry run of transactions that could take long, on an executor, before they are sequenced.
//!
//! There a slow rule holds up one executor of many, which the resolvers go round, and the request can still be refused.
//! A rule may be quick in its trial and slow in its turn, so passing one does not widen the broker's window.

use std::time::Duration;

use keelhaul_clearing::{Packed, Packer, Transaction};
use keelhaul_protocol::{
    api::{Code, Failure, Share},
    speculation::{TRIAL_TRANSACTION_TIME_MAX, TrialResult},
};

use super::cost::{CallTimes, Cost};

/// A request is tried if one of its transactions can take this long, as any rule with a loop can at the default
/// `cost_max`. Trying quicker ones would double the executors' work on an ordinary day.
const TRIED_FROM: Duration = Duration::from_millis(10);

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
        if cost.longest >= TRIED_FROM { Self::Needed(transactions) } else { Self::Passed }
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

/// Gathers the first requests that need a trial, as long as they cannot take more than `time_max` together. Returns
/// their transactions that call rules, and how long those can take.
pub(super) fn begin<'a>(
    requests: impl Iterator<Item = (&'a mut Trial, Cost)>,
    time_max: Duration,
    call_times: &CallTimes,
) -> (Packed<Transaction>, Duration) {
    let (mut packer, mut time) = (Packer::default(), Duration::ZERO);
    for (trial, cost) in requests {
        let Trial::Needed(transactions) = trial else { continue };
        if !time.is_zero() && time + cost.rules > time_max {
            break;
        }
        transactions.iter().filter(|it| call_times.calls_rule(it)).for_each(|it| packer.push(&it));
        time += cost.rules;
        *trial = Trial::Running;
    }
    (packer.take(), time)
}

pub(super) fn too_slow(wait: Duration) -> Failure {
    let message = format!(
        "this broker is over its share of execution: in a trial, the rules of one of its transactions took over \
         {TRIAL_TRANSACTION_TIME_MAX:?}, which is taken only while the venue is quiet"
    );
    Code::Overloaded.because(message).over_share(Share::Execution, Some(wait))
}
