//! What a request is expected to take. A *price* is a time for which everything behind the request in the log waits.
//!
//! Prices only have to be right relative to each other, since the window measures how much of them the cluster gets
//! through.

use std::{
    collections::BTreeMap,
    ops::{AddAssign, SubAssign},
    time::Duration,
};

use keelhaul_clearing::{AssetId, Operation, RuleId, SETTLE_COST_MAX, Seq, Transaction};
use keelhaul_protocol::{
    Time,
    results::{
        Progress,
        rule_list::{RuleCursor, RulePage},
    },
};
use keelhaul_rules::worst_case_time;
use rustc_hash::FxHashMap;

use super::window::{STALL_MIN, scaled};
use crate::call::Submission;

/// The price of the checks and legs of one movement, with its way through the log and onto the disks.
const MOVEMENT_TIME: Duration = Duration::from_micros(1);
/// So many bytes of references and memos are priced as one movement.
const NOTE_BYTES_PER_MOVEMENT: usize = 256;
/// Until a broker's calls are measured, each is taken to be a costly one that all the executors share.
const COSTLY_CALL_TIME: Duration = Duration::from_micros(640);
/// With few executors it is held to this, so that a guess does not hold back a market's opening for long.
const FIRST_CALL_TIME_MAX: Duration = Duration::from_micros(90);
/// A broker's calls are priced at the mean of about so many of its latest, or of as many as it has under way.
const CALLS_REMEMBERED: u32 = 256;
/// That mean has *settled* once so many calls have been made since it last doubled.
const SETTLING_CALLS: u32 = 600;
/// Calls that take over so many times that mean are a *surprise*.
const SURPRISE_FACTOR: f64 = 8.0;

/// What can be known of some transactions before they run.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Size {
    /// So counts a transaction that moves nothing, an item, an account of a range, and the request itself.
    pub movements: u32,
    /// Calls to rules.
    pub calls: u32,
    /// The accounts that may get another broker.
    pub moves: u32,

    /// The longest that all of the calls can take.
    pub worst: Duration,
}

impl AddAssign for Size {
    fn add_assign(&mut self, other: Self) {
        self.movements += other.movements;
        self.calls += other.calls;
        self.moves += other.moves;
        self.worst += other.worst;
    }
}

impl SubAssign for Size {
    fn sub_assign(&mut self, other: Self) {
        self.movements -= other.movements;
        self.calls -= other.calls;
        self.moves -= other.moves;
        self.worst -= other.worst;
    }
}

impl Size {
    /// That of a request with nothing in it.
    pub const EMPTY_REQUEST: Self = Self { movements: 1, calls: 0, moves: 0, worst: Duration::ZERO };
}

/// How many movements the notes of a request's first transactions count as. Each is taken to be of the mean size.
pub(super) fn movements_for_notes(submission: &Submission, count: u32) -> u32 {
    let bytes = submission.notes.bytes().len() * count as usize;
    (bytes / (submission.transactions.len() * NOTE_BYTES_PER_MOVEMENT)) as u32
}

/// The price of a request without its calls.
pub(super) fn fixed(size: Size) -> Duration {
    MOVEMENT_TIME * size.movements
}

/// Which assets have a rule.
#[derive(Default)]
pub(crate) struct AssetRules {
    /// A resolver announces this digest of the assets' rules, so that a gateway asks for them only when they change.
    pub digest: u64,
    /// Whether a query for them is under way.
    pub is_asking: bool,
    /// Until it is, a gateway that has just started cannot count any request's calls.
    pub is_known: bool,
    /// Changes whenever a request may have another size than before.
    pub(super) version: u32,
    /// How far it has read their list, and the transaction after which it last did.
    pub cursor: Option<RuleCursor>,
    pub read_after: Seq,
    has_more: bool,
    calls: Calls,
    /// A list that is being read anew, and takes the place of `calls` once it is whole.
    next_calls: Option<Calls>,
    /// The rules whose calls were struck, and until when none is taken.
    suspended_until: BTreeMap<RuleId, Time>,
}

#[derive(Default)]
struct Calls {
    /// Each asset's rule and `cost_max`. Only the venue chooses the keys, so an unkeyed hash cannot be flooded.
    by_asset: FxHashMap<AssetId, (RuleId, u32)>,
    /// How many assets have each `cost_max`.
    counts: BTreeMap<u32, i32>,
}

