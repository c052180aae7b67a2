//! What a listing may show.
//!
//! Others write to a store too. Consoles and copying tools mark a folder on S3 with an empty object whose name ends in a
//! slash, and `object_store` fails a whole listing for one name that it cannot parse. So what has no valid key is taken
//! out of S3's answer before the library sees it.
//!
//! The library would also take any other document for a listing of nothing, so only a whole listing is let through.

use object_store::{
    ClientOptions,
    client::{HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService},
};

use crate::{
    server_time::{ByServerTime, Credentials},
    transport::Transport,
};

/// No key has more parts, so a listing goes no deeper, whatever loops a folder's links make.
pub(crate) const PARTS_MAX: usize = 8;

/// Whether a name may stand between two slashes of a key.
pub(crate) fn is_part(name: &str) -> bool {
    !matches!(name, "" | "." | "..")
        && name.bytes().all(|it| it.is_ascii_alphanumeric() || b"-_.".contains(&it))
}

/// Whether a key is valid, and lies below a folder.
pub(crate) fn is_below(key: &str, folder: &str) -> bool {
    let rest = if folder.is_empty() {
        Some(key)
    } else {
        key.strip_prefix(folder).and_then(|it| it.strip_prefix('/'))
    };
    rest.is_some_and(|rest| rest.split('/').all(is_part))
}

/// Makes the HTTP client of a bucket.
#[derive(Debug)]
pub(crate) struct Connector(pub Credentials);

#[derive(Debug)]
struct Sieve(HttpClient);

impl HttpConnector for Connector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let timely = ByServerTime::new(HttpClient::new(Transport::new(options)?), self.0.clone());
        Ok(HttpClient::new(Sieve(HttpClient::new(timely))))
    }
}

#[async_trait::async_trait]
impl HttpService for Sieve {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let is_listing = request.uri().query().is_some_and(|query| query.contains("list-type=2"));
        let response = self.0.execute(request).await?;
        if !is_listing || !response.status().is_success() {
            return Ok(response);
        }
        let (head, body) = response.into_parts();
        let xml = sift(&String::from_utf8_lossy(&body.bytes().await?), "Contents", "<Key>", "</Key>");
        if !is_whole(&xml) {
            return Err(HttpError::new_boxed(HttpErrorKind::Interrupted, "it is no whole listing".into()));
        }
        Ok(HttpResponse::from_parts(head, sift(&xml, "CommonPrefixes", "<Prefix>", "/</Prefix>").into()))
    }
}

/// Whether a document ends as a listing does, and says how to go on if there is more.
fn is_whole(xml: &str) -> bool {
    let last_tag = xml.trim_end().rsplit('<').next().unwrap_or_default();
    let is_closed = last_tag.starts_with("/List") && last_tag.ends_with('>')
        || last_tag.starts_with("List") && last_tag.ends_with("/>");
    is_closed && (!xml.contains("<IsTruncated>true") || xml.contains("<NextContinuationToken>"))
}

/// Drops each element whose name, which lies between `before` and `after`, does not end in a valid part. The parts
/// before the last are those of the folder that was asked for.
fn sift(xml: &str, element: &str, before: &str, after: &str) -> String {
    let (open, close) = (format!("<{element}>"), format!("</{element}>"));
    let has_valid_name = |inside: &str| {
        let name = inside.split_once(before).and_then(|(_, rest)| rest.split_once(after));
        name.and_then(|(name, _)| name.rsplit('/').next()).is_some_and(is_part)
    };
    let kept = xml.split_inclusive(&close).map(|stretch| match stretch.split_once(&open) {
        Some((outside, inside)) if stretch.ends_with(&close) && !has_valid_name(inside) => outside,
        _ => stretch,
    });
    kept.collect()
}
