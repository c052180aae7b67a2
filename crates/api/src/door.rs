//! What every call passes before its body is read: whose it is, whether that broker has too many open, and
//! the clock that ends it within 5 s.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex},
    time::Duration,
};

use axum::{
    body::{BodyDataStream, HttpBody},
    extract::{Request, State},
    http::header::AUTHORIZATION,
    middleware::Next,
    response::{IntoResponse, Response},
};
use futures_util::StreamExt;
use keelhaul_clearing::BrokerId;
use keelhaul_gateway::key_hash;
use keelhaul_protocol::{
    Hash,
    api::{Code, Failure},
};
use keelhaul_rpc::{MESSAGE_BYTES_MAX, status_of};
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::timeout,
};

use crate::{http::Refusal, service::Service};

const ANSWER_TIME_MAX: Duration = Duration::from_millis(4_800);
/// What one broker's open calls may hold of this gateway's memory.
const BROKER_BYTES_MAX: usize = 256 << 20;
/// A call counts as its body and this much more, so a broker can have 4,096 open,
const CALL_BYTES: usize = 64 << 10;
/// or 128 sessions.
const SESSION_BYTES: usize = 2 << 20;
/// A client that is still sending would miss an early answer, so its body is read away for this long.
const DISCARD_TIME_MAX: Duration = Duration::from_secs(2);

/// Who is calling. While a copy of this lives, the call counts against that broker.
#[derive(Clone)]
pub struct Caller {
    pub broker: BrokerId,
    pub key: Hash,
    _room: Arc<OwnedSemaphorePermit>,
}

#[derive(Clone)]
pub struct Door {
    service: Service,
    rooms: Arc<Mutex<BTreeMap<BrokerId, Arc<Semaphore>>>>,
}

impl Door {
    pub fn new(service: Service) -> Self {
        Self { service, rooms: Arc::default() }
    }

    async fn identify(&self, key: Option<Hash>, body_bytes: usize) -> Result<Caller, Failure> {
        let key = key.ok_or_else(|| Code::Unauthenticated.because("send `Authorization: Bearer KEY`"))?;
        self.service.await_keys().await;
        let broker = self.service.authenticate(&key)?;
        if body_bytes > MESSAGE_BYTES_MAX {
            return Err(body_too_large());
        }
        let mut rooms = self.rooms.lock().expect("nothing panics under this lock");
        let room = rooms.entry(broker).or_insert_with(|| Arc::new(Semaphore::new(BROKER_BYTES_MAX))).clone();
        let room = room.try_acquire_many_owned((CALL_BYTES + body_bytes) as u32);
        let room = room.map_err(|_| Code::Overloaded.because("this broker has too many calls open"))?;
        Ok(Caller { broker, key, _room: Arc::new(room) })
    }
}

pub async fn admit(State(door): State<Door>, mut request: Request, next: Next) -> Response {
    let path = request.uri().path();
    let is_grpc = !path.starts_with("/v1/");
    let writes = ["/transactions", "/Submit", "/AddKey", "/RevokeKey"].iter().any(|end| path.ends_with(end));
    let stated_bytes = request.body().size_hint().lower() as usize;
    let body_bytes = if path.ends_with("/Session") { SESSION_BYTES } else { stated_bytes };
    let key = bearer(&request).map(key_hash);
    let answer = async {
        match door.identify(key, body_bytes).await {
            Ok(caller) => {
                request.extensions_mut().insert(caller.clone());
                Ok(next.run(request).await)
            }
            Err(failure) if is_grpc => Err(failure),
            Err(failure) => {
                discard(request.into_body().into_data_stream()).await;
                Err(failure)
            }
        }
    };
    let late = if writes { Code::OutcomeUnknown } else { Code::Unavailable };
    match timeout(ANSWER_TIME_MAX, answer).await.unwrap_or_else(|_| Err(late.because("no answer in time"))) {
        Ok(response) => response,
        Err(failure) if is_grpc => status_of(failure).into_http(),
        Err(failure) => Refusal(failure).into_response(),
    }
}

fn bearer(request: &Request) -> Option<&str> {
    let (scheme, key) = request.headers().get(AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then_some(key.trim())
}

pub fn body_too_large() -> Failure {
    Code::TooLarge.because("a body holds at most 32 MiB")
}

pub async fn discard(mut chunks: BodyDataStream) {
    _ = timeout(DISCARD_TIME_MAX, async { while let Some(Ok(_)) = chunks.next().await {} }).await;
}
