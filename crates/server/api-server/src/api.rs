//! What every call passes on its way to a transport: whose key it shows, whether it has waited too long already,
//! whether that broker has too many calls open, and the deadline that ends it within 5 s.

mod proxied;

use std::{
    pin::pin,
    sync::{Arc, Mutex},
};

use axum::{
    Router,
    body::{Body, HttpBody},
    http::{HeaderMap, HeaderName, Method, Request, header::AUTHORIZATION},
    response::{IntoResponse, Response},
};
use futures_util::{FutureExt, future::BoxFuture};
use keelhaul_api_types::status_of;
use keelhaul_clearing::BrokerId;
use keelhaul_gateway::Gateway;
use keelhaul_http_server::{Connection, Incoming, Owner, Routes, Stopping, Traffic, Unsent, lock};
use keelhaul_protocol::{
    Fatal,
    api::{ALLOW_STALE_HEADER, Code, Failure, GENERATION_HEADER, PROXIED_HEADER},
    keys::{Access, KeyGrant, KeyProof},
    recoveries::Recoveries,
};
use keelhaul_runtime::Runtime;
use keelhaul_store::SharedStore;
use tokio::sync::oneshot;
use tower_service::Service as _;

use crate::{
    GatewayNode,
    body::discard,
    caller::{Caller, Form},
    console,
    deadline::Deadline,
    error_response::ErrorResponse,
    follower, grpc, grpc_health,
    handlers::submit::{Acknowledgement, Submitted, encode_results, item_count},
    http::{
        self,
        downloads::{Downloads, is_download},
    },
    inbox::{Inbox, Ticket},
    key_check,
    service::Service,
    venue_time,
};

/// What a call's task and stream take, besides its body.
const CALL_BYTES: usize = 8 << 10;
const GENERATION: HeaderName = HeaderName::from_static(GENERATION_HEADER);

/// Everything that a gateway serves.
pub struct Api {
    service: Service,
    /// All but the calls of gRPC that need a key.
    router: Router,
    gateway: Mutex<Option<BoxFuture<'static, ()>>>,
}

fn traffic_of(path: &str) -> Traffic {
    let is_history = match path.strip_prefix(grpc::PREFIX) {
        Some(method) => {
            matches!(method, "Feed" | "GetLog" | "GetStatement" | "FindReference" | "GetInstructionHistory")
        }
        None => {
            matches!(path, "/v1/feed" | "/v1/feed/next" | "/v1/log")
                || path.starts_with("/v1/bodies/")
                || path.starts_with("/v1/references/")
                || path.starts_with("/v1/instructions/") && path.ends_with("/history")
                || path.starts_with("/v1/accounts/") && path.ends_with("/statement")
        }
    };
    if is_history { Traffic::History } else { Traffic::Calls }
}

/// The venue's read-only keys count as an ordinary broker, or whoever had stolen one could delay its revocation.
fn owner_of(grant: KeyGrant) -> Owner {
    if grant.broker == BrokerId::VENUE && grant.may_write() {
        Owner::Venue
    } else {
        Owner::Broker(grant.broker.0)
    }
}

