//! The five movements as one record, so that one piece of code can model them all.

use keelhaul_clearing::{AccountId, Amount, AssetId, Movement, Price};

use crate::assets::Kind;

/// Which operation a transaction is, as far as the model tells them apart.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Shape {
    Transfer,
    Sweep,
    Trade,
    Subscribe,
    Redeem,
    Atomic,
    SetPrice,
    /// Any other operation. Its variant follows, and most then go as their canonical bytes.
    #[default]
    Verbatim,
}

impl Shape {
    pub const BITS: u32 = 3;
    pub const ALL: [Self; 1 << Self::BITS] = [
        Self::Transfer,
        Self::Sweep,
        Self::Trade,
        Self::Subscribe,
        Self::Redeem,
        Self::Atomic,
        Self::SetPrice,
        Self::Verbatim,
    ];

    /// Whether it names a second account.
    pub fn has_taker(self) -> bool {
        matches!(self, Self::Transfer | Self::Sweep | Self::Trade)
    }

    /// What a movement of this shape shows its asset to be at least.
    pub fn implied_kind(self) -> Kind {
        match self {
            Self::Subscribe | Self::Redeem => Kind::Fund,
            Self::Trade => Kind::Bond,
            _ => Kind::Cash,
        }
    }
}

/// A movement's fields. With only one account, giver and taker are the same.
#[derive(Clone, Copy, Debug, Default)]
pub struct FlatMovement {
    pub shape: Shape,
    pub giver: AccountId,
    pub taker: AccountId,
    pub asset: AssetId,
    pub amount: Amount,
    pub price: Price,
}

impl From<&Movement> for FlatMovement {
    fn from(movement: &Movement) -> Self {
        let (shape, giver, taker, amount) = match *movement {
            Movement::Transfer { from, to, amount, .. } => (Shape::Transfer, from, to, amount),
            Movement::Sweep { from, to, keep, .. } => (Shape::Sweep, from, to, keep),
            Movement::Trade { buyer, seller, quantity, .. } => (Shape::Trade, seller, buyer, quantity),
            Movement::Subscribe { account, cash_amount, .. } => {
                (Shape::Subscribe, account, account, cash_amount)
            }
            Movement::Redeem { account, units, .. } => (Shape::Redeem, account, account, units),
        };
        let price = if let Movement::Trade { price, .. } = *movement { price } else { Price(0) };
        Self { shape, giver, taker, asset: movement.asset(), amount, price }
    }
}

impl FlatMovement {
    /// The movement, unless the shape is not one.
    pub fn movement(self) -> Option<Movement> {
        let Self { shape, giver, taker, asset, amount, price } = self;
        Some(match shape {
            Shape::Transfer => Movement::Transfer { from: giver, to: taker, asset, amount },
            Shape::Sweep => Movement::Sweep { from: giver, to: taker, asset, keep: amount },
            Shape::Trade => Movement::Trade { buyer: taker, seller: giver, asset, quantity: amount, price },
            Shape::Subscribe => Movement::Subscribe { account: giver, asset, cash_amount: amount },
            Shape::Redeem => Movement::Redeem { account: giver, asset, units: amount },
            Shape::Atomic | Shape::SetPrice | Shape::Verbatim => return None,
        })
    }
}
