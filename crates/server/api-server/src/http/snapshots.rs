//! Serves the store's snapshots to anyone who wants to audit a batch.
//!
//! They hold only the state. One after a batch that is published tells nothing that the base ledger does not, and so
//! needs no key.

use std::{io, sync::Arc, time::Instant};

use axum::{Extension, Json, Router, extract::State, routing::get};
use bytes::Bytes;
use keelhaul_protocol::{
    api::{Code, Failure},
    settlement::BatchNumber,
};
use keelhaul_snapshot::{Manifest, SnapshotSource};
use keelhaul_store::SharedStore;
use serde::Deserialize;
use tokio::task::spawn_blocking;
use utoipa::IntoParams;

use super::{
    downloads::{Downloader, Downloads},
    input::{Name, Parameters},
};
use crate::{caller::Caller, deadline::Deadline, error_response::ErrorResponse};

#[derive(Clone)]
pub struct Snapshots {
    downloads: Downloads,
    store: SharedStore,
}

pub fn routes(downloads: Downloads, store: SharedStore) -> Router {
    Router::new()
        .route("/v1/snapshots", get(manifest))
        .route("/v1/snapshots/{batch}/{hash}", get(part))
        .with_state(Snapshots { downloads, store })
}

impl Snapshots {
    /// Finds the newest snapshot up to a batch that the caller may have, and has `read` make an answer of it on another thread.
    async fn with_newest<T: Send + 'static>(
        &self,
        downloader: &Downloader,
        through: BatchNumber,
        read: impl FnOnce(&SharedStore, Option<Manifest>) -> io::Result<T> + Send + 'static,
    ) -> Result<T, Failure> {
        let (store, deadline) = (self.store.clone(), Deadline::of_read(Instant::now()));
        let turn = downloader.turn().await?;
        let settled = downloader.settled().await?;
        let (reach, rooted) = (downloader.reach(&settled), turn.overview().await?.rooted);
        // The turn goes with the work, which goes on even if the request is given up.
        let work = spawn_blocking(move || {
            let _turn = turn;
            let mut found = store.newest_through(through.min(rooted))?;
            while let Some(early) = found.take_if(|manifest| manifest.header.last > reach) {
                found = store.newest_through(BatchNumber(early.batch().0.saturating_sub(1)))?;
            }
            let last = found.as_ref().map(|manifest| manifest.header.last).unwrap_or_default();
            read(&store, found).map(|done| (last, done))
        });
        match deadline.keep(async { Ok(work.await) }).await {
            Ok(Ok(Ok((last, done)))) => downloader.ensure_may_have(last, &settled).await.map(|()| done),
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

/// The manifest of the newest snapshot whose batch is published, or `null`. For an auditor's key it need only be anchored.
#[utoipa::path(get, path = "/v1/snapshots", params(Through), security((), ("key" = [])),
    responses((status = OK, body = Option<Object>)))]
async fn manifest(
    State(snapshots): State<Snapshots>,
    caller: Option<Extension<Arc<Caller>>>,
    Parameters(Through { through }): Parameters<Through>,
) -> Result<Json<Option<Manifest>>, ErrorResponse> {
    let through = BatchNumber(through.unwrap_or(u64::MAX));
    let downloader = snapshots.downloads.clone().by(caller);
    let manifest =
        downloader.vouched(|| snapshots.with_newest(&downloader, through, |_, found| Ok(found))).await?;
    Ok(Json(manifest))
}

/// One part of a snapshot's state.
#[utoipa::path(get, path = "/v1/snapshots/{batch}/{hash}", params(("batch" = u64, Path), ("hash" = String, Path)),
    security((), ("key" = [])), responses((status = OK, content_type = "application/octet-stream")))]
async fn part(
    State(snapshots): State<Snapshots>,
    caller: Option<Extension<Arc<Caller>>>,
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
    let downloader = snapshots.downloads.clone().by(caller);
    let find = || async {
        let bytes = snapshots.with_newest(&downloader, batch, read.clone()).await?;
        bytes.ok_or_else(|| Code::NotFound.because("no published snapshot has that part"))
    };
    Ok(downloader.vouched(find).await?)
}
