//! Whole transactions, and the types whose fields stand among an operation's own.

use super::{
    fields::{Fields, Value},
    forms::{Form, Writer},
    names::{FieldKind, Names},
};
use crate::{
    AccountId, Accrual, Amount, AssetId, BrokerId, Coupon, Date, DayCount, Deal, InstructionId, Item,
    Listing, Malformed, Movement, Note, Operation, Pledge, Price, Security, Symbol, Transaction, WHOLE_BPS,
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

pub(crate) use take;

/// Gives a [`Form`] to structs whose fields stand among the operation's own.
macro_rules! flattened {
    ($($type:ty: $name:ident { $($field:ident $(= $default:expr)?),* };)*) => {$(
        impl Form for $type {
            fn list(_: &'static str, names: &mut Names) {
                names$(.add_field(stringify!($field), |it: &$name| &it.$field))*;
            }

            fn take(_: &str, fields: &mut Fields<'_>) -> Result<Self, Malformed> {
                Ok($name { $($field: take!(fields, $field $(= $default)?),)* }.into())
            }

            fn is_stated(_: &str, fields: &Fields<'_>) -> bool {
                $(fields.has(stringify!($field)))||*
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

/// A transaction's operation, its `by` if that is stated, and its note.
pub(super) fn read(fields: &mut Fields<'_>) -> Result<(Operation, Option<BrokerId>, Note), Malformed> {
    let op = fields.text("op")?;
    let mut text = |name| fields.has(name).then(|| fields.text(name).map(String::from)).transpose();
    let note = Note::new(text("reference")?, text("memo")?);
    note.borrowed().check()?;
    let operation = match Movement::take_fields(&op, fields)? {
        Some(movement) => Operation::Move(movement),
        None => Operation::take_fields(&op, fields)?.ok_or_else(|| {
            let shown = String::from_iter(op.chars().take(32));
            Malformed::new("op", format_args!("is not a known operation: \"{}\"", shown.escape_default()))
        })?,
    };
    Ok((operation, fields.get("by")?, note))
}

pub(super) fn read_member(fields: &mut Fields<'_>) -> Result<Movement, Malformed> {
    Movement::take_fields(&fields.text("op")?, fields)?
        .ok_or_else(|| Malformed::new("op", "must be transfer, sweep, trade, subscribe or redeem"))
}

pub(super) fn read_item(fields: &mut Fields<'_>) -> Result<Item, Malformed> {
    fields.get("")
}

pub(super) fn write(Transaction { by, operation }: &Transaction, note: Note<&str>, out: &mut Writer<'_>) {
    operation.put_fields(out.open(operation.name()).put("by", by));
    note.fields().for_each(|(name, text)| _ = out.text(name, text));
    out.raw("}");
}

/// A group's members.
impl Form for Vec<Movement> {
    fn list(name: &'static str, names: &mut Names) {
        names.push(name, FieldKind::List);
    }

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
    fn list(name: &'static str, names: &mut Names) {
        names.push(name, FieldKind::List);
    }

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
    fn list(_: &'static str, names: &mut Names) {
        names.push("symbol", FieldKind::Text).push("kind", FieldKind::Keyword);
        names.add::<AssetId>("cash").add::<AccountId>("issuer").add::<Price>("price");
        names.add::<u16>("band_bps").add::<u16>("fee_bps").add::<u16>("coupon_bps").add::<u8>("frequency");
        names
            .add::<Date>("maturity")
            .add::<bool>("end_of_month")
            .add::<Date>("dated")
            .add::<DayCount>("day_count");
    }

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
