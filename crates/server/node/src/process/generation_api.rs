//! `POST /generation`, by which `keelhaul recover` finds a sequencer or an archive that lives without its store, and stops it.
//!
//! The body is an [`Order`], or `null`, and the answer is the node's [`Life`]. An order is proven with the store's
//! key, as the marks in the store are, since it says what they would. A ledger answers too, and takes no orders.
//!
//! With `PUT /generation` and the operator's token, a recovery claims its number at a ledger, which gives each out once.

use std::{io, sync::Arc};

use axum::{
    Json, Router,
    http::{HeaderMap, StatusCode},
    routing::post,
};
use keelhaul_base_ledger::http::shows_token;
use keelhaul_protocol::{Hash, Node};
use keelhaul_recovery::Leaseholder;
use keelhaul_runtime::Handle;
use keelhaul_store::{Proof, VenueStore};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use super::{data_dir::Generations, letterbox::Letterbox};

pub const PATH: &str = "/generation";
const PROOF_NAME: &str = "an order to give way";

/// Has every earlier generation stop for good.
#[derive(Serialize, Deserialize)]
pub struct Order {
    pub(super) generation: u32,
    proof: Proof,
}

impl Order {
    pub fn new(store: &VenueStore, generation: u32) -> Self {
        Self { generation, proof: store.prove(PROOF_NAME, &generation.to_le_bytes()) }
    }

    pub(super) fn verify(&self, store: &VenueStore) -> io::Result<()> {
        store.verify(PROOF_NAME, &self.generation.to_le_bytes(), &self.proof)
    }
}

/// Whose a node is, and whether it has stopped for good. None of it is a secret.
#[derive(Serialize, Deserialize)]
pub struct Life {
    pub venue: String,
    pub generation: u32,
    pub has_stopped: bool,
}

pub fn routes<N: Node + 'static>(
    handle: Handle<Leaseholder<N>>,
    venue: String,
    store: VenueStore,
    letterbox: Arc<Letterbox>,
) -> Router {
    let handler = async move |Json(order): Json<Option<Order>>| {
        order.iter().try_for_each(|order| order.verify(&store)).map_err(|_| StatusCode::UNAUTHORIZED)?;
        let saved = order.iter().try_for_each(|order| letterbox.take(order));
        let has_stopped = handle.call(|host, _| {
            host.read_orders();
            host.successor().is_some()
        });
        let has_stopped =
            has_stopped.await.ok().filter(|_| saved.is_ok()).ok_or(StatusCode::SERVICE_UNAVAILABLE)?;
        Ok::<_, StatusCode>(Json(Life { venue, generation: store.generation(), has_stopped }))
    };
    Router::new().route(PATH, post(handler))
}

pub fn ledger_routes(
    venue: String,
    generations: Generations,
    token_hashes: watch::Receiver<Vec<Hash>>,
) -> Router {
    let status = |error: io::Error| match error.kind() {
        io::ErrorKind::AlreadyExists => StatusCode::CONFLICT,
        _ => StatusCode::SERVICE_UNAVAILABLE,
    };
    let known = generations.clone();
    let tell = async move |_: Json<Option<Order>>| {
        known.latest().map(|generation| Json(Life { venue, generation, has_stopped: false })).map_err(status)
    };
    // That a number is taken is no secret, and a plan that is too old for the token needs to hear it most.
    let give = async move |headers: HeaderMap, Json(generation): Json<u32>| {
        if generation <= generations.latest().map_err(status)? {
            return Err(StatusCode::CONFLICT);
        } else if !shows_token(&headers, &token_hashes.borrow()) {
            return Err(StatusCode::UNAUTHORIZED);
        }
        generations.add(generation).map_err(status)
    };
    Router::new().route(PATH, post(tell).put(give))
}
