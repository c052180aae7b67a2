//! Bodies from the table of transactions, for an auditor who may read the store and has none of the venue's secrets.

use std::io;

use bytes::Bytes;
use keelhaul_clearing::Seq;
use keelhaul_protocol::{
    body::{BODY_BYTES_MAX, BodyCursor},
    settlement::Header,
};
use keelhaul_store::{SharedStore, Store, damaged};

use crate::{
    parquet_file::{FileReader, ParquetFiles},
    tables::{FOLDER_TRANSACTIONS, first_of, folders, transactions},
};

/// It checks no file's proof, so only a header's hash can vouch for what it gives.
pub struct StoredBodies(ParquetFiles);

impl StoredBodies {
    /// Reads from any venue's store, and never writes.
    pub fn new(store: SharedStore) -> Self {
        Self(ParquetFiles::unproven(store))
    }

    /// What the table has in a batch's place, or `None` until it has all of it.
    pub fn read(&self, header: &Header) -> io::Result<Option<Bytes>> {
        let (mut cursor, mut bytes) = (BodyCursor::new(header), Vec::new());
        while cursor.remaining() > 0 {
            let Some((file, end)) = self.file_with(cursor.next)? else { return Ok(None) };
            while cursor.remaining() > 0 && cursor.next < end {
                for bundle in transactions::read(&file, cursor.next, cursor.remaining() as usize)? {
                    let piece = cursor
                        .take(bundle.first, &bundle.transactions)
                        .filter(|_| bytes.len() < BODY_BYTES_MAX);
                    bytes.extend_from_slice(
                        &piece.ok_or_else(|| damaged(&file.key, "its rows make no body"))?,
                    );
                }
            }
        }
        Ok(Some(bytes.into()))
    }

    /// The file that holds a transaction, and the first that comes after that file.
    fn file_with(&self, seq: Seq) -> io::Result<Option<(FileReader, Seq)>> {
        // A file is in the folder of its first transaction.
        for near in [Some(seq.0), seq.0.checked_sub(FOLDER_TRANSACTIONS)].into_iter().flatten() {
            let objects = self.0.store.list(&folders(Seq(near))[0])?;
            if let Some(first) =
                objects.iter().filter_map(|it| first_of(&it.key)).rfind(|&first| first <= seq)
            {
                let file = transactions::open(&self.0, first)?;
                let end = Seq(first.0.saturating_add(file.row_count()));
                return Ok((seq < end).then_some((file, end)));
            }
        }
        Ok(None)
    }
}
