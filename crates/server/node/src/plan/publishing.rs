//! Choosing a venue's `--publish`, and telling the operator of a plan that is older than that choice.
//!
//! The archives keep [the record](Publishing), and withhold bodies whatever their files say. But an older plan may lack the
//! mirrors, without which a private venue settles nothing.

use std::time::SystemTime;

use anyhow::{Context, bail, ensure};
use keelhaul_poster::{LedgerHistory, Publishing, Record};
use keelhaul_protocol::mirror::{Choice, Publish};
use keelhaul_store::VenueStore;

use super::Plan;

const ADVICE: &str = "and what is published cannot be taken back. Use the newest plan.json. If that is lost, give `init` or \
                      `up` the venue's --mirrors and --publish again, and its other later options";

/// What one of the venue's stores holds of the archives' records.
pub(super) struct Records {
    /// It is absent if it is damaged.
    publishing: Option<Publishing>,
    ledger: LedgerHistory,
}

impl Records {
    /// Nothing if the store is away, empty or another venue's. A change to the plan does not need it.
    pub fn read(store: &VenueStore) -> Option<Self> {
        let store = store.for_reading(0);
        store.keys_marked().ok()?.proving.first()?;
        let ledger = LedgerHistory::read(&store).ok().flatten().unwrap_or_default();
        Some(Self { publishing: Publishing::read(&store).ok()?, ledger })
    }
}

impl Plan {
    fn choice(&self) -> Choice {
        Choice { number: self.publish_number, mode: self.publish }
    }

    /// Makes a choice that outranks this plan's and the one numbered `after`. The clock puts it above those that are out of
    /// reach too, as a rule. Where it does not, the venue only stays private.
    pub(super) fn choose(&mut self, mode: Publish, after: u64) {
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
        (self.publish, self.publish_number) = (mode, now.max(self.publish_number.max(after) + 1));
    }

    /// Fails if this plan would publish bodies that the venue was last told to hold back.
    pub(crate) fn ensure_publishes_no_more(&self, store: &VenueStore) -> anyhow::Result<()> {
        self.ensure_is_within(Publishing::read(&store.for_reading(0)).context("cannot read the store")?)
    }

    /// The same for what could be read, unless the operator has just given the mode. That is then the newest choice,
    /// and so is a plan's `never`, since its nodes will tell the brokers so.
    pub(super) fn heed_records(&mut self, records: &Records, is_mode_given: bool) -> anyhow::Result<()> {
        if !is_mode_given && (self.publish != Publish::Never || records.publishing.is_none()) {
            return self.ensure_is_within(records.publishing);
        }
        if records.publishing.is_none_or(|it| it.choice > self.choice()) {
            self.choose(self.publish, records.publishing.map_or(0, |it| it.choice.number));
        }
        Ok(())
    }

    fn ensure_is_within(&self, record: Option<Publishing>) -> anyhow::Result<()> {
        let own = self.publish;
        match record {
            _ if own == Publish::Never => {}
            None => bail!(
                "this plan.json has `--publish {own}`, but plan/publish in the store is damaged, {ADVICE}"
            ),
            Some(Publishing { choice, .. }) => ensure!(
                choice <= self.choice() || choice.mode <= own,
                "this plan.json has `--publish {own}`, but the store says that the venue was given `--publish {}`, {ADVICE}",
                choice.mode
            ),
        }
        Ok(())
    }

    /// Gives the plan's store the records of one that the venue moves from, or mends its own.
    pub(super) fn carry_over(&self, mut records: Records, store: &VenueStore) -> std::io::Result<()> {
        // A damaged record may have been that of a private venue.
        let before = Choice { number: self.publish_number.saturating_sub(1), mode: Publish::Never };
        let store = store.as_newest()?;
        records.publishing.unwrap_or(Publishing { choice: before, ..Publishing::default() }).share(&store)?;
        records.ledger.share(&store)
    }
}
