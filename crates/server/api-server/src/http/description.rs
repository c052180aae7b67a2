//! Making the OpenAPI description say what the API really takes and gives.
//!
//! It is derived from the messages, whose types say too little: that an id goes up to 2^32-1, that an amount is a
//! string, or that a transaction is one of seventeen closed objects, told apart by `op`. Those facts are added here.
//! Where the API is lenient, as in taking any integer as a number or as a string, the description gives the one form
//! that answers use, since that is what makes generated clients simple. Requests are closed, and answers are open, so
//! that a client which was generated today can read what a later release sends.

use keelhaul_protocol::api::REQUEST_TRANSACTIONS_MAX;
use serde_json::{Map, Value, json};

const SCHEMAS: &str = "#/components/schemas/";
const MOVEMENTS: [&str; 5] = ["Transfer", "Sweep", "Trade", "Subscribe", "Redeem"];

pub fn refine(derived: &utoipa::openapi::OpenApi) -> Value {
    let mut description = serde_json::to_value(derived).expect("encoding into memory cannot fail");
    description["servers"] = json!([{"url": "/"}]);
    description["components"]["securitySchemes"] = json!({"key": {"type": "http", "scheme": "bearer"}});
    correct_integers(&mut description);
    describe_operations(&mut description["paths"]);
    let schemas = description["components"]["schemas"].as_object_mut().expect("there are schemas");
    describe_transactions(schemas);
    describe_requests(schemas);
    leave_answers_open(schemas);
    description
}

/// The messages' unsigned 32 bits do not fit the signed `int32` that they are derived as.
fn correct_integers(value: &mut Value) {
    match value {
        Value::Object(schema) if schema.get("format").is_some_and(|format| format == "int32") => {
            schema.insert("format".into(), "int64".into());
            schema.insert("maximum".into(), u32::MAX.into());
        }
        Value::Object(fields) => fields.values_mut().for_each(correct_integers),
        Value::Array(items) => items.iter_mut().for_each(correct_integers),
        _ => {}
    }
}

fn forbid_null(schema: &mut Value) {
    if let Some(kind) = schema["type"].as_array().map(|kinds| kinds[0].clone()) {
        schema["type"] = kind;
    }
}

fn describe_operations(paths: &mut Value) {
    let paths = paths.as_object_mut().into_iter().flat_map(Map::values_mut);
    for operation in paths.filter_map(Value::as_object_mut).flat_map(Map::values_mut) {
        // Tags would be the names of this crate's modules, and split a generated client along them.
        operation.as_object_mut().map(|fields| fields.remove("tags"));
        operation["responses"]["200"]["description"] = operation["summary"].clone();
        let error = json!({"application/json": {"schema": {"$ref": format!("{SCHEMAS}ErrorBody")}}});
        operation["responses"]["default"] = json!({"description": "An error", "content": error});
        let parameters = operation.get_mut("parameters").and_then(Value::as_array_mut).into_iter().flatten();
        parameters.for_each(|parameter| forbid_null(&mut parameter["schema"]));
    }
}

/// What docs/reference/transactions.md says of a transaction's field, beyond its type in the message.
fn limits(operation: &str, field: &str) -> Value {
    let between = |least: u32, most: u32| json!({"format": "int32", "minimum": least, "maximum": most});
    let digits =
        |pattern: &str| json!({"type": "string", "format": null, "minimum": null, "pattern": pattern});
    match field {
        "amount" | "quantity" | "price" | "cash_amount" | "units" => digits("^[1-9][0-9]{0,18}$"),
        "keep" | "limit" | "param" | "charge_max" => digits("^[0-9]{1,19}$"),
        "by" | "broker" | "days" => between(0, u16::MAX.into()),
        "band_bps" | "fee_bps" | "coupon_bps" => between(0, keelhaul_clearing::WHOLE_BPS.into()),
        "class" => between(0, u8::MAX.into()),
        "count" => between(1, keelhaul_clearing::RANGE_ACCOUNTS_MAX),
        "cost_max" => between(1, keelhaul_rules::limits::COST_MAX),
        "rule" if operation == "InstallRule" => json!({"minimum": 1}),
        "frequency" => json!({"format": "int32", "minimum": null, "maximum": null, "enum": [1, 2, 4, 12]}),
        "date" | "maturity" | "dated" => json!({"format": "date"}),
        "symbol" => json!({"pattern": "^[ -~]{1,32}$"}),
        "kind" => json!({"enum": ["cash", "fund", "bond"]}),
        "day_count" => json!({"enum": ["act_act", "30_360"]}),
        "txs" => json!({"minItems": 2, "maxItems": keelhaul_clearing::GROUP_MOVEMENTS_MAX}),
        _ => json!({}),
    }
}

