//! Generates the messages and the gRPC stubs, and says how each message looks in JSON.
//!
//! That follows from the `.proto`: an `optional` field is left out when absent, one with `[jstype = JS_STRING]` is a
//! string of digits, as are the values of a map of amounts, and bytes are base64. [`EXCEPTIONS`] has the rest.

use std::{env, error::Error, fs, path::PathBuf};

use heck::{ToSnakeCase, ToUpperCamelCase};
use prost::Message;
use protox::prost_reflect::prost_types::{
    DescriptorProto, FieldDescriptorProto, field_descriptor_proto::Type, field_options::JsType,
};

const IF_PRESENT: &str = r#"#[serde(skip_serializing_if = "Option::is_none")]"#;

/// Fields, and the attributes that they have in place of the usual ones.
const EXCEPTIONS: [(&str, &str); 10] = [
    // Only gRPC carries these.
    (
        "SubmitRequest.packed SubmitReply.packed SubmitReply.timing LogEntry.packed LogEntry.transaction
         SubmitRequest.packed_notes LogEntry.packed_note AddKeyRequest.seed PositionsReply.packed PositionsReply.packed_count",
        "#[serde(skip)]",
    ),
    // These are null when absent.
    (
        "StatusReply.backlog_seconds StatusReply.halted StatusReply.batch StatusReply.outage StatusReply.generation
         TransactionReply.batch StateReply.seq Key.auditor",
        "",
    ),
    (
        "SubmitOutcome.reply SubmitOutcome.error",
        r#"#[serde(skip_serializing_if = "Option::is_none")] #[schema(nullable = false)]"#,
    ),
    (
        "TransactionResult.legs",
        r#"#[serde(serialize_with = "crate::json::legs", skip_serializing_if = "Option::is_none")]
           #[schema(value_type = Option<Vec<Leg>>)]"#,
    ),
    (
        "AccountBalances.reserved",
        r#"#[serde(serialize_with = "crate::json::amounts", skip_serializing_if = "Option::is_none")]
           #[schema(value_type = Option<std::collections::BTreeMap<String, String>>)]"#,
    ),
    (
        "SubmitReply.replayed",
        r#"#[serde(skip_serializing_if = "std::ops::Not::not")] #[schema(required = false)]"#,
    ),
    (
        "TransactionResult.seq",
        r#"#[serde(serialize_with = "crate::json::decimal", skip_serializing_if = "crate::json::is_zero")]
           #[schema(value_type = String, required = false)]"#,
    ),
    ("AssetRecord.cycles PositionsReply.later_decimals", r#"#[serde(skip_serializing_if = "Vec::is_empty")] #[schema(required = false)]"#),
    ("QueryRequest.assets", "#[schema(required = false)]"),
    ("LogEntry.tx", r#"#[serde(serialize_with = "crate::json::raw")] #[schema(value_type = Transaction)]"#),
];

/// How a field is written in JSON.
fn writing(message: &DescriptorProto, field: &FieldDescriptorProto) -> &'static str {
    let name = format!("{}.{}", message.name(), field.name());
    if let Some((_, attributes)) = EXCEPTIONS.iter().find(|it| it.0.split_whitespace().any(|it| it == name)) {
        return attributes;
    }
    let is_decimal = field.options.as_ref().is_some_and(|it| it.jstype() == JsType::JsString);
    let is_map_of_amounts = message
        .nested_type
        .iter()
        .any(|entry| field.type_name().ends_with(entry.name()) && entry.field[1].r#type() == Type::Uint64);
    match field.proto3_optional() {
        true if is_decimal => {
            r#"#[serde(serialize_with = "crate::json::optional_decimal", skip_serializing_if = "Option::is_none")]
               #[schema(value_type = Option<String>)]"#
        }
        true => IF_PRESENT,
        _ if is_decimal => {
            r#"#[serde(serialize_with = "crate::json::decimal")] #[schema(value_type = String)]"#
        }
        _ if is_map_of_amounts => {
            r#"#[serde(serialize_with = "crate::json::decimals")]
               #[schema(value_type = std::collections::BTreeMap<String, String>)]"#
        }
        _ if field.r#type() == Type::Bytes => {
            r#"#[serde(serialize_with = "crate::json::base64")] #[schema(value_type = String, format = Byte)]"#
        }
        _ => "",
    }
}

/// How `typed::transaction` reads a field of an operation.
fn reading(field: &FieldDescriptorProto) -> &'static str {
    match field.r#type() {
        Type::Uint64 if field.proto3_optional() => {
            r#"#[serde(default, deserialize_with = "crate::json::from_decimal")]"#
        }
        Type::Uint64 => r#"#[serde(deserialize_with = "crate::json::from_decimal")]"#,
        Type::Bytes => r#"#[serde(deserialize_with = "crate::json::from_base64")]"#,
        _ => "",
    }
}

/// Implements `reading::Fields` for a message. Its operation, if it has one, is named by `op`, as in JSON.
fn list_fields(message: &DescriptorProto) -> String {
    let statements = message.field.iter().map(|field| {
        let (name, module) = (field.name(), message.name().to_snake_case());
        if field.oneof_index.is_none() || field.proto3_optional() {
            return format!("fields.push(({name:?}, self.r#{name}.value()));\n");
        }
        format!(
            "if let Some(crate::{module}::Operation::{}(operation)) = &self.operation {{
                fields.push((\"op\", Some(Value::Text({name:?}))));
                operation.list(fields);
            }}\n",
            name.to_upper_camel_case()
        )
    });
    let signature = "fn list<'a>(&'a self, fields: &mut Vec<(&'static str, Option<Value<'a>>)>)";
    format!(
        "impl Fields for crate::{} {{ {signature} {{\n{}}} }}\n",
        message.name(),
        String::from_iter(statements)
    )
}

fn main() -> Result<(), Box<dyn Error>> {
    println!("cargo::rerun-if-changed=proto");
    let descriptors = protox::compile(["keelhaul.proto"], ["proto"])?;
    fs::write(PathBuf::from(env::var("OUT_DIR")?).join("descriptors.bin"), descriptors.encode_to_vec())?;

    let mut builder = tonic_prost_build::configure()
        .codec_path("crate::stub_codec::StubCodec")
        .bytes(".")
        .btree_map(".")
        .extern_path(".keelhaul.v1.QueryReply", "crate::QueryReply")
        .type_attribute(".", "#[derive(serde::Serialize, utoipa::ToSchema)]");
    let mut lists = String::new();
    for file in &descriptors.file {
        let has_operations = file.name() == "transactions.proto";
        for message in &file.message_type {
            let path = format!(".keelhaul.v1.{}", message.name());
            if has_operations {
                lists += &list_fields(message);
                builder = builder.type_attribute(&path, "#[derive(serde::Deserialize)]");
            }
            for field in &message.field {
                let attributes = [writing(message, field), if has_operations { reading(field) } else { "" }];
                builder = builder.field_attribute(format!("{path}.{}", field.name()), attributes.concat());
            }
        }
    }
    fs::write(PathBuf::from(env::var("OUT_DIR")?).join("fields.rs"), lists)?;
    for message in ["Transaction", "Movement"] {
        // A path without the leading dot matches by its end, and so spares the variants.
        let path = format!("{message}.operation");
        let tagged =
            format!(r#"#[serde(tag = "op", rename_all = "snake_case")] #[schema(as = {message}Op)]"#);
        builder = builder.enum_attribute(&path, tagged).field_attribute(&path, "#[serde(flatten)]");
    }
    Ok(builder.compile_fds(descriptors)?)
}
