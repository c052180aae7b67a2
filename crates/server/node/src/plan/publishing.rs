//! Keeping a venue's `--publish` in its store too.
//!
//! A body that has been published cannot be taken back. So a copy of the plan from before the mode was chosen must not
//! undo that choice unasked. A venue that has only ever published everything has no such record.

use std::io;

use anyhow::{Context, ensure};
use keelhaul_protocol::mirror::Publish;
use keelhaul_store::{VenueStore, if_intact};

use super::Plan;

const FOLDER: &str = "plan";
const KEY: &str = "plan/publish";

/// The mode that the store names, or nothing if its record is damaged.
fn recorded(store: &VenueStore) -> io::Result<Option<Publish>> {
    let objects = store.for_reading(0).private();
    if objects.list(FOLDER)?.iter().all(|object| object.key != KEY) {
        return Ok(Some(Publish::Always));
    }
    Ok(if_intact(objects.get(KEY))?.and_then(|name| str::from_utf8(&name).ok()?.parse().ok()))
}

impl Plan {
    /// Fails if this plan would publish bodies that the venue was last told to hold back.
    pub(crate) fn ensure_publishes_no_more(&self, store: &VenueStore) -> anyhow::Result<()> {
        self.ensure_is_within(recorded(store).context("cannot read the store")?)
    }

    /// The same, before a change to the plan, which does not need a store that cannot be read or is another venue's.
    pub(super) fn ensure_may_keep_mode(&self, store: &VenueStore) -> anyhow::Result<()> {
        if store.keys_marked().unwrap_or_default().proving.is_empty() {
            return Ok(());
        }
        recorded(store).map_or(Ok(()), |recorded| self.ensure_is_within(recorded))
    }

    fn ensure_is_within(&self, recorded: Option<Publish>) -> anyhow::Result<()> {
        let own = self.publish;
        let sign = recorded.map_or(format!("{KEY} in the store is damaged"), |mode| {
            format!("the store says that the venue was given `--publish {mode}`")
        });
        ensure!(
            own == Publish::Never || recorded == Some(own) || recorded == Some(Publish::Always),
            "this plan.json has `--publish {own}`, but {sign}, and what is published cannot be taken back. Use the newest \
             plan.json. If that is lost, give `init` or `up` the venue's --mirrors and --publish again, and its other later \
             options"
        );
        Ok(())
    }

    /// Brings the store's record up to date.
    pub(super) fn record_mode(&self, store: &VenueStore) -> io::Result<()> {
        if recorded(store)? == Some(self.publish) {
            return Ok(());
        }
        store.as_newest()?.private().put(KEY, self.publish.to_string().into())
    }
}
