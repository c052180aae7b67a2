//! The closes whose records are yet to be made, and the checkpoints that are kept for them.
//!
//! A restart finds those after the newest checkpoint again, in its blocks. The earlier ones are listed in a file, which is
//! written before each checkpoint.

use std::{collections::VecDeque, io};

use keelhaul_clearing::{BrokerId, Date, Operation, Seq, Transaction, View};
use keelhaul_protocol::{Time, history::ExecutedBundle, log::LogIndex};
use serde::{Deserialize, Serialize};

use crate::{
    files::Files,
    storage::{checkpoint::Manifest, checkpoints::Checkpoints},
};

const PASSED: &str = "unrecorded";

/// Each close that a checkpoint has passed, and the checkpoint that is kept for it.
type Passed = Vec<(Close, LogIndex)>;

/// The end of a business day.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Close {
    /// The day's last transaction.
    pub at: Seq,
    /// The entry before the one that ended the day.
    pub after: LogIndex,
    pub is_by_close_day: bool,
}

impl Close {
    /// The `close_day` or `set_date` that ended the day.
    pub fn cause(&self) -> Seq {
        Seq(self.at.0 + u64::from(!self.is_by_close_day))
    }

    /// The checkpoint that it is worked out from.
    pub fn base<'a>(&self, checkpoints: &'a Checkpoints) -> &'a Manifest {
        checkpoints.all().find(|it| it.position.index <= self.after).expect("one is kept for each close")
    }
}

/// Whether the next transaction, unless it fails, ends a day that has had no `close_day`.
pub(crate) fn may_close_by_date(next: &Transaction, state: &impl View) -> bool {
    matches!(next.operation, Operation::SetDate { date } if date > state.date())
        && next.by == BrokerId::VENUE
        && !state.is_day_closed()
}

/// The ends of days that are yet to be recorded, in order.
#[derive(Default)]
pub(crate) struct Closes {
    pub(super) pending: VecDeque<Close>,
    /// The last date that is known to have had its `close_day`. It needs no other record when the date moves.
    closed: Option<Date>,
}

impl Closes {
    /// Finds those before the newest checkpoint, and takes their own checkpoints back. No block is left before the `floor`.
    ///
    /// One whose checkpoint is gone was recorded since the list was written, or lies before the snapshot of a refill.
    pub fn load(
        checkpoints: &mut Checkpoints,
        floor: LogIndex,
        files: &mut Files,
        now: Time,
    ) -> io::Result<Self> {
        let (mut closes, newest) = (Self::default(), checkpoints.newest.position.index);
        let passed = files.load::<Passed>(PASSED)?.unwrap_or_default();
        for (close, base) in passed.into_iter().filter(|(close, base)| close.after < newest && *base >= floor)
        {
            if checkpoints.restore(base, files, now)? {
                closes.pending.push_back(close);
            }
        }
        Ok(closes)
    }

    /// The checkpoints that the archive of a folder kept for closes, oldest first. It may have deleted some since.
    pub fn bases_in(files: &mut Files) -> io::Result<impl Iterator<Item = LogIndex> + use<>> {
        Ok(files.load::<Passed>(PASSED)?.into_iter().flatten().map(|(_, base)| base))
    }

    /// Makes durable what a restart from the checkpoint at an entry would not find by itself.
    pub fn save_before(
        &self,
        next: LogIndex,
        checkpoints: &Checkpoints,
        files: &mut Files,
    ) -> io::Result<()> {
        let passed = self.pending.iter().take_while(|close| close.after < next);
        let passed = Passed::from_iter(passed.map(|close| (*close, close.base(checkpoints).position.index)));
        if passed.is_empty() { files.disk.remove(PASSED) } else { files.save(PASSED, &passed) }
    }

    /// Takes in the transactions of the block after an entry.
    pub fn take(&mut self, bundle: &ExecutedBundle, after: LogIndex) {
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
            self.pending.push_back(Close { at, after, is_by_close_day: entry.closes_day() });
        }
    }

    /// The checkpoints that they will be worked out from.
    pub fn bases(&self, checkpoints: &Checkpoints) -> impl Iterator<Item = LogIndex> {
        let mut later = self.pending.len();
        checkpoints.all().map(|it| it.position.index).filter(move |&index| {
            let first = self.pending.partition_point(|close| close.after < index);
            first < std::mem::replace(&mut later, first)
        })
    }

    pub fn check_invariants(&self, checkpoints: &Checkpoints) {
        let has_base = |close: &Close| checkpoints.all().any(|it| it.position.index <= close.after);
        assert!(self.pending.front().is_none_or(has_base), "a close keeps a checkpoint");
    }
}

#[test]
fn the_format_is_pinned() {
    let schema = keelhaul_golden::Schema::default().with::<Passed>("the list of closes without a record");
    schema.with::<super::outbox::Heading>("the heading of a record's file").assert_pinned("archive-closes");
}
