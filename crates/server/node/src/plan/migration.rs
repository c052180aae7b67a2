//! Reading the plans that 0.4 and 0.5 wrote.

use keelhaul_protocol::Formats;
use serde_json::{Value, json};

use super::FORMAT;
use crate::config::RETIRED_SETTING;

/// Rewrites such a plan in this release's format, and leaves any other as it is.
pub fn bring_up_to_date(plan: &mut Value) {
    let formats = match plan["format"].as_u64() {
        Some(4 | 6) => Formats::V0_4,
        Some(5) => Formats::V0_5,
        _ => return,
    };
    (plan["format"], plan["formats"]) = (json!(FORMAT), json!(formats));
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
