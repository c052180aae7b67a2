//! Traffic that is built to catch a parallel engine out.
//!
//! Two dozen accounts hold little, and the market maker and the fee account next to nothing, so that whether a
//! leg can be paid turns on the transactions just before it. Every operation occurs, and whatever a rule or a
//! check can read keeps changing. The rules read exact balances of accounts that the transaction does not name.

mod level_2;
mod level_4;

use keelhaul_clearing::{
    AccountId, Amount, AssetId, BrokerId, Coupon, Date, DayCount, Movement, Operation, Price, RuleId,
    Security, Transaction, WHOLE_BPS,
};
use keelhaul_rules::limits::COST_MAX;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub use self::{level_2::level_2, level_4::level_4};
use crate::{
    market::{CASH, ISSUER, MARKET_MAKER, TODAY},
    rules,
    setup::{by_venue, issue, list},
};

/// The accounts are 0 to 2, and then every `STRIDE`th, so that they lie in different shards.
/// rules/conflict-*.wat rely on both numbers.
const ACCOUNTS: u32 = 24;
const STRIDE: u32 = 17;
/// So many of the accounts, assets and rules are left for the traffic to bring in.
const LATECOMERS: u32 = 2;
const BROKERS: u16 = 3;
/// Asset 1 is cash. The even ones are bonds, and the other odd ones funds.
const ASSETS: u32 = 8;
const PAR: u64 = 1_000_000;
/// The size of a usual movement. A client starts with five times as much.
const AMOUNT_MAX: u64 = 400;

const RULES: [&str; 5] = [
    include_str!("../../../../rules/conflict-chase.wat"),
    include_str!("../../../../rules/conflict-survey.wat"),
    rules::STRESS_CHARGE,
    include_str!("../../../../rules/conflict-chase.wat"),
    include_str!("../../../../rules/holding-limit.wat"),
];

/// Every account that the traffic can name, whether it gets opened or not.
pub fn accounts() -> impl Iterator<Item = AccountId> {
    (0..ACCOUNTS).map(account)
}

/// `count` transactions for an empty venue. About the first 200 set it up.
pub fn random(seed: u64, count: usize) -> Vec<Transaction> {
    let mut generator = Generator::new(seed);
    let setup = generator.setup().into_iter().map(by_venue);
    setup.chain(std::iter::repeat_with(|| generator.transaction())).take(count).collect()
}

fn account(index: u32) -> AccountId {
    AccountId(if index <= ISSUER.0 { index } else { index * STRIDE })
}

fn carrier(account: AccountId) -> BrokerId {
    if account == AccountId::FEES { BrokerId::VENUE } else { BrokerId(account.0 as u16 % BROKERS + 1) }
}

fn open(account: AccountId) -> Operation {
    let class = [0, 1, 2, 0, 1, 2, 0, 255][account.0 as usize % 8];
    Operation::OpenAccounts { first: account, count: 1, broker: carrier(account), class }
}

fn install(rule: u32) -> Operation {
    Operation::InstallRule { rule: RuleId(rule), module: rules::assemble(RULES[rule as usize - 1]) }
}

struct Generator {
    random: ChaCha8Rng,
    /// Draws the optional terms of operations, apart from the operations themselves.
    terms: ChaCha8Rng,
    today: Date,
}

impl Generator {
    fn new(seed: u64) -> Self {
        Self {
            random: ChaCha8Rng::seed_from_u64(seed),
            terms: ChaCha8Rng::seed_from_u64(!seed),
            today: TODAY,
        }
    }

    fn setup(&mut self) -> Vec<Operation> {
        let accounts: Vec<_> = (1..ACCOUNTS - LATECOMERS).map(account).collect();
        let mut operations = vec![Operation::SetDate { date: TODAY }];
        operations.extend(accounts.iter().copied().map(open));
        operations.extend((1..=RULES.len() as u32 - LATECOMERS).map(install));
        for asset in (1..=ASSETS - LATECOMERS).map(AssetId) {
            operations.push(self.listing(asset));
            let amount = |account| if account == MARKET_MAKER { AMOUNT_MAX / 2 } else { 5 * AMOUNT_MAX };
            operations.extend(accounts.iter().map(|&account| issue(asset, account, 1, amount(account))));
            if asset != CASH {
                operations.push(Operation::set_rule(asset, RuleId((asset.0 - 1) % 4), Amount(3)));
            }
        }
        let authority = |broker| Operation::set_authority(MARKET_MAKER, broker, true);
        operations.extend((1..=BROKERS).map(BrokerId).map(authority));
        operations
    }

    fn listing(&mut self, asset: AssetId) -> Operation {
        // One bond in three matures while the traffic runs.
        let days = if self.random.random_ratio(1, 3) { 1..100 } else { 3000..6000 };
        let maturity = Date(self.today.0 + self.random.random_range(days));
        let coupon = asset.0.is_multiple_of(2).then(|| self.coupon(maturity));
        let issuer = [ISSUER, ISSUER, MARKET_MAKER, account(3)][self.random.random_range(0..4)];
        let security =
            Security { cash: CASH, issuer, price: Price(PAR), band_bps: 500, fee_bps: 100, coupon };
        list(asset, (asset != CASH).then_some(security))
    }

    fn coupon(&mut self, maturity: Date) -> Coupon {
        Coupon {
            end_of_month: maturity.is_end_of_month(),
            dated: self.terms.random_ratio(1, 2).then(|| Date(self.today.0 + 2).min(Date(maturity.0 - 1))),
            day_count: if self.terms.random() { DayCount::ActAct } else { DayCount::Thirty360 },
            ..Coupon::new(800, 12, maturity)
        }
    }

