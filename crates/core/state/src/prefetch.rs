//! Loading what a batch of work will touch into the cache, before that work begins.
//!
//! A cache miss by itself takes about 330 ns on a virtual machine, and 15 ns among many. A balance is at least four misses deep,
//! so a whole batch goes down together: first to the rows that it names, then to the assets, the accounts, and what those hold.

use keelhaul_clearing::{
    AccountId, AssetId, BrokerId, Lifecycle, Reach, Record, RowKey, RuleId, Table, Touch, Transaction, View,
    Write,
};

use crate::{
    State,
    holder::{Balances, Flag, Holder, Slot},
    memory::{Found, Tree, Trie, prefetch, prefetch_whole},
    partition::place_of,
    shortcuts::Shortcuts,
    state::runs,
};

/// How many transactions or balances to prefetch at once: enough to keep the memory busy, and few enough to
/// stay in the cache.
pub const PREFETCH_BATCH: usize = 64;

/// Balances to search for, each in its account's tree.
type Searches<'a> = Vec<(&'a Balances, AssetId, AccountId)>;

/// An account, with the first `count` of `assets`, and the authority of `trader`.
#[derive(Clone, Copy)]
struct Wanted {
    account: AccountId,
    assets: [AssetId; 2],
    count: u8,
    trader: BrokerId,
}

impl Wanted {
    #[inline]
    fn balance(account: AccountId, asset: AssetId) -> Self {
        Self { account, assets: [asset; 2], count: 1, trader: BrokerId::VENUE }
    }
}

impl State {
    /// Gets ready to execute the first of `transactions`, and returns for how many of them it did. This is quicker
    /// than [`Self::prefetch_for`], as it remembers where their balances are.
    pub fn prepare(&mut self, transactions: &[Transaction]) -> usize {
        let mut steps = 0;
        let has_room = |transaction: &&Transaction| {
            let before = steps;
            steps += transaction.operation.steps() as usize;
            before < PREFETCH_BATCH
        };
        let batch = &transactions[..transactions.iter().take_while(has_room).count()];
        self.find_and_note(|state, known| state.approach(batch, known));
        batch.len()
    }

    /// Gets ready to make a batch of writes.
    pub(crate) fn prepare_writes(&mut self, writes: &[Write]) {
        self.find_and_note(|state, known| {
            let mut balances = Vec::with_capacity(writes.len());
            let (mut accounts, mut authorities, mut assets, mut rows) =
                (Vec::new(), Vec::new(), Vec::new(), Vec::new());
            for write in writes {
                match *write {
                    Write::Balance { account, asset, .. } => match known.get(account, asset) {
                        Some(amount) => prefetch(amount),
                        None => balances.push((account, asset)),
                    },
                    Write::Credit { first, count, .. } | Write::Accounts { first, count, .. } => {
                        accounts.extend(runs(state.shard(), first, count).map(|(first, _)| first));
                    }
                    Write::Authority { account, broker, .. } => authorities.push((account, broker)),
                    Write::Asset { asset, .. } => assets.push(asset),
                    Write::Row(ref row) => rows.push(row.key),
                    Write::Rule { .. } | Write::Date(_) | Write::DateLimit(_) | Write::FeatureLevel(_) => {}
                }
            }
            state.prefetch_accounts(accounts.into_iter());
            state.prefetch_authorities(authorities);
            state.prefetch_assets(assets.into_iter());
            state.prefetch_rows_with_owners(rows);
            state.searches(balances.into_iter())
        });
    }

