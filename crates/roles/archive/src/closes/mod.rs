//! Recording which instructions were open at each day's close, and why.
//!
//! The reasons depend on the state at that moment, which no node keeps. So a worker makes as much of it as they need from
//! the newest checkpoint and the blocks since. The next checkpoint waits for that, and so a restart finds the close again.
//! journal/reasons-at-the-close.md has the other designs.

mod sparse;

use std::{collections::VecDeque, time::Duration};

use keelhaul_clearing::{
    AccountId, Date, Instruction, InstructionId, Ranges, Record, Ref, RowKey, Seq, Status, Table, View,
    Write, execute, try_settlement,
};
use keelhaul_disk::{Task, pause};
use keelhaul_history::CloseRecord;
use keelhaul_protocol::{
    Time,
    history::{ExecutedBundle, moment::Unsettled},
    log::LogIndex,
    timing::log_limited,
};
use keelhaul_rule_engine::Runner;
use keelhaul_store::VenueStore;

use self::sparse::SparseState;
use crate::{files::Files, records::ReadError, storage::Storage};

/// A checkpoint waits no longer for a close, as when the store is away. One that has not been begun by then has no record.
const HOLD_MAX: Duration = Duration::from_secs(60);
const RETRY_PERIOD: Duration = Duration::from_secs(1);

/// The file that names the close which is being worked out, and how often that was begun.
const ATTEMPTS: &str = "closing";
const ATTEMPTS_MAX: u8 = 3;

/// The end of a business day, which is yet to be recorded.
#[derive(Clone)]
struct Close {
    /// The day's last transaction.
    at: Seq,
    /// The entry before the one that ended the day, and that one's transactions.
    after: LogIndex,
    bundle: ExecutedBundle,
    is_by_close_day: bool,
    seen_at: Time,
}

/// The ends of days since the newest checkpoint that are yet to be recorded, in order.
#[derive(Default)]
pub(crate) struct Closes {
    pending: VecDeque<Close>,
    /// The last date that is known to have had its `close_day`. It needs no other record when the date moves.
    closed: Option<Date>,
}

impl Closes {
    /// Takes in the transactions of the block after an entry.
    pub fn take(&mut self, bundle: &ExecutedBundle, after: LogIndex, seen_at: Time) {
        let mut date = bundle.particulars.date;
        for entry in bundle.transactions.may_end_day().then(|| bundle.entries()).into_iter().flatten() {
            let before = std::mem::replace(&mut date, entry.date);
            let at = if entry.closes_day() {
                self.closed = Some(date);
                entry.seq
            } else if before != date && self.closed != Some(before) {
                Seq(entry.seq.0 - 1)
            } else {
                continue;
            };
            self.pending.push_back(Close {
                at,
                after,
                bundle: bundle.clone(),
                is_by_close_day: entry.closes_day(),
                seen_at,
            });
        }
    }
}

/// Records one close after another.
pub(crate) struct CloseRecorder {
    task: Task<Result<Seq, ReadError>>,
    store: VenueStore,
    /// The close that the task is at, and the checkpoint that it reads.
    current: Option<(Seq, LogIndex)>,
    retry_at: Time,
}

impl CloseRecorder {
    pub fn new(files: &Files, store: VenueStore) -> Self {
        Self {
            task: Task::new("closes", files.disk.is_simulated()),
            store,
            current: None,
            retry_at: Time::ZERO,
        }
    }

    /// Whether the next checkpoint should wait. It never falls so far behind that the brake would slow the venue down.
    pub fn holds_checkpoint(&self, storage: &Storage, now: Time) -> bool {
        let behind = storage.position().seq.0 - storage.checkpoints.newest.position.seq.0;
        behind <= storage.settings.unrooted_max
            && storage.closes.pending.front().is_some_and(|close| now < close.seen_at + HOLD_MAX)
    }

    /// Whether a day that ends there may yet get a record from this archive.
    pub fn is_pending(&self, storage: &Storage, at: Seq) -> bool {
        self.current.is_some_and(|it| it.0 == at)
            || at > storage.position().seq
            || storage.closes.pending.iter().any(|it| it.at == at)
    }

