//! Which generation is the last that counts, where each earlier one was cut off, and what recoveries could not restore.
//!
//! A recovery takes the store for a new generation first, and stores that generation's lineage once its backup is whole. So one
//! that was interrupted before leaves a generation without a lineage, which never ran and is passed over.

use std::collections::BTreeMap;

use anyhow::{Context, bail};
use keelhaul_clearing::Seq;
use keelhaul_history::Tables;
use keelhaul_protocol::{Role, archive::Position, recoveries::Recoveries};
use keelhaul_store::{Object, Standing, VenueStore, if_intact};
use serde::{Deserialize, Serialize};

use crate::{Kept, Sources, lease::Leases};

const FOLDER: &str = "generations";

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Lineage {
    /// The generation that a recovery goes on from.
    #[serde(skip)]
    pub generation: u32,
    /// For each earlier one, the last entry of its log that was kept.
    pub cuts: BTreeMap<u32, Position>,
    /// The first and last transaction of each stretch that came from the base ledger, without its ids.
    /// Nothing in the backup or the tables tells those from transactions that never had any.
    pub lost: Vec<(u64, u64)>,
    /// What brokers are told of each recovery, and the ids of the keys that it made. The plan has this too.
    #[serde(default)]
    pub recoveries: Recoveries,
    /// For each earlier generation, the last transaction of its tables that counts. The plan has this too.
    pub tables_kept: Vec<u64>,
    /// What the recovery that made it had to report, until it has run. That one may have been interrupted before it could.
    /// The archives read this, `cuts` and `recoveries` for good, to judge the records of earlier closes.
    #[serde(default)]
    unfinished: Option<Kept>,
    /// Where the logs showed that recovery the history to end, if it has given out no plan and no folder for a node to run
    /// on. So if the old folders are still current, nothing can have followed.
    #[serde(skip)]
    pub known_end: Option<Seq>,
}

/// The newest generation that the operator's own files show.
fn newest_known(sources: &Sources) -> u32 {
    sources.folders.iter().filter_map(|folder| folder.generation).fold(sources.store.generation(), u32::max)
}

/// A number that no recovery from this store has used, finished or not.
pub(crate) fn unused_generation(sources: &Sources) -> anyhow::Result<u32> {
    let marked = marked_generation(&sources.store)?.unwrap_or(0);
    Ok(Lineage::read(sources)?.generation.max(marked) + 1)
}

/// The generation that the store is marked for. It has none if the marks are lost, but its tables prove whose it is.
pub(crate) fn marked_generation(store: &VenueStore) -> anyhow::Result<Option<u32>> {
    // A view remembers the first successor that it met, and there may be a later one by now.
    let store = store.of_generation(store.generation());
    Ok(match store.standing().context("cannot read the store")? {
        Standing::Ours | Standing::Rival => Some(store.generation()),
        // Only that generation is told if the venue has left the store.
        Standing::Outdated(generation) | Standing::Superseded(generation) => {
            marked_generation(&store.of_generation(generation))?
        }
        Standing::Empty if Tables::open(&store.for_reading(0))?.last() > Seq(0) => None,
        other => bail!("{other}"),
    })
}

impl Lineage {
    pub fn read(sources: &Sources) -> anyhow::Result<Self> {
        let store = sources.store.for_reading(0);
        let objects = store.private();
        // A generation that has run counts even if its lineage is lost.
        let last_run = Leases::read(&store)?.generations().max().unwrap_or(0);
        let mut generation = last_run.max(newest_known(sources));
        for Object { key, .. } in objects.list(FOLDER)? {
            let finished = if_intact(objects.get(&key))?.and_then(|_| key.rsplit('/').next()?.parse().ok());
            generation = generation.max(finished.unwrap_or(0));
        }
        let stored = match objects.get(&format!("{FOLDER}/{generation}")) {
            Err(error) if keelhaul_store::is_damage(&error) => {
                // There is no telling what an earlier recovery lost.
                Self { lost: Vec::from_iter((generation > 0).then_some((1, u64::MAX))), ..Self::default() }
            }
            json => serde_json::from_slice(&json?)?,
        };
        let both = [&stored.tables_kept[..], sources.store.tables_kept()];
        let least = |earlier: usize| both.iter().filter_map(|kept| kept.get(earlier).copied()).min();
        let tables_kept = (0..).map_while(least).collect();
        let unfinished = stored.unfinished.filter(|_| last_run < generation);
        let has_old_logs = newest_known(sources) < generation
            && sources.folders.iter().any(|folder| folder.node.role == Role::Sequencer);
        let known_end =
            unfinished.as_ref().filter(|it| it.is_end_known && has_old_logs).map(|it| Seq(it.kept_through));
        Ok(Self { generation, tables_kept, unfinished, known_end, ..stored })
    }

    /// What the operator is told: what a pass over this generation has kept, with what was lost or in doubt in making it.
    pub fn with_unfinished(&self, kept: &Kept) -> Kept {
        let mut kept = kept.clone();
        let Some(earlier) = self.unfinished.clone() else { return kept };
        if earlier.certain_through < earlier.kept_through {
            kept.certain_through = kept.certain_through.min(earlier.certain_through);
            kept.may_keep_struck |= earlier.may_keep_struck;
        }
        kept.bridged
            .retain(|own| !earlier.bridged.iter().any(|it| it.first <= own.first && own.last <= it.last));
        kept.bridged.splice(..0, earlier.bridged);
        kept.left_out.splice(..0, earlier.left_out);
        kept.correction = earlier.correction.or(kept.correction);
        kept.unsigned = kept.unsigned.or(earlier.unsigned);
        kept.streams_lost_through = kept.streams_lost_through.max(earlier.streams_lost_through);
        kept
    }

    /// Makes the generation of `store` count, as the one that goes on from `cut` in this one's log, and from
    /// `tables_end` in the tables.
    pub fn succeed(
        &mut self,
        cut: Position,
        tables_end: Seq,
        kept: &Kept,
        store: &VenueStore,
    ) -> anyhow::Result<()> {
        self.tables_kept.resize(store.generation() as usize, u64::MAX);
        self.tables_kept.iter_mut().for_each(|last| *last = tables_end.0.min(*last));
        self.cuts.insert(self.generation, cut);
        self.lost.iter_mut().for_each(|(_, last)| *last = cut.seq.0.min(*last));
        self.lost.extend(kept.lost());
        self.unfinished = Some(self.with_unfinished(kept));
        let key = format!("{FOLDER}/{}", store.generation());
        store.private().put(&key, serde_json::to_vec(&self)?.into()).context("cannot write to the store")
    }
}

#[test]
fn a_store_that_was_left_is_refused_whichever_generation_the_plan_names() {
    let first = VenueStore::simulated(&keelhaul_store::MemoryStore::default());
    let second = first.of_generation(1);
    second.take_over().unwrap();
    let views = [0, 1, 2].map(|generation| first.of_generation(generation));
    assert!(views.iter().all(|view| marked_generation(view).unwrap() == Some(1)));

    second.with_id(Some("next")).leave().unwrap();
    for view in &views {
        assert_eq!(marked_generation(view).map_err(|it| it.to_string()), Err(Standing::Left.to_string()));
    }
}
