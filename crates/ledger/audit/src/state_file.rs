//! The file that an audit or the referee resumes from: the state after a batch, and bookmarks in the ledger.
//!
//! The codec's model is not saved. It is rebuilt by decoding from the start of the segment, which is much
//! quicker than executing.

use std::collections::{BTreeSet, VecDeque};

use keelhaul_clearing::{Packed, Packer, Shard, Write};
use keelhaul_image::{Builder, Piece, Section, core_count, images_of, writes_in};
use keelhaul_ledger_format::{BatchEnd, Certified, PublicKey};
use keelhaul_protocol::{
    Hash,
    ledger::EntryRef,
    settlement::{BatchNumber, GenerationName, Header},
};
use keelhaul_state::Serial;
use serde::{Deserialize, Serialize};

use crate::{
    auditor::Auditor,
    reader::{Reader, ReaderState},
};

/// What follows the file's checksum.
type Contents = (ReaderState, EntryRef, BatchEnd, Packed<Write>);

/// What follows that, except in a file of 0.4. All but the last two are fields that a reader's state leaves out.
#[derive(Default, Serialize, Deserialize)]
struct Supplement {
    generation: GenerationName,
    is_signed: bool,
    skipped_count: u64,
    certified: Option<Certified>,
    mirror_keys: BTreeSet<PublicKey>,
    /// The headers that the state rests on, and that were not yet final.
    previewed: VecDeque<Header>,
    /// The state's root. Memory can go bad before it is saved, and the checksum would vouch for that.
    root: Option<Hash>,
}

/// The checksum is keyed by this, so a file of another version reads as damaged.
const FORMAT: &str = "keelhaul audit state 6";
/// Its supplement is not followed by the newest final header's number and hash.
const FORMAT_WITHOUT_NEWEST: &str = "keelhaul audit state 5";
/// A file of 0.4 has its state as writes. A later one has none there, and ends with the pieces of an image.
const FORMAT_OF_WRITES: &str = "keelhaul audit state 2";
const SECTIONS_AT_ONCE: usize = 8;
const PART_WEIGHT_MIN: u64 = 256 << 10;

/// Makes the file of an auditor that has just ended a batch. It goes a part at a time, so that memory never holds it all.
pub(crate) struct Encoder {
    /// Absent once the checksum has been given.
    hasher: Option<blake3::Hasher>,
    /// What comes first, and the sections that are yet to follow.
    start: Vec<u8>,
    sections: Vec<Section>,
    /// That of the pieces so far.
    pub weight: u64,
}

impl Encoder {
    pub fn new(auditor: &Auditor) -> Self {
        let Auditor { reader, preview, verified, .. } = auditor;
        let (mut sections, mut writes) = (Vec::from_iter(Section::of(Shard::WHOLE)), Packer::default());
        // Until the chain is signed, 0.4 may be put back.
        let is_old = !reader.state.chain.is_signed
            && reader.state.key.as_ref().is_none_or(|key| key.has_unsigned_past);
        if is_old {
            for (_, pieces) in images_of(auditor.serial.state(), &std::mem::take(&mut sections)) {
                pieces.iter().for_each(|piece| writes.append(&writes_in(piece).expect("it was just made")));
            }
        }
        let (read, weight) = (&reader.segment_start, writes.size_bytes() as u64);
        let contents: Contents = (read.clone(), reader.state.link, *verified, writes.take());
        let supplement = Supplement {
            generation: read.chain.generation,
            is_signed: read.chain.is_signed,
            skipped_count: read.chain.skipped_count,
            certified: read.watermarks.certified,
            mirror_keys: read.mirror_keys.clone(),
            previewed: preview.headers.iter().copied().filter(|it| it.number <= verified.batch).collect(),
            root: Some(auditor.root),
        };
        let mut start =
            postcard::to_stdvec(&(contents, supplement)).expect("encoding into memory cannot fail");
        if !is_old {
            Packer::encode_onto(&mut start, &newest_header(&reader.state));
        }
        let hasher = blake3::Hasher::new_derive_key(if is_old { FORMAT_OF_WRITES } else { FORMAT });
        Self { hasher: Some(hasher), start, sections, weight }
    }

