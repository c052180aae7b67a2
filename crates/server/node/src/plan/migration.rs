//! Reading the plans that 0.4, 0.5 and 0.6 wrote.

use keelhaul_protocol::Formats;
use serde_json::{Value, json};

use super::FORMAT;
use crate::config::RETIRED_SETTING;

/// Rewrites such a plan in this release's format, and leaves any other as it is.
pub fn bring_up_to_date(plan: &mut Value) {
    from_before_0_6(plan);
    if plan["format"] == 7 {
        plan["format"] = json!(FORMAT);
        pair_secrets_with_store_keys(plan);
    }
}

/// Format 7 said only how far the store's key had come, and not which version belongs to which secrets.
fn pair_secrets_with_store_keys(plan: &mut Value) {
    let version = |name: &str| plan["store_key_versions"][name].as_u64();
    let (oldest_valid, in_use) = (version("oldest_valid").unwrap_or(0), version("in_use").unwrap_or(0));
    let next = version("next");
    let is_ending = plan.pointer("/rotation/previous").is_some();
    for (path, version, keeps_store_key) in [
        ("/secrets", in_use, is_ending && oldest_valid == in_use),
        ("/rotation/next", next.unwrap_or(in_use), next.is_none()),
        ("/rotation/previous", oldest_valid, false),
    ] {
        if let Some(Value::Object(secrets)) = plan.pointer_mut(path) {
            secrets.insert("store_key_version".into(), json!(version));
            secrets.insert("keeps_store_key".into(), json!(keeps_store_key));
        }
    }
}

fn from_before_0_6(plan: &mut Value) {
    let formats = match plan["format"].as_u64() {
        Some(4 | 6) => Formats::V0_4,
        Some(5) => Formats::V0_5,
        _ => return,
    };
    (plan["format"], plan["formats"]) = (json!(7), json!(formats));
    if let Some(Value::Object(settings)) = plan.pointer_mut("/settings/gateway") {
        settings.remove(RETIRED_SETTING);
    }
    // Until `activate 2`, a rotation drew a seed that no archive was given.
    for path in ["/secrets", "/rotation/next", "/rotation/previous"] {
        if let Some(Value::Object(secrets)) = plan.pointer_mut(path)
            && formats.is_old()
            && !secrets.contains_key("follow_activation")
        {
            secrets.remove("signing_seed");
        }
    }
}
