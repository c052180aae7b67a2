//! A mirror's HTTP API. docs/auditors/mirrors.md lists its routes.

use std::{io, sync::Arc, time::Duration};

use axum::{
    Extension, Json, Router,
    body::Body,
    extract::{
        Path, Query, State,
        rejection::{PathRejection, QueryRejection},
    },
    http::{
        HeaderMap, StatusCode,
        header::{AUTHORIZATION, CONTENT_LENGTH, CONTENT_TYPE},
    },
    response::{IntoResponse, Response},
    routing::get,
};
use futures_util::stream;
use hex::FromHex;
use keelhaul_http_server::{Connection, Owner};
use keelhaul_ledger_format::PublicKey;
use keelhaul_protocol::{
    Hash,
    api::{Code, Failure},
    keys::KeyProof,
    mirror::Publish,
    settlement::BatchNumber,
};
use keelhaul_runtime::Handle;
use serde::{Deserialize, Serialize};
use tokio::{
    sync::{Semaphore, watch},
    task::spawn_blocking,
    time::timeout,
};

use crate::{
    Mirror,
    pieces::{Form, Pieces},
};

/// Gives a [`Holding`].
pub const HOLDING_PATH: &str = "/v1/mirror";
/// With a batch's number after it, gives the bytes of its [`BodyFile`](crate::BodyFile), for a recovery.
pub const FILES_PATH: &str = "/v1/body-files";
/// Each holds a thread, and a body in memory.
const READS_MAX: usize = 4;
const ANSWER_TIMEOUT: Duration = Duration::from_secs(4);

/// What a mirror says of itself to anybody.
#[derive(Debug, Serialize, Deserialize)]
pub struct Holding {
    /// The key that it signs with.
    pub key: PublicKey,
    /// It has every body up to this batch's.
    pub held: BatchNumber,
}

struct Server {
    mirror: Handle<Mirror>,
    is_public: bool,
    operator_hashes: watch::Receiver<Vec<Hash>>,
    reads: Arc<Semaphore>,
}

/// Bodies are public only where the base ledger would have shown them. Otherwise they need an auditor's key, or a token
/// whose BLAKE3 is among the `operator_hashes`.
pub fn router(
    mirror: Handle<Mirror>,
    publish: Publish,
    operator_hashes: watch::Receiver<Vec<Hash>>,
) -> Router {
    let (is_public, reads) = (publish == Publish::Overflow, Arc::new(Semaphore::new(READS_MAX)));
    let serve = |form: Form| {
        get(
            async move |server: State<Arc<Server>>,
                        connection: Extension<Connection>,
                        headers: HeaderMap,
                        batch,
                        query| {
                let answer =
                    timeout(ANSWER_TIMEOUT, server.serve(&connection, &headers, batch, query, form)).await;
                answer
                    .unwrap_or_else(|_| Err(Code::Overloaded.because("too many bodies are being read")))
                    .map_err(Refusal)
            },
        )
    };
    Router::new()
        .route(HOLDING_PATH, get(holding))
        .route("/v1/bodies/{batch}", serve(Form::Body))
        .route(&format!("{FILES_PATH}/{{batch}}"), serve(Form::File))
        .with_state(Arc::new(Server { mirror, is_public, operator_hashes, reads }))
}

