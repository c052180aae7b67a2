//! The state of a split book, which all workers either read or write.
//!
//! In a phase of reading it is whole and does not change, so every reader sees it as it was after some transaction. In a phase
//! of writing it is cut into shards, which a few workers share out. Nobody waits for a phase: whoever ends one begins the next.

#[cfg(test)]
mod model;

use std::{
    collections::VecDeque,
    ops::Deref,
    sync::{
        Arc,
        atomic::{
            AtomicUsize,
            Ordering::{AcqRel, Relaxed},
        },
    },
};

use keelhaul_clearing::{AccountId, Shard};
use keelhaul_state::State;
#[cfg(not(test))]
use parking_lot::{Mutex, MutexGuard};

#[cfg(test)]
use self::model::{Mutex, MutexGuard};
use super::{
    changes::{Changes, SHARDS, ShardChanges, shard_of},
    leases::Version,
};

pub(super) type Job = Box<dyn FnOnce() + Send>;
type Reader = Box<dyn FnOnce(Loan) + Send>;

/// These are carried out in order.
enum Order {
    Write(Box<Changes>),
    Visit(Reader),
    End(Box<dyn FnOnce(State) + Send>),
}

enum Phase {
    Reading(Arc<State>),
    /// With the state that has the catalog, and no partitions.
    Writing(State, Arc<Writing>),
    Ended,
}

/// A shard, and the changes that it is yet to get.
type ShardWork = (State, Vec<ShardChanges>);

struct Writing {
    shards: [Mutex<Option<ShardWork>>; SHARDS],
    begun: AtomicUsize,
    done: AtomicUsize,
    version: Version,
}

struct Control {
    phase: Phase,
    /// That of the last changes that are made in full.
    version: Version,
    orders: VecDeque<Order>,
    /// Readers that may see any version, and wait for the next phase of reading.
    runs: Vec<Reader>,
    loans: usize,
    /// Whether the job that begins the next phase of writing is posted.
    is_closing: bool,
}

struct Inner {
    control: Mutex<Control>,
    post: Box<dyn Fn(Job) + Send + Sync>,
    /// So many writes are worth waking another worker for.
    writes_each: usize,
}

#[derive(Clone)]
pub(super) struct Phases(Arc<Inner>);

/// The whole state, to which nothing is written while this lasts.
pub(super) struct Loan {
    /// The order of the fields matters: the state is let go before the phase can end.
    state: Arc<State>,
    pub version: Version,
    _borrower: Borrower,
}

struct Borrower(Phases);

impl Deref for Loan {
    type Target = State;

    fn deref(&self) -> &State {
        &self.state
    }
}

impl Drop for Borrower {
    fn drop(&mut self) {
        self.0.update(|control| control.loans -= 1);
    }
}

impl Phases {
    /// `post` must have a job done some time, on any thread.
    pub fn new(state: State, writes_each: usize, post: impl Fn(Job) + Send + Sync + 'static) -> Self {
        let control = Mutex::new(Control {
            phase: Phase::Reading(Arc::new(state)),
            version: Version::FIRST,
            orders: VecDeque::new(),
            runs: Vec::new(),
            loans: 0,
            is_closing: false,
        });
        Self(Arc::new(Inner { control, post: Box::new(post), writes_each }))
    }

    /// The state has at least the changes of this version.
    pub fn version(&self) -> Version {
        self.0.control.lock().version
    }

    /// Has the changes of the next version made.
    pub fn write(&self, changes: Changes) {
        self.update(|control| control.orders.push_back(Order::Write(Box::new(changes))));
    }

    /// Lends the state as it is with all changes so far, and no later one.
    pub fn visit(&self, reader: impl FnOnce(Loan) + Send + 'static) {
        self.update(|control| control.orders.push_back(Order::Visit(Box::new(reader))));
    }

    /// Lends it in any version, as soon as that keeps no write waiting.
    pub fn run(&self, reader: impl FnOnce(Loan) + Send + 'static) {
        self.update(|control| control.runs.push(Box::new(reader)));
    }

    /// Gives the state up, after all writes and readers.
    pub fn end(&self, then: impl FnOnce(State) + Send + 'static) {
        self.update(|control| control.orders.push_back(Order::End(Box::new(then))));
    }

