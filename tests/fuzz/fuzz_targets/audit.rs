//! Whatever the venue appends, the audit gives a verdict.

#![no_main]

use keelhaul_audit::{Audit, Error};
use keelhaul_base_ledger::Chain;
use keelhaul_clearing::Seq;
use keelhaul_protocol::{
    ledger::Append,
    settlement::{BatchNumber, Header},
};
use keelhaul_ledger_format::{Cursor, Payload, Frame, Watermarks};

/// An entry that is right as far as the codec's block, so that the block is decoded and executed.
fn wrapped(block: &[u8]) -> Vec<u8> {
    let mut body = Vec::new();
    Frame { opens_segment: true, is_annex: false, block }.write(&mut body);
    let header = Header {
        number: BatchNumber(1),
        first: Seq(1),
        last: Seq(u64::MAX),
        parent: [0; 32],
        previous_root: keelhaul_state::genesis_root(),
        root: [0; 32],
        transactions_hash: [0; 32],
        results_hash: [0; 32],
    };
    let watermarks = Watermarks { cursor: Cursor::default().past(&body), ..Watermarks::default() };
    Payload { headers: vec![header], watermarks, body: body.into() }.encode().into()
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let payload = match bytes {
        [0..128, block @ ..] => wrapped(block),
        [_, rest @ ..] => [b"KEEL\x02", rest].concat(),
        [] => Vec::new(),
    };
    let mut chain = Chain::default();
    let tip = chain.head().tip();
    chain.append(Append { height: tip.height.next(), parent: tip.hash, payload: payload.into() }).unwrap();
    (0..4).for_each(|_| chain.tick());
    let mut audit = Audit::start(&mut chain).unwrap();
    let end = std::iter::repeat_with(|| audit.step()).find(|step| !matches!(step, Ok(Some(_))));
    assert!(!matches!(end, Some(Err(Error::Unchecked(_)))));
});
