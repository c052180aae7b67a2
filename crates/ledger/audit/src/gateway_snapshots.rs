//! Fetching snapshots from a gateway, for those who cannot reach the venue's store.

use std::{io, thread, time::Duration};

use bytes::Bytes;
use keelhaul_base_ledger::http;
use keelhaul_protocol::{
    settlement::BatchNumber,
    timing::{Backoff, CLIENT_ATTEMPT_TIMEOUT},
};
use keelhaul_snapshot::{Manifest, PART_BYTES_MAX, Part, SnapshotSource};
use reqwest::StatusCode;

/// A gateway serves only a few downloads at once. This many tries take half a minute.
const ATTEMPTS_MAX: u32 = 20;

/// The snapshots that a gateway serves. Calls block, so async code must make them on another thread.
pub struct GatewaySnapshots {
    http: reqwest::blocking::Client,
    url: String,
}

impl GatewaySnapshots {
    /// Fetches from the gateway at this URL, and trusts the certificate authority in this PEM text as well.
    pub fn new(url: &str, authority: Option<&str>) -> io::Result<Self> {
        let http = http::connect(authority, CLIENT_ATTEMPT_TIMEOUT)?;
        Ok(Self { http, url: format!("{}/v1/snapshots", url.trim_end_matches('/')) })
    }

    fn get(&self, path: &str) -> io::Result<Bytes> {
        let mut backoff = Backoff::new(Duration::from_millis(100), Duration::from_secs(2));
        let mut attempts = 1;
        loop {
            match http::fetch(self.http.get(format!("{}{path}", self.url)), PART_BYTES_MAX)? {
                (StatusCode::OK, body) => return Ok(body.into()),
                (StatusCode::TOO_MANY_REQUESTS, _) if attempts < ATTEMPTS_MAX => {
                    thread::sleep(backoff.fail())
                }
                (status, body) => {
                    let text = String::from_utf8_lossy(&body[..body.len().min(300)]);
                    return Err(io::Error::other(format!("{} answered {status}: {text}", self.url)));
                }
            }
            attempts += 1;
        }
    }
}

impl SnapshotSource for GatewaySnapshots {
    fn newest_through(&self, last: BatchNumber) -> io::Result<Option<Manifest>> {
        let json = self.get(&format!("?through={}", last.0))?;
        if json == "null" { Ok(None) } else { Manifest::decode(&json).map(Some) }
    }

    fn part(&self, batch: BatchNumber, part: &Part) -> io::Result<Bytes> {
        self.get(&format!("/{}/{}", batch.0, hex::encode(part.hash)))
    }
}