    /// Reads an account's part of the state in any phase. It waits for one shard's writes at most.
    pub fn read<R>(&self, account: AccountId, read: impl FnOnce(&State) -> R) -> R {
        match &self.0.control.lock().phase {
            Phase::Reading(state) => read(state),
            Phase::Writing(_, writing) => {
                read(&writing.shards[shard_of(account)].lock().as_ref().expect("the phase lasts").0)
            }
            Phase::Ended => unreachable!("the book is split"),
        }
    }

    fn update(&self, change: impl FnOnce(&mut Control)) {
        let mut control = self.0.control.lock();
        change(&mut control);
        self.advance(control, false);
    }

    /// Posts whatever may begin now. The runs that waited for a new phase all do, so a stream of writes cannot starve them.
    fn advance(&self, mut control: MutexGuard<'_, Control>, is_new_phase: bool) {
        let Control {
            phase: Phase::Reading(state),
            version,
            orders,
            runs,
            loans,
            is_closing: is_closing @ false,
        } = &mut *control
        else {
            return;
        };
        let mut readers = Vec::new();
        while let Some(Order::Visit(reader)) = orders.pop_front_if(|it| matches!(it, Order::Visit(_))) {
            readers.push(reader);
        }
        if is_new_phase || !matches!(orders.front(), Some(Order::Write(_))) {
            readers.append(runs);
        }
        *loans += readers.len();
        let lend = |reader: Reader| -> Job {
            let loan = Loan { state: state.clone(), version: *version, _borrower: Borrower(self.clone()) };
            Box::new(|| reader(loan))
        };
        let mut jobs = Vec::from_iter(readers.into_iter().map(lend));
        if *loans == 0 && !orders.is_empty() {
            *is_closing = true;
            let phases = self.clone();
            jobs.push(Box::new(move || phases.end_reading()));
        }
        drop(control);
        jobs.into_iter().for_each(&self.0.post);
    }

    fn end_reading(&self) {
        let mut control = self.0.control.lock();
        let Phase::Reading(state) = std::mem::replace(&mut control.phase, Phase::Ended) else {
            unreachable!("one job ends each phase")
        };
        let mut state = Arc::into_inner(state).expect("every loan has ended");
        if let Some(Order::End(then)) = control.orders.pop_front_if(|it| matches!(it, Order::End(_))) {
            drop(control);
            return then(state);
        }
        let (mut lists, mut version, mut count) = ([const { Vec::new() }; SHARDS], control.version, 0);
        while let Some(Order::Write(changes)) =
            control.orders.pop_front_if(|it| matches!(it, Order::Write(_)))
        {
            (version, count) = (version.next(), count + changes.len());
            changes.catalog.iter().for_each(|write| state.apply(write));
            lists.iter_mut().zip(changes.shards).for_each(|(list, changes)| list.push(changes));
        }
        let mut indices = 0..;
        let shards = lists.map(|list| {
            let shard = Shard { index: indices.next().unwrap_or(0), count: SHARDS as u16 };
            Mutex::new(Some((state.take_shard(shard), list)))
        });
        let writing = Arc::new(Writing { shards, begun: 0.into(), done: 0.into(), version });
        (control.phase, control.is_closing) = (Phase::Writing(state, writing.clone()), false);
        drop(control);
        for _ in 1..(count / self.0.writes_each).min(SHARDS) {
            let (phases, writing) = (self.clone(), writing.clone());
            (self.0.post)(Box::new(move || phases.write_shards(&writing)));
        }
        self.write_shards(&writing);
    }

    /// A worker that comes late finds nothing to do, and holds nobody up.
    fn write_shards(&self, writing: &Writing) {
        while let Some(shard) = writing.shards.get(writing.begun.fetch_add(1, Relaxed)) {
            if let Some((state, list)) = &mut *shard.lock() {
                list.drain(..).for_each(|changes| changes.make(state));
            }
            if writing.done.fetch_add(1, AcqRel) + 1 == SHARDS {
                self.end_writing(writing);
            }
        }
    }

    fn end_writing(&self, writing: &Writing) {
        let mut control = self.0.control.lock();
        let Phase::Writing(mut state, _) = std::mem::replace(&mut control.phase, Phase::Ended) else {
            unreachable!("one job ends each phase")
        };
        for shard in &writing.shards {
            state.adopt(shard.lock().take().expect("the phase lasts").0);
        }
        (control.phase, control.version) = (Phase::Reading(Arc::new(state)), writing.version);
        self.advance(control, true);
    }
}
