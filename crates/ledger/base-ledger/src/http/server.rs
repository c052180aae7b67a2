//! Turns HTTP requests into [`Request`]s for the replica in this process.

use std::{sync::Arc, time::Duration};

use axum::{
    Json, Router,
    extract::{
        DefaultBodyLimit, Query, State,
        rejection::{JsonRejection, QueryRejection},
    },
    http::{HeaderMap, StatusCode, header::AUTHORIZATION},
    response::{IntoResponse, Response as HttpResponse},
    routing::{get, post},
};
use keelhaul_protocol::{
    Hash,
    ledger::{Append, Author, ENTRY_BYTES_MAX, Height, Rejection, Reply, Request, Response},
};
use keelhaul_runtime::Handle;
use serde::Serialize;
use tokio::sync::{Semaphore, oneshot, watch};

use super::{APPEND_PATH, ENTRIES_PATH, HEAD_PATH, NOTES_PATH, Page, Post, REWRITE_PATH, RewriteBody};
use crate::Ledger;

/// Every request is answered within this.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);
/// Room for a full entry in base64.
const BODY_BYTES_MAX: usize = 2 * ENTRY_BYTES_MAX;
/// The public's requests reach the replica this many at a time, so that they cannot starve its log.
const PUBLIC_REQUESTS_MAX: usize = 8;

struct Server {
    ledger: Handle<Ledger>,
    token_hashes: watch::Receiver<Vec<Hash>>,
    operator_hashes: watch::Receiver<Vec<Hash>>,
    public_permits: Arc<Semaphore>,
}

type Shared = State<Arc<Server>>;
type Handled = Result<HttpResponse, Failure>;

/// The public API of one replica. Whoever shows a token whose BLAKE3 is among the `token_hashes` speaks as the venue, and
/// among the `operator_hashes` as an archive.
pub fn router(
    ledger: Handle<Ledger>,
    token_hashes: watch::Receiver<Vec<Hash>>,
    operator_hashes: watch::Receiver<Vec<Hash>>,
) -> Router {
    let public_permits = Arc::new(Semaphore::new(PUBLIC_REQUESTS_MAX));
    Router::new()
        .route(HEAD_PATH, get(head))
        .route(ENTRIES_PATH, get(entries))
        .route(NOTES_PATH, get(notes).post(post_note))
        .route(APPEND_PATH, post(append))
        .route(REWRITE_PATH, post(rewrite))
        .layer(DefaultBodyLimit::max(BODY_BYTES_MAX))
        .with_state(Arc::new(Server { ledger, token_hashes, operator_hashes, public_permits }))
}

/// Whether a request shows a bearer token that has one of these BLAKE3 hashes, which compare in constant time.
pub fn shows_token(headers: &HeaderMap, hashes: &[Hash]) -> bool {
    let token = headers.get(AUTHORIZATION).and_then(|value| value.as_bytes().strip_prefix(b"Bearer "));
    token.map(blake3::hash).is_some_and(|shown| hashes.iter().any(|hash| shown == *hash))
}

async fn head(server: Shared) -> Handled {
    server.serve(Author::Public, Request::Head).await
}

async fn entries(server: Shared, page: Result<Query<Page>, QueryRejection>) -> Handled {
    let Page { from, limit, pending } = page?.0;
    server.serve(Author::Public, Request::Entries { from: Height(from), limit, pending }).await
}

async fn notes(server: Shared, page: Result<Query<Page>, QueryRejection>) -> Handled {
    let Page { from, limit, .. } = page?.0;
    server.serve(Author::Public, Request::Notes { from, limit }).await
}

async fn post_note(server: Shared, headers: HeaderMap, note: Result<Json<Post>, JsonRejection>) -> Handled {
    let Post { body, stamp } = note?.0;
    server.serve(server.author(&headers), Request::Post { body, stamp }).await
}

async fn append(server: Shared, headers: HeaderMap, append: Result<Json<Append>, JsonRejection>) -> Handled {
    server.serve(server.author(&headers), Request::Append(append?.0)).await
}

