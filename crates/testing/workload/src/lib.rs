//! Seeded traffic, for measurements and for tests. docs/internals/workloads.md describes it.
//!
//! A [`Workload`] is a venue's *set-up*, which funds it, and endless *traffic*. The traffic can be split into
//! *lanes* that are generated apart, on any number of threads or machines, and still agree on every price.
//!
//! ```
//! use keelhaul_workload::{Params, Workload};
//!
//! let workload = Workload::new(Params::named("close", 10_000, 7));
//! let transactions: Vec<_> = workload.setup().chain(workload.traffic().take(1000)).collect();
//! ```

mod arrivals;
pub mod conflict;
mod market;
mod market_rules;
mod national;
mod params;
mod rules;
mod setup;
mod shape;
mod shuffle;
mod traffic;
mod zipf;

use std::sync::Arc;

use keelhaul_clearing::{AccountId, BrokerId, Transaction};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use market::Market;
pub use national::{DepositoryFlags, NationalFlags, Phase};
pub use params::{BadParams, Name, Params};
pub use shape::{Shape, ShapeFlags};
pub use traffic::{Lane, Traffic};

/// A venue and its traffic. Clones share their tables.
#[derive(Clone)]
pub struct Workload(Arc<Market>);

impl Workload {
    /// Draws the venue: its assets, and who is issued which.
    ///
    /// # Panics
    /// If [`Params::check`] fails.
    pub fn new(params: Params) -> Self {
        params.check().expect("the workload's parameters make sense");
        Self(Arc::new(Market::new(params)))
    }

    /// The transactions that open, list and fund everything. All succeed on an empty venue.
    pub fn setup(&self) -> impl Iterator<Item = Transaction> + use<> {
        let has_rules = !matches!(self.0.params.name, Name::Plain | Name::Chain);
        let rule = has_rules.then(|| setup::rule(&self.0));
        self.funding().chain(rule.into_iter().flatten())
    }

    /// The set-up without its rule. It depends on the brokers' sizes, and `flat` has its own.
    pub fn funding(&self) -> Box<dyn Iterator<Item = Transaction> + Send> {
        match self.0.register {
            Some(_) => Box::new(national::funding(self.0.clone())),
            None => Box::new(setup::funding(&self.0).into_iter()),
        }
    }

    /// Gives a funded venue this workload's rule and first marks, whatever ran on it before.
    pub fn reset(&self) -> Vec<Transaction> {
        [setup::rule(&self.0), setup::first_marks(&self.0)].concat()
    }

    /// All the traffic, without end.
    pub fn traffic(&self) -> Traffic {
        self.lane(Lane::WHOLE, self.0.params.seed)
    }

    /// One lane of the traffic that `seed` gives. The set-up does not depend on that seed.
    pub fn lane(&self, lane: Lane, seed: u64) -> Traffic {
        Traffic::new(self.0.clone(), lane, seed)
    }

    /// How the market departs from `close`.
    pub fn shape(&self) -> &Shape {
        &self.0.shape
    }

    /// The broker that carries one of the accounts from 1 on, unless their ids are scattered.
    pub fn carrier(&self, account: AccountId) -> Option<BrokerId> {
        self.0.register.is_none().then(|| self.0.carrier(account))
    }

    /// Clients to read, each with its broker, drawn as often as they trade.
    pub fn readers(&self, seed: u64) -> impl Iterator<Item = (BrokerId, AccountId)> + Send + use<> {
        let (market, mut random) = (self.0.clone(), ChaCha8Rng::seed_from_u64(!seed));
        std::iter::repeat_with(move || {
            let client = market.client(&mut random);
            (
                market.carrier(client),
                market.register.as_ref().map_or(client, |register| register.ids.account(client)),
            )
        })
    }
}
