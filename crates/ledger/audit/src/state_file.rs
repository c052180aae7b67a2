//! The file that an audit or the referee resumes from: the state after a batch, and bookmarks in the ledger.
//!
//! The codec's model is not saved. It is rebuilt by decoding from the start of the segment, which is much
//! quicker than executing.

use keelhaul_clearing::{Packed, Shard, Write};
use keelhaul_ledger_format::{BatchEnd, ChainState};
use keelhaul_protocol::{ledger::EntryRef, settlement::GenerationName};
use keelhaul_state::{Serial, State};

use crate::{
    auditor::Auditor,
    reader::{Reader, ReaderState},
};

/// What follows the file's checksum.
type Contents = (ReaderState, EntryRef, BatchEnd, Packed<Write>);

/// What follows that, except in a file of 0.4: the fold's generation, whether it is signed, and how much it has skipped.
type Fold = (GenerationName, bool, u64);

/// The checksum is keyed by this, so a file of another version reads as damaged.
const FORMAT: &str = "keelhaul audit state 2";

/// The file of an auditor that has just ended a batch, and whose state these writes rebuild.
pub(crate) fn encode(auditor: &Auditor, writes: Packed<Write>) -> Vec<u8> {
    let Auditor { reader, verified, .. } = auditor;
    let contents: Contents = (reader.segment_start.clone(), reader.state.link, *verified, writes);
    let ChainState { generation, is_signed, skipped_count, .. } = reader.segment_start.chain;
    let fold: Fold = (generation, is_signed, skipped_count);
    let mut bytes = postcard::to_extend(&(contents, fold), vec![0; blake3::OUT_LEN])
        .expect("encoding into memory cannot fail");
    let (checksum, contents) = bytes.split_at_mut(blake3::OUT_LEN);
    checksum.copy_from_slice(&blake3::derive_key(FORMAT, contents));
    bytes
}

/// The auditor in a file that is not damaged, and the last entry that it had read. It speaks only of a ledger that
/// has that entry.
pub(crate) fn decode(bytes: &[u8]) -> Option<(Auditor, EntryRef)> {
    let ((mut segment_start, last_read, verified, writes), rest) = bytes
        .split_first_chunk()
        .filter(|(checksum, contents)| **checksum == blake3::derive_key(FORMAT, contents))
        .and_then(|(_, contents)| postcard::take_from_bytes::<Contents>(contents).ok())?;
    let chain = &mut segment_start.chain;
    (chain.generation, chain.is_signed, chain.skipped_count) =
        postcard::from_bytes::<Fold>(rest).unwrap_or_default();
    let mut state = State::genesis(Shard::WHOLE);
    state.apply_all(writes.iter());
    let reader = Reader::new(segment_start);
    Some((Auditor::resume(reader, Serial::resume(state), verified), last_read))
}
