//! Fetching snapshots from a gateway, for those who cannot reach the venue's store.

use std::{io, thread, time::Duration};

use bytes::Bytes;
use keelhaul_protocol::{
    settlement::BatchNumber,
    timing::{Backoff, CLIENT_ATTEMPT_TIMEOUT},
};
use keelhaul_snapshot::{Manifest, PART_BYTES_MAX, Part, SnapshotSource};
use reqwest::StatusCode;
use tokio::runtime::Runtime;

/// A gateway serves only a few downloads at once. This many tries take half a minute.
const ATTEMPTS_MAX: u32 = 20;

/// The snapshots that a gateway serves. It has a runtime of its own, so async code must use it from another thread.
pub struct GatewaySnapshots {
    runtime: Runtime,
    http: reqwest::Client,
    url: String,
}

impl GatewaySnapshots {
    /// Fetches from the gateway at this URL, and trusts the certificate authority in this PEM text as well.
    pub fn new(url: &str, authority: Option<&str>) -> io::Result<Self> {
        let mut builder = reqwest::Client::builder()
            .connect_timeout(CLIENT_ATTEMPT_TIMEOUT)
            .read_timeout(CLIENT_ATTEMPT_TIMEOUT);
        if let Some(pem) = authority {
            builder = builder.add_root_certificate(
                reqwest::Certificate::from_pem(pem.as_bytes()).map_err(io::Error::other)?,
            );
        }
        Ok(Self {
            runtime: tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?,
            http: builder.build().map_err(io::Error::other)?,
            url: format!("{}/v1/snapshots", url.trim_end_matches('/')),
        })
    }

    fn get(&self, path: &str) -> io::Result<Bytes> {
        let mut backoff = Backoff::new(Duration::from_millis(100), Duration::from_secs(2));
        let mut attempts = 1;
        loop {
            match self.runtime.block_on(self.get_once(path))? {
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

    async fn get_once(&self, path: &str) -> io::Result<(StatusCode, Vec<u8>)> {
        let mut response =
            self.http.get(format!("{}{path}", self.url)).send().await.map_err(io::Error::other)?;
        let mut body = Vec::new();
        while let Some(chunk) = response.chunk().await.map_err(io::Error::other)? {
            body.extend_from_slice(&chunk);
            if body.len() > PART_BYTES_MAX {
                return Err(io::Error::other("the gateway's answer is too long"));
            }
        }
        Ok((response.status(), body))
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
