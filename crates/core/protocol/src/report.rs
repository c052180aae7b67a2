//! A node's account of itself: its health and its metrics.
//!
//! Roles keep plain counters, and copy them into a [`Report`] when they are asked. Reports travel to the gateways,
//! which serve them to Prometheus and in the status. They are for people to read: no role steers by a metric.

use std::{borrow::Cow, time::Duration};

use keelhaul_clearing::FeatureLevel;
use serde::{Deserialize, Serialize};

/// A node's health and metrics at one moment.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Report {
    /// Why it cannot yet be relied on, in words for an operator. `None` means that it is healthy.
    pub not_ready: Option<String>,
    /// Whether it leads its role.
    pub leader: bool,
    /// The release of Keelhaul that it runs.
    pub version: Cow<'static, str>,
    /// The highest feature level that this release knows.
    pub feature_level_max: FeatureLevel,
    /// Its metrics. Several may have one name if their labels differ.
    pub metrics: Vec<Metric>,
}

/// One time series, with its current value.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Metric {
    /// Its name as Prometheus has it, without the prefix `keelhaul_`.
    pub name: Cow<'static, str>,
    /// One sentence on what it measures.
    pub help: Cow<'static, str>,
    /// The names and values of its labels.
    pub labels: Vec<(Cow<'static, str>, String)>,
    /// Its type and value, in base units: seconds and bytes.
    pub value: Value,
}

/// The types of metric that Prometheus knows.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Value {
    /// A total that only grows while the process lives.
    Counter(f64),
    /// A level that goes up and down.
    Gauge(f64),
    /// A distribution of durations.
    Histogram(Box<Histogram>),
}

/// A quantity that a counter or a gauge can hold. A duration is reported in seconds.
pub trait Quantity {
    /// The quantity in base units.
    fn in_base_units(self) -> f64;
}

macro_rules! quantities {
    ($($number:ty),*) => {$(
        impl Quantity for $number {
            fn in_base_units(self) -> f64 {
                self as f64
            }
        }
    )*};
}

quantities!(u16, u32, u64, usize, f64);

impl Quantity for bool {
    fn in_base_units(self) -> f64 {
        self.into()
    }
}

impl Quantity for Duration {
    fn in_base_units(self) -> f64 {
        self.as_secs_f64()
    }
}

/// What is known of a node that has not answered.
impl Default for Report {
    fn default() -> Self {
        Self {
            version: Cow::Borrowed(""),
            feature_level_max: FeatureLevel(0),
            ..Self::healthy().not_ready_if(true, "it has not reported")
        }
    }
}

impl Report {
    /// The report of a healthy node, with no metrics yet.
    pub fn healthy() -> Self {
        Self {
            not_ready: None,
            leader: false,
            version: env!("CARGO_PKG_VERSION").into(),
            feature_level_max: FeatureLevel::SUPPORTED,
            metrics: Vec::new(),
        }
    }

    /// Marks the node as not ready if `condition` holds. Of several reasons, the first is kept.
    #[must_use]
    pub fn not_ready_if(mut self, condition: bool, reason: impl ToString) -> Self {
        if condition && self.not_ready.is_none() {
            self.not_ready = Some(reason.to_string());
        }
        self
    }

    /// Says whether the node leads its role.
    #[must_use]
    pub fn leading(self, leader: bool) -> Self {
        Self { leader, ..self }
    }

    /// Whether the node is healthy.
    pub fn is_ready(&self) -> bool {
        self.not_ready.is_none()
    }

    /// Adds a counter, whose name ends in `_total`.
    #[must_use]
    pub fn counter(self, name: &'static str, help: &'static str, total: impl Quantity) -> Self {
        self.add(name, help, Value::Counter(total.in_base_units()))
    }

    /// Adds a gauge.
    #[must_use]
    pub fn gauge(self, name: &'static str, help: &'static str, level: impl Quantity) -> Self {
        self.add(name, help, Value::Gauge(level.in_base_units()))
    }

