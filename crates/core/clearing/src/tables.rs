//! What the rows of each [`Table`] mean.
//!
//! A row's bytes are its record in postcard, and the state root hashes them. So what is stored never changes: a later
//! level adds a table, or a field that takes no bytes while it is absent. docs/reference/state-root.md#keyed-rows lists them for those who recompute the root.

use std::num::NonZeroU64;

use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{
    AccountId, Accrual, Amount, Asset, AssetId, BrokerId, Date, Deal, InstructionId, Pledge, Price, Ref, Row,
    RowKey, RowValue, Status, Table, View, Write, transaction::ensure,
};

/// More than the longest record, a [`Lifecycle`], can take.
const RECORD_BYTES_MAX: usize = 192;

/// The contents of the rows of one table.
pub trait Record: Serialize + DeserializeOwned {
    /// What names one of them.
    type Id: Copy;

    /// Where it is kept.
    fn key(id: Self::Id) -> RowKey;

    /// The record in a row of its table.
    #[inline]
    fn decode(value: &[u8]) -> Self {
        Self::try_decode(value).expect("a row holds a record of its table")
    }

    /// The same, unless the bytes are no such record.
    #[inline]
    fn try_decode(value: &[u8]) -> Option<Self> {
        postcard::from_bytes(value).ok()
    }

    /// Its bytes, at the start of a buffer.
    #[inline]
    fn encode<'a>(&self, buffer: &'a mut [u8]) -> postcard::Result<&'a mut [u8]> {
        postcard::to_slice(self, buffer)
    }

    /// The record of that name, if there is one.
    #[inline]
    fn read(view: &impl View, id: Self::Id) -> Option<Self> {
        view.row(Self::key(id)).map(Self::decode)
    }

    /// The row that holds it.
    fn to_row(&self, id: Self::Id) -> Row {
        let mut buffer = [0; RECORD_BYTES_MAX];
        let bytes = self.encode(&mut buffer).expect("every record fits");
        Row { key: Self::key(id), value: RowValue::from(&*bytes) }
    }

    /// Makes or replaces its row.
    fn store(&self, view: &mut impl View, id: Self::Id) {
        view.write(Write::Row(Box::new(self.to_row(id))));
    }

    /// Removes the row of that name.
    fn remove(view: &mut impl View, id: Self::Id) {
        view.write(Write::Row(Box::new(Row { key: Self::key(id), value: RowValue::default() })));
    }

    /// Stores it, or removes its row if it `is_void`.
    fn store_unless(&self, is_void: bool, view: &mut impl View, id: Self::Id) {
        if is_void { Self::remove(view, id) } else { self.store(view, id) }
    }
}

/// Gives each table its record, the type that names one, and the owner, major and minor part of its key.
macro_rules! tables {
    ($($record:ident: $id:ty = |$name:pat_param| ($owner:expr, $major:expr, $minor:expr) $({ $($own:item)* })?;)*) => {
        $(impl Record for $record {
            type Id = $id;

            #[inline]
            fn key($name: $id) -> RowKey {
                RowKey { table: Table::$record, owner: $owner, major: $major, minor: $minor }
            }

            $($($own)*)?
        })*

        impl Row {
            /// Whether it holds a record of its table.
            pub fn is_well_formed(&self) -> bool {
                self.value.len() <= RECORD_BYTES_MAX && match self.key.table {
                    $(Table::$record => $record::try_decode(&self.value).is_some(),)*
                }
            }
        }

        #[test]
        fn the_format_is_pinned() {
            keelhaul_golden::Schema::default()$(.with::<$record>("a row"))*.assert_pinned("rows");
        }
    };
}

tables! {
    Reserved: (AccountId, AssetId) = |(account, asset)| (account.0, asset.0.into(), 0);
    Reservation: (AccountId, Ref) = |(account, reference)| (account.0, reference.0, 0);
    Instruction: InstructionId = |id| (id.seller.0, id.reference.0, id.buyer.0) {
        // Only a numbered one goes on after the fields of level 2.
        fn try_decode(value: &[u8]) -> Option<Self> {
            let (instruction, rest) = postcard::take_from_bytes(value).ok()?;
            let number = if rest.is_empty() { None } else { Some(postcard::from_bytes(rest).ok()?) };
            Some(Self { number, ..instruction })
        }

        fn encode<'a>(&self, buffer: &'a mut [u8]) -> postcard::Result<&'a mut [u8]> {
            match self.number {
                Some(number) => postcard::to_slice(&(self, number), buffer),
                None => postcard::to_slice(self, buffer),
            }
        }
    };
    Entitlement: (AccountId, AssetId) = |(account, asset)| (account.0, asset.0.into(), 0);
    Order: (AccountId, AssetId, bool) = |(account, asset, is_odd)| (account.0, asset.0.into(), is_odd.into());
    Lifecycle: AssetId = |asset| (asset.0, 0, 0);
    PaidRange: (AssetId, u64, AccountId) = |(asset, event, last)| (asset.0, event, last.0);
    Garbage: AssetId = |asset| (0, asset.0.into(), 0);
    OpenItems: BrokerId = |broker| (broker.0.into(), 0, 0);
    RateUnits: AssetId = |asset| (asset.0, 0, 0);
    Matches: () = |()| (0, 0, 0);
}

/// The part of a balance that is not available: the sum of its reservations, orders and pots. It is above 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reserved(pub Amount);

impl Reserved {
    /// How much of a balance is reserved.
    #[inline]
    pub fn of(view: &impl View, account: AccountId, asset: AssetId) -> Amount {
        Self::read(view, (account, asset)).map_or(Amount(0), |reserved| reserved.0)
    }

