//! The file that an audit or the referee resumes from: the state after a batch, and bookmarks in the ledger.
//!
//! The codec's model is not saved. It is rebuilt by decoding from the start of the segment, which is much
//! quicker than executing.

use keelhaul_clearing::{Packed, Packer, Shard, Write};
use keelhaul_image::{Builder, Piece, Section, core_count, images_of, writes_in};
use keelhaul_ledger_format::{BatchEnd, ChainState};
use keelhaul_protocol::{ledger::EntryRef, settlement::GenerationName};
use keelhaul_state::Serial;

use crate::{
    auditor::Auditor,
    reader::{Reader, ReaderState},
};

/// What follows the file's checksum.
type Contents = (ReaderState, EntryRef, BatchEnd, Packed<Write>);

/// What follows that, except in a file of 0.4: the fold's generation, whether it is signed, and how much it has skipped.
type Fold = (GenerationName, bool, u64);

/// The checksum is keyed by this, so a file of another version reads as damaged.
const FORMAT: &str = "keelhaul audit state 3";
/// A file of 0.4 has its state as writes. A later one has none there, and ends with the pieces of an image.
const FORMAT_OF_WRITES: &str = "keelhaul audit state 2";

/// The pieces of some sections of an auditor's state.
pub(crate) fn pieces(auditor: &Auditor, sections: &[Section]) -> Vec<(Section, Piece)> {
    let images = images_of(auditor.serial.state(), sections);
    images.flat_map(|(section, pieces)| pieces.into_iter().map(move |piece| (section, piece))).collect()
}

/// The file of an auditor that has just ended a batch, and whose state these pieces rebuild.
pub(crate) fn encode(auditor: &Auditor, mut pieces: Vec<(Section, Piece)>) -> Vec<u8> {
    let Auditor { reader, verified, .. } = auditor;
    // Until the chain is signed, 0.4 may be put back.
    let (format, mut writes) =
        (if reader.state.chain.is_signed { FORMAT } else { FORMAT_OF_WRITES }, Packer::default());
    if format == FORMAT_OF_WRITES {
        pieces.drain(..).for_each(|(_, piece)| writes.append(&writes_in(&piece).expect("it was just made")));
    }
    let writes = writes.take();
    let contents: Contents = (reader.segment_start.clone(), reader.state.link, *verified, writes);
    let ChainState { generation, is_signed, skipped_count, .. } = reader.segment_start.chain;
    let fold: Fold = (generation, is_signed, skipped_count);
    let mut bytes = postcard::to_extend(&(contents, fold, pieces), vec![0; blake3::OUT_LEN])
        .expect("encoding into memory cannot fail");
    let (checksum, contents) = bytes.split_at_mut(blake3::OUT_LEN);
    checksum.copy_from_slice(&blake3::derive_key(format, contents));
    bytes
}

/// The auditor in a file that is not damaged, and the last entry that it had read. It speaks only of a ledger that
/// has that entry.
pub(crate) fn decode(bytes: &[u8]) -> Option<(Auditor, EntryRef)> {
    let ((mut segment_start, last_read, verified, writes), rest) = bytes
        .split_first_chunk()
        .filter(|(checksum, contents)| {
            [FORMAT, FORMAT_OF_WRITES].iter().any(|format| **checksum == blake3::derive_key(format, contents))
        })
        .and_then(|(_, contents)| postcard::take_from_bytes::<Contents>(contents).ok())?;
    let chain = &mut segment_start.chain;
    let (fold, rest) = postcard::take_from_bytes::<Fold>(rest).unwrap_or_default();
    (chain.generation, chain.is_signed, chain.skipped_count) = fold;
    let mut builder = Builder::new(Shard::WHOLE, core_count());
    builder.push_writes(&writes).ok()?;
    if writes.is_empty() {
        let pieces = postcard::from_bytes::<Vec<(Section, Piece)>>(rest).ok()?;
        pieces.into_iter().try_for_each(|(section, piece)| builder.push(section, piece)).ok()?;
    }
    let state = builder.finish().ok()?;
    let reader = Reader::new(segment_start);
    Some((Auditor::resume(reader, Serial::resume(state), verified), last_read))
}
