//! The one way from pieces to a state. Each section is built on a thread of its own, and then moved into the whole.

use std::{
    collections::VecDeque,
    io,
    sync::mpsc::{self, Receiver, Sender},
};

use keelhaul_clearing::{Amount, Authority, PARTITIONS, Packed, Packer, Shard, View, Write};
use keelhaul_state::State;
use rayon::{ThreadPool, ThreadPoolBuilder};

use crate::{
    Piece, Section,
    accounts::{Holdings, take_apart},
    malformed, writes_in,
};

/// A lighter section is built sooner than it could be handed to another thread.
const SHARED_WEIGHT_MIN: u64 = 32 << 10;

type Built = (Section, io::Result<State>);

/// Builds a shard's state from its sections' pieces. After an error it must be dropped.
pub struct Builder {
    shard: Shard,
    fill: fn(&mut State, Section, &[Piece]) -> io::Result<()>,
    threads: usize,
    /// What each of them does first. They start with the first heavy section.
    pub prepare_thread: fn(),
    pool: Option<ThreadPool>,
    /// The sections that have not been begun, and what has come of the first of them.
    upcoming: VecDeque<Section>,
    pieces: Vec<Piece>,
    unfinished_count: usize,
    finished: (Sender<Built>, Receiver<Built>),
    /// The state that has the catalog, and those that each have a partition.
    whole: Option<State>,
    partitions: Vec<State>,
}

impl Builder {
    /// For pieces that the venue made. With no threads it does all on the caller's, as a simulation must.
    pub fn new(shard: Shard, threads: usize) -> Self {
        Self {
            shard,
            fill,
            threads,
            prepare_thread: || {},
            pool: None,
            upcoming: Section::of(shard).collect(),
            pieces: Vec::new(),
            unfinished_count: 0,
            finished: mpsc::channel(),
            whole: None,
            partitions: Vec::new(),
        }
    }

    /// For the whole state, from pieces that may be forged. It is for the caller to check the root.
    ///
    /// A root is made from what a state shows of itself. So the pieces must stand for just the writes that their own
    /// state gives back. Then nothing went into the state that the root does not see.
    pub fn distrustful(threads: usize) -> Self {
        Self { fill: fill_with_care, ..Self::new(Shard::WHOLE, threads) }
    }

    /// Takes the next piece. If the threads are behind, it waits for one of them to finish a section.
    pub fn push(&mut self, section: Section, piece: Piece) -> io::Result<()> {
        while self.upcoming.front().is_some_and(|&first| first < section) {
            self.begin_section()?;
        }
        if self.upcoming.front() != Some(&section) {
            return Err(not_canonical());
        }
        self.pieces.push(piece);
        Ok(())
    }

    /// Takes the next of the writes that a state gives, which may be of several sections.
    pub fn push_writes(&mut self, writes: &Packed<Write>) -> io::Result<()> {
        let mut runs = Vec::<(Section, Packer<Write>)>::new();
        let is_whole = writes.decodes_all(|write| {
            let section = Section::changed_by(&write);
            if runs.last().is_none_or(|(last, _)| *last < section) {
                runs.push((section, Packer::default()));
            }
            runs.last_mut()
                .filter(|(last, _)| *last == section)
                .map(|(_, run)| run.push_write(&write))
                .is_some()
        });
        if !is_whole {
            return Err(not_canonical());
        }
        runs.into_iter().try_for_each(|(section, mut run)| self.push(section, Piece::Writes(run.take())))
    }

    /// Waits for the last sections, and gives the state.
    pub fn finish(mut self) -> io::Result<State> {
        while !self.upcoming.is_empty() {
            self.begin_section()?;
        }
        self.wait_until_unfinished(0)?;
        let mut whole = self.whole.expect("every shard has the catalog");
        self.partitions.into_iter().for_each(|partition| whole.adopt(partition));
        Ok(whole)
    }

