//! What the venue writes into one entry of the base ledger. docs/reference/ledger-entries.md gives the bytes.

use bytes::Bytes;
use keelhaul_clearing::Seq;
use keelhaul_protocol::{
    Hash,
    ledger::{Append, EntryRef, LedgerEntry},
    settlement::{BatchNumber, GenerationName, Header},
};
use serde::{Deserialize, Serialize};

use crate::{Certificate, Certified, PublishedKey, SigningKey, signing::Signature};

/// How an entry begins. The last byte is the version of the format.
const SIGNED_MAGIC: &[u8] = b"KEEL\x03";
/// That of a chain's first certificate, and of every entry after it.
const CERTIFIED_MAGIC: &[u8] = b"KEEL\x04";
const UNSIGNED_MAGIC: &[u8] = b"KEEL\x02";
/// How much longer a payload is when it is signed: the signature, the generation and the kind.
pub(crate) const SIGNING_BYTES: usize = size_of::<Signature>() + size_of::<GenerationName>() + 1;
/// The most that [`Certified`] adds to that: six varints.
pub(crate) const CERTIFIED_BYTES_MAX: usize = 55;

/// The end of a batch. The default is the start of the chain.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BatchEnd {
    /// The batch.
    pub batch: BatchNumber,
    /// Its last transaction.
    pub seq: Seq,
}

impl BatchEnd {
    /// Where a header's batch ends.
    pub fn after(header: &Header) -> Self {
        Self { batch: header.number, seq: header.last }
    }

    /// The batch that begins here.
    pub fn next_batch(self) -> BatchNumber {
        BatchNumber(self.batch.0.saturating_add(1))
    }

    /// The transaction that comes next.
    pub fn next_seq(self) -> Seq {
        Seq(self.seq.0.saturating_add(1))
    }
}

/// A point in the body stream.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cursor {
    /// How many bytes come before it.
    pub offset: u64,
    /// Their CRC-32. It shows a poster that the stream it would continue is the one it has made.
    pub checksum: u32,
}

impl Cursor {
    /// The point after these further bytes.
    #[must_use]
    pub fn past(self, bytes: &[u8]) -> Self {
        let mut hasher = crc32fast::Hasher::new_with_initial(self.checksum);
        hasher.update(bytes);
        Self { offset: self.offset.saturating_add(bytes.len() as u64), checksum: hasher.finalize() }
    }

    /// The point after the bytes of a stream that ends at `further`.
    pub(crate) fn then(self, further: Self) -> Self {
        let mut hasher = crc32fast::Hasher::new_with_initial(self.checksum);
        hasher.combine(&crc32fast::Hasher::new_with_initial_len(further.checksum, further.offset));
        Self { offset: self.offset.saturating_add(further.offset), checksum: hasher.finalize() }
    }
}

/// Where the codec began afresh, so that the stream from there on can be made without what came before.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CodecSegment {
    /// The last batch before it.
    pub after: BatchEnd,
    /// Its first byte.
    pub start: Cursor,
}

/// How far the headers and the bodies have come with an entry. The default is that of an empty ledger.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Watermarks {
    /// The last batch whose header is on the ledger.
    pub anchored: BatchEnd,
    /// That header's hash.
    pub header_hash: Hash,
    /// The last batch whose whole body is, or else a certificate for it.
    pub published: BatchEnd,
    /// The segment that holds that batch, or that follows its certificate.
    pub segment: CodecSegment,
    /// The end of the body stream.
    pub cursor: Cursor,
    /// Absent until the first certificate. It is written apart from the rest, whose form is that of 0.4.
    #[serde(skip)]
    pub certified: Option<Certified>,
}

/// The venue's payload.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Payload {
    /// The headers that it anchors. Each follows from the one before.
    pub headers: Vec<Header>,
    /// Where things stand after it.
    pub watermarks: Watermarks,
    /// The next bytes of the body stream.
    pub body: Bytes,
}