/// Whether a call of the venue's changes the keys, or may bring a freeze.
fn may_be_urgent(request: &Request<Incoming>) -> bool {
    let path = request.uri().path();
    match path.strip_prefix(grpc::PREFIX) {
        Some(method) => matches!(method, "Submit" | "SubmitEach" | grpc::SESSION | "AddKey" | "RevokeKey"),
        None => {
            request.method() != Method::GET
                && (matches!(path, "/v1/transactions" | "/v1/submissions") || path.starts_with("/v1/keys"))
        }
    }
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
        let calls = Arc::<Inbox>::default();
        let (node, keys) = GatewayNode::new(gateway, calls.clone());
        let service =
            Service::new(calls, keys, node.time.clone(), node.key_check.clone(), recoveries, stopping);
        tokio::spawn(key_check::run(service.clone()));
        tokio::spawn(follower::run(service.clone()));
        tokio::spawn(venue_time::stamp_log(service.clone()));
        let downloads = Downloads::new(service.clone());
        let router = http::routes(service.clone())
            .merge(http::snapshots::routes(downloads.clone(), store))
            .merge(http::bodies::routes(downloads))
            .merge(grpc::reflection())
            .merge(grpc_health::routes(service.clone()))
            .merge(console::routes())
            .merge(more_routes);
        let gateway = node.run(runtime).map(|ending| drop(stopped.send(ending))).boxed();
        Self { service, router: router.with_state(()), gateway: Some(gateway).into() }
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
        if grant.access == Access::Auditor && !is_download(path) && !to_renew {
            return Err(Code::Forbidden.because("an auditor's key reads only bodies and snapshots"));
        }
        let owner = owner_of(grant);
        if !connection.identify(owner) {
            return Err(
                Code::Overloaded.because("this gateway has no room for another connection of this broker's")
            );
        }
        if owner == Owner::Venue {
            let service = self.service.clone();
            connection.give_priority_while(text, move || service.authenticate(&key).is_ok());
        }
        deadline.ensure_time()?;
        let quota = self.service.quota_of_key(grant);
        let (service, connection, memory) = (
            self.service.clone(),
            connection.clone(),
            quota.memory.reserve_with(CALL_BYTES, owner == Owner::Venue && may_be_urgent(request))?,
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
            generation,
            needs_lease: crate::vouching::needs_lease(path),
            allows_stale: allows_stale(request.headers()),
            item_count: 0.into(),
            arrived_at: deadline.arrived_at,
        })
    }

    /// Takes a call that needs a key as far as its answer, or a submission as far as the gateway.
    async fn call(
        &self,
        mut request: Request<Incoming>,
        connection: &Connection,
        form: Form,
        deadline: Deadline,
    ) -> Result<Progress, Failure> {
        let caller = match self.identify(&request, connection, form, deadline).await {
            Ok(caller) => Arc::new(caller),
            Err(failure) if form == Form::Typed => return Err(failure),
            Err(failure) => {
                _ = Deadline::of_body(deadline.arrived_at).keep(discard(request.body_mut()).map(Ok)).await;
                return Err(failure);
            }
        };
        let path = request.uri().path();
        let response = if path.strip_prefix(grpc::PREFIX) == Some("Submit") {
            return Ok(Progress::Submitted(grpc::submit(&caller, request).await?, caller));
        } else if path == "/v1/transactions" && request.method() == Method::POST {
            return Ok(Progress::Submitted(http::submit::submit(&caller, request).await?, caller));
        } else if form == Form::Typed {
            grpc::call(&caller, request).boxed().await?
        } else {
            request.extensions_mut().insert(caller.clone());
            let Ok(response) = self.router.clone().call(request.map(Body::new)).await;
            response
        };
        Ok(Progress::Answered(hand_over(response, caller)))
    }

    async fn begin(&self, request: Request<Incoming>, connection: &Connection) -> Progress {
        let path = request.uri().path();
        let (form, writes) = if let Some(method) = path.strip_prefix(grpc::PREFIX) {
            (
                Form::Typed,
                matches!(
                    method,
                    "Submit" | "SubmitEach" | "AddKey" | "RevokeKey" | "RenewKey" | "ApproveKeys"
                ),
            )
        } else if path.starts_with("/v1/") && (!is_download(path) || bearer(request.headers()).is_some()) {
            (Form::Json, request.method() != Method::GET && path != "/v1/query")
        } else {
            return Progress::Answered(self.router.answer(request, connection).boxed().await);
        };
        let deadline = if writes { Deadline::of_write } else { Deadline::of_read }(connection.last_arrival());
        let progress = deadline.keep(pin!(self.call(request, connection, form, deadline))).await;
        progress.unwrap_or_else(|failure| Progress::Answered(refuse(failure, form)))
    }
}

enum Progress {
    Answered((Response, Unsent)),
    Submitted(Submitted, Arc<Caller>),
}

async fn acknowledge(acknowledgement: Acknowledgement, caller: Arc<Caller>) -> (Response, Unsent) {
    encode_results(item_count(&acknowledgement.0), move || {
        let response = match caller.form {
            Form::Typed => grpc::respond_once(grpc::encode(&acknowledgement.0), &caller.memory),
            _ => http::submit::acknowledge(acknowledgement),
        };
        hand_over(response, caller)
    })
    .await
}

