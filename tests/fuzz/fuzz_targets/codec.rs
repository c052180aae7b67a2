//! Any blocks are refused, or give transactions that encode and decode to the same. So do any transactions.

#![no_main]

use keelhaul_clearing::Transaction;
use keelhaul_codec::{Decoder, Encoder, VERSION};

/// Divides an input into blocks, so that garbage also meets a model that garbage has trained.
const SEPARATOR: u8 = 0x5a;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let mut victim = Decoder::new();
    let decoded =
        bytes.split(|&byte| byte == SEPARATOR).map(|block| victim.decode(&[&[VERSION], block].concat()));
    let given = postcard::from_bytes::<Vec<Transaction>>(bytes);

    let (mut encoder, mut decoder) = (Encoder::new(), Decoder::new());
    for transactions in decoded.flatten().chain(given) {
        assert_eq!(decoder.decode(&encoder.encode(&transactions)), Ok(transactions));
    }
});
