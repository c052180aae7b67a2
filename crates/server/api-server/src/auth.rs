//! What every call passes before its body is read: whose key it shows, whether it has waited too long already,
//! whether that broker has too many calls open, and the timeout that ends it within 5 s.

use std::sync::atomic::Ordering;

use axum::{
    body::HttpBody,
    extract::{Request, State},
    http::{Method, header::AUTHORIZATION},
    middleware::Next,
    response::{IntoResponse, Response},
};
use keelhaul_api_types::{MESSAGE_BYTES_MAX, status_of};
use keelhaul_http_server::{Connection, Share, is_shed};
use keelhaul_protocol::{
    api::{Code, Failure},
    keys::KeyProof,
    timing::API_RESPONSE_TIMEOUT,
};
use tokio::time::timeout;

use crate::{
    caller::{Caller, Form},
    error_response::ErrorResponse,
    memory::out_of_memory,
    metered_body::{self, body_too_large, discard},
    open_call::OpenCall,
    service::Service,
};

/// What a call's task and stream take, besides its body.
const CALL_BYTES: usize = 8 << 10;
/// A session counts as at least this much, which its client may send before any of it is read.
const SESSION_BYTES: usize = 2 << 20;

/// Which of its broker's shares a call takes, and whether it is a stream.
#[derive(Clone, Copy, PartialEq)]
enum CallKind {
    Session,
    Feed,
    /// A statement, or a page of the log.
    History,
    Other,
}

impl CallKind {
    fn of(path: &str) -> Self {
        let mut parts = path.split('/').skip(2);
        match [(); 3].map(|()| parts.next().unwrap_or_default()) {
            ["Session", ..] => Self::Session,
            ["feed" | "Feed", ..] => Self::Feed,
            ["log" | "GetLog" | "GetStatement", ..] | ["accounts", _, "statement"] => Self::History,
            _ => Self::Other,
        }
    }
}

async fn identify(
    connection: Option<Connection>,
    service: &Service,
    key: Option<KeyProof>,
    body_bytes: usize,
    form: Form,
    kind: CallKind,
) -> Result<Caller, Failure> {
    let key = key.ok_or_else(|| Code::Unauthenticated.because("send `Authorization: Bearer KEY`"))?;
    service.await_keys().await;
    service.ensure_running()?;
    let grant = service.authenticate(&key)?;
    let broker = grant.broker;
    if let Some(connection) = &connection {
        let share = match kind {
            CallKind::Feed => Share::Feeds,
            CallKind::History => Share::History,
            CallKind::Session | CallKind::Other => Share::Calls,
        };
        connection.identify(broker.0, share);
    }
    if is_shed() {
        return Err(Code::Overloaded.because("this broker sends more than this gateway can read in time"));
    }
    let quota = service.quota(broker);
    if body_bytes > MESSAGE_BYTES_MAX {
        return Err(body_too_large());
    }
    let call = OpenCall {
        key,
        connection,
        request: quota.memory.reserve(body_bytes)?,
        answer: quota.memory.reserve(CALL_BYTES)?,
        arrived_bytes: 0.into(),
        was_cut: false.into(),
    };
    Ok(Caller { broker, key, grant, form, call: quota.calls.add(call, service), quota })
}

/// Runs a call, and counts both its bodies against the caller.
async fn serve(
    caller: Caller,
    mut request: Request,
    next: Next,
    kind: CallKind,
) -> Result<Response, Failure> {
    request.extensions_mut().insert(caller.clone());
    let request = request.map(|body| metered_body::request(body, caller.call.clone()));
    let (head, body) = next.run(request).await.into_parts();
    let is_stream = matches!(kind, CallKind::Session | CallKind::Feed);
    let body = if is_stream { body } else { metered_body::encode_now(body, &caller.call).await };
    // A session says so itself, after the answers that it owes.
    if kind != CallKind::Session && caller.call.was_cut.load(Ordering::Relaxed) {
        return Err(out_of_memory());
    }
    Ok(Response::from_parts(head, metered_body::answer(body, caller.call.clone())))
}

pub async fn authenticate(State(service): State<Service>, request: Request, next: Next) -> Response {
    let path = request.uri().path();
    let is_grpc = !path.starts_with("/v1/");
    let writes = if is_grpc {
        ["/Submit", "/AddKey", "/RevokeKey"].iter().any(|end| path.ends_with(end))
    } else {
        request.method() != Method::GET && path != "/v1/query"
    };
    let kind = CallKind::of(path);
    let body_bytes =
        if kind == CallKind::Session { SESSION_BYTES } else { request.body().size_hint().lower() as usize };
    let key = bearer(&request).map(KeyProof::of);
    let connection = request.extensions().get().cloned();
    let answer = async {
        match identify(
            connection,
            &service,
            key,
            body_bytes,
            if is_grpc { Form::Typed } else { Form::Json },
            kind,
        )
        .await
        {
            Ok(caller) => serve(caller, request, next, kind).await,
            Err(failure) if is_grpc => Err(failure),
            Err(failure) => {
                discard(request.into_body().into_data_stream()).await;
                Err(failure)
            }
        }
    };
    let late = if writes { Code::OutcomeUnknown } else { Code::Unavailable };
    match timeout(API_RESPONSE_TIMEOUT, answer)
        .await
        .unwrap_or_else(|_| Err(late.because("no answer in time")))
    {
        Ok(response) => response,
        Err(failure) if is_grpc => status_of(failure).into_http(),
        Err(failure) => ErrorResponse(failure).into_response(),
    }
}

fn bearer(request: &Request) -> Option<&str> {
    let (scheme, key) = request.headers().get(AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then_some(key.trim())
}

#[cfg(test)]
mod tests {
    use super::CallKind;

    #[test]
    fn only_feeds_statements_and_pages_of_the_log_take_other_shares() {
        let grpc = |method| format!("/keelhaul.v1.Keelhaul/{method}");
        for (kind, paths, methods) in [
            (CallKind::Session, &[][..], &["Session"][..]),
            (CallKind::Feed, &["/v1/feed"], &["Feed"]),
            (CallKind::History, &["/v1/log", "/v1/accounts/7/statement"], &["GetLog", "GetStatement"]),
            (CallKind::Other, &["/v1/transactions", "/v1/query", "/v1/streams/feed"], &["Submit", "Query"]),
        ] {
            for path in paths.iter().map(|&path| path.to_owned()).chain(methods.iter().map(grpc)) {
                assert!(CallKind::of(&path) == kind, "{path}");
            }
        }
    }
}
