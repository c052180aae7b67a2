//! How large each broker's window is: its own part, and what is lent to it while that harms nobody.

use std::time::Duration;

use keelhaul_clearing::BrokerId;
use keelhaul_protocol::Time;

use super::{
    overload::Overload,
    usage::{FRACTION_OF_OTHERS, Shares, UsageRecord},
    window::{Window, Work},
};
use crate::settings::Settings;

/// The venue's window holds this many times a broker's expected time, as it submits the trades between brokers.
/// Just after a failover its rules seem far slower than they are, and it must not be held back for that.
const VENUE_WINDOWS: u32 = 100;
/// However slow the cluster is, a window holds this many transactions: 50 ms of a broker that sends half the peak.
pub(super) const WINDOW_TRANSACTIONS_MIN: f64 = 2_048.0;
/// If so many brokers wait for their windows at once, the whole market is opening or is overloaded. Holding each
/// back would protect nobody, and would hide the queue from `overload`, so for a while the windows are widened.
const CROWD_MIN: usize = 10;
const CROWD_MEMORY: Duration = Duration::from_millis(500);

pub(super) struct Lending {
    /// A broker's window at all gateways together, before anything is lent.
    pub window_time: Duration,
    window_cost: u64,
    gateways: usize,
    /// What is in the windows of the brokers that are neither heavy nor the venue.
    pub ordinary: Work,
    /// While windows have lately held back a crowd of brokers: when that is forgotten.
    crowded_until: Option<Time>,
}

impl Lending {
    pub fn new(settings: &Settings, gateways: usize) -> Self {
        Self {
            window_time: Duration::from_millis(settings.broker_window_ms),
            window_cost: settings.broker_cost_max,
            gateways: gateways.max(1),
            ordinary: Work::default(),
            crowded_until: None,
        }
    }

    /// Notes how many brokers are waiting for their windows, and says whether that has just widened them all.
    pub fn on_queueing(&mut self, brokers: usize, now: Time) -> bool {
        brokers >= CROWD_MIN && self.crowded_until.replace(now + CROWD_MEMORY).is_none()
    }

    pub fn advance(&mut self, now: Time) {
        self.crowded_until.take_if(|until| now >= *until);
    }

    /// The time that a broker's rules in flight may take. It gets here the part of its window that matches the part
    /// of its traffic which comes through here.
    pub fn own_time(&self, id: BrokerId, usage: &UsageRecord, shares: &Shares) -> Duration {
        match id {
            BrokerId::VENUE => VENUE_WINDOWS * self.window_time,
            _ => self.window_time.mul_f64(usage.portion(self.gateways) * shares.part_of_window(usage)),
        }
    }

    pub fn window_size(
        &self,
        id: BrokerId,
        window: &Window,
        usage: &UsageRecord,
        shares: &Shares,
        overload: &Overload,
    ) -> Work {
        let is_venue = id == BrokerId::VENUE;
        // The venue's bulk work, such as its set-up, delays nobody while no broker is sending.
        if is_venue && overload.in_flight == window.in_flight.transactions && !shares.has_company(usage) {
            return Work::UNLIMITED;
        }
        let (portion, part) = (usage.portion(self.gateways), shares.part_of_window(usage));
        let own_count =
            (overload.in_flight_at(2 * self.window_time) * part).max(WINDOW_TRANSACTIONS_MIN * portion);
        let own_cost = window.earned_cost().min(self.window_cost as f64 * portion);
        // When everybody has much in flight, a small part of that cannot be what keeps the others waiting.
        let fraction = if usage.has_overrun() { 0.0 } else { FRACTION_OF_OTHERS * part };
        let lent_cost = (self.ordinary.worst_cost as f64 * fraction) as u64;
        // Time is not lent always, as a broker could then feed on the queue that it causes itself.
        let lent_time =
            if self.crowded_until.is_some() { window.expected(lent_cost) } else { Duration::ZERO };
        Work {
            expected: self.own_time(id, usage, shares) + lent_time,
            worst_cost: if is_venue { u64::MAX } else { own_cost as u64 + lent_cost },
            transactions: (own_count + self.ordinary.transactions as f64 * FRACTION_OF_OTHERS) as u64,
        }
    }
}
