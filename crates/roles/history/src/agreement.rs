//! How rival writers agree where the next range ends, so that they all write the same files.
//!
//! Amazon's S3 could settle this with one conditional write, but other servers check the condition and write in two
//! steps, and so let two rivals both succeed. This needs only that a listing shows every write that has finished.
//!
//! It is consensus from rounds of *adopt-commit*. In each round a writer leaves a *proposal* in the store. If that is
//! the round's only one, it adds a *vote* for it, and if it is then still the only one, it is decided. Otherwise the
//! next round begins, with the value that has a vote if any has: somebody may have seen that one decided.

use std::{collections::BTreeSet, io};

use bytes::Bytes;
use keelhaul_clearing::Seq;
use keelhaul_store::Store;

const FOLDER: &str = "ranges";

/// An empty object, whose key says it all.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Claim {
    first: Seq,
    round: u64,
    is_vote: bool,
    last: Seq,
}

impl Claim {
    fn key(self) -> String {
        let kind = if self.is_vote { "vote" } else { "proposal" };
        format!("{FOLDER}/{}-{}-{kind}-{}", self.first.0, self.round, self.last.0)
    }

    fn from_key(key: &str) -> Option<Self> {
        let mut fields = key.strip_prefix(FOLDER)?.strip_prefix('/')?.split('-');
        Some(Self {
            first: Seq(fields.next()?.parse().ok()?),
            round: fields.next()?.parse().ok()?,
            is_vote: fields.next()? == "vote",
            last: Seq(fields.next()?.parse().ok()?),
        })
    }
}

#[derive(Clone, Copy, Debug)]
enum Step {
    Write(Claim),
    Decided(Seq),
}

/// The last transaction of the range that begins at `first`. It is `proposed`, or else what a rival proposed.
/// All that comes before `first` must be stored.
pub(crate) fn agree_on_end(store: &dyn Store, first: Seq, proposed: Seq) -> io::Result<Seq> {
    loop {
        let claims = list_steadily(store)?;
        match next_step(&claims, first, proposed) {
            Step::Write(claim) => store.put(&claim.key(), Bytes::new())?,
            Step::Decided(last) => {
                // A slow writer may now decide an old range anew, but it will find that range's file there already.
                for old in claims.iter().filter(|claim| claim.first < first) {
                    store.delete(&old.key())?;
                }
                return Ok(last);
            }
        }
    }
}

/// A listing takes time, and may show a later write without an earlier one. Two equal listings show one instant.
fn list_steadily(store: &dyn Store) -> io::Result<BTreeSet<Claim>> {
    let mut previous = None;
    loop {
        let claims = store.list(FOLDER)?.iter().filter_map(|object| Claim::from_key(&object.key)).collect();
        if previous.as_ref() == Some(&claims) {
            return Ok(claims);
        }
        previous = Some(claims);
    }
}

fn next_step(claims: &BTreeSet<Claim>, first: Seq, proposed: Seq) -> Step {
    let claims = claims.iter().copied().filter(|claim| claim.first == first);
    let round = claims.clone().map(|claim| claim.round).max().unwrap_or(0);
    let (votes, proposals): (Vec<_>, Vec<_>) =
        claims.filter(|claim| claim.round == round).partition(|claim| claim.is_vote);
    match (&proposals[..], votes.first()) {
        ([], _) => Step::Write(Claim { first, round, is_vote: false, last: proposed }),
        ([only], None) => Step::Write(Claim { is_vote: true, ..*only }),
        ([only], Some(_)) => Step::Decided(only.last),
        ([lowest, ..], vote) => {
            Step::Write(Claim { round: round + 1, last: vote.unwrap_or(lowest).last, ..*lowest })
        }
    }
}

/// Each of three writers in turn either looks at the store, or makes the write that it chose when it last looked.
#[test]
fn writers_decide_alike_however_their_steps_interleave() {
    const WRITERS: u32 = 3;
    const TURNS: u32 = 12;
    let mut contested = 0;
    for schedule in 0..WRITERS.pow(TURNS) {
        let (mut claims, mut chosen, mut decided) =
            (BTreeSet::new(), [None; WRITERS as usize], BTreeSet::new());
        let scheduled = (0..TURNS).map(|turn| schedule / WRITERS.pow(turn) % WRITERS);
        // Afterwards each runs alone for long enough to decide.
        for writer in scheduled.chain((0..WRITERS).flat_map(|writer| [writer; 8])) {
            match chosen[writer as usize].take() {
                None => {
                    chosen[writer as usize] = Some(next_step(&claims, Seq(1), Seq(10 + u64::from(writer))))
                }
                Some(Step::Write(claim)) => _ = claims.insert(claim),
                Some(Step::Decided(last)) => _ = decided.insert(last),
            }
        }
        assert_eq!(decided.len(), 1, "{claims:?}");
        contested += u32::from(claims.iter().any(|claim| claim.round > 0));
    }
    assert!(contested > 0);
}
