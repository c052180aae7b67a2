//! What `depository` makes of `national`'s traffic: instructions, pledges, orders, coupons and fund cycles.
//!
//! It settles, pays and fills nothing, since that is the clerks' work.

use std::collections::BTreeMap;

use keelhaul_clearing::{
    AccountId, Accrual, Amount, AssetId, BrokerId, Date, Deal, FeatureLevel, InstructionId, Movement,
    Operation, Pledge, Ref, Schedule, Transaction, WHOLE_PPM,
};
use rand::Rng;
use rand_chacha::ChaCha8Rng;

use super::Register;
use crate::{
    Lane, Name, Params,
    market::{FIRST_SECURITY, Market, TODAY, traded},
};

/// How `depository` departs from `national`.
#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "The depository")]
pub struct DepositoryFlags {
    /// How many of the single trades are instructed by both brokers
    #[arg(long, default_value_t = 50.0)]
    pub instructed_percent: f64,
    /// How many of those are sold by a client who gets the bonds only later, in two halves, or one time in ten never
    #[arg(long, default_value_t = 2.0)]
    pub failing_percent: f64,
    /// How many become a ring of 3 to 6 clients, who need not hold the bond
    #[arg(long, default_value_t = 0.5)]
    pub ring_percent: f64,
    /// How many of the transfers of bonds are pledges, which are later released, or one time in ten captured
    #[arg(long, default_value_t = 20.0)]
    pub pledge_percent: f64,
    /// The most transactions by which "later" is later
    #[arg(long, default_value_t = 200_000)]
    pub later_txs: u32,
    /// Once in so many transactions the next day opens, its coupons are paid, and every other traded fund is cut off and struck
    #[arg(long, default_value_t = 1_000_000)]
    pub cycle_txs: u32,
    /// The venue's feature level, 4 or 2. At 2 the date stands still, and coupons are declared on random bonds
    #[arg(long, default_value_t = 4)]
    pub feature_level: u16,
    /// At level 2, how many coupons those are. One in ten is on a bond that trades
    #[arg(long, default_value_t = 100)]
    pub coupons: u32,
}

impl DepositoryFlags {
    /// Each flag, what it must be, and whether it is.
    pub(crate) fn demands(&self) -> [(&'static str, &'static str, bool); 4] {
        let percents =
            [self.instructed_percent, self.failing_percent, self.ring_percent, self.pledge_percent];
        [
            (
                "instructed-percent, --failing-percent, --ring-percent and --pledge-percent",
                "from 0 to 100",
                percents.iter().all(|percent| (0.0..=100.0).contains(percent)),
            ),
            ("later-txs and --cycle-txs", "above 0", self.later_txs > 0 && self.cycle_txs > 0),
            ("feature-level", "2 or 4", matches!(self.feature_level, 2 | 4)),
            ("coupons", "at most 100,000", self.coupons <= 100_000),
        ]
    }
}

impl Params {
    /// Whether days pass, and bonds pay their coupons as they fall due.
    pub(crate) fn tracks_coupons(&self) -> bool {
        self.name == Name::Depository && self.depository.feature_level == 4
    }

    /// What each omnibus account holds of a bond. If coupons are paid, that is little beside its cash, so that it can pay all the others.
    pub(super) fn house_holding_of_bonds(&self) -> u64 {
        if self.tracks_coupons() { self.house_holding.div_ceil(1_000) } else { self.house_holding }
    }
}

/// The bonds by the date of their next coupon.
pub(crate) type Calendar = BTreeMap<Date, Vec<AssetId>>;

/// That of the first day.
pub(crate) fn calendar(market: &Market) -> Calendar {
    let mut calendar = Calendar::new();
    market.bonds().for_each(|(bond, _)| schedule(&mut calendar, market, bond, TODAY));
    calendar
}

fn schedule(calendar: &mut Calendar, market: &Market, bond: AssetId, today: Date) {
    let coupon = market.securities[(bond.0 - FIRST_SECURITY) as usize].coupon.expect("it is a bond");
    if let Some(due) = Schedule(coupon, Accrual::default()).next_after(today) {
        calendar.entry(due).or_default().push(bond);
    }
}

/// The business date at a place in the traffic. Every lane can tell, though only the first opens the days.
fn date_at(params: &Params, place: u64) -> Date {
    let cycle = u64::from(params.depository.cycle_txs);
    let days = if params.tracks_coupons() { (place + cycle.div_ceil(2)) / cycle } else { 0 };
    Date((u64::from(TODAY.0) + days).min(Date::MAX.0.into()) as u32)
}

