//! Where the load's transactions come from.

use keelhaul_clearing::{AccountId, BrokerId, Transaction};
use keelhaul_workload::{Lane, Workload};

/// Transactions, each after its [position](keelhaul_workload::Traffic::position) in the schedule.
pub(crate) type Arrivals<'a> = Box<dyn Iterator<Item = (f64, Transaction)> + 'a>;

pub(crate) type Readers = Box<dyn Iterator<Item = (BrokerId, AccountId)> + Send>;

/// Statements are asked of the first so many accounts that a file names.
const FILE_READERS: usize = 100_000;

/// Set-up, and the traffic that is timed.
pub enum Source {
    /// Generated as it is sent.
    Workload(Workload),
    /// Read from a file.
    File {
        /// All before the first transaction that moves assets.
        setup: Vec<Transaction>,
        /// The rest.
        traffic: Vec<Transaction>,
        /// Whether to start the traffic over at its end, rather than stop.
        repeats: bool,
    },
}

impl Source {
    /// Splits a file's transactions into set-up and traffic.
    pub fn file(mut transactions: Vec<Transaction>, repeats: bool) -> anyhow::Result<Self> {
        let Some(setup_count) = transactions.iter().position(|each| !each.movements().is_empty()) else {
            anyhow::bail!(
                "the file has no transfer, sweep, trade, subscription, redemption or group to time"
            );
        };
        let setup = transactions.drain(..setup_count).collect();
        Ok(Self::File { setup, traffic: transactions, repeats })
    }

    pub(crate) fn lane(&self, lane: Lane, seed: u64) -> Arrivals<'_> {
        match self {
            Self::Workload(workload) => {
                let mut traffic = workload.lane(lane, seed);
                Box::new(std::iter::from_fn(move || traffic.next().map(|each| (traffic.position(), each))))
            }
            Self::File { traffic, repeats, .. } => {
                let places = (lane.index as usize..).step_by(lane.count as usize);
                let places = places.take_while(|&place| *repeats || place < traffic.len());
                Box::new(places.map(|place| (place as f64, traffic[place % traffic.len()].clone())))
            }
        }
    }

    /// When a transaction is due that would be due after `seconds` at a steady rate.
    pub(crate) fn with_bursts(&self, seconds: f64) -> f64 {
        match self {
            Self::Workload(workload) => workload.shape().with_bursts(seconds),
            Self::File { .. } => seconds,
        }
    }

    /// The highest number of a broker that submits anything.
    pub(crate) fn last_broker(&self) -> u16 {
        match self {
            Self::Workload(workload) => workload.shape().brokers,
            Self::File { traffic, .. } => traffic.iter().map(|each| each.by.0).max().unwrap_or(0),
        }
    }

    /// Accounts that the traffic deals in, each with a broker that may read it.
    pub(crate) fn readers(&self, seed: u64) -> Readers {
        match self {
            Self::Workload(workload) => Box::new(workload.readers(seed)),
            Self::File { traffic, .. } => {
                let accounts =
                    traffic.iter().flat_map(Transaction::movements).flat_map(|each| each.accounts());
                let readers: Vec<_> =
                    accounts.take(FILE_READERS).map(|account| (BrokerId::VENUE, account)).collect();
                Box::new(readers.into_iter().cycle())
            }
        }
    }

    /// A broker that may read the account, if its id tells.
    pub(crate) fn reader(&self, account: AccountId) -> Option<BrokerId> {
        match self {
            Self::Workload(workload) => workload.carrier(account),
            Self::File { .. } => Some(BrokerId::VENUE),
        }
    }
}

#[test]
fn a_files_traffic_begins_at_its_first_movement_and_is_dealt_to_the_lanes() {
    let workload = Workload::new(keelhaul_workload::Params::named("close", 100, 1));
    let traffic: Vec<_> = workload.traffic().take(5).collect();
    let second_lane = |repeats| {
        let source = Source::file(workload.setup().chain(traffic.clone()).collect(), repeats).unwrap();
        source.lane(Lane { index: 1, count: 2 }, 0).take(4).map(|(_, each)| each).collect::<Vec<_>>()
    };
    assert_eq!(second_lane(false), [1, 3].map(|place| traffic[place].clone()));
    assert_eq!(second_lane(true), [1, 3, 0, 2].map(|place| traffic[place].clone()));
    assert!(Source::file(workload.setup().collect(), false).is_err());
}
