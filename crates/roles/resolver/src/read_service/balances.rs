//! Copying the balances that a query asks for.

use keelhaul_clearing::{AccountId, Amount, AssetId, BrokerId, FeatureLevel, Reserved, RowKey, Table, View};
use keelhaul_protocol::results::{
    ReadResult,
    balances::{AccountPage, BalanceQuery, balances_max},
};
use keelhaul_state::State;

pub(super) fn find(reader: BrokerId, query: &BalanceQuery, state: &State) -> ReadResult {
    let (mut pages, mut room) = (Vec::new(), balances_max(reader));
    for &account in &query.accounts {
        match page(reader, query, account, room, state) {
            Ok(page) => {
                room -= page.balances.len();
                pages.push(page);
            }
            Err(refusal) => return refusal,
        }
    }
    ReadResult::Balances(pages, state.feature_level() > FeatureLevel::FIRST)
}

/// One account's page. Nothing is copied for a reader that does not carry it, or if it surely has no `room`.
fn page(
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
        let (mut balances, most) = (holder.balances_from(first), most.min(room + 1));
        page.balances.reserve_exact(most);
        page.balances.extend(balances.by_ref().take(most));
        page.has_more = balances.next().is_some();
    } else {
        let named = query.assets.iter().filter(|&&asset| asset >= first);
        let mut balances =
            named.map(|&asset| (asset, state.balance(account, asset))).filter(|it| it.1 > Amount(0));
        page.balances.extend(balances.by_ref().take(limit));
        page.has_more = balances.next().is_some();
    }
    if page.balances.len() > room {
        return Err(ReadResult::TooLarge);
    }
    if state.reserved_of(account).next().is_some() {
        page.reserved = reserved(account, &page.balances, query.assets.is_empty(), state);
    }
    Ok(page)
}

/// What is reserved of some balances. If they `are_consecutive`, one pass over the rows finds that.
fn reserved(
    account: AccountId,
    balances: &[(AssetId, Amount)],
    are_consecutive: bool,
    state: &State,
) -> Vec<(AssetId, Amount)> {
    if are_consecutive && let &[(first, _), .., (last, _)] = balances {
        let from = RowKey { major: first.0.into(), ..RowKey::first(Table::Reserved, account.0) };
        let rows = state.rows_from(from).map(Reserved::in_row);
        return rows.map_while(|(_, asset, amount)| (asset <= last).then_some((asset, amount))).collect();
    }
    let each = balances.iter().map(|&(asset, _)| (asset, Reserved::of(state, account, asset)));
    each.filter(|it| it.1 > Amount(0)).collect()
}
