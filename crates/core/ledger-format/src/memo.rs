//! What the venue leaves on the base ledger for its own recovery, since the entries hold nothing but transactions.
//!
//! A recovery may have no other source for a transaction than the base ledger. So before one is published, *memos* there
//! say how many keys had been revoked by then, which stream it opened, and when its id was made. They are sealed, as that is
//! nobody else's business. The cipher is ChaCha20-Poly1305. Its nonce comes first, and is a keyed hash of the memo, so no two
//! memos that differ share one.

use bytes::Bytes;
use keelhaul_clearing::Seq;
use keelhaul_protocol::{Timestamp, keys::MemoKey, results::Closure};
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use serde::{Deserialize, Serialize};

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
    /// Some ids were used. Every transaction that is published has such a memo, if it has an id.
    Ids {
        /// By this transaction or later ones.
        first: Seq,
        /// By this one or earlier ones.
        last: Seq,
        /// When the oldest of them was made.
        oldest: Timestamp,
        /// When the newest was.
        newest: Timestamp,
    },
    /// The log's time at a transaction. None is published that is [much later](Self::TIME_STEP_MS) than the last such.
    Time(Seq, Timestamp),
    /// Some ids may have been called expired.
    Closed(Vec<Closure>),
}

impl Memo {
    /// One has room for so many streams.
    pub const STREAMS_MAX: usize = 57;
    /// Or for so many closures.
    pub const CLOSURES_MAX: usize = 20;
    /// The log's time is told again when it has gone on by more than this.
    pub const TIME_STEP_MS: u64 = 10_000;

    /// What the ledger is given. That is the same whoever seals it, so the ledger can tell a repeat.
    pub fn seal(&self, key: &MemoKey) -> Bytes {
        self.seal_salted(key, &[])
    }

    /// The same, but the ledger takes it for a repeat only of one that has this salt too.
    pub fn seal_salted(&self, key: &MemoKey, salt: &[u8]) -> Bytes {
        let mut bytes = postcard::to_stdvec(self).expect("encoding into memory cannot fail");
        let nonce_key = blake3::derive_key("keelhaul memo nonce", &key.0);
        let hash = blake3::keyed_hash(&nonce_key, &[&bytes, salt].concat());
        let nonce: [u8; NONCE_LEN] = *hash.as_bytes().first_chunk().expect("a hash has 32 bytes");
        let sealed = cipher(key).seal_in_place_append_tag(
            Nonce::assume_unique_for_key(nonce),
            Aad::empty(),
            &mut bytes,
        );
        sealed.expect("a memo is short");
        [&nonce[..], &bytes].concat().into()
    }

    /// What a body says, if it was sealed with this key.
    pub fn unseal(body: &[u8], key: &MemoKey) -> Option<Self> {
        let (&nonce, sealed) = body.split_first_chunk()?;
        let mut bytes = sealed.to_vec();
        let plain = cipher(key).open_in_place(Nonce::assume_unique_for_key(nonce), Aad::empty(), &mut bytes);
        postcard::from_bytes(plain.ok()?).ok()
    }
}

fn cipher(key: &MemoKey) -> LessSafeKey {
    let key = blake3::derive_key("keelhaul memo cipher", &key.0);
    LessSafeKey::new(UnboundKey::new(&CHACHA20_POLY1305, &key).expect("its keys have 32 bytes"))
}

#[test]
fn the_format_is_pinned() {
    keelhaul_golden::Schema::default().with::<Memo>("a memo").assert_pinned("ledger-memo");
    let sealed = Memo::Revoked(3).seal(&MemoKey([1; 32]));
    assert_eq!(blake3::hash(&sealed).to_hex()[..16], *"07fff21bba77c71c");
}

#[test]
fn the_largest_fits_and_is_of_no_use_without_the_key() {
    let (key, last) = (MemoKey([1; 32]), Seq(u64::MAX));
    let broker = Some(keelhaul_clearing::BrokerId(u16::MAX));
    let closures = vec![Closure { broker, first: u64::MAX, last: u64::MAX }; Memo::CLOSURES_MAX];
    assert!(Memo::Closed(closures).seal(&key).len() <= keelhaul_protocol::ledger::NOTE_BYTES_MAX);
    let memo = Memo::Opened { first: last, last, streams: vec![*b"a stream"; Memo::STREAMS_MAX] };
    let mut sealed = memo.seal(&key).to_vec();
    assert!(sealed.len() <= keelhaul_protocol::ledger::NOTE_BYTES_MAX);
    assert!(sealed.windows(8).all(|bytes| bytes != b"a stream"));
    assert_eq!(Memo::unseal(&sealed, &key), Some(memo));
    assert_eq!(Memo::unseal(&sealed, &MemoKey([2; 32])), None);
    sealed[100] ^= 1;
    assert_eq!(Memo::unseal(&sealed, &key), None);
}
