//! The ledger's rules, on the pure chain.

use bytes::Bytes;
use keelhaul_base_ledger::{Chain, find_stamp, seeded_rewrite};
use keelhaul_protocol::ledger::{
    Append, Author, ENTRY_BYTES_MAX, EntryRef, Height, LedgerEntry, NOTE_BYTES_MAX, Rejection, Reply,
    Request, Rewrite,
};
use proptest::prelude::*;

fn child_of(parent: EntryRef, payload: impl Into<Bytes>) -> Append {
    Append { height: parent.height.next(), parent: parent.hash, payload: payload.into() }
}

fn append(chain: &mut Chain, payload: impl Into<Bytes>) -> Result<EntryRef, Rejection> {
    chain.append(child_of(chain.head().tip(), payload))
}

/// The heights that are final, included and accepted.
fn heights(chain: &Chain) -> [u64; 3] {
    let head = chain.head();
    [head.finalized, head.included(), head.tip()].map(|link| link.height.0)
}

/// A chain with one final entry, two recent ones and a pending one.
fn busy_chain() -> Chain {
    let mut chain = Chain::default();
    for payload in ["a", "b", "c", "d"] {
        append(&mut chain, payload).unwrap();
        chain.tick();
    }
    assert_eq!(heights(&chain), [1, 3, 4]);
    chain
}

fn read(chain: &mut Chain, pending: bool) -> Vec<LedgerEntry> {
    match chain.serve(Author::Public, Request::Entries { from: Height(1), limit: 8, pending }).reply {
        Reply::Entries(entries) => entries,
        other => panic!("{other:?}"),
    }
}

#[test]
fn an_append_waits_a_whole_slot_and_is_buried_by_empty_ones() {
    let mut chain = Chain::default();
    append(&mut chain, "a").unwrap();
    for expected in [[0, 0, 1], [0, 1, 1], [0, 1, 1], [1, 1, 1], [1, 1, 1]] {
        chain.tick();
        assert_eq!(heights(&chain), expected);
    }
}

#[test]
fn pipelined_appends_fill_every_slot_and_no_slot_twice() {
    let mut chain = Chain::default();
    for _ in 0..20 {
        while append(&mut chain, "x").is_ok() {}
        assert_eq!(append(&mut chain, "x"), Err(Rejection::QueueFull));
        chain.tick();
    }
    assert!(chain.final_entries().map(|entry| entry.slot).eq(2..=18));
}

#[test]
fn repeats_forks_and_oversized_entries_are_rejected_without_a_trace() {
    let mut chain = busy_chain();
    let before = chain.head();
    assert_eq!(chain.append(child_of(before.included(), "d")), Err(Rejection::Stale));
    assert_eq!(
        chain.append(child_of(EntryRef { hash: [7; 32], ..before.tip() }, "e")),
        Err(Rejection::Stale)
    );
    assert_eq!(
        chain.append(child_of(EntryRef { height: Height(9), ..before.tip() }, "e")),
        Err(Rejection::Stale)
    );
    assert_eq!(append(&mut chain, vec![0; ENTRY_BYTES_MAX + 1]), Err(Rejection::TooLarge));
    assert_eq!(chain.rewrite(Rewrite { depth: 3, replace: false }), Err(Rejection::BadDepth));
    assert_eq!(chain.head(), before);
    assert!(append(&mut chain, vec![0; ENTRY_BYTES_MAX]).is_ok());
}

#[test]
fn only_the_venue_may_append_or_rewrite() {
    let mut chain = busy_chain();
    for author in [Author::Public, Author::Referee] {
        let append = Request::Append(child_of(chain.head().tip(), "e"));
        for request in [append, Request::Rewrite(Rewrite { depth: 1, replace: false })] {
            assert_eq!(chain.serve(author, request).reply, Reply::Rejected(Rejection::Forbidden));
        }
    }
}

#[test]
fn pending_entries_are_shown_only_on_request() {
    let mut chain = busy_chain();
    assert_eq!([read(&mut chain, false).len(), read(&mut chain, true).len()], [3, 4]);
}

#[test]
fn consecutive_rewrites_stop_at_what_is_final() {
    let mut chain = busy_chain();
    assert_eq!(chain.rewrite(Rewrite { depth: 1, replace: false }), Ok(1));
    assert_eq!(heights(&chain), [1, 2, 2]);
    assert_eq!(chain.rewrite(Rewrite { depth: 2, replace: false }), Ok(1));
    assert_eq!(chain.rewrite(Rewrite { depth: 2, replace: true }), Ok(0));
    assert_eq!(heights(&chain), [1, 1, 1]);
}

