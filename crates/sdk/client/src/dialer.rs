//! Makes connections to one gateway: through any proxy, with any TLS, and with HTTP/2 on top.

use std::{error::Error, future::poll_fn, pin::pin, sync::Arc, task::Poll, time::Duration};

use bytes::Bytes;
use futures_util::FutureExt;
use h2::{
    Ping,
    client::{Builder, Connection, SendRequest},
};
use hyper_util::client::{
    legacy::connect::{HttpConnector, proxy::Tunnel},
    proxy::matcher::{Intercept, Matcher},
};
use keelhaul_api_types::connection_mark;
use keelhaul_environment::HttpsProxy;
use rustls::{
    ClientConfig, RootCertStore,
    crypto::{CryptoProvider, ring},
    pki_types::{CertificateDer, ServerName, pem::PemObject},
};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::TcpStream,
    time::{Instant, sleep, timeout},
};
use tokio_rustls::TlsConnector;
use tonic::codegen::{
    Service, StdError,
    http::{HeaderValue, Uri},
};

use crate::socket::{LastHeard, Socket};

/// A connection that brings nothing for this long is probed, and after as long again is made anew.
const KEEP_ALIVE: Duration = Duration::from_secs(3);
const WINDOW_BYTES: u32 = 16 << 20;
/// The most that HTTP/2 allows. Feeds that nobody reads fill their own windows, and must leave room for other calls' answers.
const CONNECTION_WINDOW_BYTES: u32 = u32::MAX >> 1;
const HEADERS_BYTES_MAX: u32 = 16 << 10;
/// So many calls may be open before the other end has said how many it takes.
const FIRST_STREAMS_MAX: usize = 100;

/// An open connection.
#[derive(Clone)]
pub struct Dialed {
    pub calls: SendRequest<Bytes>,
    /// What a gateway calls it, if that is its other end.
    pub mark: HeaderValue,
}

/// The way to one gateway.
pub struct Dialer {
    pub uri: Uri,
    proxy: Option<Intercept>,
    tls: Option<(TlsConnector, ServerName<'static>)>,
}

impl Dialer {
    /// For `https` it trusts the authority `ca`, or else the system's.
    pub fn new(url: &str, ca: Option<&str>) -> Result<Self, Box<dyn Error>> {
        let uri = url.trim_end_matches('/').parse::<Uri>().ok();
        let uri = uri.filter(|uri| matches!(uri.scheme_str(), Some("http" | "https")));
        let uri = uri.ok_or("it must be a URL that begins with http:// or https://")?;
        let mut tls = None;
        if uri.scheme_str() == Some("https") {
            let name = uri.host().unwrap_or_default().trim_matches(['[', ']']).to_owned();
            tls = Some((trusting(ca)?, name.try_into()?));
        }
        Ok(Self { proxy: proxy_for(&uri)?, uri, tls })
    }

    /// A new connection. Its task ends when it breaks, or nothing uses it any more.
    pub async fn dial(&self) -> Result<Dialed, StdError> {
        let socket = timeout(KEEP_ALIVE, self.reach()).await.map_err(|_| "connecting timed out")??;
        let mark = connection_mark([socket.local_addr()?, socket.peer_addr()?]).try_into()?;
        Ok(Dialed { calls: self.shake_hands(socket).await?, mark })
    }

    async fn shake_hands(&self, socket: TcpStream) -> Result<SendRequest<Bytes>, StdError> {
        let (socket, last_heard) = Socket::new(socket);
        let Some((connector, name)) = &self.tls else { return start(socket, last_heard).await };
        let handshake = timeout(KEEP_ALIVE, connector.connect(name.clone(), socket));
        let socket = handshake.await.map_err(|_| "the TLS handshake timed out")??;
        if socket.get_ref().1.alpn_protocol() != Some(b"h2") {
            return Err(rustls::Error::NoApplicationProtocol.into());
        }
        start(socket, last_heard).await
    }

