//! Which fields each operation has. A field's name in JSON is its name in Rust, and its type gives its [`Form`].

use keelhaul_rules::limits::COST_MAX;

use super::{
    fields::{Fields, Value},
    forms::{Form, Writer},
};
use crate::{
    Amount, BrokerId, Coupon, DayCount, Listing, Malformed, Movement, Operation, Security, Symbol,
    Transaction, WHOLE_BPS,
};

/// Defines `take_fields` and `put_fields` from a row for each variant. What follows `=` is a field's default.
macro_rules! operations {
    ($type:ident { $($op:literal => $variant:ident { $($field:ident $(= $default:expr)?),* },)* }) => {
        impl $type {
            #[inline]
            fn take_fields(op: &str, fields: &mut Fields<'_>) -> Result<Option<Self>, Malformed> {
                Ok(Some(match op {
                    $($op => Self::$variant {
                        $($field: fields.get(stringify!($field))$(.map(|it: Option<_>| it.unwrap_or($default)))??,)*
                    },)*
                    _ => return Ok(None),
                }))
            }

            fn put_fields(&self, out: &mut Writer<'_>) {
                $(if let Self::$variant { $($field),* } = self {
                    out$(.put(stringify!($field), $field))*;
                })*
            }
        }
    };
}

operations!(Movement {
    "transfer" => Transfer { from, to, asset, amount },
    "sweep" => Sweep { from, to, asset, keep },
    "trade" => Trade { buyer, seller, asset, quantity, price },
    "subscribe" => Subscribe { account, asset, cash_amount },
    "redeem" => Redeem { account, asset, units },
});

operations!(Operation {
    "set_authority" => SetAuthority { account, broker, allowed, band_bps = WHOLE_BPS, limit },
    "open_accounts" => OpenAccounts { first, count = 1, broker, class = 0 },
    "list_asset" => ListAsset { asset, listing },
    "issue" => Issue { asset, first, count = 1, amount },
    "retire" => Retire { asset, account, amount },
    "set_price" => SetPrice { asset, price },
    "set_date" => SetDate { date },
    "set_date_limit" => SetDateLimit { days },
    "set_feature_level" => SetFeatureLevel { level },
    "set_frozen" => SetFrozen { account, frozen },
    "install_rule" => InstallRule { rule, module },
    "set_rule" => SetRule { asset, rule, param = Amount(0), cost_max = COST_MAX, charge_max = Amount::MAX },
});

/// A transaction's operation, and its `by` if that is stated.
pub(super) fn read(fields: &mut Fields<'_>) -> Result<(Operation, Option<BrokerId>), Malformed> {
    let op = fields.text("op")?;
    let operation = match Movement::take_fields(&op, fields)? {
        Some(movement) => Operation::Move(movement),
        None if op == "atomic" => Operation::Atomic(fields.get("txs")?),
        None => Operation::take_fields(&op, fields)?
            .ok_or_else(|| Malformed::new("op", "is not a known operation"))?,
    };
    Ok((operation, fields.get("by")?))
}

pub(super) fn read_member(fields: &mut Fields<'_>) -> Result<Movement, Malformed> {
    Movement::take_fields(&fields.text("op")?, fields)?
        .ok_or_else(|| Malformed::new("op", "must be transfer, sweep, trade, subscribe or redeem"))
}

pub(super) fn write(Transaction { by, operation }: &Transaction, out: &mut Writer<'_>) {
    out.open(operation.name()).put("by", by);
    match operation {
        Operation::Move(movement) => movement.put_fields(out),
        Operation::Atomic(movements) => movements.put("txs", out),
        other => other.put_fields(out),
    }
    out.raw("}");
}

/// A group's members.
impl Form for Vec<Movement> {
    fn take(name: &str, fields: &mut Fields<'_>) -> Result<Self, Malformed> {
        let Value::Members(members) = fields.take(name)? else {
            return Err(Malformed::new(name, "must be a list"));
        };
        members
            .into_iter()
            .enumerate()
            .map(|(index, member)| member.map_err(|fault| fault.in_member(index)))
            .collect()
    }

    fn put(&self, name: &str, out: &mut Writer<'_>) {
        out.key(name).raw("[");
        for (index, movement) in self.iter().enumerate() {
            movement.put_fields(out.raw(if index == 0 { "" } else { "," }).open(movement.name()));
            out.raw("}");
        }
        out.raw("]");
    }
}

/// A listing has no field of its own. Its terms stand among the operation's other fields.
impl Form for Box<Listing> {
    fn take(_: &str, fields: &mut Fields<'_>) -> Result<Self, Malformed> {
        let symbol = Symbol(fields.text("symbol")?.into());
        let coupon = match &*fields.text("kind")? {
            "cash" => return Ok(Box::new(Listing { symbol, security: None })),
            "fund" => None,
            "bond" => Some(Coupon {
                rate_bps: fields.get("coupon_bps")?,
                frequency: fields.get("frequency")?,
                maturity: fields.get("maturity")?,
                end_of_month: fields.get::<Option<_>>("end_of_month")?.unwrap_or(false),
                dated: fields.get("dated")?,
                day_count: fields.get::<Option<_>>("day_count")?.unwrap_or(DayCount::ActAct),
            }),
            _ => return Err(Malformed::new("kind", "must be cash, fund or bond")),
        };
        let security = Security {
            cash: fields.get("cash")?,
            issuer: fields.get("issuer")?,
            price: fields.get("price")?,
            band_bps: fields.get::<Option<_>>("band_bps")?.unwrap_or(WHOLE_BPS),
            fee_bps: fields.get::<Option<_>>("fee_bps")?.unwrap_or(0),
            coupon,
        };
        Ok(Box::new(Listing { symbol, security: Some(security) }))
    }

    fn put(&self, _: &str, out: &mut Writer<'_>) {
        out.text("symbol", &self.symbol.0).text("kind", self.kind());
        let Some(Security { cash, issuer, price, band_bps, fee_bps, coupon }) = &self.security else {
            return;
        };
        out.put("cash", cash).put("issuer", issuer).put("price", price);
        out.put("band_bps", band_bps).put("fee_bps", fee_bps);
        let Some(Coupon { rate_bps, frequency, maturity, end_of_month, dated, day_count }) = coupon else {
            return;
        };
        out.put("coupon_bps", rate_bps).put("frequency", frequency).put("maturity", maturity);
        out.put("end_of_month", end_of_month).put("dated", dated).put("day_count", day_count);
    }
}
