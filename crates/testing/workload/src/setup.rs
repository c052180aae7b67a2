//! The transactions that build a workload's venue.

use keelhaul_clearing::{
    AccountId, Amount, AssetId, BrokerId, Listing, Operation, RANGE_ACCOUNTS_MAX, RuleId, Security, Symbol,
    Transaction,
};

use crate::{
    market::{CASH, FIRST_CLIENT, FIRST_SECURITY, ISSUER, MARKET_MAKER, Market, TODAY, traded},
    market_rules, rules,
};

/// The class of the market maker and the issuer. Clients are class 0.
pub(crate) const HOUSE_CLASS: u8 = 2;

pub(crate) fn funding(market: &Market) -> Vec<Transaction> {
    let operations = [vec![Operation::SetDate { date: TODAY }], accounts(market), assets(market)];
    let mut transactions: Vec<_> = operations.into_iter().flatten().map(by_venue).collect();
    transactions.extend((1..=market.shape.brokers).map(|broker| Transaction {
        by: market.carrier(MARKET_MAKER),
        operation: Operation::set_authority(MARKET_MAKER, BrokerId(broker), true),
    }));
    transactions.extend(clients_holdings(market).map(by_venue));
    transactions
}

/// Installs the workload's rule and puts it on every bond. With no rule, it takes off whatever is there.
pub(crate) fn rule(market: &Market) -> Vec<Transaction> {
    if market.register.is_some() {
        // Its rules are a part of its book.
        return Vec::new();
    } else if market.params.name.is_market() {
        return market_rules::set_up(market).into_iter().map(by_venue).collect();
    }
    let Some((rule, module)) = rules::of(market.params.name) else {
        let take_off = |(asset, _)| by_venue(Operation::set_rule(asset, RuleId::NONE, Amount(0)));
        return market.bonds().map(take_off).collect();
    };
    let param = Amount(market.params.param());
    let set = market.bonds().map(|(asset, bond)| {
        let periods = bond.coupon.map_or(0, |coupon| coupon.coupons_left(TODAY));
        let cost_max = rules::cost_max(&module, periods, param.0);
        Operation::SetRule { asset, rule, param, cost_max, charge_max: Amount::MAX }
    });
    let install = Operation::InstallRule { rule, module: module.clone() };
    std::iter::once(install).chain(set).map(by_venue).collect()
}

pub(crate) fn first_marks(market: &Market) -> Vec<Transaction> {
    let bonds = market.bonds().take(traded(&market.params, market.params.bonds()) as usize);
    bonds.map(|(asset, bond)| by_venue(Operation::SetPrice { asset, price: bond.price })).collect()
}

pub(crate) fn by_venue(operation: Operation) -> Transaction {
    Transaction { by: BrokerId::VENUE, operation }
}

pub(crate) fn list(asset: AssetId, security: Option<Security>) -> Operation {
    let kind = security.map_or("CASH", |security| if security.coupon.is_some() { "BOND" } else { "FUND" });
    let symbol = Symbol(format!("{kind}-{asset}").into());
    Operation::list_asset(asset, Listing { symbol, security })
}

pub(crate) fn issue(asset: AssetId, first: AccountId, count: u32, amount: u64) -> Operation {
    Operation::Issue { asset, first, count, amount: Amount(amount) }
}

fn accounts(market: &Market) -> Vec<Operation> {
    let open = |first: u32, count: u32, class: u8| {
        let first = AccountId(first);
        Operation::OpenAccounts { first, count, broker: market.carrier(first), class }
    };
    let mut operations = vec![open(MARKET_MAKER.0, 1, HOUSE_CLASS), open(ISSUER.0, 1, HOUSE_CLASS)];
    for clients in (1..=market.shape.brokers).map(|broker| market.clients_of(BrokerId(broker))) {
        let (end, firsts) = (clients.end, clients.step_by(RANGE_ACCOUNTS_MAX as usize));
        operations.extend(firsts.map(|first| open(first, (end - first).min(RANGE_ACCOUNTS_MAX), 0)));
    }
    operations
}

/// Lists every asset, and funds the market maker and the issuers.
fn assets(market: &Market) -> Vec<Operation> {
    let holding = market.params.house_holding;
    let mut operations = vec![list(CASH, None), issue(CASH, MARKET_MAKER, 2, holding)];
    for (&security, asset) in market.securities.iter().zip((FIRST_SECURITY..).map(AssetId)) {
        operations.extend([list(asset, Some(security)), issue(asset, MARKET_MAKER, 2, holding)]);
        if security.issuer != ISSUER && security.coupon.is_none() {
            operations.extend([asset, CASH].map(|asset| issue(asset, security.issuer, 1, holding)));
        }
    }
    operations
}

fn clients_holdings(market: &Market) -> impl Iterator<Item = Operation> {
    let (params, run_accounts) = (&market.params, market.params.run_accounts());
    market.portfolios.iter().zip(0..).flat_map(move |(portfolio, run)| {
        let first = (run * run_accounts + 1).max(FIRST_CLIENT);
        let count = (((run + 1) * run_accounts).min(params.accounts) + 1).saturating_sub(first);
        let assets = [CASH, portfolio.bonds[0], portfolio.bonds[1], portfolio.fund];
        let assets = assets.into_iter().filter(move |_| count > 0);
        assets.map(move |asset| issue(asset, AccountId(first), count, params.issued))
    })
}
