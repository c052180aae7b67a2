//! Letting the id of a request beyond the feature level expire.
//!
//! Only the log closes an id, and it turns such a request away before it looks at that. So a stand-in takes the id there.

use keelhaul_clearing::{AccountId, Amount, AssetId, Movement, Operation, Transaction};
use keelhaul_gateway::Submission;
use keelhaul_protocol::{Value, clocks::Skew, log::Reference, timing::GATEWAY_CALL_TIMEOUT};

use crate::service::Service;

/// There is one only if the id is too old to be taken, by the venue's time and by the sequencers' clocks.
pub async fn stand_in(service: &Service, submission: &Submission) -> Option<Submission> {
    let Some(Reference::Id(broker, id) | Reference::Piece(broker, id, _)) = submission.reference else {
        return None;
    };
    let nodes = service.overview().await.ok()?.nodes;
    let metrics = nodes.iter().filter(|node| node.is_up).flat_map(|node| &node.report.metrics);
    let skews = metrics.filter_map(|metric| match metric.value {
        Value::Gauge(seconds) if metric.name == "clock_skew_seconds" => Some((seconds.abs() * 1e3) as u64),
        _ => None,
    });
    let skew_ms = skews.max().unwrap_or(Skew::PLAUSIBLE_MAX.as_millis() as u64);
    let too_old_from = id.window_ms().end() + skew_ms + GATEWAY_CALL_TIMEOUT.as_millis() as u64;
    // Should the time be set back at this very moment, it is sequenced. But no balance is above what it keeps.
    let nothing =
        Movement::Sweep { from: AccountId(0), to: AccountId(1), asset: AssetId(u32::MAX), keep: Amount::MAX };
    (service.time().ok()?.0 > too_old_from).then(|| Submission {
        broker: submission.broker,
        key: submission.key,
        reference: Some(Reference::Id(broker, id)),
        transactions: [Transaction { by: broker, operation: Operation::Move(nothing) }].iter().collect(),
        wants_legs: false,
    })
}
