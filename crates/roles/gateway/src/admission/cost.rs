//! The most that a request can take to execute, as far as can be known before it is sequenced.

use std::time::Duration;

use keelhaul_clearing::{AssetId, BrokerId, Operation, Packed, RuleId, Transaction};
use keelhaul_protocol::Time;
use rustc_hash::FxHashMap;

use crate::call::Submission;

/// What is set aside for the checks and legs of one movement, with its way through the log and onto the disks.
const MOVEMENT_TIME: Duration = Duration::from_micros(2);
/// A broker's request may hold so many movements, which keep a resolver busy for about 10 ms.
const REQUEST_MOVEMENTS_MAX: u32 = 20_000;
/// A request needs a trial if one of its transactions can take this long, as any rule with a loop can at the default
/// `cost_max`. Trying quicker ones would double the executors' work on an ordinary day.
const TRIAL_THRESHOLD: Duration = Duration::from_millis(10);
/// A rule is *popular* once so many brokers have called it at this gateway, in this period or the one before.
const POPULAR_CALLERS_MIN: usize = 12;
const POPULARITY_PERIOD: Duration = Duration::from_secs(10);
/// An urgent request of the venue's holds no more transactions than this, so that it cannot be a flood itself.
const URGENT_TRANSACTIONS_MAX: usize = 256;

/// The most that some transactions can take.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Cost {
    /// A transaction that moves nothing counts as one, and so does the request itself.
    movements: u32,
    /// Calls to rules.
    pub calls: usize,
    /// The longest that those calls to rules can take, one after another. They usually take far less.
    pub rules: Duration,
    /// The same, for the one transaction that can take longest.
    pub longest: Duration,
    /// Whether one of the calls is to a rule that is not popular.
    pub calls_unpopular_rule: bool,
}

impl Cost {
    /// The time of the checks and legs, which is always about the same.
    pub fn fixed(self) -> Duration {
        MOVEMENT_TIME * self.movements
    }

    pub fn needs_trial(self) -> bool {
        self.longest >= TRIAL_THRESHOLD
    }
}

/// The most that one request may take.
#[derive(Clone, Copy)]
pub(crate) struct RequestLimit {
    /// The longest that its calls to rules can take together.
    pub rules: Duration,
    /// The same, if all its calls are in one transaction.
    pub single: Duration,
    /// On a quiet venue a request may make as many calls as one group can, whatever they may take.
    pub is_quiet: bool,
}

impl RequestLimit {
    fn allows(self, cost: Cost) -> bool {
        const GROUP_CALLS_MAX: usize = 16;
        let limit = match cost {
            _ if self.is_quiet && cost.calls <= GROUP_CALLS_MAX => Duration::MAX,
            _ if cost.rules == cost.longest => self.single,
            _ => self.rules,
        };
        cost.rules <= limit && cost.movements <= REQUEST_MOVEMENTS_MAX
    }
}

/// The longest that a call can take, for every asset that has a rule. A resolver works that out from the rule's code
/// and the asset's `cost_max`.
#[derive(Default)]
pub(crate) struct CallTimes {
    /// A resolver announces this digest of the assets' rules, so that a gateway asks for the times only when they change.
    pub digest: u64,
    /// Whether a query for the times is under way.
    pub is_asking: bool,
    /// The microseconds, and the rule's place in `callers`. Only the venue chooses the keys, so an unkeyed hash
    /// cannot be flooded.
    assets: FxHashMap<AssetId, (u32, usize)>,
    callers: Vec<Callers>,
    counted_since: Time,
}

/// Who has lately called a rule.
#[derive(Default)]
struct Callers {
    brokers: Vec<BrokerId>,
    was_popular: bool,
}

impl Callers {
    /// Notes a caller, and says whether the rule is popular.
    fn add(&mut self, broker: BrokerId) -> bool {
        if self.brokers.len() < POPULAR_CALLERS_MIN && !self.brokers.contains(&broker) {
            self.brokers.push(broker);
        }
        self.was_popular || self.brokers.len() == POPULAR_CALLERS_MIN
    }
}

impl CallTimes {
    pub fn learn(&mut self, digest: u64, times: &[(AssetId, RuleId, u32)]) {
        let mut places = FxHashMap::default();
        let mut place_of = |rule| {
            let next = places.len();
            *places.entry(rule).or_insert(next)
        };
        self.digest = digest;
        self.assets = times.iter().map(|&(asset, rule, micros)| (asset, (micros, place_of(rule)))).collect();
        self.callers = places.iter().map(|_| Callers::default()).collect();
    }

    pub fn advance(&mut self, now: Time) {
        if now >= self.counted_since + POPULARITY_PERIOD {
            self.counted_since = now;
            for callers in &mut self.callers {
                callers.was_popular = std::mem::take(&mut callers.brokers).len() == POPULAR_CALLERS_MIN;
            }
        }
    }

    /// The cost of a request, or else how many of its first transactions are within `limit`. The work of finding out
    /// is bounded by the limit too.
    pub fn cost_within(
        &mut self,
        Submission { broker, transactions, .. }: &Submission,
        limit: RequestLimit,
    ) -> Result<Cost, u32> {
        let mut cost = Cost { movements: 1, ..Cost::default() };
        for (place, transaction) in (0..).zip(transactions.iter()) {
            let (movements, mut micros) = (transaction.movements(), 0);
            cost.movements += movements.len().max(1) as u32;
            for &(call, rule) in movements.iter().filter_map(|movement| self.assets.get(&movement.asset())) {
                micros += u64::from(call);
                cost.calls += 1;
                cost.calls_unpopular_rule |= !self.callers[rule].add(*broker);
            }
            cost.rules += Duration::from_micros(micros);
            cost.longest = cost.longest.max(Duration::from_micros(micros));
            if !limit.allows(cost) {
                return Err(place);
            }
        }
        Ok(cost)
    }

    /// The cost of a request of the venue's, whose rules are trusted to be worth their time.
    pub fn cost_to_venue(transactions: &Packed<Transaction>) -> Cost {
        Cost { movements: 1 + transactions.len() as u32, ..Cost::default() }
    }

    pub fn calls_rule(&self, transaction: &Transaction) -> bool {
        transaction.movements().iter().any(|movement| self.assets.contains_key(&movement.asset()))
    }
}

/// Whether a request is the venue's and only does what stops an abuse: freezing accounts, changing rules and taking
/// back authorities.
pub(crate) fn is_urgent(Submission { broker, transactions, .. }: &Submission) -> bool {
    let stops_abuse = |transaction: Transaction| {
        matches!(
            transaction.operation,
            Operation::SetFrozen { .. }
                | Operation::SetRule { .. }
                | Operation::SetAuthority { allowed: false, .. }
        )
    };
    *broker == BrokerId::VENUE
        && transactions.len() <= URGENT_TRANSACTIONS_MAX
        && transactions.iter().all(stops_abuse)
}
