//! BLAKE3's compression, written once over a vector of words, and that vector for each kind of processor.

use super::{Block, Hash, LANES, Queue};

/// Hashes a queue's messages into the places of their tickets.
pub(super) type Kernel = fn(&Queue, &mut [Hash]);

const IV: [u32; 8] =
    [0x6a09_e667, 0xbb67_ae85, 0x3c6e_f372, 0xa54f_f53a, 0x510e_527f, 0x9b05_688c, 0x1f83_d9ab, 0x5be0_cd19];
const PERMUTATION: [usize; 16] = [2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8];
const CHUNK_START: u32 = 1;
const CHUNK_END: u32 = 2;
const ROOT: u32 = 8;

/// Which word of a block a round takes at this place.
const fn scheduled(round: usize, place: usize) -> usize {
    if round == 0 { place } else { scheduled(round - 1, PERMUTATION[place]) }
}

/// Those that this processor can run, the fastest first.
#[cfg_attr(target_arch = "x86_64", expect(unsafe_code, reason = "the instructions are chosen at run time"))]
pub(super) fn available() -> impl Iterator<Item = Kernel> {
    let kernels: [Option<Kernel>; _] = [
        // SAFETY: each is offered only if the processor has the instructions that it was compiled for.
        #[cfg(target_arch = "x86_64")]
        is_x86_feature_detected!("avx512f").then_some(|queue, out| unsafe { avx512::hash(queue, out) }),
        #[cfg(target_arch = "x86_64")]
        is_x86_feature_detected!("avx2").then_some(|queue, out| unsafe { avx2::hash(queue, out) }),
        Some(portable::hash),
    ];
    kernels.into_iter().flatten()
}

/// Half of BLAKE3's `G`, on four columns or diagonals, which do not depend on each other.
macro_rules! mix {
    ($v:ident, $words:ident, $round:literal, $place:expr, $first:literal, $second:literal, $([$a:literal $b:literal $c:literal $d:literal])*) => {
        $($v[$a] = add(add($v[$a], $words[const { scheduled($round, $place + 2 * $a) }]), $v[$b]);)*
        $($v[$d] = rotate::<$first>(xor($v[$d], $v[$a]));)*
        $($v[$c] = add($v[$c], $v[$d]);)*
        $($v[$b] = rotate::<$second>(xor($v[$b], $v[$c]));)*
    };
}

macro_rules! rounds {
    ($v:ident, $words:ident, $($round:literal)*) => {$(
        mix!($v, $words, $round, 0, 16, 12, [0 4 8 12] [1 5 9 13] [2 6 10 14] [3 7 11 15]);
        mix!($v, $words, $round, 1, 8, 7, [0 4 8 12] [1 5 9 13] [2 6 10 14] [3 7 11 15]);
        mix!($v, $words, $round, 8, 16, 12, [0 5 10 15] [1 6 11 12] [2 7 8 13] [3 4 9 14]);
        mix!($v, $words, $round, 9, 8, 7, [0 5 10 15] [1 6 11 12] [2 7 8 13] [3 4 9 14]);
    )*};
}

