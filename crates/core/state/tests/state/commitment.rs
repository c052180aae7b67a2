//! Slots, roots and proofs under arbitrary writes: sparse ids, and accounts that grow wide and shrink again.

use std::collections::{BTreeMap, BTreeSet};

use keelhaul_clearing::{
    Account, AccountId, Amount, AssetId, Authority, BrokerId, Date, PARTITIONS, RuleId, Shard, View, Write,
};
use keelhaul_rules::Module;
use keelhaul_state::{BalanceProof, Commitment, Hash, Serial, State, state_root};
use proptest::{prelude::*, sample::Index};
use rand::{Rng, SeedableRng, rngs::StdRng};

use crate::definition;

/// Neighbours in one family, one page, one partition and one shard, and ids far apart.
const ACCOUNTS: [u32; 10] = [0, 1, 2, 5, 16, 48, 4097, 1 << 22, 1 << 31, u32::MAX];

fn account() -> impl Strategy<Value = AccountId> {
    prop_oneof![Just(1), prop::sample::select(&ACCOUNTS[..])].prop_map(AccountId)
}

fn asset() -> impl Strategy<Value = AssetId> {
    prop_oneof![2 => 0..6u32, 12 => 0..150u32, 1 => (0..32).prop_map(|bits| u32::MAX >> bits)]
        .prop_map(AssetId)
}

/// The writes of one batch. Some batches mostly fill balances, and others mostly empty them.
fn batch() -> impl Strategy<Value = Vec<Write>> {
    let write = |filling_percent| {
        let amount =
            (0..100u64).prop_map(move |roll| Amount(if roll < filling_percent { roll + 1 } else { 0 }));
        prop_oneof![
            40 => (account(), asset(), amount).prop_map(|(account, asset, amount)| Write::Balance { account, asset, amount }),
            2 => asset().prop_map(|asset| Write::Credit { first: AccountId(0), count: 3, asset, amount: Amount(1) }),
            1 => (account(), any::<bool>()).prop_map(|(first, frozen)| open(first, frozen)),
            2 => (account(), (0..3u16).prop_map(BrokerId), any::<bool>())
                .prop_map(|(account, broker, allowed)| Write::Authority { account, broker, record: allowed.then(|| Box::new(Authority::UNLIMITED)) }),
            1 => (1..200u32, any::<u8>()).prop_map(|(rule, byte)| install(rule, byte)),
        ]
    };
    let sized = move |filling_percent, most| prop::collection::vec(write(filling_percent), 0..most);
    prop_oneof![sized(95, 600), sized(5, 600), sized(50, 4)]
}

fn batches() -> impl Strategy<Value = Vec<Vec<Write>>> {
    prop::collection::vec(batch(), 1..10)
}

fn open(first: AccountId, frozen: bool) -> Write {
    Write::Accounts { first, count: 1, record: Account { frozen, ..Account::default() } }
}

fn install(rule: u32, byte: u8) -> Write {
    Write::Rule { rule: RuleId(rule), module: Box::new(Module::new(vec![byte].into())) }
}

/// The state divided into shards, each with its commitment.
struct Shards(Vec<(State, Commitment)>);

impl Shards {
    fn new(count: u16) -> Self {
        let shards = (0..count).map(|index| Shard { index, count });
        let mut shards = Self(shards.map(|shard| (State::genesis(shard), Commitment::new(shard))).collect());
        shards.apply(&ACCOUNTS.map(|account| open(AccountId(account), false)));
        shards
    }

    fn apply(&mut self, writes: &[Write]) {
        for (state, commitment) in &mut self.0 {
            writes.iter().for_each(|write| state.apply(write));
            writes.iter().for_each(|write| commitment.touch(write));
        }
    }

    fn roots(&mut self) -> (Vec<Hash>, Hash) {
        self.0.iter_mut().for_each(|(state, commitment)| commitment.update(state));
        let mut partitions = vec![Hash::default(); PARTITIONS.into()];
        for (state, commitment) in &self.0 {
            for (partition, root) in state.shard().partitions().zip(commitment.partition_roots()) {
                partitions[usize::from(partition)] = root;
            }
        }
        (partitions, self.0[0].1.catalog_root())
    }

    fn root(&mut self) -> Hash {
        let (partitions, catalog) = self.roots();
        state_root(&partitions, &catalog)
    }

    fn prove(&mut self, account: AccountId, asset: AssetId) -> BalanceProof {
        let (partitions, catalog) = self.roots();
        let (state, commitment) = &self.0[usize::from(Shard::of(account, self.0.len() as u16).index)];
        BalanceProof::new(commitment.prove(state, account, asset), &partitions, catalog)
    }
}

