//! How a value of each type looks in JSON.

use std::{convert::identity, num::NonZeroU64};

use base64::{Engine, prelude::BASE64_STANDARD};
use keelhaul_rules::Module;

use super::{
    fields::{Fields, Value},
    names::{FieldKind, Names},
};
use crate::{
    AccountId, Amount, AssetId, BrokerId, Date, DayCount, FeatureLevel, Malformed, Price, Ref, RuleId,
};

/// A type that a field can have.
pub(crate) trait Form: Sized {
    /// Adds the fields that it stands for.
    fn list(name: &'static str, names: &mut Names);
    fn take(name: &str, fields: &mut Fields<'_>) -> Result<Self, Malformed>;
    fn put(&self, name: &str, out: &mut Writer<'_>);

    /// Whether an object gives the field, where it is optional.
    #[inline]
    fn is_stated(name: &str, fields: &Fields<'_>) -> bool {
        fields.has(name)
    }
}

/// The value of a string of digits.
pub(crate) fn digits(text: &str) -> Option<u64> {
    if text.starts_with('+') { None } else { text.parse().ok() }
}

macro_rules! integers {
    ($($type:ident $(.$inner:tt)?: $kind:ident, $max:expr, $new:expr;)*) => {$(
        impl Form for $type {
            fn list(name: &'static str, names: &mut Names) {
                names.push(name, FieldKind::$kind);
            }

            #[inline]
            fn take(name: &str, fields: &mut Fields<'_>) -> Result<Self, Malformed> {
                fields.integer(name, $max as u64).map(|value| $new(value as _))
            }

            #[inline]
            fn put(&self, name: &str, out: &mut Writer<'_>) {
                // Only amounts and prices are wide enough to be quoted.
                let number = u64::from((*self)$(.$inner)?);
                let quote = if size_of::<Self>() == 8 && number >= out.quoted_from { "\"" } else { "" };
                out.key(name).raw(quote).raw(itoa::Buffer::new().format(number)).raw(quote);
            }
        }
    )*};
}

integers! {
    u8: Number, u8::MAX, identity;
    u16: Number, u16::MAX, identity;
    u32: Number, u32::MAX, identity;
    BrokerId.0: Number, u16::MAX, Self;
    FeatureLevel.0: Number, u16::MAX, Self;
    AccountId.0: Account, u32::MAX, Self;
    AssetId.0: Asset, u32::MAX, Self;
    RuleId.0: Number, u32::MAX, Self;
    Amount.0: Amount, i64::MAX, Self;
    Price.0: Price, i64::MAX, Self;
}

impl<T: Form> Form for Option<T> {
    fn list(name: &'static str, names: &mut Names) {
        names.add::<T>(name);
    }

    #[inline]
    fn take(name: &str, fields: &mut Fields<'_>) -> Result<Self, Malformed> {
        T::is_stated(name, fields).then(|| fields.get(name)).transpose()
    }

    fn put(&self, name: &str, out: &mut Writer<'_>) {
        self.iter().for_each(|value| value.put(name, out));
    }
}

/// An amount above 0.
impl Form for NonZeroU64 {
    fn list(name: &'static str, names: &mut Names) {
        names.push(name, FieldKind::Amount);
    }

    fn take(name: &str, fields: &mut Fields<'_>) -> Result<Self, Malformed> {
        let fault = || Malformed::new(name, format_args!("must be 1 to {}", Amount::MAX));
        Self::new(fields.get::<Amount>(name)?.0).ok_or_else(fault)
    }

    fn put(&self, name: &str, out: &mut Writer<'_>) {
        out.put(name, &Amount(self.get()));
    }
}

impl Form for bool {
    fn list(name: &'static str, names: &mut Names) {
        names.push(name, FieldKind::Flag);
    }

    fn take(name: &str, fields: &mut Fields<'_>) -> Result<Self, Malformed> {
        let Value::Flag(flag) = fields.take(name)? else {
            return Err(Malformed::new(name, "must be true or false"));
        };
        Ok(flag)
    }

    fn put(&self, name: &str, out: &mut Writer<'_>) {
        out.key(name).raw(if *self { "true" } else { "false" });
    }
}

impl Form for Date {
    fn list(name: &'static str, names: &mut Names) {
        names.push(name, FieldKind::Date);
    }

    fn take(name: &str, fields: &mut Fields<'_>) -> Result<Self, Malformed> {
        fields.text(name)?.parse().map_err(|problem| Malformed::new(name, problem))
    }

    fn put(&self, name: &str, out: &mut Writer<'_>) {
        out.text(name, &self.to_string());
    }
}

impl Form for DayCount {
    fn list(name: &'static str, names: &mut Names) {
        names.push(name, FieldKind::Keyword);
    }

    fn take(name: &str, fields: &mut Fields<'_>) -> Result<Self, Malformed> {
        fields.text(name)?.parse().map_err(|_| Malformed::new(name, "must be act_act or 30_360"))
    }

    fn put(&self, name: &str, out: &mut Writer<'_>) {
        out.text(name, self.into());
    }
}

/// Its field is always `ref`, which Rust keeps for itself.
impl Form for Ref {
    fn list(_: &'static str, names: &mut Names) {
        names.push("ref", FieldKind::Number);
    }

    fn take(_: &str, fields: &mut Fields<'_>) -> Result<Self, Malformed> {
        fields.get("ref").map(|Amount(number)| Self(number))
    }

    fn put(&self, _: &str, out: &mut Writer<'_>) {
        out.put("ref", &Amount(self.0));
    }
}

/// A module's field is always `wasm`.
impl Form for Box<Module> {
    fn list(_: &'static str, names: &mut Names) {
        names.push("wasm", FieldKind::Text);
    }

    fn take(_: &str, fields: &mut Fields<'_>) -> Result<Self, Malformed> {
        let wasm = BASE64_STANDARD.decode(fields.text("wasm")?.as_bytes());
        Ok(Box::new(Module::new(
            wasm.map_err(|_| Malformed::new("wasm", "must be standard, padded base64"))?.into(),
        )))
    }

    fn put(&self, _: &str, out: &mut Writer<'_>) {
        out.text("wasm", &BASE64_STANDARD.encode(self.wasm()));
    }
}

pub(crate) struct Writer<'a> {
    pub out: &'a mut Vec<u8>,
    /// The least amount or price that is written as a string.
    pub quoted_from: u64,
}

impl Writer<'_> {
    pub fn open(&mut self, op: &str) -> &mut Self {
        self.raw("{\"op\":\"").raw(op).raw("\"")
    }

    #[inline]
    pub fn put(&mut self, name: &str, value: &impl Form) -> &mut Self {
        value.put(name, self);
        self
    }

    pub fn text(&mut self, name: &str, value: &str) -> &mut Self {
        serde_json::to_writer(&mut *self.key(name).out, value).expect("writing into memory cannot fail");
        self
    }

    #[inline]
    pub fn key(&mut self, name: &str) -> &mut Self {
        self.raw(",\"").raw(name).raw("\":")
    }

    #[inline]
    pub fn raw(&mut self, text: &str) -> &mut Self {
        self.out.extend_from_slice(text.as_bytes());
        self
    }
}
