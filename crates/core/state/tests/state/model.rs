//! A state holds what plain maps would, whatever the ids and however wide the accounts.

use std::collections::BTreeMap;

use keelhaul_clearing::{
    Account, AccountId, Amount, Asset, AssetId, Authority, BrokerId, Leg, Listing, Movement, Operation,
    PARTITIONS, Price, Row, RowKey, Shard, Symbol, Table, Transaction, View, Write,
};
use keelhaul_state::State;
use rand::{
    Rng, SeedableRng,
    seq::{IndexedRandom, SliceRandom},
};
use rand_chacha::ChaCha8Rng;

/// Ways to choose the nth id.
const IDS: [fn(u32) -> u32; 6] = [
    |nth| nth,
    |nth| u32::MAX - nth,
    |nth| nth.wrapping_mul(0x9e37_79b9),
    |nth| nth.reverse_bits(),
    // All in one partition, and then in runs.
    |nth| nth << 12,
    |nth| (nth / 100).wrapping_mul(0x9e37_79b9).wrapping_add(nth % 100),
];

#[derive(Clone, Default)]
struct Model {
    accounts: BTreeMap<AccountId, (Account, BTreeMap<AssetId, Amount>)>,
    authorities: BTreeMap<(AccountId, BrokerId), Authority>,
    assets: BTreeMap<AssetId, Asset>,
    rows: BTreeMap<RowKey, Vec<u8>>,
}

impl Model {
    fn genesis() -> Self {
        Self { accounts: [(AccountId::FEES, Default::default())].into(), ..Self::default() }
    }

    fn balance(&self, account: AccountId, asset: AssetId) -> Amount {
        self.accounts
            .get(&account)
            .and_then(|(_, balances)| balances.get(&asset))
            .copied()
            .unwrap_or_default()
    }

    fn set(&mut self, account: AccountId, asset: AssetId, amount: Amount) {
        let (_, balances) = self.accounts.get_mut(&account).unwrap();
        _ = if amount.0 == 0 { balances.remove(&asset) } else { balances.insert(asset, amount) };
    }

    fn apply(&mut self, write: &Write) {
        match write.clone() {
            Write::Balance { account, asset, amount } => self.set(account, asset, amount),
            Write::Credit { first, count, asset, amount } => {
                first.range(count).for_each(|id| self.set(id, asset, self.balance(id, asset) + amount));
            }
            Write::Accounts { first, count, record } => {
                first.range(count).for_each(|id| self.accounts.entry(id).or_default().0 = record);
            }
            Write::Authority { account, broker, record: Some(it) } => {
                _ = self.authorities.insert((account, broker), *it)
            }
            Write::Authority { account, broker, record: None } => {
                _ = self.authorities.remove(&(account, broker))
            }
            Write::Asset { asset, record } => _ = self.assets.insert(asset, *record),
            Write::Row(row) if row.value.is_empty() => _ = self.rows.remove(&row.key),
            Write::Row(row) => _ = self.rows.insert(row.key, row.value.to_vec()),
            other => unreachable!("{other:?}"),
        }
    }

    fn transfer(&mut self, Leg { from, to, asset, amount }: Leg) -> Option<[Amount; 2]> {
        let left = Amount(self.balance(from, asset).0.checked_sub(amount.0)?);
        self.set(from, asset, left);
        self.set(to, asset, self.balance(to, asset) + amount);
        Some([left, self.balance(to, asset)])
    }

    fn rows(&self, first: RowKey, last: RowKey) -> impl Iterator<Item = (RowKey, &[u8])> {
        self.rows.range(first..=last).map(|(&key, value)| (key, &value[..]))
    }

    fn assert_is(&self, state: &State) {
        let balances = self
            .accounts
            .iter()
            .flat_map(|(&id, (_, held))| held.iter().map(move |(&asset, &amount)| (id, asset, amount)));
        assert!(state.balances().eq(balances));
        assert!(state.catalog().assets().eq(self.assets.iter().map(|(&id, record)| (id, record))));
        assert_eq!(state.catalog().asset_count(), self.assets.len());
        let mut rebuilt = Self::genesis();
        let is_modelled = |write: &Write| !matches!(write, Write::Date(_) | Write::DateLimit(_));
        state.writes().filter(is_modelled).for_each(|write| rebuilt.apply(&write));
        assert!(rebuilt.accounts == self.accounts && rebuilt.assets == self.assets);
        assert!(rebuilt.authorities == self.authorities && rebuilt.rows == self.rows);
    }

