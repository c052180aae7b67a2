//! Generates the messages and the gRPC stubs, and says how each message looks in JSON.

use std::{env, error::Error, fs, path::PathBuf};

use heck::{ToSnakeCase, ToUpperCamelCase};
use prost::Message;
use protox::prost_reflect::prost_types::DescriptorProto;

/// Sequence numbers and amounts in answers are strings, as a JSON number cannot hold them all.
const DECIMALS: &str = "TransactionResult.amount QueryReply.seq LogReply.next
    LogEntry.seq LogEntry.amount StatusReply.sequenced StatusReply.executed
    StatusReply.stored StatusReply.backed_up
    Batch.first Batch.last ProofReply.amount
    Leg.amount Statement.from Statement.to StatementLine.seq StatementLine.amount AccountRecord.seq
    AuthorityRecord.used AssetRecord.supply AssetsReply.seq PositionsReply.at Position.amount AccountsReply.at
    InstructionsReply.seq InstructionRecord.ref InstructionRecord.quantity InstructionRecord.cash_amount
    ReservationsReply.seq ReservationRecord.ref ReservationRecord.amount
    OrdersReply.seq OrderRecord.cash_amount OrderRecord.units CouponsReply.at OtherDeclare.seq";

/// The same, for those that are left out when absent.
const OPTIONAL_DECIMALS: &str =
    "Statement.next AuthorityRecord.limit AssetRecord.price AssetRecord.param AssetRecord.charge_max
    StatusReply.anchored StatusReply.published StatusReply.certified StatusReply.final StatusReply.checked
    StatusReply.executed_at_least Error.kept_through CouponHistory.settled_by";

/// What only gRPC carries.
const BINARY: &str = "SubmitRequest.packed SubmitReply.packed SubmitReply.timing LogEntry.packed
    LogEntry.transaction AddKeyRequest.seed FileRun.contents FileRun.first FileRun.last
    PositionsReply.packed PositionsReply.packed_count AppliedFilesRequest.first";

/// Left out when absent, as a transaction may not hold a null.
const OPTIONAL: &str = "Transaction.by OpenAccounts.count OpenAccounts.class Issue.count SetRule.param
    ListAsset.cash ListAsset.issuer ListAsset.price ListAsset.band_bps ListAsset.fee_bps ListAsset.coupon_bps
    ListAsset.frequency ListAsset.maturity ListAsset.end_of_month ListAsset.dated ListAsset.day_count
    ListAsset.coupon_hundredths ListAsset.first_coupon SetAccount.broker SetAccount.class SetAsset.suspended
    SetAsset.forward Reserve.until Release.amount Capture.amount Instruct.cash_amount Instruct.partial
    Instruct.held SettleItem.quantity Announce.record_date Declare.retire_ppm Declare.next Declare.per
    PayHolders.count Order.cash_amount Order.units WithdrawOrder.closed Strike.fill_ppm FillOrders.count
    SetRule.cost_max SetRule.charge_max SetAuthority.band_bps SetAuthority.limit
    Leg.from Leg.to LogEntry.stream LogEntry.number LogEntry.member StatementLine.counterparty AssetsReply.next
    AssetRecord.cash AssetRecord.issuer AssetRecord.band_bps AssetRecord.fee_bps AssetRecord.rule
    AssetRecord.cost_max AssetRecord.coupon_bps AssetRecord.frequency AssetRecord.maturity
    AssetRecord.end_of_month AssetRecord.dated AssetRecord.day_count AssetRecord.coupon_hundredths
    AssetRecord.first_coupon AssetRecord.suspended AssetRecord.forward AssetRecord.record_date AssetRecord.paying
    AssetRecord.cycle InstructionsReply.next InstructionRecord.waiting_for ReservationsReply.next
    ReservationRecord.until OrdersReply.next PositionsReply.next AccountsReply.next AccountBalances.next
    CouponsReply.next CouponHistory.settled_through
    TransactionResult.reason LogEntry.reason SubmitReply.warning LogReply.caught_up Error.final
    LogEntry.id Error.generation StatusReply.store_unknown SubmitOutcome.reply SubmitOutcome.error
    Error.next Error.fits Error.share Error.retry_after_ms Key.key Key.expires NodeStatus.not_ready";

const FIELDS: [(&str, &str); 13] = [
    ("SubmitOutcome.reply SubmitOutcome.error", "#[schema(nullable = false)]"),
    (
        OPTIONAL_DECIMALS,
        r#"#[serde(serialize_with = "crate::json::optional_decimal", skip_serializing_if = "Option::is_none")]
           #[schema(value_type = Option<String>)]"#,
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
    (DECIMALS, r#"#[serde(serialize_with = "crate::json::decimal")] #[schema(value_type = String)]"#),
    (
        "SubmitReply.replayed",
        r#"#[serde(skip_serializing_if = "std::ops::Not::not")] #[schema(required = false)]"#,
    ),
    (
        "TransactionResult.seq",
        r#"#[serde(serialize_with = "crate::json::decimal", skip_serializing_if = "crate::json::is_zero")]
           #[schema(value_type = String, required = false)]"#,
    ),
    ("QueryRequest.assets", "#[schema(required = false)]"),
    (BINARY, "#[serde(skip)]"),
    (OPTIONAL, r#"#[serde(skip_serializing_if = "Option::is_none")]"#),
    ("LogEntry.tx", r#"#[serde(serialize_with = "crate::json::raw")] #[schema(value_type = Transaction)]"#),
    (
        "InstallRule.wasm PackedResults.outcomes StateRequest.cursor StateReply.writes
         StateReply.cursor",
        r#"#[serde(serialize_with = "crate::json::base64")] #[schema(value_type = String, format = Byte)]"#,
    ),
    (
        "AccountBalances.balances AccountRecord.balances Statement.opening Statement.closing PositionsReply.marks",
        r#"#[serde(serialize_with = "crate::json::decimals")]
           #[schema(value_type = std::collections::BTreeMap<String, String>)]"#,
    ),
];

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
    let transactions = descriptors.file.iter().filter(|file| file.name() == "transactions.proto");
    let lists: String = transactions.flat_map(|file| &file.message_type).map(list_fields).collect();
    fs::write(PathBuf::from(env::var("OUT_DIR")?).join("fields.rs"), lists)?;

    let mut builder = tonic_prost_build::configure()
        .bytes(".")
        .btree_map(".")
        .type_attribute(".", "#[derive(serde::Serialize, utoipa::ToSchema)]");
    for (fields, attribute) in FIELDS {
        for field in fields.split_whitespace() {
            builder = builder.field_attribute(format!(".keelhaul.v1.{field}"), attribute);
        }
    }
    for message in ["Transaction", "Movement"] {
        // A path without the leading dot matches by its end, and so spares the variants.
        let path = format!("{message}.operation");
        let tagged =
            format!(r#"#[serde(tag = "op", rename_all = "snake_case")] #[schema(as = {message}Op)]"#);
        builder = builder.enum_attribute(&path, tagged).field_attribute(&path, "#[serde(flatten)]");
    }
    Ok(builder.compile_fds(descriptors)?)
}
