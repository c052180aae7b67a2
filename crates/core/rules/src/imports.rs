//! What a rule may import.

use std::{fmt, mem::discriminant};

use crate::Question;

/// The only module that a rule may import from.
pub(crate) const MODULE: &str = "keelhaul";

/// A function from `operands` i64s to one i64.
pub(crate) struct Import {
    pub name: &'static str,
    pub operands: usize,
    pub question: fn(&[i64]) -> Question,
}

pub(crate) static IMPORTS: [Import; 8] = [
    Import { name: "balance", operands: 2, question: |x| Question::Balance { account: x[0], asset: x[1] } },
    Import {
        name: "holds",
        operands: 3,
        question: |x| Question::Holds { account: x[0], asset: x[1], amount: x[2] },
    },
    Import { name: "class", operands: 1, question: |x| Question::Class { account: x[0] } },
    Import { name: "price", operands: 1, question: |x| Question::Price { asset: x[0] } },
    Import { name: "coupon_bps", operands: 1, question: |x| Question::CouponBps { asset: x[0] } },
    Import { name: "frequency", operands: 1, question: |x| Question::Frequency { asset: x[0] } },
    Import { name: "coupons_left", operands: 1, question: |x| Question::CouponsLeft { asset: x[0] } },
    Import { name: "date", operands: 0, question: |_| Question::Date },
];

/// The names of the functions that a rule may import.
pub fn import_names() -> impl Iterator<Item = &'static str> {
    IMPORTS.iter().map(|import| import.name)
}

impl Question {
    /// The name of the import that asks it.
    pub fn import(self) -> &'static str {
        let asks_it = |import: &&Import| discriminant(&(import.question)(&[0; 3])) == discriminant(&self);
        IMPORTS.iter().find(asks_it).expect("every question has its import").name
    }
}

/// As the rule's call, such as `balance(7, 1)`.
impl fmt::Display for Question {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let name = self.import();
        match *self {
            Self::Date => write!(formatter, "{name}()"),
            Self::Balance { account, asset } => write!(formatter, "{name}({account}, {asset})"),
            Self::Holds { account, asset, amount } => {
                write!(formatter, "{name}({account}, {asset}, {amount})")
            }
            Self::Class { account: id }
            | Self::Price { asset: id }
            | Self::CouponBps { asset: id }
            | Self::Frequency { asset: id }
            | Self::CouponsLeft { asset: id } => write!(formatter, "{name}({id})"),
        }
    }
}
