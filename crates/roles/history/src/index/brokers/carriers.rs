//! Which broker carried each account at each moment.

use std::fmt;

use keelhaul_clearing::{AccountId, BrokerId, Operation, Seq, Status};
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

#[derive(Debug, Default)]
pub(crate) struct Openings {
    /// The first account of each range, how many it has, and whom they were opened for, in order.
    opened: Vec<(AccountId, u32, BrokerId)>,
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
        for opening in openings {
            match opening {
                Opening::New { first, count, broker } => opened.push((first, count, broker)),
                Opening::Moved(moved) => moves.push(moved),
            }
        }
        opened.sort_unstable_by_key(|&(first, ..)| first);
        moves.sort_by_key(|moved| moved.account);
        let end = opened.last().map_or(0, |(first, ..)| u64::from(first.0)) + 1;
        let low_bits = (2 * end / opened.len().max(1) as u64).next_power_of_two().ilog2();
        let mut starts = Vec::new();
        for (place, (first, ..)) in (0..).zip(&opened) {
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
        let begun = start + self.opened[start..end].partition_point(|range| range.0 <= account);
        let &(first, count, broker) = self.opened[..begun].last()?;
        (account.0 - first.0 < count).then_some(broker)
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
