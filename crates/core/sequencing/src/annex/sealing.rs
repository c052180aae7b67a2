//! An annex is published, but names of streams and ids of keys are nobody else's business. So it is encrypted.
//!
//! The cipher is ChaCha20-Poly1305. Its nonce comes first, and is a keyed hash of the annex. So every archive makes the same
//! bytes, and no two annexes share a nonce, even if a recovery gives a batch's number out again.

use bytes::Bytes;
use keelhaul_protocol::Hash;
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};

use super::Annex;

/// One version of the secret that a venue's annexes are sealed with.
#[derive(Clone, Copy)]
pub struct AnnexKey(pub Hash);

impl AnnexKey {
    /// The bytes that the archives, the tables and the base ledger keep.
    pub fn seal(&self, annex: &Annex) -> Bytes {
        self.encrypt(annex)
    }

    pub(super) fn encrypt(&self, contents: &impl serde::Serialize) -> Bytes {
        let mut bytes = postcard::to_stdvec(contents).expect("encoding into memory cannot fail");
        let hash = blake3::keyed_hash(&blake3::derive_key("keelhaul annex nonce", &self.0), &bytes);
        let nonce: [u8; NONCE_LEN] = *hash.as_bytes().first_chunk().expect("a hash has 32 bytes");
        let sealed = self.cipher().seal_in_place_append_tag(
            Nonce::assume_unique_for_key(nonce),
            Aad::empty(),
            &mut bytes,
        );
        sealed.expect("an annex is far shorter than the cipher allows");
        [&nonce[..], &bytes].concat().into()
    }

    /// The annex, if these bytes are one that was sealed with this key.
    pub fn open(&self, sealed: &[u8]) -> Option<Annex> {
        self.decrypt(sealed)
    }

    pub(super) fn decrypt<T: serde::de::DeserializeOwned>(&self, sealed: &[u8]) -> Option<T> {
        let (&nonce, rest) = sealed.split_first_chunk()?;
        let mut bytes = rest.to_vec();
        let plain =
            self.cipher().open_in_place(Nonce::assume_unique_for_key(nonce), Aad::empty(), &mut bytes);
        postcard::from_bytes(plain.ok()?).ok()
    }

    fn cipher(&self) -> LessSafeKey {
        let key = blake3::derive_key("keelhaul annex cipher", &self.0);
        LessSafeKey::new(UnboundKey::new(&CHACHA20_POLY1305, &key).expect("its keys have 32 bytes"))
    }
}

#[test]
fn the_format_is_pinned() {
    keelhaul_golden::Schema::default().with::<Annex>("an annex").assert_pinned("annex");
    let sealed = AnnexKey([1; 32]).seal(&Annex { count: 3, ..Annex::default() });
    assert_eq!(blake3::hash(&sealed).to_hex()[..16], *"4fc50ebfe308f09c");
}
