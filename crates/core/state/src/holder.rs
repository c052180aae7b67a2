//! One account, in 16 bytes.

use keelhaul_clearing::{Account, Amount, AssetId, BrokerId, Table};

use crate::memory::Tree;

pub(crate) type Balances = Tree<AssetId, Amount>;

#[derive(Default)]
pub(crate) struct Slot {
    /// Those above 0.
    pub balances: Balances,
    /// How many they are.
    pub width: u32,
    broker: BrokerId,
    class: u8,
    flags: u8,
}

const _: () = assert!(size_of::<Slot>() == 16);

/// A bit of a slot. Most say that the account has something elsewhere, which spares the others the search for it.
#[derive(Clone, Copy)]
pub(crate) struct Flag(u8);

impl Flag {
    const FROZEN: Self = Self(1);
    pub const AUTHORITIES: Self = Self(2);
    pub const ANY_ROWS: Self = Self(!3);

    /// The bit that says that an account has rows in a table, if the table has one.
    #[inline]
    pub fn rows(table: Table) -> Option<Self> {
        u8::try_from(4_u32 << table as u32).ok().filter(|_| table.is_by_account()).map(Self)
    }
}

impl Slot {
    #[inline]
    pub fn has(&self, flag: Flag) -> bool {
        self.flags & flag.0 != 0
    }

    #[inline]
    pub fn set(&mut self, Flag(bit): Flag, is_set: bool) {
        self.flags = if is_set { self.flags | bit } else { self.flags & !bit };
    }

    #[inline]
    pub fn set_record(&mut self, Account { broker, class, frozen }: Account) {
        (self.broker, self.class) = (broker, class);
        self.set(Flag::FROZEN, frozen);
    }

    pub fn with_balances(&self, balances: Balances) -> Self {
        Self { balances, ..*self }
    }
}

/// An open account.
#[derive(Clone, Copy)]
pub struct Holder<'a>(pub(crate) &'a Slot);

impl<'a> Holder<'a> {
    /// Its record.
    #[inline]
    pub fn record(self) -> Account {
        Account { broker: self.0.broker, class: self.0.class, frozen: self.0.has(Flag::FROZEN) }
    }

    /// Whether it has given any authority.
    #[inline]
    pub fn has_authorities(self) -> bool {
        self.0.has(Flag::AUTHORITIES)
    }

    /// How many balances above 0 it has.
    #[inline]
    pub fn width(self) -> usize {
        self.0.width as usize
    }

    /// How much it holds of an asset.
    #[inline]
    pub fn balance(self, asset: AssetId) -> Amount {
        self.0.balances.get(asset).copied().unwrap_or_default()
    }

    /// Its balances above 0, in order of asset.
    #[inline]
    pub fn balances(self) -> impl Iterator<Item = (AssetId, Amount)> + Clone + use<'a> {
        self.balances_from(AssetId(0))
    }

    /// The same, from an asset on.
    #[inline]
    pub fn balances_from(self, first: AssetId) -> impl Iterator<Item = (AssetId, Amount)> + Clone + use<'a> {
        self.0.balances.iter_from(first).map(|(asset, &amount)| (asset, amount))
    }

    /// Shows `visit` the same in runs, for as long as it says to go on. That is quicker for many.
    pub fn visit_balances(self, first: AssetId, mut visit: impl FnMut(&[AssetId], &[Amount]) -> bool) {
        self.0.balances.visit_from(first, &mut visit);
    }

    /// The highest asset that it holds, up to and including `last`.
    pub fn last_asset_through(self, last: AssetId) -> Option<AssetId> {
        self.0.balances.last_through(last)
    }
}
