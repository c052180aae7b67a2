//! Making a venue's store, and giving it another.

use std::{thread, time::Instant};

use anyhow::{Context, bail, ensure};
use keelhaul_protocol::{
    Role,
    timing::{LEASE_RENEWAL_PERIOD, LEASE_TERM_MIN},
};
use keelhaul_recovery::Leases;
use keelhaul_store::{Standing, VenueStore};

use super::{DRAFT, Options, Plan, publishing::Records};
use crate::Config;

/// Why `init` or `up` is given another store than the plan's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StoreChange {
    /// The venue moves there, and its nodes are shut out of the old one.
    Move,
    /// The plan and the store are copies, as for a drill. The old store is left alone.
    Copy,
}

impl Plan {
    /// Takes up the store that the plan now names, where it named the one `before`, and has it agree on `--publish`.
    pub(crate) fn take_up_store(&mut self, before: &str, options: &Options) -> anyhow::Result<()> {
        // A store that is away is not needed.
        let is_in_reach = !self.is_new() && self.follow_store_key().is_ok();
        let after = self.store();
        let read = |url: &str| Records::read(&self.store_at(url).ok()?);
        let own = is_in_reach.then(|| read(&after)).flatten();
        let is_moving = options.store_change == Some(StoreChange::Move) && after != before;
        let left = is_moving.then(|| read(before)).flatten();
        own.iter().chain(&left).try_for_each(|it| self.heed_records(it, options.publish.is_some()))?;
        if self.is_new() {
            return self.found_store();
        }
        self.change_store(before, options.store_change, is_in_reach)?;
        for records in own.filter(|_| options.publish.is_some()).into_iter().chain(left) {
            // The archives do the same from their disks, so a store that takes no write need not stop this.
            _ = self.carry_over(records, &self.store_at(&after)?);
        }
        Ok(())
    }

    /// Fails if the store is in reach, and shows that this plan would publish too much.
    pub(super) fn ensure_may_keep_mode(&self) -> anyhow::Result<()> {
        let mut plan = self.clone();
        let store = plan.follow_store_key().and_then(|()| plan.store_at(&plan.store()));
        store.ok().and_then(|store| Records::read(&store)).map_or(Ok(()), |it| plan.heed_records(&it, false))
    }

    fn change_store(
        &mut self,
        before: &str,
        change: Option<StoreChange>,
        is_in_reach: bool,
    ) -> anyhow::Result<()> {
        let (after, store) = (self.store(), self.store_at(&self.store()));
        let standing = store.as_ref().ok().filter(|_| is_in_reach).and_then(|store| store.standing().ok());
        match change {
            Some(StoreChange::Move) if after != before || standing != Some(Standing::Ours) => {
                ensure_no_archive_uses(self.store_at(before), before)?;
                self.stores_to_leave.push(before.to_owned());
                self.found_store()
            }
            Some(StoreChange::Copy) if after != before => {
                let store = store?;
                let standing = store.as_newest().and_then(|store| store.standing());
                let standing = standing.with_context(|| format!("cannot read {after}"))?;
                ensure!(
                    matches!(standing, Standing::Ours | Standing::Left | Standing::Misplaced),
                    "{after}: {standing}"
                );
                ensure!(
                    !self.is_also_at(&store, before)?,
                    "{after} is no copy, but another name for {before}"
                );
                self.stores_to_leave.clear();
                self.found_store()
            }
            _ if after != before => self.follow_store(&store?, before),
            _ if self.store_id.is_none() && standing == Some(Standing::Left) => {
                bail!("{after}: {}", Standing::Left)
            }
            // A venue's store that seems empty is more likely to be unmounted than to be lost.
            _ => {
                store.iter().filter(|_| standing.is_some()).for_each(|store| self.give_first_id(store));
                Ok(())
            }
        }
    }

    /// Goes on with the same store under a new name. On one machine, that is also so if the old name leads to it no longer.
    fn follow_store(&mut self, store: &VenueStore, before: &str) -> anyhow::Result<()> {
        let after = self.store();
        let is_ours = |store: &VenueStore| store.standing().is_ok_and(|standing| standing == Standing::Ours);
        if let Ok(standing @ (Standing::Left | Standing::Misplaced)) = store.standing() {
            bail!("{after}: {standing}");
        }
        let has_gone = self.is_local && !self.store_at(before).is_ok_and(|old| is_ours(&old));
        ensure!(
            has_gone || is_ours(store) && self.is_also_at(store, before)?,
            "the venue's store is {before}, not {after}. To move it, stop the archives and add --move-store. If this \
             plan and that store are copies, as for a drill, add --store-is-copy"
        );
        self.give_first_id(store);
        Ok(())
    }