#[test]
fn a_replacing_rewrite_brings_filler_that_is_not_the_venues() {
    let mut chain = busy_chain();
    let old = chain.head();
    assert_eq!(chain.rewrite(Rewrite { depth: 2, replace: true }), Ok(2));
    let authors: Vec<_> = read(&mut chain, true).iter().map(|entry| entry.author).collect();
    assert_eq!(authors, [Author::Venue, Author::Public, Author::Public]);
    assert_eq!(chain.append(child_of(old.included(), "d")), Err(Rejection::Stale));
}

#[test]
fn a_seed_brings_every_kind_of_rewrite_at_about_its_rate() {
    let rewrites: Vec<_> = (0..10_000).filter_map(|slot| seeded_rewrite(5, 100, slot)).collect();
    assert!((60..140).contains(&rewrites.len()));
    for (depth, replace) in [(1, false), (1, true), (2, false), (2, true)] {
        assert!(rewrites.contains(&Rewrite { depth, replace }));
    }
    assert!((0..10_000).all(|slot| seeded_rewrite(5, 0, slot).is_none()));
}

#[test]
fn a_note_is_posted_once_for_each_author() {
    let mut chain = Chain::default();
    let numbers =
        [Author::Public, Author::Referee, Author::Public].map(|author| chain.post(author, "hi".into(), 0));
    assert_eq!(numbers, [Ok(1), Ok(2), Ok(1)]);
    assert_eq!(chain.post(Author::Referee, vec![0; NOTE_BYTES_MAX + 1].into(), 0), Err(Rejection::TooLarge));
}

#[test]
fn a_flood_of_notes_stays_small_and_shuts_nobody_out() {
    let mut chain = Chain::default();
    let flood = (0..10_000).filter(|number| chain.post(Author::Public, number.to_string().into(), 0).is_ok());
    assert!(flood.count() < 30);
    assert!(chain.post(Author::Referee, "verdict".into(), 0).is_ok());
    let Err(Rejection::NeedsWork(bits)) = chain.post(Author::Public, "challenge".into(), 0) else { panic!() };
    assert!(chain.post(Author::Public, "challenge".into(), find_stamp(b"challenge", bits).unwrap()).is_ok());
    chain.tick();
    assert!(chain.post(Author::Public, "another".into(), 0).is_ok());
}

proptest! {
    #[test]
    fn whatever_happens_final_entries_stay_and_link_up(steps in prop::collection::vec(0..10_u8, 0..200)) {
        let mut chain = Chain::default();
        for (number, step) in steps.into_iter().enumerate() {
            let (before, was_final) = (chain.head(), chain.final_entries().cloned().collect::<Vec<_>>());
            match step {
                0..4 => drop(chain.rewrite(Rewrite { depth: 1 + step % 2, replace: step < 2 })),
                4..7 => drop(append(&mut chain, number.to_string())),
                _ => chain.tick(),
            }
            let after = chain.head();
            prop_assert!(after == before || after.revision() > before.revision());
            prop_assert!(after.recent.len() <= 2);
            prop_assert!(chain.final_entries().take(was_final.len()).eq(&was_final));
        }
        let mut parent = EntryRef::default();
        for entry in chain.final_entries() {
            prop_assert!(entry.height == parent.height.next() && entry.parent == parent.hash && entry.slot > parent.slot);
            parent = entry.link();
        }
        prop_assert_eq!(parent, chain.head().finalized);
    }
}

#[test]
fn only_an_archive_displaces_an_entry_and_only_the_pending_one_that_it_names() {
    let mut chain = busy_chain();
    let [first, second] = ["e", "f"].map(|payload| append(&mut chain, payload).unwrap());
    let before = chain.head();
    let mut displace = |author, parent, displaced: EntryRef| {
        chain.serve(author, Request::Displace { append: child_of(parent, "true"), displaced: displaced.hash })
    };
    for (author, parent, displaced, rejection) in [
        (Author::Venue, before.pending[0], first, Rejection::Forbidden),
        (Author::Archive, before.pending[0], second, Rejection::Stale),
        (Author::Archive, before.recent[0], before.recent[1], Rejection::Stale),
    ] {
        let response = displace(author, parent, displaced);
        assert_eq!((response.reply, &response.head), (Reply::Rejected(rejection), &before));
    }
    let response = displace(Author::Archive, before.pending[0], first);
    let Reply::Accepted(link) = response.reply else { panic!("{response:?}") };
    assert_eq!((response.head.pending, response.head.rewrites), (vec![before.pending[0], link], 1));
    assert_eq!(displace(Author::Archive, before.pending[0], first).reply, Reply::Rejected(Rejection::Stale));
}