/// An answer, which counts against its caller until it has left.
fn hand_over(response: Response, caller: Arc<Caller>) -> (Response, Unsent) {
    caller.memory.cover(response.body().size_hint().lower() as usize);
    caller.begin_answer();
    (response, Some(caller))
}

fn refuse(failure: Failure, form: Form) -> (Response, Unsent) {
    (
        if form == Form::Typed {
            status_of(failure).into_http()
        } else {
            ErrorResponse(failure).into_response()
        },
        None,
    )
}

impl Routes for Api {
    const FAREWELL: &'static str = r#"{"error":{"code":"overloaded","message":"this gateway has closed the connection, and took nothing more"}}"#;

    fn answer<'a>(
        &'a self,
        request: Request<Incoming>,
        connection: &'a Connection,
    ) -> impl Future<Output = (Response, Unsent)> + Send {
        // HAProxy passes gRPC on as HTTP/1.1 unless told otherwise, and there only trailers that were announced are sent.
        let must_announce =
            request.version() == hyper::Version::HTTP_11 && request.uri().path().starts_with(grpc::PREFIX);
        let mark = proxied::mark(request.headers(), connection.ends());
        // This is large, and a submission is done with it in one step. So the next call finds that memory in the cache.
        let beginning = self.begin(request, connection).boxed();
        let answer = async {
            let (submitted, caller) = match beginning.await {
                Progress::Answered(answer) => return answer,
                Progress::Submitted(submitted, caller) => (submitted, caller),
            };
            match submitted.answer().await {
                Ok(acknowledgement) => acknowledge(acknowledgement, caller).await,
                Err(failure) => refuse(failure, caller.form),
            }
        };
        answer.map(move |(mut response, unsent)| {
            if must_announce {
                let names = keelhaul_api_types::trailer_names().try_into().expect("the names are ASCII");
                response.headers_mut().insert(hyper::header::TRAILER, names);
            }
            if let Some(mark) = mark {
                response.headers_mut().insert(PROXIED_HEADER, mark);
            }
            response.headers_mut().insert(GENERATION, self.service.generation().header.clone());
            (response, unsent)
        })
    }

    fn traffic(&self, request: &Request<Incoming>) -> Traffic {
        traffic_of(request.uri().path())
    }

    fn room(&self) -> impl Future<Output = ()> + Send {
        self.service.inbox().room()
    }

    fn resident(&self) -> impl Future<Output = ()> + Send {
        lock(&self.gateway).take().expect("it is served only once")
    }
}

fn allows_stale(headers: &HeaderMap) -> bool {
    headers.get(ALLOW_STALE_HEADER).is_some_and(|it| it == "true")
}

pub fn bearer(headers: &HeaderMap) -> Option<&str> {
    let (scheme, key) = headers.get(AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then_some(key.trim())
}

#[cfg(test)]
mod late_body;
#[cfg(test)]
mod late_session;
#[cfg(test)]
mod pipelining;
#[cfg(test)]
mod rig;
#[cfg(test)]
mod slow_reader;
#[cfg(test)]
mod unknown_keys;
#[cfg(test)]
mod urgent;

#[cfg(test)]
mod tests {
    use super::{Traffic, traffic_of};

    #[test]
    fn only_feeds_statements_and_pages_of_the_log_are_history() {
        let grpc = |method| format!("/keelhaul.v1.Keelhaul/{method}");
        for (traffic, paths, methods) in [
            (Traffic::History, &["/v1/feed"][..], &["Feed"][..]),
            (Traffic::History, &["/v1/log", "/v1/accounts/7/statement"], &["GetLog", "GetStatement"]),
            (
                Traffic::Calls,
                &["/v1/transactions", "/v1/query", "/v1/streams/feed"],
                &["Submit", "Query", "Session"],
            ),
        ] {
            for path in paths.iter().map(|&path| path.to_owned()).chain(methods.iter().map(grpc)) {
                assert_eq!(traffic_of(&path), traffic, "{path}");
            }
        }
    }
}
