//! Loading what a batch of work will touch into the cache, before that work begins.
//!
//! A cache miss by itself takes about 330 ns on a virtual machine, and 10 ns among many. A balance is at least four misses deep,
//! so a whole batch goes down together: first to the rows that it names, then to the assets, the accounts, and what those hold.

use keelhaul_clearing::{
    AccountId, Amount, AssetId, Authority, BrokerId, FeatureLevel, Lifecycle, Ranges, Reach, Record, RowKey,
    RuleId, Table, Touch, Transaction, View, Write,
};

use crate::{
    State,
    holder::{Flag, Holder, Slot},
    memory::{
        Bump, List, Resizes, Search, ShortBytes, Tree, Trie, list_of, prefetch, prefetch_whole, push_if,
        with_lists,
    },
    partition::{RowName, place_of},
    prepared::Reader,
    shortcuts::Shortcuts,
    state::runs,
};

/// How many transactions or balances to prefetch at once: enough to keep the memory busy, and few enough to
/// stay in the cache.
pub const PREFETCH_BATCH: usize = 64;

/// Loads what the first batch of some transactions will touch. Returns how many those are, and where it is.
pub(crate) fn load_first<'l>(
    reader: Reader<'_>,
    transactions: &[Transaction],
    lists: &'l Bump,
) -> (usize, Loaded<'l>) {
    let mut steps = 0;
    let has_room = |transaction: &&Transaction| {
        let before = steps;
        steps += transaction.operation.steps() as usize;
        before < PREFETCH_BATCH
    };
    let batch = &transactions[..transactions.iter().take_while(has_room).count()];
    (batch.len(), Batch::of_transactions(reader, batch.iter(), lists).load())
}

impl State {
    /// Gets ready to execute the first of `transactions`, and returns for how many of them it did. This is quicker
    /// than [`Self::prefetch_for`], as it remembers where their balances are.
    pub fn prepare(&mut self, transactions: &[Transaction]) -> usize {
        with_lists(|lists| {
            let (count, loaded) = load_first(self.reader(), transactions, lists);
            self.note(loaded);
            count
        })
    }

    /// Gets ready to make a batch of writes.
    pub(crate) fn prepare_writes(&mut self, writes: &[Write]) {
        with_lists(|lists| self.note(Batch::of_writes(self, writes, lists).load()));
    }

    /// Starts loading what about [`PREFETCH_BATCH`] writes will touch.
    pub fn prefetch_writes(&self, writes: &[Write]) {
        with_lists(|lists| _ = Batch::of_writes(self, writes, lists).load());
    }

    /// Sets balances of this shard, in order. It has no tables to warm up.
    pub fn set_balances(&mut self, balances: &[(AccountId, AssetId, Amount)]) {
        for batch in balances.chunks(4 * PREFETCH_BATCH) {
            with_lists(|lists| self.set_batch(batch, lists));
        }
    }

    #[expect(unsafe_code, reason = "the addresses outlive the search")]
    fn set_batch(&mut self, balances: &[(AccountId, AssetId, Amount)], lists: &Bump) {
        let slots = self.slots(balances.iter().map(|change| (change.0, change)), lists);
        let searches = list_of(slots.map(|(slot, change)| (&slot.balances, change.1, change)), lists);
        assert_eq!(searches.len(), balances.len(), "only open accounts change");
        let (mut found, mut absent) =
            (List::with_capacity_in(balances.len(), lists), List::with_capacity_in(balances.len(), lists));
        // The changes of one balance take the same way down, and so stay in order.
        Tree::find_all(searches, |(leaf, _, change), held| {
            push_if(!held.is_null(), &mut found, (held, change.2));
            push_if(held.is_null() | (change.2.0 == 0), &mut absent, (leaf, change, held.is_null()));
        });
        let mut batch = Batch::new(self.reader(), 0, lists);
        absent.iter().for_each(|&(leaf, change, _)| batch.expect_resize(leaf, change.0));
        batch.finish();
        let resized = list_of(absent.into_iter().map(|(_, change, is_new)| (change, is_new)), lists);
        // SAFETY: they were just found in this state, which has not changed, and of which nothing is borrowed.
        found.into_iter().for_each(|(held, amount)| unsafe { *held = amount });
        // A balance that was found now has its last value, and is removed if that is 0.
        for (&(account, asset, amount), is_new) in resized {
            self.update(account, asset, |held| Some(if is_new { amount.0 } else { held }));
        }
    }