/// The balances above 0 that writes leave, worked out in the plainest way.
fn model(batches: &[Vec<Write>]) -> BTreeMap<(AccountId, AssetId), Amount> {
    let mut balances = BTreeMap::new();
    for write in batches.iter().flatten() {
        match *write {
            Write::Balance { account, asset, amount } => drop(balances.insert((account, asset), amount)),
            Write::Credit { first, count, asset, amount } => {
                first
                    .range(count)
                    .for_each(|account| balances.entry((account, asset)).or_default().0 += amount.0);
            }
            _ => {}
        }
    }
    balances.retain(|_, amount| amount.0 > 0);
    balances
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(96))]

    #[test]
    fn slots_hold_what_a_plain_map_would(batches in batches()) {
        let mut whole = Shards::new(1);
        whole.apply(&batches.concat());
        let (state, expected) = (&whole.0[0].0, model(&batches));
        prop_assert!(state.balances().map(|(account, asset, amount)| ((account, asset), amount)).eq(expected.clone()));
        for key in ACCOUNTS.into_iter().flat_map(|account| (0..150).map(move |asset| (AccountId(account), AssetId(asset)))) {
            prop_assert_eq!(state.balance(key.0, key.1), expected.get(&key).copied().unwrap_or_default());
        }
    }

    #[test]
    fn the_incremental_root_of_any_shards_equals_one_from_scratch(batches in batches(), count in 1..6u16) {
        let (mut shards, mut whole) = (Shards::new(count), Shards::new(1));
        for batch in &batches {
            shards.apply(batch);
            whole.apply(batch);
            prop_assert_eq!(shards.root(), Serial::resume(whole.0[0].0.clone()).root());
        }
    }

    #[test]
    fn any_balance_is_proved_also_if_0_or_of_no_account(batches in batches(), assets in prop::collection::vec(asset(), 3)) {
        let (mut shards, expected) = (Shards::new(3), model(&batches));
        let root = batches.iter().fold(Hash::default(), |_, batch| {
            shards.apply(batch);
            shards.root()
        });
        for account in ACCOUNTS.into_iter().chain([3, 6, 32, 1 << 30]).map(AccountId) {
            for &asset in &assets {
                let proof = shards.prove(account, asset);
                prop_assert_eq!(proof.verify(&root), Some(expected.get(&(account, asset)).copied().unwrap_or_default()));
                prop_assert_eq!((proof.account(), proof.asset()), (account, asset));
                prop_assert_eq!(proof.is_open(), ACCOUNTS.contains(&account.0));
            }
        }
    }

    /// A change to the ids may give another true proof, as one bucket shows several balances. No other passes.
    #[test]
    fn a_changed_proof_is_rejected(batch in batch(), account in account(), asset in asset(), place: Index) {
        let mut whole = Shards::new(1);
        whole.apply(&batch);
        let (root, proof) = (whole.root(), whole.prove(account, asset));
        let bytes = postcard::to_stdvec(&proof).unwrap();
        let places = (0..12).chain((place.index(7)..bytes.len()).step_by(7));
        for (place, bit) in places.zip((place.index(8)..).map(|count| count % 8)) {
            let mut bytes = bytes.clone();
            bytes[place] ^= 1 << bit;
            let Ok(changed) = postcard::from_bytes::<BalanceProof>(&bytes) else { continue };
            if changed.verify(&root).is_some() {
                prop_assert_eq!(&changed, &whole.prove(changed.account(), changed.asset()));
            }
        }
    }
}