/// The payload is not an entry of this format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    /// Its transactions were executed under other rules, so re-executing them here would give other roots.
    #[error("it is a Keelhaul entry of version {0}")]
    Version(u8),
    /// It is damaged, or somebody else's.
    #[error("it is not a Keelhaul entry")]
    Foreign,
}

/// A header without the fields that the one before it implies.
#[derive(Serialize, Deserialize)]
struct Successor {
    count: u64,
    root: Hash,
    transactions_hash: Hash,
    results_hash: Hash,
}

impl Successor {
    fn of(header: &Header, before: &Header) -> Self {
        let Header { root, transactions_hash, results_hash, .. } = *header;
        let successor = Self { count: header.last.0 - before.last.0, root, transactions_hash, results_hash };
        assert_eq!(successor.header(before), Some(*header), "an entry's headers follow from each other");
        successor
    }

    fn header(&self, before: &Header) -> Option<Header> {
        Some(Header {
            number: BatchNumber(before.number.0.checked_add(1)?),
            first: Seq(before.last.0.checked_add(1)?),
            last: Seq(before.last.0.checked_add(self.count)?),
            parent: before.hash(),
            previous_root: before.root,
            root: self.root,
            transactions_hash: self.transactions_hash,
            results_hash: self.results_hash,
        })
    }
}

/// The headers and the watermarks.
type Front = (Option<(Header, Vec<Successor>)>, Watermarks);

impl Payload {
    /// The unsigned entry of 0.2 to 0.4.
    ///
    /// # Panics
    /// If a header does not follow from the one before.
    pub fn encode(&self) -> Bytes {
        self.encode_after(UNSIGNED_MAGIC.to_vec()).into()
    }

    fn encode_after(&self, start: Vec<u8>) -> Vec<u8> {
        let successors = self.headers.windows(2).map(|pair| Successor::of(&pair[1], &pair[0])).collect();
        let front: Front = (self.headers.first().map(|&first| (first, successors)), self.watermarks);
        let mut payload = postcard::to_extend(&front, start).expect("encoding into memory cannot fail");
        payload.extend_from_slice(&self.body);
        payload
    }

    /// Reads an unsigned entry, whatever it holds.
    pub fn decode(payload: &Bytes) -> Result<Self, DecodeError> {
        let rest = payload.strip_prefix(UNSIGNED_MAGIC).ok_or(match payload[..] {
            [b'K', b'E', b'E', b'L', version, ..] => DecodeError::Version(version),
            _ => DecodeError::Foreign,
        })?;
        Self::decode_rest(payload, rest)
    }

    fn decode_rest(payload: &Bytes, rest: &[u8]) -> Result<Self, DecodeError> {
        let ((written, watermarks), body) =
            postcard::take_from_bytes::<Front>(rest).map_err(|_| DecodeError::Foreign)?;
        let mut headers = Vec::new();
        if let Some((mut header, successors)) = written {
            headers.push(header);
            for successor in successors {
                header = successor.header(&header).ok_or(DecodeError::Foreign)?;
                headers.push(header);
            }
        }
        Ok(Self { headers, watermarks, body: payload.slice_ref(body) })
    }
}

/// One generation of the venue takes over from another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Succession {
    /// The one that ends.
    pub previous: GenerationName,
    /// The one that begins.
    pub name: GenerationName,
    /// The end of what the new one has kept.
    pub cut: BatchEnd,
}

/// What a signed entry is for. Every kind ends in a [`Payload`], so that it says where the chain stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Kind {
    /// It carries headers and bodies.
    Batches,
    /// It is a [`Succession`], and the entry's generation is the new one.
    Succession {
        /// The one that ends.
        previous: GenerationName,
        /// The end of what the new one has kept.
        cut: BatchEnd,
    },
}

