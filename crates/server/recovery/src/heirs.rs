//! Telling the name of an interrupted recovery, on the base ledger, from that of a generation which may have run.
//!
//! Neither has a lineage, if the second has lost its own. So a recovery says in the store whom it follows before it takes the
//! ledger, and takes that back before it gives out anything on which a node could run.

use std::io;

use bytes::Bytes;
use keelhaul_store::{VenueStore, if_intact};

const KEY: &str = "follows";

/// Notes that no generation has run between `generation` and the store's.
pub(crate) fn begin(store: &VenueStore, generation: u32) -> io::Result<()> {
    store.backup().put(KEY, generation.to_string().into())
}

/// Notes that the store's generation may run. A store may deny deletes.
pub(crate) fn end(store: &VenueStore) -> io::Result<()> {
    store.backup().put(KEY, Bytes::new())
}

/// Whether no generation has run since `generation`, by the word of the recovery that began the store's.
pub(crate) fn is_pending(store: &VenueStore, generation: u32) -> io::Result<bool> {
    Ok(if_intact(store.backup().get(KEY))?.is_some_and(|text| text == generation.to_string()))
}