    /// What a row of its table says, or its removal.
    pub fn in_row((key, value): (RowKey, &[u8])) -> (AccountId, AssetId, Amount) {
        (
            key.home(),
            AssetId(key.major as u32),
            if value.is_empty() { Amount(0) } else { Self::decode(value).0 },
        )
    }
}

/// An amount that is set aside for another account.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reservation {
    /// Its terms, with what is left as the amount.
    pub pledge: Pledge,
    /// Whose open limit it counts against.
    pub maker: BrokerId,
}

/// A delivery against cash that is yet to settle.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Instruction {
    /// Its terms, with what is left as the quantity and the cash.
    pub deal: Deal,
    /// Who has agreed.
    pub agreed: Sides,
    /// Who holds it.
    pub held: Sides,
    /// Who has asked to cancel.
    pub cancelling: Sides,
    /// Whose open limit it counts against.
    pub maker: BrokerId,
    /// Its place in the order of matching, if it was matched at level 4. Only its row holds that, and no answer.
    #[serde(skip)]
    pub number: Option<NonZeroU64>,
}

/// How many instructions have been matched at level 4. It has no row until the first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Matches(pub u64);

/// Some of an instruction's two sides.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, derive_more::BitAnd, derive_more::BitOr,
)]
pub struct Sides(u8);

#[expect(missing_docs, reason = "the names say it")]
impl Sides {
    pub const NEITHER: Self = Self(0);
    pub const SELLER: Self = Self(1);
    pub const BUYER: Self = Self(2);
    pub const BOTH: Self = Self(3);

    pub fn contains(self, other: Self) -> bool {
        self & other == other
    }

    pub(crate) fn without(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }

    pub(crate) fn only_if(self, holds: bool) -> Self {
        if holds { self } else { Self::NEITHER }
    }
}

/// What an account held when its asset's event was declared, if that is unpaid and its balance no longer tells.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entitlement(pub Amount);

/// Accounts that an event owes nothing but their [`Entitlement`]s. Its key has the last of them.
///
/// The ranges of one event neither overlap nor touch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PaidRange {
    pub first: AccountId,
}

/// That an asset still has [`PaidRange`]s of events that have ended, whose numbers are below `next_event`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Garbage {
    pub next_event: u64,
}

/// An account's order in one cycle. At most two cycles exist at once, so they are told apart as odd and even.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Order {
    /// The cash to invest.
    pub cash: Amount,
    /// The units to redeem.
    pub units: Amount,
    /// Whose open limit it counts against.
    pub maker: BrokerId,
}

/// A broker's reservations, instructions and orders. It has no row while it equals the default.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, smart_default::SmartDefault)]
pub struct OpenItems {
    /// How many it may have.
    #[default(1_000_000)]
    pub limit: u64,
    /// How many it has. The venue's are not counted.
    pub count: u64,
}

/// What level 2 adds to a bond or a fund. It has no row while it equals the default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lifecycle {
    /// A bond's further terms.
    pub accrual: Accrual,
    /// Whether the venue has suspended it.
    pub suspended: bool,
    /// Whether it takes orders.
    pub forward: bool,
    /// The record date of its next event.
    pub record_date: Option<Date>,
    /// The event that is being paid.
    pub event: Option<Event>,
    /// Whether there has been an odd number of cut-offs.
    pub is_open_odd: bool,
    /// The open cycle.
    pub open: Cycle,
    /// The one before it, until that ends.
    pub closed: Option<Cycle>,
    /// The terms of the closed cycle, once it is struck.
    pub strike: Option<Strike>,
}

impl Lifecycle {
    /// That of an asset.
    pub fn of(view: &impl View, asset: AssetId) -> Self {
        Self::read(view, asset).unwrap_or_default()
    }

    pub(crate) fn save(&self, view: &mut impl View, asset: AssetId) {
        self.store_unless(*self == Self::default(), view, asset);
    }

    /// Whether the asset may not move on this date, for any of the four reasons.
    pub fn is_suspended(&self, record: &Asset, date: Date) -> bool {
        self.suspended
            || record.is_overdue(date)
            || self.record_date.is_some_and(|record_date| record_date <= date)
            || self.is_retiring()
    }

    /// Checks that it has no event and no struck cycle.
    pub(crate) fn ensure_idle(&self) -> Result<(), Status> {
        ensure(self.event.is_none() && self.strike.is_none(), Status::StillPaying)
    }

    pub(crate) fn is_retiring(&self) -> bool {
        self.event.is_some_and(|event| event.retire_ppm > 0)
    }
}

/// A payment to all holders of an asset.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Event {
    /// Tells its paid ranges from those that earlier events have left.
    pub number: u64,
    /// The cash for 1,000,000,000,000 units, or for as many as its `declare` stated.
    pub rate: Amount,
    /// The millionths of each holding that it retires.
    pub retire_ppm: u32,
    /// The sum of the quantities to which accounts are still entitled.
    pub entitled: Amount,
    /// What is left of the cash that was reserved for it.
    pub pot: Amount,
}

/// For how many units an asset's event pays its rate. It has no row while it equals the default.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, smart_default::SmartDefault)]
pub(crate) struct RateUnits(#[default(Amount(crate::pricing::RATE_UNITS))] pub Amount);

/// The sums of the orders that one cycle has now.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cycle {
    /// How many there are.
    pub orders: u64,
    /// Their cash.
    pub cash: Amount,
    /// Their units.
    pub units: Amount,
}

/// The terms on which a cycle's orders are filled.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Strike {
    /// The price.
    pub price: Price,
    /// The millionths of each order's cash that are invested.
    pub fill_ppm: u32,
    /// What is left of the cash that was reserved for redemptions.
    pub pot: Amount,
}