    fn assert_account_is(&self, state: &State, account: AccountId, asset: AssetId) {
        assert_eq!(state.balance(account, asset), self.balance(account, asset));
        assert_eq!(state.account(account), self.accounts.get(&account).map(|&(record, _)| record));
        let Some((record, held)) = self.accounts.get(&account) else {
            return assert!(state.holder(account).is_none());
        };
        let holder = state.holder(account).unwrap();
        assert_eq!((holder.record(), holder.width()), (*record, held.len()));
        assert!(
            holder.balances_from(asset).take(70).eq(held.range(asset..).take(70).map(|(&id, &it)| (id, it)))
        );
        assert_eq!(holder.last_asset_through(asset), held.range(..=asset).next_back().map(|(&id, _)| id));
        let given = self.authorities.range((account, BrokerId(0))..=(account, BrokerId(u16::MAX)));
        assert_eq!(holder.has_authorities(), given.clone().next().is_some());
        assert!(state.authorities(account).eq(given.map(|(&(_, broker), &it)| (broker, it))));
    }
}

/// Random changes and questions, which a state and a model both get.
struct Run {
    random: ChaCha8Rng,
    account_ids: fn(u32) -> u32,
    other_ids: fn(u32) -> u32,
    state: State,
    model: Model,
}

impl Run {
    /// Low numbers are far the likeliest, so that some accounts grow wide.
    fn any_account(&mut self) -> AccountId {
        let among = *[2, 40, 3000].choose(&mut self.random).unwrap();
        AccountId((self.account_ids)(self.random.random_range(0..among)))
    }

    fn open_account(&mut self) -> AccountId {
        let near = self.any_account();
        *self.model.accounts.range(..=near).next_back().unwrap().0
    }

    fn id(&mut self) -> u32 {
        let among = *[3, 12, 300].choose(&mut self.random).unwrap();
        (self.other_ids)(self.random.random_range(0..among))
    }

    fn broker(&mut self) -> BrokerId {
        let id = self.id();
        BrokerId((id ^ id >> 17) as u16)
    }

    fn row_key(&mut self, table: Table) -> RowKey {
        let owner = if table.is_by_account() { self.open_account() } else { self.any_account() }.0;
        let minor = *[0, u32::MAX].choose(&mut self.random).unwrap();
        RowKey { table, owner, major: u64::from(self.id()) * 0x1_0000_0001, minor }
    }

    fn table(&mut self) -> Table {
        if self.random.random() { Table::Instruction } else { *Table::ALL.choose(&mut self.random).unwrap() }
    }

    fn write(&mut self, removals: f64) -> Write {
        let removes = self.random.random_bool(removals);
        let (account, asset) = (self.open_account(), AssetId(self.id()));
        let amount = Amount(if removes { 0 } else { self.random.random_range(1..4) });
        match self.random.random_range(0..12) {
            0 => {
                let record = Account {
                    broker: self.broker(),
                    class: self.random.random(),
                    frozen: self.random.random(),
                };
                let count = *[1, 1, 1, 3, 40].choose(&mut self.random).unwrap();
                Write::Accounts { first: self.any_account(), count, record }
            }
            1 => {
                let open = account.range(40).take_while(|id| self.model.accounts.contains_key(id));
                Write::Credit { first: account, count: open.count() as u32, asset, amount }
            }
            2 | 3 => {
                let record = (!removes).then(|| Box::new(Authority::new(self.random.random(), Some(amount))));
                Write::Authority { account, broker: self.broker(), record }
            }
            4 => {
                let listing = Listing { symbol: Symbol(self.id().to_string().into()), security: None };
                Write::Asset { asset, record: Box::new(Asset::new(listing)) }
            }
            5..8 => {
                let length =
                    if removes { 0 } else { *[1, 9, 22, 23, 30, 31, 192].choose(&mut self.random).unwrap() };
                let (table, value) =
                    (self.table(), Vec::from_iter((0..length).map(|_| self.random.random())));
                Write::Row(Box::new(Row { key: self.row_key(table), value: value[..].into() }))
            }
            _ => Write::Balance { account, asset, amount },
        }
    }

