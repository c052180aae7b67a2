//! Submissions in JSON.

use std::fmt;

use axum::{
    Json,
    extract::Request,
    response::{IntoResponse, Response},
};
use keelhaul_api_types as rpc;
use keelhaul_http_server::Incoming;
use keelhaul_protocol::api::Failure;
use serde::{
    Deserialize, Deserializer,
    de::{IgnoredAny, SeqAccess, Visitor},
};
use serde_json::value::RawValue;

use super::input::{self, Drafts, Whole};
use crate::{
    caller::{Caller, WriteAccess},
    error_response::ErrorResponse,
    handlers::{
        submit::{self, Acknowledgement, CheckedRequest, Submitted},
        submit_each::{self, REQUESTS_MAX, answer_each},
    },
};

/// An answer has this header, with the value `all`, if its call sequenced none of the transactions.
const REPLAYED_HEADER: &str = "keelhaul-replayed";

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct SubmitBody {
    id: Option<String>,
    take: Option<Whole<u32>>,
    piece_of: Option<Whole<u32>>,
    stream: Option<String>,
    owner: Option<Whole<u32>>,
    first: Option<Whole<u64>>,
    txs: Drafts,
    legs: Option<bool>,
    dry_run: Option<bool>,
}

impl SubmitBody {
    fn check(self, access: WriteAccess) -> Result<CheckedRequest, Failure> {
        let envelope = rpc::SubmitRequest {
            id: self.id,
            take: self.take.map(|take| take.0),
            piece_of: self.piece_of.map(|whole| whole.0),
            stream: self.stream,
            owner: self.owner.map(|owner| owner.0),
            first: self.first.map(|first| first.0),
            legs: self.legs,
            dry_run: self.dry_run,
            ..Default::default()
        };
        let by = submit::default_by(access, &envelope);
        let transactions = self.txs.0.into_iter().map(|draft| draft.unchecked_noted(Some(by)));
        submit::pack(access, envelope, transactions)
    }
}

/// Sequences up to 8,000 transactions, all or none. The answer is durable, and never changes.
#[utoipa::path(post, path = "/v1/transactions", request_body = rpc::SubmitRequest,
    params(("Idempotency-Key" = Option<String>, Header, format = "uuid", description = "In place of `id` in the body.")),
    responses((status = OK, body = rpc::SubmitReply)))]
pub async fn submit(caller: &Caller, mut request: Request<Incoming>) -> Result<Submitted, Failure> {
    let bytes = input::bytes_of(caller, &mut request).await?;
    let (headers, access) = (request.into_parts().0.headers, caller.write_access());
    let check = move |body: SubmitBody| {
        SubmitBody { id: submit::id_of(body.id, &headers)?, ..body }.check(access?)?.within_level(&headers)
    };
    let checked = input::digest(caller, bytes, check).await?.ensure_ready(&caller.service).await?;
    submit::submit(&caller.service, &caller.memory, checked, caller.arrived_at).await
}

pub fn acknowledge((reply, timing): Acknowledgement) -> Response {
    let replayed = (reply.replayed && timing.is_none()).then_some([(REPLAYED_HEADER, "all")]);
    (timing.map(submit::timing_headers), replayed, Json(reply)).into_response()
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct SubmitEachBody {
    requests: Bodies,
}

/// Takes up to 1,000 independent requests, and answers each as `/v1/transactions` would.
///
/// If the call itself is refused, none of them was taken.
#[utoipa::path(post, path = "/v1/submissions", request_body = rpc::SubmitEachRequest,
    responses((status = OK, body = rpc::SubmitEachReply)))]
pub async fn submit_each(mut request: Request) -> Result<Response, ErrorResponse> {
    let caller = input::caller_of(&mut request);
    let bytes = input::bytes_of(&caller, &mut request).await?;
    submit::ensure_no_idempotency_key(request.headers())?;
    drop(request);
    let access = caller.write_access()?;
    let check = move |SubmitEachBody { requests }| {
        Ok(requests.0.into_iter().map(|body| body?.check(access)).collect())
    };
    let checked = input::digest(&caller, bytes, check).await?;
    Ok(submit_each::encode(answer_each(&caller, checked).await?, |reply| Json(reply).into_response()).await)
}

/// Each is parsed by itself, so that a malformed one harms no other. Only one more is kept than a call may hold.
struct Bodies(Vec<Result<SubmitBody, Failure>>);

impl<'de> Deserialize<'de> for Bodies {
    fn deserialize<D: Deserializer<'de>>(json: D) -> Result<Self, D::Error> {
        json.deserialize_seq(Self(Vec::new()))
    }
}

impl<'de> Visitor<'de> for Bodies {
    type Value = Self;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("field `requests` to be a list")
    }

    fn visit_seq<List: SeqAccess<'de>>(mut self, mut list: List) -> Result<Self, List::Error> {
        while self.0.len() <= REQUESTS_MAX {
            let Some(text) = list.next_element::<&RawValue>()? else { return Ok(self) };
            self.0.push(input::parse(text.get().as_bytes()).map_err(Failure::for_good));
        }
        IgnoredAny.visit_seq(list).map(|_| self)
    }
}
