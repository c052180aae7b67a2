//! A client that keeps to one replica while it answers, and otherwise tries the next.

use std::{
    cell::Cell,
    io::{self, Read},
    thread,
    time::{Duration, Instant},
};

use bytes::Bytes;
use keelhaul_environment::HttpsProxy;
use keelhaul_protocol::ledger::{ENTRY_BYTES_MAX, PAGE_ENTRIES_MAX, Rejection, Reply, Request, Response};
use reqwest::{
    Certificate, NoProxy, Proxy, StatusCode,
    blocking::{self, RequestBuilder},
};

use super::{APPEND_PATH, ENTRIES_PATH, HEAD_PATH, NOTES_PATH, Page, Post, REWRITE_PATH, RewriteBody};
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

/// Reaches the ledger through any of its replicas. Calls block, so async code must make them on another thread.
#[derive(Clone, Debug)]
pub struct Client {
    http: blocking::Client,
    urls: Vec<String>,
    /// Counts failures, and so picks the URL.
    failures: Cell<usize>,
    /// One for each URL, or none.
    tokens: Vec<String>,
    timeout: Duration,
}

impl Client {
    /// A client for the replicas at these URLs that speaks as the public, and trusts this authority too, given in PEM.
    pub fn new(urls: impl IntoIterator<Item = impl AsRef<str>>, authority: Option<&str>) -> io::Result<Self> {
        Ok(Self {
            http: connect(authority, READ_TIMEOUT)?,
            urls: urls.into_iter().map(|url| url.as_ref().trim_end_matches('/').to_owned()).collect(),
            failures: Cell::new(0),
            tokens: Vec::new(),
            timeout: REQUEST_TIMEOUT,
        })
    }

    /// Speaks as the venue.
    #[must_use]
    pub fn with_token(self, token: impl Into<String>) -> Self {
        Self { tokens: vec![token.into(); self.urls.len()], ..self }
    }

    /// Speaks as the operator, who has a token for each replica. They are in the order of the URLs.
    #[must_use]
    pub fn with_tokens(self, tokens: impl IntoIterator<Item = String>) -> Self {
        Self { tokens: tokens.into_iter().collect(), ..self }
    }

    /// Goes on trying for this long, though always until every replica has been tried.
    #[must_use]
    pub fn with_timeout(self, timeout: Duration) -> Self {
        Self { timeout, ..self }
    }

    /// Sends a request until a replica answers. If an answer was lost on the way, an append comes back as
    /// stale although it is in the head, and a rewrite happens twice unless it is a `RewriteOnce`.
    pub fn ask(&self, request: Request) -> io::Result<Response> {
        let deadline = Instant::now() + self.timeout;
        let mut failure = "no URL was given".to_owned();
        while !self.urls.is_empty() {
            for _ in 0..self.urls.len() {
                let replica = self.failures.get() % self.urls.len();
                let url = &self.urls[replica];
                match fetch(self.prepare(url, self.tokens.get(replica), &request)?, ANSWER_BYTES_MAX)
                    .and_then(parse)
                {
                    Ok(response) => return Ok(response),
                    Err(reason) => failure = format!("{url}: {reason}"),
                }
                self.failures.update(|failures| failures + 1);
            }
            if Instant::now() >= deadline {
                break;
            }
            thread::sleep(RETRY_PAUSE);
        }
        Err(io::Error::other(format!("cannot reach the base ledger: {failure}")))
    }

    /// Posts a note, and does the work that a busy board asks for, within reason.
    pub fn post(&self, body: Bytes) -> io::Result<Response> {
        let (mut stamp, mut stamp_bits) = (0, 0);
        loop {
            let response = self.ask(Request::Post { body: body.clone(), stamp })?;
            match response.reply {
                Reply::Rejected(Rejection::NeedsWork(bits)) if stamp_bits < bits && bits <= WORK_BITS_MAX => {
                    (stamp, stamp_bits) = (find_stamp(&body, bits).unwrap_or(stamp), bits);
                }
                _ => return Ok(response),
            }
        }
    }

    fn prepare(&self, url: &str, token: Option<&String>, request: &Request) -> io::Result<RequestBuilder> {
        let get = |path| self.http.get(format!("{url}{path}"));
        let post =
            |path| token.iter().fold(self.http.post(format!("{url}{path}")), RequestBuilder::bearer_auth);
        Ok(match request.clone() {
            Request::Head => get(HEAD_PATH),
            Request::Entries { from, limit, pending } => {
                get(ENTRIES_PATH).query(&Page { from: from.0, limit, pending })
            }
            Request::Notes { from, limit } => get(NOTES_PATH).query(&Page { from, limit, pending: false }),
            Request::Append(append) => post(APPEND_PATH).json(&append),
            Request::Rewrite(rewrite) => post(REWRITE_PATH).json(&rewrite),
            Request::RewriteOnce { rewrite, rewrites } => {
                post(REWRITE_PATH).json(&RewriteBody { rewrite, rewrites: Some(rewrites) })
            }
            Request::Post { body, stamp } => post(NOTES_PATH).json(&Post { body, stamp }),
            Request::Memo(_) | Request::Memos { .. } | Request::Displace { .. } => {
                return Err(io::ErrorKind::Unsupported.into());
            }
        })
    }
}

/// An HTTP client that gives up on a server that is silent for `timeout`. Besides the public authorities it trusts this
/// one, given in PEM, or else the system's.
pub fn connect(authority: Option<&str>, timeout: Duration) -> io::Result<blocking::Client> {
    let build = || {
        let authorities = match authority {
            Some(pem) => Certificate::from_pem_bundle(pem.as_bytes())?,
            None => system_authorities()?,
        };
        let mut builder = blocking::Client::builder().timeout(timeout).no_proxy();
        if let Some(HttpsProxy { url, exceptions }) = HttpsProxy::from_env() {
            builder = builder.proxy(Proxy::https(url)?.no_proxy(NoProxy::from_string(&exceptions)));
        }
        authorities.into_iter().fold(builder, blocking::ClientBuilder::add_root_certificate).build()
    };
    build().map_err(io::Error::other)
}

fn system_authorities() -> reqwest::Result<Vec<Certificate>> {
    // A system's list often has one that cannot be used, and that would fail the whole client.
    let all = rustls_native_certs::load_native_certs().certs.into_iter();
    let usable = all.filter(|it| rustls::RootCertStore::empty().add(it.clone()).is_ok());
    usable.map(|it| Certificate::from_der(&it)).collect()
}

/// Sends a request, and takes an answer of up to `bytes_max` bytes.
pub fn fetch(request: RequestBuilder, bytes_max: usize) -> io::Result<(StatusCode, Vec<u8>)> {
    let response = request.send().map_err(|error| io::Error::other(root_cause(&error)))?;
    let (status, mut body) = (response.status(), Vec::new());
    if response.take(bytes_max as u64 + 1).read_to_end(&mut body)? > bytes_max {
        return Err(io::Error::other("its answer is too long"));
    }
    Ok((status, body))
}

fn parse((status, body): (StatusCode, Vec<u8>)) -> io::Result<Response> {
    serde_json::from_slice(&body)
        .map_err(|_| io::Error::other(format!("it gave no ledger's answer, with status {status}")))
}

fn root_cause(error: &dyn std::error::Error) -> String {
    error.source().map_or_else(|| error.to_string(), root_cause)
}
