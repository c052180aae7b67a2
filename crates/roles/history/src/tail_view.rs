//! The tail as a worker gets it.
//!
//! In a burst it has over ten thousand bundles, and a statement needs a few. So they come in *groups*, each of which can say
//! at once that it has nothing of interest.

use std::sync::{Arc, OnceLock};

use keelhaul_clearing::{AccountId, AssetId, Terms};

use crate::{index::Span, parquet_file::Filter, tail::Unstored};

pub(crate) const GROUP_BUNDLES: usize = 16;

/// Consecutive bundles, and at least one. What it says of them is worked out when it is first asked.
#[derive(Debug)]
pub(crate) struct Group {
    pub span: Span,
    pub bundles: Box<[Arc<Unstored>]>,
    is_administrative: OnceLock<bool>,
    accounts: OnceLock<Filter>,
}

impl Group {
    pub fn new(bundles: Box<[Arc<Unstored>]>) -> Self {
        let span = Span { first: bundles[0].bundle.first, last: bundles[bundles.len() - 1].bundle.last() };
        Self { span, bundles, is_administrative: OnceLock::new(), accounts: OnceLock::new() }
    }

    /// Whether [any of them](Unstored::is_administrative) is.
    pub fn is_administrative(&self) -> bool {
        *self.is_administrative.get_or_init(|| self.bundles.iter().any(|it| it.is_administrative()))
    }

    /// Whether any of them may give an account a line. One that is not full lasts for one question, and is not worth a filter.
    pub fn may_touch(&self, account: AccountId, terms: impl Fn(AssetId) -> Option<Terms>) -> bool {
        let filter = || {
            let lists = Vec::from_iter(self.bundles.iter().flat_map(|it| it.parties().accounts(&terms)));
            let accounts = lists.iter().flat_map(|list| list.iter().map(|account| account.0.into()));
            Filter::of(accounts, lists.iter().map(|list| list.len()).sum())
        };
        self.bundles.len() < GROUP_BUNDLES
            || account == AccountId::FEES
            || self.is_administrative()
                && self.bundles.iter().any(|it| it.parties().issues_to(account).next().is_some())
            || self.accounts.get_or_init(filter).may_hold(account.0.into())
    }
}

/// Consecutive groups. The first may begin with transactions that are stored already.
pub(crate) struct TailView(pub Vec<Arc<Group>>);

impl TailView {
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &Unstored> {
        self.among(|_| true)
    }

    /// The bundles of the groups that are `wanted`.
    pub fn among(&self, wanted: impl Fn(&Group) -> bool) -> impl DoubleEndedIterator<Item = &Unstored> {
        self.0
            .iter()
            .filter(move |group| wanted(group))
            .flat_map(|group| group.bundles.iter().map(|it| &**it))
    }
}
