//! Telling a client that its call came through a proxy.
//!
//! A proxy may send a call twice, and pass on only the second answer. A refusal then says nothing of the first copy.

use std::net::{IpAddr, SocketAddr};

use axum::http::{HeaderMap, HeaderValue, Uri};
use keelhaul_protocol::api::URL_HEADER;
use sha2::{Digest, Sha256};

/// These give away a proxy that stands at the gateway's own address, as a service mesh's does.
const PROXY_HEADERS: [&str; 4] = ["via", "forwarded", "x-forwarded-for", "x-forwarded-proto"];

/// The host and port under which `cluster.json` lists this gateway.
pub struct OwnAddress(pub String, pub u16);

impl OwnAddress {
    /// Only a call that names the URL which its client dialed is judged. `Host` would not do, as nginx rewrites it.
    pub fn is_proxied(&self, headers: &HeaderMap) -> bool {
        headers.get(URL_HEADER).is_some_and(|dialed| {
            !Uri::try_from(dialed.as_bytes()).is_ok_and(|url| self.is_in(&url)) || names_a_proxy(headers)
        })
    }

    fn is_in(&self, url: &Uri) -> bool {
        let port = url.port_u16().unwrap_or(if url.scheme_str() == Some("https") { 443 } else { 80 });
        port == self.1 && url.host().is_some_and(|host| plain(host).eq_ignore_ascii_case(plain(&self.0)))
    }
}

/// Unless a proxy has given itself away, it is a digest of the connection's two ends, which no other connection shares. A
/// client that finds its own connection there has one with the gateway itself, under another name.
pub fn mark(headers: &HeaderMap, ends: Option<[SocketAddr; 2]>) -> HeaderValue {
    let Some(ends) = ends.filter(|_| !names_a_proxy(headers)) else {
        return HeaderValue::from_static("true");
    };
    let mut digest = Sha256::new();
    for end in ends {
        digest.update(match end.ip() {
            IpAddr::V4(address) => address.to_ipv6_mapped().octets(),
            IpAddr::V6(address) => address.octets(),
        });
        digest.update(end.port().to_be_bytes());
    }
    hex::encode(digest.finalize()).try_into().expect("hex digits are ASCII")
}

fn names_a_proxy(headers: &HeaderMap) -> bool {
    PROXY_HEADERS.iter().any(|&name| headers.contains_key(name))
}

fn plain(host: &str) -> &str {
    if host == "localhost" { "127.0.0.1" } else { host.trim_matches(['[', ']']) }
}

#[test]
fn a_call_is_direct_only_if_it_was_made_to_the_gateways_own_address() {
    let is_proxied = |host: &str, port, headers: &[(&'static str, &str)]| {
        let headers = headers.iter().map(|(name, value)| (name.parse().unwrap(), value.parse().unwrap()));
        OwnAddress(host.to_owned(), port).is_proxied(&headers.collect())
    };
    for (host, port, url, due) in [
        ("gate", 7400, "https://Gate:7400/", false),
        ("gate", 443, "https://gate", false),
        ("127.0.0.1", 7400, "https://localhost:7400", false),
        ("[fd00::7]", 7400, "https://[fd00::7]:7400", false),
        ("gate", 7400, "https://gate", true),
        ("gate", 7400, "https://front:7400", true),
        ("gate", 7400, "no URL", true),
    ] {
        assert_eq!(is_proxied(host, port, &[(URL_HEADER, url)]), due, "{url}");
    }
    assert!(is_proxied("gate", 443, &[(URL_HEADER, "https://gate"), ("via", "1.1 mesh")]));
}