    /// Starts loading what a batch of about [`PREFETCH_BATCH`] transactions will touch.
    pub fn prefetch_for<'a>(&self, transactions: impl IntoIterator<Item = &'a Transaction>) {
        let transactions = Vec::from_iter(transactions);
        let searches = self.approach(transactions.iter().copied(), &Shortcuts::default());
        Tree::find_all(searches, |found, _, account| _ = self.value_or_make_way(&found, account));
    }

    /// Starts loading about [`PREFETCH_BATCH`] balances and their neighbours, with their accounts' records.
    pub fn prefetch_balances(&self, balances: impl Iterator<Item = (AccountId, AssetId)>) {
        Tree::find_all(self.searches(balances), |found, _, _| found.prefetch_neighbours());
    }

    /// Starts loading the records of about [`PREFETCH_BATCH`] accounts, and all the balances of those that have few.
    pub fn prefetch_accounts(&self, accounts: impl Iterator<Item = AccountId>) {
        self.slots(accounts.map(|account| (account, ())))
            .iter()
            .for_each(|(slot, ())| slot.balances.prefetch_node());
    }

    /// Starts loading the records of about [`PREFETCH_BATCH`] assets.
    pub fn prefetch_assets(&self, assets: impl Iterator<Item = AssetId>) {
        self.catalog().directory().get_all(assets.map(|asset| (asset.0, ())));
    }

    #[inline]
    #[expect(unsafe_code, reason = "the addresses that it notes outlive the search")]
    fn find_and_note(&mut self, searches: impl for<'a> FnOnce(&'a Self, &Shortcuts) -> Searches<'a>) {
        let mut shortcuts = std::mem::take(&mut self.shortcuts);
        Tree::find_all(searches(self, &shortcuts), |found, asset, account| {
            if let Some(amount) = self.value_or_make_way(&found, account) {
                // SAFETY: it was found in this state, every change of which keeps the shortcuts right.
                unsafe { shortcuts.note(account, asset, amount) };
            }
        });
        self.shortcuts = shortcuts;
    }

    /// What is not there is probably about to be added, so this starts loading what that takes.
    #[inline]
    fn value_or_make_way<K: Copy + Ord, V>(
        &self,
        found: &Found<'_, K, V>,
        owner: AccountId,
    ) -> Option<*mut V> {
        if found.value.is_none() {
            found.prefetch_insertion(self.partition_of(owner)?.arena());
        }
        found.value
    }

    #[inline]
    fn slots<Tag>(&self, accounts: impl Iterator<Item = (AccountId, Tag)>) -> Vec<(&Slot, Tag)> {
        Trie::get_all(accounts.filter_map(|(account, tag)| {
            Some((self.partition_of(account)?.accounts(), place_of(account), tag))
        }))
    }

    #[inline]
    fn searches(&self, balances: impl Iterator<Item = (AccountId, AssetId)>) -> Searches<'_> {
        let slots = self.slots(balances.map(|balance| (balance.0, balance)));
        slots.into_iter().map(|(slot, (account, asset))| (&slot.balances, asset, account)).collect()
    }

    /// Starts loading all but the balances, and returns those whose addresses are not `known`.
    fn approach<'a>(
        &self,
        transactions: impl IntoIterator<Item = &'a Transaction> + Clone,
        known: &Shortcuts,
    ) -> Searches<'_> {
        let (mut rows, mut authorities) = (Vec::new(), Vec::with_capacity(PREFETCH_BATCH));
        transactions
            .clone()
            .into_iter()
            .for_each(|transaction| transaction.for_each_named_row(|key| rows.push(key)));
        self.prefetch_rows_with_owners(std::mem::take(&mut rows));

        let wanted = self.wanted_by(transactions, &mut rows);
        let mut searches = Vec::with_capacity(2 * wanted.len());
        for (slot, &Wanted { account, ref assets, count, trader }) in
            self.slots(wanted.iter().map(|it| (it.account, it)))
        {
            for &asset in &assets[..count.into()] {
                match known.get(account, asset) {
                    Some(amount) => prefetch(amount),
                    None => searches.push((&slot.balances, asset, account)),
                }
                if slot.has(Flag::ANY_ROWS) {
                    let may_exist = |key: &RowKey| Flag::rows(key.table).is_some_and(|flag| slot.has(flag));
                    rows.extend(RowKey::beside_balance(account, asset).into_iter().filter(may_exist));
                }
            }
            if slot.has(Flag::AUTHORITIES) && !trader.carries(Holder(slot).record()) {
                authorities.push((account, trader));
            }
        }
        self.prefetch_authorities(authorities);
        self.prefetch_rows(rows.into_iter());
        searches
    }

    /// Loads the assets, which say what is wanted of the accounts, and adds the assets' own rows to `rows`.
    #[inline]
    fn wanted_by<'a>(
        &self,
        transactions: impl IntoIterator<Item = &'a Transaction>,
        rows: &mut Vec<RowKey>,
    ) -> Vec<Wanted> {
        let (mut touches, mut wanted) =
            (Vec::with_capacity(2 * PREFETCH_BATCH), Vec::with_capacity(4 * PREFETCH_BATCH));
        let want = |wanted: &mut Vec<_>, [one, other]: [AccountId; 2], assets, count, trader| {
            wanted.push(Wanted { account: one, assets, count, trader });
            if other != one {
                wanted.push(Wanted { account: other, assets, count, trader });
            }
        };
        for transaction in transactions {
            transaction.for_each_touch(
                |key| self.row(key),
                |touch| match touch.reach {
                    Reach::Accounts => want(&mut wanted, touch.accounts, [touch.asset; 2], 0, touch.trader),
                    _ => touches.push(touch),
                },
            );
        }
        let mut fees_cash = None;
        for (record, touch) in
            self.catalog().directory().get_all(touches.iter().map(|touch| (touch.asset.0, touch)))
        {
            let &Touch { mut accounts, asset, reach, trader } = touch;
            let (mut assets, mut count) = ([asset; 2], u8::from(reach >= Reach::Balances));
            if accounts[0] == accounts[1] && reach < Reach::Cash {
                // The venue's operations copy the record, which counts one more user of its symbol.
                prefetch(record.listing.symbol.0.as_ptr().wrapping_sub(2 * size_of::<usize>()));
            }
            if let Some(security) = &record.listing.security {
                if reach >= Reach::Cash {
                    (assets[1], count) = (security.cash, 2);
                }
                if reach == Reach::Issuer {
                    accounts[1] = security.issuer;
                } else if record.rule != RuleId::NONE && count > 0 {
                    wanted.push(Wanted::balance(security.issuer, security.cash));
                }
                if fees_cash.replace(security.cash) != Some(security.cash) {
                    wanted.push(Wanted::balance(AccountId::FEES, security.cash));
                }
                if self.uses(Table::Lifecycle) && rows.last() != Some(&Lifecycle::key(asset)) {
                    rows.push(Lifecycle::key(asset));
                }
            }
            want(&mut wanted, accounts, assets, count, trader);
        }
        wanted
    }

    fn prefetch_authorities(&self, authorities: Vec<(AccountId, BrokerId)>) {
        let givers = authorities.into_iter().filter_map(|(account, broker)| {
            Some((self.partition_of(account)?.authorities(), place_of(account), broker))
        });
        let searches = Trie::get_all(givers).into_iter().map(|(given, broker)| (given, broker, ()));
        Tree::find_all(searches.collect(), |found, _, ()| {
            found.value.into_iter().for_each(|record| prefetch_whole(record))
        });
    }

    fn prefetch_rows_with_owners(&self, keys: Vec<RowKey>) {
        self.slots(keys.iter().map(|key| (key.home(), ())));
        self.prefetch_rows(keys.into_iter());
    }

    fn prefetch_rows(&self, keys: impl Iterator<Item = RowKey>) {
        let owners = keys.filter_map(|key| {
            Some((self.partition_of(key.home())?.rows(key.table)?, place_of(key.home()), key))
        });
        let searches = Trie::get_all(owners).into_iter().map(|(rows, key)| (rows, key.into(), key.home()));
        Tree::find_all(searches.collect(), |found, _, owner| {
            // A row that is there may be about to be removed, which touches the same.
            self.partition_of(owner).inspect(|partition| found.prefetch_insertion(partition.arena()));
        });
    }
}
