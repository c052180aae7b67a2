//! A deserializer that reads no bytes. It makes up a value, and notes what the type asked for.
//!
//! The `serde-reflection` crate does the same, but must be told of every nested enum, and cannot tell apart two types of
//! one name.

use std::{any::type_name, collections::BTreeMap};

use serde::de::{
    DeserializeSeed, Deserializer, EnumAccess, Error as _, IntoDeserializer, MapAccess, SeqAccess,
    VariantAccess, Visitor, value::Error,
};

/// What all the passes have found. Types are known by the name of their visitor, which is unique.
#[derive(Default)]
pub struct Findings {
    /// A heading, and a line for each field or variant.
    pub definitions: BTreeMap<&'static str, Vec<String>>,
    /// For each enum, how many of its variants have been explored to the bottom.
    explored: BTreeMap<&'static str, usize>,
    /// Grows whenever a pass leaves an enum that has more to explore.
    pub unfinished: usize,
}

/// Traces one value, and appends the name of its type to `shape`.
pub struct Tracer<'a> {
    pub shape: &'a mut String,
    pub findings: &'a mut Findings,
}

impl Findings {
    /// Hands `visit` so many values in a row, and gives the shape of each.
    fn items<T>(
        &mut self,
        count: usize,
        visit: impl FnOnce(&mut Items) -> Result<T, Error>,
    ) -> Result<(T, Vec<String>), Error> {
        let mut items = Items { count, shapes: Vec::new(), findings: self };
        Ok((visit(&mut items)?, items.shapes))
    }
}

fn tuple(shapes: &[String]) -> String {
    match shapes {
        [first, _, _, ..] if shapes.iter().all(|shape| shape == first) => {
            format!("[{first}; {}]", shapes.len())
        }
        _ => format!("({})", shapes.join(", ")),
    }
}

fn named(fields: &[&str], shapes: &[String]) -> Vec<String> {
    fields.iter().zip(shapes).map(|(field, shape)| format!("{field}: {shape}")).collect()
}

macro_rules! primitives {
    ($($method:ident $shape:literal $visit:ident($($value:expr)?);)*) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
            self.shape.push_str($shape);
            visitor.$visit($($value)?)
        }
    )*};
}

impl<'de> Deserializer<'de> for Tracer<'_> {
    type Error = Error;

    primitives! {
        deserialize_bool "bool" visit_bool(false);
        deserialize_u8 "u8" visit_u8(1);
        deserialize_u16 "u16" visit_u16(1);
        deserialize_u32 "u32" visit_u32(1);
        deserialize_u64 "u64" visit_u64(1);
        deserialize_u128 "u128" visit_u128(1);
        deserialize_i32 "i32" visit_i32(1);
        deserialize_i64 "i64" visit_i64(1);
        deserialize_f32 "f32" visit_f32(1.0);
        deserialize_f64 "f64" visit_f64(1.0);
        deserialize_str "string" visit_str("");
        deserialize_string "string" visit_str("");
        deserialize_bytes "bytes" visit_bytes(&[]);
        deserialize_byte_buf "bytes" visit_bytes(&[]);
        deserialize_unit "()" visit_unit();
    }

    serde::forward_to_deserialize_any! { i8 i16 char identifier ignored_any }

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Error> {
        Err(Error::custom(format_args!(
            "{} asks for a kind of value that no format has used yet",
            type_name::<V>()
        )))
    }

    fn is_human_readable(&self) -> bool {
        false
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.shape.push_str("Option<");
        let value = visitor.visit_some(Tracer { shape: self.shape, findings: self.findings });
        self.shape.push('>');
        value
    }

    fn deserialize_unit_struct<V: Visitor<'de>>(
        self,
        _: &'static str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.deserialize_unit(visitor)
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        let mut inner = String::new();
        let value = visitor.visit_newtype_struct(Tracer { shape: &mut inner, findings: self.findings });
        self.findings.definitions.insert(type_name::<V>(), vec![format!("struct {name}({inner})")]);
        self.shape.push_str(name);
        value
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        let (value, shapes) = self.findings.items(1, |items| visitor.visit_seq(items))?;
        self.shape.push_str(&format!("[{}]", shapes.concat()));
        Ok(value)
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        let (value, shapes) = self.findings.items(2, |items| visitor.visit_map(items))?;
        self.shape.push_str(&format!("[{}]", tuple(&shapes)));
        Ok(value)
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, count: usize, visitor: V) -> Result<V::Value, Error> {
        let (value, shapes) = self.findings.items(count, |items| visitor.visit_seq(items))?;
        self.shape.push_str(&tuple(&shapes));
        Ok(value)
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        count: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.shape.push_str(name);
        self.deserialize_tuple(count, visitor)
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        let (value, shapes) = self.findings.items(fields.len(), |items| visitor.visit_seq(items))?;
        let lines = [vec![format!("struct {name}")], named(fields, &shapes)].concat();
        self.findings.definitions.insert(type_name::<V>(), lines);
        self.shape.push_str(name);
        Ok(value)
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        name: &'static str,
        variants: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        let (key, findings) = (type_name::<V>(), self.findings);
        let index = findings.explored.get(key).copied().unwrap_or(0).min(variants.len() - 1);
        let (mut line, unfinished) = (format!("{index} {}", variants[index]), findings.unfinished);
        let value = visitor.visit_enum(Variant { index, tracer: Tracer { shape: &mut line, findings } })?;

        let lines = findings.definitions.entry(key).or_insert_with(|| vec![format!("enum {name}")]);
        lines.truncate(index + 1);
        lines.push(line);
        // The same variant is taken again for as long as an enum within it has more.
        let explored = index + usize::from(findings.unfinished == unfinished);
        findings.explored.insert(key, explored);
        findings.unfinished += usize::from(explored < variants.len());
        self.shape.push_str(name);
        Ok(value)
    }
}

struct Items<'a> {
    count: usize,
    shapes: Vec<String>,
    findings: &'a mut Findings,
}

impl<'de> SeqAccess<'de> for Items<'_> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, Error> {
        if self.shapes.len() == self.count {
            return Ok(None);
        }
        let mut shape = String::new();
        let value = seed.deserialize(Tracer { shape: &mut shape, findings: self.findings })?;
        self.shapes.push(shape);
        Ok(Some(value))
    }
}

impl<'de> MapAccess<'de> for Items<'_> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, Error> {
        self.next_element_seed(seed)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Error> {
        Ok(self.next_element_seed(seed)?.expect("a key has its value"))
    }
}

struct Variant<'a> {
    index: usize,
    tracer: Tracer<'a>,
}

impl<'de, 'a> EnumAccess<'de> for Variant<'a> {
    type Error = Error;
    type Variant = Tracer<'a>;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Tracer<'a>), Error> {
        Ok((seed.deserialize((self.index as u32).into_deserializer())?, self.tracer))
    }
}

impl<'de> VariantAccess<'de> for Tracer<'_> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, Error> {
        let (value, shapes) = self.findings.items(1, |items| items.next_value_seed(seed))?;
        self.shape.push_str(&tuple(&shapes));
        Ok(value)
    }

    fn tuple_variant<V: Visitor<'de>>(self, count: usize, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_tuple(count, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(
        self,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        let (value, shapes) = self.findings.items(fields.len(), |items| visitor.visit_seq(items))?;
        self.shape.push_str(&format!(" {{ {} }}", named(fields, &shapes).join(", ")));
        Ok(value)
    }
}
