//! Nodes' reports, as Prometheus reads them.
//!
//! A metric's name gives its kind. `NAME_total` is a counter. `NAME_bucket:BOUND` is a bucket of the
//! histogram `NAME`, whose `NAME_sum` and `NAME_count` follow. Any other is a gauge.

use std::collections::BTreeMap;

use axum::{http::header::CONTENT_TYPE, response::IntoResponse};
use keelhaul_protocol::{NodeId, Report};

/// The `/metrics` page for these nodes.
pub fn prometheus_page(reports: impl IntoIterator<Item = (NodeId, Report)>) -> impl IntoResponse {
    let mut families = BTreeMap::<String, String>::new();
    for (id, report) in reports {
        let flags = [("ready", report.ready.into()), ("leader", report.leader.into())];
        let labels = format!("node=\"{id}\",role=\"{}\"", id.role);
        for (name, value) in report.with(flags).metrics {
            let histogram = name.strip_suffix("_sum").or(name.strip_suffix("_count"));
            let (family, kind, series) = match (name.split_once("_bucket:"), histogram) {
                (Some((family, bound)), _) => {
                    (family, "histogram", format!("{family}_bucket{{{labels},le=\"{bound}\"}}"))
                }
                (_, Some(family)) if families.contains_key(family) => {
                    (family, "histogram", format!("{name}{{{labels}}}"))
                }
                _ if name.ends_with("_total") => (name.as_str(), "counter", format!("{name}{{{labels}}}")),
                _ => (name.as_str(), "gauge", format!("{name}{{{labels}}}")),
            };
            let heading = || format!("# TYPE keelhaul_{family} {kind}\n");
            *families.entry(family.to_owned()).or_insert_with(heading) +=
                &format!("keelhaul_{series} {value}\n");
        }
    }
    ([(CONTENT_TYPE, "text/plain; version=0.0.4")], families.into_values().collect::<String>())
}
