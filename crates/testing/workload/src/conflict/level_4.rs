//! The traffic of level 2 at feature level 4, where weeks pass, coupons fall due, deliveries are late and days close.
//!
//! The generator does not know what succeeded. So it offers each bond's last two payments again and again, which the state
//! must settle once each, and which brings a bond back that a failure has left overdue.

use keelhaul_clearing::{
    AccountId, Amount, AssetId, BrokerId, Date, Deal, FeatureLevel, InstructionId, Item, Operation, Ref,
    Schedule, Transaction,
};
use rand::Rng;

use super::{
    ACCOUNTS, ASSETS, Generator, LATECOMERS, STRIDE,
    level_2::{Story, with_accrual},
};
use crate::{
    market::{CASH, TODAY},
    setup::issue,
};

/// The assets before this one are listed at level 2, so their bonds are untracked at first.
const FIRST_NEW_ASSET: AssetId = AssetId(5);
/// Weeks pass only until then, so that even a long run stays within the calendar.
const LAST_PAYDAY: Date = Date(TODAY.0 + 20_000);

struct Bond {
    asset: AssetId,
    issuer: AccountId,
    schedule: Schedule,
}

/// `count` transactions for an empty venue. About the first 200 raise its level and set it up.
pub fn level_4(seed: u64, count: usize) -> Vec<Transaction> {
    let mut generator = Generator::new(seed);
    let mut setup = Vec::from_iter(generator.setup().into_iter().map(with_accrual));
    let first_new = setup.iter().position(|it| it.listing().is_some_and(|it| it.0 == FIRST_NEW_ASSET));
    setup
        .insert(first_new.expect("it is listed"), Operation::SetFeatureLevel { level: FeatureLevel::FOURTH });
    setup.insert(1, Operation::SetFeatureLevel { level: FeatureLevel::SECOND });
    let bonds = Vec::from_iter(setup.iter().filter_map(|operation| {
        let &Operation::ListAsset { asset, ref listing, accrual, .. } = operation else { return None };
        let terms = listing.security?;
        Some(Bond { asset, issuer: terms.issuer, schedule: Schedule(terms.coupon?, accrual?) })
    }));
    generator.weave(setup, count, |generator| generator.story_of_level_4(&bonds))
}

fn by_venue(operations: impl IntoIterator<Item = Operation>) -> Story {
    operations.into_iter().map(|operation| (BrokerId::VENUE, operation)).collect()
}

impl Generator {
    fn story_of_level_4(&mut self, bonds: &[Bond]) -> Story {
        let bond = &bonds[self.random.random_range(0..bonds.len())];
        match self.random.random_range(0..24) {
            0..2 => self.payday(bonds),
            2 => self.next_payment(bond),
            3 => self.night(),
            4 => self.change_terms(),
            5..7 => self.late_ring(bond.asset),
            7..13 => self.late_delivery(bond.asset),
            _ => {
                let mut story = self.story();
                for (_, operation) in &mut story {
                    if let Operation::Declare { per, extra, .. } = operation {
                        (*per, *extra) = (
                            self.pick(&[None, None, 77_u64.pow(6).try_into().ok()]),
                            self.pick(&[None, Some(true), Some(true)]),
                        );
                    }
                }
                story
            }
        }
    }

    /// Up to five weeks pass, and then every bond pays what is due.
    fn payday(&mut self, bonds: &[Bond]) -> Story {
        if self.today < LAST_PAYDAY {
            self.today.0 += self.pick(&[0, 0, 10, 35]);
        }
        let (today, first, count) = (self.today, AccountId(0), ACCOUNTS * STRIDE);
        let mut story =
            by_venue([Operation::SetDateLimit { days: u16::MAX }, Operation::SetDate { date: today }]);
        for &Bond { asset, issuer, schedule } in bonds {
            let dates = Vec::from_iter(schedule.dates(TODAY, today));
            let dates = &dates[dates.len().saturating_sub(self.pick(&[2, 2, 2, 6]))..];
            let track = dates.first().map(|&due| Operation::Track { asset, due });
            story.extend(by_venue(track.filter(|_| self.random.random()).into_iter().chain([
                Operation::FillOrders { asset, first, count },
                issue(CASH, issuer, 1, if dates.last() == Some(&schedule.0.maturity) { 60_000 } else { 700 }),
            ])));
            for &date in dates {
                let outside = self.random.random_ratio(1, 8);
                story.push((self.agent(), Operation::PayHolders { asset, first, count }));
                story.push((self.agent(), Operation::Coupon { asset, date, outside }));
            }
        }
        story
    }

    /// Something about a payment that is still to come, or about the day before it.
    fn next_payment(&mut self, &Bond { asset, schedule, .. }: &Bond) -> Story {
        let next = schedule.next_after(self.today).unwrap_or(schedule.0.maturity);
        let date = Date(next.0 - self.pick(&[0, 0, 0, 1]));
        let coupon = Operation::Coupon { asset, date, outside: self.random.random() };
        vec![(BrokerId::VENUE, Operation::Track { asset, due: date }), (self.agent(), coupon)]
    }

    fn night(&mut self) -> Story {
        let date = self.today;
        self.today.0 += 1;
        let [same, next] = [date, self.today].map(|date| Operation::SetDate { date });
        by_venue([Operation::CloseDay { date }, same, Operation::CloseDay { date }, next.clone(), next])
    }

    fn change_terms(&mut self) -> Story {
        let (asset, decimals) = (AssetId(self.random.random_range(1..=ASSETS)), self.pick(&[0, 2, 18]));
        let amount = Amount(self.pick(&[0, 2, 2, 50, Amount::MAX.0]));
        // A latecomer, now and then under the symbol of another asset.
        let (mut listing, late) = (self.listing(asset), AssetId(ASSETS + 1 - self.pick(&[1, LATECOMERS])));
        if let Operation::ListAsset { asset, listing, decimals: stated, .. } = &mut listing {
            (*asset, *stated) = (late, Some(decimals).filter(|_| !listing.is_bond()));
        }
        let tolerance = Operation::SetTolerance { asset: self.pick(&[CASH, CASH, CASH, asset]), amount };
        by_venue([Operation::SetDecimals { asset, decimals }, tolerance, listing])
    }

    /// A modest one, which settles in two parts unless the bond is suspended.
    fn late_delivery(&mut self, asset: AssetId) -> Story {
        let (seller, quantity) = (self.account(), Amount(self.random.random_range(200..400)));
        let id = InstructionId {
            seller,
            buyer: self.other_than(seller),
            reference: Ref(self.random.random_range(100..999)),
        };
        let settle_date = Date(self.today.0 - self.random.random_range(0..200));
        let deal = Box::new(Deal {
            asset,
            quantity,
            cash_amount: self.pick(&[Amount(0), quantity]),
            settle_date,
            partial: true,
        });
        let settles =
            [Some(Amount(170)), None].map(|quantity| Operation::settle(vec![Item { id, quantity }]));
        by_venue([Operation::Instruct { id, deal, held: false }].into_iter().chain(settles))
    }

    /// A ring that is back-dated over up to three coupons, and whose sides differ a little about the cash.
    fn late_ring(&mut self, asset: AssetId) -> Story {
        let (mut story, days) = (self.ring(asset), self.random.random_range(0..100));
        for (_, operation) in &mut story {
            if let Operation::Instruct { deal, .. } = operation {
                deal.settle_date.0 -= days;
                deal.cash_amount =
                    (deal.cash_amount + Amount(self.pick(&[0, 0, 0, 0, 1, 3]))).min(Amount::MAX);
            }
        }
        story
    }
}
