//! One call for each request, as a generated client makes them.
//!
//! The gateways take turns, as behind a balancer. Nothing is batched, hedged or held back, and over HTTP/1.1 every call
//! that finds no idle connection opens one more.

use std::{
    error::Error,
    iter::successors,
    sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

use keelhaul_clearing::{AccountId, Amount, Noted, Outcome, Seq, Status, json};
use keelhaul_client::{
    Code, Failure, Options, Results,
    rpc::{self, keelhaul_client::KeelhaulClient},
};
use keelhaul_timing::REQUEST_DEADLINE;
use reqwest::{Url, header::HeaderValue};
use serde::Deserialize;
use tonic::{
    metadata::AsciiMetadataValue,
    transport::{Certificate, Channel, ClientTlsConfig, Endpoint},
};

use crate::{record::UNSENT, report::MISS_LATENCY};

/// What is left of a call's time once its gateway has had all that it may take.
const CONNECT_TIME_MAX: Duration = MISS_LATENCY.saturating_sub(REQUEST_DEADLINE);

pub(crate) struct PlainCalls {
    gateways: Vec<Gateway>,
    bearer: (HeaderValue, AsciiMetadataValue),
    calls_made: AtomicUsize,
    /// The highest sequence number that was acknowledged.
    seen: AtomicU64,
}

#[derive(Clone)]
enum Gateway {
    Grpc(KeelhaulClient<Channel>),
    Http { pool: reqwest::Client, transactions: Url, query: Url },
}

impl PlainCalls {
    pub fn grpc(options: &Options) -> anyhow::Result<Self> {
        let gateway = |url: &String| {
            let mut endpoint = Endpoint::from_shared(url.clone())?;
            if url.starts_with("https:") {
                let authority = options.ca.as_ref().map(Certificate::from_pem);
                endpoint = endpoint.tls_config(ClientTlsConfig::new().ca_certificates(authority))?;
            }
            anyhow::Ok(Gateway::Grpc(KeelhaulClient::new(endpoint.connect_lazy())))
        };
        Self::new(options.gateways.iter().map(gateway).collect::<Result<_, _>>()?, &options.key)
    }

    pub fn http(options: &Options) -> anyhow::Result<Self> {
        let mut builder = reqwest::Client::builder().http1_only().no_proxy().tls_built_in_root_certs(false);
        builder = builder.connect_timeout(CONNECT_TIME_MAX);
        if let Some(authority) = &options.ca {
            builder = builder.add_root_certificate(reqwest::Certificate::from_pem(authority.as_bytes())?);
        }
        let pool = builder.build()?;
        let gateway = |url: &String| {
            let url = Url::parse(url)?;
            let (transactions, query) = (url.join("/v1/transactions")?, url.join("/v1/query")?);
            anyhow::Ok(Gateway::Http { pool: pool.clone(), transactions, query })
        };
        Self::new(options.gateways.iter().map(gateway).collect::<Result<_, _>>()?, &options.key)
    }

    /// Acts with another key, over the same connections.
    pub fn with_key(&self, key: &str) -> anyhow::Result<Self> {
        Self::new(self.gateways.clone(), key)
    }

    fn new(gateways: Vec<Gateway>, key: &str) -> anyhow::Result<Self> {
        anyhow::ensure!(!gateways.is_empty(), "no gateway is named");
        let (bearer, first) = (format!("Bearer {key}"), rand::random_range(0..gateways.len()));
        Ok(Self {
            gateways,
            bearer: (bearer.parse()?, bearer.parse()?),
            calls_made: first.into(),
            seen: 0.into(),
        })
    }

    pub async fn submit(&self, transactions: &Noted) -> Result<Results, Failure> {
        let id = keelhaul_client::new_id().to_string();
        let outcomes: Option<Vec<_>> = match self.next_gateway() {
            Gateway::Grpc(rpc) => {
                let txs = transactions
                    .iter()
                    .map(|(each, note)| rpc::typed::noted_transaction(&each, note))
                    .collect();
                let request =
                    self.with_bearer(rpc::SubmitRequest { id: Some(id), txs, ..Default::default() });
                let reply =
                    in_time(async { rpc.clone().submit(request).await.map_err(grpc_failure) }).await?;
                reply.get_ref().results.iter().map(|it| result(it.seq, &it.status, it.amount)).collect()
            }
            Gateway::Http { pool, transactions: url, .. } => {
                let mut body = b"{\"txs\":[".to_vec();
                for (transaction, note) in transactions.iter() {
                    json::write_noted(&transaction, note, &mut body);
                    body.push(b',');
                }
                body.splice(body.len() - 1.., *b"]}");
                let body = self.post(pool.post(url.clone()).header("idempotency-key", id).body(body)).await?;
                let reply: JsonReply<'_> = serde_json::from_slice(&body).map_err(broken)?;
                let read =
                    |it: &JsonResult<'_>| result(it.seq.parse().ok()?, it.status, it.amount.parse().ok()?);
                reply.results.iter().map(read).collect()
            }
        };
        let results = Results {
            outcomes: outcomes.ok_or_else(|| broken("a result cannot be read"))?,
            ..Results::default()
        };
        results.last().inspect(|(seq, _)| _ = self.seen.fetch_max(seq.0, Relaxed));
        Ok(results)
    }

    pub async fn read(&self, account: AccountId, is_latest: bool) -> Result<(), Failure> {
        let min_seq = (!is_latest).then(|| self.seen.load(Relaxed));
        let query = rpc::QueryRequest { accounts: vec![account.0], min_seq, ..Default::default() };
        match self.next_gateway() {
            Gateway::Grpc(rpc) => {
                let request = self.with_bearer(query);
                in_time(async { rpc.clone().query(request).await.map_err(grpc_failure) }).await.map(drop)
            }
            Gateway::Http { pool, query: url, .. } => {
                self.post(pool.post(url.clone()).json(&query)).await.map(drop)
            }
        }
    }

    fn next_gateway(&self) -> &Gateway {
        &self.gateways[self.calls_made.fetch_add(1, Relaxed) % self.gateways.len()]
    }

    fn with_bearer<Message>(&self, message: Message) -> tonic::Request<Message> {
        let mut request = tonic::Request::new(message);
        request.metadata_mut().insert("authorization", self.bearer.1.clone());
        request
    }

    async fn post(&self, request: reqwest::RequestBuilder) -> Result<bytes::Bytes, Failure> {
        in_time(async {
            let response = request.header("authorization", self.bearer.0.clone()).send().await;
            let response =
                response.map_err(|error| if error.is_connect() { unsent() } else { broken(error) })?;
            let (is_success, body) =
                (response.status().is_success(), response.bytes().await.map_err(broken)?);
            if is_success {
                return Ok(body);
            }
            let JsonFailure { error } = serde_json::from_slice(&body).map_err(broken)?;
            Err(error.code.parse::<Code>().unwrap_or(Code::OutcomeUnknown).because(""))
        })
        .await
    }
}

async fn in_time<T>(call: impl Future<Output = Result<T, Failure>>) -> Result<T, Failure> {
    tokio::time::timeout(MISS_LATENCY, call).await.map_err(broken)?
}

fn result(seq: u64, status: &str, amount: u64) -> Option<(Seq, Outcome)> {
    Some((Seq(seq), Outcome { status: status.parse::<Status>().ok()?, amount: Amount(amount) }))
}

fn grpc_failure(status: tonic::Status) -> Failure {
    if successors(status.source(), |&error| error.source()).any(|cause| cause.is::<tonic::ConnectError>()) {
        return unsent();
    }
    rpc::failure_of(&status).unwrap_or_else(|| broken(status))
}

/// A call that got no connection was never sent.
fn unsent() -> Failure {
    Code::Unavailable.because(UNSENT)
}

/// A call that broke on the way says nothing of what became of its request.
fn broken(error: impl std::fmt::Display) -> Failure {
    Code::OutcomeUnknown.because(error)
}

#[derive(Deserialize)]
struct JsonReply<'a> {
    #[serde(borrow)]
    results: Vec<JsonResult<'a>>,
}