    /// Starts loading what a batch of about [`PREFETCH_BATCH`] transactions will touch.
    pub fn prefetch_for<'a>(&self, transactions: impl IntoIterator<Item = &'a Transaction>) {
        with_lists(|lists| {
            let transactions = list_of(transactions.into_iter(), lists);
            Batch::of_transactions(self.reader(), transactions.iter().copied(), lists).load();
        });
    }

    /// Starts loading about [`PREFETCH_BATCH`] balances and their neighbours, with their accounts' records.
    pub fn prefetch_balances(&self, balances: impl Iterator<Item = (AccountId, AssetId)>) {
        with_lists(|lists| {
            let searches = self.slots(balances, lists).map(|(slot, asset)| (&slot.balances, asset, ()));
            Tree::find_all(list_of(searches, lists), |(leaf, ..), _| leaf.prefetch_node());
        });
    }

    /// Starts loading the records of about [`PREFETCH_BATCH`] accounts, and all the balances of those that have few.
    pub fn prefetch_accounts(&self, accounts: impl Iterator<Item = AccountId>) {
        with_lists(|lists| {
            let slots = list_of(self.slots(accounts.map(|account| (account, ())), lists), lists);
            Tree::prefetch_nodes(slots.iter().map(|(slot, ())| &slot.balances));
        });
    }

    /// Starts loading the records of about [`PREFETCH_BATCH`] assets.
    pub fn prefetch_assets(&self, assets: impl Iterator<Item = AssetId>) {
        self.catalog().prefetch_assets(assets);
    }

    /// Starts loading about [`PREFETCH_BATCH`] rows, and their owners' rows around them.
    pub fn prefetch_rows(&self, keys: impl Iterator<Item = RowKey>) {
        with_lists(|lists| {
            Tree::find_all(self.row_searches(&list_of(keys, lists), lists), |(leaf, ..), _| {
                leaf.prefetch_node()
            });
        });
    }

    /// A search for each key whose owner has any row in its table.
    fn row_searches<'k>(
        &self,
        keys: &'k [RowKey],
        lists: &'k Bump,
    ) -> List<'k, Search<'_, RowName, ShortBytes, &'k RowKey>> {
        let owners = keys.iter().filter_map(|key| {
            Some((self.partition_of(key.home())?.rows(key.table)?, place_of(key.home()), key))
        });
        list_of(Trie::get_all(owners, lists).map(|(rows, key)| (rows, (*key).into(), key)), lists)
    }

    #[expect(unsafe_code, reason = "the addresses outlive the search")]
    fn note(&mut self, loaded: Loaded<'_>) {
        // SAFETY: they were just found in this state, every change of which keeps the shortcuts right.
        unsafe { loaded.note_in(&mut self.shortcuts) }
    }

    #[inline]
    pub(crate) fn slots<Tag: Copy>(
        &self,
        accounts: impl Iterator<Item = (AccountId, Tag)>,
        lists: &Bump,
    ) -> impl ExactSizeIterator<Item = (&Slot, Tag)> {
        Trie::get_all(
            accounts.filter_map(|(account, tag)| {
                Some((self.partition_of(account)?.accounts(), place_of(account), tag))
            }),
            lists,
        )
    }
}

/// An account, and the index of the touch that says what else is wanted of it.
#[derive(Clone, Copy)]
struct Wanted {
    account: AccountId,
    touch: u32,
}