    /// Some more bytes, and their offset in the file. The auditor must not have moved.
    pub fn next_part(&mut self, auditor: &Auditor) -> Option<(u64, Vec<u8>)> {
        let (mut bytes, enough) = (std::mem::take(&mut self.start), self.weight + PART_WEIGHT_MIN);
        while self.weight < enough && !self.sections.is_empty() {
            let sections = Vec::from_iter(self.sections.drain(..SECTIONS_AT_ONCE.min(self.sections.len())));
            for (section, pieces) in images_of(auditor.serial.state(), &sections) {
                self.weight += pieces.iter().map(Piece::weight).sum::<u64>();
                pieces.into_iter().for_each(|piece| Packer::encode_onto(&mut bytes, &(section, piece)));
            }
        }
        if bytes.is_empty() {
            return Some((0, self.hasher.take()?.finalize().as_bytes().to_vec()));
        }
        let hasher = self.hasher.as_mut()?;
        let offset = blake3::OUT_LEN as u64 + hasher.count();
        hasher.update(&bytes);
        Some((offset, bytes))
    }
}

fn newest_header(read: &ReaderState) -> (BatchNumber, Hash) {
    (read.watermarks.anchored.batch, read.watermarks.header_hash)
}

/// The auditor in a file that is not damaged, and the last entry that it had read. It speaks only of a ledger that
/// has that entry. With them come the number and the hash of the newest final header that the file knows.
pub(crate) fn decode(bytes: &[u8]) -> Option<(Auditor, EntryRef, (BatchNumber, Hash))> {
    let (checksum, contents) = bytes.split_first_chunk()?;
    let format = [FORMAT, FORMAT_WITHOUT_NEWEST, FORMAT_OF_WRITES]
        .into_iter()
        .find(|format| *checksum == blake3::derive_key(format, contents))?;
    let ((mut read, last_read, verified, writes), rest) =
        postcard::take_from_bytes::<Contents>(contents).ok()?;
    let (more, rest) = postcard::take_from_bytes::<Supplement>(rest).unwrap_or_default();
    let (newest, mut rest) =
        if format == FORMAT { postcard::take_from_bytes(rest).ok()? } else { (newest_header(&read), rest) };
    (read.chain.generation, read.chain.is_signed) = (more.generation, more.is_signed);
    (read.chain.skipped_count, read.mirror_keys) = (more.skipped_count, more.mirror_keys);
    read.claimed.iter_mut().chain([&mut read.watermarks]).for_each(|it| it.certified = more.certified);
    let mut builder = Builder::new(Shard::WHOLE, core_count());
    builder.push_writes(&writes).ok()?;
    while !rest.is_empty() {
        let (section, piece);
        ((section, piece), rest) = postcard::take_from_bytes(rest).ok()?;
        builder.push(section, piece).ok()?;
    }
    let mut auditor = Auditor::resume(Reader::new(read), Serial::resume(builder.finish().ok()?), verified);
    auditor.preview.headers = more.previewed;
    let is_intact = more.root.is_none_or(|root| root == auditor.root) && auditor.reader.state.is_intact();
    is_intact.then_some((auditor, last_read, newest))
}

#[test]
fn a_state_or_a_reader_that_had_gone_bad_before_it_was_saved_reads_as_damaged() {
    for spoilt in ["nothing", "state", "stream", "headers"] {
        let (mut auditor, mut state) = (Auditor::genesis(), keelhaul_state::State::genesis(Shard::WHOLE));
        match spoilt {
            "state" => state.apply_all([Write::DateLimit(9)]),
            "stream" => auditor.reader.segment_start.read.checksum ^= 1,
            "headers" => {
                auditor.reader.segment_start.headers.push_back(postcard::from_bytes(&[1; 256]).unwrap())
            }
            _ => {}
        }
        auditor.serial = Serial::resume(state);
        let mut encoder = Encoder::new(&auditor);
        let mut parts = Vec::from_iter(std::iter::from_fn(|| encoder.next_part(&auditor)));
        parts.sort();
        let file = Vec::from_iter(parts.into_iter().flat_map(|(_, bytes)| bytes));
        assert_eq!(decode(&file).is_none(), spoilt != "nothing", "{spoilt}");
    }
}
