//! The mirrors, as a source of the batches for which the base ledger has only a certificate.

use std::io;

use bytes::Bytes;
use keelhaul_clearing::{Packed, Transaction};
use keelhaul_disk::Disk;
use keelhaul_mirror::{BodyFile, Storage, read_body_file};
use keelhaul_protocol::settlement::{BatchNumber, Header};
use keelhaul_sequencing::AnnexKey;

use crate::{Condition, Report};

/// Gives the bytes of the file of a header's body, which may be missing or damaged.
pub type ReadBodyFile = Box<dyn Fn(&Header) -> anyhow::Result<Vec<u8>>>;

/// A mirror's folder, or a mirror that runs. What it gives is believed only by the hash in a header on the ledger.
pub struct MirrorSource {
    /// What the operator calls it.
    pub name: String,
    /// The batch up to which it claims to have every body.
    pub held: BatchNumber,
    /// The way to those.
    pub read: ReadBodyFile,
}

impl MirrorSource {
    /// A folder, which is only read.
    pub fn of_folder(name: String, disk: Box<dyn Disk>) -> io::Result<Self> {
        let held = Storage::survey(disk.share())?.held();
        let read = move |header: &Header| {
            Ok(read_body_file(&mut *disk.share(), header.number, &header.transactions_hash)?)
        };
        Ok(Self { name, held, read: Box::new(read) })
    }

    pub(crate) fn describe(&self, report: &mut Report) {
        match self.held {
            BatchNumber(0) => report.note(&self.name, Condition::Unused, "it has no bodies"),
            BatchNumber(held) => {
                report.note(&self.name, Condition::Whole, format!("bodies up to batch {held}"))
            }
        }
    }
}

/// A batch's annex and transactions, from any mirror that has them. No header covers an annex, so one mirror's may be false.
pub(crate) fn fetch(
    mirrors: &[MirrorSource],
    key: &AnnexKey,
    header: &Header,
) -> Option<(Bytes, Packed<Transaction>)> {
    let mut found = None;
    for file in mirrors.iter().filter_map(|mirror| BodyFile::parse(&(mirror.read)(header).ok()?)) {
        found = file.transactions(header).map(|transactions| (file.annex, transactions)).or(found);
        if found.as_ref().is_some_and(|(annex, _)| {
            key.open(annex).is_some_and(|annex| *annex.span().start() == header.first)
        }) {
            break;
        }
    }
    found
}
