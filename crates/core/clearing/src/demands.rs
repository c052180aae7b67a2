//! What the transactions of one request ask of the venue between them.

use crate::{FeatureLevel, Operation, Packed, Transaction};

/// The most items and accounts that one request's operations of level 2 may go through. A few bytes can name a thousand
/// accounts, and all that they do must fit in one block.
pub const REQUEST_STEPS_MAX: u32 = 32_000;

/// The sum of some transactions, which are sequenced together or not at all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Demands {
    /// The highest level of their operations.
    highest: FeatureLevel,
    /// The highest that is above level 2, or that none of them has set by the time that it is used.
    presumed: FeatureLevel,
    /// The highest that they set.
    pub raised: FeatureLevel,
    steps: u32,
    has_begun: bool,
    /// Whether any but the first is a `set_date`.
    has_late_date: bool,
}

impl Demands {
    /// Adds the next transaction.
    #[inline]
    pub fn add(&mut self, transaction: &Transaction) {
        let level = transaction.operation.level();
        if level > FeatureLevel::FIRST {
            self.highest = self.highest.max(level);
            if level > self.raised.min(FeatureLevel::SECOND) {
                self.presumed = self.presumed.max(level);
            }
            self.steps = self.steps.saturating_add(transaction.operation.steps());
        }
        self.raised = transaction.level_after(self.raised);
        self.has_late_date |= self.has_begun && matches!(transaction.operation, Operation::SetDate { .. });
        self.has_begun = true;
    }

    /// Whether they have a `set_date` where this level, or one that they set, allows none. A batch ends before each
    /// `set_date`, and a recovery that kept only that batch would keep half of the request.
    pub fn misplace_date(&self, level: FeatureLevel) -> bool {
        self.has_late_date && level.max(self.raised) >= FeatureLevel::FOURTH
    }

    /// Whether they keep to [`REQUEST_STEPS_MAX`].
    pub fn fit(&self) -> bool {
        self.steps <= REQUEST_STEPS_MAX
    }

    /// Cuts transactions into the longest pieces that each [fit](Self::fit).
    pub fn pieces_that_fit(transactions: &Packed<Transaction>) -> impl Iterator<Item = Packed<Transaction>> {
        let mut rest = transactions.iter().peekable();
        std::iter::from_fn(move || {
            let (mut demands, first) = (Self::default(), rest.next()?);
            demands.add(&first);
            let mut fits = |next: &Transaction| {
                demands.add(next);
                demands.fit()
            };
            Some([first].into_iter().chain(std::iter::from_fn(|| rest.next_if(&mut fits))).collect())
        })
    }

    /// The level that must be in force before them.
    ///
    /// No request can both set a level above 2 and use it. In a log's entries from before the switch of formats, that holds
    /// for level 2 too.
    pub fn level_needed(&self, is_before_switch: bool) -> FeatureLevel {
        if is_before_switch { self.highest } else { self.presumed }
    }
}

#[test]
fn ranges_of_level_2_are_cut_into_pieces_that_fit_and_those_of_level_1_are_not() {
    let lengths = |text: &str| {
        let transaction = crate::json::parse(text.as_bytes(), Some(crate::BrokerId::VENUE)).unwrap();
        Vec::from_iter(
            Demands::pieces_that_fit(&std::iter::repeat_n(transaction, 70).collect()).map(|it| it.len()),
        )
    };
    assert_eq!(lengths(r#"{"op":"fill_orders","asset":1,"first":0,"count":1000}"#), [32, 32, 6]);
    assert_eq!(lengths(r#"{"op":"issue","asset":1,"first":0,"count":1000,"amount":1}"#), [70]);
}