/// The funds that take orders.
fn forward_funds(params: &Params) -> impl Iterator<Item = AssetId> + use<> {
    let first = FIRST_SECURITY + params.bonds();
    (first..first + traded(params, params.funds())).map(AssetId).filter(|&fund| is_forward(fund))
}

fn is_forward(fund: AssetId) -> bool {
    fund.0.is_multiple_of(2)
}

/// What follows `national`'s set-up.
pub(super) fn set_up(market: &Market, register: &Register, _: u32) -> Vec<Operation> {
    let make_forward =
        |fund| Operation::SetAsset { asset: register.ids.asset(fund), suspended: None, forward: Some(true) };
    let activation = Operation::SetFeatureLevel { level: FeatureLevel::SECOND };
    let activation = (!market.params.tracks_coupons()).then_some(activation);
    activation.into_iter().chain(forward_funds(&market.params).map(make_forward)).collect()
}

/// One lane's part.
pub(crate) struct Depository {
    random: ChaCha8Rng,
    /// What follows from earlier transactions, by the place from which it is due, and then in order.
    sequels: BTreeMap<(u64, u64), Transaction>,
    sequel_count: u64,
    place: u64,
    /// Runs with other seeds may have used the same venue, so each takes its own references.
    first_reference: u64,
    next_cycle: u64,
    calendar: Calendar,
}

impl Depository {
    pub fn new(market: &Market, lane: Lane, seed: u64, random: ChaCha8Rng) -> Self {
        let (next_cycle, calendar) = match lane.index {
            0 => (u64::from(market.params.depository.cycle_txs) / 2, market.calendar.clone()),
            _ => (u64::MAX, Calendar::new()),
        };
        Self {
            random,
            sequels: BTreeMap::new(),
            sequel_count: 0,
            place: 0,
            first_reference: (seed % 997) << 32,
            next_cycle,
            calendar,
        }
    }

    /// The venue's operations that are due at this place.
    pub fn administration(&mut self, market: &Market, place: u64) -> Vec<Operation> {
        if place < self.next_cycle {
            return Vec::new();
        }
        let params = &market.params;
        self.next_cycle += u64::from(params.depository.cycle_txs);
        let mut operations = match params.tracks_coupons() {
            true => self.open_day(market, date_at(params, place)),
            false => self.declare_coupons(market),
        };
        operations.extend(forward_funds(params).flat_map(|asset| {
            let price = market.securities[(asset.0 - FIRST_SECURITY) as usize].price;
            [Operation::CutOff { asset }, Operation::Strike { asset, price, fill_ppm: WHOLE_PPM }]
        }));
        operations
    }

    fn open_day(&mut self, market: &Market, today: Date) -> Vec<Operation> {
        let mut operations = vec![Operation::SetDate { date: today }];
        while let Some(first) = self.calendar.first_entry().filter(|first| *first.key() <= today) {
            let (date, bonds) = first.remove_entry();
            for asset in bonds {
                operations.push(Operation::Coupon { asset, date, outside: false });
                schedule(&mut self.calendar, market, asset, date);
            }
        }
        operations
    }

    fn declare_coupons(&mut self, market: &Market) -> Vec<Operation> {
        let params = &market.params;
        let coupons = (0..params.depository.coupons).flat_map(|number| {
            let bonds = if number % 10 == 0 { traded(params, params.bonds()) } else { params.bonds() };
            let index = self.random.random_range(0..bonds);
            let rate = market.securities[index as usize]
                .coupon
                .map_or(0, |it| u64::from(it.rate_bps) * 100_000_000 / u64::from(it.frequency));
            let asset = AssetId(FIRST_SECURITY + index);
            [
                Operation::Announce { asset, record_date: Some(TODAY) },
                Operation::declare(asset, Amount(rate), 0, None),
            ]
        });
        coupons.collect()
    }

    /// A transaction that follows from an earlier one, if any is due at this place.
    pub fn sequel(&mut self, place: u64) -> Option<Transaction> {
        Some(self.sequels.first_entry().filter(|first| first.key().0 <= place)?.remove())
    }

