//! The one deadline of a call, however many steps it takes.
//!
//! Each step that a call asks of the gateway has nearly all the time that is promised. And a call waits for the port's
//! threads before its first step and after its last. So the deadline counts from its arrival, and leaves room at the end.

use std::time::{Duration, Instant};

use keelhaul_protocol::{
    api::{Code, Failure},
    timing::{API_RESPONSE_TIMEOUT, GATEWAY_CALL_TIMEOUT},
};
use tokio::time::timeout_at;

/// Little is lost by giving a read up early, so its refusal has time to get out on cores that are full.
const READ_TIME: Duration = API_RESPONSE_TIMEOUT.saturating_sub(Duration::from_millis(800));
/// A write outlasts the gateway's call, which may know more of its outcome.
const WRITE_TIME: Duration = API_RESPONSE_TIMEOUT.saturating_sub(Duration::from_millis(200));
const _: () = assert!(WRITE_TIME.as_nanos() > GATEWAY_CALL_TIMEOUT.as_nanos());

#[derive(Clone, Copy)]
pub struct Deadline {
    pub arrived_at: Instant,
    at: Instant,
    /// What is said of a call that is given up.
    code: Code,
}

impl Deadline {
    pub fn of_read(arrived_at: Instant) -> Self {
        Self { arrived_at, at: arrived_at + READ_TIME, code: Code::Unavailable }
    }

    /// A call whose body has yet to come has done nothing, even if it is a write.
    pub fn of_body(arrived_at: Instant) -> Self {
        Self { at: arrived_at + GATEWAY_CALL_TIMEOUT, ..Self::of_read(arrived_at) }
    }

    pub fn of_write(arrived_at: Instant) -> Self {
        Self { arrived_at, at: arrived_at + WRITE_TIME, code: Code::OutcomeUnknown }
    }

    /// A call that has no time left is refused before it begins, which leaves no doubt of its outcome.
    pub fn ensure_time(self) -> Result<(), Failure> {
        if Instant::now() >= self.at {
            return Err(Code::Unavailable.because("this gateway has read this call too late: use another"));
        }
        Ok(())
    }

    /// A call's answer, if it comes in time.
    pub fn keep<T>(
        self,
        call: impl Future<Output = Result<T, Failure>>,
    ) -> impl Future<Output = Result<T, Failure>> {
        // An `async fn` would hold the call's future twice.
        futures_util::FutureExt::map(timeout_at(self.at.into(), call), move |answer| {
            answer.unwrap_or_else(|_| Err(self.code.because("no answer in time")))
        })
    }
}

#[tokio::test]
async fn what_a_call_has_waited_counts_and_a_write_that_is_given_up_is_in_doubt() {
    let arrived_at = Instant::now() - WRITE_TIME;
    for (deadline, code) in [
        (Deadline::of_read(arrived_at), Code::Unavailable),
        (Deadline::of_write(arrived_at), Code::OutcomeUnknown),
    ] {
        assert_eq!(deadline.ensure_time().unwrap_err().code, Code::Unavailable);
        let slow = async {
            tokio::time::sleep(READ_TIME / 2).await;
            Ok(())
        };
        assert_eq!(deadline.keep(slow).await.unwrap_err().code, code);
        assert!(deadline.keep(async { Ok(()) }).await.is_ok(), "an answer that is there is given");
    }
}
