//! What the venue remembers of the runs of `keelhaul submit`.
//!
//! A file's stream is named after its contents, so the streams alone cannot show that a file is a mended version of one
//! whose run stopped. Nor can they show whether a run has finished, which only its sender knows. So each run says
//! through the log when it begins and ends, and whoever submits the next file, on any machine, asks first.

use std::ops::RangeInclusive;

use keelhaul_clearing::{BrokerId, Packed, Seq, Transaction};
use serde::{Deserialize, Serialize};

use crate::log::StreamId;

/// How the name of a file's stream begins.
pub const NAME_PREFIX: &str = "file-of-broker-";
const LOST_PREFIX: &str = "runs-lost-in-recovery-";

/// Half of a BLAKE3 hash.
pub type Digest = [u8; 16];

/// The first half of a hash.
pub fn digest(hash: blake3::Hash) -> Digest {
    *hash.as_bytes().first_chunk().expect("a hash has 32 bytes")
}

/// The digest of a file's first or last transaction, or of its having none.
pub fn digest_of_line(transaction: Option<&Transaction>) -> Digest {
    digest(blake3::hash(transaction.into_iter().collect::<Packed<Transaction>>().bytes()))
}

/// What stands for the contents of a pipe that is sent as it comes, given its first transaction's digest. No file has it.
pub fn digest_of_pipe(first: &Digest) -> Digest {
    digest(blake3::hash(first))
}

/// The name of the stream for a file with these contents, all of which `owner` may submit.
pub fn stream_name(owner: BrokerId, contents: &Digest) -> String {
    format!("{NAME_PREFIX}{owner}-{:032x}", u128::from_be_bytes(*contents))
}

/// The name that stands for all the runs on a broker's streams that the venue has had to forget.
pub fn name_of_forgotten(owner: BrokerId) -> String {
    stream_name(owner, &[0; 16])
}

/// The name that stands for all the runs whose records a recovery has lost, and whose lines are in this stretch.
pub fn name_of_lost(stretch: &RangeInclusive<Seq>) -> String {
    format!("{LOST_PREFIX}{}-{}", stretch.start(), stretch.end())
}

/// The stretch that a name states, if [`name_of_lost`] made it.
pub fn parse_lost(name: &str) -> Option<RangeInclusive<Seq>> {
    let (first, last) = name.strip_prefix(LOST_PREFIX)?.split_once('-')?;
    Some(Seq(first.parse().ok()?)..=Seq(last.parse().ok()?))
}

/// The stream that a name means to a broker. To the venue, the name of a broker's file means that broker's stream, so
/// that the file is applied once whichever of the two submits it. A broker can name only its own.
pub fn stream_of(caller: BrokerId, name: String) -> StreamId {
    let broker = parse_name(&name).filter(|_| caller == BrokerId::VENUE).map_or(caller, |(owner, _)| owner);
    StreamId { broker, name }
}

/// The owner and the contents that a name states, if [`stream_name`] made it.
pub fn parse_name(name: &str) -> Option<(BrokerId, Digest)> {
    let (owner, contents) = name.strip_prefix(NAME_PREFIX)?.split_once('-')?;
    let (owner, contents) =
        (BrokerId(owner.parse().ok()?), u128::from_str_radix(contents, 16).ok()?.to_be_bytes());
    (stream_name(owner, &contents) == name).then_some((owner, contents))
}

/// One version of a file, and the stream on which it is sent.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileRun {
    /// The stream.
    pub stream: StreamId,
    /// Of all its transactions.
    pub contents: Digest,
    /// Of its first.
    pub first: Digest,
    /// Whose its first is.
    pub first_by: BrokerId,
    /// Of its last. A pipe that is sent as it comes has none, and up to 0.5.0 it was of the file's path.
    #[serde(rename = "path")]
    pub last: Option<Digest>,
}

/// What a run says of itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RunChange {
    /// It may send new lines from now on.
    Begin(FileRun),
    /// The version with these contents has finished, and so have those that began before it on this stream. Without
    /// contents, all of them are given up.
    End(StreamId, Option<Digest>),
}

impl RunChange {
    /// The stream that it is about.
    pub fn stream(&self) -> &StreamId {
        let (Self::Begin(FileRun { stream, .. }) | Self::End(stream, _)) = self;
        stream
    }
}

/// A run that may have sent some of a file's lines. Any that a recovery has lost come last in a list, as one. Another key's
/// that may have had the file's name come first, under the same name as those, and count as finished.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EarlierRun {
    /// Its stream. A broker learns no name of the venue's that it did not know, and gets an empty one.
    pub stream: StreamId,
    /// Whether its file was this very one.
    pub is_same_file: bool,
    /// Whether it has ended.
    pub is_finished: bool,
}

/// The most files that one question may ask about.
pub const FILE_VERSIONS_MAX: usize = 1_024;

/// A file, or the beginning of one.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct FileVersion {
    /// The broker that may submit all of it, or else the venue.
    pub owner: BrokerId,
    /// Of all its transactions.
    pub contents: Digest,
    /// How many those are.
    pub count: u64,
}

/// A file that a stream has applied in full.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AppliedFile {
    /// To a broker, one of the venue's has an empty name.
    pub stream: StreamId,
    /// How many transactions the file has.
    pub count: u64,
    /// Whether the stream has applied more.
    pub has_grown: bool,
}
