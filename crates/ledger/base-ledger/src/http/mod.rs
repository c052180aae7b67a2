//! The ledger's public face: JSON over HTTP, as docs/auditors/base-ledger.md describes it.

mod client;
mod server;

use bytes::Bytes;
pub use client::{Client, connect, fetch};
use keelhaul_protocol::ledger::{PAGE_NOTES_MAX, Rewrite};
use serde::{Deserialize, Serialize};
pub use server::{router, shows_token};

const HEAD_PATH: &str = "/v1/head";
const ENTRIES_PATH: &str = "/v1/entries";
const NOTES_PATH: &str = "/v1/notes";
const APPEND_PATH: &str = "/v1/append";
const REWRITE_PATH: &str = "/v1/rewrite";

/// The query that picks a page of entries or notes.
#[derive(Serialize, Deserialize, smart_default::SmartDefault)]
#[serde(default, deny_unknown_fields)]
struct Page {
    #[default = 1]
    from: u64,
    #[default(PAGE_NOTES_MAX)]
    limit: u32,
    pending: bool,
}

/// The body that asks for a rewrite.
#[derive(Serialize, Deserialize)]
struct RewriteBody {
    #[serde(flatten)]
    rewrite: Rewrite,
    rewrites: Option<u64>,
}

/// The body that posts a note.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Post {
    #[serde(with = "keelhaul_protocol::text::bytes")]
    body: Bytes,
    #[serde(default)]
    stamp: u64,
}
