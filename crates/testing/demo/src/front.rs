//! The address at which the demo shows the console.
//!
//! It serves the console's files itself, and passes every other request on to a gateway that is alive. It marks
//! the answers with the header `keelhaul-demo`, by which the console knows that it may also call `GET /demo/nodes`,
//! `POST /demo/nodes/NAME/kill` and `/restart`. Those take the venue's key, and become [`NodeCommands`].

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use anyhow::Context;
use axum::{
    Json, Router,
    body::{Body, to_bytes},
    extract::{Path, State},
    http::{HeaderMap, HeaderValue, Method, StatusCode, Uri, header::AUTHORIZATION},
    response::{IntoResponse, Response},
    routing::{get, post},
};
use futures_util::stream;
use keelhaul_api_server::console;
use keelhaul_clearing::BrokerId;
use keelhaul_client::rpc::MESSAGE_BYTES_MAX;
use keelhaul_manifest::Manifest;
use keelhaul_node::LocalCluster;
use keelhaul_protocol::{
    NodeId,
    api::{Code, Failure},
};
use serde::Deserialize;
use tokio::{
    net::{TcpListener, TcpStream},
    sync::{mpsc, oneshot},
};

const DEMO_HEADER: &str = "keelhaul-demo";
/// A gateway answers within 5 s.
const ANSWER_TIME_MAX: Duration = Duration::from_secs(6);
/// These speak of the connection to the front. All other headers are passed on, as any may change what a request does.
const OWN_HEADERS: [&str; 8] =
    ["host", "connection", "keep-alive", "te", "transfer-encoding", "upgrade", "expect", "content-length"];
/// More clicks than anybody makes while one is carried out.
const COMMANDS_MAX: usize = 64;

#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Action {
    Kill,
    Restart,
}

struct NodeCommand {
    action: Action,
    node: NodeId,
    done: oneshot::Sender<anyhow::Result<()>>,
}

/// What the console has asked to be done to nodes.
pub struct NodeCommands(mpsc::Receiver<NodeCommand>);

impl NodeCommands {
    /// Carries out those that wait.
    pub fn execute(&mut self, cluster: &mut LocalCluster) {
        while let Ok(NodeCommand { action, node, done }) = self.0.try_recv() {
            _ = done.send(match action {
                Action::Kill => cluster.kill(node),
                Action::Restart => cluster.restart(node),
            });
        }
    }
}

struct Front {
    manifest: Manifest,
    /// The hash of the venue's whole `Authorization` header. Hashes are compared in constant time.
    venue: blake3::Hash,
    http: reqwest::Client,
    /// The gateway to try first.
    preferred: AtomicUsize,
    commands: mpsc::Sender<NodeCommand>,
}

/// Serves a cluster's front, in the background of the current tokio runtime.
pub fn front(listener: TcpListener, manifest: Manifest) -> anyhow::Result<NodeCommands> {
    let key = manifest.keys.get(&BrokerId::VENUE.0).context("the cluster has no key of the venue")?;
    let venue = blake3::hash(format!("Bearer {key}").as_bytes());
    let mut http =
        reqwest::Client::builder().no_proxy().connect_timeout(ANSWER_TIME_MAX).read_timeout(ANSWER_TIME_MAX);
    if let Some(authority) = manifest.gateway_authority() {
        http = http.add_root_certificate(reqwest::Certificate::from_pem(authority.as_bytes())?);
    }
    let (commands, taken) = mpsc::channel(COMMANDS_MAX);
    let front = Front { manifest, venue, http: http.build()?, preferred: 0.into(), commands };
    let routes = Router::new()
        .route("/demo/nodes", get(processes))
        .route("/demo/nodes/{name}/{action}", post(command))
        .fallback(pass_on);
    tokio::spawn(
        axum::serve(listener, routes.with_state(Arc::new(front)).merge(console::routes())).into_future(),
    );
    Ok(NodeCommands(taken))
}