    async fn reach(&self) -> Result<TcpStream, StdError> {
        let mut tcp = HttpConnector::new();
        tcp.enforce_http(false);
        tcp.set_nodelay(true);
        // The time is divided among a name's addresses.
        tcp.set_connect_timeout(Some(KEEP_ALIVE));
        let Some(proxy) = &self.proxy else { return Ok(tcp.call(self.uri.clone()).await?.into_inner()) };
        tcp.enforce_http(true);
        let tunnel = Tunnel::new(proxy.uri().clone(), tcp);
        let mut tunnel = proxy.basic_auth().cloned().into_iter().fold(tunnel, Tunnel::with_auth);
        Ok(tunnel.call(self.uri.clone()).await?.into_inner())
    }
}

fn trusting(ca: Option<&str>) -> Result<TlsConnector, Box<dyn Error>> {
    let authorities = match ca {
        Some(pem) => CertificateDer::pem_slice_iter(pem.as_bytes()).collect::<Result<_, _>>()?,
        None => rustls_native_certs::load_native_certs().certs,
    };
    if ca.is_none() && authorities.is_empty() {
        return Err("the system trusts no authority".into());
    }
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(authorities);
    #[expect(deprecated, reason = "ring lacks post-quantum key exchange, but builds with only a C compiler")]
    let provider = CryptoProvider::get_default().cloned().unwrap_or_else(|| ring::default_provider().into());
    let mut config = ClientConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots)
        .with_no_client_auth();
    config.alpn_protocols = vec![b"h2".into()];
    Ok(Arc::new(config).into())
}

pub fn proxy_for(uri: &Uri) -> Result<Option<Intercept>, &'static str> {
    let proxy = HttpsProxy::from_env().filter(|_| uri.scheme_str() == Some("https"));
    let Some(HttpsProxy { url, exceptions }) = proxy else { return Ok(None) };
    let matcher = Matcher::builder().https(url).no(exceptions).build_strict();
    Ok(matcher.map_err(|_| "HTTPS_PROXY is not a URL such as http://proxy:3128")?.intercept(uri))
}

trait Transport: AsyncRead + AsyncWrite + Unpin + Send + 'static {}
impl<S: AsyncRead + AsyncWrite + Unpin + Send + 'static> Transport for S {}

async fn start(socket: impl Transport, last_heard: LastHeard) -> Result<SendRequest<Bytes>, StdError> {
    let (calls, connection) = Builder::new()
        .initial_window_size(WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .initial_max_send_streams(FIRST_STREAMS_MAX)
        .max_header_list_size(HEADERS_BYTES_MAX)
        .enable_push(false)
        .handshake(socket)
        .await?;
    tokio::spawn(keep_alive(connection, last_heard));
    Ok(calls)
}

/// Works a connection until it ends, or has been silent for too long. Its calls hear of either.
async fn keep_alive(mut connection: Connection<impl Transport>, last_heard: LastHeard) {
    let mut pings = connection.ping_pong().expect("it is taken only here");
    let (mut alarm, mut pinged_at) = (pin!(sleep(KEEP_ALIVE)), None);
    poll_fn(|context| {
        // What has arrived is heard first, as this process may be the one that stood still.
        while connection.poll_unpin(context).is_pending() {
            if alarm.poll_unpin(context).is_pending() {
                return Poll::Pending;
            }
            let (now, heard_at) = (Instant::now(), last_heard.get());
            if pinged_at.take().is_some_and(|pinged_at| heard_at < pinged_at) {
                break;
            } else if now < heard_at + KEEP_ALIVE {
                alarm.as_mut().reset(heard_at + KEEP_ALIVE);
            } else {
                // If the last ping is still on its way, its answer does as well.
                _ = pings.poll_pong(context);
                _ = pings.send_ping(Ping::opaque());
                pinged_at = Some(now);
                alarm.as_mut().reset(now + KEEP_ALIVE);
            }
        }
        Poll::Ready(())
    })
    .await;
}

#[tokio::test]
async fn answers_that_nobody_reads_leave_room_for_those_of_other_calls() {
    use tonic::codegen::http::{Request, Response};
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(async move {
        let mut calls = h2::server::handshake(listener.accept().await.unwrap().0).await.unwrap();
        while let Some(Ok((_, mut reply))) = calls.accept().await {
            let mut answer = reply.send_response(Response::new(()), false).unwrap();
            answer.send_data(Bytes::from(vec![0; WINDOW_BYTES as usize]), true).unwrap();
        }
    });
    let (mut calls, mut unread) = (Dialer::new(&url, None).unwrap().dial().await.unwrap().calls, Vec::new());
    for _ in 0..3 {
        let (response, _) = calls.send_request(Request::get(&url).body(()).unwrap(), true).unwrap();
        let mut answer = response.await.unwrap().into_body();
        // It gives no room back, as if all of it still waited to be read.
        while timeout(Duration::from_secs(120), answer.data()).await.expect("it has no room").is_some() {}
        unread.push(answer);
    }
}
