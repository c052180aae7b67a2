//! The API of a cluster of real processes, as an outside program sees it.

mod access;
mod books;
mod closes;
mod contract;
mod description;
mod every_read;
mod faults;
mod feeds;
mod floods;
mod frames;
#[path = "../common/gateways.rs"]
mod gateways;
mod ids;
mod inputs;
mod level_2;
mod level_4;
mod level_5;
mod lives;
mod memory;
mod moments;
mod open_day;
mod outages;
mod privacy;
#[path = "../common/programs.rs"]
mod programs;
mod proxies;
mod queries;
mod references;
mod refusals;
mod repeats;
mod rules;
mod sheets;
mod stopping;
mod strikes;
mod submit;
mod submit_each;
mod worst_inputs;

use std::{
    path::Path,
    time::{Duration, Instant},
};

use keelhaul_manifest::Manifest;
use keelhaul_node::{LocalCluster, Options};
use keelhaul_protocol::Role;
use reqwest::Method;
use serde_json::{Value, json};
use tempfile::TempDir;

const PROGRAM: &str = env!("CARGO_BIN_EXE_keelhaul");
/// Only a broken cluster takes this long, however busy the machine.
const TIMEOUT: Duration = Duration::from_secs(120);

struct Venue {
    cluster: LocalCluster,
    manifest: Manifest,
    dir: TempDir,
}

/// Somebody with a key, at one gateway.
#[derive(Clone)]
struct Caller {
    url: String,
    key: String,
    /// The authority to trust, if the gateway speaks TLS.
    ca: Option<String>,
}

impl Venue {
    fn empty() -> Self {
        Self::start(false)
    }

    fn start(tls: bool) -> Self {
        let dir = TempDir::new().unwrap();
        let options =
            Options { counts: [(Role::Executor, 1)].into(), slot_ms: Some(600), tls, ..Options::default() };
        let cluster = LocalCluster::start(Path::new(PROGRAM), dir.path(), options).unwrap();
        Self { manifest: cluster.manifest(), cluster, dir }
    }

    /// After four transactions, broker 1 carries accounts 10 to 19 and broker 2 carries 20 to 29. Each of
    /// those holds 1,000 of asset 1.
    async fn funded() -> Self {
        Self::empty().fund().await
    }

    async fn fund(self) -> Self {
        let txs = json!([
            {"op": "open_accounts", "first": 10, "count": 10, "broker": 1},
            {"op": "open_accounts", "first": 20, "count": 10, "broker": 2},
            {"op": "list_asset", "asset": 1, "symbol": "EUR", "kind": "cash"},
            {"op": "issue", "asset": 1, "first": 10, "count": 20, "amount": 1000},
        ]);
        self.broker(0, 0).submit("set-up", 1, txs).await.unwrap();
        self
    }

    fn broker(&self, broker: u16, gateway: usize) -> Caller {
        Caller {
            url: self.manifest.gateways[gateway].clone(),
            key: self.manifest.keys[&broker].clone(),
            ca: self.manifest.ca.clone(),
        }
    }
}

/// An error's HTTP status, code and body.
#[derive(Debug, PartialEq)]
struct Refused(u16, String, Value);

impl Caller {
    fn http(&self) -> reqwest::Client {
        let authorities = self.ca.iter().map(|ca| reqwest::Certificate::from_pem(ca.as_bytes()).unwrap());
        authorities
            .fold(reqwest::Client::builder(), reqwest::ClientBuilder::add_root_certificate)
            .build()
            .unwrap()
    }

    fn grpc<Message>(&self, message: Message) -> tonic::Request<Message> {
        let mut request = tonic::Request::new(message);
        request.metadata_mut().insert("authorization", format!("Bearer {}", self.key).parse().unwrap());
        request.metadata_mut().insert("keelhaul-allow-stale", "true".parse().unwrap());
        request
    }

    async fn call_once(&self, method: Method, path: &str, body: String) -> Result<Value, Refused> {
        let request = self.http().request(method, format!("{}{path}", self.url));
        let response = request.bearer_auth(&self.key).body(body).send().await.unwrap();
        let (status, body) = (response.status().as_u16(), response.json::<Value>().await.unwrap());
        match body["error"]["code"].as_str() {
            Some(code) => Err(Refused(status, code.to_owned(), body["error"].clone())),
            None => Ok(body),
        }
    }

    /// Repeats a call for as long as the cluster is too busy for it.
    async fn call(&self, method: Method, path: &str, body: String) -> Result<Value, Refused> {
        until(async || match self.call_once(method.clone(), path, body.clone()).await {
            Err(Refused(429 | 503 | 504, ..)) => None,
            answer => Some(answer),
        })
        .await
    }

    async fn get(&self, path: &str) -> Result<Value, Refused> {
        self.call(Method::GET, path, String::new()).await
    }

    /// A stage of the status, once the gateway can tell.
    async fn stage(&self, name: &str) -> u64 {
        until(async || {
            let status = self.get("/v1/status").await.unwrap();
            status[name].as_str().filter(|_| status["executed_at_least"].is_null())?.parse().ok()
        })
        .await
    }

    async fn post(&self, path: &str, body: Value) -> Result<Value, Refused> {
        self.call(Method::POST, path, body.to_string()).await
    }

    async fn submit(&self, stream: &str, first: u64, txs: Value) -> Result<Value, Refused> {
        self.post("/v1/transactions", json!({"stream": stream, "first": first, "txs": txs})).await
    }
}

/// What a repeat of an acknowledged request is told.
fn replayed(mut acknowledgement: Value) -> Value {
    acknowledgement["replayed"] = true.into();
    acknowledgement
}

fn transfer(from: u32, to: u32, amount: u64) -> Value {
    json!({"op": "transfer", "from": from, "to": to, "asset": 1, "amount": amount})
}

#[track_caller]
fn assert_refused(answer: Result<Value, Refused>, status: u16, code: &str) -> Value {
    let Refused(actual_status, actual_code, error) = answer.unwrap_err();
    assert_eq!((actual_status, actual_code.as_str()), (status, code), "{error}");
    error
}

async fn until<T>(mut attempt: impl AsyncFnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        if let Some(value) = attempt().await {
            return value;
        }
        assert!(Instant::now() < deadline, "gave up waiting");
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}