/// What is yet to be loaded.
struct Batch<'a, 'l> {
    lists: &'l Bump,
    state: &'a State,
    shortcuts: &'a Shortcuts,
    touches: List<'l, Touch>,
    /// The cash of each one's asset, once that is known.
    cash: List<'l, AssetId>,
    accounts: List<'l, Wanted>,
    authorities: List<'l, (AccountId, BrokerId)>,
    rows: List<'l, RowKey>,
    found_rows: List<'l, (RowKey, *mut ShortBytes)>,
    resizes: Resizes<'a>,
}

/// Where things were found.
pub(crate) struct Loaded<'l> {
    slots: List<'l, (*const Slot, Wanted)>,
    balances: List<'l, ((AccountId, AssetId), *mut Amount)>,
    authorities: List<'l, ((AccountId, BrokerId), *mut Authority)>,
    rows: List<'l, (RowKey, *mut ShortBytes)>,
}

impl Loaded<'_> {
    /// # Safety
    /// As for [`Addresses::note_all`](crate::shortcuts::Addresses::note_all).
    #[expect(unsafe_code, reason = "the addresses outlive the search")]
    pub unsafe fn note_in(self, shortcuts: &mut Shortcuts) {
        let Self { slots, balances, authorities, rows } = self;
        // SAFETY: the caller's promise.
        unsafe {
            shortcuts.slots.note_all(slots.into_iter().map(|(slot, wanted)| (wanted.account, slot)));
            shortcuts.balances.note_all(&balances);
            shortcuts.authorities.note_all(&authorities);
            shortcuts.rows.note_all(&rows);
        }
    }
}

