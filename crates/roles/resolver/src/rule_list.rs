//! The assets that have a rule, in the order in which they got it, so that telling a gateway costs only what has changed.

use std::{
    collections::BTreeMap,
    ops::Bound::{Excluded, Unbounded},
};

use keelhaul_clearing::{AssetId, RuleId, Seq};
use keelhaul_protocol::results::rule_list::{RuleCursor, RulePage};
use keelhaul_state::{Catalog, State};

/// Trees, unlike hash tables, never stop the thread to grow.
pub(crate) struct RuleList {
    /// The transaction after which the state was loaded. Every rule that it had counts as set then.
    loaded: Seq,
    /// Each asset's rule and `cost_max`, by its last `set_rule`.
    by_change: BTreeMap<(Seq, AssetId), (RuleId, u32)>,
    changed_at: BTreeMap<AssetId, Seq>,
}

impl RuleList {
    pub fn new(state: &State, loaded: Seq) -> Self {
        let with_rules = state.catalog().assets().filter(|(_, record)| record.rule != RuleId::NONE);
        let by_change =
            with_rules.map(|(asset, record)| ((loaded, asset), (record.rule, record.cost_max))).collect();
        Self { loaded, by_change, changed_at: BTreeMap::new() }
    }

    /// Notes each `set_rule` of the transactions that have just brought about `catalog`.
    pub fn note(&mut self, changes: impl Iterator<Item = (Seq, AssetId)>, catalog: &Catalog) {
        for (seq, asset) in changes {
            if let Some(record) = catalog.asset(asset) {
                let earlier = self.changed_at.insert(asset, seq).unwrap_or(self.loaded);
                self.by_change.remove(&(earlier, asset));
                self.by_change.insert((seq, asset), (record.rule, record.cost_max));
            }
        }
    }

    /// Up to `limit` assets after a cursor, or from the beginning if that is older than this list.
    pub fn page(
        &self,
        cursor: Option<RuleCursor>,
        limit: usize,
        executed: Seq,
        catalog: &Catalog,
    ) -> RulePage {
        let after = match cursor {
            Some(RuleCursor::Within(seq, asset)) if seq == self.loaded => Some((seq, asset)),
            Some(RuleCursor::After(seq)) if seq >= self.loaded => Some((seq, AssetId(u32::MAX))),
            _ => None,
        };
        let mut rest = self.by_change.range((after.map_or(Unbounded, Excluded), Unbounded));
        let (mut assets, mut next) = (Vec::new(), RuleCursor::After(executed));
        for (&(seq, asset), &(rule, cost_max)) in rest.by_ref().take(limit) {
            assets.push((asset, rule, cost_max));
            next = if seq == self.loaded { RuleCursor::Within(seq, asset) } else { RuleCursor::After(seq) };
        }
        let is_last = rest.next().is_none();
        RulePage {
            is_first: after.is_none(),
            assets,
            next: if is_last { RuleCursor::After(executed) } else { next },
            digest: is_last.then(|| catalog.rules_digest()),
        }
    }
}

#[test]
fn pages_from_either_resolver_add_up_to_the_rules_in_force_while_those_change() {
    use keelhaul_clearing::{View, Write, execute};
    use rand::{Rng, SeedableRng};

    use crate::read_service::tests::parse;

    let (mut state, mut random) =
        (State::genesis(keelhaul_clearing::Shard::WHOLE), rand::rngs::SmallRng::seed_from_u64(1));
    for asset in 0..20 {
        let listing = parse(&format!(r#"{{"op":"list_asset","asset":{asset},"symbol":"S","kind":"cash"}}"#));
        execute(&listing, &mut state, &mut keelhaul_rule_engine::Runner::new());
    }
    let mut lists = [(); 2].map(|()| RuleList::new(&state, Seq(0)));
    let (mut known, mut cursor, mut whole_count) = (BTreeMap::new(), None, 0);
    for seq in (1..5_000).map(Seq) {
        let (asset, rule) = (AssetId(random.random_range(0..20)), RuleId(random.random_range(0..3)));
        let record = Box::new(keelhaul_clearing::Asset { rule, ..state.asset(asset).unwrap().clone() });
        state.apply(&Write::Asset { asset, record });
        lists.iter_mut().for_each(|list| list.note([(seq, asset)].into_iter(), state.catalog()));
        if random.random_ratio(1, 50) {
            lists[random.random_range(0..2)] = RuleList::new(&state, seq);
        }
        let page = lists[usize::from(random.random_ratio(1, 4))].page(cursor, 4, seq, state.catalog());
        known.retain(|_, _| !page.is_first);
        known.extend(page.assets.iter().map(|&(asset, rule, _)| (asset, rule)));
        known.retain(|_, rule| *rule != RuleId::NONE);
        cursor = Some(page.next);
        if page.digest.is_some() {
            let in_force = state.catalog().assets().map(|(asset, it)| (asset, it.rule));
            assert_eq!(known, in_force.filter(|it| it.1 != RuleId::NONE).collect());
            whole_count += usize::from(page.assets.len() == 1);
        }
    }
    assert!(whole_count > 3_000, "only {whole_count} changes were told by themselves");
}
