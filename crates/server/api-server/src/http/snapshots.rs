//! Serves the store's snapshots to anyone who wants to audit a batch.
//!
//! These routes need no key, because they tell nothing that the base ledger does not: they serve only the state,
//! and only after a batch that is published. So that strangers cannot crowd out brokers, all of them together get
//! a few downloads at a time.

use std::{
    io,
    sync::Arc,
    time::{Duration, Instant},
};

use axum::{Json, Router, extract::State, routing::get};
use bytes::Bytes;
use keelhaul_protocol::{
    api::{Code, Failure},
    settlement::BatchNumber,
};
use keelhaul_snapshot::{Manifest, SnapshotSource};
use keelhaul_store::SharedStore;
use serde::Deserialize;
use tokio::{sync::Semaphore, task::spawn_blocking, time::timeout};
use utoipa::IntoParams;

use super::input::{Name, Parameters};
use crate::{deadline::Deadline, error_response::ErrorResponse, service::Service};

/// Each holds a thread while it reads the store. An answer that waits to be sent holds none, or a stranger could keep
/// them all by not reading. The port's budget for strangers bounds those answers.
const DOWNLOADS_MAX: usize = 4;
/// A request that finds all of those taken waits this long.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub struct Snapshots {
    service: Service,
    store: SharedStore,
    downloads: Arc<Semaphore>,
}

pub fn routes(service: Service, store: SharedStore) -> Router {
    Router::new()
        .route("/v1/snapshots", get(manifest))
        .route("/v1/snapshots/{batch}/{hash}", get(part))
        .with_state(Snapshots { service, store, downloads: Arc::new(Semaphore::new(DOWNLOADS_MAX)) })
}

impl Snapshots {
    /// Finds the newest public snapshot up to a batch, and has `read` make an answer of it on another thread.
    async fn with_newest<T: Send + 'static>(
        &self,
        through: BatchNumber,
        read: impl FnOnce(&SharedStore, Option<Manifest>) -> io::Result<T> + Send + 'static,
    ) -> Result<T, Failure> {
        let (store, deadline) = (self.store.clone(), Deadline::of_read(Instant::now()));
        let Ok(Ok(permit)) = timeout(QUEUE_TIMEOUT, self.downloads.clone().acquire_owned()).await else {
            return Err(Code::Overloaded.because("too many snapshots are being downloaded"));
        };
        let overview = self.service.overview().await?;
        let settled = overview.settled.ok_or_else(|| {
            Code::Unavailable.because("this gateway has not yet heard which batches are on the base ledger")
        })?;
        // The permit goes with the work, which goes on even if the request is given up.
        let work = spawn_blocking(move || {
            let _permit = permit;
            let mut found = store.newest_through(through.min(overview.rooted))?;
            while let Some(early) = found.take_if(|manifest| manifest.header.last > settled.published()) {
                found = store.newest_through(BatchNumber(early.batch().0.saturating_sub(1)))?;
            }
            read(&store, found)
        });
        match deadline.keep(async { Ok(work.await) }).await {
            Ok(Ok(Ok(done))) => Ok(done),
            // The store's own error may name its place, which is not for strangers.
            _ => Err(Code::Unavailable.because("the store gave no readable snapshot in time")),
        }
    }
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct Through {
    /// The latest batch after which the snapshot may have been taken.
    through: Option<u64>,
}

/// The manifest of the newest snapshot whose batch is published, or `null`.
#[utoipa::path(get, path = "/v1/snapshots", params(Through), security(()),
    responses((status = OK, body = Option<Object>)))]
async fn manifest(
    State(snapshots): State<Snapshots>,
    Parameters(Through { through }): Parameters<Through>,
) -> Result<Json<Option<Manifest>>, ErrorResponse> {
    let through = BatchNumber(through.unwrap_or(u64::MAX));
    let manifest = snapshots.with_newest(through, |_, found| Ok(found)).await?;
    Ok(Json(manifest))
}

/// One part of a snapshot's state.
#[utoipa::path(get, path = "/v1/snapshots/{batch}/{hash}", params(("batch" = u64, Path), ("hash" = String, Path)),
    security(()), responses((status = OK, content_type = "application/octet-stream")))]
async fn part(
    State(snapshots): State<Snapshots>,
    Name((batch, hash)): Name<(u64, String)>,
) -> Result<Bytes, ErrorResponse> {
    let batch = BatchNumber(batch);
    let read = move |store: &SharedStore, found: Option<Manifest>| {
        let parts =
            found.filter(|manifest| manifest.batch() == batch).map_or(Vec::new(), |manifest| manifest.state);
        parts
            .iter()
            .find(|part| hex::encode(part.hash) == hash)
            .map(|part| store.part(batch, part))
            .transpose()
    };
    let bytes = snapshots.with_newest(batch, read).await?;
    Ok(bytes.ok_or_else(|| Code::NotFound.because("no published snapshot has that part"))?)
}
