//! What every read passes on its way out, so that no handler has to remember that its view may be stale.
//!
//! What a resolver has is true on either side of a partition. That something is missing, or is not the caller's, may have
//! stopped being true on the other side, and so may the caller's key.

use std::time::Duration;

use keelhaul_clearing::Seq;
use keelhaul_protocol::api::{Code, Failure};

use crate::caller::Caller;

/// A gateway that reaches a resolver learns a change of keys well within this time of hearing that there is one.
const KEYS_WAIT_MAX: Duration = Duration::from_secs(1);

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
    ensure_key_holds(caller).await?;
    answer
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

/// Fails unless the caller's key has outlived every change of keys that this gateway has heard of.
pub async fn ensure_key_holds(caller: &Caller) -> Result<(), Failure> {
    if !caller.service.key_check().learns_what_it_heard_of(KEYS_WAIT_MAX).await {
        return Err(
            Code::Unavailable.because("the keys have changed, and no resolver has told this gateway how")
        );
    }
    caller.service.authenticate(&caller.key).map(drop)
}

#[test]
fn a_refusal_that_follows_from_the_past_or_the_key_needs_no_majority() {
    let forbidden = || Code::Forbidden.because("");
    assert!(is_denial(&forbidden()));
    assert!(!is_denial(&forbidden().with_next(7)) && !is_denial(&forbidden().for_good()));
}
