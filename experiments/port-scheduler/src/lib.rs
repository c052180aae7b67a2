//! The load's arguments and messages.

pub mod wire;

use std::{str::FromStr, sync::Arc};

use prost::Message;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// The value of an argument `name=value`.
pub fn arg<T: FromStr>(name: &str, default: T) -> T {
    std::env::args()
        .filter_map(|a| a.strip_prefix(name)?.strip_prefix('=')?.parse().ok())
        .last()
        .unwrap_or(default)
}

/// One key a line. The line's number is the broker's.
pub fn keys() -> Vec<String> {
    std::fs::read_to_string(arg("keys", "keys.txt".to_owned())).unwrap().lines().map(Into::into).collect()
}

#[derive(Message)]
pub struct SubmitRequest {
    #[prost(message, repeated, tag = "3")]
    pub txs: Vec<Transaction>,
    #[prost(string, tag = "16")]
    pub id: String,
}
#[derive(Message, Clone)]
pub struct Transaction {
    #[prost(message, optional, tag = "2")]
    pub transfer: Option<Transfer>,
}
#[derive(Message, Clone)]
pub struct Transfer {
    #[prost(uint32, tag = "1")]
    pub from: u32,
    #[prost(uint32, tag = "2")]
    pub to: u32,
    #[prost(uint32, tag = "3")]
    pub asset: u32,
    #[prost(uint64, tag = "4")]
    pub amount: u64,
}
#[derive(Message)]
pub struct QueryRequest {
    #[prost(uint32, repeated, tag = "1")]
    pub accounts: Vec<u32>,
    #[prost(uint64, tag = "2")]
    pub min_seq: u64,
}

pub fn address() -> std::net::SocketAddr {
    ([127, 0, 0, 1], arg("port", 15500)).into()
}

/// The key exchange and the cipher that Keelhaul prefers.
#[expect(deprecated)]
pub fn provider() -> Arc<rustls::crypto::CryptoProvider> {
    use rustls::crypto::ring::{cipher_suite::TLS13_AES_128_GCM_SHA256, default_provider, kx_group::X25519};
    rustls::crypto::CryptoProvider {
        kx_groups: vec![X25519],
        cipher_suites: vec![TLS13_AES_128_GCM_SHA256],
        ..default_provider()
    }
    .into()
}
