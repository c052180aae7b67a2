//! Loading what a batch of work will touch into the cache, before that work begins.
//!
//! A cache miss by itself takes about 330 ns on a virtual machine, and 10 ns among many. A balance is at least four misses deep,
//! so a whole batch goes down together: first to the rows that it names, then to the assets, the accounts, and what those hold.

use keelhaul_clearing::{
    AccountId, Amount, AssetId, Authority, BrokerId, Lifecycle, Reach, Record, RowKey, RuleId, Table, Touch, Transaction, View, Write,
};

use crate::{
    State,
    holder::{Balances, Flag, Holder, Slot},
    memory::{Found, Resizes, Tree, Trie, prefetch, prefetch_whole},
    partition::place_of,
    state::runs,
};

/// How many transactions or balances to prefetch at once: enough to keep the memory busy, and few enough to
/// stay in the cache.
pub const PREFETCH_BATCH: usize = 64;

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
        self.note(Batch::of_transactions(self, batch.iter()).load());
        batch.len()
    }

    /// Gets ready to make a batch of writes.
    pub(crate) fn prepare_writes(&mut self, writes: &[Write]) {
        self.note(Batch::of_writes(self, writes).load());
    }

    /// Starts loading what a batch of about [`PREFETCH_BATCH`] transactions will touch.
    pub fn prefetch_for<'a>(&self, transactions: impl IntoIterator<Item = &'a Transaction>) {
        Batch::of_transactions(self, Vec::from_iter(transactions).iter().copied()).load();
    }

    /// Starts loading about [`PREFETCH_BATCH`] balances and their neighbours, with their accounts' records.
    pub fn prefetch_balances(&self, balances: impl Iterator<Item = (AccountId, AssetId)>) {
        let searches = self.slots(balances).map(|(slot, asset)| (&slot.balances, asset, ()));
        Tree::find_all(searches.collect(), |found, _, ()| found.prefetch_neighbours());
    }

    /// Starts loading the records of about [`PREFETCH_BATCH`] accounts, and all the balances of those that have few.
    pub fn prefetch_accounts(&self, accounts: impl Iterator<Item = AccountId>) {
        Tree::prefetch_nodes(&Vec::from_iter(self.slots(accounts.map(|account| (account, ()))).map(|(slot, ())| &slot.balances)));
    }

    /// Starts loading the records of about [`PREFETCH_BATCH`] assets.
    pub fn prefetch_assets(&self, assets: impl Iterator<Item = AssetId>) {
        self.catalog().directory().get_all(assets.map(|asset| (asset.0, ())));
    }

    #[expect(unsafe_code, reason = "the addresses outlive the search")]
    fn note(&mut self, Loaded { balances, authorities }: Loaded) {
        // SAFETY: they were just found in this state, every change of which keeps the shortcuts right.
        unsafe {
            balances.into_iter().for_each(|(account, asset, it)| self.shortcuts.balances.note(account, asset.0, it));
            authorities.into_iter().for_each(|(account, broker, it)| self.shortcuts.authorities.note(account, broker.0.into(), it));
        }
    }

    #[inline]
    fn slots<Tag>(&self, accounts: impl Iterator<Item = (AccountId, Tag)>) -> impl ExactSizeIterator<Item = (&Slot, Tag)> {
        Trie::get_all(accounts.filter_map(|(account, tag)| Some((self.partition_of(account)?.accounts(), place_of(account), tag))))
    }
}

/// An account, with the first `count` of `assets`, and the authority of `trader`.
#[derive(Clone, Copy)]
struct Wanted {
    account: AccountId,
    assets: [AssetId; 2],
    count: u8,
    trader: BrokerId,
}

/// What is yet to be loaded.
struct Batch<'a> {
    state: &'a State,
    accounts: Vec<Wanted>,
    authorities: Vec<(AccountId, BrokerId)>,
    rows: Vec<RowKey>,
    /// Those whose addresses are known.
    balances: Vec<(AccountId, AssetId, *mut Amount)>,
    resizes: Resizes<'a>,
}