    /// Prefetches some legs, and makes other changes before each, which may move what was prefetched.
    fn change(&mut self, removals: f64) {
        let legs = [(); 4].map(|()| Leg {
            from: self.open_account(),
            to: self.open_account(),
            asset: AssetId(self.id()),
            amount: Amount(self.random.random_range(0..3)),
        });
        let trades = legs.map(|Leg { from: seller, to: buyer, asset, amount: quantity }| Transaction {
            by: self.broker(),
            operation: Operation::Move(Movement::Trade { buyer, seller, asset, quantity, price: Price(1) }),
        });
        self.state.prefetch_for(&trades);
        assert_eq!(self.state.prepare(&trades), trades.len());
        let writes = [(); 3].map(|()| self.write(removals));
        writes.iter().for_each(|write| self.model.apply(write));
        self.state.apply_all(writes);
        for leg in legs {
            let write = self.write(removals);
            self.model.apply(&write);
            self.state.apply(&write);
            assert_eq!(self.state.transfer(leg), self.model.transfer(leg));
        }
    }

    fn ask(&mut self) {
        let (account, asset, broker, table) =
            (self.any_account(), AssetId(self.id()), self.broker(), self.table());
        let (one, other, partition) =
            (self.row_key(table), self.row_key(table), self.open_account().partition());
        let (first, last, Self { state, model, .. }) = (one.min(other), one.max(other), &*self);
        state.prefetch_accounts([account].into_iter());
        state.prefetch_balances([(account, asset)].into_iter());
        state.prefetch_assets([asset].into_iter());
        model.assert_account_is(state, account, asset);
        assert_eq!(state.authority(account, broker), model.authorities.get(&(account, broker)).copied());
        assert_eq!(state.asset(asset), model.assets.get(&asset));
        let assets = state.catalog().assets_from(asset).map(|(id, _)| id);
        assert!(assets.take(20).eq(model.assets.range(asset..).map(|(&id, _)| id).take(20)));
        let accounts =
            model.accounts.range(account..).map(|(&id, _)| id).filter(|id| id.partition() == partition);
        assert!(
            state.partition_accounts(partition, account).map(|(id, _)| id).take(20).eq(accounts.take(20))
        );

        assert_eq!(state.row(one), model.rows.get(&one).map(|value| &value[..]));
        assert!(state.rows_from(one).eq(model.rows(one, one.last())));
        assert!(state.rows_between(first, last).take(50).eq(model.rows(first, last).take(50)));
        let rows = model.rows(first, last).filter(|(key, _)| key.home().partition() == partition);
        assert!(state.partition_rows(partition, table, first.place()..=last.place()).eq(rows));
    }

    /// Grows a state, shrinks it and grows it again.
    fn of(seed: usize) -> Self {
        let mut run = Self {
            random: ChaCha8Rng::seed_from_u64(seed as u64),
            account_ids: IDS[seed % IDS.len()],
            other_ids: IDS[(seed + seed / IDS.len()) % IDS.len()],
            state: State::genesis(Shard::WHOLE),
            model: Model::genesis(),
        };
        for removals in [0.1, 0.95, 0.4] {
            let (state, model) = (run.state.clone(), run.model.clone());
            for _ in 0..1500 {
                run.change(removals);
                run.ask();
            }
            run.model.assert_is(&run.state);
            model.assert_is(&state);
        }
        run
    }
}

#[test]
fn a_state_answers_as_plain_maps_do_for_any_ids() {
    (0..2 * IDS.len()).for_each(|seed| drop(Run::of(seed)));
}

#[test]
fn an_account_grows_wide_and_is_emptied_in_any_order() {
    for (seed, ids) in (0..).zip(IDS) {
        let (mut state, mut model) = (State::genesis(Shard::WHOLE), Model::genesis());
        let mut assets = Vec::from_iter((0..50_000).map(ids).map(AssetId));
        for amount in [Amount::MAX, Amount(0)] {
            for (nth, &asset) in assets.iter().enumerate() {
                let write = Write::Balance { account: AccountId::FEES, asset, amount };
                state.apply(&write);
                model.apply(&write);
                if nth % 2000 == 0 || !(100..assets.len() - 100).contains(&nth) {
                    model.assert_account_is(&state, AccountId::FEES, assets[nth * 7 % assets.len()]);
                }
            }
            model.assert_is(&state);
            if seed > 1 {
                assets.shuffle(&mut ChaCha8Rng::seed_from_u64(seed));
            }
        }
    }
}

#[test]
fn a_loaded_account_of_any_width_can_be_changed() {
    let (mut state, mut model) = (State::genesis(Shard::WHOLE), Model::genesis());
    for width in (0..70).chain([1023, 1024, 1025, 32_769, 400_000]) {
        let (account, record) = (AccountId(1 + width), Account::default());
        let balances =
            Vec::from_iter((0..width).map(|nth| (AssetId(5 + 3 * nth), Amount(1 + u64::from(nth)))));
        state.load_account(account, record, &balances);
        model.accounts.insert(account, (record, balances.into_iter().collect()));
        for (asset, amount) in [(0, 1), (5, 0), (width, 2), (2 + 3 * width, 0), (u32::MAX, 3)] {
            let write = Write::Balance { account, asset: AssetId(asset), amount: Amount(amount) };
            state.apply(&write);
            model.apply(&write);
            model.assert_account_is(&state, account, AssetId(asset));
        }
    }
    model.assert_is(&state);
}

