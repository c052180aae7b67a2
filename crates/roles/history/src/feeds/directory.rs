//! Whom an entry concerns, and what a gateway needs in order to show it.
//!
//! Blocks name most of the brokers, and the store's catalog has the rest. An entry for which anything is unknown goes to every
//! gateway, which asks a resolver. So feeds go on without the store.

use keelhaul_clearing::{AccountId, BrokerId, Detail, Movement, Operation, Seq, Status};
use keelhaul_protocol::{
    brokers::Brokers,
    history::{Audience, Entry, ExecutedBundle, Move, feed::Facts},
};
use rustc_hash::FxHashMap;

use crate::{
    Historian,
    index::{catalog::Catalog, listings::RecentTerms},
};

/// In a list of the brokers that an entry concerns, this stands for all of them. The venue itself needs no mention.
const EVERYONE: BrokerId = BrokerId::VENUE;

/// Some brokers that follow the log.
#[derive(Default)]
pub(super) struct Readers(Vec<bool>);

impl Readers {
    /// Says whether any of them is new.
    pub fn add(&mut self, brokers: &[BrokerId]) -> bool {
        let end = brokers.iter().max().map_or(0, |last| usize::from(last.0) + 1);
        self.0.resize(end.max(self.0.len()), false);
        brokers
            .iter()
            .fold(false, |is_new, it| is_new | !std::mem::replace(&mut self.0[usize::from(it.0)], true))
    }

    /// The venue sees what any broker does.
    fn has(&self, broker: BrokerId) -> bool {
        [BrokerId::VENUE, broker].iter().any(|it| self.0.get(usize::from(it.0)) == Some(&true))
    }

    /// Whether they get an entry that concerns these brokers.
    pub fn want(&self, concerned: &[BrokerId]) -> bool {
        self.has(BrokerId::VENUE) || concerned.iter().any(|&broker| broker == EVERYONE || self.has(broker))
    }
}

/// What is known of accounts and assets.
#[derive(Default)]
pub(super) struct Directory {
    catalog: Catalog,
    recent_terms: RecentTerms,
    /// The last move of each account that has moved after the catalog's end, up to `moves_through`.
    moved: FxHashMap<AccountId, Seq>,
    moves_through: Seq,
}

impl Directory {
    fn carrier(&self, account: AccountId, seq: Seq) -> Option<BrokerId> {
        let is_known =
            seq <= self.catalog.stored() || seq <= self.moves_through && !self.moved.contains_key(&account);
        // The fees' account is the venue's from the start, and nothing opens it.
        let at_start = (account == AccountId::FEES).then_some(BrokerId::VENUE);
        self.catalog.carriers.of(account, seq).or(at_start).filter(|_| is_known)
    }

    /// Finds an entry's facts.
    fn describe(&self, entry: &Entry, named: &Brokers, Facts { carriers, terms, is_whole }: &mut Facts) {
        carriers.clear();
        terms.clear();
        let moved = entry.transaction.movements().iter().filter(|_| entry.outcome.status == Status::Ok);
        // Cash has no terms to be found, and a plain transfer needs none.
        let needs_terms = |it: &&Movement| {
            entry.detail.is_some() || !matches!(it, Movement::Transfer { .. } | Movement::Sweep { .. })
        };
        terms.extend(
            moved.filter(needs_terms).filter_map(|it| {
                Some((it.asset(), self.recent_terms.get(&self.catalog.listings, it.asset())?))
            }),
        );
        named.by_account(&entry.transaction).for_each(|carrier| carriers.push(carrier));
        carriers.sort_unstable();
        let terms = |asset| terms.iter().find(|it| it.0 == asset).map(|it| it.1);
        let named_count = carriers.len();
        *is_whole = entry.has_legs_by(terms);
        if *is_whole {
            entry.for_each_party(terms, |(account, count)| {
                if count != 1 || carriers[..named_count].binary_search_by_key(&account, |it| it.0).is_err() {
                    let broker = self.carrier(account, entry.seq).filter(|_| count == 1);
                    carriers.extend(broker.map(|broker| (account, broker)));
                    *is_whole &= broker.is_some();
                }
            });
        }
    }

    /// Whether an entry only moves balances, and surely concerns none of some brokers. That takes far less than to describe it.
    fn is_foreign(&self, entry: &Entry, named: &Brokers, readers: &Readers) -> bool {
        let (movements, is_stranger) = (entry.transaction.movements(), |broker| !readers.has(broker));
        let is_strangers = |account| self.carrier(account, entry.seq).is_some_and(is_stranger);
        let spares_readers = |(place, movement): (usize, &Movement)| {
            let is_charged = match &entry.detail {
                Some(Detail::Members(results)) => results.get(place).is_none_or(|&(_, charge)| charge.0 > 0),
                other => other.is_some(),
            };
            let is_issuer_stranger = || {
                let terms = self.recent_terms.get(&self.catalog.listings, movement.asset());
                terms.is_some_and(|terms| is_strangers(terms.issuer))
            };
            match movement {
                Movement::Transfer { .. } | Movement::Sweep { .. } => !is_charged || is_issuer_stranger(),
                Movement::Trade { .. } => {
                    is_strangers(AccountId::FEES) && (!is_charged || is_issuer_stranger())
                }
                Movement::Subscribe { .. } | Movement::Redeem { .. } => is_issuer_stranger(),
            }
        };
        is_stranger(entry.transaction.by)
            && !movements.is_empty()
            && !named.all().is_empty()
            && named.all().iter().all(|&broker| is_stranger(broker))
            && movements.iter().enumerate().all(spares_readers)
    }

    /// Gives `visit` each entry of a bundle that may concern any of some brokers, with its facts and all that it concerns.
    pub fn split(
        &self,
        bundle: &ExecutedBundle,
        readers: &Readers,
        mut visit: impl FnMut(&Entry, &Facts, &[BrokerId]),
    ) {
        let (mut named, mut facts, mut brokers) = (bundle.brokers.iter(), Facts::default(), Vec::new());
        bundle.entries().for_each(|entry| {
            let named = named.next().unwrap_or_default();
            if self.is_foreign(&entry, &named, readers) {
                return;
            }
            self.describe(&entry, &named, &mut facts);
            brokers.clear();
            let is_mark = matches!(entry.transaction.operation, Operation::SetPrice { .. });
            if facts.is_whole && !is_mark && entry.moved().is_none() && entry.audience() != Audience::Everyone
            {
                let all = facts.carriers.iter().map(|&(_, broker)| broker).chain([entry.transaction.by]);
                brokers.extend(all.filter(|&broker| broker != BrokerId::VENUE));
            } else {
                brokers.push(EVERYONE);
            }
            if readers.want(&brokers) {
                visit(&entry, &facts, &brokers);
            }
        });
    }

    /// Takes in what the archive has learnt since it last did.
    pub fn refresh(&mut self, historian: &Historian, moves_after: impl Fn(Seq) -> Option<(Vec<Move>, Seq)>) {
        if let Some(catalog) = historian.confirmed_catalog().filter(|it| it.stored() > self.catalog.stored())
        {
            self.catalog = catalog.clone();
            self.moved.retain(|_, &mut seq| seq > catalog.stored());
        }
        if let Some((moves, through)) = moves_after(self.moves_through.max(self.catalog.stored())) {
            self.moved.extend(moves.iter().map(|moved| (moved.account, moved.seq)));
            self.moves_through = through;
        }
    }
}
