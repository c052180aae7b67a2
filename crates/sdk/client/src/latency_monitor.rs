//! Finding the gateways that answer, but much later than the others.
//!
//! A gateway on a crowded machine, behind a slow link or in a distant site is never silent, yet it sets the wait of the
//! slowest 1% for everybody. Late results prove nothing, as under overload all are late. Pings wait for no execution,
//! so what is compared is the round trip to a gateway plus that gateway's own to the log. One that *lags* behind the
//! median is *avoided* for a while.
//!
//! Near the highest rate, pings queue at every gateway, and leaving one for its lag or its silence would only crowd the
//! others and send all that is in flight twice. So both judgements grow more lenient with the pings' *queueing*, which
//! is their round trip less the session's shortest.

use std::time::{Duration, Instant};

/// The mean is of about this many pings, which is a second's worth.
const SAMPLES: u32 = 96;
/// No gateway is judged on fewer pings than this. Until it has [`SAMPLES`], the margin is wider in proportion.
const SAMPLES_MIN: u32 = 6;
/// A round trip counts as this much at most, so that one hiccup moves nobody.
const SAMPLE_MAX: Duration = Duration::from_millis(20);
/// A gateway lags if it takes a quarter longer than the median one, and this much more.
const MARGIN: Duration = Duration::from_millis(1);
/// Queueing up to this is the everyday jitter. Beyond it, the median gateway's widens the margin by four times as much.
const QUEUEING_USUAL: Duration = Duration::from_micros(1_500);
/// A silence means nothing until it is three times the longest recent queueing, which counts as this much at most.
const QUEUEING_PEAK_MAX: Duration = Duration::from_millis(60);
/// That peak decays by one part in so many with each ping, and so by half in under half a second.
const QUEUEING_PEAK_FADE: u32 = 64;
/// Moving sends all that is in flight again, so it must be rare, even if the lag goes with the load.
const AVOIDANCE_PERIOD: Duration = Duration::from_secs(10);

/// The round trips of one session's pings.
pub struct LatencyMonitor {
    opened_at: Instant,
    mean: Duration,
    samples: u32,
    shortest: Duration,
    pub queueing_last: Duration,
    queueing_mean: Duration,
    queueing_peak: Duration,
    avoided_until: Option<Instant>,
}

impl LatencyMonitor {
    pub fn new(opened_at: Instant) -> Self {
        Self {
            opened_at,
            mean: Duration::ZERO,
            samples: 0,
            shortest: Duration::MAX,
            queueing_last: Duration::ZERO,
            queueing_mean: Duration::ZERO,
            queueing_peak: Duration::ZERO,
            avoided_until: None,
        }
    }

    /// A ping is named by the session's age in microseconds, so its answer says when it was sent.
    pub fn ping_id(&self, now: Instant) -> u64 {
        (now - self.opened_at).as_micros() as u64
    }

    pub fn hear_answer(&mut self, ping_id: u64, log_round_trip: Duration, now: Instant) {
        let round_trip = Duration::from_micros(self.ping_id(now).saturating_sub(ping_id));
        self.samples = SAMPLES.min(self.samples + 1);
        let sample = round_trip.min(SAMPLE_MAX) + log_round_trip;
        self.mean = (self.mean * (self.samples - 1) + sample) / self.samples;

        self.shortest = self.shortest.min(round_trip);
        let queueing = round_trip - self.shortest;
        self.queueing_last = queueing;
        self.queueing_mean =
            (self.queueing_mean * (self.samples - 1) + queueing.min(SAMPLE_MAX)) / self.samples;
        self.queueing_peak -= self.queueing_peak / QUEUEING_PEAK_FADE;
        self.queueing_peak = self.queueing_peak.max(queueing.min(QUEUEING_PEAK_MAX));
    }

    /// The longest silence that the gateway's being busy would explain.
    pub fn busy_silence(&self) -> Duration {
        3 * self.queueing_peak
    }

    pub fn is_avoided(&self, now: Instant) -> bool {
        self.avoided_until.is_some_and(|until| now < until)
    }
}