async fn rewrite(
    server: Shared,
    headers: HeaderMap,
    body: Result<Json<RewriteBody>, JsonRejection>,
) -> Handled {
    let RewriteBody { rewrite, rewrites } = body?.0;
    let request =
        rewrites.map_or(Request::Rewrite(rewrite), |rewrites| Request::RewriteOnce { rewrite, rewrites });
    server.serve(server.author(&headers), request).await
}

impl Server {
    fn author(&self, headers: &HeaderMap) -> Author {
        if shows_token(headers, &self.operator_hashes.borrow()) {
            return Author::Archive;
        }
        if shows_token(headers, &self.token_hashes.borrow()) { Author::Venue } else { Author::Public }
    }

    async fn serve(&self, author: Author, request: Request) -> Handled {
        let response = tokio::time::timeout(REQUEST_TIMEOUT, self.ask(author, request)).await.ok().flatten();
        let response = response.ok_or_else(|| Failure {
            status: StatusCode::SERVICE_UNAVAILABLE,
            code: "unavailable",
            message:
                "the ledger's leader did not answer, and a write may or may not have happened: read the head"
                    .into(),
        })?;
        let error =
            if let Reply::Rejected(rejection) = response.reply { Some(rejection.into()) } else { None };
        Ok(Body { response: Some(response), error }.into_response())
    }

    async fn ask(&self, author: Author, request: Request) -> Option<Response> {
        let permit = if author == Author::Public {
            self.public_permits.clone().acquire_owned().await.ok()
        } else {
            None
        };
        let (sender, response) = oneshot::channel();
        // The permit goes with the work, which goes on even if the request is given up.
        let answer = move |response| drop((sender.send(response), permit));
        self.ledger.cast(move |ledger, io| ledger.ask(author, request, answer, io)).ok()?;
        response.await.ok()
    }
}

/// A rejection has both parts, so that the caller sees the head that it was judged by.
#[derive(Serialize)]
struct Body {
    #[serde(flatten)]
    response: Option<Response>,
    #[serde(skip_serializing_if = "Option::is_none")]
    error: Option<Failure>,
}

#[derive(Serialize)]
struct Failure {
    #[serde(skip)]
    status: StatusCode,
    code: &'static str,
    message: String,
}

impl IntoResponse for Body {
    fn into_response(self) -> HttpResponse {
        (self.error.as_ref().map_or(StatusCode::OK, |error| error.status), Json(self)).into_response()
    }
}

impl IntoResponse for Failure {
    fn into_response(self) -> HttpResponse {
        Body { response: None, error: Some(self) }.into_response()
    }
}

impl From<Rejection> for Failure {
    fn from(rejection: Rejection) -> Self {
        let (status, code) = match rejection {
            Rejection::Forbidden => (StatusCode::FORBIDDEN, "forbidden"),
            Rejection::TooLarge => (StatusCode::PAYLOAD_TOO_LARGE, "too_large"),
            Rejection::Stale => (StatusCode::CONFLICT, "stale"),
            Rejection::QueueFull => (StatusCode::TOO_MANY_REQUESTS, "queue_full"),
            Rejection::BadDepth => (StatusCode::BAD_REQUEST, "bad_depth"),
            Rejection::NeedsWork(_) => (StatusCode::TOO_MANY_REQUESTS, "needs_work"),
        };
        Self { status, code, message: rejection.to_string() }
    }
}

impl From<JsonRejection> for Failure {
    fn from(rejection: JsonRejection) -> Self {
        if rejection.status() == StatusCode::PAYLOAD_TOO_LARGE {
            return Rejection::TooLarge.into();
        }
        Self { status: StatusCode::BAD_REQUEST, code: "malformed", message: rejection.body_text() }
    }
}

impl From<QueryRejection> for Failure {
    fn from(rejection: QueryRejection) -> Self {
        Self { status: StatusCode::BAD_REQUEST, code: "malformed", message: rejection.body_text() }
    }
}