/// Where things were found.
struct Loaded {
    balances: Vec<(AccountId, AssetId, *mut Amount)>,
    authorities: Vec<(AccountId, BrokerId, *mut Authority)>,
}

impl<'a> Batch<'a> {
    fn new(state: &'a State, size: usize) -> Self {
        Self {
            state,
            accounts: Vec::with_capacity(4 * size),
            authorities: Vec::with_capacity(2 * size),
            rows: Vec::new(),
            balances: Vec::with_capacity(4 * size),
            resizes: Resizes::default(),
        }
    }

    fn of_writes(state: &'a State, writes: &[Write]) -> Self {
        let (mut batch, mut owners, mut assets) = (Self::new(state, writes.len() / 4), Vec::new(), Vec::new());
        for write in writes {
            match *write {
                Write::Balance { account, asset, .. } => batch.want_balance(account, asset),
                Write::Credit { first, count, asset, .. } => {
                    runs(state.shard(), first, count).for_each(|(first, _)| batch.want_balance(first, asset));
                }
                Write::Accounts { first, count, .. } => owners.extend(runs(state.shard(), first, count).map(|run| run.0)),
                Write::Authority { account, broker, .. } => batch.want_authority(account, broker),
                Write::Asset { asset, .. } => assets.push(asset),
                Write::Row(ref row) => owners.push(batch.rows.push_mut(row.key).home()),
                Write::Rule { .. } | Write::Date(_) | Write::DateLimit(_) | Write::FeatureLevel(_) => {}
            }
        }
        _ = state.slots(owners.into_iter().map(|owner| (owner, ())));
        state.prefetch_assets(assets.into_iter());
        batch
    }

