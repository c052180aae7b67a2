//! Every move of an account to another broker, by which a gateway knows who carried it at any moment.

use std::{
    ops::RangeInclusive,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

use keelhaul_clearing::{AccountId, BrokerId, Seq};
use keelhaul_protocol::history::Move;
use rustc_hash::FxHashMap;

#[derive(Default)]
pub struct Moves {
    /// Each account's, in order. Only the venue chooses these keys.
    by_account: FxHashMap<AccountId, Vec<Move>>,
    through: AtomicU64,
}

impl Moves {
    /// The transaction up to which it has them all.
    pub fn through(&self) -> Seq {
        Seq(self.through.load(Relaxed))
    }

    /// Notes that some transactions have no move that it lacks, unless that would leave a gap.
    pub fn pass(&self, span: &RangeInclusive<Seq>) {
        let end = |through| span.contains(&Seq(through + 1)).then_some(span.end().0);
        _ = self.through.fetch_update(Relaxed, Relaxed, end);
    }

    /// Takes all the moves among some transactions, unless that would leave a gap.
    pub fn extend(&mut self, span: RangeInclusive<Seq>, moves: impl Iterator<Item = Move>) {
        let through = self.through();
        if span.contains(&Seq(through.0 + 1)) {
            let new = moves.filter(|moved| moved.seq > through);
            new.for_each(|moved| self.by_account.entry(moved.account).or_default().push(moved));
            self.pass(&span);
        }
    }

    /// Who carried an account after a transaction, if it has ever moved.
    #[inline]
    pub fn broker(&self, account: AccountId, seq: Seq) -> Option<BrokerId> {
        let moves = self.by_account.get(&account)?;
        let made = &moves[..moves.partition_point(|moved| moved.seq <= seq)];
        Some(made.last().map_or(moves[0].from, |moved| moved.to))
    }

    /// The stretches in which a broker carried an account, with the moves at both ends. `carrier` is its broker at any
    /// moment up to [`Self::through`].
    pub fn tenures(
        &self,
        account: AccountId,
        carrier: BrokerId,
        broker: BrokerId,
    ) -> Vec<RangeInclusive<Seq>> {
        let moves = self.by_account.get(&account).map_or(&[][..], Vec::as_slice);
        let first = (Seq(1), moves.first().map_or(carrier, |moved| moved.from));
        let starts = [first].into_iter().chain(moves.iter().map(|moved| (moved.seq, moved.to)));
        let ends = moves.iter().map(|moved| moved.seq).chain([Seq(u64::MAX)]);
        let mut tenures: Vec<RangeInclusive<Seq>> = Vec::new();
        for ((start, _), end) in starts.zip(ends).filter(|&((_, its), _)| its == broker) {
            // With no transaction between two stretches, the broker has missed nothing.
            let adjoining = tenures.pop_if(|last| start.0 - 1 <= last.end().0);
            tenures.push(adjoining.map_or(start, |last| *last.start())..=end);
        }
        tenures
    }
}

#[test]
fn an_account_that_leaves_a_broker_and_returns_is_its_own_in_two_stretches() {
    let (account, [one, two]) = (AccountId(7), [BrokerId(1), BrokerId(2)]);
    let all = [
        Move { seq: Seq(5), account, from: one, to: two },
        Move { seq: Seq(9), account, from: two, to: one },
    ];
    let mut moves = Moves::default();
    for (first, last, through) in [(8, 12, 0), (1, 6, 6), (2, 5, 6), (4, 12, 12)] {
        let span = Seq(first)..=Seq(last);
        moves.extend(span.clone(), all.into_iter().filter(|moved| span.contains(&moved.seq)));
        assert_eq!(moves.through(), Seq(through));
    }
    assert_eq!([4, 5, 8, 9].map(|seq| moves.broker(account, Seq(seq)).unwrap()), [one, two, two, one]);
    assert_eq!(moves.tenures(account, two, one), [Seq(1)..=Seq(5), Seq(9)..=Seq(u64::MAX)]);
    assert_eq!(moves.tenures(AccountId(8), two, one), []);
}

#[test]
fn an_account_that_returns_with_the_next_transaction_was_its_brokers_throughout() {
    let (account, [one, two]) = (AccountId(7), [BrokerId(1), BrokerId(2)]);
    let all = [(5, one, two), (6, two, one)].map(|(seq, from, to)| Move { seq: Seq(seq), account, from, to });
    let mut moves = Moves::default();
    moves.extend(Seq(1)..=Seq(6), all.into_iter());
    assert_eq!(moves.tenures(account, one, one), [Seq(1)..=Seq(u64::MAX)]);
}

#[test]
fn transactions_without_a_move_are_passed_only_if_they_follow_what_is_known() {
    let moves = Moves::default();
    for (first, last, through) in [(2, 9, 0), (1, 6, 6), (1, 4, 6), (8, 9, 6), (5, 9, 9)] {
        moves.pass(&(Seq(first)..=Seq(last)));
        assert_eq!(moves.through(), Seq(through));
    }
}
