//! Rules that no gateway takes a call to for now. Their assets' instructions are parked, outside every search.

use std::{collections::BTreeSet, time::Duration};

use keelhaul_clearing::{AssetId, Lifecycle, RuleId};
use keelhaul_protocol::{Time, clerical::Fact};

use super::{
    Instructions,
    queue::{Age, Parked},
};
use crate::{
    facts::{Change, Facts},
    probe::Probe,
};

pub(super) struct Suspension {
    since: Time,
    until: Time,
    reason: String,
    /// The assets whose instructions have all been woken to wait for it.
    assets: BTreeSet<AssetId>,
}

impl Instructions {
    pub fn suspend(&mut self, rules: &[(RuleId, Duration)], facts: &Facts, now: Time) {
        for &(rule, time) in rules {
            let begin = || {
                tracing::warn!(
                    rule = rule.0,
                    seconds = time.as_secs(),
                    "instructions wait, as their rule is suspended"
                );
                Suspension {
                    since: now,
                    until: now,
                    assets: BTreeSet::new(),
                    reason: format!("instructions wait, as rule {rule} is suspended"),
                }
            };
            self.suspensions.entry(rule).or_insert_with(begin).until = now + time;
        }
        for age in Vec::from_iter(self.queue.parked.keys().copied()) {
            self.park_if_suspended(age, facts);
        }
    }

    /// It is woken when the suspension ends, or its asset changes, as by `set_rule`.
    pub(super) fn park_if_suspended(&mut self, age: Age, facts: &Facts) -> bool {
        if self.suspensions.is_empty() {
            return false;
        }
        let entry = &self.queue.entries[&age];
        let (deal, least) = (entry.instruction().deal, entry.least());
        let rule =
            facts.asset(deal.asset).map(|it| it.rule).filter(|rule| self.suspensions.contains_key(rule));
        let Some(rule) = rule else { return false };
        let (causes, quantity) = (vec![Fact::Asset(deal.asset), Fact::Rule(rule)], deal.quantity.0);
        self.queue.unpark(age);
        self.queue.park(age, Parked { nets: Vec::new(), causes, is_patient: false, quantity, least }, facts);
        true
    }

    /// Whether a fact that has changed is an asset in which still nothing can settle, as when only its mark has moved.
    pub(super) fn is_still_suspended(&mut self, fact: Fact, facts: &Facts) -> bool {
        let Fact::Asset(asset) = fact else { return false };
        let mut waits_for_rule = false;
        for (&rule, Suspension { assets, .. }) in &mut self.suspensions {
            match facts.asset(asset).is_some_and(|it| it.rule == rule) {
                true => waits_for_rule = assets.contains(&asset),
                false => _ = assets.remove(&asset),
            }
        }
        let lifecycle = Lifecycle::of(&Probe::new(facts), asset);
        if waits_for_rule
            || facts
                .asset(asset)
                .zip(facts.date)
                .is_some_and(|(record, date)| lifecycle.is_suspended(record, date))
        {
            return true;
        }
        if let Some(suspension) = facts.asset(asset).and_then(|it| self.suspensions.get_mut(&it.rule)) {
            suspension.assets.insert(asset);
        }
        false
    }

    pub(super) fn end_suspensions(&mut self, now: Time) {
        for (rule, _) in self.suspensions.extract_if(.., |_, it| it.until <= now) {
            self.queue.note(Change { fact: Fact::Rule(rule), is_gain: false });
        }
    }

    /// The oldest suspension for which any instruction waits.
    pub fn trouble(&self) -> Option<(Time, &str)> {
        let awaited = self.suspensions.iter().filter(|&(&rule, _)| self.queue.awaits(Fact::Rule(rule)));
        awaited.map(|(_, it)| (it.since, it.reason.as_str())).min()
    }
}