/// Sets some of a schema's keywords, and removes those that are given as null.
fn amend(schema: &mut Value, changes: Value) {
    let (Value::Object(schema), Value::Object(changes)) = (schema, changes) else {
        panic!("a schema is an object")
    };
    schema.extend(changes);
    schema.retain(|_, value| !value.is_null());
}

/// Replaces the derived unions, which generators cannot read, by one closed schema for each operation.
fn describe_transactions(schemas: &mut Map<String, Value>) {
    let derived = schemas.remove("TransactionOp").expect("transactions are described");
    schemas.remove("MovementOp");
    let by = schemas["Transaction"]["allOf"][1]["properties"]["by"].clone();
    let (mut transactions, mut members, mut fields) = (Map::new(), Map::new(), Map::new());
    for variant in derived["oneOf"].as_array().expect("a transaction is one of several") {
        let text = |pointer| {
            variant.pointer(pointer).and_then(Value::as_str).expect("a variant has a name and an op")
        };
        let (name, op) =
            (text("/allOf/0/$ref").trim_start_matches(SCHEMAS), text("/allOf/1/properties/op/enum/0"));
        let mut schema = schemas[name].clone();
        schema["properties"]["by"] = by.clone();
        for (field, property) in schema["properties"].as_object_mut().expect("an operation has fields") {
            forbid_null(property);
            amend(property, limits(name, field));
            let kind = json!({"type": property["type"], "format": property["format"]});
            amend(fields.entry(field).or_insert(json!({})), kind);
        }
        schema["properties"]["op"] = json!({"type": "string", "enum": [op]});
        schema["required"].as_array_mut().expect("an operation needs a field").insert(0, "op".into());
        schema["additionalProperties"] = false.into();
        if MOVEMENTS.contains(&name) {
            // A member of a group has no `by` of its own.
            let mut member = schema.clone();
            member["properties"].as_object_mut().map(|fields| fields.remove("by"));
            members.insert(op.to_owned(), format!("{SCHEMAS}Grouped{name}").into());
            schemas.insert(format!("Grouped{name}"), member);
        }
        transactions.insert(op.to_owned(), format!("{SCHEMAS}{name}").into());
        schemas.insert(name.to_owned(), schema);
    }
    for (name, mapping) in [("Transaction", transactions), ("Movement", members)] {
        let variants: Vec<_> = mapping.values().map(|schema| json!({"$ref": schema})).collect();
        let discriminator = json!({"propertyName": "op", "mapping": mapping});
        amend(&mut schemas[name], json!({"allOf": null, "oneOf": variants, "discriminator": discriminator}));
    }
    // No generator lets a union gain a member, so an entry's transaction is one object, with every operation's fields.
    let logged = json!({"$ref": format!("{SCHEMAS}LoggedTransaction")});
    fields["txs"] = json!({"type": "array", "items": logged});
    fields.insert("op".into(), json!({"type": "string"}));
    let about = "A transaction as an entry shows it. It has the fields of its `op`, which may be one of a later release.";
    let schema = json!({"type": "object", "description": about, "required": ["op"], "properties": fields});
    schemas.insert("LoggedTransaction".into(), schema);
    schemas["LogEntry"]["properties"]["tx"] = logged;
}

fn describe_requests(schemas: &mut Map<String, Value>) {
    let fields = [
        ("SubmitRequest", "txs", json!({"maxItems": REQUEST_TRANSACTIONS_MAX})),
        ("SubmitRequest", "id", json!({"format": "uuid"})),
        ("SubmitRequest", "take", json!({"minimum": 1, "maximum": REQUEST_TRANSACTIONS_MAX - 1})),
        ("SubmitRequest", "piece_of", json!({"minimum": 2, "maximum": REQUEST_TRANSACTIONS_MAX})),
        ("SubmitRequest", "stream", json!({"minLength": 1, "maxLength": 128})),
        ("SubmitRequest", "first", json!({"minimum": 1})),
        ("SubmitEachRequest", "requests", json!({"maxItems": crate::handlers::submit_each::REQUESTS_MAX})),
        ("AddKeyRequest", "broker", limits("AddKeyRequest", "broker")),
        // So that the `seq` of one answer can be the `min_seq` of the next request.
        (
            "QueryRequest",
            "min_seq",
            json!({"type": ["string", "null"], "format": null, "minimum": null,
            "pattern": "^[0-9]{1,19}$"}),
        ),
    ];
    for (request, field, changes) in fields {
        amend(&mut schemas[request]["properties"][field], changes);
        schemas[request]["additionalProperties"] = false.into();
    }
}

/// To be silent on other fields is to allow them, but the generators for Java and Go read it as forbidding them.
fn leave_answers_open(schemas: &mut Map<String, Value>) {
    for schema in schemas.values_mut().filter_map(Value::as_object_mut) {
        if schema.contains_key("properties") {
            schema.entry("additionalProperties").or_insert(true.into());
        }
    }
}
