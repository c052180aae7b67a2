//! What the venue leaves on the notice board for its own recovery, since the entries hold nothing but transactions.
//!
//! A recovery may have no other source for a transaction than the base ledger. So before one is published, *memos* there
//! say how many keys had been revoked by then, which stream it opened, and how late its id was made. They are sealed, as that is
//! nobody else's business. A note is a tag, which is a keyed hash of the memo, and then the memo, masked with a keyed hash of the tag.

use bytes::Bytes;
use keelhaul_clearing::Seq;
use keelhaul_protocol::{Timestamp, keys::MemoKey};
use serde::{Deserialize, Serialize};

const TAG_BYTES: usize = 16;

/// A fact that no recovery may forget.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Memo {
    /// At least so many API keys have been revoked.
    Revoked(u64),
    /// Some streams were opened.
    Opened {
        /// By this transaction or later ones.
        first: Seq,
        /// By this one or earlier ones.
        last: Seq,
        /// Their [short hashes](keelhaul_protocol::log::StreamId::short_hash), little-endian.
        streams: Vec<[u8; 8]>,
    },
    /// Some transactions have no id that was made after a time. Every one that is published has such a memo, if it has an id.
    Horizon {
        /// They are this one and later ones.
        first: Seq,
        /// The time.
        time: Timestamp,
    },
}

impl Memo {
    /// A note has room for so many streams.
    pub const STREAMS_MAX: usize = 59;

    /// The body of its note. That is the same whoever seals it, so the ledger keeps it only once.
    pub fn seal(&self, key: &MemoKey) -> Bytes {
        let plain = postcard::to_stdvec(self).expect("encoding into memory cannot fail");
        let tag = hash(key, "tag", &plain, TAG_BYTES);
        [&tag[..], &masked(key, &tag, &plain)].concat().into()
    }

    /// What a note's body says, if it was sealed with this key.
    pub fn unseal(body: &[u8], key: &MemoKey) -> Option<Self> {
        let (tag, sealed) = body.split_at_checked(TAG_BYTES)?;
        let plain = masked(key, tag, sealed);
        postcard::from_bytes(&plain).ok().filter(|_| hash(key, "tag", &plain, TAG_BYTES) == tag)
    }
}

fn masked(key: &MemoKey, tag: &[u8], bytes: &[u8]) -> Vec<u8> {
    hash(key, "mask", tag, bytes.len()).iter().zip(bytes).map(|(mask, byte)| mask ^ byte).collect()
}

fn hash(key: &MemoKey, purpose: &str, bytes: &[u8], size: usize) -> Vec<u8> {
    let mut hash = vec![0; size];
    blake3::Hasher::new_keyed(&key.0).update(purpose.as_bytes()).update(bytes).finalize_xof().fill(&mut hash);
    hash
}

#[test]
fn the_format_is_pinned() {
    keelhaul_golden::Schema::default().with::<Memo>("a memo").assert_pinned("ledger-memo");
    let sealed = Memo::Revoked(3).seal(&MemoKey([1; 32]));
    assert_eq!(blake3::hash(&sealed).to_hex()[..16], *"ad82d625f11ef3de");
}

#[test]
fn the_largest_fits_a_note_and_is_of_no_use_without_the_key() {
    let (key, last) = (MemoKey([1; 32]), Seq(u64::MAX));
    let memo = Memo::Opened { first: last, last, streams: vec![*b"a stream"; Memo::STREAMS_MAX] };
    let mut sealed = memo.seal(&key).to_vec();
    assert!(sealed.len() <= keelhaul_protocol::ledger::NOTE_BYTES_MAX);
    assert!(sealed.windows(8).all(|bytes| bytes != b"a stream"));
    assert_eq!(Memo::unseal(&sealed, &key), Some(memo));
    assert_eq!(Memo::unseal(&sealed, &MemoKey([2; 32])), None);
    sealed[100] ^= 1;
    assert_eq!(Memo::unseal(&sealed, &key), None);
}
