//! What the codec makes of the transactions on standard input, and how long it takes.
//!
//!     keelhaul workload national --txs 2000000 | tail -n 2000000 | sizes
//!
//! A venue's own traffic, with its clerks' transactions, comes from `keelhaul audit --transactions`.

use std::{io, time::Instant};

use keelhaul_clearing::{Packed, Transaction, files};
use keelhaul_codec::{Decoder, Encoder};

/// As the archives cut them.
const BLOCK_TRANSACTIONS: usize = 1_024;

fn main() {
    let stream = Vec::from_iter(files::read_transactions(io::stdin().lock()).map(Result::unwrap));
    let (mut encoder, mut decoder, began) = (Encoder::new(), Decoder::new(), Instant::now());
    let blocks = Vec::from_iter(stream.chunks(BLOCK_TRANSACTIONS).map(|block| encoder.encode(block)));
    let encoding = began.elapsed();
    for (block, original) in blocks.iter().zip(stream.chunks(BLOCK_TRANSACTIONS)) {
        assert!(decoder.decode(block).unwrap() == original, "a block came back changed");
    }
    let each = |total: f64| total / stream.len() as f64;
    let [encoding, decoding] = [encoding, began.elapsed() - encoding].map(|it| each(it.as_secs_f64() * 1e6));
    let canonical = each(Packed::<Transaction>::from_iter(&stream).bytes().len() as f64);
    let coded = each(blocks.concat().len() as f64);
    println!(
        "{coded:.2} bytes each, of {canonical:.2}; {encoding:.1} µs to encode, and {decoding:.1} to decode"
    );
}