    /// What takes the place of one of `national`'s transactions.
    pub fn replace(&mut self, market: &Market, place: u64, transaction: Transaction) -> Transaction {
        let (flags, by) = (&market.params.depository, transaction.by);
        let Operation::Move(movement) = transaction.operation else { return transaction };
        let reference = Ref(self.first_reference + place);
        self.place = place;
        let operation = match movement {
            Movement::Subscribe { account, asset, cash_amount } if is_forward(asset) => {
                Operation::Order { account, asset, cash_amount, units: Amount(0) }
            }
            Movement::Redeem { account, asset, units } if is_forward(asset) => {
                Operation::Order { account, asset, cash_amount: Amount(0), units }
            }
            Movement::Transfer { from: account, to, asset, amount }
                if asset.0 >= FIRST_SECURITY && self.happens(flags.pledge_percent) =>
            {
                let end = match self.happens(10.0) {
                    true => Operation::Capture { account, reference, amount: None, asset: None },
                    false => Operation::Release { account, reference, amount: None, asset: None },
                };
                self.send_later(market, to, end);
                Operation::Reserve {
                    account,
                    reference,
                    pledge: Box::new(Pledge { to, asset, amount, until: None }),
                }
            }
            Movement::Trade { buyer, seller, asset, quantity, price }
                if self.happens(flags.instructed_percent) =>
            {
                let value = u128::from(quantity.0) * u128::from(price.0) / u128::from(WHOLE_PPM);
                let cash_amount = Amount(value.min(Amount::MAX.0.into()) as u64);
                let deal = Deal {
                    asset,
                    quantity,
                    cash_amount,
                    settle_date: date_at(&market.params, place),
                    partial: self.random.random(),
                };
                return self.trade(market, by, InstructionId { seller, buyer, reference }, deal);
            }
            _ => return transaction,
        };
        Transaction { by, operation }
    }

    fn trade(&mut self, market: &Market, by: BrokerId, mut id: InstructionId, deal: Deal) -> Transaction {
        let (flags, register) =
            (&market.params.depository, market.register.as_ref().expect("it is national"));
        let mut taken = vec![id.buyer];
        let mut stranger = |random: &mut ChaCha8Rng| {
            let found = std::iter::repeat_with(|| register.any_active(random)).find(|it| !taken.contains(it));
            taken.extend(found);
            found.expect("the draws do not end")
        };
        if self.happens(flags.ring_percent) {
            id.seller = id.buyer;
            for _ in 1..self.random.random_range(3..=6) {
                let buyer = stranger(&mut self.random);
                let first = self.instruct(market, by, InstructionId { buyer, ..id }, deal);
                self.send(0, first);
                id.seller = buyer;
            }
        } else if self.happens(flags.failing_percent) {
            id.seller = stranger(&mut self.random);
            let (from, amount) =
                (register.omnibus_account(self.random.random()), Amount(deal.quantity.0.div_ceil(2)));
            let (senders, sequel) = match self.happens(10.0) {
                true => ([id.seller, id.buyer], Operation::Cancel { id }),
                false => (
                    [from; 2],
                    Operation::Move(Movement::Transfer { from, to: id.seller, asset: deal.asset, amount }),
                ),
            };
            senders.into_iter().for_each(|sender| self.send_later(market, sender, sequel.clone()));
        }
        self.instruct(market, by, id, deal)
    }

    /// One side's instruction, which is `by`'s if that has a side. The other's follows.
    fn instruct(&mut self, market: &Market, by: BrokerId, id: InstructionId, deal: Deal) -> Transaction {
        let mut sides = [id.seller, id.buyer].map(|account| market.carrier(account));
        sides.sort_by_key(|&side| side != by);
        let [first, second] = sides.map(|by| Transaction {
            by,
            operation: Operation::Instruct { id, deal: Box::new(deal), held: false },
        });
        if second.by != first.by {
            self.send(0, second);
        }
        first
    }

    fn send(&mut self, delay: u32, transaction: Transaction) {
        self.sequel_count += 1;
        self.sequels.insert((self.place + u64::from(delay), self.sequel_count), transaction);
    }

    fn send_later(&mut self, market: &Market, account: AccountId, operation: Operation) {
        let most = market.params.depository.later_txs;
        let delay = self.random.random_range(most / 4..=most);
        self.send(delay, Transaction { by: market.carrier(account), operation });
    }

    fn happens(&mut self, percent: f64) -> bool {
        self.random.random_bool(percent / 100.0)
    }
}
