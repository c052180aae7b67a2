//! The HTTP routes of a back office: statements, records, lookups by reference, and the feed.

use std::{convert::Infallible, io::Write, pin::pin};

use axum::{
    body::Body,
    http::{HeaderMap, header},
    response::{IntoResponse, Response},
};
use futures_util::StreamExt;
use keelhaul_api_types as rpc;
use keelhaul_protocol::api::{Code, Failure};
use serde::Deserialize;
use utoipa::IntoParams;

use super::{
    Answer, Authenticated, ServiceState, answer,
    input::{Name, Parameters},
};
use crate::{error_response::ErrorResponse, handlers};

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct StatementParameters {
    /// The first transaction to cover. 1 unless given.
    from: Option<u64>,
    /// The last. Unless given, it is everything that was acknowledged before.
    to: Option<u64>,
    /// Only this business day. Give it again with each `from` that a page's `next` names.
    #[param(format = Date)]
    date: Option<String>,
    /// The most lines, unless one transaction alone has more. 10,000 unless given, and at most 50,000 are given.
    limit: Option<u64>,
}

/// An account's balances before and after a range of transactions, and every leg in between.
#[utoipa::path(get, path = "/v1/accounts/{account}/statement", params(("account" = u32, Path), StatementParameters),
    responses((status = OK, body = rpc::Statement)))]
pub async fn statement(
    service: ServiceState,
    caller: Authenticated,
    Name(account): Name<u32>,
    Parameters(StatementParameters { from, to, date, limit }): Parameters<StatementParameters>,
) -> Answer<rpc::Statement> {
    let request = rpc::StatementRequest { account, from, to, date, limit };
    answer(handlers::books::statement(&service, &caller, request).await)
}

/// An account's record, with its authorities and its balances.
#[utoipa::path(get, path = "/v1/accounts/{account}", params(("account" = u32, Path)),
    responses((status = OK, body = rpc::AccountRecord)))]
pub async fn account(
    service: ServiceState,
    caller: Authenticated,
    Name(account): Name<u32>,
) -> Answer<rpc::AccountRecord> {
    answer(handlers::books::account(&service, &caller, rpc::AccountRequest { account }).await)
}

/// An asset's terms, mark, supply and rule.
#[utoipa::path(get, path = "/v1/assets/{asset}", params(("asset" = u32, Path)),
    responses((status = OK, body = rpc::AssetRecord)))]
pub async fn asset(
    service: ServiceState,
    caller: Authenticated,
    Name(asset): Name<u32>,
) -> Answer<rpc::AssetRecord> {
    answer(handlers::books::asset(&service, &caller, rpc::AssetRequest { asset }).await)
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct AssetsParameters {
    /// The lowest asset to list. 0 unless given.
    from: Option<u32>,
}

/// Every asset, 8,192 at a time.
#[utoipa::path(get, path = "/v1/assets", params(AssetsParameters), responses((status = OK, body = rpc::AssetsReply)))]
pub async fn assets(
    service: ServiceState,
    caller: Authenticated,
    Parameters(page): Parameters<AssetsParameters>,
) -> Answer<rpc::AssetsReply> {
    answer(
        handlers::books::assets(&service, &caller, rpc::AssetsRequest { from: page.from.unwrap_or(0) }).await,
    )
}

/// The entry that has a number in one of the caller's streams, however old it is.
#[utoipa::path(get, path = "/v1/streams/{name}/{number}", params(("name" = String, Path), ("number" = u64, Path)),
    responses((status = OK, body = rpc::LogEntry)))]
pub async fn stream_entry(
    service: ServiceState,
    caller: Authenticated,
    Name((stream, number)): Name<(String, u64)>,
) -> Answer<rpc::LogEntry> {
    let request = rpc::ReferenceRequest { stream, number };
    answer(handlers::log::by_reference(&service, &caller, request).await)
}