    /// Loads the named rows and the assets, which say what is wanted of the accounts.
    fn of_transactions<'t>(state: &'a State, transactions: impl ExactSizeIterator<Item = &'t Transaction> + Clone) -> Self {
        let (mut batch, mut touches) = (Self::new(state, transactions.len()), Vec::with_capacity(2 * transactions.len()));
        transactions.clone().for_each(|transaction| transaction.for_each_named_row(|key| batch.rows.push(key)));
        batch.load_rows();
        for transaction in transactions {
            transaction.for_each_touch(|key| state.row(key), |touch| match touch.reach {
                Reach::Accounts => batch.want(touch, [touch.asset; 2], 0),
                _ => touches.push(touch),
            });
        }
        let mut fees_cash = None;
        for (record, &(mut touch)) in state.catalog().directory().get_all(touches.iter().map(|touch| (touch.asset.0, touch))) {
            let Touch { accounts: [one, other], asset, reach, .. } = touch;
            let (mut assets, mut count) = ([asset; 2], u8::from(reach >= Reach::Balances));
            if one == other && reach < Reach::Cash {
                // The venue's operations copy the record, which counts one more user of its symbol.
                prefetch(record.listing.symbol.0.as_ptr().wrapping_sub(2 * size_of::<usize>()));
            }
            if let Some(security) = &record.listing.security {
                (assets[1], count) = (security.cash, count + u8::from(reach >= Reach::Cash));
                if reach == Reach::Issuer {
                    touch.accounts[1] = security.issuer;
                } else if record.rule != RuleId::NONE && count > 0 {
                    batch.want_balance(security.issuer, security.cash);
                }
                if fees_cash.replace(security.cash) != Some(security.cash) {
                    batch.want_balance(AccountId::FEES, security.cash);
                }
                if state.uses(Table::Lifecycle) && batch.rows.last() != Some(&Lifecycle::key(asset)) {
                    batch.rows.push(Lifecycle::key(asset));
                }
            }
            batch.want(touch, assets, count);
        }
        batch
    }

    #[inline]
    fn want(&mut self, Touch { accounts: [one, other], trader, .. }: Touch, assets: [AssetId; 2], count: u8) {
        self.accounts.push(Wanted { account: one, assets, count, trader });
        if other != one {
            self.accounts.push(Wanted { account: other, assets, count, trader });
        }
    }

    #[inline]
    fn want_balance(&mut self, account: AccountId, asset: AssetId) {
        match self.state.shortcuts.balances.find(account, asset.0) {
            Some(amount) => self.balances.push((account, asset, amount)),
            None => self.accounts.push(Wanted { account, assets: [asset; 2], count: 1, trader: BrokerId::VENUE }),
        }
    }

    #[inline]
    fn want_authority(&mut self, account: AccountId, broker: BrokerId) {
        if self.state.shortcuts.authorities.get(account, broker.0.into()).is_none() {
            self.authorities.push((account, broker));
        }
    }

    fn load(mut self) -> Loaded {
        let searches = self.load_accounts();
        let mut balances = Vec::with_capacity(searches.len());
        Tree::find_all(searches, |found, asset, account| match found.value {
            Some(amount) => balances.push((account, asset, amount)),
            None => self.expect_resize(&found, account),
        });
        let authorities = self.load_authorities();
        self.load_rows();
        self.balances.iter().for_each(|&(.., amount)| prefetch(amount));
        // They are noted last, and so win any collision, as the way to them has not been loaded.
        balances.append(&mut self.balances);
        self.resizes.prefetch();
        Loaded { balances, authorities }
    }

    /// Returns the balances to search for.
    fn load_accounts(&mut self) -> Vec<(&'a Balances, AssetId, AccountId)> {
        let (state, wanted) = (self.state, std::mem::take(&mut self.accounts));
        let mut searches = Vec::with_capacity(2 * wanted.len());
        for (slot, index) in state.slots(wanted.iter().map(|it| it.account).zip(0..u32::MAX)) {
            let Wanted { account, ref assets, count, trader } = wanted[index as usize];
            let assets = &assets[..count.into()];
            for &asset in assets {
                // Only wide accounts are busy enough to be known already, and slow enough to search.
                match slot.balances.is_tall().then(|| state.shortcuts.balances.find(account, asset.0)).flatten() {
                    Some(amount) => self.balances.push((account, asset, amount)),
                    None => searches.push((&slot.balances, asset, account)),
                }
            }
            if slot.has(Flag::ANY_ROWS) {
                let keys = assets.iter().flat_map(|&asset| RowKey::beside_balance(account, asset));
                self.rows.extend(keys.filter(|key| Flag::rows(key.table).is_some_and(|flag| slot.has(flag))));
            }
            if slot.has(Flag::AUTHORITIES) && !trader.carries(Holder(slot).record()) {
                self.want_authority(account, trader);
            }
        }
        searches
    }

    fn load_authorities(&self) -> Vec<(AccountId, BrokerId, *mut Authority)> {
        let givers = self.authorities.iter().filter_map(|it| Some((self.state.partition_of(it.0)?.authorities(), place_of(it.0), it)));
        let searches = Trie::get_all(givers).map(|(given, &(account, broker))| (given, broker, account));
        let mut records = Vec::with_capacity(searches.len());
        Tree::find_all(searches.collect(), |found, broker, account| {
            records.extend(found.value.inspect(|&record| prefetch_whole(record)).map(|record| (account, broker, record)));
        });
        records
    }

    fn load_rows(&mut self) {
        let (state, keys) = (self.state, std::mem::take(&mut self.rows));
        let owners = keys.iter().filter_map(|key| Some((state.partition_of(key.home())?.rows(key.table)?, place_of(key.home()), key)));
        let searches = Trie::get_all(owners).map(|(rows, &key)| (rows, key.into(), key.home()));
        // A row that is there may be about to be removed, which touches as much as adding one.
        Tree::find_all(searches.collect(), |found, _, owner| self.expect_resize(&found, owner));
    }

    /// What is not there is probably about to be added.
    #[inline]
    fn expect_resize<K: Copy + Ord, V>(&mut self, found: &Found<'_, K, V>, owner: AccountId) {
        if let Some(partition) = self.state.partition_of(owner) {
            found.prefetch_insertion(partition.arena(), &mut self.resizes);
        }
    }
}
