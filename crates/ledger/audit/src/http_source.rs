//! Fetching snapshots and bodies from a gateway or a mirror, for those who cannot reach the venue's store.

use std::{io, thread, time::Duration};

use bytes::Bytes;
use keelhaul_base_ledger::http;
use keelhaul_protocol::{
    body::BODY_BYTES_MAX,
    settlement::{BatchNumber, Header},
    timing::{Backoff, CLIENT_ATTEMPT_TIMEOUT},
};
use keelhaul_snapshot::{Manifest, PART_BYTES_MAX, Part, SnapshotSource};
use reqwest::StatusCode;

use crate::BodySource;

/// A gateway serves only a few downloads at once. This many tries take half a minute.
const ATTEMPTS_MAX: u32 = 20;

/// What one server offers to auditors. Calls block, so async code must make them on another thread.
pub struct HttpSource {
    http: reqwest::blocking::Client,
    url: String,
    key: Option<String>,
}

impl HttpSource {
    /// Fetches from this URL, and trusts the certificate authority in this PEM text as well. Without an auditor's key it
    /// gets only what is published.
    pub fn new(url: &str, authority: Option<&str>, key: Option<&str>) -> io::Result<Self> {
        let http = http::connect(authority, CLIENT_ATTEMPT_TIMEOUT)?;
        Ok(Self { http, url: url.trim_end_matches('/').to_owned(), key: key.map(str::to_owned) })
    }

    fn ask(&self, path: &str, bytes_max: usize) -> io::Result<(StatusCode, Vec<u8>)> {
        let request = self.http.get(format!("{}{path}", self.url));
        http::fetch(self.key.iter().fold(request, |request, key| request.bearer_auth(key)), bytes_max)
    }

    fn get(&self, path: &str) -> io::Result<Bytes> {
        let mut backoff = Backoff::new(Duration::from_millis(100), Duration::from_secs(2));
        let mut attempts = 1;
        loop {
            match self.ask(path, PART_BYTES_MAX)? {
                (StatusCode::OK, body) => return Ok(body.into()),
                (StatusCode::TOO_MANY_REQUESTS, _) if attempts < ATTEMPTS_MAX => {
                    thread::sleep(backoff.fail())
                }
                (status, body) => return Err(refusal(&self.url, status, &body)),
            }
            attempts += 1;
        }
    }
}

fn refusal(server: &str, status: StatusCode, body: &[u8]) -> io::Error {
    let text = String::from_utf8_lossy(&body[..body.len().min(300)]);
    io::Error::other(format!("{server} answered {status}: {text}"))
}

impl SnapshotSource for HttpSource {
    fn newest_through(&self, last: BatchNumber) -> io::Result<Option<Manifest>> {
        let json = self.get(&format!("/v1/snapshots?through={}", last.0))?;
        if json == "null" { Ok(None) } else { Manifest::decode(&json).map(Some) }
    }

    fn part(&self, batch: BatchNumber, part: &Part) -> io::Result<Bytes> {
        self.get(&format!("/v1/snapshots/{}/{}", batch.0, hex::encode(part.hash)))
    }
}

impl BodySource for HttpSource {
    fn body(&self, header: &Header) -> io::Result<Option<Bytes>> {
        let path = format!("/v1/bodies/{}?hash={}", header.number.0, hex::encode(header.transactions_hash));
        match self.ask(&path, BODY_BYTES_MAX)? {
            (StatusCode::OK, body) => Ok(Some(body.into())),
            (StatusCode::NOT_FOUND | StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE, _) => {
                Ok(None)
            }
            (status, body) => Err(refusal("it", status, &body)),
        }
    }
}
