//! Which fields each operation takes, and of what type.

use base64::{Engine, prelude::BASE64_STANDARD};
use keelhaul_rules::{Module, limits::COST_MAX};
use serde::{Deserialize, Deserializer};

use super::fields::{self, Field, Fields, FromFields, Value, digits};
use crate::{
    AccountId, Amount, AssetId, BrokerId, Coupon, Date, DayCount, Listing, Malformed, Movement, Operation,
    Price, RuleId, Security, Symbol, Transaction, units::WHOLE_BPS,
};

/// Reads and checks one transaction. It may leave out `by` if there is a default.
pub fn parse(json: &[u8], default_by: Option<BrokerId>) -> Result<Transaction, Malformed> {
    let unreadable = |problem| Malformed { field: None, problem };
    // Checking the whole text once is quicker than checking each string in it.
    let text = str::from_utf8(json).map_err(|error| unreadable(format!("not UTF-8: {error}")))?;
    let draft: Draft = serde_json::from_str(text).map_err(|error| {
        unreadable(format!("not a JSON object: {error}").replace(" at line 1 column ", " at column "))
    })?;
    draft.finish(default_by)
}

/// A transaction inside a larger JSON text, such as a request's `txs`, read in the same pass as the rest.
#[derive(Debug)]
pub struct Draft(Result<Stated, Malformed>);

impl Draft {
    /// The checked transaction, or what [`parse`] would have refused it for.
    pub fn finish(self, default_by: Option<BrokerId>) -> Result<Transaction, Malformed> {
        let transaction = self.unchecked(default_by)?;
        transaction.check()?;
        Ok(transaction)
    }

    /// As [`Self::finish`], but the caller must see to [`Transaction::check`], which a module can make slow.
    #[inline]
    pub fn unchecked(self, default_by: Option<BrokerId>) -> Result<Transaction, Malformed> {
        let Stated { by, operation } = self.0?;
        let by = by.or(default_by).ok_or_else(|| Field::By.fault("is missing"))?;
        Ok(Transaction { by, operation })
    }
}

impl<'de> Deserialize<'de> for Draft {
    fn deserialize<D: Deserializer<'de>>(json: D) -> Result<Self, D::Error> {
        fields::object(json).map(Self)
    }
}

#[derive(Debug)]
struct Stated {
    by: Option<BrokerId>,
    operation: Operation,
}

impl FromFields for Stated {
    const HAS_MEMBERS: bool = true;

    fn from_fields(fields: &mut Fields<'_>) -> Result<Self, Malformed> {
        let op = fields.text(Field::Op)?;
        let operation = match movement(&op, fields)? {
            Some(movement) => Operation::Move(movement),
            None => other_operation(&op, fields)?,
        };
        let by = fields.optional(Field::By, Fields::get)?;
        Ok(Self { by, operation })
    }
}

impl FromFields for Movement {
    const HAS_MEMBERS: bool = false;

    fn from_fields(fields: &mut Fields<'_>) -> Result<Self, Malformed> {
        let op = fields.text(Field::Op)?;
        movement(&op, fields)?
            .ok_or_else(|| Field::Op.fault("must be transfer, sweep, trade, subscribe or redeem"))
    }
}

#[inline]
fn movement(op: &str, fields: &mut Fields<'_>) -> Result<Option<Movement>, Malformed> {
    Ok(Some(match op {
        "transfer" => Movement::Transfer {
            from: fields.get(Field::From)?,
            to: fields.get(Field::To)?,
            asset: fields.get(Field::Asset)?,
            amount: fields.get(Field::Amount)?,
        },
        "sweep" => Movement::Sweep {
            from: fields.get(Field::From)?,
            to: fields.get(Field::To)?,
            asset: fields.get(Field::Asset)?,
            keep: fields.get(Field::Keep)?,
        },
        "trade" => Movement::Trade {
            buyer: fields.get(Field::Buyer)?,
            seller: fields.get(Field::Seller)?,
            asset: fields.get(Field::Asset)?,
            quantity: fields.get(Field::Quantity)?,
            price: fields.get(Field::Price)?,
        },
        "subscribe" => Movement::Subscribe {
            account: fields.get(Field::Account)?,
            asset: fields.get(Field::Asset)?,
            cash_amount: fields.get(Field::CashAmount)?,
        },
        "redeem" => Movement::Redeem {
            account: fields.get(Field::Account)?,
            asset: fields.get(Field::Asset)?,
            units: fields.get(Field::Units)?,
        },
        _ => return Ok(None),
    }))
}

