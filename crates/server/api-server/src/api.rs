//! What every call passes on its way to a transport: whose key it shows, whether it has waited too long already,
//! whether that broker has too many calls open, and the deadline that ends it within 5 s.

use std::{
    sync::{Arc, Mutex},
    time::Instant,
};

use axum::{
    Router,
    body::{Body, HttpBody},
    http::{HeaderMap, HeaderName, Method, Request, header::AUTHORIZATION},
    response::{IntoResponse, Response},
};
use futures_util::{FutureExt, future::BoxFuture};
use hyper::body::Incoming;
use keelhaul_api_types::status_of;
use keelhaul_clearing::BrokerId;
use keelhaul_gateway::Gateway;
use keelhaul_http_server::{
    Connection, Owner, Routes, Share, Stopping, Unsent, is_shed, lock, waiting_since,
};
use keelhaul_protocol::{
    Fatal,
    api::{Code, Failure, GENERATION_HEADER},
    keys::{KeyGrant, KeyProof},
    recoveries::Recoveries,
};
use keelhaul_runtime::Runtime;
use keelhaul_store::SharedStore;
use tokio::sync::{mpsc, oneshot};
use tower_service::Service as _;

use crate::{
    GatewayNode,
    body::discard,
    caller::{Caller, Form},
    console,
    deadline::Deadline,
    error_response::ErrorResponse,
    follower,
    gateway_node::Ticket,
    grpc, grpc_health, http, key_check,
    pulse::Pulse,
    service::Service,
    venue_time,
};

/// What a call's task and stream take, besides its body.
const CALL_BYTES: usize = 8 << 10;
const GENERATION: HeaderName = HeaderName::from_static(GENERATION_HEADER);

/// Everything that a gateway serves.
pub struct Api {
    service: Service,
    pulse: Arc<Pulse>,
    /// All but the calls of gRPC that need a key.
    router: Router,
    gateway: Mutex<Option<BoxFuture<'static, ()>>>,
}

/// Which of its broker's shares a call takes.
fn share_of(path: &str) -> fn(Owner) -> Share {
    let mut parts = path.split('/').skip(2);
    match [(); 3].map(|()| parts.next().unwrap_or_default()) {
        ["feed" | "Feed", ..] => Share::Feeds,
        ["log" | "GetLog" | "GetStatement", ..] | ["accounts", _, "statement"] => Share::History,
        _ => Share::Calls,
    }
}

/// Whether a call is the venue's, and changes the keys or may bring a freeze. Such a one is not shed unread.
fn may_be_urgent(request: &Request<Incoming>, grant: KeyGrant) -> bool {
    let path = request.uri().path();
    let is_way = match path.strip_prefix(grpc::PREFIX) {
        Some(method) => matches!(method, "Submit" | "SubmitEach" | grpc::SESSION | "AddKey" | "RevokeKey"),
        None => {
            request.method() != Method::GET
                && (matches!(path, "/v1/transactions" | "/v1/submissions") || path.starts_with("/v1/keys"))
        }
    };
    is_way && grant.broker == BrokerId::VENUE && !grant.is_read_only
}

impl Api {
    /// It serves `more_routes` too, which need no key. The caller's runtime gets the work that all brokers share.
    /// The gateway runs once this is served, and `stopped` is told if it fails.
    pub fn new(
        gateway: Gateway<Ticket>,
        runtime: Runtime<GatewayNode>,
        stopped: oneshot::Sender<Result<(), Fatal>>,
        store: SharedStore,
        recoveries: Recoveries,
        stopping: Stopping,
        more_routes: Router,
    ) -> Self {
        let (calls, queue) = mpsc::unbounded_channel();
        let pulse = Arc::new(Pulse::default());
        let (node, keys) = GatewayNode::new(gateway, queue, pulse.clone());
        let service =
            Service::new(calls, keys, node.time.clone(), node.key_check.clone(), recoveries, stopping);
        tokio::spawn(key_check::run(service.clone()));
        tokio::spawn(follower::run(service.clone()));
        tokio::spawn(venue_time::stamp_log(service.clone()));
        let router = http::routes(service.clone())
            .merge(http::snapshots::routes(service.clone(), store))
            .merge(grpc::reflection())
            .merge(grpc_health::routes(service.clone()))
            .merge(console::routes())
            .merge(more_routes);
        let gateway = node.run(runtime).map(|ending| drop(stopped.send(ending))).boxed();
        Self { service, pulse, router: router.with_state(()), gateway: Some(gateway).into() }
    }

