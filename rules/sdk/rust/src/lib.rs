//! What a rule in Rust can ask of the venue, and [`rule!`], which makes a function the module's rule.
//!
//! An account or an asset that does not exist, or lacks the field, gives 0. docs/issuers/writing-rules.md is the guide.

#![no_std]
#![warn(missing_docs)]

use core::num::NonZeroU32;

/// What is being done. A sweep counts as a transfer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum Op {
    Transfer,
    Trade,
    Subscribe,
    Redeem,
}

/// A movement of the asset that carries the rule.
#[derive(Clone, Copy, Debug)]
pub struct Movement {
    /// What is being done.
    pub op: Op,
    /// The account that gives the asset.
    pub from: i64,
    /// The account that receives it.
    pub to: i64,
    /// The asset.
    pub asset: i64,
    /// How much of it moves.
    pub quantity: i64,
    /// The trade's price, or else the mark.
    pub price: i64,
    /// What the venue set for this asset.
    pub param: i64,
}

/// What a rule decides.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// The movement may go ahead, for this charge in cash, which may be 0.
    Charge(u64),
    /// It may not. The broker sees this number, negated, as the result's `reason`.
    Deny(NonZeroU32),
}

impl Verdict {
    /// A denial for a reason, which must not be 0.
    pub const fn deny(reason: u32) -> Self {
        Self::Deny(NonZeroU32::new(reason).expect("a reason is not 0"))
    }
}

#[link(wasm_import_module = "keelhaul")]
unsafe extern "C" {
    /// An exact balance changes with every movement, and the rule then runs again. Prefer [`holds`].
    pub safe fn balance(account: i64, asset: i64) -> i64;
    #[link_name = "holds"]
    safe fn holds_as_number(account: i64, asset: i64, amount: i64) -> i64;
    /// The account's class.
    pub safe fn class(account: i64) -> i64;
    /// The asset's mark.
    pub safe fn price(asset: i64) -> i64;
    /// The bond's yearly coupon, in basis points.
    pub safe fn coupon_bps(asset: i64) -> i64;
    /// How many coupons the bond pays in a year.
    pub safe fn frequency(asset: i64) -> i64;
    /// How many of the bond's coupon dates lie after the business date.
    pub safe fn coupons_left(asset: i64) -> i64;
    /// The business date, in days since 1970-01-01.
    pub safe fn date() -> i64;
}

/// Whether the balance is at least this amount.
pub fn holds(account: i64, asset: i64, amount: i64) -> bool {
    holds_as_number(account, asset, amount) != 0
}

#[doc(hidden)]
pub fn run(
    rule: impl Fn(Movement) -> Verdict,
    [op, from, to, asset, quantity, price, param]: [i64; 7],
) -> i64 {
    let op = [Op::Transfer, Op::Trade, Op::Subscribe, Op::Redeem][op as usize - 1];
    match rule(Movement { op, from, to, asset, quantity, price, param }) {
        Verdict::Charge(charge) => i64::try_from(charge).expect("a charge fits in 63 bits"),
        Verdict::Deny(reason) => -i64::from(reason.get()),
    }
}

/// Makes a `fn(Movement) -> Verdict` the module's rule. If it panics, the transaction is `rule_failed`.
#[macro_export]
macro_rules! rule {
    ($rule:path) => {
        #[unsafe(export_name = "check")]
        extern "C" fn keelhaul_check(
            op: i64,
            from: i64,
            to: i64,
            asset: i64,
            quantity: i64,
            price: i64,
            param: i64,
        ) -> i64 {
            $crate::run($rule, [op, from, to, asset, quantity, price, param])
        }

        #[cfg(target_arch = "wasm32")]
        #[panic_handler]
        fn keelhaul_trap(_: &core::panic::PanicInfo) -> ! {
            core::arch::wasm32::unreachable()
        }
    };
}