    fn is_also_at(&self, store: &VenueStore, url: &str) -> anyhow::Result<bool> {
        let Ok(other) = self.store_at(url) else { return Ok(false) };
        store.is_same_as(&other).with_context(|| format!("cannot write to {}", self.store()))
    }

    /// A store that is away, or takes no write, gets its id from a later run. The venue works without one.
    fn give_first_id(&mut self, store: &VenueStore) {
        if self.store_id.is_none() {
            self.store_id = Some(draw_id()).filter(|id| store.adopt_id(id).is_ok());
        }
    }

    fn store_at(&self, url: &str) -> anyhow::Result<VenueStore> {
        Ok(Config { store: url.to_owned(), ..self.store_config()? }.open_store()?.patient())
    }

    /// Makes the store the venue's under a new id, unless the plan is wrong or the store holds something else.
    pub(super) fn found_store(&mut self) -> anyhow::Result<()> {
        self.store_id = Some(draw_id());
        let config = self.store_config()?;
        let location = config.store_location()?;
        if self.is_new() {
            self.save_as(DRAFT)?;
        }
        let found = || {
            keelhaul_store::make(&location)?;
            let store = config.open_store()?.patient().as_newest()?;
            let is_empty = store.standing()? == Standing::Empty;
            if is_empty {
                location.ensure_is_literal().map_err(anyhow::Error::msg)?;
            }
            store.found()?;
            // Only that mark tells a plan from before a rotation's last step that it accepts dropped secrets.
            let versions = self.store_key_versions;
            if is_empty && versions.in_use > 0 && versions.oldest_valid == versions.in_use {
                store.retire_older_keys(keelhaul_archive::proofs_in)?;
            }
            anyhow::Ok(())
        };
        found().with_context(|| format!("cannot make the venue's store at {location}"))
    }

    /// Marks the stores that the venue has moved from, once the plan on disk no longer names them. Such a store may be
    /// lost, and so the reason for the move.
    pub(crate) fn leave_stores(&mut self) -> anyhow::Result<()> {
        if self.stores_to_leave.is_empty() || self.store_id.is_none() {
            return Ok(());
        }
        self.save()?;
        let refuses = |store: VenueStore| store.standing().is_ok() && store.leave().is_err();
        let mut urls = std::mem::take(&mut self.stores_to_leave);
        urls.retain(|url| self.store_at(url).is_ok_and(refuses));
        self.stores_to_leave = urls;
        Ok(())
    }

    /// The stores that the venue has moved from, and that answer but have refused their marks.
    pub fn unmarked_stores(&self) -> &[String] {
        &self.stores_to_leave
    }

    /// Whether the store shows that no sequencer or archive has ever started.
    pub(crate) fn has_never_run(&self) -> bool {
        let read = || {
            let store = self.store_config()?.open_store()?.patient();
            anyhow::Ok(store.standing()? == Standing::Ours && Leases::read(&store.for_reading(0))?.is_empty())
        };
        read().unwrap_or(false)
    }

    /// An archive's file. It fails if any node's would be wrong.
    pub(crate) fn store_config(&self) -> anyhow::Result<Config> {
        Ok(self
            .checked_configs()?
            .into_iter()
            .find(|it| it.store_key.is_some())
            .expect("there is an archive"))
    }
}

fn draw_id() -> String {
    hex::encode(rand::random::<[u8; 16]>())
}

/// Takes until a running archive would have renewed its lease. A store that cannot be listed may be lost, and so the reason
/// for the move. It cannot be marked as left either.
fn ensure_no_archive_uses(store: anyhow::Result<VenueStore>, url: &str) -> anyhow::Result<()> {
    let Some(store) = store.ok().filter(|it| it.standing().is_ok()) else {
        return Ok(());
    };
    let read = || {
        let leases = Leases::read(&store.for_reading(0)).map(|leases| leases.of(Role::Archive));
        leases.with_context(|| format!("cannot tell whether the archives still use {url}"))
    };
    let (first, end) = (read()?, Instant::now() + LEASE_TERM_MIN);
    while !first.is_empty() && Instant::now() < end {
        thread::sleep(LEASE_RENEWAL_PERIOD);
        if let Some(node) = read()?.renewed_since(&first) {
            bail!("{node} still uses {url}: stop the archives, copy the store, and run this again");
        }
    }
    Ok(())
}
