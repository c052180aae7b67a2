//! The feed as server-sent events.

use std::{convert::Infallible, io::Write, sync::Arc};

use axum::{
    Extension,
    body::Body,
    http::{HeaderMap, header},
    response::{IntoResponse, Response},
};
use futures_util::StreamExt;
use keelhaul_api_types as rpc;
use keelhaul_clearing::Seq;
use keelhaul_protocol::api::Code;
use serde::Deserialize;
use utoipa::IntoParams;

use super::input::Parameters;
use crate::{
    caller::Caller,
    error_response::ErrorResponse,
    handlers::{self, feed::Batch},
};

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct FeedParameters {
    /// The first sequence number. 1 unless given.
    from: Option<u64>,
    /// Whether to give every `set_price` that is `ok` too.
    marks: Option<bool>,
    /// The generation in which `from` or `Last-Event-ID` was learnt. If a recovery has not kept that position, the answer
    /// is `recovered`.
    generation: Option<String>,
}

/// The caller's entries as server-sent events, as they happen.
///
/// Each event's `id` is a sequence number, and its `data` is that entry as the log shows it. The stream ends only
/// if this gateway cannot go on, or the key is revoked. A generated client waits for that end, so give it
/// `/v1/feed/next` instead.
#[utoipa::path(get, path = "/v1/feed",
    params(FeedParameters, ("Last-Event-ID" = Option<u64>, Header,
        description = "The last event that was received. The feed goes on after it, whatever `from` says.")),
    responses((status = OK, content_type = "text/event-stream", body = String)))]
pub async fn feed_events(
    Extension(caller): Extension<Arc<Caller>>,
    headers: HeaderMap,
    Parameters(start): Parameters<FeedParameters>,
) -> Result<Response, ErrorResponse> {
    let from = match headers.get("last-event-id").filter(|id| !id.is_empty()) {
        None => start.from.unwrap_or(1),
        Some(id) => {
            let last = id.to_str().ok().and_then(|id| id.parse::<u64>().ok());
            let malformed = || Code::Malformed.because("`Last-Event-ID` must be a sequence number");
            last.ok_or_else(malformed)?.saturating_add(1)
        }
    };
    let batches = handlers::feed::open::<Events>(
        &caller,
        rpc::FeedRequest {
            from,
            packed: false,
            marks: start.marks.unwrap_or(false),
            generation: start.generation,
        },
    );
    let text =
        |batch: Result<Events, _>| batch.map_or_else(|failure| format!(": {failure}\n\n").into(), |it| it.0);
    let body = batches.await?.map(move |batch| Ok::<Vec<u8>, Infallible>(text(batch)));
    let headers = [(header::CONTENT_TYPE, "text/event-stream"), (header::CACHE_CONTROL, "no-store")];
    // Without this, nginx holds events back until it has a buffer full.
    let unbuffered = [("x-accel-buffering", "no")];
    Ok((headers, unbuffered, Body::from_stream(body)).into_response())
}

/// A whole batch goes out in one write. Whatever is not an entry is a comment, so that every event is one.
#[derive(Default)]
struct Events(Vec<u8>);

const IN_MEMORY: &str = "writing to memory cannot fail";

impl Batch for Events {
    fn push(&mut self, entry: &rpc::LogEntry) {
        write!(self.0, "id: {}\ndata: ", entry.seq).expect(IN_MEMORY);
        serde_json::to_writer(&mut self.0, entry).expect(IN_MEMORY);
        self.0.extend_from_slice(b"\n\n");
    }

    fn end(mut self, next: Seq, caught_up: Option<bool>) -> Self {
        if self.0.is_empty() {
            let remark = if caught_up == Some(true) { ": caught up\n" } else { "" };
            write!(self.0, ": next {}\n{remark}\n", next.0).expect(IN_MEMORY);
        }
        self
    }
}