    fn transaction(&mut self) -> Transaction {
        let (by, operation) = match self.random.random_range(0..100) {
            0..78 => {
                let client = self.account();
                (carrier(client), Operation::Move(self.movement(client)))
            }
            78..86 => {
                let length =
                    if self.random.random_ratio(1, 10) { 16 } else { self.random.random_range(2..4) };
                let client = self.account();
                (carrier(client), Operation::Atomic((0..length).map(|_| self.movement(client)).collect()))
            }
            86..88 => {
                let (account, broker, allowed) =
                    (self.account(), self.broker(), self.random.random_ratio(3, 4));
                let band_bps = [WHOLE_BPS, WHOLE_BPS, 300][self.terms.random_range(0..3)];
                let limit =
                    self.terms.random_ratio(1, 2).then(|| Amount(self.terms.random_range(0..4 * AMOUNT_MAX)));
                (carrier(account), Operation::SetAuthority { account, broker, allowed, band_bps, limit })
            }
            _ => (BrokerId::VENUE, self.venue_operation()),
        };
        self.submitted(by, operation)
    }

    /// An operation as from its rightful submitter, from the venue, or now and then from anybody.
    fn submitted(&mut self, by: BrokerId, operation: Operation) -> Transaction {
        let by = match self.random.random_range(0..20) {
            0 => self.broker(),
            1..10 => BrokerId::VENUE,
            _ => by,
        };
        Transaction { by, operation }
    }

    fn other_than(&mut self, client: AccountId) -> AccountId {
        loop {
            let other = self.account();
            if other != client {
                break other;
            }
        }
    }

    fn movement(&mut self, client: AccountId) -> Movement {
        let other = self.other_than(client);
        let (amount, security) = (self.amount(), AssetId(self.random.random_range(2..=ASSETS)));
        let asset = if self.random.random() { CASH } else { security };
        let fund = if self.random.random_ratio(9, 10) { AssetId((security.0 - 1).max(3) | 1) } else { asset };
        match self.random.random_range(0..20) {
            0..5 => Movement::Transfer { from: client, to: other, asset, amount },
            5..7 => Movement::Sweep { from: client, to: other, asset, keep: Amount(amount.0 % 1000 * 6) },
            7..16 => {
                let (buyer, seller) = if self.random.random() { (client, other) } else { (other, client) };
                Movement::Trade { buyer, seller, asset: security, quantity: amount, price: self.price() }
            }
            16..18 => Movement::Subscribe { account: client, asset: fund, cash_amount: amount },
            _ => Movement::Redeem { account: client, asset: fund, units: amount },
        }
    }

    fn venue_operation(&mut self) -> Operation {
        let (account, asset) = (self.account(), AssetId(self.random.random_range(1..=ASSETS)));
        let rules = RULES.len() as u32;
        match self.random.random_range(0..48) {
            0..14 => Operation::SetPrice { asset, price: self.price() },
            14..22 => Operation::SetFrozen { account, frozen: self.random.random_ratio(1, 12) },
            22..28 => {
                let (rule, param) = (self.random.random_range(0..=rules), self.random.random_range(0..8));
                // The low caps lie among the costs and charges of these rules, so that they decide some verdicts.
                let cost_max = [COST_MAX, COST_MAX, 1_000, 20_000][self.terms.random_range(0..4)];
                let charge_max = if self.terms.random_ratio(1, 4) { Amount(3) } else { Amount::MAX };
                Operation::SetRule { asset, rule: RuleId(rule), param: Amount(param), cost_max, charge_max }
            }
            28..36 => {
                let amount = if self.random.random_ratio(1, 20) { Amount::MAX.0 } else { AMOUNT_MAX };
                issue(asset, account, self.random.random_range(1..=8) / 8 + 1, amount)
            }
            36..42 => Operation::Retire { asset, account, amount: self.amount() },
            42 if self.terms.random_ratio(1, 4) => {
                Operation::SetDateLimit { days: self.terms.random_range(0..3) }
            }
            42 if self.terms.random_ratio(1, 8) => Operation::SetDate { date: Date(self.today.0 + 3) },
            42..44 => {
                // The pace falls off, so that even a long run stays within the calendar.
                let advances = self.random.random_ratio(100, 100 + (self.today.0 - TODAY.0));
                let date = Date(if advances { self.today.0 + 1 } else { self.today.0 - 1 });
                self.today = self.today.max(date);
                Operation::SetDate { date }
            }
            44..46 => open(self::account(self.random.random_range(ACCOUNTS - 2 * LATECOMERS..ACCOUNTS))),
            46 => self.listing(asset),
            _ => install(self.random.random_range(1..=rules)),
        }
    }

    /// The market maker one time in four.
    fn account(&mut self) -> AccountId {
        if self.random.random_ratio(1, 4) {
            MARKET_MAKER
        } else {
            account(self.random.random_range(0..ACCOUNTS))
        }
    }

    fn broker(&mut self) -> BrokerId {
        BrokerId(self.random.random_range(1..=BROKERS))
    }

    fn amount(&mut self) -> Amount {
        match self.random.random_range(0..50) {
            0 => Amount::MAX,
            1 => Amount(1),
            _ => Amount(self.random.random_range(1..=AMOUNT_MAX)),
        }
    }

    /// Two of these are now and then further apart than the band allows.
    fn price(&mut self) -> Price {
        Price(self.random.random_range(PAR * 965 / 1000..=PAR * 1035 / 1000))
    }
}
