//! Letting a client find out whether its call came through a proxy.
//!
//! A proxy may send a call twice, and pass on only the second answer. A refusal then says nothing of the first copy.
//! It may stand at any address and add no header, so only the client can tell, by whether the connection is its own.

use std::net::SocketAddr;

use axum::http::{HeaderMap, HeaderValue};
use keelhaul_api_types::connection_mark;
use keelhaul_protocol::api::URL_HEADER;

/// These give away even a proxy that takes on the addresses of both ends.
const PROXY_HEADERS: [&str; 4] = ["via", "forwarded", "x-forwarded-for", "x-forwarded-proto"];

/// For a call that asks, by naming the URL that it dialed: the connection that it came by, unless a proxy has given itself away.
pub fn mark(headers: &HeaderMap, ends: Option<[SocketAddr; 2]>) -> Option<HeaderValue> {
    headers.contains_key(URL_HEADER).then(|| {
        match ends.filter(|_| !PROXY_HEADERS.iter().any(|&name| headers.contains_key(name))) {
            Some(ends) => connection_mark(ends).try_into().expect("hex digits are ASCII"),
            None => HeaderValue::from_static("true"),
        }
    })
}

#[test]
fn only_a_call_that_asks_is_marked_and_a_proxys_header_outweighs_the_connection() {
    let ends = ["10.0.0.1:50000", "10.0.0.2:7400"].map(|end| end.parse().unwrap());
    let mark = |names: &[&'static str]| {
        let headers = names.iter().map(|name| (name.parse().unwrap(), HeaderValue::from_static("any")));
        mark(&headers.collect(), Some(ends))
    };
    assert_eq!(mark(&["via"]), None);
    assert_eq!(mark(&[URL_HEADER]).unwrap(), connection_mark(ends));
    assert_eq!(mark(&[URL_HEADER, "via"]).unwrap(), "true");
}
