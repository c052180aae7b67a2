//! Asking a node something over HTTP.

use std::{
    io::{self, Write},
    net::{TcpStream, ToSocketAddrs},
    thread,
    time::Duration,
};

use keelhaul_runtime::Tls;
use reqwest::blocking::{Client, RequestBuilder};
use rustls::ClientConfig;
use socket2::{SockAddr, Socket, Type};

use crate::Config;

/// A paused node takes the connection and then says nothing.
const ANSWER_TIME_MAX: Duration = Duration::from_secs(3);

/// Whether anything takes connections at a node's HTTP port.
pub fn is_in_reach(config: &Config) -> bool {
    connect(config).is_ok()
}

/// Sends these bytes to a node's HTTP port, with no handshake, and waits for no answer.
pub fn leave(config: &Config, bytes: &[u8]) -> io::Result<()> {
    connect(config)?.write_all(bytes)
}

fn connect(config: &Config) -> io::Result<TcpStream> {
    let mut addresses = config.http_address().to_socket_addrs()?;
    addresses.find_map(|address| connect_to(address.into()).ok()).ok_or(io::ErrorKind::NotConnected.into())
}

/// The end of TCP's handshake waits to go with the first bytes, so that no node accepts the connection without them.
fn connect_to(address: SockAddr) -> io::Result<TcpStream> {
    let socket = Socket::new(address.domain(), Type::STREAM, None)?;
    // Not every kernel has the option, and no node must seem to be out of reach for that.
    #[cfg(target_os = "linux")]
    let _ = socket.set_tcp_quickack(false);
    socket.connect_timeout(&address, ANSWER_TIME_MAX)?;
    Ok(socket.into())
}

/// The body of a successful answer to a `GET`.
pub fn get(config: &Config, path: &str) -> anyhow::Result<String> {
    ask(config, |client, url| client.get(url + path))
}

/// The same for the request that `make` makes of a client and the node's URL. With TLS, only that very node can answer.
pub fn ask(
    config: &Config,
    make: impl FnOnce(&Client, String) -> RequestBuilder + Send,
) -> anyhow::Result<String> {
    let ask = || {
        let (name, addresses) =
            (Tls::subject(config.name), Vec::from_iter(config.http_address().to_socket_addrs()?));
        let client = Client::builder()
            .no_proxy()
            .timeout(ANSWER_TIME_MAX)
            .resolve_to_addrs(&name.to_str(), &addresses);
        let (scheme, client) = match config.identity()?.tls {
            Some(tls) => ("https", client.use_preconfigured_tls(ClientConfig::clone(&tls.dialing))),
            None => ("http", client),
        };
        let url = format!("{scheme}://{}:{}", name.to_str(), config.http_port);
        Ok(make(&client.build()?, url).send()?.error_for_status()?.text()?)
    };
    // The caller may be async, and a blocking client must not run on its thread.
    thread::scope(|scope| scope.spawn(ask).join().expect("asking does not panic"))
}

#[test]
#[cfg(target_os = "linux")]
fn a_connection_cannot_be_accepted_ahead_of_its_first_bytes() {
    let is_held_back = |connect: fn(SockAddr) -> io::Result<TcpStream>| {
        let attempts = std::iter::repeat_with(|| {
            let (port, began) =
                (std::net::TcpListener::bind("127.0.0.1:0").unwrap(), std::time::Instant::now());
            port.set_nonblocking(true).unwrap();
            let _socket = connect(port.local_addr().unwrap().into()).unwrap();
            thread::sleep(Duration::from_millis(5));
            (port.accept().is_err(), began.elapsed())
        });
        // The kernel waits for only 200 ms, so an attempt that a busy machine has held up shows nothing.
        let mut prompt = attempts.filter(|&(_, time)| time < Duration::from_millis(100)).take(20);
        prompt.any(|(is_held_back, _)| is_held_back)
    };
    let control = |address: SockAddr| {
        let socket = Socket::new(address.domain(), Type::STREAM, None)?;
        _ = socket.set_tcp_quickack(false);
        socket.connect(&address).map(|()| socket.into())
    };
    assert!(is_held_back(connect_to) || !is_held_back(control), "this kernel could have held it back");
}

/// A socket in the file system stands in for a kernel without the option, as every kernel refuses it there.
#[test]
#[cfg(target_os = "linux")]
fn a_node_is_in_reach_though_the_kernel_cannot_hold_the_handshake_back() {
    let dir = tempfile::TempDir::new().unwrap();
    let _port = std::os::unix::net::UnixListener::bind(dir.path().join("port")).unwrap();
    let socket = connect_to(SockAddr::unix(dir.path().join("port")).unwrap()).expect("it is in reach");
    assert!(Socket::from(socket).set_tcp_quickack(false).is_err(), "the option was not refused");
}
