//! The resolver's state, which is either *whole* on the node's thread, or *split* among shards.
//!
//! While it is split, workers `route` the waiting transactions, and the `shards` gather what those will touch, some batches
//! `ahead`. The node's thread executes on `leased` copies of that, and the shards scatter its writes into the state.
//! docs/internals/shards-and-leases.md has a picture.

mod ahead;
mod leased;
mod leases;
mod route;
mod sharding;
mod shards;

use std::sync::OnceLock;

use keelhaul_clearing::{AccountId, Amount, AssetId, Leg, View, Write};
use keelhaul_scheduler::Scheduler;
use keelhaul_state::{Catalog, State};

pub use self::sharding::Sharding;
use self::{ahead::Ahead, leased::Leased, shards::Shards};

/// The state after the last executed transaction. As a [`View`] it is always exact.
pub struct Book {
    /// If the book is split too, this is only on loan from the shards, and does not change.
    whole: OnceLock<State>,
    split: Option<Box<Split>>,
    /// They outlast a split, as a scheduler keeps its lanes.
    shards: Option<Shards>,
}

pub(crate) struct Split {
    pub leased: Leased,
    pub ahead: Ahead,
}

impl Book {
    /// Takes a state of all accounts.
    pub fn new(mut whole: State) -> Self {
        // Making them takes tens of milliseconds for a million assets, which must not fall in a burst.
        whole.shared_terms();
        Self { whole: whole.into(), split: None, shards: None }
    }

    /// The date, the assets and the rules.
    #[inline]
    pub fn catalog(&self) -> &Catalog {
        self.split.as_ref().map_or_else(|| self.whole(), |split| split.leased.home()).catalog()
    }

    /// All of it in one piece. That waits for all of the shards' work, so it is for rare needs.
    #[inline]
    pub fn whole(&self) -> &State {
        self.whole.get_or_init(|| {
            let leased = self.settled().expect("a book is whole or split");
            let mut whole = leased.home().clone();
            leased.shards().drain_into(&mut whole);
            whole
        })
    }

    /// The same, to change it. That ends every lease.
    pub fn whole_mut(&mut self) -> &mut State {
        self.whole();
        self.split = None;
        self.whole.get_mut().expect("it was just made")
    }

    /// Shows `job` each [shard](State::shard) as it is now, perhaps later and on other threads. It may not use the catalog.
    pub fn visit(&self, job: impl Fn(&State) + Send + Sync + 'static) {
        match self.settled() {
            Some(leased) => leased.shards().visit(job),
            None => job(self.whole()),
        }
    }

    /// Whether it is executed on leased values.
    pub fn is_split(&self) -> bool {
        self.split.is_some()
    }

    /// The leases, unless the whole is at hand.
    #[inline]
    fn leased(&self) -> Option<&Leased> {
        self.split.as_ref().filter(|_| self.whole.get().is_none()).map(|split| &split.leased)
    }

    fn settled(&self) -> Option<&Leased> {
        self.leased().inspect(|it| assert!(it.has_scattered_all(), "a step ends by scattering"))
    }

    #[inline]
    fn exact(&self) -> &dyn View {
        match self.leased() {
            Some(leased) => leased,
            None => self.whole(),
        }
    }

    /// Gives the shards their partitions, unless they have them.
    pub(crate) fn split(&mut self, scheduler: &Scheduler, batch_size: usize) -> &mut Split {
        if let Some(mut home) = self.whole.take() {
            let shards = self.shards.get_or_insert_with(|| Shards::new(scheduler));
            shards.fill(&mut home);
            match &mut self.split {
                Some(split) => split.ahead.keep_complete(),
                None => {
                    let ahead = Ahead::new(scheduler.clone(), home.shared_terms(), batch_size);
                    self.split = Some(Box::new(Split {
                        leased: Leased::new(home, shards.clone(), batch_size, scheduler.hash_seed()),
                        ahead,
                    }));
                }
            }
        }
        self.split.as_mut().expect("a book is whole or split")
    }
}

impl View for Book {
    keelhaul_clearing::read_records_from!(exact());

    fn balance(&self, account: AccountId, asset: AssetId) -> Amount {
        self.exact().balance(account, asset)
    }

    fn try_leg(&mut self, leg: Leg) -> bool {
        self.whole_mut().try_leg(leg)
    }

    fn write(&mut self, write: Write) {
        self.whole_mut().apply(&write);
    }
}