    /// Keeps the work going, and says when to look again.
    pub fn advance(&mut self, storage: &mut Storage, files: &Files, now: Time) -> Time {
        match self.task.poll(now).inspect(|_| self.current = None) {
            Some(Ok(at)) => storage.closes.pending.retain(|close| close.at != at),
            // A refill or a full disk may have taken its files. Real damage is for the scrub to find.
            Some(Err(error)) => {
                log_limited!(warn, ?error, "cannot work out a day's open instructions");
                self.retry_at = now + RETRY_PERIOD;
            }
            None => {}
        }
        self.current.into_iter().for_each(|(_, index)| storage.checkpoints.keep(index, now));
        let checkpoint = &storage.checkpoints.newest;
        while let Some(close) = storage.closes.pending.pop_front_if(|it| it.after < checkpoint.position.index)
        {
            if self.current.is_none_or(|it| it.0 != close.at) {
                log_limited!(
                    warn,
                    seq = close.at.0,
                    "a day's open instructions could not be recorded in time"
                );
            }
        }
        if let Some(close) = storage.closes.pending.front().filter(|close| close.after <= storage.durable)
            && !self.task.is_busy()
            && now >= self.retry_at
        {
            let later = storage.segments().filter(|it| it.end.position.index > checkpoint.position.index);
            let (segments, checkpoint) = (Vec::from_iter(later.cloned()), checkpoint.clone());
            let (close, files, store) = (close.clone(), files.share(), self.store.clone());
            self.current = Some((close.at, checkpoint.position.index));
            // No payment can be waiting for its core while the day is closed, but reports are.
            self.task.set_late(close.is_by_close_day);
            self.task.start(async move {
                let read = |files| SparseState::read(&checkpoint, &segments, close.after, files);
                let Some(record) = guarded(close.at, files, |files| record(read(files)?, &close, &store))?
                else {
                    return Ok(close.at);
                };
                while let Err(error) = record.store(&store) {
                    log_limited!(warn, %error, "cannot store a day's open instructions");
                    pause(RETRY_PERIOD).await;
                }
                Ok(close.at)
            });
        }
        self.task.due(now)
    }
}

/// Does a close's work, unless the process has ended in it too often. A restart meets the same close again, so one that
/// takes too much memory would otherwise stop every archive for good.
fn guarded<T>(
    at: Seq,
    mut files: Files,
    work: impl FnOnce(Files) -> Result<T, ReadError>,
) -> Result<Option<T>, ReadError> {
    let count = match files.load::<(Seq, u8)>(ATTEMPTS)? {
        Some((later, _)) if later > at => return work(files).map(Some),
        Some((same, count)) if same == at => count,
        _ => 0,
    };
    if count >= ATTEMPTS_MAX {
        tracing::error!(
            seq = at.0,
            "giving up on a day's open instructions, as each attempt ended with the process"
        );
        return Ok(None);
    }
    files.save(ATTEMPTS, &(at, count + 1))?;
    let done = work(files.share());
    files.disk.remove(ATTEMPTS)?;
    done.map(Some)
}

/// Executes the close's own block up to the close, and tries each instruction that is then open.
fn record(mut state: SparseState, close: &Close, store: &VenueStore) -> Result<CloseRecord, ReadError> {
    let entries = close.bundle.entries().take_while(|entry| entry.seq <= close.at);
    let entries = Vec::from_iter(entries.filter(|entry| entry.outcome.status == Status::Ok));
    let mut wanted = Vec::from_iter(open_ids(&state).iter().flat_map(|id| [id.seller, id.buyer]));
    if wanted.is_empty() && entries.iter().all(|entry| entry.transaction.operation.name() != "instruct") {
        return Ok(CloseRecord::new(store, close.at, &[]));
    }
    let issuers = state.catalog.catalog_writes().filter_map(|write| match write {
        Write::Asset { record, .. } => Some(record.listing.security?.issuer),
        _ => None,
    });
    wanted.extend(issuers.chain([AccountId::FEES]));
    for entry in &entries {
        entry.transaction.for_each_touch(
            Ranges::Whole,
            |key| state.row(key),
            |it| wanted.extend(it.accounts),
        );
    }
    state.load(wanted);

    let mut runner = Runner::new();
    for entry in &entries {
        state.check()?;
        let outcome = execute(&entry.transaction, &mut state, &mut runner);
        state.check()?;
        assert_eq!(outcome, entry.outcome, "transaction {} gives its result again", entry.seq);
    }
    let open = Vec::from_iter(open_ids(&state).into_iter().map(|id| {
        let (status, shortfall) = try_settlement(&state, id, &mut runner);
        let instruction = Instruction::read(&state, id).expect("it is open");
        let brokers = [id.seller, id.buyer].map(|it| state.account(it).unwrap_or_default().broker);
        (Unsettled { id, instruction, status, shortfall, account: id.seller }, brokers)
    }));
    state.check().map(|()| CloseRecord::new(store, close.at, &open))
}

fn open_ids(state: &SparseState) -> Vec<InstructionId> {
    let (first, last) =
        (RowKey::first(Table::Instruction, 0), RowKey::first(Table::Instruction, u32::MAX).last());
    let id = |key: RowKey| InstructionId {
        seller: key.home(),
        buyer: AccountId(key.minor),
        reference: Ref(key.major),
    };
    state.rows.range(first..=last).map(|(&key, _)| id(key)).collect()
}

#[test]
fn a_close_that_ends_the_process_is_given_up_and_the_others_are_not() {
    let files = Files::new(Box::new(keelhaul_disk::SimulatedDisk::new()));
    let attempt = |at, is_fatal: bool| {
        let work = || guarded(Seq(at), files.share(), |_| if is_fatal { panic!("the end") } else { Ok(()) });
        std::panic::catch_unwind(std::panic::AssertUnwindSafe(work)).ok().map(|done| done.unwrap().is_some())
    };
    for _ in 0..ATTEMPTS_MAX {
        assert_eq!([attempt(5, false), attempt(7, true)], [Some(true), None]);
    }
    assert_eq!([attempt(7, true), attempt(9, false)], [Some(false), Some(true)]);
}