impl Calls {
    fn set(&mut self, asset: AssetId, call: Option<(RuleId, u32)>) {
        let before = match call {
            Some(call) => self.by_asset.insert(asset, call),
            None => self.by_asset.remove(&asset),
        };
        for ((_, cost_max), change) in call.map(|it| (it, 1)).into_iter().chain(before.map(|it| (it, -1))) {
            let count = self.counts.remove(&cost_max).unwrap_or(0) + change;
            self.counts.extend((count > 0).then_some((cost_max, count)));
        }
    }
}

impl AssetRules {
    /// Whether there is more of the list to read. A resolver's progress may be older than the last page.
    pub fn is_behind(&self, progress: &Progress) -> bool {
        self.has_more || (self.digest != progress.rules_digest && progress.executed >= self.read_after)
    }

    /// Takes in the next page of the list.
    pub fn learn(&mut self, seq: Seq, page: &RulePage) {
        if page.is_first {
            self.next_calls = Some(Calls::default());
        }
        for &(asset, rule, cost_max) in &page.assets {
            let call = (rule != RuleId::NONE).then_some((rule, cost_max));
            self.next_calls.as_mut().unwrap_or(&mut self.calls).set(asset, call);
        }
        (self.cursor, self.read_after, self.has_more) = (Some(page.next), seq, page.digest.is_none());
        let Some(digest) = page.digest else { return };
        if let Some(calls) = self.next_calls.take() {
            self.calls = calls;
        }
        let has_changed = !self.is_known || digest != self.digest;
        (self.digest, self.is_known) = (digest, true);
        self.version = self.version.wrapping_add(has_changed.into());
    }

    /// Takes in for how much longer some rules are suspended.
    pub fn suspend(&mut self, rules: &[(RuleId, Duration)], now: Time) {
        self.suspended_until.retain(|_, until| now < *until);
        for &(rule, time) in rules {
            let is_news = self.suspended_until.insert(rule, now.saturating_add(time)).is_none();
            self.version = self.version.wrapping_add(is_news.into());
        }
    }

    /// An asset's rule if that is suspended, and for how much longer.
    #[inline]
    pub(super) fn suspension_of(&self, asset: AssetId, now: Time) -> Option<(RuleId, Duration)> {
        if self.suspended_until.is_empty() {
            return None;
        }
        let (rule, _) = self.calls.by_asset.get(&asset)?;
        Some((*rule, self.suspended_until.get(rule)?.checked_sub(now)?))
    }

    /// Only the state says which asset an instruction or a reservation is in, so each counts as a call to the worst rule.
    /// What they turn out to take then sets the broker's price for a call.
    fn calls_of_unknown_assets(&self, count: u32) -> Size {
        let Some(&cost_max) = self.calls.counts.keys().next_back() else { return Size::default() };
        let time_max = worst_case_time(SETTLE_COST_MAX as u32) + worst_case_time(0) * count;
        Size { calls: count, worst: time_max.min(worst_case_time(cost_max) * count), ..Size::default() }
    }

    /// The size of some transactions with one more.
    pub(super) fn add(&self, mut size: Size, transaction: &Transaction) -> Size {
        size.movements += transaction.operation.steps();
        size.moves +=
            u32::from(matches!(transaction.operation, Operation::SetAccount { broker: Some(_), .. }));
        if transaction.operation.calls_unnamed_rules() {
            size += self.calls_of_unknown_assets(transaction.operation.steps());
        }
        transaction.called_assets().for_each(|asset| size += self.call_of(asset));
        size
    }

    /// The size of one call to an asset's rule.
    #[inline]
    pub(super) fn call_of(&self, asset: AssetId) -> Size {
        let call = |&(_, cost_max)| Size { calls: 1, worst: worst_case_time(cost_max), ..Size::default() };
        self.calls.by_asset.get(&asset).map_or(Size::default(), call)
    }
}

/// What one broker's latest calls took, as the resolvers measured it. Both sums fade as it makes more calls.
#[derive(Clone, Copy, Default)]
pub(super) struct CallTimes {
    first_guess: f64,
    calls: f64,
    seconds: f64,
    /// What each call of its last request took.
    latest: Duration,
    /// How many calls it has made since the mean last doubled, and the least that the mean has been meanwhile.
    steady_calls: u32,
    least_mean: f64,
}

impl CallTimes {
    pub fn new(executors: usize) -> Self {
        let first_guess = (COSTLY_CALL_TIME / executors.max(1) as u32).min(FIRST_CALL_TIME_MAX);
        Self { first_guess: first_guess.as_secs_f64(), ..Self::default() }
    }

    /// Those of a broker that has made no call.
    pub fn unmeasured(&self) -> Self {
        Self { first_guess: self.first_guess, ..Self::default() }
    }

