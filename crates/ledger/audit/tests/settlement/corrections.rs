//! An audit accepts a correction only of a fault that it finds itself, and only with the same transactions.

use std::iter::repeat;

use keelhaul_audit::{Defect, Error, InvalidBatch, Judgement, LedgerSource, Outline, Review};
use keelhaul_base_ledger::Chain;
use keelhaul_ledger_format::{Correction, Notice, Payload, Signed, SigningKey};
use keelhaul_protocol::{
    ledger::{Author, Height},
    settlement::{BatchNumber, GenerationName},
};

use crate::{
    audit,
    forgeries::{BATCH, entries_of, extend, honest, with_third_body, with_third_header},
    stage::{History, archives_key},
};

const THIRD: BatchNumber = BatchNumber(3);
const SUCCESSOR: GenerationName = GenerationName([1; 16]);
const CORRECTION: Correction =
    Correction { number: 1, generation: SUCCESSOR, batch: THIRD, after: Height(2) };

fn post(chain: &mut Chain, author: Author, notice: Notice) {
    chain.post(author, notice.encode(), 0).unwrap();
}

fn append(chain: &mut Chain, key: &SigningKey, generation: GenerationName, payloads: &[Payload]) {
    for payload in payloads {
        let signed = Signed::batches(generation, payload.clone()).sign(key, Chain::head(chain).tip());
        extend(chain, [signed.payload]);
    }
}

pub fn signed_chain(payloads: &[Payload]) -> Chain {
    let mut chain = Chain::default();
    post(&mut chain, Author::Archive, Notice::Key { key: archives_key().public(), has_unsigned_past: false });
    append(&mut chain, &archives_key(), GenerationName::default(), payloads);
    chain
}

/// A chain of the `old` entries, of which all after the second are then replaced by those of the `new`.
fn corrected(old: &[Payload], new: &[Payload]) -> Chain {
    let mut chain = signed_chain(old);
    correct(&mut chain, new);
    chain
}

fn correct(chain: &mut Chain, new: &[Payload]) {
    post(chain, Author::Archive, Notice::Correction(CORRECTION));
    let key = archives_key().under(&chain.published_key().unwrap().unwrap());
    append(chain, &key, SUCCESSOR, &new[2..]);
}

fn judge(chain: &mut Chain) -> Judgement {
    let checked = BatchNumber(audit(chain).unwrap().0.batches);
    Review::of_all(chain).unwrap()[0].judge(checked)
}

fn false_root() -> Vec<Payload> {
    with_third_header(|header| header.root[0] ^= 1)
}

fn false_body() -> Vec<Payload> {
    with_third_body(|body| body.swap(0, 1))
}

#[test]
fn a_correction_of_a_wrong_batch_is_accepted_with_its_fault() {
    let false_results = with_third_header(|header| header.results_hash[0] ^= 1);
    for (old, defect) in
        [(false_root(), Defect::Root), (false_results, Defect::Results), (false_body(), Defect::Transactions)]
    {
        assert!(matches!(audit(&mut signed_chain(&old)), Err(Error::Wrong(_))));
        let chain = &mut corrected(&old, &entries_of(&honest()));
        assert_eq!(judge(chain), Judgement::Founded(InvalidBatch { batch: THIRD, defect }));
        let (summary, transactions) = audit(chain).unwrap();
        assert!(transactions == honest().transactions && summary.skipped_entries == 0);
    }
}

#[test]
fn a_correction_of_right_batches_is_held_against_the_venue() {
    let right = entries_of(&honest());
    assert_eq!(judge(&mut corrected(&right, &right)), Judgement::Unfounded);
    assert!(matches!(audit(&mut corrected(&right, &false_root())), Err(Error::Wrong(_))));
}

#[test]
fn a_fault_of_its_own_making_does_not_let_the_venue_change_the_transactions_of_that_batch_or_a_later_one() {
    for batch in [3, 4] {
        let mut transactions = honest().transactions;
        transactions.swap(batch * BATCH - 1, batch * BATCH - 2);
        let other = entries_of(&History::new(transactions, repeat(BATCH)));
        assert_eq!(
            judge(&mut corrected(&false_body(), &other)),
            Judgement::Disowning(BatchNumber(batch as u64))
        );
    }
}

