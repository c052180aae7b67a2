//! Any bytes are refused, or give a transaction that is written and read back the same.

#![no_main]

use keelhaul_clearing::json;

libfuzzer_sys::fuzz_target!(|text: &[u8]| {
    if let Ok(transaction) = json::parse(text, None) {
        let mut written = Vec::new();
        json::write(&transaction, &mut written);
        assert_eq!(json::parse(&written, None), Ok(transaction));
    }
});
