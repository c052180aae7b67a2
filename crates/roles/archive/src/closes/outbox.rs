//! Finished records on the archive's disk, each in a file of its own until the store has it.
//!
//! A file has a heading and then the record's objects. Those have no proof yet, as the store's key may change meanwhile.

use std::{collections::BTreeSet, io};

use keelhaul_clearing::Seq;
use keelhaul_disk::{Disk, or_missing, record};
use keelhaul_history::CloseRecord;
use keelhaul_store::VenueStore;

const PREFIX: &str = "close.";
const DRAFT: &str = "close.new";

/// The close, and how many objects follow.
pub(super) type Heading = (Seq, u64);

fn name(at: Seq) -> String {
    format!("{PREFIX}{:016}", at.0)
}

pub(crate) fn list(disk: &dyn Disk) -> io::Result<BTreeSet<Seq>> {
    Ok(disk.list()?.iter().filter_map(|name| name.strip_prefix(PREFIX)?.parse().ok().map(Seq)).collect())
}

/// Whether the disk can spare the room. A write that found none would wait for ever, and keep the checkpoint from going.
pub(super) fn has_room(disk: &dyn Disk, close: &CloseRecord) -> bool {
    let size_bytes: usize = close.objects.iter().map(|it| it.len()).sum();
    !disk.space().is_ok_and(|space| space.free_bytes / 2 < size_bytes as u64)
}

pub(super) fn save(disk: &mut dyn Disk, close: &CloseRecord) -> io::Result<()> {
    let heading: Heading = (close.at, close.objects.len() as u64);
    let (heading, mut offset) = (postcard::to_stdvec(&heading).map_err(io::Error::other)?, 0);
    for payload in [&heading[..]].into_iter().chain(close.objects.iter().map(|it| &it[..])) {
        let mut bytes = Vec::new();
        record::append(&mut bytes, payload);
        disk.write(DRAFT, offset, &bytes)?;
        offset += bytes.len() as u64;
    }
    disk.truncate(DRAFT, offset)?;
    disk.sync(DRAFT)?;
    disk.rename(DRAFT, &name(close.at))
}

/// Copies a record to the store. False if its file is missing or damaged.
pub(crate) fn upload(disk: &mut dyn Disk, at: Seq, store: &VenueStore) -> io::Result<bool> {
    read(disk, at)?.map_or(Ok(false), |close| close.store(store).map(|()| true))
}

/// There is none if its file is missing or damaged.
pub(crate) fn read(disk: &mut dyn Disk, at: Seq) -> io::Result<Option<CloseRecord>> {
    let (name, mut offset) = (name(at), 0);
    let mut next = || {
        let payload = or_missing(record::read(disk, &name, offset).map(Result::ok))?;
        offset += payload.as_ref().map_or(0, |it| record::HEADER_BYTES + it.len()) as u64;
        io::Result::Ok(payload)
    };
    let heading = next()?.and_then(|it| postcard::from_bytes::<Heading>(&it).ok());
    let Some((_, count)) = heading.filter(|it| it.0 == at) else { return Ok(None) };
    let objects = (0..count).map(|_| Ok(next()?.map(Into::into))).collect::<io::Result<Option<_>>>()?;
    Ok(objects.map(|objects| CloseRecord { at, objects }))
}

pub(super) fn remove(disk: &mut dyn Disk, at: Seq) -> io::Result<()> {
    disk.remove(&name(at))
}
