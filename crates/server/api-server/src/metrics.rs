//! Nodes' reports, as Prometheus scrapes them and as the status lists them.

use std::collections::BTreeMap;

use axum::{
    body::Bytes,
    http::{HeaderName, header::CONTENT_TYPE},
};
use keelhaul_protocol::{Metric, NodeId, Report, Value};
use prometheus::{TEXT_FORMAT, TextEncoder, proto};

/// An answer that is cheap to clone.
pub type PrometheusPage = ([(HeaderName, &'static str); 1], Bytes);

/// The `/metrics` page for these nodes.
pub fn prometheus_page(reports: impl IntoIterator<Item = (NodeId, Report)>) -> PrometheusPage {
    let mut families = BTreeMap::new();
    for (id, report) in reports {
        let (is_ready, leader) = (report.is_ready(), report.leader);
        let report = report.gauge("ready", "Whether the node's /health answers 200.", is_ready).gauge(
            "leader",
            "Whether the node leads its role.",
            leader,
        );
        for metric in &report.metrics {
            let family = families.entry(metric.name.clone()).or_insert_with(|| family(metric));
            family.mut_metric().push(series(id, metric));
        }
    }
    let families: Vec<_> = families.into_values().collect();
    let page = TextEncoder::new().encode_to_string(&families).expect("every family has a name and a series");
    ([(CONTENT_TYPE, TEXT_FORMAT)], page.into())
}

fn family(metric: &Metric) -> proto::MetricFamily {
    let mut family = proto::MetricFamily::default();
    family.set_name(format!("keelhaul_{}", metric.name));
    family.set_help(metric.help.to_string());
    family.set_field_type(match metric.value {
        Value::Counter(_) => proto::MetricType::COUNTER,
        Value::Gauge(_) => proto::MetricType::GAUGE,
        Value::Histogram(_) => proto::MetricType::HISTOGRAM,
    });
    family
}

fn series(id: NodeId, metric: &Metric) -> proto::Metric {
    let own_labels = metric.labels.iter().map(|(name, value)| (name.as_ref(), value.clone()));
    let labels = [("node", id.to_string()), ("role", id.role.to_string())].into_iter().chain(own_labels);
    let mut series = proto::Metric::from_label(labels.map(label).collect());
    match &metric.value {
        Value::Counter(total) => {
            let mut counter = proto::Counter::default();
            counter.set_value(*total);
            series.set_counter(counter);
        }
        Value::Gauge(level) => {
            let mut gauge = proto::Gauge::default();
            gauge.set_value(*level);
            series.set_gauge(gauge);
        }
        Value::Histogram(observed) => {
            let mut histogram = proto::Histogram::default();
            histogram.set_sample_count(observed.count());
            histogram.set_sample_sum(observed.sum().as_secs_f64());
            histogram.set_bucket(observed.buckets().map(bucket).collect());
            series.set_histogram(histogram);
        }
    }
    series
}

fn label((name, value): (&str, String)) -> proto::LabelPair {
    let mut label = proto::LabelPair::default();
    label.set_name(name.to_owned());
    label.set_value(value);
    label
}

fn bucket((bound, count): (f64, u64)) -> proto::Bucket {
    let mut bucket = proto::Bucket::default();
    bucket.set_upper_bound(bound);
    bucket.set_cumulative_count(count);
    bucket
}

/// A node's metrics for the status. Each series is named as in a Prometheus query: `refusals_total{code="x"}`.
pub(crate) fn by_series_name(report: &Report) -> Vec<(String, f64)> {
    let mut values = Vec::with_capacity(report.metrics.len());
    for metric in &report.metrics {
        let labels = metric.labels.iter().map(|(name, value)| format!("{name}=\"{value}\""));
        let name = |suffix: &str, bound: Option<f64>| {
            let labels: Vec<_> = labels.clone().chain(bound.map(|bound| format!("le=\"{bound}\""))).collect();
            let braces = if labels.is_empty() { String::new() } else { format!("{{{}}}", labels.join(",")) };
            format!("{}{suffix}{braces}", metric.name)
        };
        match &metric.value {
            Value::Counter(value) | Value::Gauge(value) => values.push((name("", None), *value)),
            Value::Histogram(histogram) => {
                let buckets = histogram.buckets();
                values.extend(buckets.map(|(bound, count)| (name("_bucket", Some(bound)), count as f64)));
                values.push((name("_count", None), histogram.count() as f64));
                values.push((name("_sum", None), histogram.sum().as_secs_f64()));
            }
        }
    }
    values
}