    /// Adds a histogram, whose name ends in `_seconds`.
    #[must_use]
    pub fn histogram(self, name: &'static str, help: &'static str, histogram: &Histogram) -> Self {
        self.add(name, help, Value::Histogram(Box::new(histogram.clone())))
    }

    /// Puts a label on the metric that was added last.
    #[must_use]
    pub fn label(mut self, name: &'static str, value: impl ToString) -> Self {
        let metric = self.metrics.last_mut().expect("a label follows its metric");
        metric.labels.push((name.into(), value.to_string()));
        self
    }

    fn add(mut self, name: &'static str, help: &'static str, value: Value) -> Self {
        let is_counter = matches!(value, Value::Counter(_));
        debug_assert_eq!(
            name.ends_with("_total"),
            is_counter,
            "only a counter's name ends in _total: {name}"
        );
        self.metrics.push(Metric { name: name.into(), help: help.into(), labels: Vec::new(), value });
        self
    }

    /// For tests: a counter or gauge as a whole number, summed over its labels.
    ///
    /// # Panics
    /// If the node has no such metric, so that a mistyped name cannot pass for 0.
    pub fn metric(&self, name: &str) -> u64 {
        self.fractional_metric(name) as u64
    }

    /// As [`Self::metric`], for seconds and ratios. Of a histogram it gives the number of observations.
    pub fn fractional_metric(&self, name: &str) -> f64 {
        self.find_metric(name).unwrap_or_else(|| panic!("there is no metric {name}"))
    }

    /// The same, if the node has such a metric.
    pub fn find_metric(&self, name: &str) -> Option<f64> {
        let values =
            self.metrics.iter().filter(|metric| metric.name == name).map(|metric| match &metric.value {
                Value::Counter(value) | Value::Gauge(value) => *value,
                Value::Histogram(histogram) => histogram.count() as f64,
            });
        values.reduce(|sum, value| sum + value)
    }
}

/// Each bound is about half as much again as the one before, and the last is the deadline of a request.
const BOUNDS_US: [u64; 28] = [
    100, 200, 300, 500, 700, 1_000, 1_500, 2_000, 3_000, 5_000, 7_000, 10_000, 15_000, 20_000, 30_000,
    50_000, 70_000, 100_000, 150_000, 200_000, 300_000, 500_000, 700_000, 1_000_000, 1_500_000, 2_000_000,
    3_000_000, 5_000_000,
];

/// A distribution of durations, from a tenth of a millisecond to five seconds.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Histogram {
    /// The last one counts what is beyond every bound.
    counts: [u64; BOUNDS_US.len() + 1],
    sum_us: u64,
}

impl Histogram {
    /// Counts `times` observations of one duration.
    pub fn observe(&mut self, times: u64, duration: Duration) {
        let duration_us = duration.as_micros() as u64;
        self.counts[BOUNDS_US.partition_point(|&bound_us| bound_us < duration_us)] += times;
        self.sum_us += times * duration_us;
    }

    /// Each finite bound in seconds, with the number of observations up to and including it.
    pub fn buckets(&self) -> impl Iterator<Item = (f64, u64)> {
        BOUNDS_US.iter().zip(self.counts).scan(0, |total, (&bound_us, count)| {
            *total += count;
            Some((bound_us as f64 / 1e6, *total))
        })
    }

    /// The number of observations.
    pub fn count(&self) -> u64 {
        self.counts.iter().sum()
    }

    /// Their sum.
    pub fn sum(&self) -> Duration {
        Duration::from_micros(self.sum_us)
    }
}

#[test]
fn a_bucket_counts_every_duration_up_to_and_including_its_bound() {
    let mut histogram = Histogram::default();
    histogram.observe(3, Duration::from_millis(1));
    histogram.observe(2, Duration::from_micros(1_001));
    histogram.observe(1, Duration::from_secs(6));
    let bucket = |wanted| histogram.buckets().find(|&(bound, _)| bound == wanted).unwrap().1;
    assert_eq!([0.0007, 0.001, 0.0015, 5.0].map(bucket), [0, 3, 5, 5]);
    assert_eq!((histogram.count(), histogram.sum()), (6, Duration::from_micros(6_005_002)));
}
