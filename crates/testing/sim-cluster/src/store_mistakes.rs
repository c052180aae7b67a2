//! What operators and their scripts do to a store: they delete or spoil an object, copy one over another, or start an
//! archive before the store is mounted. A bad sector makes an object unreadable.
//!
//! The archives can mend only what they hold. So an object is harmed only while most of them are healthy, and from then
//! on they do not all lose their disks until they have had time to check the store.

use std::time::Duration;

use keelhaul_history_checker::{Check, Violation};
use keelhaul_protocol::{Role, Time};
use keelhaul_store::Store;
use rand::{Rng, SeedableRng, seq::IndexedRandom};

use crate::{Coverage, SeededRng, cluster::Cluster, count, scenario::pick};

/// Each is as likely as any other, however many objects it has.
const FOLDERS: [&str; 8] = [
    "backup/0/pieces",
    "backup/0/pieces",
    "backup/0",
    "backup/0/snapshots",
    "snapshots",
    "index",
    "legs",
    "transactions",
];
const MISTAKES: [Mistake; 5] =
    [Mistake::Delete, Mistake::Flip, Mistake::CopyOver, Mistake::Unmount, Mistake::BadSector];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Mistake {
    Delete,
    Flip,
    CopyOver,
    Unmount,
    BadSector,
}

pub(crate) struct StoreMistakes {
    rng: SeededRng,
    /// Whether this run has any.
    is_careless: bool,
    /// When the store is mounted for the archive that lacks it.
    mount_at: Time,
}

impl StoreMistakes {
    pub fn new(seed: u64) -> Self {
        let mut rng = SeededRng::seed_from_u64(seed.rotate_left(32));
        Self { is_careless: rng.random_ratio(1, 3), rng, mount_at: Time::MAX }
    }

    /// Makes a mistake, perhaps.
    pub fn deal(&mut self, cluster: &mut Cluster, coverage: &mut Coverage) {
        MISTAKES.iter().for_each(|mistake| count(coverage, format_args!("store: {mistake:?}"), 0));
        let (mistake, archives) = (pick(&mut self.rng, &MISTAKES), cluster.of(Role::Archive));
        let healthy_count = archives.iter().filter(|&&id| cluster.report(id).is_ready()).count();
        let is_dealt = match mistake {
            _ if !self.is_careless => false,
            Mistake::Unmount => self.unmount(cluster),
            _ => healthy_count > archives.len() / 2 && self.harm(mistake, cluster).is_some(),
        };
        count(coverage, format_args!("store: {mistake:?}"), is_dealt.into());
    }

    fn unmount(&mut self, cluster: &mut Cluster) -> bool {
        if cluster.unmounted.is_some() {
            return false;
        }
        let archive = pick(&mut self.rng, &cluster.of(Role::Archive));
        cluster.kill(archive);
        cluster.unmounted = Some(archive);
        self.mount_at = cluster.world.now() + Duration::from_millis(self.rng.random_range(200..4_000));
        true
    }

    fn harm(&mut self, mistake: Mistake, cluster: &mut Cluster) -> Option<()> {
        let (store, folder) = (&cluster.store, pick(&mut self.rng, &FOLDERS));
        // Once the archives have pruned a file of transactions, only the operator can put it back.
        (folder != "transactions" || cluster.scenario.archive.history_ms > 0).then_some(())?;
        let objects = store.list(folder).ok()?;
        let (key, other) = (&objects.choose(&mut self.rng)?.key, &objects.choose(&mut self.rng)?.key);
        let mut bytes = store.get(if mistake == Mistake::CopyOver { other } else { key }).ok()?.to_vec();
        if mistake == Mistake::Flip {
            let bit = self.rng.random_range(0..=bytes.len() * 8);
            *bytes.get_mut(bit / 8)? ^= 1 << (bit % 8);
        }
        cluster.is_store_harmed = true;
        match mistake {
            Mistake::Delete => store.delete(key).ok()?,
            Mistake::BadSector => store.make_unreadable(key),
            _ => store.put(key, bytes.into()).ok()?,
        }
        Some(())
    }

    /// A store that nobody has harmed must never be taken for damaged.
    pub fn check(&self, coverage: &Coverage) -> Result<(), Violation> {
        match coverage
            .iter()
            .find(|&(name, &times)| !self.is_careless && name.ends_with(" mended") && times > 0)
        {
            Some((name, times)) => {
                Err(Check::Durable.fails(format!("nothing was harmed, yet {times} {name}")))
            }
            None => Ok(()),
        }
    }

    /// Holds an archive without its store to what is promised of it, and restarts it with the store when it is time.
    pub fn step(&mut self, cluster: &mut Cluster) -> Result<(), Violation> {
        let Some(archive) = cluster.unmounted.filter(|_| cluster.world.now() >= self.mount_at) else {
            return Ok(());
        };
        let written = cluster.empty_folder.list("").unwrap_or_default();
        if cluster.report(archive).is_ready() || !written.is_empty() {
            return Err(
                Check::Durable.fails(format!("{archive} took an empty store for its own: {written:?}"))
            );
        }
        cluster.kill(archive);
        cluster.unmounted = None;
        Ok(())
    }
}
