//! The transactions that build the national book. There are tens of millions, so they are made as they are taken.

use std::sync::Arc;

use keelhaul_clearing::{
    AccountId, Amount, AssetId, BrokerId, FeatureLevel, Operation, Security, Transaction,
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{OMNIBUS_RUN, Register, is_picked, mixed, traded};
use crate::{
    Name,
    market::{CASH, FIRST_SECURITY, Market, TODAY},
    market_rules,
    setup::{HOUSE_CLASS, by_venue, issue, list},
    shuffle::Shuffle,
};

/// The omnibus accounts' widths fall by this power of their rank, so that the 2,000th has a fortieth of the first's.
const WIDTH_SKEW: f64 = 0.485;
/// A dormant account holds one security, and this is its chance of a second, and of cash. The book then has 2.5
/// balances for each account.
const DORMANT_EXTRA_CHANCE: f64 = 0.4;

/// One step of a stage: the operations for a run of omnibus accounts, an asset, a broker or a parcel.
type Step = fn(&Market, &Register, u32) -> Vec<Operation>;

pub(crate) fn funding(market: Arc<Market>) -> impl Iterator<Item = Transaction> + Send {
    let params = &market.params;
    let (runs, parcels) = (params.omnibus().div_ceil(OMNIBUS_RUN), market.portfolios.len() as u32);
    let stages: [(Step, u32); 8] = [
        (begin, 1),
        (|_, _, module| vec![market_rules::install_edition(module)], params.modules()),
        (open_omnibus, runs),
        (list_security, market.securities.len() as u32),
        (fill_omnibus, runs),
        (authorize, market.shape.brokers.into()),
        (open_parcel, parcels),
        (super::depository::set_up, (params.name == Name::Depository).into()),
    ];
    let random = &mut ChaCha8Rng::seed_from_u64(params.seed);
    let stages = stages.map(|(step, count)| (count > 0).then(|| (step, Shuffle::new(count, random))));
    let steps = stages
        .into_iter()
        .flatten()
        .flat_map(|(step, order)| (0..order.count).map(move |place| (step, order.at(place))));
    let take = move |(step, index): (Step, u32)| {
        step(&market, market.register.as_ref().expect("the market is national"), index)
    };
    steps.flat_map(take).map(by_venue)
}

/// Bonds that are listed at level 4 are tracked from the start.
fn begin(market: &Market, _: &Register, _: u32) -> Vec<Operation> {
    let activation = Operation::SetFeatureLevel { level: FeatureLevel::FOURTH };
    let activation = market.params.tracks_coupons().then_some(activation);
    [Operation::SetDate { date: TODAY }, list(CASH, None)].into_iter().chain(activation).collect()
}

fn run_length(register: &Register, run: u32) -> u32 {
    (register.omnibus - run * OMNIBUS_RUN).min(OMNIBUS_RUN)
}

fn open_omnibus(market: &Market, register: &Register, run: u32) -> Vec<Operation> {
    let number = register.omnibus_account(run * OMNIBUS_RUN);
    let (first, count) = (register.ids.account(number), run_length(register, run));
    vec![
        Operation::OpenAccounts { first, count, broker: market.carrier(number), class: HOUSE_CLASS },
        issue(CASH, first, count, market.params.house_holding),
    ]
}

fn list_security(market: &Market, Register { ids, .. }: &Register, index: u32) -> Vec<Operation> {
    let (params, number) = (&market.params, AssetId(FIRST_SECURITY + index));
    let (asset, security) = (ids.asset(number), market.securities[index as usize]);
    let mut operations =
        vec![list(asset, Some(Security { issuer: ids.account(security.issuer), ..security }))];
    // Only bonds have rules.
    let share =
        params.national.ruled_percent / 100.0 * market.securities.len() as f64 / f64::from(params.bonds());
    if let Some(&terms) = market.terms.get(index as usize).filter(|_| is_picked(index, share)) {
        operations.push(market_rules::set_edition(
            asset,
            terms,
            mixed(params.seed, index) % params.modules(),
        ));
    }
    operations
}

/// Beyond the assets that trade, the accounts of a run hold more or less of one stretch of the other bonds.
fn fill_omnibus(market: &Market, register: &Register, run: u32) -> Vec<Operation> {
    let (params, count) = (&market.params, run_length(register, run));
    let first = register.ids.account(register.omnibus_account(run * OMNIBUS_RUN));
    let (bonds, funds) = (traded(params, params.bonds()), traded(params, params.funds()));
    let resting = params.bonds() - bonds;
    let widest = market.securities.len() as f64 * params.national.widest_percent / 100.0;
    let extra = |member: u32| {
        let width = widest * f64::from(run * OMNIBUS_RUN + member + 1).powf(-WIDTH_SKEW);
        (width as u32).saturating_sub(bonds + funds + 1).min(resting)
    };
    let (extras, start): (Vec<_>, _) = ((0..count).map(extra).collect(), mixed(register.key, run) >> 1);
    let holders = |place| extras.iter().filter(|&&extra| place < extra).count() as u32;
    let others = (0..extras[0]).map(|place| (bonds + (start + place) % resting, holders(place)));
    let all =
        (0..bonds).chain(params.bonds()..params.bonds() + funds).map(|index| (index, count)).chain(others);
    let asset = |index| register.ids.asset(AssetId(FIRST_SECURITY + index));
    let holding =
        |index| if index < params.bonds() { params.house_holding_of_bonds() } else { params.house_holding };
    all.map(|(index, count)| issue(asset(index), first, count, holding(index))).collect()
}

/// Every other authority has a limit, which is never reached but makes each trade count.
fn authorize(market: &Market, register: &Register, index: u32) -> Vec<Operation> {
    let broker = BrokerId(index as u16 + 1);
    let authority = |place| Operation::SetAuthority {
        account: register.ids.account(register.dealer_of(broker, place)),
        broker,
        allowed: true,
        band_bps: market.params.band_bps,
        limit: (place + index).is_multiple_of(2).then_some(Amount::MAX),
    };
    (0..register.dealers).map(authority).collect()
}

fn open_parcel(market: &Market, register: &Register, parcel: u32) -> Vec<Operation> {
    let (params, ids) = (&market.params, &register.ids);
    let numbers = parcel * register.parcel + 1..((parcel + 1) * register.parcel).min(params.accounts) + 1;
    let (mut operations, mut next) = (Vec::new(), numbers.start);
    while next < numbers.end {
        let broker = market.carrier(AccountId(next));
        let end = market.clients_of(broker).end.min(numbers.end);
        operations.extend(ids.runs(next..end).map(|(first, count)| Operation::OpenAccounts {
            first,
            count,
            broker,
            class: 0,
        }));
        next = end;
    }
    let held = if register.active_parcels.binary_search(&parcel).is_ok() {
        let portfolio = market.portfolios[parcel as usize];
        vec![CASH, portfolio.bonds[0], portfolio.bonds[1], portfolio.fund]
    } else {
        let random = &mut ChaCha8Rng::seed_from_u64(register.key ^ u64::from(parcel));
        let [one, other] = [(); 2]
            .map(|()| AssetId(FIRST_SECURITY + random.random_range(0..market.securities.len() as u32)));
        [other, CASH].into_iter().filter(|_| random.random_bool(DORMANT_EXTRA_CHANCE)).chain([one]).collect()
    };
    for asset in held.into_iter().map(|asset| ids.asset(asset)) {
        operations.extend(
            ids.runs(numbers.clone()).map(|(first, count)| issue(asset, first, count, params.issued)),
        );
    }
    operations
}