    fn begin_section(&mut self) -> io::Result<()> {
        let (section, fill) = (self.upcoming.pop_front().expect("a section is left"), self.fill);
        let (pieces, shard) = (std::mem::take(&mut self.pieces), self.shard);
        let weight = pieces.iter().map(Piece::weight).fold(0, u64::saturating_add);
        let is_empty_partition = pieces.is_empty() && section != Section::Catalog;
        let build = move || {
            let mut state = State::genesis(match section {
                Section::Catalog => shard,
                Section::Partition(index) => Shard { index, count: PARTITIONS },
            });
            (section, fill(&mut state, section, &pieces).map(|()| state))
        };
        // It must not replace anything that came with the catalog.
        if is_empty_partition {
            return build().1.map(drop);
        }
        if self.threads == 0 || weight < SHARED_WEIGHT_MIN {
            return self.keep(build());
        }
        self.wait_until_unfinished(2 * self.threads)?;
        let pool = match &mut self.pool {
            Some(pool) => pool,
            none => {
                let prepare = self.prepare_thread;
                let pool =
                    ThreadPoolBuilder::new().num_threads(self.threads).thread_name(|_| "loader".into());
                none.insert(
                    pool.start_handler(move |_| prepare()).build().expect("a process can start a thread"),
                )
            }
        };
        let finished = self.finished.0.clone();
        pool.spawn(move || drop(finished.send(build())));
        self.unfinished_count += 1;
        Ok(())
    }

    fn wait_until_unfinished(&mut self, count_max: usize) -> io::Result<()> {
        while self.unfinished_count > count_max {
            self.unfinished_count -= 1;
            self.keep(self.finished.1.recv().expect("it holds a sender itself"))?;
        }
        Ok(())
    }

    fn keep(&mut self, (section, state): Built) -> io::Result<()> {
        match section {
            Section::Catalog => self.whole = Some(state?),
            Section::Partition(_) => self.partitions.push(state?),
        }
        Ok(())
    }
}

fn fill(state: &mut State, _: Section, pieces: &[Piece]) -> io::Result<()> {
    let ((mut accounts, writes), mut holdings) = (take_apart(pieces)?, Holdings::default());
    while let Some((account, _)) = accounts.peek() {
        accounts.read_account(account, &mut holdings)?;
        state.load_account(account, holdings.record, &holdings.balances);
        holdings.authority_writes(account).for_each(|write| state.apply(&write));
    }
    state.apply_all(writes);
    Ok(())
}

fn fill_with_care(state: &mut State, section: Section, pieces: &[Piece]) -> io::Result<()> {
    for piece in pieces {
        let apply = |write| {
            (Section::changed_by(&write) == section && is_sound(&write, state))
                .then(|| state.apply(&write))
                .is_some()
        };
        if !writes_in(piece)?.decodes_all(apply) {
            return Err(malformed("it holds a write that no snapshot has"));
        }
    }
    let mut given: Box<dyn Iterator<Item = Write>> = match section {
        Section::Catalog => Box::new(state.catalog_writes()),
        Section::Partition(number) => Box::new(state.partition_writes(number)),
    };
    for piece in pieces {
        let taken = writes_in(piece)?;
        if !taken.iter().eq(given.by_ref().take(taken.len())) {
            return Err(not_canonical());
        }
    }
    given.next().map_or(Ok(()), |_| Err(not_canonical()))
}

/// Whether a write can be applied without a panic or unbounded work, and has no field that the root leaves out.
fn is_sound(write: &Write, state: &State) -> bool {
    match write {
        Write::Accounts { count, .. } => *count == 1,
        Write::Balance { account, amount, .. } => state.account(*account).is_some() && *amount <= Amount::MAX,
        Write::Authority { account, record: Some(record), .. } => {
            let is_unused = **record == Authority::new(record.band_bps, record.limit);
            state.account(*account).is_some() && (record.limit.is_some() || is_unused)
        }
        Write::Asset { record, .. } => u8::try_from(record.listing.symbol.0.len()).is_ok(),
        Write::Row(row) => {
            row.is_well_formed()
                && (!row.key.table.is_by_account() || state.account(row.key.home()).is_some())
        }
        Write::Rule { .. }
        | Write::Date(_)
        | Write::DayClosed(_)
        | Write::DateLimit(_)
        | Write::FeatureLevel(_) => true,
        Write::Credit { .. } | Write::Authority { record: None, .. } => false,
    }
}

fn not_canonical() -> io::Error {
    malformed("it is not in the canonical form: a write is missing, repeated or out of order")
}
