//! Which accounts each transaction of one bundle of the tail may give a line.
//!
//! Every statement goes through the whole tail, and needs a few of its transactions. These lists find them, and say where
//! each begins, so that no other is decoded again.

use std::sync::OnceLock;

use keelhaul_clearing::{
    AccountId, AssetId, Date, Detail, Movement, Operation, Outcome, Seq, SettledLeg, Status, Terms,
    Transaction, for_each_leg,
};
use keelhaul_protocol::history::{Entry, ExecutedBundle};

/// Accounts or assets, each with a transaction's place in the bundle, in order of that.
#[derive(Debug, smart_default::SmartDefault)]
struct Mentions<T> {
    items: Vec<T>,
    places: Vec<u32>,
}

impl<T: Copy + PartialEq> Mentions<T> {
    fn push(&mut self, item: T, place: u32) {
        self.items.push(item);
        self.places.push(place);
    }
}

#[derive(Debug, Default)]
pub(crate) struct Parties {
    /// Where each transaction's encoding begins.
    offsets: Vec<u32>,
    /// The accounts of legs and a few more, but for the fees' account and issuers.
    named: Mentions<AccountId>,
    /// The assets whose issuers may take part. Their terms can lie in the tail, so they are looked up later.
    issued: Mentions<AssetId>,
    issuers: OnceLock<Vec<AccountId>>,
    /// The accounts of each `issue`, which can be a thousand.
    ranges: Vec<((AccountId, u32), u32)>,
    /// The business dates that it sets, with their places.
    dates: Vec<(Date, u32)>,
    /// The bonds and funds that it lists.
    pub listed: Vec<(AssetId, Terms)>,
}

impl Parties {
    /// Decodes a bundle, and shows `visit` each transaction with its detail.
    pub fn of(bundle: &ExecutedBundle, mut visit: impl FnMut(&Transaction, Option<&Detail>)) -> Self {
        let count = bundle.outcomes.len();
        let named = Mentions { items: Vec::with_capacity(2 * count), places: Vec::with_capacity(2 * count) };
        let mut parties = Self { offsets: Vec::with_capacity(count), named, ..Self::default() };
        let (all, mut details) = (bundle.transactions.bytes(), bundle.particulars.details.iter().peekable());
        let mut rest = &all[..];
        for (place, outcome) in (0..).zip(bundle.outcomes.iter()) {
            parties.offsets.push((all.len() - rest.len()) as u32);
            let transaction;
            (transaction, rest) = postcard::take_from_bytes(rest).expect("a packed list holds whole items");
            let detail = details.next_if(|&(of, _)| of == place).map(|(_, detail)| detail);
            parties.add(place, &transaction, outcome, detail.as_ref());
            visit(&transaction, detail.as_ref());
        }
        parties
    }

    fn add(&mut self, place: u32, transaction: &Transaction, outcome: Outcome, detail: Option<&Detail>) {
        match transaction.operation {
            _ if outcome.status != Status::Ok => {}
            Operation::Issue { first, count, .. } => self.ranges.push(((first, count), place)),
            Operation::SetDate { date } => self.dates.push((date, place)),
            Operation::Move(_) | Operation::Atomic(_) => {
                for movement in transaction.movements() {
                    movement.accounts().for_each(|account| self.named.push(account, place));
                    let is_plain = matches!(movement, Movement::Transfer { .. } | Movement::Trade { .. });
                    if !is_plain || detail.is_some() {
                        self.issued.push(movement.asset(), place);
                    }
                }
            }
            ref other => {
                let listed = other.listing().and_then(|(asset, it)| Some((asset, it.security?.terms())));
                self.listed.extend(listed);
                let name = |leg: SettledLeg| leg.accounts().for_each(|it| self.named.push(it, place));
                for_each_leg(transaction, outcome, detail, |_| None, name);
            }
        }
    }

    /// Every account that may have a line, but the fees' and those of `issue`s, in two lists with repeats. `terms` must know all that moved.
    pub fn accounts(&self, terms: impl Fn(AssetId) -> Option<Terms>) -> [&[AccountId]; 2] {
        let issuer = |&asset| terms(asset).map_or(AccountId::FEES, |terms| terms.issuer);
        [&self.named.items, self.issuers.get_or_init(|| self.issued.items.iter().map(issuer).collect())]
    }

    /// The places of the `issue`s to an account.
    pub fn issues_to(&self, account: AccountId) -> impl Iterator<Item = u32> {
        let own =
            self.ranges.iter().filter(move |((first, count), _)| account.0.wrapping_sub(first.0) < *count);
        own.map(|&(_, place)| place)
    }

    /// The places of the transactions that may give an account a line, in order.
    pub fn places_of(&self, account: AccountId, terms: impl Fn(AssetId) -> Option<Terms>) -> Vec<u32> {
        if account == AccountId::FEES {
            return (0..self.offsets.len() as u32).collect();
        }
        let mut found = Vec::from_iter(self.issues_to(account));
        for (accounts, places) in
            self.accounts(terms).into_iter().zip([&self.named.places, &self.issued.places])
        {
            // This never stops early, so that the compiler compares many at once.
            if accounts.iter().fold(false, |is_found, &it| is_found | (it == account)) {
                found.extend(
                    accounts.iter().zip(places).filter(|(it, _)| **it == account).map(|(_, place)| place),
                );
            }
        }
        found.sort_unstable();
        found.dedup();
        found
    }

    /// The entries at some rising places of its bundle, without their requests' references.
    pub fn entries_at<'a>(
        &'a self,
        bundle: &'a ExecutedBundle,
        places: Vec<u32>,
    ) -> impl Iterator<Item = Entry<'a>> {
        let (mut rest, mut next) = (bundle.outcomes.iter().zip(bundle.notes.iter()), 0);
        let mut details = bundle.particulars.details.iter().peekable();
        places.into_iter().map(move |place| {
            let skipped = place - std::mem::replace(&mut next, place + 1);
            let (outcome, note) = rest.nth(skipped as usize).expect("the place is in the bundle");
            while details.next_if(|&(of, _)| of < place).is_some() {}
            let dates = &self.dates[..self.dates.partition_point(|&(_, set_at)| set_at <= place)];
            let encoded = &bundle.transactions.bytes()[self.offsets[place as usize] as usize..];
            Entry {
                seq: Seq(bundle.first.0 + u64::from(place)),
                time: bundle.time,
                date: dates.last().map_or(bundle.particulars.date, |&(date, _)| date),
                transaction: postcard::from_bytes(encoded).expect("it was decoded before"),
                outcome,
                detail: details.next_if(|&(of, _)| of == place).map(|(_, detail)| detail),
                reference: None,
                note,
            }
        })
    }
}
