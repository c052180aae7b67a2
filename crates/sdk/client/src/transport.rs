//! Reaching a gateway through whatever lies between, and saying why that failed.

use std::error::Error;

use keelhaul_api_types::{MESSAGE_BYTES_MAX, failure_of};
use keelhaul_timing::CLIENT_ATTEMPT_TIMEOUT;
use tonic::{Request, Status};

use crate::{
    Code, Failure,
    channel::Channel,
    dialer::{Dialer, proxy_for},
    link::Rpc,
};

/// The way to a gateway. Any path in the URL goes before each call's.
pub fn dial(url: &str, ca: Option<&str>) -> Result<Channel, Failure> {
    let dialer = Dialer::new(url, ca).map_err(|error| {
        Code::Malformed.because(format_args!("cannot use the gateway {url}: {}", causes(&*error)))
    })?;
    Ok(Channel::new(dialer))
}

pub fn rpc(channel: &Channel) -> Rpc {
    Rpc::with_origin(channel.clone(), channel.uri().clone()).max_decoding_message_size(MESSAGE_BYTES_MAX)
}

/// A request that shows a key.
pub fn with_key<Message>(message: Message, key: &str) -> Request<Message> {
    let mut request = Request::new(message);
    // What cannot go in a header is no key, and the gateway will say so.
    if let Ok(bearer) = format!("Bearer {key}").parse() {
        request.metadata_mut().insert("authorization", bearer);
    }
    request
}

/// Why one call to one gateway failed.
pub enum CallError {
    /// The gateway said so.
    Gateway(Failure),
    /// No gateway's answer came, so the call may or may not have reached one. This names the URL and the cause.
    Transport(String),
}

impl CallError {
    pub fn of(url: &str, status: &Status) -> Self {
        failure_of(status).map_or_else(|| Self::at(url, &explain(status)), Self::Gateway)
    }

    pub fn silence(url: &str) -> Self {
        Self::at(url, "it did not answer in time")
    }

    pub fn at(url: &str, cause: &str) -> Self {
        Self::Transport(match url.parse().ok().and_then(|uri| proxy_for(&uri).ok()?) {
            Some(proxy) => format!("{url}, through the proxy {}: {cause}", proxy.uri()),
            None => format!("{url}: {cause}"),
        })
    }
}

/// Makes a call to the gateway at this URL, and waits as long as one may take.
pub async fn attempt<Reply>(
    url: &str,
    call: impl Future<Output = Result<Reply, Status>>,
) -> Result<Reply, CallError> {
    let result = tokio::time::timeout(CLIENT_ATTEMPT_TIMEOUT, call).await;
    result.map_err(|_| CallError::silence(url))?.map_err(|status| CallError::of(url, &status))
}

/// The failure of a call that met only these errors of the transport.
pub fn unanswered<'a>(causes: impl IntoIterator<Item = &'a String>) -> Failure {
    let causes = Vec::from_iter(causes.into_iter().map(String::as_str)).join("; ");
    Code::Unavailable.because(format_args!("no gateway answers at {causes}"))
}

fn explain(status: &Status) -> String {
    let cause = status.source().map_or_else(|| status.message().to_owned(), causes);
    // The libraries have no public types for these.
    let hint = if cause.contains("InvalidContentType") {
        " (the port does not speak TLS)"
    } else if ["invalid size", "FRAME_SIZE", "connection closed because"]
        .iter()
        .any(|sign| cause.contains(sign))
    {
        " (the port may expect TLS, or be a proxy's that does not pass gRPC on)"
    } else if ["NoApplicationProtocol", "support any known protocol"].iter().any(|sign| cause.contains(sign))
    {
        " (a proxy does not offer HTTP/2, which gRPC needs)"
    } else {
        ""
    };
    cause + hint
}

/// An error with all that led to it. Some layers repeat the one beneath them.
pub fn causes(error: &(dyn Error + 'static)) -> String {
    let mut causes =
        Vec::from_iter(std::iter::successors(Some(error), |&cause| cause.source()).map(ToString::to_string));
    causes.dedup_by(|cause, above| above.contains(cause.as_str()));
    causes.join(": ")
}