fn other_operation(op: &str, fields: &mut Fields<'_>) -> Result<Operation, Malformed> {
    Ok(match op {
        "atomic" => Operation::Atomic(members(fields)?),
        "set_authority" => Operation::SetAuthority {
            account: fields.get(Field::Account)?,
            broker: fields.get(Field::Broker)?,
            allowed: fields.flag(Field::Allowed)?,
            band_bps: fields.get_or(Field::BandBps, WHOLE_BPS)?,
            limit: fields.optional(Field::Limit, Fields::get)?,
        },
        "open_accounts" => Operation::OpenAccounts {
            first: fields.get(Field::First)?,
            count: fields.get_or(Field::Count, 1)?,
            broker: fields.get(Field::Broker)?,
            class: fields.get_or(Field::Class, 0)?,
        },
        "list_asset" => {
            Operation::ListAsset { asset: fields.get(Field::Asset)?, listing: Box::new(listing(fields)?) }
        }
        "issue" => Operation::Issue {
            asset: fields.get(Field::Asset)?,
            first: fields.get(Field::First)?,
            count: fields.get_or(Field::Count, 1)?,
            amount: fields.get(Field::Amount)?,
        },
        "retire" => Operation::Retire {
            asset: fields.get(Field::Asset)?,
            account: fields.get(Field::Account)?,
            amount: fields.get(Field::Amount)?,
        },
        "set_price" => {
            Operation::SetPrice { asset: fields.get(Field::Asset)?, price: fields.get(Field::Price)? }
        }
        "set_date" => Operation::SetDate { date: fields.date(Field::Date)? },
        "set_date_limit" => Operation::SetDateLimit { days: fields.get(Field::Days)? },
        "set_feature_level" => {
            Operation::SetFeatureLevel { level: crate::FeatureLevel(fields.get(Field::Level)?) }
        }
        "set_frozen" => {
            Operation::SetFrozen { account: fields.get(Field::Account)?, frozen: fields.flag(Field::Frozen)? }
        }
        "install_rule" => {
            Operation::InstallRule { rule: fields.get(Field::Rule)?, module: Box::new(module(fields)?) }
        }
        "set_rule" => Operation::SetRule {
            asset: fields.get(Field::Asset)?,
            rule: fields.get(Field::Rule)?,
            param: fields.get_or(Field::Param, Amount(0))?,
            cost_max: fields.get_or(Field::CostMax, COST_MAX)?,
            charge_max: fields.get_or(Field::ChargeMax, Amount::MAX)?,
        },
        _ => return Err(Field::Op.fault("is not a known operation")),
    })
}

fn members(fields: &mut Fields<'_>) -> Result<Vec<Movement>, Malformed> {
    let Value::Members(members) = fields.take(Field::Txs)? else {
        return Err(Field::Txs.fault("must be a list"));
    };
    members
        .drain(..)
        .enumerate()
        .map(|(index, member)| member.map_err(|fault| fault.in_member(index)))
        .collect()
}

