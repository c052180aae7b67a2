//! Which broker carried each account at each moment.

use std::{fmt, ops::Range};

use itertools::Itertools;
use keelhaul_clearing::{AccountId, BrokerId, Operation, Seq, Status, WHOLE_BPS};
use keelhaul_protocol::history::{Entry, Move};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::index::layers::Layers;

/// That a broker began to carry some accounts.
///
/// Manifests list these without a tag, so a move is written as an opening of no accounts, followed by its other fields.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Opening {
    New { first: AccountId, count: u32, broker: BrokerId },
    Moved(Move),
}

impl Opening {
    pub fn of(entry: &Entry) -> Option<Self> {
        match entry.transaction.operation {
            Operation::OpenAccounts { first, count, broker, .. } if entry.outcome.status == Status::Ok => {
                Some(Self::New { first, count, broker })
            }
            _ => entry.moved().map(Self::Moved),
        }
    }
}

impl Serialize for Opening {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        match *self {
            Self::New { first, count, broker } => (first, count, broker).serialize(out),
            Self::Moved(Move { seq, account, from, to }) => (account, 0_u32, to, seq, from).serialize(out),
        }
    }
}

impl<'de> Deserialize<'de> for Opening {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        struct Visitor;

        impl<'de> de::Visitor<'de> for Visitor {
            type Value = Opening;

            fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                formatter.write_str("an opening or a move")
            }

            fn visit_seq<A: de::SeqAccess<'de>>(self, mut parts: A) -> Result<Opening, A::Error> {
                let missing = |place| de::Error::invalid_length(place, &self);
                Ok(match parts.next_element()?.ok_or_else(|| missing(0))? {
                    (account, 0_u32, to) => {
                        let (seq, from) = parts.next_element()?.ok_or_else(|| missing(1))?;
                        Opening::Moved(Move { seq, account, from, to })
                    }
                    (first, count, broker) => Opening::New { first, count, broker },
                })
            }
        }

        input.deserialize_tuple(2, Visitor)
    }
}

pub(crate) type Carriers = Layers<Openings>;

/// One `open_accounts`.
#[derive(Clone, Copy, Debug)]
struct Opened {
    first: AccountId,
    count: u16,
    broker: BrokerId,
    /// Its place among its layer's openings and moves, in the order of the sequence.
    place: u32,
}

impl Opened {
    fn range(self) -> Range<u64> {
        self.first.0.into()..u64::from(self.first.0) + u64::from(self.count)
    }
}

#[derive(Debug, Default)]
pub(crate) struct Openings {
    /// In order of account.
    opened: Vec<Opened>,
    /// For each value of an id's high bits, how many ranges begin before it. A search of all millions would miss the
    /// cache a dozen times.
    starts: Vec<u32>,
    low_bits: u32,
    /// In order of account, and then of sequence.
    moves: Vec<Move>,
}

impl FromIterator<Opening> for Openings {
    fn from_iter<I: IntoIterator<Item = Opening>>(openings: I) -> Self {
        let (mut opened, mut moves) = (Vec::new(), Vec::new());
        for (place, opening) in (0..).zip(openings) {
            match opening {
                Opening::New { first, count, broker } => {
                    opened.push(Opened { first, count: count as u16, broker, place })
                }
                Opening::Moved(moved) => moves.push(moved),
            }
        }
        opened.sort_unstable_by_key(|opened| opened.first);
        moves.sort_by_key(|moved| moved.account);
        let end = opened.last().map_or(0, |last| u64::from(last.first.0)) + 1;
        let low_bits = (2 * end / opened.len().max(1) as u64).next_power_of_two().ilog2();
        let mut starts = Vec::new();
        for (place, Opened { first, .. }) in (0..).zip(&opened) {
            starts.resize((u64::from(first.0) >> low_bits) as usize + 1, place);
        }
        Self { opened, starts, low_bits, moves }
    }
}

impl Openings {
    fn opened_for(&self, account: AccountId) -> Option<BrokerId> {
        let high = (u64::from(account.0) >> self.low_bits) as usize;
        let [start, end] =
            [high, high + 1].map(|it| self.starts.get(it).map_or(self.opened.len(), |&it| it as usize));
        let begun = start + self.opened[start..end].partition_point(|range| range.first <= account);
        let opened = self.opened[..begun].last()?;
        opened.range().contains(&account.0.into()).then_some(opened.broker)
    }

    fn moved_to(&self, account: AccountId, seq: Seq) -> Option<BrokerId> {
        let earlier =
            &self.moves[..self.moves.partition_point(|moved| (moved.account, moved.seq) <= (account, seq))];
        earlier.last().filter(|moved| moved.account == account).map(|moved| moved.to)
    }
}

impl Carriers {
    pub fn moves(&self) -> impl Iterator<Item = Move> {
        self.iter().flat_map(|layer| layer.moves.iter().copied())
    }