/// The entries of the caller's request that had this id, however old it is.
// Generated TypeScript has a method `request` of its own.
#[utoipa::path(get, path = "/v1/requests/{id}", operation_id = "request_entries",
    params(("id" = String, Path, format = "uuid")),
    responses((status = OK, body = rpc::RequestEntries)))]
pub async fn request(
    service: ServiceState,
    caller: Authenticated,
    Name(id): Name<String>,
) -> Answer<rpc::RequestEntries> {
    answer(handlers::log::by_id(&service, &caller, rpc::RequestLookup { id }).await)
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct FeedParameters {
    /// The first sequence number. 1 unless given.
    from: Option<u64>,
}

/// The caller's next entries, as soon as there are any, or none after a second. Ask again from `next`.
#[utoipa::path(get, path = "/v1/feed/next", operation_id = "feed", params(FeedParameters),
    responses((status = OK, body = rpc::LogReply)))]
pub async fn feed_batch(
    service: ServiceState,
    caller: Authenticated,
    Parameters(start): Parameters<FeedParameters>,
) -> Answer<rpc::LogReply> {
    let request = rpc::FeedRequest { from: start.from.unwrap_or(1), packed: false };
    let mut batches = pin!(handlers::feed::open(&service, &caller, request).await.map_err(ErrorResponse)?);
    let mut next = async || batches.next().await.expect("only a failure ends a feed");
    // A feed's first batch comes at once, with entries or without.
    answer(match next().await {
        Ok(batch) if batch.entries.is_empty() => next().await,
        first => first,
    })
}

/// The caller's entries as server-sent events, as they happen.
///
/// Each event's `id` is a sequence number, and its `data` is that entry as the log shows it. The stream ends only
/// if this gateway cannot go on, or the key is revoked. A generated client waits for that end, so give it
/// `/v1/feed/next` instead.
#[utoipa::path(get, path = "/v1/feed", operation_id = "feed_events",
    params(FeedParameters, ("Last-Event-ID" = Option<u64>, Header,
        description = "The last event that was received. The feed goes on after it, whatever `from` says.")),
    responses((status = OK, content_type = "text/event-stream", body = String)))]
pub async fn feed(
    service: ServiceState,
    caller: Authenticated,
    headers: HeaderMap,
    Parameters(start): Parameters<FeedParameters>,
) -> Result<Response, ErrorResponse> {
    let from = match headers.get("last-event-id").filter(|id| !id.is_empty()) {
        None => start.from.unwrap_or(1),
        Some(id) => {
            let last = id.to_str().ok().and_then(|id| id.parse::<u64>().ok());
            let malformed =
                || ErrorResponse(Code::Malformed.because("`Last-Event-ID` must be a sequence number"));
            last.ok_or_else(malformed)?.saturating_add(1)
        }
    };
    let batches = handlers::feed::open(&service, &caller, rpc::FeedRequest { from, packed: false });
    let body = batches.await.map_err(ErrorResponse)?.map(|batch| Ok::<_, Infallible>(events(batch)));
    let headers = [(header::CONTENT_TYPE, "text/event-stream"), (header::CACHE_CONTROL, "no-store")];
    Ok((headers, Body::from_stream(body)).into_response())
}

/// A whole batch goes out in one write. Whatever is not an entry is a comment, so that every event is one.
fn events(batch: Result<rpc::LogReply, Failure>) -> Vec<u8> {
    let write = || {
        let mut text = Vec::new();
        match batch {
            Ok(batch) if batch.entries.is_empty() => writeln!(text, ": next {}\n", batch.next)?,
            Ok(batch) => {
                for entry in &batch.entries {
                    write!(text, "id: {}\ndata: ", entry.seq)?;
                    serde_json::to_writer(&mut text, entry)?;
                    text.extend_from_slice(b"\n\n");
                }
            }
            Err(failure) => writeln!(text, ": {failure}\n")?,
        }
        std::io::Result::Ok(text)
    };
    write().expect("writing to memory cannot fail")
}
