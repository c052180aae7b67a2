//! What every read passes on its way out, so that no handler has to remember that its view may be stale.
//!
//! What a resolver has is true on either side of a partition. That something is missing, or is not the caller's, may have
//! stopped being true on the other side, and so may the caller's key. After a take-over, even what it has may not have been kept.

use std::time::Duration;

use keelhaul_clearing::Seq;
use keelhaul_protocol::{
    api::{Code, Failure},
    timing::READ_BARRIER_TIMEOUT,
};
use tokio::time::{Instant, sleep};

use crate::{caller::Caller, grpc, handlers::status::silent_nodes};

/// A gateway that reaches a resolver learns a change of keys well within this time of hearing that there is one.
const KEYS_WAIT_MAX: Duration = Duration::from_secs(1);
const LEASE_POLL_PERIOD: Duration = Duration::from_millis(20);

tokio::task_local! {
    static FLOOR: Seq;
}

/// How far a resolver must have come to answer for the read that is under way.
pub fn floor() -> Seq {
    FLOOR.try_get().unwrap_or_default()
}

/// Runs a handler that changes nothing. If it denies something, it runs again on a state that covers all that was
/// acknowledged, and only that answer counts.
pub async fn vouched<T, Answer: Future<Output = Result<T, Failure>>>(
    caller: &Caller,
    handler: impl Fn() -> Answer,
) -> Result<T, Failure> {
    let mut answer = handler().await;
    if answer.as_ref().is_err_and(is_denial) {
        let latest = caller.service.latest().await?;
        answer = FLOOR.scope(latest, handler()).await;
    }
    // A final refusal follows from the key and the request alone, so it is true in any generation.
    if answer.as_ref().is_err_and(|failure| failure.is_final) {
        return answer;
    }
    ensure_current(caller).await?;
    answer
}

/// Only the status and a query with `min_seq` are promised whatever has become of the sequencers. Neither shows a request.
pub fn needs_lease(path: &str) -> bool {
    !matches!(path, "/v1/status" | "/v1/query")
        && !matches!(path.strip_prefix(grpc::PREFIX), Some("GetStatus" | "Query"))
}

/// Whether a failure says "not there", "not yours" or "not yet", and a later state could say otherwise.
/// A `forbidden` with a `next` tells of an account's past moves, which stay true.
fn is_denial(failure: &Failure) -> bool {
    !failure.is_final
        && matches!(
            (failure.code, failure.next),
            (Code::NotFound, _) | (Code::Forbidden, None) | (Code::Unavailable, Some(_))
        )
}

/// Fails unless the caller's key has outlived every change of keys that this gateway has heard of, and no recovery can
/// have replaced the venue.
pub async fn ensure_current(caller: &Caller) -> Result<(), Failure> {
    // A gateway that has just started or woken has yet to hear of the lease.
    let deadline = Instant::now() + READ_BARRIER_TIMEOUT;
    while caller.needs_lease && caller.service.may_be_replaced() {
        if Instant::now() >= deadline {
            return Err(Code::Unavailable.because(
                "this gateway hears no node that holds the lease, so a recovery may have replaced this venue",
            ));
        }
        sleep(LEASE_POLL_PERIOD).await;
    }
    if !caller.service.key_check().learns_what_it_heard_of(KEYS_WAIT_MAX).await {
        let silent = silent_nodes(&caller.service.overview().await?.nodes);
        return Err(Code::Unavailable.because(format_args!(
            "no resolver tells this gateway which keys are revoked. Nodes that it does not hear: {silent}"
        )));
    }
    caller.service.authenticate(&caller.key).map(drop)
}

#[test]
fn a_refusal_that_follows_from_the_past_or_the_key_needs_no_majority() {
    let forbidden = || Code::Forbidden.because("");
    assert!(is_denial(&forbidden()));
    assert!(!is_denial(&forbidden().with_next(7)) && !is_denial(&forbidden().for_good()));
}
