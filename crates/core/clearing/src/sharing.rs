//! Decoding that leaves packed lists where they lie. An entry has a list for each request, and to copy each into
//! memory of its own, and later free that, costs more than all the rest of decoding it.

use std::{cell::RefCell, fmt};

use bytes::Bytes;
use serde::{Deserializer, de};

thread_local! {
    /// Serde has no way to hand a context down to a field.
    static SOURCE: RefCell<Option<Bytes>> = const { RefCell::new(None) };
}

/// Runs a decoder on `source`. The lists in its result share that memory, and so keep all of it for as long as any lives.
pub fn sharing<T>(source: &Bytes, decode: impl FnOnce(&[u8]) -> T) -> T {
    let outer = SOURCE.replace(Some(source.clone()));
    let decoded = decode(source);
    SOURCE.set(outer);
    decoded
}

/// For `deserialize_with`, on a field that takes part in [`sharing`].
#[inline]
pub fn bytes<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Bytes, D::Error> {
    struct Visitor;

    impl de::Visitor<'_> for Visitor {
        type Value = Bytes;

        fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
            formatter.write_str("bytes")
        }

        #[inline]
        fn visit_bytes<E>(self, bytes: &[u8]) -> Result<Bytes, E> {
            Ok(SOURCE.with_borrow(|source| match source {
                Some(source) if source.as_ptr_range().contains(&bytes.as_ptr()) => source.slice_ref(bytes),
                _ => Bytes::copy_from_slice(bytes),
            }))
        }
    }

    if deserializer.is_human_readable() {
        return serde::Deserialize::deserialize(deserializer);
    }
    deserializer.deserialize_byte_buf(Visitor)
}

#[test]
fn only_lists_that_lie_in_the_source_share_it() {
    type Lists = Vec<crate::Packed<u64>>;
    let lists: Lists = [&[1, 300][..], &[], &[7]].map(|items| items.iter().collect()).into();
    let encoded = Bytes::from(postcard::to_stdvec(&lists).unwrap());
    let decode = |bytes: &[u8]| postcard::from_bytes::<Lists>(bytes).unwrap();
    let other = Bytes::copy_from_slice(&encoded);
    let cases =
        [(sharing(&encoded, decode), 2), (sharing(&other, |_| decode(&encoded)), 0), (decode(&encoded), 0)];
    for (decoded, shared_count) in cases {
        assert_eq!(decoded, lists);
        let is_shared = |list: &&crate::Packed<u64>| {
            !list.is_empty() && encoded.as_ptr_range().contains(&list.bytes().as_ptr())
        };
        assert_eq!(decoded.iter().filter(is_shared).count(), shared_count);
    }
}