#[derive(Deserialize)]
struct JsonResult<'a> {
    seq: &'a str,
    status: &'a str,
    amount: &'a str,
}

#[derive(Deserialize)]
struct JsonFailure<'a> {
    #[serde(borrow)]
    error: JsonError<'a>,
}

#[derive(Deserialize)]
struct JsonError<'a> {
    code: &'a str,
}

#[tokio::test]
async fn a_call_that_gets_no_connection_is_unsent_but_one_that_breaks_is_unknown() {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let hangs_up = format!("http://{}", listener.local_addr().unwrap());
    std::thread::spawn(move || {
        for socket in listener.incoming() {
            _ = socket.unwrap().peek(&mut [0]);
        }
    });
    for (url, is_unsent) in [("http://127.0.0.1:1".to_owned(), true), (hangs_up, false)] {
        let options = Options::new(vec![url], "key");
        for calls in [PlainCalls::http(&options), PlainCalls::grpc(&options)] {
            let failure = calls.unwrap().read(AccountId(1), true).await.unwrap_err();
            let mut counts = crate::record::Counts::default();
            counts.count(Duration::ZERO, Some(&failure));
            assert_eq!((counts.unsent, counts.unknown), (is_unsent.into(), (!is_unsent).into()), "{failure}");
        }
    }
}