    async fn identify(
        &self,
        request: &Request<Incoming>,
        connection: &Connection,
        form: Form,
        deadline: Deadline,
    ) -> Result<Caller, Failure> {
        let text = bearer(request.headers())
            .ok_or_else(|| Code::Unauthenticated.because("send `Authorization: Bearer KEY`"))?;
        self.service.await_keys().await;
        self.service.ensure_running()?;
        let (key, path) = (KeyProof::of(text), request.uri().path());
        let to_renew = path == "/v1/keys/renew" || path.strip_prefix(grpc::PREFIX) == Some("RenewKey");
        let grant = match self.service.admit_at_once(text, &key, to_renew && request.method() == Method::POST)
        {
            Some(verdict) => verdict,
            None => self.service.admit_when_sure(&key).boxed().await,
        }?;
        connection.identify(grant.broker.0, share_of(path));
        let has_passed = deadline.has_passed();
        let shed = match (is_shed() || has_passed).then(|| self.pulse.refusal(Instant::now())) {
            Some(refusal) if has_passed || !may_be_urgent(request, grant) => return Err(refusal),
            shed => shed,
        };
        let quota = self.service.quota_of_key(grant);
        let (service, connection, memory) = (
            self.service.clone(),
            connection.clone(),
            quota.memory.reserve_with(CALL_BYTES, may_be_urgent(request, grant))?,
        );
        let generation = request.headers().get(GENERATION);
        let generation = generation.map(|name| String::from_utf8_lossy(name.as_bytes()).into_owned());
        Ok(Caller {
            service,
            connection,
            broker: grant.broker,
            key,
            grant,
            form,
            quota,
            memory,
            shed,
            generation,
            arrived_at: deadline.arrived_at,
        })
    }

    async fn call(
        &self,
        mut request: Request<Incoming>,
        connection: &Connection,
        form: Form,
        deadline: Deadline,
    ) -> Result<(Response, Unsent), Failure> {
        let caller = match self.identify(&request, connection, form, deadline).await {
            Ok(caller) => Arc::new(caller),
            Err(failure) if form == Form::Typed => return Err(failure),
            Err(failure) => {
                discard(request.body_mut()).await;
                return Err(failure);
            }
        };
        let response = if form == Form::Typed {
            grpc::call(&caller, request, &self.pulse).await?
        } else {
            request.extensions_mut().insert(caller.clone());
            let Ok(response) = self.router.clone().call(request.map(Body::new)).await;
            response
        };
        caller.memory.cover(response.body().size_hint().lower() as usize);
        caller.begin_answer();
        Ok((response, Some(caller)))
    }

    fn name_generation(&self, (mut response, unsent): (Response, Unsent)) -> (Response, Unsent) {
        response.headers_mut().insert(GENERATION, self.service.generation().header.clone());
        (response, unsent)
    }
}

impl Routes for Api {
    const FAREWELL: &'static str = r#"{"error":{"code":"overloaded","message":"this gateway has closed the connection, and took nothing more"}}"#;

    async fn answer(&self, request: Request<Incoming>, connection: &Connection) -> (Response, Unsent) {
        let path = request.uri().path();
        let (form, writes) = if let Some(method) = path.strip_prefix(grpc::PREFIX) {
            (
                Form::Typed,
                matches!(
                    method,
                    "Submit"
                        | "SubmitEach"
                        | "RecordFileRun"
                        | "AddKey"
                        | "RevokeKey"
                        | "RenewKey"
                        | "ApproveKeys"
                ),
            )
        } else if path.starts_with("/v1/") && !path.starts_with("/v1/snapshots") {
            (Form::Json, request.method() != Method::GET && path != "/v1/query")
        } else {
            return self.name_generation(self.router.answer(request, connection).boxed().await);
        };
        let deadline = if writes { Deadline::of_write } else { Deadline::of_read }(waiting_since());
        self.name_generation(match deadline.keep(self.call(request, connection, form, deadline)).await {
            Ok(answer) => answer,
            Err(failure) if form == Form::Typed => (status_of(failure).into_http(), None),
            Err(failure) => (ErrorResponse(failure).into_response(), None),
        })
    }

    fn is_stream(&self, request: &Request<Incoming>) -> bool {
        request.uri().path().strip_prefix(grpc::PREFIX) == Some(grpc::SESSION)
    }

    fn between_turns(&self) -> impl Future<Output = ()> + Send {
        lock(&self.gateway).take().expect("it is served only once")
    }
}

pub fn bearer(headers: &HeaderMap) -> Option<&str> {
    let (scheme, key) = headers.get(AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then_some(key.trim())
}

#[cfg(test)]
mod late_session;
#[cfg(test)]
mod pipelining;
#[cfg(test)]
mod rig;
#[cfg(test)]
mod unknown_keys;
#[cfg(test)]
mod urgent;

#[cfg(test)]
mod tests {
    use super::{Share, share_of};

    #[test]
    fn only_feeds_statements_and_pages_of_the_log_take_other_shares() {
        let grpc = |method| format!("/keelhaul.v1.Keelhaul/{method}");
        for (share, paths, methods) in [
            (Share::Feeds(1), &["/v1/feed"][..], &["Feed"][..]),
            (Share::History(1), &["/v1/log", "/v1/accounts/7/statement"], &["GetLog", "GetStatement"]),
            (
                Share::Calls(1),
                &["/v1/transactions", "/v1/query", "/v1/streams/feed"],
                &["Submit", "Query", "Session"],
            ),
        ] {
            for path in paths.iter().map(|&path| path.to_owned()).chain(methods.iter().map(grpc)) {
                assert_eq!(share_of(&path)(1), share, "{path}");
            }
        }
    }
}
