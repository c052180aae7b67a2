//! Codes accounts, which are most of a transaction's information.
//!
//! First come three cheap guesses, each offered only where it has lately been right. Failing those, an id
//! is a *page* of 64 neighbours and a place in it. Pages are learnt overall and for each broker, so that
//! the submitter tells much of its client's id. Within a page, an account's chance follows from how often
//! it has been seen. What a count of 0, 1 or 2 is worth is itself learnt: in traffic with a long tail an
//! account seen once is hardly likelier than a stranger, and in other traffic it is far likelier.

use keelhaul_clearing::{AccountId, BrokerId};
use rustc_hash::FxHashMap;

use crate::{
    coder::{CERTAIN, Coder},
    predictor::{Context, Field, Predictor},
};

const PAGE_BITS: u32 = 6;
const PAGE_ACCOUNTS: usize = 1 << PAGE_BITS;
/// 33,000,000 accounts if their ids are dense. Past that, all pages are forgotten and learnt again.
pub const PAGES_MAX: usize = 1 << 19;
/// The worth of a count below this is learnt. Any other is worth about itself.
const LEARNT_COUNTS: usize = 8;
/// The weight of one sighting.
const WEIGHT_UNIT: u64 = 1 << 20;
/// Each account coded moves a learnt weight by at most one part in this many.
const WEIGHT_INERTIA: u64 = 256;
/// A right guess earns this much and a wrong one costs 1, so a guess thrives if it is right 1 time in 4.
const GUESS_REWARD: u8 = 3;
const GUESS_SCORE_MAX: u8 = 96;
const GUESS_SCORE_OFFERED: u8 = 32;

/// The page that holds an account.
pub fn page_of(account: AccountId) -> u32 {
    account.0 >> PAGE_BITS
}

/// Where in a transaction an account is named.
#[derive(Clone, Copy, Debug)]
pub struct AccountContext {
    /// Tells apart operations, and places in a group.
    pub situation: u64,
    /// For an operation's second account, how the first was found.
    pub after: Option<AccountSource>,
    /// The submitter.
    pub by: BrokerId,
    /// Whether the submitter needs this account's consent.
    pub consents: bool,
}

/// How an account was coded.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AccountSource {
    /// It is the one that usually stands in this context.
    Regular,
    /// The movement before named it.
    Recent,
    /// By its id.
    Literal,
}

/// What is known about the accounts in one context.
#[derive(Clone, Debug, Default)]
struct Guesses {
    regular: AccountId,
    /// For the regular, and for the two accounts of the movement before.
    scores: [u8; 3],
}

/// Everything learnt about accounts.
#[derive(Clone, Debug, Default)]
pub struct Accounts {
    /// The accounts of the movement before.
    pub recent: [AccountId; 2],
    guesses: FxHashMap<u64, Guesses>,
    pages: FxHashMap<u32, Box<[u16; PAGE_ACCOUNTS]>>,
    weights: Weights,
}

impl Accounts {
    pub fn code(
        &mut self,
        coder: &mut impl Coder,
        predictor: &mut Predictor,
        account_context: AccountContext,
        account: AccountId,
    ) -> (AccountId, AccountSource) {
        let after = account_context.after.map_or(0, |found| found as u64 + 1);
        let key = (account_context.situation << 3)
            | (after << 1)
            | u64::from(account_context.by == BrokerId::VENUE);
        let Guesses { regular, scores } = self.guesses.entry(key).or_default().clone();
        let guesses = [regular, self.recent[0], self.recent[1]];
        let right = (0..guesses.len()).filter(|&index| scores[index] >= GUESS_SCORE_OFFERED).find(|&index| {
            let context =
                Context::new(Field::GuessedAccount, [key, index as u64], account_context.by.0.into());
            predictor.flag(coder, context, account == guesses[index])
        });
        let (account, found) = match right {
            Some(0) => (regular, AccountSource::Regular),
            Some(index) => (guesses[index], AccountSource::Recent),
            None => (self.code_literal(coder, predictor, account_context, account), AccountSource::Literal),
        };
        self.guesses.entry(key).or_default().learn(guesses, account);
        (account, found)
    }

