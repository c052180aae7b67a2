//! Reading requests. Whatever is wrong with one, the answer is an error in the API's own form.

use std::{fmt, sync::Arc};

use axum::{
    body::Bytes,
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
    body::{self, QUICK_BYTES_MAX, RequestBody},
    broker_quota::SPARE_BYTES,
    caller::Caller,
    deadline::Deadline,
    error_response::ErrorResponse,
};

/// What is parsed from a body takes at most so many times its size. The worst is a list of zeros.
const PARSED_FACTOR: usize = 3;
const _: () = assert!(MESSAGE_BYTES_MAX * PARSED_FACTOR <= SPARE_BYTES);
/// Far more than the longest field, which is a rule's module.
const STRING_BYTES_MAX: usize = 1 << 20;
/// So much is kept of each end of a parser's message, which repeats whatever it did not expect.
const MESSAGE_END_BYTES: usize = 200;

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
    let caller = caller_of(request);
    let body = digest(&caller, bytes_of(&caller, request).await?, Ok).await?;
    Ok((caller, body))
}

pub fn caller_of(request: &mut Request) -> Arc<Caller> {
    request.extensions_mut().remove().expect("every call with a body has been authenticated")
}

/// A body that is yet to be parsed.
pub async fn bytes_of(caller: &Caller, request: &mut Request<impl RequestBody>) -> Result<Bytes, Failure> {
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
    match request.headers().get(CONTENT_ENCODING) {
        Some(encoding) => Box::pin(super::encoding::decode(caller, encoding.clone(), bytes)).await,
        None => Ok(bytes),
    }
}

/// Parses a body, and gives what `reduce` makes of it, which must take no more memory than the body did. A large one is
/// parsed, reduced and dropped in its broker's turn, away from the threads that serve everybody.
pub async fn digest<Parsed: DeserializeOwned, T: Send + 'static>(
    caller: &Caller,
    bytes: Bytes,
    reduce: impl FnOnce(Parsed) -> Result<T, Failure> + Send + 'static,
) -> Result<T, Failure> {
    if bytes.len() <= QUICK_BYTES_MAX {
        return reduce(parse(&bytes).map_err(Failure::for_good)?);
    }
    Box::pin(caller.quota.compute_with_memory(bytes.len() * PARSED_FACTOR, move || {
        ensure_strings_are_short(&bytes).map_err(Failure::for_good)?;
        reduce(parse(&bytes).map_err(Failure::for_good)?)
    }))
    .await
}

/// The parser would quote a misplaced string in its error, at up to six times the length, and copy that at every level.
fn ensure_strings_are_short(json: &[u8]) -> Result<(), Failure> {
    let (mut bytes, mut start) = (json.iter().enumerate(), None);
    while let Some((place, byte)) = bytes.next() {
        match (byte, start) {
            (b'\\', _) => _ = bytes.next(),
            (b'"', None) => start = Some(place),
            (b'"', Some(first)) if place - first > STRING_BYTES_MAX => {
                let problem = format!("the string at byte {first} has over 1 MiB, which no field takes");
                return Err(Code::Malformed.because(problem));
            }
            (b'"', Some(_)) => start = None,
            _ => {}
        }
    }
    Ok(())
}

fn shortened(message: String) -> String {
    let head = message.floor_char_boundary(MESSAGE_END_BYTES);
    let tail = message.ceil_char_boundary(message.len().saturating_sub(MESSAGE_END_BYTES));
    if head < tail { format!("{}...{}", &message[..head], &message[tail..]) } else { message }
}

pub fn parse<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Failure> {
    let text = str::from_utf8(bytes)
        .map_err(|error| Code::Malformed.because(format_args!("the body is not UTF-8: {error}")))?;
    let text = text.strip_prefix('\u{feff}').unwrap_or(text);
    // Serde would also take the fields as an array.
    if !text.trim_start().starts_with('{') {
        return Err(Code::Malformed.because("the body must be a JSON object"));
    }
    serde_json::from_str(text).map_err(|error| Code::Malformed.because(shortened(error.to_string())))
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

/// A request's transactions. Only one more is kept than it may hold, and none after the first that is malformed.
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
        while self.0.len() <= REQUEST_TRANSACTIONS_MAX && !self.0.last().is_some_and(Draft::is_malformed) {
            let in_place = |error| de::Error::custom(format_args!("txs[{}]: {error}", self.0.len()));
            let Some(draft) = list.next_element().map_err(in_place)? else { return Ok(self) };
            self.0.push(draft);
        }
        while list.next_element::<IgnoredAny>()?.is_some() {}
        Ok(self)
    }
}
