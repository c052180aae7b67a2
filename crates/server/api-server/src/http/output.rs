//! Writing answers that may be large.

use std::{convert::Infallible, sync::Arc};

use axum::{
    Json,
    body::Body,
    http::header::CONTENT_TYPE,
    response::{IntoResponse, Response},
};
use futures_util::{StreamExt, stream};
use keelhaul_api_types as rpc;
use serde::Serialize;

use crate::{caller::Caller, entries::LazyEntries, error_response::ErrorResponse, handlers::query::Found};

/// What a handler gives.
pub trait Reply {
    async fn respond(self, caller: &Arc<Caller>) -> Result<Response, ErrorResponse>;
}

impl<T: Serialize + Send + 'static> Reply for T {
    async fn respond(self, caller: &Arc<Caller>) -> Result<Response, ErrorResponse> {
        Ok(caller.encode(self, |reply| Json(reply).into_response()).await?)
    }
}

impl Reply for Found {
    async fn respond(self, caller: &Arc<Caller>) -> Result<Response, ErrorResponse> {
        Ok(caller.encode(self, |found| Json(found.reply()).into_response()).await?)
    }
}

/// It reads as [`rpc::RequestEntries`], and is sent in chunks if it is more than one batch.
impl Reply for LazyEntries {
    async fn respond(self, caller: &Arc<Caller>) -> Result<Response, ErrorResponse> {
        let mut batches = self.batches(caller).fuse().boxed();
        let entries = batches.next().await.unwrap_or_default();
        let Some(second) = batches.next().await else {
            return Ok(Json(rpc::RequestEntries { entries }).into_response());
        };
        let mut before = r#"{"entries":["#;
        let chunks = stream::iter([entries, second]).chain(batches).map(move |entries| {
            let mut text = Vec::new();
            for entry in entries {
                text.extend(std::mem::replace(&mut before, ",").bytes());
                serde_json::to_writer(&mut text, &entry).expect("writing to memory cannot fail");
            }
            text
        });
        let chunks = chunks.chain(stream::iter([b"]}".to_vec()])).map(Ok::<_, Infallible>);
        Ok(([(CONTENT_TYPE, "application/json")], Body::from_stream(chunks)).into_response())
    }
}
