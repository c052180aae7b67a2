//! Looks for the highest rate that a cluster keeps up with.
//!
//! Short *probes* double the rate until one fails, and then halve the gap. A queue that grows slowly can pass
//! a probe, so the answer is always a rate that also passed a trial of the full length.

const FIRST_RATE: u32 = 16_000;
/// A cluster that cannot do this much is not working.
const RATE_MIN: u32 = 50;
const PROBE_SECONDS: u32 = 3;
/// The search ends when the gap is under one part in this many.
const PRECISION: u32 = 20;

/// `passes(rate, seconds)` runs a trial. If there is an answer, it is the rate of the last trial.
pub fn highest_rate<E>(
    seconds: u32,
    mut passes: impl FnMut(u32, u32) -> Result<bool, E>,
) -> Result<Option<u32>, E> {
    let (mut passed, mut failed, mut rate) = (0, None, FIRST_RATE);
    while rate >= RATE_MIN && rate - passed > passed / (2 * PRECISION) {
        if passes(rate, seconds.min(PROBE_SECONDS))? {
            passed = rate;
        } else {
            failed = Some(rate);
        }
        rate = failed.map_or(rate.saturating_mul(2), |failed| failed.midpoint(passed));
    }
    // Each retreat is longer than the last, so a cluster that is only good for bursts is soon found out.
    for retreat in 1.. {
        if passed < RATE_MIN {
            break;
        }
        if passes(passed, seconds)? {
            return Ok(Some(passed));
        }
        passed -= passed / PRECISION * retreat.min(PRECISION / 2);
    }
    Ok(None)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn search(burst_rate: u32, steady_rate: u32) -> Option<u32> {
        let passes = |rate, seconds| Ok::<_, ()>(rate <= if seconds < 60 { burst_rate } else { steady_rate });
        highest_rate(60, passes).unwrap()
    }

    #[test]
    fn it_comes_within_five_percent_from_below() {
        for capacity in [70, 999, 16_000, 83_000, 1_234_567] {
            let found = search(capacity, capacity).unwrap();
            assert!(found <= capacity && found >= capacity / 100 * 95, "{found} of {capacity}");
        }
    }

    #[test]
    fn a_rate_that_only_lasts_a_probe_is_not_the_answer() {
        assert!((70_000..=80_000).contains(&search(100_000, 80_000).unwrap()));
    }

    #[test]
    fn a_cluster_that_never_keeps_up_has_no_rate() {
        assert_eq!([search(0, 0), search(100_000, 0)], [None, None]);
    }
}