/// Defines `hash` from a module's `Vector` of `WIDTH` words, and its `add`, `xor`, `rotate` and `transpose`.
macro_rules! kernel {
    ($(#[$features:meta])?) => {
        $(#[$features])?
        pub fn hash(queue: &Queue, out: &mut [Hash]) {
            let splat = |word: u32| -> Vector { cast([word; WIDTH]) };
            let depth = queue.blocks.len() / LANES;
            for first in (0..queue.count).step_by(WIDTH) {
                let messages: &[Block] = &queue.blocks[first * depth..][..WIDTH * depth];
                let mut v = [splat(0); 16];
                (0..8).for_each(|word| v[word] = splat(IV[word]));
                for block in 0..depth {
                    let mut squares = [[splat(0); WIDTH]; 16 / WIDTH];
                    for (part, square) in squares.iter_mut().enumerate() {
                        for (lane, row) in square.iter_mut().enumerate() {
                            *row = cast(messages[lane * depth + block].as_chunks::<{ 4 * WIDTH }>().0[part]);
                        }
                        transpose(square);
                    }
                    let words = squares.as_flattened();
                    let start = if block == 0 { CHUNK_START } else { 0 };
                    (0..4).for_each(|word| v[8 + word] = splat(IV[word]));
                    (v[12], v[13]) = (splat(0), splat(0));
                    (v[14], v[15]) = if block + 1 < depth {
                        (splat(size_of::<Block>() as u32), splat(start))
                    } else {
                        let lengths = queue.last_block_bytes.as_chunks::<WIDTH>().0[first / WIDTH];
                        (cast(lengths), splat(start | CHUNK_END | ROOT))
                    };
                    rounds!(v, words, 0 1 2 3 4 5 6);
                    for word in 0..8 {
                        v[word] = xor(v[word], v[word + 8]);
                    }
                }
                let squares = &mut v.as_chunks_mut::<WIDTH>().0[..8_usize.div_ceil(WIDTH)];
                let mut hashes = [Hash::default(); WIDTH];
                for (part, square) in squares.iter_mut().enumerate() {
                    const BYTES: usize = if WIDTH < 8 { 4 * WIDTH } else { size_of::<Hash>() };
                    transpose(square);
                    for (hash, row) in hashes.iter_mut().zip(square) {
                        hash[part * BYTES..][..BYTES].copy_from_slice(&bytemuck::bytes_of(row)[..BYTES]);
                    }
                }
                for (&ticket, hash) in queue.tickets[first..queue.count].iter().zip(&hashes) {
                    out[ticket as usize] = *hash;
                }
            }
        }
    };
}

#[cfg(target_arch = "x86_64")]
mod avx512 {
    use std::arch::x86_64::{
        __m512i as Vector, _mm512_add_epi32 as add, _mm512_permutex2var_epi32, _mm512_ror_epi32 as rotate,
        _mm512_xor_si512 as xor,
    };

    use bytemuck::cast;

    use super::*;

    const WIDTH: usize = 16;

    /// Four perfect shuffles of the rows turn the square over.
    #[inline]
    #[target_feature(enable = "avx512f")]
    fn transpose(rows: &mut [Vector; WIDTH]) {
        let low = cast([0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23_u32]);
        let high = add(low, cast([8_u32; WIDTH]));
        for _ in 0..4 {
            let before = *rows;
            for row in 0..8 {
                rows[2 * row] = _mm512_permutex2var_epi32(before[row], low, before[row + 8]);
                rows[2 * row + 1] = _mm512_permutex2var_epi32(before[row], high, before[row + 8]);
            }
        }
    }

    kernel!(#[target_feature(enable = "avx512f")]);
}

#[cfg(target_arch = "x86_64")]
mod avx2 {
    use std::arch::x86_64::{__m256i as Vector, _mm256_add_epi32 as add, _mm256_xor_si256 as xor, *};

    use bytemuck::cast;

    use super::*;

    const WIDTH: usize = 8;

    /// AVX2 has no rotation. One by whole bytes is a single shuffle.
    #[inline]
    #[target_feature(enable = "avx2")]
    fn rotate<const BITS: i32>(words: Vector) -> Vector {
        if BITS % 8 == 0 {
            let order: [u8; 32] =
                std::array::from_fn(|byte| (byte / 4 * 4 + (byte + BITS as usize / 8) % 4) as u8);
            _mm256_shuffle_epi8(words, cast(order))
        } else {
            _mm256_or_si256(
                _mm256_srli_epi32::<BITS>(words),
                _mm256_sllv_epi32(words, cast([32 - BITS; WIDTH])),
            )
        }
    }

    /// Interleaves words, then pairs of them, and then halves of rows.
    #[inline]
    #[target_feature(enable = "avx2")]
    fn transpose(rows: &mut [Vector; WIDTH]) {
        let mut words = *rows;
        for row in [0, 2, 4, 6] {
            words[row] = _mm256_unpacklo_epi32(rows[row], rows[row + 1]);
            words[row + 1] = _mm256_unpackhi_epi32(rows[row], rows[row + 1]);
        }
        let mut pairs = words;
        for (to, from) in [(0, 0), (2, 1), (4, 4), (6, 5)] {
            pairs[to] = _mm256_unpacklo_epi64(words[from], words[from + 2]);
            pairs[to + 1] = _mm256_unpackhi_epi64(words[from], words[from + 2]);
        }
        for row in 0..4 {
            rows[row] = _mm256_permute2x128_si256::<0x20>(pairs[row], pairs[row + 4]);
            rows[row + 4] = _mm256_permute2x128_si256::<0x31>(pairs[row], pairs[row + 4]);
        }
    }

    kernel!(#[target_feature(enable = "avx2")]);
}

/// `wide` makes this NEON, SSE2 or plain words, whichever every processor of the target has.
mod portable {
    use bytemuck::cast;
    use wide::u32x4 as Vector;

    use super::*;

    const WIDTH: usize = 4;

    fn add(one: Vector, other: Vector) -> Vector {
        one + other
    }

    fn xor(one: Vector, other: Vector) -> Vector {
        one ^ other
    }

    fn rotate<const BITS: i32>(words: Vector) -> Vector {
        (words >> BITS) | (words << (32 - BITS))
    }

    fn transpose(rows: &mut [Vector; WIDTH]) {
        *rows = cast(wide::f32x4::transpose(cast(*rows)));
    }

    kernel!();
}
