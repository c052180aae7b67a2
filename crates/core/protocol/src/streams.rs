//! Whose stream a name means, and how a stream is closed.
//!
//! A stream is *closed* if its last transaction is its own [closing](StreamId::closing) one. That follows from the history
//! alone, so whatever restores a stream's numbers restores its end too.

use keelhaul_clearing::{
    AccountId, Amount, AssetId, BrokerId, Movement, Operation, Packed, Price, Transaction,
};
use serde::{Deserialize, Serialize};

use crate::log::StreamId;

/// How every closing transaction ends when it is encoded, which is with its price.
const CLOSING_SUFFIX: [u8; 9] = [0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0x7f];

impl StreamId {
    /// The stream that a name means to a broker. To the venue, a name that [has an owner](owner_in_name) means that one's.
    pub fn named_by(broker: BrokerId, name: String) -> Self {
        Self { broker: owner_in_name(&name).filter(|_| broker == BrokerId::VENUE).unwrap_or(broker), name }
    }
}

impl<Name: AsRef<str>> StreamId<Name> {
    /// The transaction that closes it: a trade whose value overflows, so that it fails in every state and at every level.
    /// Its quantity holds the stream's hash, so on any other stream it is only a failure.
    pub fn closing(&self) -> Transaction {
        let trade = Movement::Trade {
            buyer: AccountId(0),
            seller: AccountId(u32::MAX),
            asset: AssetId(u32::MAX),
            quantity: Amount(1 << 62 | self.short_hash().cast_unsigned() >> 2),
            price: Price(Amount::MAX.0),
        };
        Transaction { by: self.broker, operation: Operation::Move(trade) }
    }

    /// Where it stands once these transactions have its numbers from `first` on.
    pub fn next_after(&self, first: u64, transactions: &Packed<Transaction>) -> NextNumber {
        let may_close = transactions.bytes().ends_with(&CLOSING_SUFFIX);
        let last = may_close.then(|| transactions.iter().last()).flatten();
        NextNumber::new(first + transactions.len() as u64, last.is_some_and(|last| self.is_closed_by(&last)))
    }

    /// Whether it is closed if this is its last transaction. The clerks' stream never is, as they have no other.
    pub fn is_closed_by(&self, last: &Transaction) -> bool {
        *last == self.closing() && !self.is_clerks()
    }
}

/// The broker of `file-of-broker-7-` and 32 hex digits, which is how `submit` once named a file after its contents.
pub fn owner_in_name(name: &str) -> Option<BrokerId> {
    let (owner, contents) = name.strip_prefix("file-of-broker-")?.split_once('-')?;
    let (owner, contents) = (BrokerId(owner.parse().ok()?), u128::from_str_radix(contents, 16).ok()?);
    (format!("file-of-broker-{owner}-{contents:032x}") == name).then_some(owner)
}

/// The number after a stream's last, and whether the stream is closed. That takes the top bit, which no number reaches.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct NextNumber(u64);

impl NextNumber {
    const CLOSED: u64 = 1 << 63;

    /// That of a stream which was never used.
    pub const FIRST: Self = Self(1);

    /// Both parts in one.
    pub fn new(number: u64, is_closed: bool) -> Self {
        Self(if is_closed { number | Self::CLOSED } else { number })
    }

    /// The number alone.
    pub fn number(self) -> u64 {
        self.0 & !Self::CLOSED
    }

    /// Whether the stream takes neither that number nor any later one.
    pub fn is_closed(self) -> bool {
        self.0 & Self::CLOSED != 0
    }
}

/// That of a stream which is open.
impl From<u64> for NextNumber {
    fn from(number: u64) -> Self {
        Self::new(number, false)
    }
}

#[test]
fn only_its_own_closing_transaction_at_its_end_closes_a_stream() {
    let stream = |broker, name| StreamId { broker: BrokerId(broker), name };
    let [own, renamed, others] =
        [stream(1, "day"), stream(1, "Day"), stream(2, "day")].map(|it| it.closing());
    assert_eq!(own.check(), Ok(()));
    for (lines, is_closed) in [([&renamed, &own], true), ([&own, &renamed], false), ([&own, &others], false)]
    {
        assert_eq!(
            stream(1, "day").next_after(5, &lines.into_iter().collect()),
            NextNumber::new(7, is_closed)
        );
    }
    let clerks = crate::clerical::stream();
    assert!(!clerks.is_closed_by(&clerks.closing()));
    // Stored histories hold these bytes.
    assert_eq!(
        blake3::hash(Packed::<Transaction>::from_iter([&own]).bytes()).to_hex()[..16],
        *"1acf921a8334faae"
    );
}
