//! Whether the state of which an earlier generation made a record is part of the history that recoveries have kept.
//!
//! Each recovery says in `generations/NUMBER` what it went on from, and what it kept of that. A record counts if every one
//! since its generation kept the history unchanged as far as its close.

use std::{collections::BTreeMap, io};

use keelhaul_clearing::Seq;
use keelhaul_protocol::recoveries::Recoveries;
use keelhaul_store::VenueStore;
use serde::{Deserialize, de::IgnoredAny};

use super::if_present;

/// As much as is needed of what `keelhaul-recovery` stores.
#[derive(Deserialize)]
struct Lineage {
    /// The last key is the generation that it went on from.
    cuts: BTreeMap<u32, IgnoredAny>,
    #[serde(default)]
    recoveries: Recoveries,
    #[serde(rename = "unfinished")]
    kept: Option<Kept>,
}

#[derive(Deserialize)]
struct Kept {
    executed_after: u64,
    unsigned: Option<Stretch>,
    correction: Option<IgnoredAny>,
}

#[derive(Deserialize)]
struct Stretch {
    first: u64,
}

impl Lineage {
    /// The last transaction after which its predecessor is known to have had the same state.
    fn unchanged_through(&self) -> Option<u64> {
        let (kept, (own, earlier)) = (self.kept.as_ref()?, self.recoveries.0.split_last()?);
        let unknown = earlier.iter().rev().take_while(|it| it.generation.is_none());
        let told = unknown.chain([own]).map(|it| it.kept_through);
        // A wrong balance need not have changed any result. Only the checkpoint that a correction began with had a true root.
        let proven = kept.correction.map(|_| kept.executed_after);
        told.chain(proven).chain(kept.unsigned.as_ref().map(|it| it.first.saturating_sub(1))).min()
    }
}

/// Whether the store's generation had the same state after a transaction as the one that made a record there.
pub(super) fn is_kept(store: &VenueStore, maker: u32, at: Seq) -> io::Result<bool> {
    // No recovery keeps tables of a history that it changes, so these need no reading.
    if store.tables_kept().get(maker as usize).is_some_and(|&kept| at.0 <= kept) {
        return Ok(true);
    }
    let mut generation = store.generation();
    while generation > maker {
        let key = format!("generations/{generation}");
        let Some(json) = if_present(store.private().get(&key))? else { return Ok(false) };
        let lineage: Lineage = serde_json::from_slice(&json)?;
        match lineage.cuts.keys().rfind(|&&it| it < generation) {
            Some(&earlier) if lineage.unchanged_through() >= Some(at.0) => generation = earlier,
            _ => return Ok(false),
        }
    }
    // A recovery that was interrupted is nobody's predecessor.
    Ok(generation == maker)
}

#[cfg(test)]
mod tests {
    use keelhaul_store::MemoryStore;
    use serde_json::{Value, json};

    use super::*;

    /// Stores a lineage as 0.6.0 did, of a recovery that executed from transaction 40 on, and whose tables ended with 10.
    fn recover(store: &VenueStore, generation: u32, told: &[(bool, u64)], mut kept: Value) -> VenueStore {
        let next = store.of_generation(generation).keeping(&vec![10; generation as usize]);
        next.take_over().unwrap();
        let recovery = |&(is_named, kept_through): &(bool, u64)| {
            let name = is_named.then(keelhaul_protocol::settlement::GenerationName::default);
            json!({"generation": name, "kept_through": kept_through, "loss": "nothing", "first_keys": []})
        };
        kept["executed_after"] = 40.into();
        let lineage = json!({
            "cuts": {store.generation().to_string(): keelhaul_protocol::archive::Position::default()},
            "lost": [],
            "recoveries": Vec::from_iter(told.iter().map(recovery)),
            "tables_kept": next.tables_kept(),
            "unfinished": kept,
        });
        next.private().put(&format!("generations/{generation}"), lineage.to_string().into()).unwrap();
        next
    }

    fn last_kept(store: &VenueStore, maker: u32) -> u64 {
        (0..=200).rfind(|&at| is_kept(store, maker, Seq(at)).unwrap()).unwrap_or(0)
    }

    #[test]
    fn a_record_counts_as_far_as_one_recovery_kept_the_state_unchanged() {
        for (told, kept, last) in [
            (&[(true, 100)][..], json!({"unsigned": null}), 100),
            (&[(true, 100)], json!({"correction": {"results_change_from": null}}), 40),
            (&[(true, 100)], json!({"unsigned": {"first": 71, "last": 100}}), 70),
            (&[(false, 60), (true, 100)], json!({}), 60),
        ] {
            let store = recover(&VenueStore::simulated(&MemoryStore::default()), 1, told, kept);
            assert_eq!([last_kept(&store, 0), last_kept(&store, 1)], [last, 200]);
        }
    }

    #[test]
    fn a_record_must_have_been_kept_by_every_recovery_since_and_by_no_earlier_one() {
        let first = recover(&VenueStore::simulated(&MemoryStore::default()), 1, &[(true, 50)], json!({}));
        let third = recover(&first, 3, &[(true, 50), (true, 90)], json!({}));
        assert_eq!([0, 1, 2, 3, 4].map(|maker| last_kept(&third, maker)), [50, 90, 10, 200, 0]);

        third.private().delete("generations/1").unwrap();
        assert_eq!([0, 1].map(|maker| last_kept(&third, maker)), [10, 90]);
    }
}
