//! Whether a recovery may go on without the objects that the store would not give.
//!
//! Each may be intact, and may be readable again in an hour. So it goes on only if it would keep the very same with them.

use anyhow::anyhow;
use keelhaul_clearing::Seq;
use keelhaul_history::{FileRole, Tables};
use keelhaul_store::{Unread, VenueStore};

use crate::{
    Condition, Kept, Report,
    replay::{self, Rebuilt},
    survey::Survey,
};

const WAY_OUT: &str = "Restore it or grant access, and try again; take it away only if you accept its loss";

impl Survey<'_> {
    /// Makes [the pass](replay::run), and fails if an object that could not be read might have changed its outcome.
    pub fn rebuild(
        &mut self,
        store: Option<&VenueStore>,
        earlier: Option<Rebuilt>,
    ) -> anyhow::Result<Rebuilt> {
        let outcome = replay::run(self, store, earlier);
        let unread = self.store.unread();
        let rebuilt = outcome.map_err(|error| match describe(&unread) {
            Some(unread) => anyhow!("{error:#}. But first, {unread}. {WAY_OUT}"),
            None => error,
        })?;
        if !self.assurances.accepts_lost_tables
            && let Some(message) =
                self.tables.obstacle_to_mending(self.needed_after(), self.unindexed_through())?
        {
            return Err(anyhow!(
                "an object cannot be read, and a lost file of transactions/ might stay lost without it: {message}. \
                 Restore it or grant access, or take that risk with --accept-lost-tables"
            ));
        }
        match unread.iter().find_map(|object| Some((object, self.need_of(object, &rebuilt.kept)?))) {
            Some((Unread { message, .. }, need)) => {
                Err(anyhow!("an object cannot be read, and {need}: {message}. {WAY_OUT}"))
            }
            None => Ok(rebuilt),
        }
    }

    fn need_of(&self, Unread { key, is_movable, .. }: &Unread, kept: &Kept) -> Option<&'static str> {
        let role = self.tables.role_of(key);
        let is_beyond_end = role == Some(FileRole::BeyondEnd)
            && !self.tables.ends_by(key, Seq(kept.kept_through))
            || self.archives[0].1.beyond_end.iter().any(|inner| key.ends_with(inner));
        let may_fill_gap = role != Some(FileRole::Manifest)
            && !Tables::is_derived(key)
            && self.archives[0].1.may_fill_gap(key, Seq(kept.executed_after));
        match role {
            // The pass would have failed if it had asked for its rows.
            Some(FileRole::Settled) => None,
            _ if is_beyond_end && !kept.do_logs_agree() => Some("it may hold later transactions"),
            _ if may_fill_gap && (kept.has_gap || !kept.bridged.is_empty()) => {
                Some("it may hold what a gap in the history lacks")
            }
            Some(FileRole::BeyondEnd | FileRole::Manifest) => {
                (!is_movable).then_some("no more history could be stored without it")
            }
            None => None,
        }
    }
}

fn describe(unread: &[Unread]) -> Option<String> {
    let (first, others) = unread.split_first()?;
    Some(match others.len() {
        0 => first.message.clone(),
        count => format!("{}; and {count} more cannot be read", first.message),
    })
}

impl Report {
    /// Says of the source that was listed last that it is unreadable, if an object in one of these folders was skipped.
    /// What seemed to be its flaws may only follow from that.
    pub(crate) fn note_unread(&mut self, store: &VenueStore, folders: &[&str]) {
        let mut unread = store.unread();
        unread.retain(|object| folders.iter().any(|folder| object.key.starts_with(folder)));
        if let Some((source, detail)) = self.sources.last_mut().zip(describe(&unread)) {
            (source.condition, source.detail) = (Condition::Unreadable, detail);
        }
    }
}
