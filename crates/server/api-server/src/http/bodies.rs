//! Serves the body of any anchored batch, so that it can be checked before the base ledger has room for it.
//!
//! A body that is published needs no key, as it tells nothing that the ledger does not.

use std::{io, sync::Arc, time::Instant};

use axum::{
    Extension, Router,
    body::Body,
    extract::State,
    http::header::CONTENT_TYPE,
    response::{IntoResponse, Response},
    routing::get,
};
use bytes::Bytes;
use futures_util::{StreamExt, stream};
use keelhaul_protocol::{
    api::{Code, Failure},
    archive::Lookup,
    body::BodyCursor,
    settlement::{BatchNumber, Header},
};
use serde::Deserialize;
use utoipa::IntoParams;

use super::{
    downloads::{Downloader, Downloads},
    input::{Name, Parameters},
};
use crate::{caller::Caller, deadline::Deadline, error_response::ErrorResponse, handlers::status};

/// The most transactions that are asked of an archive at once.
const PAGE_TRANSACTIONS: u64 = 16_384;

pub fn routes(downloads: Downloads) -> Router {
    Router::new().route("/v1/bodies/{batch}", get(body)).with_state(downloads)
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct Wanted {
    /// The `transactions_hash` that the body must have. With another, there is no such body.
    hash: Option<String>,
}

/// An anchored batch's transactions in their canonical encodings, back to back.
///
/// Their BLAKE3 is the `transactions_hash` of its header. Until the batch is published, this needs an auditor's key.
#[utoipa::path(get, path = "/v1/bodies/{batch}", params(("batch" = u64, Path), Wanted), security((), ("key" = [])),
    responses((status = OK, content_type = "application/octet-stream")))]
async fn body(
    State(downloads): State<Downloads>,
    caller: Option<Extension<Arc<Caller>>>,
    Name(batch): Name<u64>,
    Parameters(Wanted { hash }): Parameters<Wanted>,
) -> Result<Response, ErrorResponse> {
    let downloader = downloads.by(caller);
    // A failure after the first page can only break off the answer.
    let begin = async {
        let header = downloader.vouched(|| header(&downloader, BatchNumber(batch), hash.as_deref())).await?;
        let mut cursor = BodyCursor::new(&header);
        Ok((page(&downloader, &mut cursor).await?, cursor))
    };
    let (first, cursor) = Deadline::of_read(Instant::now()).keep(begin).await?;
    let rest = stream::try_unfold((downloader, cursor), async |(downloader, mut cursor)| {
        if cursor.remaining() == 0 {
            return Ok(None);
        }
        let next = page(&downloader, &mut cursor).await;
        next.map(|bytes| Some((bytes, (downloader, cursor))))
            .map_err(|failure| io::Error::other(failure.to_string()))
    });
    let pages = Body::from_stream(stream::iter([Ok(first)]).chain(rest));
    Ok(([(CONTENT_TYPE, "application/octet-stream")], pages).into_response())
}

async fn header(downloader: &Downloader, batch: BatchNumber, hash: Option<&str>) -> Result<Header, Failure> {
    let (header, settled) =
        (status::header(&downloader.turn().await?, batch).await?, downloader.settled().await?);
    let header = header.filter(|header| header.last <= settled.anchored);
    let header =
        header.ok_or_else(|| Code::NotFound.because(format_args!("batch {} is not anchored", batch.0)))?;
    if hash.is_some_and(|hash| !hash.eq_ignore_ascii_case(&hex::encode(header.transactions_hash))) {
        return Err(
            Code::NotFound.because(format_args!("the transactions of batch {} have another hash", batch.0))
        );
    }
    if header.last > downloader.reach(&settled) {
        let code = if downloader.has_key() { Code::Forbidden } else { Code::Unauthenticated };
        return Err(
            code.because(format_args!("batch {} is not published, so it needs an auditor's key", batch.0))
        );
    }
    downloader.ensure_kept(header.last).await?;
    downloader.ensure_may_have(header.last, &settled).await?;
    Ok(header)
}

async fn page(downloader: &Downloader, cursor: &mut BodyCursor) -> Result<Bytes, Failure> {
    let (from, limit) = (cursor.next, cursor.remaining().min(PAGE_TRANSACTIONS) as u32);
    let lookup = Lookup::Entries { from, limit, min_seq: from, repeater: None };
    let (first, list) =
        downloader.turn().await?.look_up(lookup).await?.into_transactions().unwrap_transactions();
    cursor.take(first, &list).ok_or_else(|| Code::Unavailable.because("the archive that was asked is behind"))
}
