//! Plain calls to the HTTP API.

use std::time::{Duration, Instant};

use anyhow::bail;
use bytes::Bytes;
use keelhaul_manifest::Manifest;
use reqwest::{Certificate, Method};
use serde_json::Value;

/// Longer than a gateway may take.
const CALL_TIMEOUT: Duration = Duration::from_secs(6);
/// The venue gives up on a remedy, or on a step of the set-up, after this long.
const RETRY_TIME_MAX: Duration = Duration::from_secs(30);

/// Somebody with a key, at one gateway.
#[derive(Clone)]
pub(crate) struct Caller {
    http: reqwest::Client,
    gateway: String,
    key: String,
}

impl Caller {
    pub fn new(manifest: &Manifest, gateway: usize, key: &str) -> anyhow::Result<Self> {
        let mut builder = reqwest::Client::builder().timeout(CALL_TIMEOUT);
        if let Some(ca) = manifest.gateway_authority() {
            builder = builder.add_root_certificate(Certificate::from_pem(ca.as_bytes())?);
        }
        Ok(Self { http: builder.build()?, gateway: manifest.gateways[gateway].clone(), key: key.to_owned() })
    }

    /// The answer's body, or the API's error. A broken connection counts as the error `no_answer`.
    pub async fn call(&self, method: Method, path: &str, body: Bytes) -> Result<Bytes, Value> {
        let request = self.http.request(method, format!("{}{path}", self.gateway)).bearer_auth(&self.key);
        let answer = async {
            let response = request.body(body).send().await?;
            Ok::<_, reqwest::Error>((response.status(), response.bytes().await?))
        };
        match answer.await {
            Ok((status, body)) if status.is_success() => Ok(body),
            Ok((_, body)) => Err(serde_json::from_slice::<Value>(&body).unwrap_or_default()["error"].take()),
            Err(error) => Err(serde_json::json!({"code": "no_answer", "message": error.to_string()})),
        }
    }

    /// Reads an answer away as it comes, however long it is, and says how the call ended. Only a path under `/v1/`
    /// is not gRPC.
    pub async fn drain(&self, method: Method, path: &str, body: Bytes) -> String {
        let mut request = self.http.request(method, format!("{}{path}", self.gateway)).body(body);
        if !self.key.is_empty() {
            request = request.bearer_auth(&self.key);
        }
        if !path.starts_with("/v1/") {
            request = request.header("content-type", "application/grpc");
        }
        let Ok(mut response) = request.send().await else { return "no_answer".to_owned() };
        let ending = match response.headers().get("grpc-status") {
            Some(status) => format!("gRPC {}", String::from_utf8_lossy(status.as_bytes())),
            None => format!("HTTP {}", response.status().as_u16()),
        };
        while let Ok(Some(_)) = response.chunk().await {}
        ending
    }

    /// Repeats a call for as long as it fails for a reason that may pass.
    pub async fn insist(&self, method: Method, path: &str, body: &Value) -> anyhow::Result<Value> {
        const PASSING: [&str; 5] =
            ["overloaded", "settlement_backlog", "unavailable", "outcome_unknown", "no_answer"];
        let (began, mut is_in_doubt) = (Instant::now(), false);
        loop {
            match self.call(method.clone(), path, body.to_string().into()).await {
                Ok(body) => return Ok(serde_json::from_slice(&body)?),
                // The earlier copy has deleted it.
                Err(error) if method == Method::DELETE && is_in_doubt && error["code"] == "not_found" => {
                    return Ok(Value::Null);
                }
                Err(error)
                    if PASSING.iter().any(|code| error["code"] == *code)
                        && began.elapsed() < RETRY_TIME_MAX =>
                {
                    is_in_doubt |= error["code"] == "outcome_unknown" || error["code"] == "no_answer";
                    tokio::time::sleep(Duration::from_millis(20)).await;
                }
                Err(error) => bail!("{method} {path} failed: {error}"),
            }
        }
    }
}
