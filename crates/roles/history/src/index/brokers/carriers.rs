//! Which broker carried each account at each moment.

use std::fmt;

use keelhaul_clearing::{AccountId, BrokerId, Operation, Seq, Status};
use keelhaul_protocol::history::{Entry, Move};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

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

#[derive(Debug, Default)]
pub(crate) struct Carriers {
    /// The first account of each range, how many it has, and whom they were opened for, in order.
    opened: Vec<(AccountId, u32, BrokerId)>,
    /// In order of account, and then of sequence.
    moves: Vec<Move>,
}

impl Carriers {
    pub fn new(openings: impl Iterator<Item = Opening>) -> Self {
        let mut carriers = Self::default();
        for opening in openings {
            match opening {
                Opening::New { first, count, broker } => carriers.opened.push((first, count, broker)),
                Opening::Moved(moved) => carriers.moves.push(moved),
            }
        }
        carriers.opened.sort();
        carriers.moves.sort_by_key(|moved| moved.account);
        carriers
    }

    pub fn opening_count(&self) -> usize {
        self.opened.len() + self.moves.len()
    }

    pub fn moves(&self) -> &[Move] {
        &self.moves
    }

    /// Who carried an account after a transaction.
    pub fn of(&self, account: AccountId, seq: Seq) -> Option<BrokerId> {
        let earlier =
            &self.moves[..self.moves.partition_point(|moved| (moved.account, moved.seq) <= (account, seq))];
        if let Some(moved) = earlier.last().filter(|moved| moved.account == account) {
            return Some(moved.to);
        }
        let &(first, count, broker) =
            self.opened[..self.opened.partition_point(|range| range.0 <= account)].last()?;
        (account.0 - first.0 < count).then_some(broker)
    }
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
