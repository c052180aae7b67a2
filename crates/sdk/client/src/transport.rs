//! Reaching a gateway through whatever lies between, and saying why that failed.

use std::{
    error::Error,
    task::{Context, Poll},
    time::Duration,
};

use futures_util::{FutureExt, future::Map};
use hyper_util::client::{
    legacy::connect::{HttpConnector, proxy::Tunnel},
    proxy::matcher::{Intercept, Matcher},
};
use keelhaul_api_types::{MESSAGE_BYTES_MAX, failure_of};
use keelhaul_environment::HttpsProxy;
use keelhaul_timing::CLIENT_ATTEMPT_TIMEOUT;
use tonic::{
    Status,
    body::Body,
    codegen::{
        Service, StdError,
        http::{Request, Response, StatusCode, header},
    },
    transport::{Certificate, Channel, ClientTlsConfig, Endpoint, Uri},
};

use crate::{Code, Failure, link::Rpc};

/// A connection that carries nothing for this long is probed, and after as long again is made anew.
const KEEP_ALIVE: Duration = Duration::from_secs(3);
const WINDOW_BYTES: u32 = 16 << 20;

/// A connection that is made when first used, and again whenever it breaks. Any path in the URL goes before each call's.
pub fn dial(url: &str, ca: Option<&str>) -> Result<Rpc, Failure> {
    let connect = || -> Result<Rpc, Box<dyn Error>> {
        let uri = url.trim_end_matches('/').parse::<Uri>().ok();
        let uri = uri.filter(|uri| matches!(uri.scheme_str(), Some("http" | "https")));
        let uri = uri.ok_or("it must be a URL that begins with http:// or https://")?;
        let mut endpoint = Endpoint::from(uri.clone())
            .connect_timeout(KEEP_ALIVE)
            .http2_keep_alive_interval(KEEP_ALIVE)
            .keep_alive_timeout(KEEP_ALIVE)
            .initial_stream_window_size(WINDOW_BYTES)
            .initial_connection_window_size(2 * WINDOW_BYTES);
        if uri.scheme_str() == Some("https") {
            let tls = ClientTlsConfig::new().timeout(KEEP_ALIVE);
            let tls = tls.domain_name(uri.host().unwrap_or_default().trim_matches(['[', ']']));
            endpoint = endpoint.tls_config(match ca {
                Some(pem) => tls.ca_certificate(Certificate::from_pem(pem)),
                None => tls.with_native_roots(),
            })?;
        }
        let Some(proxy) = proxy_for(&uri)? else {
            return Ok(Rpc::with_origin(GrpcOnly(endpoint.connect_lazy()), uri));
        };
        let mut tcp = HttpConnector::new();
        tcp.set_nodelay(true);
        let tunnel = Tunnel::new(proxy.uri().clone(), tcp);
        let tunnel = proxy.basic_auth().cloned().into_iter().fold(tunnel, Tunnel::with_auth);
        Ok(Rpc::with_origin(GrpcOnly(endpoint.connect_with_connector_lazy(tunnel)), uri))
    };
    match connect() {
        Ok(rpc) => Ok(rpc.max_decoding_message_size(MESSAGE_BYTES_MAX)),
        Err(error) => {
            Err(Code::Malformed.because(format_args!("cannot use the gateway {url}: {}", causes(&*error))))
        }
    }
}

fn proxy_for(uri: &Uri) -> Result<Option<Intercept>, &'static str> {
    let proxy = HttpsProxy::from_env().filter(|_| uri.scheme_str() == Some("https"));
    let Some(HttpsProxy { url, exceptions }) = proxy else { return Ok(None) };
    let matcher = Matcher::builder().https(url).no(exceptions).build_strict();
    Ok(matcher.map_err(|_| "HTTPS_PROXY is not a URL such as http://proxy:3128")?.intercept(uri))
}

/// A connection on which a web page or a redirect is an error that says so. The library would read it as messages.
#[derive(Clone)]
pub struct GrpcOnly(Channel);

type Answer<Error> = Result<Response<Body>, Error>;

impl Service<Request<Body>> for GrpcOnly {
    type Response = Response<Body>;
    type Error = StdError;
    type Future = Map<
        <Channel as Service<Request<Body>>>::Future,
        fn(Answer<tonic::transport::Error>) -> Answer<StdError>,
    >;

    fn poll_ready(&mut self, context: &mut Context<'_>) -> Poll<Result<(), StdError>> {
        self.0.poll_ready(context).map_err(Into::into)
    }

    fn call(&mut self, request: Request<Body>) -> Self::Future {
        self.0.call(request).map(|answer| ensure_grpc(answer?))
    }
}

fn ensure_grpc(response: Response<Body>) -> Answer<StdError> {
    let text = |name| response.headers().get(name)?.to_str().ok();
    let (status, kind) = (response.status(), text(header::CONTENT_TYPE).unwrap_or("no content"));
    if status == StatusCode::OK && kind.starts_with("application/grpc") {
        return Ok(response);
    }
    let target = text(header::LOCATION).map(|url| format!(", to {url}")).unwrap_or_default();
    let server = text(header::SERVER).map(|name| format!(", from {name}")).unwrap_or_default();
    Err(format!("the answer is not a gateway's: HTTP {status}{target} ({kind}{server})").into())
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
    } else if ["invalid size", "FRAME_SIZE", "canceled: connection closed"]
        .iter()
        .any(|sign| cause.contains(sign))
    {
        " (the port may expect TLS, or be a proxy's that does not pass gRPC on)"
    } else if cause.contains("NoApplicationProtocol") {
        " (a proxy does not offer HTTP/2, which gRPC needs)"
    } else {
        ""
    };
    cause + hint
}

/// An error with all that led to it. Some layers repeat the one beneath them.
fn causes(error: &(dyn Error + 'static)) -> String {
    let mut causes =
        Vec::from_iter(std::iter::successors(Some(error), |&cause| cause.source()).map(ToString::to_string));
    causes.dedup_by(|cause, above| above.contains(cause.as_str()));
    causes.join(": ")
}
