//! A venue from 0.4 strikes nothing until it has switched its formats. Until then, calls to the rules that it has not
//! vetted count at their worst, which is their *risk*.

use std::time::Duration;

use keelhaul_protocol::Time;

use super::rule_limits::RISK_MAX;

/// A request that makes such calls and takes over a tenth of [`RISK_MAX`] has all of them suspended here, for this long.
const SUSPENSION: Duration = Duration::from_secs(600);

#[derive(Default)]
pub(super) struct Unvetted {
    pub risk_in_flight: Duration,
    pub suspended_until: Time,
}

impl Unvetted {
    /// Whether a request with this risk must wait for anybody's result.
    pub fn must_wait(&self, risk: Duration, now: Time) -> bool {
        !risk.is_zero() && (now < self.suspended_until || self.risk_in_flight + risk > RISK_MAX)
    }

    pub fn finish(&mut self, risk: Duration, rule_time: Duration, now: Time) {
        self.risk_in_flight -= risk;
        if !risk.is_zero() && rule_time > RISK_MAX / 10 {
            self.suspended_until = now + SUSPENSION;
        }
    }
}
