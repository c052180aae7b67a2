//! Reading requests. Whatever is wrong with one, the answer is an error in the API's own form.

use std::{fmt, sync::Arc};

use axum::{
    extract::{FromRequestParts, Path, Query, Request},
    http::{header::CONTENT_ENCODING, request::Parts},
};
use keelhaul_api_types::MESSAGE_BYTES_MAX;
use keelhaul_clearing::json::Draft;
use keelhaul_protocol::api::{Code, Failure, REQUEST_TRANSACTIONS_MAX};
use serde::{
    Deserialize, Deserializer,
    de::{self, DeserializeOwned, IgnoredAny, SeqAccess, Visitor},
};

use crate::{
    body::{self, RequestBody},
    caller::Caller,
    deadline::Deadline,
    error_response::ErrorResponse,
};

/// A body up to this size is parsed in about a millisecond, and so on the spot.
const QUICK_BYTES_MAX: usize = 256 << 10;

/// The query string. A parameter that a route does not know is refused, so that a mistyped filter cannot pass for none.
pub struct Parameters<T>(pub T);
/// The parts of the path that vary.
pub struct Name<T>(pub T);

pub fn malformed(problem: impl fmt::Display) -> ErrorResponse {
    ErrorResponse(Code::Malformed.because(problem))
}

/// Reads a body in JSON, whatever its content type says. Such a call takes no parameters.
pub async fn body<T: DeserializeOwned + Send + 'static>(
    request: &mut Request,
) -> Result<(Arc<Caller>, T), Failure> {
    let caller: Arc<Caller> =
        request.extensions_mut().remove().expect("every call with a body has been authenticated");
    body_of(&caller, request).await.map(|body| (caller, body))
}

/// The same, for a request that has not passed the router.
pub async fn body_of<T: DeserializeOwned + Send + 'static>(
    caller: &Caller,
    request: &mut Request<impl RequestBody>,
) -> Result<T, Failure> {
    let reading = async {
        let bytes = body::read(request.body_mut(), MESSAGE_BYTES_MAX, &caller.memory).await;
        if bytes.is_err() {
            body::discard(request.body_mut()).await;
        }
        bytes
    };
    let bytes = Deadline::of_body(caller.arrived_at).keep(reading).await?;
    if request.uri().query().is_some_and(|query| !query.trim_matches('&').is_empty()) {
        return Err(Code::Malformed.because("this call takes no query parameter"));
    }
    let bytes = match request.headers().get(CONTENT_ENCODING) {
        Some(encoding) => Box::pin(super::encoding::decode(caller, encoding.clone(), bytes)).await?,
        None => bytes,
    };
    let is_quick = bytes.len() <= QUICK_BYTES_MAX;
    let body =
        if is_quick { parse(&bytes) } else { Box::pin(caller.quota.compute(move || parse(&bytes))).await };
    body.map_err(Failure::for_good)
}

pub fn parse<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Failure> {
    let text = str::from_utf8(bytes)
        .map_err(|error| Code::Malformed.because(format_args!("the body is not UTF-8: {error}")))?;
    let text = text.strip_prefix('\u{feff}').unwrap_or(text);
    // Serde would also take the fields as an array.
    if !text.trim_start().starts_with('{') {
        return Err(Code::Malformed.because("the body must be a JSON object"));
    }
    serde_json::from_str(text).map_err(|error| Code::Malformed.because(error))
}

impl<T: DeserializeOwned, State: Send + Sync> FromRequestParts<State> for Parameters<T> {
    type Rejection = ErrorResponse;

    async fn from_request_parts(parts: &mut Parts, _: &State) -> Result<Self, ErrorResponse> {
        Query::try_from_uri(&parts.uri)
            .map(|query| Self(query.0))
            .map_err(|fault| malformed(fault.body_text()))
    }
}

impl<T: DeserializeOwned + Send, State: Send + Sync> FromRequestParts<State> for Name<T> {
    type Rejection = ErrorResponse;

    async fn from_request_parts(parts: &mut Parts, state: &State) -> Result<Self, ErrorResponse> {
        let path = Path::from_request_parts(parts, state).await;
        path.map(|path| Self(path.0)).map_err(|fault| malformed(fault.body_text()))
    }
}

/// A whole number, as a JSON number or a string of digits.
pub struct Whole<T>(pub T);

impl<'de, T: TryFrom<u64>> Deserialize<'de> for Whole<T> {
    fn deserialize<D: Deserializer<'de>>(json: D) -> Result<Self, D::Error> {
        let number = json.deserialize_any(WholeVisitor)?;
        T::try_from(number).map(Self).map_err(|_| de::Error::custom(format_args!("{number} is out of range")))
    }
}

struct WholeVisitor;

impl Visitor<'_> for WholeVisitor {
    type Value = u64;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a whole number")
    }

    fn visit_u64<E>(self, number: u64) -> Result<u64, E> {
        Ok(number)
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<u64, E> {
        let number = text.parse().ok().filter(|_| !text.starts_with('+'));
        number.ok_or_else(|| E::invalid_value(de::Unexpected::Other("this string"), &self))
    }
}

/// A request's transactions. Only one more is kept than it may hold.
pub struct Drafts(pub Vec<Draft>);

impl<'de> Deserialize<'de> for Drafts {
    fn deserialize<D: Deserializer<'de>>(json: D) -> Result<Self, D::Error> {
        json.deserialize_seq(Self(Vec::new()))
    }
}

impl<'de> Visitor<'de> for Drafts {
    type Value = Self;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("field `txs` to be a list of transactions")
    }

    fn visit_seq<List: SeqAccess<'de>>(mut self, mut list: List) -> Result<Self, List::Error> {
        while self.0.len() <= REQUEST_TRANSACTIONS_MAX {
            let in_place = |error| de::Error::custom(format_args!("txs[{}]: {error}", self.0.len()));
            let Some(draft) = list.next_element().map_err(in_place)? else { return Ok(self) };
            self.0.push(draft);
        }
        while list.next_element::<IgnoredAny>()?.is_some() {}
        Ok(self)
    }
}