#[test]
fn partitions_are_built_and_changed_on_their_own_threads_and_joined() {
    let Run { state: source, mut model, .. } = Run::of(5);
    let mut state = State::genesis(Shard::WHOLE);
    state.apply_all(source.catalog_writes());
    state.apply(&Write::Accounts { first: AccountId(77_777), count: 100, record: Account::default() });
    let build = |index| {
        let mut shard = State::genesis(Shard { index, count: 3 });
        shard.apply_all(source.writes());
        shard
    };
    std::thread::scope(|scope| {
        for thread in [0, 1, 2].map(|index| scope.spawn(move || build(index))) {
            state.adopt(thread.join().unwrap());
        }
    });
    model.assert_is(&state);

    let credit = |&first: &AccountId| Write::Credit { first, count: 1, asset: AssetId(9), amount: Amount(1) };
    let credits = Vec::from_iter(model.accounts.keys().map(credit));
    let mut taken = Vec::from_iter((0..PARTITIONS).map(|partition| state.take_partition(partition)));
    assert_eq!(state.balances().count(), 0);
    std::thread::scope(|scope| {
        for some in taken.chunks_mut(64) {
            scope
                .spawn(|| some.iter_mut().for_each(|partition| partition.apply_all(credits.iter().cloned())));
        }
    });
    taken.into_iter().for_each(|partition| state.adopt(partition));
    credits.iter().for_each(|write| model.apply(write));
    model.assert_is(&state);
}

#[test]
fn any_ids_take_at_most_twice_the_memory_of_dense_ones_and_emptied_balances_give_theirs_back() {
    const ACCOUNTS: u32 = 1_500_000;
    let fund = |state: &mut State, ids: fn(u32) -> u32, asset: u32, amount| {
        let holders = (0..ACCOUNTS).filter(|nth| asset <= nth % 4).map(ids).map(AccountId);
        state.apply_all(holders.map(|account| Write::Balance { account, asset: AssetId(asset), amount }));
    };
    let sizes = [IDS[0], IDS[2], IDS[5]].map(|ids| {
        // One shard stands for all.
        let mut state = State::genesis(Shard { index: 1, count: 8 });
        let open = |nth| Write::Accounts { first: AccountId(ids(nth)), count: 1, record: Account::default() };
        state.apply_all((0..ACCOUNTS).map(open));
        let opened = state.used_bytes();
        (0..4).for_each(|asset| fund(&mut state, ids, asset, Amount(1)));
        let funded = state.used_bytes();
        (0..4).for_each(|asset| fund(&mut state, ids, asset, Amount(0)));
        assert!(
            state.used_bytes() < opened + (funded - opened) / 10,
            "{opened} {funded} {}",
            state.used_bytes()
        );
        8 * funded
    });
    let estimate = State::memory_for(ACCOUNTS.into(), u64::from(ACCOUNTS) * 5 / 2);
    assert!(
        sizes.iter().all(|&size| size <= 2 * sizes[0] && size.abs_diff(estimate) < estimate / 2),
        "{sizes:?}"
    );
}

#[test]
fn balances_stay_right_while_a_partition_is_compacted_in_the_middle_of_batches() {
    let (mut state, mut model) = (State::genesis(Shard::WHOLE), Model::genesis());
    let (accounts, mut random) = ((0..20_000).map(IDS[4]).map(AccountId), ChaCha8Rng::seed_from_u64(1));
    let open = |first| Write::Accounts { first, count: 1, record: Account::default() };
    let mut writes = Vec::from_iter(accounts.clone().map(open));
    for newest in 0..12 {
        for account in accounts.clone().filter(|account| newest <= account.0 % 13) {
            let amount = Amount(random.random_range(1..1 << 60));
            writes.extend([newest / 2, newest].map(AssetId).map(|asset| Write::Balance {
                account,
                asset,
                amount,
            }));
        }
    }
    writes.iter().for_each(|write| model.apply(write));
    state.apply_all(writes);
    model.assert_is(&state);
    let (used, least) = (state.used_bytes(), state.clone().used_bytes());
    assert!(used < least + least / 4, "{used} {least}");
}
