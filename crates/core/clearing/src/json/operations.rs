//! Which fields each operation has. A field's name in JSON is its name in Rust, and its type gives its [`Form`].

use keelhaul_rules::limits::COST_MAX;

use super::{
    fields::{Fields, Value},
    forms::{Form, Writer},
};
use crate::{
    Accrual, Amount, BrokerId, Coupon, DayCount, Deal, InstructionId, Item, Listing, Malformed, Movement,
    Operation, Pledge, Security, Symbol, Transaction, WHOLE_BPS, WHOLE_PPM,
};

/// Takes one field. What follows `=` is its default.
macro_rules! take {
    ($fields:ident, $field:ident) => {
        $fields.get(stringify!($field))?
    };
    ($fields:ident, $field:ident = $default:expr) => {
        $fields.get::<Option<_>>(stringify!($field))?.unwrap_or($default)
    };
}

/// Defines `take_fields` and `put_fields` from a row for each variant. Those after `else` are read by [`read`].
macro_rules! operations {
    (
        $type:ident { $($op:literal => $variant:ident { $($field:ident $(= $default:expr)?),* },)* }
        $(else |$out:ident, $other:pat_param| $put:expr;)*
    ) => {
        impl $type {
            #[inline]
            fn take_fields(op: &str, fields: &mut Fields<'_>) -> Result<Option<Self>, Malformed> {
                Ok(Some(match op {
                    $($op => Self::$variant { $($field: take!(fields, $field $(= $default)?),)* },)*
                    _ => return Ok(None),
                }))
            }

            fn put_fields(&self, out: &mut Writer<'_>) {
                match self {
                    $(Self::$variant { $($field),* } => _ = out$(.put(stringify!($field), $field))*,)*
                    $($other => {
                        let $out = out;
                        $put;
                    })*
                }
            }
        }
    };
}

/// Gives a [`Form`] to structs whose fields stand among the operation's own.
macro_rules! flattened {
    ($($type:ty: $name:ident { $($field:ident $(= $default:expr)?),* };)*) => {$(
        impl Form for $type {
            fn take(_: &str, fields: &mut Fields<'_>) -> Result<Self, Malformed> {
                Ok($name { $($field: take!(fields, $field $(= $default)?),)* }.into())
            }

            fn put(&self, _: &str, out: &mut Writer<'_>) {
                out$(.put(stringify!($field), &self.$field))*;
            }
        }
    )*};
}

flattened! {
    Accrual: Accrual { coupon_hundredths = 0, first_coupon };
    Box<Pledge>: Pledge { to, asset, amount, until };
    InstructionId: InstructionId { seller, buyer, reference };
    Box<Deal>: Deal { asset, quantity, cash_amount = Amount(0), settle_date, partial = false };
    Item: Item { id, quantity };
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
    "set_account" => SetAccount { account, broker, class },
    "set_asset" => SetAsset { asset, suspended, forward },
    "set_open_limit" => SetOpenLimit { broker, limit },
    "reserve" => Reserve { account, reference, pledge },
    "release" => Release { account, reference, amount },
    "capture" => Capture { account, reference, amount },
    "instruct" => Instruct { id, deal, held = false },
    "set_hold" => SetHold { id, held },
    "cancel" => Cancel { id },
    "settle" => Settle { items },
    "announce" => Announce { asset, record_date },
    "declare" => Declare { asset, rate, retire_ppm = 0, next },
    "pay_holders" => PayHolders { asset, first, count = 1 },
    "order" => Order { account, asset, cash_amount = Amount(0), units = Amount(0) },
    "withdraw_order" => WithdrawOrder { account, asset, closed = false },
    "cut_off" => CutOff { asset },
    "strike" => Strike { asset, price, fill_ppm = WHOLE_PPM },
    "fill_orders" => FillOrders { asset, first, count = 1 },
}
    else |out, Self::Move(movement)| movement.put_fields(out);
    else |out, Self::Atomic(members)| out.put("txs", members);
    else |out, Self::ListBond { asset, listing, accrual }| out.put("asset", asset).put("", listing).put("", accrual);
    else |out, Self::DeclarePer { asset, rate, per, retire_ppm, next }|
        out.put("asset", asset).put("rate", rate).put("per", per).put("retire_ppm", retire_ppm).put("next", next);
);

/// A transaction's operation, and its `by` if that is stated.
pub(super) fn read(fields: &mut Fields<'_>) -> Result<(Operation, Option<BrokerId>), Malformed> {
    let op = fields.text("op")?;
    let operation = match Movement::take_fields(&op, fields)? {
        Some(movement) => Operation::Move(movement),
        None if op == "atomic" => Operation::Atomic(fields.get("txs")?),
        None if op == "list_asset" && (fields.has("coupon_hundredths") || fields.has("first_coupon")) => {
            Operation::ListBond {
                asset: take!(fields, asset),
                listing: take!(fields, listing),
                accrual: take!(fields, accrual),
            }
        }
        None if op == "declare" && fields.has("per") => Operation::DeclarePer {
            asset: take!(fields, asset),
            rate: take!(fields, rate),
            per: take!(fields, per),
            retire_ppm: take!(fields, retire_ppm = 0),
            next: take!(fields, next),
        },
        None => Operation::take_fields(&op, fields)?
            .ok_or_else(|| Malformed::new("op", "is not a known operation"))?,
    };
    Ok((operation, fields.get("by")?))
}

pub(super) fn read_member(fields: &mut Fields<'_>) -> Result<Movement, Malformed> {
    Movement::take_fields(&fields.text("op")?, fields)?
        .ok_or_else(|| Malformed::new("op", "must be transfer, sweep, trade, subscribe or redeem"))
}

pub(super) fn read_item(fields: &mut Fields<'_>) -> Result<Item, Malformed> {
    fields.get("")
}

pub(super) fn write(Transaction { by, operation }: &Transaction, out: &mut Writer<'_>) {
    operation.put_fields(out.open(operation.name()).put("by", by));
    out.raw("}");
}

/// A group's members.
impl Form for Vec<Movement> {
    fn take(name: &str, fields: &mut Fields<'_>) -> Result<Self, Malformed> {
        let Value::Members(members) = fields.take(name)? else {
            return Err(Malformed::new(name, "must be a list"));
        };
        all_members(name, members)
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

/// The items of a `settle`.
impl Form for Vec<Item> {
    fn take(name: &str, fields: &mut Fields<'_>) -> Result<Self, Malformed> {
        let Value::Items(items) = fields.take(name)? else {
            return Err(Malformed::new(name, "must be a list"));
        };
        all_members(name, items)
    }

    fn put(&self, name: &str, out: &mut Writer<'_>) {
        out.key(name).raw("[");
        for (index, item) in self.iter().enumerate() {
            // Every field is written with a comma before it, and the first one's becomes the brace.
            let start = out.raw(if index == 0 { "" } else { "," }).out.len();
            out.put("", item).raw("}").out[start] = b'{';
        }
        out.raw("]");
    }
}

fn all_members<T>(list: &str, members: Vec<Result<T, Malformed>>) -> Result<Vec<T>, Malformed> {
    (0..).zip(members).map(|(index, member)| member.map_err(|fault| fault.in_member(list, index))).collect()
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
