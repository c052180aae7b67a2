//! Bodies for the referee, which must be able to check a venue that withholds them.

use keelhaul_clearing::{Packer, Seq};
use keelhaul_disk::Disk;
use keelhaul_protocol::{MESSAGE_BYTES_MAX, archive::LookupResult, settlement::Header};

use crate::{BodyFile, read_body_file};

/// Each page costs a reading of its whole body, so they are large.
const PAGE_BYTES: usize = MESSAGE_BYTES_MAX / 16;

/// Some of a batch's transactions from one on, or none if the disk cannot give that body.
pub(crate) fn read_page(disk: &mut dyn Disk, header: &Header, from: Seq) -> LookupResult {
    let bytes = read_body_file(disk, header.number, &header.transactions_hash).unwrap_or_default();
    let transactions = BodyFile::parse(&bytes).and_then(|file| file.transactions(header)).unwrap_or_default();
    let (mut page, mut seqs) = (Packer::default(), header.first.0..);
    transactions.decodes_all(|transaction| {
        if seqs.next() >= Some(from.0) {
            page.push(&transaction);
        }
        page.size_bytes() < PAGE_BYTES
    });
    LookupResult::Transactions(from, page.take())
}
