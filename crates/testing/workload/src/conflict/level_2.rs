//! The same traffic at feature level 2, among trades, pledges, events and cycles that all overlap.
//!
//! Operations drawn one by one would seldom get past their first checks. So each is the next step of one of a few
//! *stories*, which would end well if the others and the traffic of level 1 did not get in their way.

use std::collections::VecDeque;

use keelhaul_clearing::{
    AccountId, Accrual, Amount, AssetId, BrokerId, Date, Deal, FeatureLevel, InstructionId, Item, Operation,
    Pledge, Ref, Transaction, WHOLE_PPM,
};
use rand::{Rng, seq::IndexedRandom};

use super::{ACCOUNTS, ASSETS, Generator, LATECOMERS, STRIDE, carrier};
use crate::{
    market::{CASH, ISSUER},
    setup::{by_venue, issue},
};

const STORIES: usize = 4;

pub(super) type Story = Vec<(BrokerId, Operation)>;

/// `count` transactions for an empty venue. About the first 200 raise its level and set it up.
pub fn level_2(seed: u64, count: usize) -> Vec<Transaction> {
    let mut generator = Generator::new(seed);
    let mut setup = vec![Operation::SetFeatureLevel { level: FeatureLevel::SECOND }];
    setup.extend(generator.setup().into_iter().map(with_accrual));
    generator.weave(setup, count, Generator::story)
}

/// Gives a bond a fraction of a basis point, and a long first coupon if it can have one.
pub(super) fn with_accrual(operation: Operation) -> Operation {
    let Operation::ListAsset { asset, listing, .. } = &operation else { return operation };
    let Some(coupon) = listing.security.and_then(|security| security.coupon) else { return operation };
    let first_coupon = coupon.dated.and_then(|dated| coupon.next_after(coupon.next_after(dated)?));
    Operation::ListAsset {
        asset: *asset,
        listing: listing.clone(),
        accrual: Some(Accrual { coupon_hundredths: 25, first_coupon }),
        decimals: None,
    }
}

impl Generator {
    /// The set-up, and then the steps of a few stories at a time among the traffic of level 1.
    pub(super) fn weave(
        &mut self,
        setup: Vec<Operation>,
        count: usize,
        begin: impl Fn(&mut Self) -> Story,
    ) -> Vec<Transaction> {
        let mut stories: [VecDeque<_>; STORIES] = Default::default();
        let traffic = std::iter::repeat_with(|| {
            let Some(story) = stories.get_mut(self.random.random_range(0..STORIES + 2)) else {
                return self.transaction();
            };
            if story.is_empty() {
                *story = begin(self).into();
            }
            let (by, operation) = story.pop_front().expect("no story is empty");
            self.submitted(by, operation)
        });
        setup.into_iter().map(by_venue).chain(traffic).take(count).collect()
    }

    pub(super) fn story(&mut self) -> Story {
        let asset = AssetId(self.random.random_range(2..=ASSETS - LATECOMERS));
        match self.random.random_range(0..20) {
            0..7 => self.ring(asset),
            7..13 => self.pledge(asset),
            13..15 => self.event(asset),
            15..17 => self.cycle(asset),
            _ => self.passing_change(asset).map(|operation| (BrokerId::VENUE, operation)).into(),
        }
    }

    /// A chain of instructions, which may close on itself, and then two attempts to settle it.
    pub(super) fn ring(&mut self, asset: AssetId) -> Story {
        let (mut story, mut items, first) = (Story::new(), Vec::<Item>::new(), self.account());
        let (length, quantity, mut seller) = (self.pick(&[1, 1, 2, 3, 5]), self.amount(), first);
        for place in 1..=length {
            let buyer = if place == length && seller != first { first } else { self.other_than(seller) };
            let id =
                InstructionId { seller, buyer, reference: Ref(self.random.random_range(0..8) * 8 + place) };
            let cash_amount = if self.random.random_ratio(1, 6) { Amount(0) } else { self.amount() };
            let settle_date = Date(self.today.0 + 1 - self.pick(&[0, 1, 4, 4, 4, 4, 4, 4]));
            for side in [seller, buyer] {
                let quantity = if self.random.random_ratio(1, 40) { self.amount() } else { quantity };
                let deal = Box::new(Deal {
                    asset,
                    quantity,
                    cash_amount,
                    settle_date,
                    partial: self.random.random_ratio(7, 8),
                });
                story.push((
                    carrier(side),
                    Operation::Instruct { id, deal, held: self.random.random_ratio(1, 30) },
                ));
            }
            match self.random.random_range(0..16) {
                0 => story.extend([seller, buyer].map(|side| (carrier(side), Operation::Cancel { id }))),
                1 => story.push((carrier(buyer), Operation::Cancel { id })),
                2..4 => story.push((carrier(seller), Operation::SetHold { id, held: self.random.random() })),
                _ => {}
            }
            items.push(Item { id, quantity: None });
            seller = buyer;
        }
        let mut parts = items.clone();
        parts[0].quantity = Some(self.amount());
        story.push((carrier(first), Operation::settle(parts)));
        story.push((BrokerId::VENUE, Operation::settle(items)));
        story
    }