async fn holding(server: State<Arc<Server>>) -> Result<Json<Holding>, Refusal> {
    let holding =
        server.mirror.call(|mirror, _| Holding { key: mirror.public_key(), held: mirror.storage.held() });
    holding.await.map(Json).map_err(|error| Refusal(unavailable(error)))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Wanted {
    /// The `transactions_hash` in the reader's header.
    hash: Option<String>,
}

impl Server {
    async fn serve(
        &self,
        connection: &Connection,
        headers: &HeaderMap,
        batch: Result<Path<u64>, PathRejection>,
        query: Result<Query<Wanted>, QueryRejection>,
        form: Form,
    ) -> Result<Response, Failure> {
        match self.admit(headers).await {
            // Strangers share a small budget at the port, and must not be able to crowd auditors out.
            Ok(()) => _ = connection.identify(Owner::Broker(0)),
            Err(_) if self.is_public && self.is_venue_public().await? => {}
            Err(refusal) => return Err(refusal),
        }
        let batch = BatchNumber(batch.map_err(|error| Code::Malformed.because(error.body_text()))?.0);
        let hash =
            query.map_err(|error| Code::Malformed.because(error.body_text()))?.0.hash.map(Hash::from_hex);
        let hash =
            hash.transpose().map_err(|_| Code::Malformed.because("`hash` must be 64 hexadecimal digits"))?;
        let found = self.read(batch, hash, form).await.map_err(unavailable)?;
        let pieces = found.ok_or_else(|| {
            Code::NotFound.because(format_args!("this mirror lacks that body of batch {}", batch.0))
        })?;
        let length = [(CONTENT_LENGTH, pieces.bytes_left)];
        let pieces = stream::try_unfold((pieces, self.reads.clone()), async |(mut pieces, reads)| {
            if pieces.bytes_left == 0 {
                return io::Result::Ok(None);
            }
            let permit = reads.clone().acquire_owned().await;
            spawn_blocking(move || {
                let _permit = permit;
                Ok(Some((pieces.read_piece()?, (pieces, reads))))
            })
            .await?
        });
        Ok((length, [(CONTENT_TYPE, "application/octet-stream")], Body::from_stream(pieces)).into_response())
    }

    async fn is_venue_public(&self) -> Result<bool, Failure> {
        self.mirror.call(|mirror, _| mirror.openness.is_venue_public()).await.map_err(unavailable)
    }

    async fn admit(&self, headers: &HeaderMap) -> Result<(), Failure> {
        let token = headers.get(AUTHORIZATION).and_then(|value| value.to_str().ok()?.strip_prefix("Bearer "));
        let shown = token.map(|token| blake3::hash(token.as_bytes()));
        if shown.is_some_and(|shown| self.operator_hashes.borrow().iter().any(|hash| shown == *hash)) {
            return Ok(());
        }
        let key = token.map(KeyProof::of);
        self.mirror.call(move |mirror, io| mirror.auditors.admit(key, io)).await.map_err(unavailable)?
    }

    async fn read(&self, batch: BatchNumber, hash: Option<Hash>, form: Form) -> io::Result<Option<Pieces>> {
        let permit = self.reads.clone().acquire_owned().await;
        let found =
            self.mirror.call(move |mirror, _| (mirror.storage.header(batch), mirror.storage.disk.share()));
        let (header, disk) = found.await.map_err(io::Error::other)?;
        let own_hash = header?.map(|header| header.transactions_hash);
        let Some(hash) = hash.or(own_hash) else { return Ok(None) };
        // The permit goes with the work, which goes on even if the request is given up.
        let answer = spawn_blocking(move || {
            let _permit = permit;
            Pieces::open(disk, batch, &hash, form)
        });
        let answer = answer.await??;
        if answer.is_none() && own_hash == Some(hash) {
            self.mirror
                .call(move |mirror, _| mirror.lose_body(batch, &hash))
                .await
                .map_err(io::Error::other)??;
        }
        Ok(answer)
    }
}

/// The cause may name a path, which is not for strangers.
fn unavailable(error: impl std::fmt::Display) -> Failure {
    keelhaul_protocol::timing::log_limited!(warn, %error, "cannot answer a request");
    Code::Unavailable.because("this mirror is busy, or cannot read its disk")
}

struct Refusal(Failure);

impl IntoResponse for Refusal {
    fn into_response(self) -> Response {
        let Failure { code, message, .. } = self.0;
        let status = StatusCode::from_u16(code.http_status()).expect("every code has a valid status");
        (status, Json(serde_json::json!({"error": {"code": code, "message": message}}))).into_response()
    }
}
