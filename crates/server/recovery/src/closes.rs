//! The records of the closes that a pass executes.
//!
//! The new generation begins with a snapshot of its last entry, so no archive will meet those closes again. So the pass makes
//! each record that this generation could not read whole: one that the old one had not stored, that the store has lost
//! any of, or that is of a state which the recovery does not vouch for. If it cannot, the recovery stops.

use anyhow::Context;
use keelhaul_archive::record_of_close;
use keelhaul_clearing::Seq;
use keelhaul_history::CloseRecord;
use keelhaul_protocol::log::LogIndex;
use keelhaul_state::State;
use keelhaul_store::{VenueStore, if_intact};

use crate::survey::Survey;

pub(crate) struct Closes {
    /// The generation that is read, and any that is written.
    old: VenueStore,
    new: Option<VenueStore>,
    /// No later record of the old one will count for the new one.
    kept_through: Seq,
    /// The last close that it has taken.
    pub last: Seq,
    /// Whether any had to be made. After a rehearsal, the next pass must then execute all that this one has.
    pub is_any_missing: bool,
    /// The first failure, which the pass must end with.
    pub outcome: anyhow::Result<()>,
}

impl Closes {
    pub fn new(survey: &Survey, new: Option<&VenueStore>) -> Self {
        Self {
            // A view that skips would take a record that cannot be read for a missing one.
            old: survey.store.for_reading(survey.store.generation()),
            new: new.cloned(),
            kept_through: if survey.doubt.is_some() { Seq(0) } else { survey.closes_kept_through },
            last: Seq(0),
            is_any_missing: false,
            outcome: Ok(()),
        }
    }

    /// Takes the state after a day's last transaction.
    pub fn take(&mut self, state: &State, at: Seq) {
        self.last = at;
        if self.outcome.is_ok() {
            self.outcome = self.record(state, at);
        }
    }

    fn record(&mut self, state: &State, at: Seq) -> anyhow::Result<()> {
        if at <= self.kept_through && is_stored(&self.old, at)? {
            return Ok(());
        }
        self.is_any_missing = true;
        let Some(store) = &self.new else { return Ok(()) };
        record_of_close(state, at, store.generation()).store(store).context(UNSTORED)
    }
}

const UNSTORED: &str = "cannot store the record of a close, which would then be lost; let the store take writes to closes/, and run this again";

fn is_stored(store: &VenueStore, at: Seq) -> anyhow::Result<bool> {
    let is_whole = if_intact(CloseRecord::is_in(store, at)).with_context(|| {
        format!("cannot read the record of the close at transaction {at}; grant access, or delete its objects in closes/")
    })?;
    Ok(is_whole == Some(true))
}

impl Survey<'_> {
    /// Stores the records of closes that wait in the archives' folders, which are about to be replaced.
    pub fn store_closes(&mut self, store: &VenueStore) -> anyhow::Result<()> {
        self.archives.iter_mut().try_for_each(|(_, remains)| remains.store_closes(store)).context(UNSTORED)
    }

    /// Has the pass begin before each close whose record is only in damaged files, if that costs none of the history.
    pub fn begin_before_damaged_closes(&mut self) -> anyhow::Result<()> {
        let files = Vec::from_iter(self.archives.iter().flat_map(|(_, it)| it.unstored_closes.clone()));
        let store = self.store.for_reading(self.store.generation());
        for &(at, _) in files.iter().filter(|&&(at, _)| !files.contains(&(at, true))) {
            let Some(&(newest, _)) = self.checkpoints().first() else { break };
            if newest.seq >= at
                && !is_stored(&store, at)?
                && let Some(index) = self.start_between(self.whole_back_from(newest.seq), at)?
            {
                self.latest_start = Some(index);
            }
        }
        Ok(())
    }

    /// The transaction after which archives without a flaw have all the history up to a later one.
    fn whole_back_from(&self, last: Seq) -> Seq {
        let flawless = self.archives.iter().map(|(_, it)| it).filter(|it| it.flaws.is_empty());
        let mut spans = Vec::from_iter(flawless.filter_map(|it| Some((it.end.seq, it.start?))));
        spans.sort_unstable();
        spans.iter().rfold(last, |after, &(end, start)| if end >= after { after.min(start) } else { after })
    }

    /// The latest place from `first` on and before a close, at which a pass can begin.
    fn start_between(&mut self, first: Seq, close: Seq) -> anyhow::Result<Option<LogIndex>> {
        for (position, source) in self.checkpoints() {
            if (first..close).contains(&position.seq) && self.load(position, source)?.is_some() {
                return Ok(Some(position.index));
            }
        }
        Ok((first == Seq(0)).then_some(LogIndex(0)))
    }
}