#[test]
fn a_correction_is_not_accepted_until_every_header_is_back_and_the_first_new_one_is_checked() {
    let right = entries_of(&honest());
    assert_eq!(judge(&mut corrected(&false_body(), &right[..3])), Judgement::Unfinished(BatchNumber(4)));
    let review = Review::of_all(&mut corrected(&right, &false_root())).unwrap()[0];
    assert_eq!(review.judge(BatchNumber(2)), Judgement::Unfinished(THIRD));
    assert!(review.bears_on(THIRD) && !review.bears_on(BatchNumber(2)));
}

#[test]
fn only_the_archives_note_with_the_next_number_corrects() {
    let chain = &mut signed_chain(&false_root());
    for author in [Author::Public, Author::Venue, Author::Referee] {
        post(chain, author, Notice::Correction(CORRECTION));
    }
    post(chain, Author::Archive, Notice::Correction(Correction { number: 2, ..CORRECTION }));
    assert!(matches!(audit(chain), Err(Error::Wrong(_))));
    correct(chain, &entries_of(&honest()));
    post(
        chain,
        Author::Archive,
        Notice::Correction(Correction { generation: GenerationName([2; 16]), ..CORRECTION }),
    );
    assert_eq!(chain.standing().unwrap().tip.generation, SUCCESSOR);
}

#[test]
fn an_entry_that_was_signed_before_a_correction_does_not_count_after_it() {
    let (old, right) = (false_root(), entries_of(&honest()));
    let chain = &mut corrected(&old[..3], &right[..2]);
    append(chain, &archives_key(), GenerationName::default(), &old[3..]);
    // Nothing is wrong with these but that their signatures know of no correction.
    append(chain, &archives_key(), SUCCESSOR, &right[2..]);
    let tip = chain.standing().unwrap().tip;
    assert_eq!((tip.generation, tip.watermarks), (SUCCESSOR, right[1].watermarks));
}

#[test]
fn no_reader_begins_at_a_signed_entry_that_none_continues() {
    let mut entries = entries_of(&honest());
    entries[2].watermarks.cursor.checksum ^= 1;
    let chain = &mut signed_chain(&entries[..3]);
    assert_eq!(chain.watermarks_at(Height(3)).unwrap(), entries[1].watermarks);
    assert_eq!(chain.standing().unwrap().tip.watermarks, entries[1].watermarks);
}

#[test]
fn a_reader_that_has_passed_the_void_entries_goes_back() {
    let (chain, mut outline) = (&mut signed_chain(&false_root()), Outline::default());
    assert_ne!(outline.anchored_header(chain, THIRD).unwrap().unwrap().header, honest().headers[2]);
    correct(chain, &entries_of(&honest()));
    assert_eq!(outline.anchored_header(chain, THIRD).unwrap().unwrap().header, honest().headers[2]);
}

#[test]
fn a_key_that_is_replaced_counts_only_for_what_was_on_its_way() {
    let (right, new_key, first) =
        (entries_of(&honest()), SigningKey::replacement(&[7; 32]), GenerationName::default());
    let chain = &mut signed_chain(&right[..1]);
    let replacement = chain.published_key().unwrap().unwrap().replacement(&new_key).unwrap();
    post(chain, Author::Venue, replacement.clone());
    append(chain, &new_key, first, &right[1..2]);
    post(chain, Author::Archive, replacement);
    append(chain, &archives_key(), first, &right[1..2]);
    append(chain, &new_key, first, &right[2..3]);
    append(chain, &archives_key(), first, &right[3..]);
    let (summary, _) = audit(chain).unwrap();
    assert_eq!(
        (summary.batches, summary.skipped_entries, summary.archives_key),
        (3, 2, Some(new_key.public()))
    );
}
