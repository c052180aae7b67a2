//! Nodes' reports, as Prometheus scrapes them and as the status lists them.

use std::{collections::BTreeMap, fmt::Write};

use axum::{
    body::Bytes,
    http::{HeaderName, header::CONTENT_TYPE},
};
use keelhaul_clearing::BrokerId;
use keelhaul_protocol::{Metric, NodeId, Report, Value};

/// An answer that is cheap to clone.
pub type PrometheusPage = ([(HeaderName, &'static str); 1], Bytes);

/// Whether a metric may be shown to the holder of this broker's key, or of none. One that names a broker is that broker's
/// business, and the venue's.
pub(crate) fn is_shown_to(reader: Option<BrokerId>, metric: &Metric) -> bool {
    let mut named = metric.labels.iter().filter(|(name, _)| name == "broker");
    reader == Some(BrokerId::VENUE) || named.all(|(_, id)| reader.is_some_and(|it| it.0.to_string() == *id))
}

/// The `/metrics` page for these nodes, as the holder of this broker's key may see it, or of none.
pub fn prometheus_page(
    reports: impl IntoIterator<Item = (NodeId, Report)>,
    reader: Option<BrokerId>,
) -> PrometheusPage {
    let mut families = BTreeMap::new();
    for (id, report) in reports {
        let (is_ready, leader) = (report.is_ready(), report.leader);
        let report = report.gauge("ready", "Whether the node's /health answers 200.", is_ready);
        let node_labels = [format!("node=\"{id}\""), format!("role=\"{}\"", id.role)];
        let report = report.gauge("leader", "Whether the node leads its role.", leader);
        for metric in report.metrics.iter().filter(|metric| is_shown_to(reader, metric)) {
            let family = families.entry(metric.name.clone()).or_insert_with(|| heading(metric));
            for (name, value) in series(metric, &node_labels) {
                _ = writeln!(family, "keelhaul_{name} {value}");
            }
        }
    }
    ([(CONTENT_TYPE, "text/plain; version=0.0.4")], String::from_iter(families.into_values()).into())
}

fn heading(Metric { name, help, value, .. }: &Metric) -> String {
    let kind = match value {
        Value::Counter(_) => "counter",
        Value::Gauge(_) => "gauge",
        Value::Histogram(_) => "histogram",
    };
    format!("# HELP keelhaul_{name} {help}\n# TYPE keelhaul_{name} {kind}\n")
}

/// A metric's values. Each is named as in a Prometheus query: `refusals_total{code="x"}`.
pub(crate) fn series(metric: &Metric, first_labels: &[String]) -> Vec<(String, f64)> {
    let own_labels = metric.labels.iter().map(|(name, value)| format!("{name}={value:?}"));
    let labels: Vec<_> = first_labels.iter().cloned().chain(own_labels).collect();
    let name = |suffix: &str, labels: &[String]| match labels {
        [] => format!("{}{suffix}", metric.name),
        _ => format!("{}{suffix}{{{}}}", metric.name, labels.join(",")),
    };
    let histogram = match &metric.value {
        Value::Counter(value) | Value::Gauge(value) => return vec![(name("", &labels), *value)],
        Value::Histogram(histogram) => histogram,
    };
    let bounded = histogram.buckets().map(|(bound, count)| (bound.to_string(), count));
    let buckets = bounded.chain([("+Inf".to_owned(), histogram.count())]).map(|(bound, count)| {
        (name("_bucket", &[&labels[..], &[format!("le=\"{bound}\"")]].concat()), count as f64)
    });
    let totals = [("_sum", histogram.sum().as_secs_f64()), ("_count", histogram.count() as f64)];
    buckets.chain(totals.map(|(suffix, total)| (name(suffix, &labels), total))).collect()
}