impl<'a, 'l: 'a> Batch<'a, 'l> {
    fn new(Reader { state, shortcuts }: Reader<'a>, touches: usize, lists: &'l Bump) -> Self {
        Self {
            lists,
            state,
            shortcuts,
            touches: List::with_capacity_in(touches, lists),
            cash: List::with_capacity_in(touches, lists),
            accounts: List::with_capacity_in(2 * touches, lists),
            authorities: List::with_capacity_in(touches, lists),
            rows: List::new_in(lists),
            found_rows: List::new_in(lists),
            resizes: Resizes::new(lists),
        }
    }

    fn of_writes(state: &'a State, writes: &[Write], lists: &'l Bump) -> Self {
        let (mut batch, mut assets) = (Self::new(state.reader(), writes.len(), lists), List::new_in(lists));
        let of =
            |account, asset, reach| Touch { accounts: [account; 2], asset, reach, trader: BrokerId::VENUE };
        for write in writes {
            match *write {
                Write::Balance { account, asset, .. } => batch.want(of(account, asset, Reach::Balances)),
                Write::Credit { first, count, asset, .. } => {
                    runs(state.shard(), first, count)
                        .for_each(|(first, _)| batch.want(of(first, asset, Reach::Balances)));
                }
                Write::Accounts { first, count, .. } => {
                    runs(state.shard(), first, count)
                        .for_each(|(first, _)| batch.want(of(first, AssetId(0), Reach::Accounts)));
                }
                Write::Authority { account, broker, .. } => batch.authorities.push((account, broker)),
                Write::Asset { asset, .. } => assets.push(asset),
                Write::Row(ref row) => {
                    batch.want(of(row.key.home(), AssetId(0), Reach::Accounts));
                    batch.rows.push(row.key);
                }
                Write::Rule { .. }
                | Write::Date(_)
                | Write::DayClosed(_)
                | Write::DateLimit(_)
                | Write::FeatureLevel(_) => {}
            }
        }
        state.catalog().directory().get_all(&assets, |asset| asset.0, lists);
        batch
    }

    /// Loads the named rows and the assets, which say what is wanted of the accounts.
    fn of_transactions<'t>(
        reader @ Reader { state, .. }: Reader<'a>,
        transactions: impl ExactSizeIterator<Item = &'t Transaction> + Clone,
        lists: &'l Bump,
    ) -> Self {
        let mut batch = Self::new(reader, 2 * transactions.len(), lists);
        if state.feature_level() > FeatureLevel::FIRST {
            transactions
                .clone()
                .for_each(|transaction| transaction.for_each_named_row(|key| batch.rows.push(key)));
            batch.load_rows();
        }
        transactions.for_each(|transaction| {
            transaction.for_each_touch(Ranges::Sampled, |key| reader.row(key), |touch| batch.want(touch))
        });
        if !batch.touches.is_empty() {
            batch.accounts.push(Wanted { account: AccountId::FEES, touch: 0 });
        }
        for (record, touch) in
            state.catalog().directory().get_all(&batch.touches, |touch| touch.asset.0, lists)
        {
            let &Touch { accounts: [one, other], asset, reach, .. } = touch;
            let index = batch.touches.element_offset(touch).expect("it is one of them");
            if (one == other) & (reach < Reach::Cash) {
                // The venue's operations copy the record, which counts one more user of its symbol.
                prefetch(record.listing.symbol.0.as_ptr().wrapping_sub(2 * size_of::<usize>()));
            }
            let Some(security) = &record.listing.security else { continue };
            batch.cash[index] = security.cash;
            let issuer = Wanted { account: security.issuer, touch: index as u32 };
            push_if((reach == Reach::Issuer) | (record.rule != RuleId::NONE), &mut batch.accounts, issuer);
            if state.uses(Table::Lifecycle) && batch.rows.last() != Some(&Lifecycle::key(asset)) {
                batch.rows.push(Lifecycle::key(asset));
            }
        }
        batch
    }

    #[inline]
    fn want(&mut self, touch: Touch) {
        let [one, other] = touch.accounts.map(|account| Wanted { account, touch: self.touches.len() as u32 });
        self.accounts.push(one);
        push_if(other.account != one.account, &mut self.accounts, other);
        self.cash.push(touch.asset);
        self.touches.push(touch);
    }

    fn load(mut self) -> Loaded<'l> {
        let Self { state, lists, .. } = self;
        let slots =
            list_of(state.slots(self.accounts.iter().map(|&wanted| (wanted.account, wanted)), lists), lists);
        Tree::prefetch_few(slots.iter().map(|(slot, _)| &slot.balances));

        let mut wanted = List::with_capacity_in(2 * slots.len(), lists);
        for &(slot, Wanted { account, touch }) in &slots {
            let (Touch { accounts, asset, reach, trader }, cash) =
                (self.touches[touch as usize], self.cash[touch as usize]);
            // Any other account is only paid a fee or a charge.
            let is_party = (account == accounts[0]) | (account == accounts[1]) | (reach == Reach::Issuer);
            let before = wanted.len();
            push_if(is_party & (reach >= Reach::Balances), &mut wanted, (&slot.balances, asset, account));
            push_if(!is_party | (reach >= Reach::Cash), &mut wanted, (&slot.balances, cash, account));
            let is_foreign = (trader != BrokerId::VENUE) & (trader != Holder(slot).record().broker);
            push_if(
                is_party & is_foreign & slot.has(Flag::AUTHORITIES),
                &mut self.authorities,
                (account, trader),
            );
            if slot.has(Flag::ANY_ROWS) {
                let keys =
                    wanted[before..].iter().flat_map(|&(_, asset, _)| RowKey::beside_balance(account, asset));
                self.rows.extend(keys.filter(|key| Flag::rows(key.table).is_some_and(|flag| slot.has(flag))));
            }
        }
        let (balances, authorities) = (self.load_balances(&wanted), self.load_authorities());
        self.load_rows();
        let slots = list_of(slots.iter().map(|&(slot, wanted)| (std::ptr::from_ref(slot), wanted)), lists);
        Loaded { slots, balances, authorities, rows: self.finish() }
    }

    /// Starts loading what resizing will touch, and gives the rows that it has found.
    fn finish(self) -> List<'l, (RowKey, *mut ShortBytes)> {
        self.resizes.prefetch();
        self.found_rows
    }

    /// Which accounts are narrow and which balances are known is too random to branch on.
    fn load_balances(
        &mut self,
        wanted: &[Search<'a, AssetId, Amount, AccountId>],
    ) -> List<'l, ((AccountId, AssetId), *mut Amount)> {
        let lists = self.lists;
        let [mut searches, mut absent] = [(); 2].map(|()| List::with_capacity_in(wanted.len(), lists));
        let mut found = List::with_capacity_in(wanted.len(), lists);
        for &search @ (balances, asset, account) in wanted {
            let (known, among_few) =
                (self.shortcuts.balances.find((account, asset)), balances.find_among_few(asset));
            let amount = known.max(among_few);
            push_if(!amount.is_null(), &mut found, ((account, asset), amount));
            push_if(amount.is_null(), &mut searches, search);
        }
        found.iter().for_each(|&(.., amount)| prefetch(amount));
        Tree::find_all(searches, |search @ (_, asset, account), amount| {
            push_if(!amount.is_null(), &mut found, ((account, asset), amount));
            push_if(amount.is_null(), &mut absent, search);
        });
        // What is not there is probably about to be added.
        absent.into_iter().for_each(|(leaf, _, account)| self.expect_resize(leaf, account));
        // The way to a known balance has not been loaded, so it is noted last, and wins any collision.
        found.reverse();
        found
    }

    fn load_authorities(&self) -> List<'l, ((AccountId, BrokerId), *mut Authority)> {
        let (count, lists) = (self.authorities.len(), self.lists);
        let (mut found, mut unknown) =
            (List::with_capacity_in(count, lists), List::with_capacity_in(count, lists));
        for &(account, broker) in &self.authorities {
            let known = self.shortcuts.authorities.find((account, broker));
            push_if(!known.is_null(), &mut found, ((account, broker), known));
            push_if(known.is_null(), &mut unknown, (account, broker));
        }
        let givers = unknown
            .iter()
            .filter_map(|it| Some((self.state.partition_of(it.0)?.authorities(), place_of(it.0), it)));
        let searches =
            Trie::get_all(givers, lists).map(|(given, &(account, broker))| (given, broker, account));
        Tree::find_all(list_of(searches, lists), |(_, broker, account), record| {
            push_if(!record.is_null(), &mut found, ((account, broker), record))
        });
        found.iter().for_each(|&(.., record)| prefetch_whole(record));
        found
    }

    fn load_rows(&mut self) {
        let (state, keys) = (self.state, std::mem::replace(&mut self.rows, List::new_in(self.lists)));
        let searches = state.row_searches(&keys, self.lists);
        for key in keys.iter().take_while(|_| searches.len() < keys.len()) {
            if let Some(partition) = state.partition_of(key.home()).filter(|_| key.table.is_by_account())
                && let Some(owners) = partition.rows(key.table)
                && owners.prefetch_insertion(place_of(key.home()), partition.arena(), &mut self.resizes)
            {
                self.expect_resize(&Tree::<RowName, ShortBytes>::default(), key.home());
            }
        }
        Tree::find_all(searches, |(leaf, _, &key), value| {
            push_if(!value.is_null(), &mut self.found_rows, (key, value));
            // A row that is there may be about to be removed, which touches as much as adding one.
            self.expect_resize(leaf, key.home());
        });
    }

    #[inline]
    fn expect_resize<K: Copy + Ord, V>(&mut self, leaf: &Tree<K, V>, owner: AccountId) {
        if let Some(partition) = self.state.partition_of(owner) {
            leaf.prefetch_insertion(partition.arena(), &mut self.resizes);
        }
    }
}