    /// Who carried an account after a transaction.
    pub fn of(&self, account: AccountId, seq: Seq) -> Option<BrokerId> {
        let moved = self.iter().rev().find_map(|layer| layer.moved_to(account, seq));
        moved.or_else(|| self.iter().find_map(|layer| layer.opened_for(account)))
    }

    /// The accounts from one on that a broker carried after a transaction, in order, or for the venue all with their
    /// brokers. Only the openings before a place in the list of all count.
    pub fn ranges(
        &self,
        carrier: BrokerId,
        from: AccountId,
        seq: Seq,
        openings_end: usize,
    ) -> impl Iterator<Item = (Range<u64>, BrokerId)> {
        let (start, is_wanted) =
            (u64::from(from.0), move |broker| [BrokerId::VENUE, broker].contains(&carrier));
        let opened = self.with_offsets().map(move |(offset, layer)| {
            let later = layer.opened[layer.opened.partition_point(|it| it.range().end <= start)..].iter();
            let own =
                later.filter(move |it| is_wanted(it.broker) && offset + (it.place as usize) < openings_end);
            own.map(move |it| (it.range().start.max(start)..it.range().end, it.broker))
        });
        let moves = self.iter().map(move |layer| {
            let later = layer.moves[layer.moves.partition_point(|moved| moved.account < from)..].iter();
            later.filter(move |moved| moved.seq <= seq).map(|it| (u64::from(it.account.0), it.seq, it.to))
        });
        let last_moves =
            moves.kmerge().coalesce(|one, next| if one.0 == next.0 { Ok(next) } else { Err((one, next)) });
        let (mut opened, mut moved) =
            (opened.kmerge_by(|a, b| a.0.start < b.0.start).peekable(), last_moves.peekable());
        // An account that has moved stands alone, and splits the range in which it was opened.
        let all = std::iter::from_fn(move || {
            let next_moved = moved.peek().map_or(u64::MAX, |it| it.0);
            let mut unmoved = None;
            if let Some((range, broker)) = opened.peek_mut().filter(|(range, _)| range.start <= next_moved) {
                let end = range.end.min(next_moved);
                unmoved = (range.start < end).then_some((range.start..end, *broker));
                range.start = end.max(range.start + 1);
            }
            opened.next_if(|(range, _)| range.is_empty());
            unmoved.or_else(|| moved.next().map(|(account, _, broker)| (account..account + 1, broker)))
        });
        all.filter(move |&(_, broker)| is_wanted(broker))
    }

    /// The share of all openings that are of lower accounts.
    pub fn share_before_bps(&self, account: AccountId) -> u16 {
        let before: usize =
            self.iter().map(|layer| layer.opened.partition_point(|it| it.first < account)).sum();
        let all: usize = self.iter().map(|layer| layer.opened.len()).sum();
        (before * usize::from(WHOLE_BPS) / (all + 1)) as u16
    }
}

#[test]
fn every_account_has_its_broker_wherever_its_id_lies_and_whenever_it_was_opened_or_moved() {
    let first =
        |place: u32| if place.is_multiple_of(2) { place * 8 } else { place.wrapping_mul(0x9e37_79b8) };
    let open =
        |place| Opening::New { first: AccountId(first(place)), count: 7, broker: BrokerId(place as u16) };
    let moved = |seq, to| {
        Opening::Moved(Move { seq: Seq(seq), account: AccountId(1), from: BrokerId(0), to: BrokerId(to) })
    };
    let list = Vec::from_iter(
        (0..900).map(open).chain([moved(5, 8)]).chain((900..1_000).map(open)).chain([moved(9, 3)]),
    );
    let carriers =
        (0..=list.len()).fold(Carriers::default(), |it, length| it.following([&list[..length]].into_iter()));
    for place in 0..1_000 {
        let found = [0, 6, 7]
            .map(|step| carriers.of(AccountId(first(place) + step), Seq(1)).map(|it| u32::from(it.0)));
        assert_eq!(found, [Some(place), Some(place), None]);
    }
    assert_eq!([4, 5, 8, 9].map(|seq| carriers.of(AccountId(1), Seq(seq)).unwrap().0), [0, 8, 8, 3]);
}

#[test]
fn an_opening_keeps_its_three_fields_and_a_move_has_five() {
    let moved = Move { seq: Seq(9), account: AccountId(7), from: BrokerId(1), to: BrokerId(2) };
    let list =
        vec![Opening::Moved(moved), Opening::New { first: AccountId(5), count: 3, broker: BrokerId(1) }];
    let bytes = [2, 7, 0, 2, 9, 1, 5, 3, 1];
    assert_eq!(postcard::to_stdvec(&list).unwrap(), bytes);
    assert_eq!(postcard::from_bytes(&bytes), Ok(list));
}
