//! A row's bytes, which nearly always lie in the tree's leaf itself.

use super::Arena;

const INLINE_BYTES: usize = 30;

pub(crate) struct ShortBytes(Place);

enum Place {
    Inline(u8, [u8; INLINE_BYTES]),
    Chunk(*mut [u8]),
}

const _: () = assert!(size_of::<ShortBytes>() == 32);

// SAFETY: it owns its chunk, and never changes it.
unsafe impl Send for ShortBytes {}
unsafe impl Sync for ShortBytes {}

impl ShortBytes {
    /// # Panics
    /// If there are more than fit in a chunk, which is ten times the longest record.
    #[inline]
    pub fn new(bytes: &[u8], arena: &mut Arena) -> Self {
        let mut inline = [0; INLINE_BYTES];
        if let Some(start) = inline.get_mut(..bytes.len()) {
            start.copy_from_slice(bytes);
            return Self(Place::Inline(bytes.len() as u8, inline));
        }
        let chunk = arena.allocate(bytes.len());
        // SAFETY: the chunk is new, and long enough.
        unsafe { chunk.copy_from_nonoverlapping(bytes.as_ptr(), bytes.len()) };
        Self(Place::Chunk(std::ptr::slice_from_raw_parts_mut(chunk, bytes.len())))
    }

    #[inline]
    pub fn as_slice(&self) -> &[u8] {
        match &self.0 {
            Place::Inline(len, bytes) => &bytes[..usize::from(*len)],
            // SAFETY: it was filled when it was made, and only `free` gives it up.
            Place::Chunk(bytes) => unsafe { &**bytes },
        }
    }

    /// Replaces them if neither the old nor the new need a chunk, and the new are not empty. Says whether it did.
    #[inline]
    pub fn overwrite(&mut self, new: &[u8]) -> bool {
        let (Place::Inline(len, bytes), 1..=INLINE_BYTES) = (&mut self.0, new.len()) else { return false };
        bytes[..new.len()].copy_from_slice(new);
        *len = new.len() as u8;
        true
    }

    #[inline]
    pub fn free(self, arena: &mut Arena) {
        if let Place::Chunk(bytes) = self.0 {
            // SAFETY: it is the arena's, and `self` is gone.
            unsafe { arena.free(bytes.cast(), bytes.len()) };
        }
    }
}
