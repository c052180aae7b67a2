//! Writing a transaction, with every optional field that has a value spelled out.

use base64::{Engine, prelude::BASE64_STANDARD};

use super::fields::Field;
use crate::{Listing, Movement, Operation, Transaction};

/// The first integer that a reader which takes every number as a double may confuse with another.
const INEXACT_IN_DOUBLES: u64 = 1 << 53;

/// Appends one JSON object. Amounts and prices are numbers, unless a double could not hold them.
pub fn write(transaction: &Transaction, out: &mut Vec<u8>) {
    JsonWriter { out, quoted_from: INEXACT_IN_DOUBLES }.transaction(transaction);
}

/// As [`write()`], but amounts and prices are always strings, as in the API's answers.
pub fn write_quoted(transaction: &Transaction, out: &mut Vec<u8>) {
    JsonWriter { out, quoted_from: 0 }.transaction(transaction);
}

struct JsonWriter<'a> {
    out: &'a mut Vec<u8>,
    quoted_from: u64,
}

impl JsonWriter<'_> {
    fn transaction(&mut self, &Transaction { by, ref operation }: &Transaction) {
        self.open(operation.name()).number(Field::By, by.0);
        match *operation {
            Operation::Move(ref movement) => self.movement(movement),
            Operation::Atomic(ref movements) => self.members(movements),
            Operation::SetAuthority { account, broker, allowed, band_bps, limit } => {
                self.number(Field::Account, account.0);
                self.number(Field::Broker, broker.0).flag(Field::Allowed, allowed);
                self.number(Field::BandBps, band_bps);
                match limit {
                    Some(limit) => self.amount(Field::Limit, limit.0),
                    None => self,
                }
            }
            Operation::OpenAccounts { first, count, broker, class } => {
                self.number(Field::First, first.0).number(Field::Count, count);
                self.number(Field::Broker, broker.0).number(Field::Class, class)
            }
            Operation::ListAsset { asset, ref listing } => {
                self.number(Field::Asset, asset.0).listing(listing)
            }
            Operation::Issue { asset, first, count, amount } => {
                self.number(Field::Asset, asset.0).number(Field::First, first.0);
                self.number(Field::Count, count).amount(Field::Amount, amount.0)
            }
            Operation::Retire { asset, account, amount } => {
                self.number(Field::Asset, asset.0);
                self.number(Field::Account, account.0).amount(Field::Amount, amount.0)
            }
            Operation::SetPrice { asset, price } => {
                self.number(Field::Asset, asset.0).amount(Field::Price, price.0)
            }
            Operation::SetDate { date } => self.text(Field::Date, &date.to_string()),
            Operation::SetFrozen { account, frozen } => {
                self.number(Field::Account, account.0).flag(Field::Frozen, frozen)
            }
            Operation::InstallRule { rule, ref module } => {
                self.number(Field::Rule, rule.0);
                self.text(Field::Wasm, &BASE64_STANDARD.encode(&module.0))
            }
            Operation::SetRule { asset, rule, param, cost_max, charge_max } => {
                self.number(Field::Asset, asset.0);
                self.number(Field::Rule, rule.0).amount(Field::Param, param.0);
                self.number(Field::CostMax, cost_max).amount(Field::ChargeMax, charge_max.0)
            }
            Operation::SetDateLimit { days } => self.number(Field::Days, days),
            Operation::SetFeatureLevel { level } => self.number(Field::Level, level.0),
        }
        .raw("}");
    }

    fn movement(&mut self, movement: &Movement) -> &mut Self {
        match *movement {
            Movement::Transfer { from, to, asset, amount } => {
                self.number(Field::From, from.0).number(Field::To, to.0);
                self.number(Field::Asset, asset.0).amount(Field::Amount, amount.0)
            }
            Movement::Sweep { from, to, asset, keep } => {
                self.number(Field::From, from.0).number(Field::To, to.0);
                self.number(Field::Asset, asset.0).amount(Field::Keep, keep.0)
            }
            Movement::Trade { buyer, seller, asset, quantity, price } => {
                self.number(Field::Buyer, buyer.0).number(Field::Seller, seller.0);
                self.number(Field::Asset, asset.0)
                    .amount(Field::Quantity, quantity.0)
                    .amount(Field::Price, price.0)
            }
            Movement::Subscribe { account, asset, cash_amount } => {
                self.number(Field::Account, account.0);
                self.number(Field::Asset, asset.0).amount(Field::CashAmount, cash_amount.0)
            }
            Movement::Redeem { account, asset, units } => {
                self.number(Field::Account, account.0);
                self.number(Field::Asset, asset.0).amount(Field::Units, units.0)
            }
        }
    }

    fn members(&mut self, movements: &[Movement]) -> &mut Self {
        self.key(Field::Txs).raw("[");
        for (index, movement) in movements.iter().enumerate() {
            self.raw(if index == 0 { "" } else { "," }).open(movement.name()).movement(movement).raw("}");
        }
        self.raw("]")
    }

    fn listing(&mut self, listing: &Listing) -> &mut Self {
        self.text(Field::Symbol, &listing.symbol.0);
        let Some(security) = listing.security else { return self.text(Field::Kind, "cash") };
        self.text(Field::Kind, if security.coupon.is_some() { "bond" } else { "fund" });
        self.number(Field::Cash, security.cash.0).number(Field::Issuer, security.issuer.0);
        self.amount(Field::Price, security.price.0);
        self.number(Field::BandBps, security.band_bps).number(Field::FeeBps, security.fee_bps);
        let Some(coupon) = security.coupon else { return self };
        self.number(Field::CouponBps, coupon.rate_bps).number(Field::Frequency, coupon.frequency);
        self.text(Field::Maturity, &coupon.maturity.to_string()).flag(Field::EndOfMonth, coupon.end_of_month);
        if let Some(dated) = coupon.dated {
            self.text(Field::Dated, &dated.to_string());
        }
        self.text(Field::DayCount, coupon.day_count.into())
    }

    fn open(&mut self, op: &str) -> &mut Self {
        self.raw("{\"op\":\"").raw(op).raw("\"")
    }

    #[inline]
    fn number(&mut self, field: Field, value: impl itoa::Integer) -> &mut Self {
        self.key(field).raw(itoa::Buffer::new().format(value))
    }

    #[inline]
    fn amount(&mut self, field: Field, value: u64) -> &mut Self {
        if value < self.quoted_from {
            return self.number(field, value);
        }
        self.key(field).raw("\"").raw(itoa::Buffer::new().format(value)).raw("\"")
    }

    fn flag(&mut self, field: Field, value: bool) -> &mut Self {
        self.key(field).raw(if value { "true" } else { "false" })
    }

    fn text(&mut self, field: Field, value: &str) -> &mut Self {
        serde_json::to_writer(&mut *self.key(field).out, value).expect("writing into memory cannot fail");
        self
    }

    #[inline]
    fn key(&mut self, field: Field) -> &mut Self {
        self.raw(",\"").raw(field.name()).raw("\":")
    }

    #[inline]
    fn raw(&mut self, text: &str) -> &mut Self {
        self.out.extend_from_slice(text.as_bytes());
        self
    }
}
