//! A histogram of waits.

use std::time::Duration;

/// Each is about half as much again as the one before, and the last is beyond a gateway's patience.
const BOUNDS_US: [u64; 24] = [
    700, 1_000, 1_500, 2_000, 3_000, 5_000, 7_000, 10_000, 15_000, 20_000, 30_000, 50_000, 70_000, 100_000,
    150_000, 200_000, 300_000, 500_000, 700_000, 1_000_000, 1_500_000, 2_000_000, 3_000_000, 5_000_000,
];

#[derive(Default)]
pub(crate) struct Waits {
    /// The last counts what is beyond every bound.
    counts: [u64; BOUNDS_US.len() + 1],
    sum_us: u64,
}

impl Waits {
    pub fn count(&mut self, times: u64, wait: Duration) {
        let wait_us = wait.as_micros() as u64;
        self.counts[BOUNDS_US.partition_point(|&bound_us| bound_us < wait_us)] += times;
        self.sum_us += times * wait_us;
    }

    /// A histogram as Prometheus has them: `NAME_bucket:BOUND` counts the waits up to that bound.
    pub fn metrics(&self, name: &str) -> Vec<(String, u64)> {
        let bounds = BOUNDS_US.iter().map(u64::to_string).chain(["+Inf".to_owned()]);
        let mut total = 0;
        let bucket = |(bound, count)| {
            total += count;
            (format!("{name}_bucket:{bound}"), total)
        };
        let mut metrics: Vec<_> = bounds.zip(self.counts).map(bucket).collect();
        metrics.extend([(format!("{name}_sum"), self.sum_us), (format!("{name}_count"), total)]);
        metrics
    }
}

#[test]
fn a_bucket_counts_every_wait_up_to_and_including_its_bound() {
    let mut waits = Waits::default();
    waits.count(3, Duration::from_millis(1));
    waits.count(2, Duration::from_micros(1_001));
    waits.count(1, Duration::from_secs(6));
    let report = keelhaul_protocol::Report { metrics: waits.metrics("wait_us"), ..Default::default() };
    let bucket = |bound| report.metric(&format!("wait_us_bucket:{bound}"));
    assert_eq!(["700", "1000", "1500", "5000000", "+Inf"].map(bucket), [0, 3, 5, 5, 6]);
    assert_eq!((report.metric("wait_us_count"), report.metric("wait_us_sum")), (6, 6_005_002));
}