/// All that a signature vouches for, apart from the entry's place.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Signed {
    /// Whose it is.
    pub generation: GenerationName,
    /// What it is for.
    pub kind: Kind,
    /// What it adds to the chain.
    pub payload: Payload,
    /// What takes the place of the bodies up to the watermarks' `published`.
    pub certificate: Option<Certificate>,
}

impl Signed {
    /// An entry of headers and bodies.
    pub fn batches(generation: GenerationName, payload: Payload) -> Self {
        Self { generation, kind: Kind::Batches, payload, certificate: None }
    }

    /// The entry for a succession, which repeats the watermarks before it.
    pub fn succession(Succession { previous, name, cut }: Succession, watermarks: Watermarks) -> Self {
        let payload = Payload { headers: Vec::new(), watermarks, body: Bytes::new() };
        Self { generation: name, kind: Kind::Succession { previous, cut }, payload, certificate: None }
    }

    /// Signs it as the child of `parent`. Anywhere else it counts for nothing, so it cannot be replayed.
    pub fn sign(&self, key: &SigningKey, parent: EntryRef) -> Append {
        let Self { generation, kind, certificate, .. } = self;
        let (magic, start) = match self.payload.watermarks.certified {
            None => (SIGNED_MAGIC, postcard::to_stdvec(&(generation, kind))),
            Some(certified) => {
                (CERTIFIED_MAGIC, postcard::to_stdvec(&(generation, kind, certified, certificate)))
            }
        };
        let contents = self.payload.encode_after(start.expect("encoding into memory cannot fail"));
        let signature = key.sign(&message(magic, &parent.hash, &contents));
        Append::after(parent, [magic, &signature, &contents].concat().into())
    }

    /// Reads an entry, if this key has signed it.
    pub(crate) fn verify(entry: &LedgerEntry, key: &PublishedKey) -> Option<Result<Self, DecodeError>> {
        let magic = signed_magic(&entry.payload)?;
        let (signature, contents) = entry.payload[magic.len()..].split_at_checked(size_of::<Signature>())?;
        key.has_signed(entry.slot, &message(magic, &entry.parent, contents), signature).then(|| {
            let ((generation, kind), rest) =
                postcard::take_from_bytes(contents).map_err(|error| match error {
                    // A later release may add kinds.
                    postcard::Error::SerdeDeCustom => DecodeError::Version(magic[magic.len() - 1]),
                    _ => DecodeError::Foreign,
                })?;
            let (certified, certificate, rest) = if magic == CERTIFIED_MAGIC {
                let ((certified, certificate), rest) =
                    postcard::take_from_bytes(rest).map_err(|_| DecodeError::Foreign)?;
                (Some(certified), certificate, rest)
            } else {
                (None, None, rest)
            };
            let mut payload = Payload::decode_rest(&entry.payload, rest)?;
            payload.watermarks.certified = certified;
            Ok(Self { generation, kind, payload, certificate })
        })
    }

    /// The generation that must be the chain's for this entry to count.
    pub(crate) fn generation_before(&self) -> GenerationName {
        match self.kind {
            Kind::Batches => self.generation,
            Kind::Succession { previous, .. } => previous,
        }
    }
}

fn message(magic: &[u8], parent: &Hash, contents: &[u8]) -> Vec<u8> {
    [magic, parent, contents].concat()
}

fn signed_magic(payload: &[u8]) -> Option<&'static [u8]> {
    [SIGNED_MAGIC, CERTIFIED_MAGIC].into_iter().find(|magic| payload.starts_with(magic))
}

pub(crate) fn has_signed_form(payload: &[u8]) -> bool {
    signed_magic(payload).is_some()
}

#[test]
fn the_format_is_pinned() {
    keelhaul_golden::Schema::default()
        .with::<(GenerationName, Kind)>("what follows a signature")
        .with::<(Certified, Option<Certificate>)>("what follows that, from the first certificate on")
        .with::<Front>("what precedes the body")
        .assert_pinned("ledger-payload");
}
