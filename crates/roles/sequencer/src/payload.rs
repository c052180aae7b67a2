//! An entry as the replicated log holds it: the two hashes of its link, and then its command.

use bytes::Bytes;
use keelhaul_clearing::Packer;
use keelhaul_protocol::{
    Fatal,
    chain::{ChainHash, ChainKey, Link, Stretch},
    log::{Command, EncodedEntry, LogEntry, LogIndex},
};
use keelhaul_replicated_log::Replica;

const LINK_BYTES: usize = size_of::<Link>();
/// What a request with an id takes, besides its transactions.
const REQUEST_BYTES: usize = 58;

/// The bytes of an entry that has its link already, as one has that is taken from a block.
pub fn encode(link: Link, command: &Command) -> Bytes {
    encode_with(command, |_| link).1
}

/// Links a new entry to the one before, and gives its bytes.
pub(crate) fn encode_next(
    key: &ChainKey,
    stretch: Stretch,
    previous: ChainHash,
    index: LogIndex,
    command: &Command,
) -> (Link, Bytes) {
    encode_with(command, |encoded| stretch.mark(key.link(previous, index, encoded)))
}

fn encode_with(command: &Command, link_of: impl FnOnce(&[u8]) -> Link) -> (Link, Bytes) {
    let sizes = command.requests().iter().map(|request| REQUEST_BYTES + request.transaction_bytes());
    let mut bytes = Vec::with_capacity(2 * LINK_BYTES + sizes.sum::<usize>());
    bytes.resize(LINK_BYTES, 0);
    Packer::encode_onto(&mut bytes, command);
    let link = link_of(&bytes[LINK_BYTES..]);
    bytes[..LINK_BYTES].copy_from_slice([link.previous.0, link.hash.0].as_flattened());
    (link, bytes.into())
}

/// Reads an entry. Those that consensus makes for itself are empty.
pub fn decode(payload: &[u8]) -> Result<LogEntry, Fatal> {
    EncodedEntry::of_payload(Bytes::copy_from_slice(payload)).decode()
}

/// The hash of a replica's log up to an entry, committed or not. It is unknown if the entry that says is pruned or damaged.
pub(crate) fn hash_through(replica: &mut Replica, index: LogIndex) -> Result<Option<ChainHash>, Fatal> {
    Ok(link_through(replica, index)?.map(|link| link.hash))
}

/// The last link up to an entry, likewise.
pub(crate) fn link_through(replica: &mut Replica, index: LogIndex) -> Result<Option<Link>, Fatal> {
    Ok(match replica.last_proposed(index)? {
        Some((LogIndex(0), _)) => Some(Link::default()),
        Some((_, payload)) => postcard::from_bytes(&payload).ok(),
        None => None,
    })
}