/// Avoids the gateways that lag, but never more than half of them.
pub fn review<'a>(gateways: impl Iterator<Item = &'a mut LatencyMonitor>, now: Instant) {
    let mut known: Vec<_> = gateways.filter(|latency| latency.samples >= SAMPLES_MIN).collect();
    known.sort_by_key(|latency| latency.mean);
    let Some(median) = known.get(known.len().saturating_sub(1) / 2) else { return };
    let tolerated = median.mean * 5 / 4 + 4 * median.queueing_mean.saturating_sub(QUEUEING_USUAL);
    let mut room =
        (known.len() / 2).saturating_sub(known.iter().filter(|latency| latency.is_avoided(now)).count());
    for latency in known
        .into_iter()
        .rev()
        .filter(|latency| latency.mean > tolerated + MARGIN * SAMPLES / latency.samples)
    {
        if !latency.is_avoided(now) {
            let Some(left) = room.checked_sub(1) else { continue };
            room = left;
        }
        latency.avoided_until = Some(now + AVOIDANCE_PERIOD);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PERIOD: Duration = Duration::from_millis(15);

    /// Four gateways, and the time.
    struct Gateways([LatencyMonitor; 4], Instant);

    impl Gateways {
        fn new() -> Self {
            let now = Instant::now();
            Self([now; 4].map(LatencyMonitor::new), now)
        }

        /// Pings each so many times, and says which are avoided then.
        fn ping(&mut self, times: u32, round_trips_ms: [u64; 4]) -> [bool; 4] {
            let Self(monitors, now) = self;
            for _ in 0..times {
                for (latency, round_trip_ms) in monitors.iter_mut().zip(round_trips_ms) {
                    latency.hear_answer(
                        latency.ping_id(*now),
                        Duration::ZERO,
                        *now + Duration::from_millis(round_trip_ms),
                    );
                }
                *now += PERIOD;
                review(monitors.iter_mut(), *now);
            }
            monitors.each_ref().map(|latency| latency.is_avoided(*now))
        }
    }

    #[test]
    fn one_that_lags_is_avoided_until_long_after_it_has_stopped() {
        let mut gateways = Gateways::new();
        assert_eq!(gateways.ping(SAMPLES, [3, 8, 3, 4]), [false, true, false, false]);
        assert_eq!(gateways.ping(500, [3; 4]), [false, true, false, false]);
        assert_eq!(gateways.ping(500, [3; 4]), [false; 4]);
    }

    #[test]
    fn neither_a_hiccup_nor_a_common_delay_nor_one_quick_gateway_moves_anybody() {
        let mut gateways = Gateways::new();
        gateways.ping(SAMPLES, [3; 4]);
        assert_eq!(gateways.ping(6, [3, 120, 3, 3]), [false; 4]);
        assert_eq!(gateways.ping(500, [15; 4]), [false; 4]);
        assert_eq!(gateways.ping(500, [1, 15, 15, 15]), [false; 4]);
    }

    #[test]
    fn while_pings_queue_at_every_gateway_none_is_avoided() {
        let mut gateways = Gateways::new();
        gateways.ping(SAMPLES, [3; 4]);
        assert_eq!(gateways.ping(500, [10, 10, 16, 18]), [false; 4]);
    }

    #[test]
    fn a_gateway_is_avoided_at_once_while_another_is_much_nearer_to_the_log() {
        let avoided = |to_log_ms: &[u64]| {
            let now = Instant::now();
            let mut monitors: Vec<LatencyMonitor> =
                to_log_ms.iter().map(|_| LatencyMonitor::new(now)).collect();
            for (latency, &ms) in monitors.iter_mut().zip(to_log_ms) {
                (0..SAMPLES_MIN)
                    .for_each(|_| latency.hear_answer(0, Duration::from_millis(ms), now + PERIOD / 10));
            }
            review(monitors.iter_mut(), now);
            monitors.iter().map(|latency| latency.is_avoided(now)).collect::<Vec<_>>()
        };
        assert_eq!(avoided(&[102, 2]), [true, false]);
        assert_eq!(avoided(&[2, 2]), [false, false]);
        assert_eq!(avoided(&[102, 102]), [false, false]);
        assert_eq!(avoided(&[102]), [false]);
    }

    #[test]
    fn a_lag_that_follows_the_load_never_avoids_more_than_half() {
        let mut gateways = Gateways::new();
        assert_eq!(gateways.ping(SAMPLES, [15, 15, 3, 3]), [true, true, false, false]);
        assert_eq!(gateways.ping(300, [3, 3, 15, 15]), [true, true, false, false]);
    }
}
