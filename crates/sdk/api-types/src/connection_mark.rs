//! How a client learns whether it is connected to the gateway itself, or to a proxy that may repeat its calls.

use std::net::{IpAddr, SocketAddr};

use sha2::{Digest, Sha256};

/// Names a connection by the client's end and then the gateway's. No other connection shares both.
pub fn connection_mark(ends: [SocketAddr; 2]) -> String {
    let mut digest = Sha256::new();
    for end in ends {
        digest.update(match end.ip() {
            IpAddr::V4(address) => address.to_ipv6_mapped().octets(),
            IpAddr::V6(address) => address.octets(),
        });
        digest.update(end.port().to_be_bytes());
    }
    hex::encode(digest.finalize())
}
