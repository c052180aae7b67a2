//! The resolver's state, which is either *whole* on the node's thread, or *split* between that thread and the workers.
//!
//! While it is split, the workers have the state, and read or write it in `phases`. A `runner` executes a batch `ahead` of its turn
//! and makes `plans`. The node's thread `commit`s those in order on `leased` values, and its `changes` go back to the state.
//! docs/internals/execution.md has a picture.

mod ahead;
mod cells;
mod changes;
mod commit;
pub(crate) mod copying;
mod leased;
mod leases;
mod phases;
mod plans;
mod runner;
mod scratch;

use std::sync::OnceLock;

use keelhaul_clearing::{AccountId, Amount, AssetId, Leg, View, Write};
use keelhaul_scheduler::Scheduler;
use keelhaul_state::{Catalog, State};

pub(crate) use self::commit::commit;
use self::{
    ahead::Ahead,
    leased::Leased,
    phases::{Loan, Phases},
};
use crate::{serial_pass::Store, workers::Workers};

/// The state after the last executed transaction. As a [`View`] it is always exact.
pub struct Book(Form);

enum Form {
    Whole(Box<State>),
    Split(Box<Split>),
    /// It is passing from one to the other.
    Neither,
}

pub(crate) struct Split {
    pub leased: Leased,
    pub ahead: Ahead,
    scheduler: Scheduler,
    /// The state with every write so far, if that was asked for since the last step.
    loan: OnceLock<Loan>,
}

impl Book {
    /// Takes a state of all accounts.
    pub fn new(whole: State) -> Self {
        Self(Form::Whole(Box::new(whole)))
    }

    /// The date, the assets and the rules.
    #[inline]
    pub fn catalog(&self) -> &Catalog {
        self.as_split().map_or_else(|| self.whole().catalog(), |split| split.leased.catalog())
    }

    /// All of it in one piece. That waits until the workers have made every write, so it is for rare needs.
    #[inline]
    pub fn whole(&self) -> &State {
        match &self.0 {
            Form::Whole(state) => state,
            Form::Split(split) => split.loan.get_or_init(|| {
                let (promise, ticket) = split.scheduler.promise();
                split.leased.phases.visit(|loan| promise.keep(loan));
                ticket.wait()
            }),
            Form::Neither => unreachable!("a book is whole or split"),
        }
    }

    /// The same, to change it. That ends every lease, and the runners' work is lost.
    pub fn whole_mut(&mut self) -> &mut State {
        if self.is_split()
            && let Form::Split(split) = std::mem::replace(&mut self.0, Form::Neither)
        {
            let (promise, ticket) = split.scheduler.promise();
            split.leased.phases.end(|state| promise.keep(state));
            drop(split);
            self.0 = Form::Whole(Box::new(ticket.wait()));
        }
        let Form::Whole(state) = &mut self.0 else { unreachable!("a book is whole or split") };
        state
    }

    /// Shows `job` the whole state as it is now, perhaps later and on another thread. Later writes wait for it, so it must be short.
    pub fn visit(&self, job: impl FnOnce(&State) + Send + 'static) {
        match self.as_split() {
            Some(split) => split.leased.phases.visit(|loan| job(&loan)),
            None => job(self.whole()),
        }
    }

    /// The same for a job that any recent state will do for, so that no write waits for it to begin.
    pub fn glance(&self, job: impl FnOnce(&State) + Send + 'static) {
        match self.as_split() {
            Some(split) => split.leased.phases.run(|loan| job(&loan)),
            None => job(self.whole()),
        }
    }

    /// Whether it is executed on leased values.
    pub fn is_split(&self) -> bool {
        self.as_split().is_some()
    }

    /// Whether the caller has waited for all the writes since the last step.
    pub(crate) fn is_drained(&self) -> bool {
        self.as_split().is_some_and(|split| split.loan.get().is_some())
    }

    #[inline]
    fn as_split(&self) -> Option<&Split> {
        if let Form::Split(split) = &self.0 { Some(split) } else { None }
    }

    #[inline]
    fn exact(&self) -> &dyn View {
        match self.as_split().filter(|split| split.loan.get().is_none()) {
            Some(split) => &split.leased,
            None => self.whole(),
        }
    }

    /// Gives the workers the state, unless they have it. Whoever writes to the leases must then [end the step](Ahead::end_step).
    pub(crate) fn split(&mut self, workers: &Workers, batch_size: usize) -> &mut Split {
        if !self.is_split()
            && let Form::Whole(mut state) = std::mem::replace(&mut self.0, Form::Neither)
        {
            let (scheduler, home) = (workers.scheduler().clone(), state.copy_catalog());
            let ahead = Ahead::new(scheduler.clone(), workers.count() - 1, batch_size);
            let poster = scheduler.clone();
            let phases = Phases::new(*state, 4 * batch_size, move |job| poster.push(job));
            let leased = Leased::new(home, phases, ahead.window(), scheduler.hash_seed());
            self.0 = Form::Split(Box::new(Split { leased, ahead, scheduler, loan: OnceLock::new() }));
        }
        let Form::Split(split) = &mut self.0 else { unreachable!("a book is whole or split") };
        split.loan.take();
        split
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
