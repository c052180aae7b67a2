//! What a sequencer knows of the venue's [`Formats`].
//!
//! It never looks inside a bundle, so in a venue that 0.4 began the archives tell it of the activation, and it keeps a note.

use std::io;

use keelhaul_disk::{Disk, record};
use keelhaul_protocol::{Formats, Topology};

const NOTE: &str = "switched";

pub fn recall(disk: &dyn Disk, topology: &Topology) -> io::Result<Formats> {
    Ok(if disk.list()?.iter().any(|name| name == NOTE) { Formats::V0_5 } else { topology.formats })
}

pub fn note(disk: &mut dyn Disk) -> io::Result<Formats> {
    record::replace(disk, NOTE, &[])?;
    tracing::info!("the venue has been activated, and now writes the formats of 0.5");
    Ok(Formats::V0_5)
}
