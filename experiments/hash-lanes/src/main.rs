//! The first table of journal/hashing-in-lanes.md: `cargo run --release -p hash-lanes`.

#[path = "../../../crates/core/state/src/commitment/lanes/kernels.rs"]
mod kernels;

use std::{hint::black_box, time::Instant};

use blake3::{IncrementCounter, platform::Platform};

const LANES: usize = 16;
const CALLS: u32 = 2000;

type Hash = [u8; 32];
type Block = [u8; 64];

/// What the kernels take.
struct Queue {
    blocks: Vec<Block>,
    last_block_bytes: [u32; LANES],
    tickets: [u32; LANES],
    count: usize,
}

/// Prints the median of many short runs, as other work on the machine spoils the mean.
fn measure(name: &str, mut hash_all: impl FnMut(&mut [Hash; LANES])) {
    let mut hashes = [Hash::default(); LANES];
    let mut times = [(); 101].map(|()| {
        let began = Instant::now();
        (0..CALLS).for_each(|_| hash_all(black_box(&mut hashes)));
        began.elapsed()
    });
    times.sort_unstable();
    println!("  {name}: {:.1} ns a message", times[50].as_nanos() as f64 / f64::from(CALLS) / LANES as f64);
}

fn compare<const BYTES: usize>() {
    println!("{BYTES} bytes");
    let (blocks, tickets) = (vec![[7; 64]; LANES * BYTES / 64], std::array::from_fn(|lane| lane as u32));
    let queue = Queue { blocks, last_block_bytes: [64; LANES], tickets, count: LANES };
    let messages = Vec::from_iter(queue.blocks.as_flattened().as_chunks::<BYTES>().0);
    measure("blake3::hash", |out| {
        out.iter_mut().zip(&messages).for_each(|(hash, message)| *hash = blake3::hash(*message).into());
    });
    // The crate does not export its IV, and another key takes as long.
    let platform = Platform::detect();
    measure("hash_many", |out| {
        platform.hash_many(&messages, &[0; 8], 0, IncrementCounter::No, 0, 1, 2 | 8, out.as_flattened_mut());
    });
    let kernels = Vec::from_iter(kernels::available());
    for (kernel, name) in kernels.into_iter().rev().zip(["portable", "AVX2", "AVX-512"]) {
        measure(name, |out| kernel(&queue, out));
    }
}

fn main() {
    compare::<64>();
    compare::<128>();
    compare::<256>();
}