    fn pledge(&mut self, security: AssetId) -> Story {
        let (account, reference) = (self.account(), Ref(self.random.random_range(0..3)));
        let (to, until) =
            (self.other_than(account), self.pick(&[None, Some(self.today), Some(Date(self.today.0 + 9))]));
        let pledge = Box::new(Pledge {
            to,
            asset: self.pick(&[CASH, security, security]),
            amount: self.amount(),
            until,
        });
        let parts = [Amount(pledge.amount.0.div_ceil(3)), self.amount()].map(Some);
        vec![
            (carrier(account), Operation::Reserve { account, reference, pledge }),
            (carrier(to), Operation::Capture { account, reference, amount: parts[0], asset: None }),
            (carrier(account), Operation::Release { account, reference, amount: parts[1], asset: None }),
            (
                carrier(to),
                Operation::Capture { account, reference, amount: self.pick(&[None, parts[0]]), asset: None },
            ),
            (carrier(to), Operation::Release { account, reference, amount: None, asset: None }),
        ]
    }

    fn event(&mut self, asset: AssetId) -> Story {
        self.today.0 += 1;
        let retire_ppm = self.pick(&[0, 0, 0, 0, 10_000, 10_000, 300_000, WHOLE_PPM]);
        let rate = Amount(self.pick(&[0, 7_000_000_000, 30_000_000_000, 30_000_000_000, Amount::MAX.0]));
        let mut operations = vec![
            Operation::Announce { asset, record_date: Some(self.today) },
            Operation::SetDate { date: self.today },
            issue(CASH, ISSUER, 1, 1_000),
            Operation::declare(asset, rate, retire_ppm, self.pick(&[None, Some(Date::MAX)])),
        ];
        operations.extend(self.ranges().map(|(first, count)| Operation::PayHolders { asset, first, count }));
        operations.push(Operation::Announce { asset, record_date: None });
        operations.into_iter().map(|operation| (self.agent(), operation)).collect()
    }

    fn cycle(&mut self, asset: AssetId) -> Story {
        let set_forward =
            |forward| (BrokerId::VENUE, Operation::SetAsset { asset, suspended: None, forward });
        let mut story = vec![set_forward(Some(true))];
        for place in 0..6 {
            let (account, amounts) = (self.account(), [self.amount(), Amount(0)]);
            let [cash_amount, units] =
                if self.random.random_ratio(2, 3) { amounts } else { [amounts[1], amounts[0]] };
            story.push((carrier(account), Operation::Order { account, asset, cash_amount, units }));
            story.extend((place == 4).then(|| (self.agent(), Operation::CutOff { asset })));
        }
        let (price, fill_ppm) = (self.price(), self.pick(&[0, 400_000, WHOLE_PPM, WHOLE_PPM]));
        story.push((self.agent(), Operation::Strike { asset, price, fill_ppm }));
        let (account, closed) = (self.account(), self.random.random());
        story.push((carrier(account), Operation::WithdrawOrder { account, asset, closed }));
        story.extend(
            self.ranges().map(|(first, count)| (self.agent(), Operation::FillOrders { asset, first, count })),
        );
        story.push(set_forward(Some(self.random.random())));
        story
    }

    /// One of the venue's changes, and its taking back.
    fn passing_change(&mut self, asset: AssetId) -> [Operation; 2] {
        let (account, broker, class) = (self.account(), self.broker(), self.pick(&[None, Some(1)]));
        match self.random.random_range(0..3) {
            0 => [broker, carrier(account)].map(|broker| Operation::SetAccount {
                account,
                broker: Some(broker),
                class,
            }),
            1 => [true, false].map(|it| Operation::SetAsset { asset, suspended: Some(it), forward: None }),
            _ => [2, 1_000_000].map(|limit| Operation::SetOpenLimit { broker, limit: Amount(limit) }),
        }
    }

    /// A few ranges that may overlap, and then one of all accounts.
    fn ranges(&mut self) -> [(AccountId, u32); 4] {
        let mut some =
            || (AccountId(self.random.random_range(0..ACCOUNTS * STRIDE)), self.random.random_range(1..120));
        [some(), some(), some(), (AccountId(0), ACCOUNTS * STRIDE)]
    }

    pub(super) fn agent(&mut self) -> BrokerId {
        self.pick(&[carrier(ISSUER), BrokerId::VENUE, BrokerId::VENUE, BrokerId::VENUE])
    }

    pub(super) fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        *choices.choose(&mut self.random).expect("there is something to choose from")
    }
}