impl Front {
    fn is_venue(&self, headers: &HeaderMap) -> bool {
        headers.get(AUTHORIZATION).is_some_and(|shown| blake3::hash(shown.as_bytes()) == self.venue)
    }
}

/// Which nodes are running, for when no gateway can say.
async fn processes(State(front): State<Arc<Front>>, headers: HeaderMap) -> Response {
    if !front.is_venue(&headers) {
        return refuse(Code::Forbidden.because("only the venue may do this"));
    }
    let mut nodes = Vec::new();
    for node in &front.manifest.nodes {
        let address = node.url.rsplit('/').next().unwrap_or_default();
        let is_up = TcpStream::connect(address).await.is_ok();
        nodes.push(serde_json::json!({"name": node.name, "role": node.role, "up": is_up}));
    }
    Json(nodes).into_response()
}

async fn command(
    State(front): State<Arc<Front>>,
    Path((node, action)): Path<(NodeId, Action)>,
    headers: HeaderMap,
) -> Response {
    if !front.is_venue(&headers) {
        return refuse(Code::Forbidden.because("only the venue may do this"));
    }
    if !front.manifest.nodes.iter().any(|known| known.name == node.to_string()) {
        return refuse(Code::NotFound.because(format_args!("there is no {node}")));
    }
    let (done, outcome) = oneshot::channel();
    _ = front.commands.try_send(NodeCommand { action, node, done });
    match outcome.await {
        Ok(Ok(())) => Json(serde_json::json!({})).into_response(),
        Ok(Err(error)) => refuse(Code::Unavailable.because(format_args!("{error:#}"))),
        Err(_) => refuse(Code::Unavailable.because("the demo is busy, or stopping")),
    }
}

async fn pass_on(
    State(front): State<Arc<Front>>,
    method: Method,
    uri: Uri,
    mut headers: HeaderMap,
    body: Body,
) -> Response {
    // A sender that has broken off reads no answer.
    let Ok(body) = to_bytes(body, MESSAGE_BYTES_MAX).await else {
        return refuse(Code::TooLarge.because("a request holds at most 32 MiB"));
    };
    let path = uri.path_and_query().map(|path| path.as_str()).filter(|path| path.starts_with('/'));
    OWN_HEADERS.into_iter().for_each(|name| _ = headers.remove(name));
    let (gateways, first) = (&front.manifest.gateways, front.preferred.load(Ordering::Relaxed));
    for place in (first..).take(gateways.len()).map(|place| place % gateways.len()) {
        let request =
            front.http.request(method.clone(), format!("{}{}", gateways[place], path.unwrap_or("/")));
        let error = match relay(request.headers(headers.clone()).body(body.clone())).await {
            Ok(answer) => return answer,
            Err(error) => error,
        };
        front.preferred.store(place + 1, Ordering::Relaxed);
        // What may have arrived is repeated only if it changes nothing.
        if !error.is_connect() && !method.is_safe() {
            return refuse(Code::OutcomeUnknown.because("the gateway did not answer"));
        }
    }
    refuse(Code::Unavailable.because("no gateway is running"))
}

async fn relay(request: reqwest::RequestBuilder) -> reqwest::Result<Response> {
    let answer = request.send().await?;
    let (status, mut headers) = (answer.status(), answer.headers().clone());
    headers.insert(DEMO_HEADER, HeaderValue::from_static("true"));
    // A feed has no end, and no length, so it is passed on as it comes.
    if answer.content_length().is_none() {
        let pieces = stream::try_unfold(answer, async |mut answer| {
            Ok::<_, reqwest::Error>(answer.chunk().await?.map(|piece| (piece, answer)))
        });
        return Ok((status, headers, Body::from_stream(pieces)).into_response());
    }
    Ok((status, headers, answer.bytes().await?).into_response())
}

fn refuse(Failure { code, message, .. }: Failure) -> Response {
    let status = StatusCode::from_u16(code.http_status()).expect("every code has a valid status");
    (
        status,
        [(DEMO_HEADER, "true")],
        Json(serde_json::json!({"error": {"code": code.name(), "message": message}})),
    )
        .into_response()
}
