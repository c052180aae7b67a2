//! Several independent requests in one call, for clients that batch their callers' payments.

use futures_util::future::join_all;
use keelhaul_api_types::{SubmitEachReply, SubmitEachRequest, SubmitOutcome};
use keelhaul_protocol::api::{Code, Failure};

use super::submit::{self, CheckedRequest};
use crate::caller::Caller;

pub const REQUESTS_MAX: usize = 1_000;

/// Admits the requests in their order, and gives each its own outcome. If this fails, none of them was passed on.
pub async fn answer_each(
    caller: &Caller,
    requests: Vec<Result<CheckedRequest, Failure>>,
) -> Result<SubmitEachReply, Failure> {
    if requests.len() > REQUESTS_MAX {
        return Err(Code::TooLarge.because("a call holds at most 1,000 requests"));
    }
    caller.expect_items(requests.len())?;
    let answer = async |request: Result<CheckedRequest, Failure>| {
        let request = request?;
        let deadline = request.deadline(caller.arrived_at);
        let answering = async {
            let request = request.ensure_ready(&caller.service).await?;
            submit::submit(&caller.service, &caller.memory, request, caller.arrived_at).await?.answer().await
        };
        caller.memory.add(size_of_val(&answering))?;
        deadline.keep(answering).await
    };
    let answers = join_all(requests.into_iter().map(&answer)).await.into_iter().map(|answer| match answer {
        Ok((reply, _)) => SubmitOutcome { reply: Some(reply), error: None },
        Err(failure) => SubmitOutcome { reply: None, error: Some(failure.into()) },
    });
    Ok(SubmitEachReply { answers: answers.collect() })
}

pub async fn encode<T: Send + 'static>(reply: SubmitEachReply, encode: fn(&SubmitEachReply) -> T) -> T {
    let count = reply.answers.iter().flat_map(|answer| &answer.reply).map(submit::item_count).sum();
    submit::encode_results(count, move || encode(&reply)).await
}

/// As [`answer_each`], for a gRPC call.
pub async fn submit_message(
    caller: &Caller,
    SubmitEachRequest { requests }: SubmitEachRequest,
) -> Result<SubmitEachReply, Failure> {
    let (access, is_quick) = (caller.write_access()?, submit::are_quick_to_check(&requests));
    let requests = requests.into_iter().take(REQUESTS_MAX + 1);
    let check = move || Ok(requests.map(|request| submit::pack_message(access, request)).collect());
    answer_each(caller, if is_quick { check() } else { caller.quota.compute(check).await }?).await
}
