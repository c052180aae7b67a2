//! An honest broker that uses what `bench` does not: the legs of its results, the log and statements.

use std::time::{Duration, Instant};

use anyhow::Context;
use bytes::Bytes;
use keelhaul_manifest::Manifest;
use reqwest::Method;
use serde::Serialize;
use serde_json::{Value, json};
use tokio::time::sleep;

use crate::{
    api::Caller,
    catalog::{Arena, transfer},
};

const PAUSE: Duration = Duration::from_millis(50);

/// The longest that each kind of call took, in milliseconds.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct BackOfficeWaits {
    /// A payment with `"legs": true`. A feed waits for the same thing.
    pub legs_ms: f64,
    /// The next page of its log.
    pub log_ms: f64,
    /// A statement of one account.
    pub statement_ms: f64,
    /// How many calls failed.
    pub failed: u64,
}

pub(crate) struct BackOffice {
    caller: Caller,
    arena: Arena,
}

impl BackOffice {
    pub async fn open(manifest: &Manifest, venue: &Caller, arena: &Arena) -> anyhow::Result<Self> {
        let key = venue.insist(Method::POST, "/v1/keys", &json!({"broker": arena.back_office().0})).await?;
        let caller = Caller::new(manifest, 0, key["key"].as_str().context("a new key has a secret")?)?;
        Ok(Self { caller, arena: *arena })
    }

    /// Makes each kind of call over and over, side by side.
    pub async fn watch(self, duration: Duration) -> BackOfficeWaits {
        let (_, account) = self.arena.back_office();
        let payment = json!({"txs": [transfer(account, account + 1, self.arena.cash(), 1)], "legs": true});
        let pay = |_: &Value| (Method::POST, "/v1/transactions".to_owned(), payment.to_string().into());
        let page = |last: &Value| {
            let from = last["next"].as_str().map_or(self.arena.first_seq.to_string(), str::to_owned);
            (Method::GET, format!("/v1/log?from={from}&limit=1"), Bytes::new())
        };
        let state = |_: &Value| (Method::GET, format!("/v1/accounts/{account}/statement"), Bytes::new());
        let (legs, log, statement) = tokio::join!(
            self.repeat(duration, pay),
            self.repeat(duration, page),
            self.repeat(duration, state)
        );
        let failed = legs.1 + log.1 + statement.1;
        BackOfficeWaits { legs_ms: legs.0, log_ms: log.0, statement_ms: statement.0, failed }
    }

    /// Repeats a call that is made from the last answer. Returns the longest wait, and how many calls failed.
    async fn repeat(
        &self,
        duration: Duration,
        call: impl Fn(&Value) -> (Method, String, Bytes),
    ) -> (f64, u64) {
        let (end, mut last, mut longest, mut failed) =
            (Instant::now() + duration, Value::Null, Duration::ZERO, 0);
        while Instant::now() < end {
            let ((method, path, body), began) = (call(&last), Instant::now());
            match self.caller.call(method, &path, body).await {
                Ok(answer) => last = serde_json::from_slice(&answer).unwrap_or_default(),
                Err(_) => failed += 1,
            }
            longest = longest.max(began.elapsed());
            sleep(PAUSE).await;
        }
        (longest.as_secs_f64() * 1e3, failed)
    }
}
