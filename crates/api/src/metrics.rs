//! Nodes' reports, as Prometheus reads them.

use std::collections::BTreeMap;

use axum::{http::header::CONTENT_TYPE, response::IntoResponse};
use keelhaul_protocol::{NodeId, Report};

/// The `/metrics` page for these nodes.
pub fn prometheus_page(reports: impl IntoIterator<Item = (NodeId, Report)>) -> impl IntoResponse {
    let mut families = BTreeMap::<String, String>::new();
    for (id, report) in reports {
        let flags = [("ready", report.ready.into()), ("leader", report.leader.into())];
        for (name, value) in report.with(flags).metrics {
            let line = format!("keelhaul_{name}{{node=\"{id}\",role=\"{}\"}} {value}\n", id.role);
            families.entry(name).or_default().push_str(&line);
        }
    }
    let family = |(name, lines): (String, String)| {
        let kind = if name.ends_with("_total") { "counter" } else { "gauge" };
        format!("# TYPE keelhaul_{name} {kind}\n{lines}")
    };
    ([(CONTENT_TYPE, "text/plain; version=0.0.4")], families.into_iter().map(family).collect::<String>())
}