    /// Codes an account of which its place says nothing.
    pub fn code_any(
        &mut self,
        coder: &mut impl Coder,
        predictor: &mut Predictor,
        account: AccountId,
    ) -> AccountId {
        let nowhere = AccountContext { situation: 0, after: None, by: BrokerId::VENUE, consents: false };
        self.code_literal(coder, predictor, nowhere, account)
    }

    fn code_literal(
        &mut self,
        coder: &mut impl Coder,
        predictor: &mut Predictor,
        account_context: AccountContext,
        account: AccountId,
    ) -> AccountId {
        let mut context = Context::new(Field::ClientPage, [], account_context.by.0.into());
        if !account_context.consents || account_context.by == BrokerId::VENUE {
            context = context.borrowed_by(Field::OtherPage);
        }
        let page = predictor.id(coder, context, page_of(account));
        if self.pages.len() >= PAGES_MAX {
            self.pages.clear();
        }
        let counts = self.pages.entry(page).or_insert_with(|| Box::new([0; PAGE_ACCOUNTS]));
        let place = self.weights.code(coder, counts, account.0 as usize % PAGE_ACCOUNTS);
        if counts[place] == u16::MAX {
            counts.iter_mut().for_each(|count| *count = count.div_ceil(2));
        }
        counts[place] += 1;
        AccountId((page << PAGE_BITS) | place as u32)
    }
}

impl Guesses {
    fn learn(&mut self, guesses: [AccountId; 3], account: AccountId) {
        let right = guesses.iter().position(|&guess| guess == account);
        for (index, score) in self.scores.iter_mut().enumerate() {
            let rewarded = (*score + GUESS_REWARD).min(GUESS_SCORE_MAX);
            *score = if right == Some(index) { rewarded } else { score.saturating_sub(1) };
        }
        if self.scores[0] == 0 {
            (self.regular, self.scores[0]) = (account, GUESS_REWARD);
        }
    }
}

/// What each small count of sightings is worth.
#[derive(Clone, Debug)]
struct Weights([u64; LEARNT_COUNTS]);

impl Default for Weights {
    fn default() -> Self {
        Self(std::array::from_fn(|count| count as u64 * WEIGHT_UNIT + WEIGHT_UNIT / 4))
    }
}

impl Weights {
    /// Codes a place in a page by halving the page, each half being as likely as it is heavy.
    fn code(&mut self, coder: &mut impl Coder, counts: &[u16; PAGE_ACCOUNTS], place: usize) -> usize {
        let mut before = [0; PAGE_ACCOUNTS + 1];
        let mut census = [0; LEARNT_COUNTS + 1];
        for (index, &count) in counts.iter().enumerate() {
            let weight = self.0.get(usize::from(count)).copied();
            before[index + 1] = before[index] + weight.unwrap_or_else(|| u64::from(count - 1) * WEIGHT_UNIT);
            census[usize::from(count).min(LEARNT_COUNTS)] += 1;
        }
        let mut start = 0;
        for half in (0..PAGE_BITS).rev().map(|bit| 1 << bit) {
            let (low, middle, high) = (before[start], before[start + half], before[start + 2 * half]);
            let probability = ((high - middle) * u64::from(CERTAIN) / (high - low)).max(1) as u32;
            start += half * usize::from(coder.bit(probability, place & half != 0));
        }
        self.learn(&census, before[PAGE_ACCOUNTS], counts[start].into());
        start
    }

    /// The count that came gains weight, and every count loses by as much as it was expected.
    fn learn(&mut self, census: &[u64], total: u64, came: usize) {
        for (count, weight) in self.0.iter_mut().enumerate() {
            let gain = if count == came { *weight } else { 0 };
            let loss = *weight * *weight * census[count] / total;
            let moved = (*weight * WEIGHT_INERTIA + gain - loss + WEIGHT_INERTIA / 2) / WEIGHT_INERTIA;
            *weight = moved.clamp(WEIGHT_INERTIA, 2 * LEARNT_COUNTS as u64 * WEIGHT_UNIT);
        }
    }
}
