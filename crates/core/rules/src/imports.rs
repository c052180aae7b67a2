//! What a rule may import.

use std::{fmt, mem::discriminant};

use crate::HostCall;

/// The only module that a rule may import from.
pub const MODULE: &str = "keelhaul";

/// A function from `operands` i64s to one i64.
pub struct Import {
    /// Its name within [`MODULE`].
    pub name: &'static str,
    /// How many operands it takes.
    pub operands: usize,
    /// Makes the call from its operands.
    pub host_call: fn(&[i64]) -> HostCall,
}

/// Every function that a rule may import.
pub static IMPORTS: [Import; 8] = [
    Import { name: "balance", operands: 2, host_call: |x| HostCall::Balance { account: x[0], asset: x[1] } },
    Import {
        name: "holds",
        operands: 3,
        host_call: |x| HostCall::Holds { account: x[0], asset: x[1], amount: x[2] },
    },
    Import { name: "class", operands: 1, host_call: |x| HostCall::Class { account: x[0] } },
    Import { name: "price", operands: 1, host_call: |x| HostCall::Price { asset: x[0] } },
    Import { name: "coupon_bps", operands: 1, host_call: |x| HostCall::CouponBps { asset: x[0] } },
    Import { name: "frequency", operands: 1, host_call: |x| HostCall::Frequency { asset: x[0] } },
    Import { name: "coupons_left", operands: 1, host_call: |x| HostCall::CouponsLeft { asset: x[0] } },
    Import { name: "date", operands: 0, host_call: |_| HostCall::Date },
];

/// The function that an import of this name stands for, if a rule may have it.
pub fn find(module: &str, name: &str) -> Option<&'static Import> {
    IMPORTS.iter().find(|known| (module, name) == (MODULE, known.name))
}

/// The names of the functions that a rule may import.
pub fn import_names() -> impl Iterator<Item = &'static str> {
    IMPORTS.iter().map(|import| import.name)
}

impl HostCall {
    /// The name of the import that asks it.
    pub fn import(self) -> &'static str {
        let asks_it = |import: &&Import| discriminant(&(import.host_call)(&[0; 3])) == discriminant(&self);
        IMPORTS.iter().find(asks_it).expect("every host call has its import").name
    }
}

/// As the rule's call, such as `balance(7, 1)`.
impl fmt::Display for HostCall {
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
