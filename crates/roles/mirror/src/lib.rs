//! A mirror keeps every batch's body on its own disk, serves them to auditors, and signs for what it has synced.
//!
//! Another firm may run it, so it believes the venue no further than it must. It takes a body only if that has its
//! header's hash, makes its own key, and never deletes a body.
//!
//! | module | does |
//! |---|---|
//! | `fetcher` | gets headers, annexes and transactions from the archives |
//! | `storage` | keeps them |
//! | `scrubber` | reads them again, to find damage |
//! | `auditors` | knows whose keys may read what is not public |
//! | `openness` | knows whether the venue is private |
//! | `pages` | reads them for the referee |
//! | `node` | joins those, and signs |
//! | [`http`] | serves bodies |

mod auditors;
mod fetcher;
pub mod http;
mod node;
mod openness;
mod pages;
mod pieces;
mod scrubber;
mod storage;

pub use node::Mirror;
pub use storage::{BodyFile, Storage, read_body_file};
