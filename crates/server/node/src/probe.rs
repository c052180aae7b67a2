//! Asking a node something over HTTP.

use std::{
    net::{TcpStream, ToSocketAddrs},
    thread,
    time::Duration,
};

use keelhaul_runtime::Tls;
use reqwest::blocking::{Client, RequestBuilder};
use rustls::ClientConfig;

use crate::Config;

/// A paused node takes the connection and then says nothing.
const ANSWER_TIME_MAX: Duration = Duration::from_secs(3);

/// Whether anything takes connections at a node's HTTP port.
pub fn is_in_reach(config: &Config) -> bool {
    let mut addresses = config.http_address().to_socket_addrs().into_iter().flatten();
    addresses.any(|address| TcpStream::connect_timeout(&address, ANSWER_TIME_MAX).is_ok())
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
    Ok(String::from_utf8(ask_for_bytes(config, make)?)?)
}

/// The same for an answer that is not text.
pub fn ask_for_bytes(
    config: &Config,
    make: impl FnOnce(&Client, String) -> RequestBuilder + Send,
) -> anyhow::Result<Vec<u8>> {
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
        Ok(make(&client.build()?, url).send()?.error_for_status()?.bytes()?.into())
    };
    // The caller may be async, and a blocking client must not run on its thread.
    thread::scope(|scope| scope.spawn(ask).join().expect("asking does not panic"))
}