fn listing(fields: &mut Fields<'_>) -> Result<Listing, Malformed> {
    let symbol = Symbol(fields.text(Field::Symbol)?.into());
    let coupon = match &*fields.text(Field::Kind)? {
        "cash" => return Ok(Listing { symbol, security: None }),
        "fund" => None,
        "bond" => Some(Coupon {
            rate_bps: fields.get(Field::CouponBps)?,
            frequency: fields.get(Field::Frequency)?,
            maturity: fields.date(Field::Maturity)?,
            end_of_month: fields.optional(Field::EndOfMonth, Fields::flag)?.unwrap_or(false),
            dated: fields.optional(Field::Dated, Fields::date)?,
            day_count: fields.optional(Field::DayCount, Fields::day_count)?.unwrap_or(DayCount::ActAct),
        }),
        _ => return Err(Field::Kind.fault("must be cash, fund or bond")),
    };
    let security = Security {
        cash: fields.get(Field::Cash)?,
        issuer: fields.get(Field::Issuer)?,
        price: fields.get(Field::Price)?,
        band_bps: fields.get_or(Field::BandBps, WHOLE_BPS)?,
        fee_bps: fields.get_or(Field::FeeBps, 0)?,
        coupon,
    };
    Ok(Listing { symbol, security: Some(security) })
}

fn module(fields: &mut Fields<'_>) -> Result<Module, Malformed> {
    let wasm = BASE64_STANDARD.decode(fields.text(Field::Wasm)?.as_bytes());
    Ok(Module(wasm.map_err(|_| Field::Wasm.fault("must be standard, padded base64"))?.into()))
}

/// A type that an integer field can have.
trait Integer {
    const MAX: u64;

    fn new(value: u64) -> Self;
}

macro_rules! integers {
    ($($type:ty: $max:expr, $new:expr;)*) => {$(
        impl Integer for $type {
            const MAX: u64 = $max as u64;

            fn new(value: u64) -> Self {
                $new(value as _)
            }
        }
    )*};
}

integers! {
    u8: u8::MAX, std::convert::identity;
    u16: u16::MAX, std::convert::identity;
    u32: u32::MAX, std::convert::identity;
    BrokerId: u16::MAX, BrokerId;
    AccountId: u32::MAX, AccountId;
    AssetId: u32::MAX, AssetId;
    RuleId: u32::MAX, RuleId;
    Amount: i64::MAX, Amount;
    Price: i64::MAX, Price;
}

impl<'de> Fields<'de> {
    #[inline]
    fn get<T: Integer>(&mut self, field: Field) -> Result<T, Malformed> {
        let value = match self.take(field)? {
            Value::Number(number) => Some(*number),
            Value::Text(text) => digits(text),
            _ => None,
        };
        let fault = || field.fault(format_args!("must be an integer of digits only, at most {}", T::MAX));
        value.filter(|&value| value <= T::MAX).map(T::new).ok_or_else(fault)
    }

    fn get_or<T: Integer>(&mut self, field: Field, default: T) -> Result<T, Malformed> {
        if self.has(field) { self.get(field) } else { Ok(default) }
    }

    #[inline]
    fn optional<T>(
        &mut self,
        field: Field,
        read: impl FnOnce(&mut Self, Field) -> Result<T, Malformed>,
    ) -> Result<Option<T>, Malformed> {
        self.has(field).then(|| read(self, field)).transpose()
    }

    fn day_count(&mut self, field: Field) -> Result<DayCount, Malformed> {
        self.text(field)?.parse().map_err(|_| field.fault("must be act_act or 30_360"))
    }

    fn text(&mut self, field: Field) -> Result<std::borrow::Cow<'de, str>, Malformed> {
        match self.take(field)? {
            Value::Text(text) => Ok(std::mem::take(text)),
            _ => Err(field.fault("must be a string")),
        }
    }

    fn flag(&mut self, field: Field) -> Result<bool, Malformed> {
        match self.take(field)? {
            Value::Flag(flag) => Ok(*flag),
            _ => Err(field.fault("must be true or false")),
        }
    }

    fn date(&mut self, field: Field) -> Result<Date, Malformed> {
        self.text(field)?.parse().map_err(|problem| field.fault(problem))
    }
}
