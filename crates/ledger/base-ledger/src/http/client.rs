//! A client that keeps to one replica while it answers, and otherwise tries the next.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use bytes::Bytes;
use keelhaul_protocol::ledger::{ENTRY_BYTES_MAX, PAGE_ENTRIES_MAX, Rejection, Reply, Request, Response};
use reqwest::RequestBuilder;
use tokio::time::Instant;

use super::{APPEND_PATH, ENTRIES_PATH, HEAD_PATH, NOTES_PATH, Page, Post, REWRITE_PATH};
use crate::find_stamp;

/// A replica that sends nothing for this long is given up. A live one answers sooner, if only with an error.
const READ_TIMEOUT: Duration = Duration::from_secs(4);
/// How long to go on trying by default: enough for an election on a busy machine.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_PAUSE: Duration = Duration::from_millis(50);
/// Room for a full page in base64.
const ANSWER_BYTES_MAX: usize = 2 * PAGE_ENTRIES_MAX as usize * ENTRY_BYTES_MAX;
/// Some seconds of hashing. Beyond it, waiting for the next slot is cheaper.
const WORK_BITS_MAX: u8 = 26;

/// No replica gave an answer. A write may or may not have happened.
#[derive(Clone, Debug, thiserror::Error)]
#[error("cannot reach the base ledger: {0}")]
pub struct Unreachable(String);

/// Reaches the ledger through any of its replicas.
#[derive(Clone, Debug)]
pub struct Client {
    http: reqwest::Client,
    urls: Vec<String>,
    /// Counts failures, and so picks the URL.
    failures: Arc<AtomicUsize>,
    token: Option<String>,
    timeout: Duration,
}

impl Client {
    /// A client for the replicas at these URLs, speaking as the public.
    pub fn new(urls: impl IntoIterator<Item = impl AsRef<str>>) -> Self {
        Self {
            http: builder().build().expect("the built-in TLS settings are valid"),
            urls: urls.into_iter().map(|url| url.as_ref().trim_end_matches('/').to_owned()).collect(),
            failures: Arc::default(),
            token: None,
            timeout: REQUEST_TIMEOUT,
        }
    }

    /// Speaks as the venue.
    #[must_use]
    pub fn with_token(self, token: impl Into<String>) -> Self {
        Self { token: Some(token.into()), ..self }
    }

    /// Goes on trying for this long, though always until every replica has been tried.
    #[must_use]
    pub fn with_timeout(self, timeout: Duration) -> Self {
        Self { timeout, ..self }
    }

    /// Trusts the certificate authority in this PEM text.
    pub fn with_authority(self, pem: &str) -> reqwest::Result<Self> {
        let authority = reqwest::Certificate::from_pem(pem.as_bytes())?;
        Ok(Self { http: builder().add_root_certificate(authority).build()?, ..self })
    }

    /// Sends a request until a replica answers. If an answer was lost on the way, an append comes back as
    /// stale although it is in the head, and a rewrite happens twice.
    pub async fn ask(&self, request: Request) -> Result<Response, Unreachable> {
        let deadline = Instant::now() + self.timeout;
        let mut failure = "no URL was given".to_owned();
        while !self.urls.is_empty() {
            for _ in 0..self.urls.len() {
                let failures = self.failures.load(Ordering::Relaxed);
                let url = &self.urls[failures % self.urls.len()];
                match fetch(self.prepare(url, &request)).await {
                    Ok(response) => return Ok(response),
                    Err(reason) => failure = format!("{url}: {reason}"),
                }
                self.failures.fetch_max(failures + 1, Ordering::Relaxed);
            }
            if Instant::now() >= deadline {
                break;
            }
            tokio::time::sleep(RETRY_PAUSE).await;
        }
        Err(Unreachable(failure))
    }

    /// Posts a note, and does the work that a busy board asks for, within reason.
    pub async fn post(&self, body: Bytes) -> Result<Response, Unreachable> {
        let (mut stamp, mut stamp_bits) = (0, 0);
        loop {
            let response = self.ask(Request::Post { body: body.clone(), stamp }).await?;
            match response.reply {
                Reply::Rejected(Rejection::NeedsWork(bits)) if stamp_bits < bits && bits <= WORK_BITS_MAX => {
                    let body = body.clone();
                    let search = tokio::task::spawn_blocking(move || find_stamp(&body, bits));
                    (stamp, stamp_bits) = (search.await.ok().flatten().unwrap_or(stamp), bits);
                }
                _ => return Ok(response),
            }
        }
    }

    fn prepare(&self, url: &str, request: &Request) -> RequestBuilder {
        let get = |path| self.http.get(format!("{url}{path}"));
        let post = |path| {
            self.token.iter().fold(self.http.post(format!("{url}{path}")), RequestBuilder::bearer_auth)
        };
        match request.clone() {
            Request::Head => get(HEAD_PATH),
            Request::Entries { from, limit, pending } => {
                get(ENTRIES_PATH).query(&Page { from: from.0, limit, pending })
            }
            Request::Notes { from, limit } => get(NOTES_PATH).query(&Page { from, limit, pending: false }),
            Request::Append(append) => post(APPEND_PATH).json(&append),
            Request::Rewrite(rewrite) => post(REWRITE_PATH).json(&rewrite),
            Request::Post { body, stamp } => post(NOTES_PATH).json(&Post { body, stamp }),
        }
    }
}

fn builder() -> reqwest::ClientBuilder {
    reqwest::Client::builder().connect_timeout(READ_TIMEOUT).read_timeout(READ_TIMEOUT)
}

async fn fetch(request: RequestBuilder) -> Result<Response, String> {
    let mut response = request.send().await.map_err(|error| root_cause(&error))?;
    let mut body = Vec::new();
    while let Some(chunk) = response.chunk().await.map_err(|error| root_cause(&error))? {
        body.extend_from_slice(&chunk);
        if body.len() > ANSWER_BYTES_MAX {
            return Err("its answer is too long".to_owned());
        }
    }
    serde_json::from_slice(&body)
        .map_err(|_| format!("it gave no ledger's answer, with status {}", response.status()))
}

fn root_cause(error: &dyn std::error::Error) -> String {
    error.source().map_or_else(|| error.to_string(), root_cause)
}
