//! Each broker's share of the two resources that fill up slowly: the settlement backlog and the state.
//!
//! A gateway counts only what comes through it, and believes no other. So a broker has a share at each gateway, and a
//! stolen gateway can get nobody refused at the others.

use std::time::Duration;

use keelhaul_clearing::{BrokerId, Seq};
use keelhaul_protocol::{
    api::{Code, Failure, Share},
    archive::Limits,
};

use super::meter::Meter;
use crate::settings::Settings;

/// Nobody is refused for its part of the backlog until this fraction of the budget is used.
const BACKLOG_FRACTION_UNSHARED: f64 = 0.8;
/// A broker that holds less of the backlog than this is refused only when it is full, like everybody.
const BACKLOG_FRACTION_SMALL: f64 = 1.0 / 16.0;
/// Each transaction earns its broker this much new state, which is several times what trading adds.
const ENTRIES_PER_TRANSACTION: f64 = 0.5;
const NEW_ENTRIES_HALF_LIFE: Duration = Duration::from_secs(3_600);
/// A request that gets no numbers still takes room on the disks, so each so many bytes of it count as an entry.
const UNSEQUENCED_BYTES_PER_ENTRY: f64 = 256.0;

/// How far settlement and the other background work lag.
#[derive(Clone, Copy)]
pub(crate) struct Backlog {
    pub bytes: u64,
    pub published: Seq,
    pub executed: Seq,
    pub limits: Option<Limits>,
}

pub(super) struct Shares {
    backlog_budget_bytes: f64,
    new_entries_max: f64,
    backlog_bytes: f64,
    published: Seq,
    /// The bytes of each broker's transactions that wait to be published.
    pub backlog: Meter,
    /// The balances and authorities that it has added, beyond what its transactions have earned.
    pub new_entries: Meter,
}

impl Shares {
    pub fn new(settings: &Settings) -> Self {
        Self {
            backlog_budget_bytes: settings.backlog_budget_bytes as f64,
            new_entries_max: settings.broker_new_entries_max as f64,
            backlog_bytes: 0.0,
            published: Seq(0),
            backlog: Meter::default(),
            new_entries: Meter::default(),
        }
    }

    /// Lets the holdings shrink, with time and as the backlog is published. Each part of it is taken to shrink alike.
    pub fn review(&mut self, elapsed: Duration, backlog: Backlog) {
        let (before, published) = (self.published.0, backlog.published.max(self.published).0);
        let executed = backlog.executed.0.max(published);
        let unpublished =
            if published > before { (executed - published) as f64 / (executed - before) as f64 } else { 1.0 };
        self.backlog.fade(unpublished);
        self.new_entries.fade(0.5_f64.powf(elapsed.div_duration_f64(NEW_ENTRIES_HALF_LIFE)));
        (self.published, self.backlog_bytes) = (Seq(published), backlog.bytes as f64);
    }

    /// Counts what was just sequenced, of which the archives will tell only later.
    pub fn add_sequenced(&mut self, broker: BrokerId, transactions: usize, bytes: usize, new_entries: i32) {
        self.backlog_bytes += bytes as f64;
        self.backlog.add(broker, bytes as f64);
        self.new_entries.add(broker, f64::from(new_entries) - ENTRIES_PER_TRANSACTION * transactions as f64);
    }

    pub fn add_unsequenced(&mut self, broker: BrokerId, bytes: usize) {
        self.new_entries.add(broker, bytes as f64 / UNSEQUENCED_BYTES_PER_ENTRY);
    }

    /// Refuses a broker that is over a share. The venue has none.
    pub fn check(&self, broker: BrokerId) -> Result<(), Failure> {
        if broker == BrokerId::VENUE {
            return Ok(());
        }
        let (own_bytes, new_entries) = (self.backlog.get(broker), self.new_entries.get(broker));
        let is_short = self.backlog_bytes > self.backlog_budget_bytes * BACKLOG_FRACTION_UNSHARED;
        let is_large = own_bytes > self.backlog_bytes * BACKLOG_FRACTION_SMALL;
        if is_short && is_large && own_bytes > self.backlog_budget_bytes - self.backlog_bytes {
            let message = format!(
                "this broker is over its share of the ledger: {:.0} bytes of its transactions wait to be published, \
                 which is more than is left of the backlog's budget",
                own_bytes
            );
            return Err(Code::SettlementBacklog.because(message).over_share(Share::Ledger, None));
        }
        if new_entries > self.new_entries_max {
            let message = format!(
                "this broker is over its share of new state: it has lately added {:.0} balances and authorities more \
                 than its transactions earned, or as much in requests that were out of order or duplicates",
                new_entries
            );
            let half_lives = (new_entries / self.new_entries_max.max(1.0)).log2().max(0.0);
            let wait = NEW_ENTRIES_HALF_LIFE.mul_f64(half_lives);
            return Err(Code::Overloaded.because(message).over_share(Share::State, Some(wait)));
        }
        Ok(())
    }
}
