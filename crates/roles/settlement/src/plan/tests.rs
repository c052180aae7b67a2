//! Tables of what is posted and when. Each row says how its case arises.

use keelhaul_clearing::{AssetId, BrokerId, Operation, Packed, Price, Seq, Transaction};
use keelhaul_protocol::settle::BatchNumber;

use super::*;
use crate::{Mismatch, Segment};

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

fn stream_of(headers: &[Header]) -> Result<Stream, Mismatch> {
    let mut stream = Stream::new(Segment::default());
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
    let empty = Mark::default();
    let two = compose(&empty, &headers[..2], &whole).unwrap().mark;
    let broken_off = compose(&two, &headers[2..], &whole).unwrap().mark;
    let other_bytes = Mark { cursor: empty.cursor.past(&vec![0; two.cursor.offset as usize]), ..two };
    let other_header = Mark { header_hash: [9; 32], ..two };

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
            assert_eq!(Entry::decode(&payload).as_ref(), Ok(&entry), "{case}");
            let is_full = payload.len() * 1000 > ENTRY_BYTES_MAX * 999;
            (entry.mark.anchored.batch.0, entry.mark.published.batch.0, is_full)
        });
        assert_eq!(outcome, expected, "{case}");
    }
}

#[test]
fn no_byte_of_a_batch_is_posted_until_it_has_its_headers_hash() {
    let mut headers = chain(&[3000]);
    headers[0].transactions_hash[0] ^= 1;
    let mut stream = Stream::new(Segment::default());
    for seq in 1..3000 {
        stream.push(&headers[0], noise(seq)).unwrap();
    }
    assert!(compose(&Mark::default(), &headers, &stream).unwrap().body.is_empty());
    assert_eq!(stream.push(&headers[0], noise(3000)), Err(Mismatch::Hash(BatchNumber(1))));
}

#[test]
fn an_append_goes_late_in_a_slot_that_is_free() {
    let ms = Duration::from_millis;
    let cases = [
        ("a slot has just begun", 12_000, 11_900, true, true, Plan::Wait(ms(9900))),
        ("its last two seconds", 12_000, 2000, true, true, Plan::Post),
        ("the first try was lost", 12_000, 1750, true, true, Plan::Post),
        ("the other poster was first", 12_000, 1900, false, true, Plan::Rest),
        ("just restarted: the other may do better", 12_000, 2000, true, false, Plan::Wait(ms(1000))),
        ("just restarted, and there is no other", 12_000, 1000, true, false, Plan::Post),
        ("a test's short slot", 100, 70, true, true, Plan::Wait(ms(10))),
        ("a slot shorter than any lead", 20, 20, true, true, Plan::Post),
    ];
    for (case, slot_ms, left_ms, slot_is_free, stream_is_ready, expected) in cases {
        let situation =
            Situation { slot: ms(slot_ms), slot_left: ms(left_ms), slot_is_free, stream_is_ready };
        assert_eq!(plan(situation), expected, "{case}");
    }
}