    /// Takes in what a request's calls were said to take, while `under_way` more are to be priced. A machine may have paused
    /// in one of them, so a surprise counts in full only if the next request bears it out, or no pause explains it.
    /// A first result is believed, since a guess is no better.
    pub fn add(&mut self, calls: u32, time: Duration, under_way: u32) {
        let Some(each) = time.checked_div(calls) else { return };
        let credible = scaled(Duration::from_secs(1), SURPRISE_FACTOR * self.mean()).max(self.latest);
        let doubted = if self.is_measured() { STALL_MIN } else { Duration::ZERO };
        let believed = time.min(credible * calls).max(time.saturating_sub(doubted));
        let remembered = f64::from(CALLS_REMEMBERED.max(under_way));
        let kept = (-f64::from(calls) / remembered).exp();
        let weight = (1.0 - kept) * remembered;
        self.calls = self.calls * kept + weight;
        self.seconds = self.seconds * kept + weight * believed.as_secs_f64() / f64::from(calls);
        self.latest = each;
        if self.mean() > 2.0 * self.least_mean {
            (self.steady_calls, self.least_mean) = (0, self.mean());
        }
        self.steady_calls = self.steady_calls.saturating_add(calls);
        self.least_mean = self.least_mean.min(self.mean());
    }

    /// The best guess at what a request will take.
    pub fn price(&self, size: Size) -> Duration {
        match size.calls {
            0 => fixed(size),
            calls => fixed(size) + scaled(Duration::from_secs(calls.into()), self.mean()),
        }
    }

    pub fn is_measured(&self) -> bool {
        self.calls > 0.0
    }

    /// Whether the mean has held for so many calls that it is no rule's cold start, nor a pause of the machines.
    pub fn is_settled(&self) -> bool {
        self.steady_calls >= SETTLING_CALLS
    }

    /// What each call of its last request took, if that was a surprise, and otherwise nothing.
    pub fn surprise(&self) -> Duration {
        if self.latest.as_secs_f64() > SURPRISE_FACTOR * self.mean() { self.latest } else { Duration::ZERO }
    }

    fn mean(&self) -> f64 {
        if self.is_measured() { self.seconds / self.calls } else { self.first_guess }
    }
}

#[test]
fn a_settle_counts_as_its_items_with_the_worst_rule_and_a_range_as_its_accounts() {
    let size = |rules: &AssetRules, text: String| {
        rules.add(Size::default(), &keelhaul_clearing::json::parse(text.as_bytes(), None).unwrap())
    };
    let settle = |count| {
        let items = Vec::from_iter((0..count).map(|id| format!(r#"{{"seller":1,"buyer":2,"ref":{id}}}"#)));
        format!(r#"{{"op":"settle","by":1,"items":[{}]}}"#, items.join(","))
    };
    let mut rules = AssetRules::default();
    assert_eq!(size(&rules, settle(9)), Size { movements: 9, ..Size::default() });

    rules.learn(
        Seq(1),
        &RulePage::whole(
            Seq(1),
            1,
            vec![(AssetId(1), RuleId(1), 10_000_000), (AssetId(2), RuleId(2), 1_000)],
        ),
    );
    let worst = 3 * worst_case_time(10_000_000);
    assert_eq!(size(&rules, settle(3)), Size { movements: 3, calls: 3, worst, ..Size::default() });
    assert!(size(&rules, settle(256)).worst < 17 * worst_case_time(10_000_000));
    let range = r#"{"op":"pay_holders","by":1,"asset":1,"first":0,"count":700}"#;
    assert_eq!(size(&rules, range.to_owned()), Size { movements: 700, ..Size::default() });
}

#[test]
fn a_list_of_rules_that_begins_anew_counts_only_once_it_is_whole_and_a_change_at_once() {
    let mut rules = AssetRules::default();
    let mut learn = |is_first, digest, asset, rule, cost_max| {
        let assets = vec![(AssetId(asset), RuleId(rule), cost_max)];
        rules.learn(Seq(1), &RulePage { is_first, assets, next: RuleCursor::After(Seq(1)), digest });
        (rules.calls.by_asset.len(), rules.calls_of_unknown_assets(1).worst)
    };
    assert_eq!(learn(true, Some(1), 1, 1, 9_000), (1, worst_case_time(9_000)));
    assert_eq!(learn(true, None, 2, 1, 5_000), (1, worst_case_time(9_000)));
    assert_eq!(learn(false, Some(2), 3, 1, 1_000), (2, worst_case_time(5_000)));
    assert_eq!(learn(false, Some(3), 2, 0, 0), (1, worst_case_time(1_000)));
}
