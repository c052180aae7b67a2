//! Signing calls to S3 by the server's clock, once it has refused this machine's.
//!
//! S3 takes no signature that is over 15 minutes off. The library signs only by the machine's clock, so such a call is signed
//! again here, by Signature Version 4, over the same headers.

use std::sync::{
    Arc, OnceLock, Weak,
    atomic::{AtomicI64, Ordering},
};

use chrono::{DateTime, TimeDelta, Utc};
use object_store::{
    CredentialProvider,
    aws::AwsCredential,
    client::{HttpClient, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService},
};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use ring::{digest, hmac};

/// A refusal by a server whose clock is closer than this has another cause.
const SKEW_SECONDS_MIN: i64 = 120;
const RESERVED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'.').remove(b'_').remove(b'~');

/// A bucket's credentials, which are known only after its clients are made.
pub(crate) type Credentials = Arc<OnceLock<Weak<dyn CredentialProvider<Credential = AwsCredential>>>>;

#[derive(Debug)]
pub(crate) struct ByServerTime {
    client: HttpClient,
    credentials: Credentials,
    /// How far the server's clock was ahead at its last refusal, or 0 if that cannot have been the cause.
    skew_seconds: AtomicI64,
}

impl ByServerTime {
    pub fn new(client: HttpClient, credentials: Credentials) -> Self {
        Self { client, credentials, skew_seconds: 0.into() }
    }

    async fn send(&self, mut request: HttpRequest, skew_seconds: i64) -> Result<HttpResponse, HttpError> {
        if let Some(provider) = self.credentials.get().filter(|_| skew_seconds != 0).and_then(Weak::upgrade) {
            let credential = provider.get_credential().await;
            let credential = credential.map_err(|error| HttpError::new(HttpErrorKind::Request, error))?;
            sign_again(&mut request, &credential, now() + TimeDelta::seconds(skew_seconds)).ok_or_else(
                || HttpError::new_boxed(HttpErrorKind::InvalidRequest, "it cannot be signed again".into()),
            )?;
        }
        self.client.execute(request).await
    }
}

#[async_trait::async_trait]
impl HttpService for ByServerTime {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        // Those that fetch the credentials are not signed.
        if !request.headers().contains_key("x-amz-date") {
            return self.client.execute(request).await;
        }
        let assumed = self.skew_seconds.load(Ordering::Relaxed);
        let response = self.send(request.clone(), assumed).await?;
        let Some(skew) = skew_of_refusal(&response).filter(|skew| (skew - assumed).abs() >= SKEW_SECONDS_MIN)
        else {
            return Ok(response);
        };
        self.skew_seconds.store(skew, Ordering::Relaxed);
        self.send(request, skew).await
    }
}

fn now() -> DateTime<Utc> {
    std::time::SystemTime::now().into()
}

/// The answer to a HEAD has no body that could name the cause, so only the date is read.
fn skew_of_refusal(response: &HttpResponse) -> Option<i64> {
    let date =
        response.headers().get("date").filter(|_| matches!(response.status().as_u16(), 400 | 401 | 403))?;
    let skew = DateTime::parse_from_rfc2822(date.to_str().ok()?).ok()?.timestamp() - now().timestamp();
    Some(if skew.abs() < SKEW_SECONDS_MIN { 0 } else { skew })
}

fn sign_again(request: &mut HttpRequest, credential: &AwsCredential, at: DateTime<Utc>) -> Option<()> {
    let old = request.headers().get("authorization")?.to_str().ok()?.to_owned();
    let (scope, rest) = old.split_once(", SignedHeaders=")?;
    let (region, names) = (scope.rsplit('/').nth(2)?, rest.split(',').next()?);
    let stamp = at.format("%Y%m%dT%H%M%SZ").to_string();
    let scope = format!("{}/{region}/s3/aws4_request", at.format("%Y%m%d"));
    request.headers_mut().insert("x-amz-date", stamp.parse().ok()?);
    if let Some(token) = &credential.token {
        request.headers_mut().insert("x-amz-security-token", token.parse().ok()?);
    }

    let hash = hex::encode(digest::digest(&digest::SHA256, canonical_form(request, names)?.as_bytes()));
    let text = format!("AWS4-HMAC-SHA256\n{stamp}\n{scope}\n{hash}");
    let sign = |key: Vec<u8>, part: &str| {
        hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &key), part.as_bytes()).as_ref().to_vec()
    };
    let secret = format!("AWS4{}", credential.secret_key).into_bytes();
    let (id, signature) =
        (&credential.key_id, hex::encode(scope.split('/').chain([&*text]).fold(secret, sign)));
    let new =
        format!("AWS4-HMAC-SHA256 Credential={id}/{scope}, SignedHeaders={names}, Signature={signature}");
    request.headers_mut().insert("authorization", new.parse().ok()?).map(drop)
}

fn canonical_form(request: &HttpRequest, names: &str) -> Option<String> {
    let url = store_http::Url::parse(&request.uri().to_string()).ok()?;
    let encode = |text: &str| utf8_percent_encode(text, RESERVED).to_string();
    let mut query = Vec::from_iter(url.query_pairs().map(|(name, value)| [encode(&name), encode(&value)]));
    query.sort();
    let query = Vec::from_iter(query.iter().map(|pair| pair.join("="))).join("&");
    let header = |name: &str| match name {
        "host" => Some(url.authority().to_owned()),
        _ => Some(Vec::from_iter(request.headers().get(name)?.to_str().ok()?.split_whitespace()).join(" ")),
    };
    let lines = names.split(';').map(|name| Some(format!("{name}:{}\n", header(name)?)));
    let (lines, body_hash) = (lines.collect::<Option<String>>()?, header("x-amz-content-sha256")?);
    Some([request.method().as_str(), url.path(), &query, &lines, names, &body_hash].join("\n"))
}

#[test]
fn for_the_same_time_it_makes_the_signature_that_the_library_does() {
    for (uri, token) in [
        ("http://127.0.0.1:9000/bucket/z%25C3/a.b", None),
        (
            "https://localhost/bucket?list-type=2&prefix=a+b%2F%7E*&delimiter=%2F&continuation-token=%3D",
            Some("t"),
        ),
    ] {
        let credential =
            AwsCredential { key_id: "id".into(), secret_key: "dummy".into(), token: token.map(Into::into) };
        let mut request = HttpRequest::new("body".to_owned().into());
        *request.uri_mut() = uri.parse().unwrap();
        request.headers_mut().insert("if-none-match", "*".parse().unwrap());
        object_store::aws::AwsAuthorizer::new(&credential, "s3", "any")
            .try_authorize(&mut request, None)
            .unwrap();
        let expected = request.headers().clone();
        let at =
            chrono::NaiveDateTime::parse_from_str(expected["x-amz-date"].to_str().unwrap(), "%Y%m%dT%H%M%SZ");
        sign_again(&mut request, &credential, DateTime::UNIX_EPOCH).unwrap();
        assert_ne!(request.headers()["authorization"], expected["authorization"]);
        sign_again(&mut request, &credential, at.unwrap().and_utc()).unwrap();
        assert_eq!(*request.headers(), expected);
    }
}
