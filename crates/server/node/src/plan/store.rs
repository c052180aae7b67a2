//! Making a venue's store, and giving it another.

use std::{fs, thread, time::Instant};

use anyhow::{Context, bail, ensure};
use keelhaul_protocol::{
    Role,
    timing::{LEASE_RENEWAL_PERIOD, LEASE_TERM_MIN},
};
use keelhaul_recovery::Leases;
use keelhaul_store::{Location, Standing, VenueStore};

use super::{DRAFT, Plan};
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
    /// Takes up the store that the plan now names, in the place of the one `before`.
    pub(crate) fn change_store(&mut self, before: String, change: Option<StoreChange>) -> anyhow::Result<()> {
        let config = self.store_config()?;
        if change == Some(StoreChange::Move) {
            ensure_no_archive_uses(&Config { store: before.clone(), ..config })?;
            self.stores_to_leave.extend(self.store_spellings.drain(..).chain([before]));
            return self.found_store();
        }
        let after = &config.store;
        ensure!(
            change.is_some() || are_one_store(&before, after),
            "the venue's store is {before}, not {after}. To move it, stop the archives and add --move-store. If this \
             plan and that store are copies, as for a drill, add --store-is-copy"
        );
        ensure!(
            change.is_none() || !are_one_store(&before, after),
            "{after} is no copy, but another name for {before}"
        );
        let store = config.open_store()?.patient();
        let standing_at =
            |url| store.clone().at(url).standing().with_context(|| format!("cannot read {after}"));
        let standing = standing_at(after)?;
        ensure!(matches!(standing, Standing::Ours | Standing::Left), "{after}: {standing}");
        if change.is_some() {
            self.stores_to_leave.clear();
            self.store_spellings.clear();
        } else {
            // An older plan must not get past its store's mark by another spelling.
            ensure!(standing_at(&before)? != Standing::Left, "{before}: {}", Standing::Left);
            self.store_spellings.push(before);
        }
        self.found_store()
    }

    /// Whether a store is in reach and this venue's, so that a recovery could take it for the live one.
    pub(crate) fn still_owns(&self, store: &str) -> bool {
        let read = || {
            anyhow::Ok(
                Config { store: store.into(), ..self.store_config()? }.open_store()?.patient().standing()?,
            )
        };
        read().is_ok_and(|standing| standing == Standing::Ours)
    }

    /// For a store that is taken for the last one under a new name. A link or a rename would hide that the venue has left it.
    pub(crate) fn ensure_store_was_not_left(&self) -> anyhow::Result<()> {
        let (store, url) = (self.store_config()?.open_store()?.patient(), self.store());
        ensure!(
            !store.bears_leaving_mark().with_context(|| format!("cannot read {url}"))?,
            "the venue has moved to another store from {url}, or from one that it is a copy of, so it may lack history. \
             Name the current store, or add --move-store"
        );
        Ok(())
    }

    /// Makes the venue's store, unless the plan is wrong or the store holds something else.
    pub(crate) fn found_store(&self) -> anyhow::Result<()> {
        let config = self.store_config()?;
        let location = config.store_location()?;
        if self.is_new() {
            self.save_as(DRAFT)?;
        }
        let failure = || format!("cannot make the venue's store at {location}");
        keelhaul_store::make(&location).with_context(failure)?;
        let store = config.open_store()?.patient();
        // A move back takes the store's mark away. Until the plan on disk names that store, it owes it another.
        if !self.is_new() && store.standing().with_context(failure)? == Standing::Left {
            let mut saved = Self::open(&self.dir)?;
            saved.stores_to_leave.push(config.store.clone());
            saved.save()?;
        }
        store.found().with_context(failure)
    }

    /// Marks the stores that the venue has moved from, once the plan on disk no longer names them. Such a store may be
    /// lost, and so the reason for the move.
    pub(crate) fn leave_stores(&mut self) -> anyhow::Result<()> {
        if self.stores_to_leave.is_empty() {
            return Ok(());
        }
        let config = self.store_config()?;
        self.save()?;
        let names = Vec::from_iter(self.stores_to_leave.drain(..).filter(|store| *store != config.store));
        // A name that leads nowhere on this machine may still lead to the store on another.
        for (way, name) in names.iter().flat_map(|way| std::iter::repeat(way).zip(&names)) {
            let store = Config { store: way.clone(), ..config.clone() }.open_store();
            let Ok(store) = store.map(|store| store.at(name).patient()) else { continue };
            if store.standing().is_ok() && store.leave().is_err() {
                self.stores_to_leave.clone_from(&names);
            }
        }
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

fn are_one_store(left: &str, right: &str) -> bool {
    let place = |url: &str| {
        url.parse().map(|location| match location {
            Location::Folder(path) => Location::Folder(fs::canonicalize(&path).unwrap_or(path)),
            Location::S3 { bucket, prefix, endpoint, .. } => {
                let endpoint = endpoint.map(|it| it.trim_end_matches('/').to_ascii_lowercase());
                Location::S3 { bucket, prefix, endpoint, region: None }
            }
        })
    };
    place(left) == place(right)
}

/// Takes until a running archive would have renewed its lease. A store that cannot be listed may be lost, and so the reason
/// for the move. It cannot be marked as left either.
fn ensure_no_archive_uses(config: &Config) -> anyhow::Result<()> {
    let Some(store) = config.open_store().ok().map(VenueStore::patient).filter(|it| it.standing().is_ok())
    else {
        return Ok(());
    };
    let read = || {
        let leases = Leases::read(&store.for_reading(0)).map(|leases| leases.of(Role::Archive));
        leases.with_context(|| format!("cannot tell whether the archives still use {}", config.store))
    };
    let (first, end) = (read()?, Instant::now() + LEASE_TERM_MIN);
    while !first.is_empty() && Instant::now() < end {
        thread::sleep(LEASE_RENEWAL_PERIOD);
        if let Some(node) = read()?.renewed_since(&first) {
            bail!(
                "{node} still uses {}: stop the archives, copy the store, and run this again",
                config.store
            );
        }
    }
    Ok(())
}
