//! A table of what is posted. Each row says how its case arises.

use keelhaul_clearing::{AssetId, BrokerId, Operation, Packed, Price, Seq, Transaction};
use keelhaul_protocol::{
    ledger::ENTRY_BYTES_MAX,
    settlement::{BatchNumber, Header},
};

use keelhaul_ledger_format::{BodyEncoder, BodyMismatch, CodecSegment, Payload, Watermarks, compose};

/// A transaction of some ten bytes that no codec can shrink.
fn noise(seq: u64) -> Transaction {
    let hash = blake3::hash(&seq.to_le_bytes());
    let price = Price(u64::from_le_bytes(std::array::from_fn(|index| hash.as_bytes()[index])) >> 1);
    Transaction { by: BrokerId::VENUE, operation: Operation::SetPrice { asset: AssetId(1), price } }
}

fn chain(sizes: &[u64]) -> Vec<Header> {
    let mut headers: Vec<Header> = Vec::new();
    for (number, size) in (1..).zip(sizes) {
        let before = headers.last();
        let after = before.map_or(0, |header| header.last.0);
        let transactions: Packed<Transaction> = (after + 1..=after + size).map(noise).collect();
        headers.push(Header {
            number: BatchNumber(number),
            first: Seq(after + 1),
            last: Seq(after + size),
            parent: before.map_or([0; 32], Header::hash),
            previous_root: [number as u8 - 1; 32],
            root: [number as u8; 32],
            transactions_hash: blake3::hash(transactions.bytes()).into(),
            results_hash: [7; 32],
        });
    }
    headers
}

fn stream_of(headers: &[Header]) -> Result<BodyEncoder, BodyMismatch> {
    let mut stream = BodyEncoder::new(CodecSegment::default());
    for header in headers {
        for seq in header.first.0..=header.last.0 {
            stream.push(header, noise(seq))?;
        }
    }
    Ok(stream)
}

#[test]
fn an_entry_follows_from_the_mark_before_it() {
    let headers = chain(&[10, 10, 40_000, 10]);
    let (whole, behind) = (stream_of(&headers).unwrap(), stream_of(&headers[..1]).unwrap());
    let empty = Watermarks::default();
    let two = compose(&empty, &headers[..2], &whole).unwrap().watermarks;
    let broken_off = compose(&two, &headers[2..], &whole).unwrap().watermarks;
    let other_bytes = Watermarks { cursor: empty.cursor.past(&vec![0; two.cursor.offset as usize]), ..two };
    let other_header = Watermarks { header_hash: [9; 32], ..two };

    // The outcome is the batch anchored, the batch published, and whether the entry is full.
    let cases = [
        ("the venue's first entry", empty, &headers[..1], &whole, Some((1, 1, false))),
        ("nothing is sealed, and no body goes before its header", two, &[], &whole, None),
        ("a backlog: headers go first", two, &headers[2..], &whole, Some((4, 2, true))),
        ("the other poster broke off in a frame", broken_off, &[], &whole, Some((4, 4, false))),
        ("just restarted: headers need no stream", two, &headers[2..], &behind, Some((4, 2, false))),
        ("just restarted, with nothing to anchor", broken_off, &[], &behind, None),
        ("a rewrite took everything", empty, &headers[..], &whole, Some((4, 2, true))),
        ("a lost reply: these headers are already there", two, &headers[..2], &whole, None),
        ("another codec wrote the stream", other_bytes, &headers[2..], &whole, Some((4, 2, false))),
        ("the ledger holds a forged header", other_header, &headers[2..], &whole, None),
    ];
    for (case, tip, waiting, stream, expected) in cases {
        let outcome = compose(&tip, waiting, stream).map(|entry| {
            let payload = entry.encode();
            assert!(payload.len() <= ENTRY_BYTES_MAX, "{case}");
            assert_eq!(Payload::decode(&payload).as_ref(), Ok(&entry), "{case}");
            let is_full = payload.len() * 1000 > ENTRY_BYTES_MAX * 999;
            (entry.watermarks.anchored.batch.0, entry.watermarks.published.batch.0, is_full)
        });
        assert_eq!(outcome, expected, "{case}");
    }
}

#[test]
fn no_byte_of_a_batch_is_posted_until_it_has_its_headers_hash() {
    let mut headers = chain(&[3000]);
    headers[0].transactions_hash[0] ^= 1;
    let mut stream = BodyEncoder::new(CodecSegment::default());
    for seq in 1..3000 {
        stream.push(&headers[0], noise(seq)).unwrap();
    }
    assert!(compose(&Watermarks::default(), &headers, &stream).unwrap().body.is_empty());
    assert_eq!(stream.push(&headers[0], noise(3000)), Err(BodyMismatch::Hash(BatchNumber(1))));
}
