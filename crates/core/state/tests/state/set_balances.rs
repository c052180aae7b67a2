//! Setting many balances at once, in accounts whose trees have one level or several.

use keelhaul_clearing::{Account, AccountId, Amount, AssetId, Shard, Write};
use keelhaul_state::State;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

#[test]
fn it_equals_setting_each_in_turn_however_often_one_is_emptied_and_filled() {
    let mut random = ChaCha8Rng::seed_from_u64(1);
    let mut state = State::genesis(Shard::WHOLE);
    state.apply(&Write::Accounts { first: AccountId(1), count: 4, record: Account::default() });
    let mut expected = state.clone();
    for round in 0..300 {
        // The trees grow and shrink by turns, and a few balances change many times in one list.
        let (emptied, hot) = ([0.1, 0.5, 0.95][round / 50 % 3], random.random_range(0..3_000));
        let changes = Vec::from_iter((0..random.random_range(0..1_500)).map(|_| {
            let (account, width) = [(1, 3), (2, 40), (3, 3_000), (4, 3_000)][random.random_range(0..4)];
            let asset = if random.random_ratio(1, 4) { hot % width } else { random.random_range(0..width) };
            let amount = if random.random_bool(emptied) { 0 } else { random.random_range(1..1 << 62) };
            (AccountId(account), AssetId(asset), Amount(amount))
        }));
        state.set_balances(&changes);
        for (account, asset, amount) in changes {
            expected.apply(&Write::Balance { account, asset, amount });
        }
        assert!(state.writes().eq(expected.writes()), "round {round}");
    }
}
