//! What a replica knows of the venue's [`Formats`].
//!
//! It never looks inside an entry, so in a venue that 0.4 began it is told of the activation, and keeps a note.

use std::io;

use keelhaul_disk::{Disk, record};
use keelhaul_protocol::{Formats, Topology};

/// The name of that note on a replica's disk.
pub const SWITCH_NOTE: &str = "switched";

pub fn recall(disk: &dyn Disk, topology: &Topology) -> io::Result<Formats> {
    Ok(if disk.list()?.iter().any(|name| name == SWITCH_NOTE) { Formats::V0_5 } else { topology.formats })
}

pub fn note(disk: &mut dyn Disk) -> io::Result<Formats> {
    record::replace(disk, SWITCH_NOTE, &[])?;
    tracing::info!("the venue has been activated, and now writes the formats of 0.5");
    Ok(Formats::V0_5)
}