#[test]
fn every_kind_of_write_changes_the_root() {
    let (account, asset) = (AccountId(1), AssetId(0));
    let record = Account { frozen: true, class: 1, broker: BrokerId(0) };
    let grant = |broker, record| Write::Authority {
        account,
        broker: BrokerId(broker),
        record: Some(Box::new(record)),
    };
    let limited = Authority::new(5, Some(Amount(9)));
    let list = |decimals, tolerance, dues: Option<(u32, Option<u32>)>| {
        use keelhaul_clearing::{Asset, Listing, Symbol, Tracking};
        let tracking = dues.map(|(first, due)| Tracking { first_due: Date(first), due: due.map(Date) });
        let plain = Asset::new(Listing { symbol: Symbol("X".into()), security: None });
        Write::Asset {
            asset,
            record: Box::new(Asset { decimals, tolerance: Amount(tolerance), tracking, ..plain }),
        }
    };
    let writes = [
        open(AccountId(3), false),
        open(account, true),
        Write::Accounts { first: account, count: 1, record },
        Write::Accounts { first: account, count: 1, record: Account { broker: BrokerId(1), ..record } },
        grant(0, Authority::UNLIMITED),
        grant(1, Authority::UNLIMITED),
        grant(1, Authority::new(5, None)),
        grant(1, Authority::new(5, Some(Amount(0)))),
        grant(1, limited),
        grant(1, Authority { last_used: (Date(0), Amount(1)), ..limited }),
        grant(1, Authority { last_used: (Date(1), Amount(1)), ..limited }),
        Write::Balance { account, asset, amount: Amount(1) },
        Write::Credit { first: account, count: 1, asset, amount: Amount(1) },
        Write::Date(Date(1)),
        Write::DateLimit(1),
        Write::FeatureLevel(keelhaul_clearing::FeatureLevel(2)),
        Write::FeatureLevel(keelhaul_clearing::FeatureLevel(3)),
        install(1, 0),
        install(1, 1),
        Write::DayClosed(Date(1)),
        list(None, 0, None),
        list(Some(0), 0, None),
        list(Some(1), 0, None),
        list(None, 1, None),
        list(None, 0, Some((0, None))),
        list(None, 0, Some((1, None))),
        list(None, 0, Some((0, Some(0)))),
        list(None, 0, Some((0, Some(1)))),
    ];
    let mut whole = Shards::new(1);
    let mut seen = BTreeSet::from([whole.root()]);
    for write in writes {
        whole.apply(std::slice::from_ref(&write));
        assert!(seen.insert(whole.root()), "{write:?}");
    }
}

/// Accounts are opened among those that are hashed already, and lists grow and shrink across the size of a bucket.
/// The largest batches are shared among threads.
#[test]
fn the_roots_of_a_scattered_book_equal_their_definition_after_every_batch() {
    let (mut whole, mut random) = (Shards::new(1), StdRng::seed_from_u64(1));
    let mut opened = ACCOUNTS.map(AccountId).to_vec();
    for (batch, size) in [30, 1, 3000, 0, 100, 1, 3000, 3000, 10].into_iter().enumerate() {
        for _ in 0..size {
            let first = AccountId(random.random_range(0..u32::MAX - 40) >> random.random_range(0..12));
            // Half of them crowd into one partition.
            let first = if random.random() { AccountId(first.0 & !0xff0) } else { first };
            let count = if random.random() { 1 } else { random.random_range(1..40) };
            let record = Account { class: random.random(), ..Account::default() };
            let credit = Write::Credit { first, count, asset: AssetId(random.random()), amount: Amount(1) };
            whole.apply(&[Write::Accounts { first, count, record }, credit, install(random.random(), 1)]);
            opened.extend(first.range(count));
        }
        for _ in 0..30 * size {
            let among = [3, 200, opened.len()][random.random_range(0..3)].min(opened.len());
            let account = opened[random.random_range(0..among)];
            let number = random.random_range(0..if among == 3 { 4000_u32 } else { 60 });
            let asset = AssetId(number.rotate_right(account.0 % 3 * 4));
            let amount = Amount(if random.random_bool(if batch == 7 { 0.1 } else { 0.7 }) {
                random.random_range(1..99)
            } else {
                0
            });
            whole.apply(&[Write::Balance { account, asset, amount }]);
            if random.random_ratio(1, 50) {
                let record = random.random_bool(0.5).then(|| Box::new(Authority::new(5, Some(amount))));
                whole.apply(&[Write::Authority { account, broker: BrokerId(number as u16 % 3), record }]);
            }
        }
        let (partitions, catalog) = whole.roots();
        let state = &whole.0[0].0;
        assert!(
            (0..PARTITIONS).map(|number| definition::partition_root(state, number)).eq(partitions),
            "{batch}"
        );
        assert_eq!(catalog, definition::root_of_rules(state));
        let root = whole.root();
        for _ in 0..200 {
            let among = [3, opened.len()][random.random_range(0..2)];
            let near = opened[random.random_range(0..among)].0;
            let account =
                AccountId(near ^ (u32::from(random.random::<bool>()) << random.random_range(0..32)));
            let asset = AssetId(random.random_range(0..5000_u32).rotate_right(random.random_range(0..3) * 4));
            assert_eq!(whole.prove(account, asset).verify(&root), Some(whole.0[0].0.balance(account, asset)));
        }
    }
}
