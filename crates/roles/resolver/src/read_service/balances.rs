//! Copying the balances that a query asks for.
//!
//! A query of very many accounts is copied over several turns, while the state moves on. The blocks of that time say
//! which accounts may have changed, and those are copied again at the end of an entry. So the answer shows that moment.

use std::time::Duration;

use keelhaul_clearing::{
    AccountId, Amount, AssetId, BrokerId, FeatureLevel, Packed, Reserved, RowKey, Seq, Table, View, Write,
};
use keelhaul_protocol::results::{
    ReadResult,
    balances::{AccountPage, BalanceQuery, Balances, BalancesBuilder, balances_max},
};
use keelhaul_state::{PREFETCH_BATCH, State};

use super::answers::{BALANCE_TIME, RECORD_TIME};
use crate::pipeline::Pipeline;

/// A query that is under way.
pub(super) struct Copying {
    reader: BrokerId,
    query: BalanceQuery,
    /// For its first accounts.
    pages: Vec<AccountPage>,
    is_stale: Vec<bool>,
    /// How many more balances the answer may hold.
    room: usize,
    began_after: Seq,
    /// What it has taken since it was last charged.
    time: Duration,
}

impl Copying {
    pub fn new(reader: BrokerId, query: BalanceQuery, pipeline: &Pipeline) -> Self {
        let (pages, is_stale) = (Vec::with_capacity(query.accounts.len()), vec![false; query.accounts.len()]);
        let (room, began_after) = (balances_max(reader), pipeline.executed());
        Self { reader, query, pages, is_stale, room, began_after, time: Duration::ZERO }
    }

    /// Whether all is copied, so that it waits only for the end of an entry.
    pub fn is_copied(&self) -> bool {
        self.pages.len() == self.query.accounts.len()
    }

    /// Works for about as long as `budget`. Gives the answer if that is complete, and the time that it took.
    pub fn advance(&mut self, budget: Duration, pipeline: &Pipeline) -> (Option<ReadResult>, Duration) {
        let found = match self.copy(budget, pipeline) {
            Ok(is_complete) => is_complete.then(|| {
                let has_reservations = pipeline.book.feature_level() > FeatureLevel::FIRST;
                ReadResult::Balances(std::mem::take(&mut self.pages), has_reservations)
            }),
            Err(refusal) => Some(refusal),
        };
        (found, std::mem::take(&mut self.time))
    }

    fn copy(&mut self, budget: Duration, pipeline: &Pipeline) -> Result<bool, ReadResult> {
        while !self.is_copied() && self.time < budget {
            let place = self.pages.len();
            if place.is_multiple_of(PREFETCH_BATCH) {
                pipeline
                    .book
                    .whole()
                    .prefetch_accounts(self.query.accounts[place..].iter().copied().take(PREFETCH_BATCH));
            }
            self.pages.push(AccountPage::default());
            self.copy_page(place, pipeline.book.whole())?;
        }
        let knows_all_changes = pipeline.executed() == self.began_after || pipeline.is_between_entries();
        if !(self.is_copied() && knows_all_changes) {
            return Ok(false);
        }
        for place in 0..self.pages.len() {
            if self.is_stale[place] {
                self.copy_page(place, pipeline.book.whole())?;
            }
        }
        Ok(true)
    }

    fn copy_page(&mut self, place: usize, state: &State) -> Result<(), ReadResult> {
        self.room += self.pages[place].balances.count();
        self.time += RECORD_TIME;
        let page = page(self.reader, &self.query, self.query.accounts[place], self.room, state)?;
        self.time += page_time(&page, &self.query);
        self.room = self.room.checked_sub(page.balances.count()).ok_or(ReadResult::TooLarge)?;
        self.pages[place] = page;
        Ok(())
    }

    /// Takes in the writes of a block that has just been finished.
    #[deny(clippy::wildcard_enum_match_arm)]
    pub fn note(&mut self, writes: &Packed<Write>) {
        let copied = &self.query.accounts[..self.pages.len()];
        for write in writes.iter() {
            let (first, count) = match write {
                Write::Balance { account, .. } => (account, 1),
                Write::Credit { first, count, .. } | Write::Accounts { first, count, .. } => (first, count),
                Write::Row(row) => (row.key.home(), u32::from(row.key.table == Table::Reserved)),
                Write::Authority { .. }
                | Write::Asset { .. }
                | Write::Rule { .. }
                | Write::Date(_)
                | Write::DayClosed(_)
                | Write::DateLimit(_)
                | Write::FeatureLevel(_) => continue,
            };
            let start = copied.partition_point(|&account| account < first);
            let length = copied[start..].iter().take_while(|account| account.0 - first.0 < count).count();
            self.is_stale[start..][..length].fill(true);
        }
    }
}

/// What a page took, besides finding its account.
pub(super) fn page_time(page: &AccountPage, query: &BalanceQuery) -> Duration {
    BALANCE_TIME * (page.balances.count() + page.reserved.len() + query.assets.len()) as u32
}

/// One account's page. Nothing is copied for a reader that does not carry it, or if it surely has no `room`.
pub(super) fn page(
    reader: BrokerId,
    query: &BalanceQuery,
    account: AccountId,
    room: usize,
    state: &State,
) -> Result<AccountPage, ReadResult> {
    let holder = state.holder(account);
    let mut page = AccountPage { record: holder.map(|it| it.record()), ..AccountPage::default() };
    if reader != BrokerId::VENUE && page.record.is_none_or(|record| record.broker != reader) {
        return Err(ReadResult::NotCarried(account));
    }
    let first = query.after.map_or(Some(0), |after| after.0.checked_add(1)).map(AssetId);
    let Some((holder, first)) = holder.zip(first) else { return Ok(page) };
    let limit = query.limit as usize;
    if query.assets.is_empty() {
        let most = holder.width().min(limit);
        if most > room && query.after.is_none() {
            return Err(ReadResult::TooLarge);
        }
        let mut balances = BalancesBuilder::new(most.min(room + 1));
        holder.visit_balances(first, |assets, amounts| {
            page.has_more = !balances.extend(assets, amounts);
            !page.has_more
        });
        page.balances = balances.finish();
    } else {
        let named = query.assets.iter().filter(|&&asset| asset >= first);
        let mut balances =
            named.map(|&asset| (asset, state.balance(account, asset))).filter(|it| it.1 > Amount(0));
        page.balances = Balances::take(&mut balances, limit.min(query.assets.len()));
        page.has_more = balances.next().is_some();
    }
    if state.reserved_of(account).next().is_some() {
        page.reserved = reserved(account, &page.balances, query.assets.is_empty(), state);
    }
    Ok(page)
}

/// What is reserved of some balances. If they `are_consecutive`, one pass over the rows finds that.
fn reserved(
    account: AccountId,
    balances: &Balances,
    are_consecutive: bool,
    state: &State,
) -> Vec<(AssetId, Amount)> {
    if are_consecutive
        && let Some(((first, _), (last, _))) = balances.iter().next().zip(balances.iter().next_back())
    {
        let from = RowKey { major: first.0.into(), ..RowKey::first(Table::Reserved, account.0) };
        let rows = state.rows_from(from).map(Reserved::in_row);
        return rows.map_while(|(_, asset, amount)| (asset <= last).then_some((asset, amount))).collect();
    }
    let each = balances.iter().map(|(asset, _)| (asset, Reserved::of(state, account, asset)));
    each.filter(|it| it.1 > Amount(0)).collect()
}
