//! The roots of accounts and lists, straight from docs/reference/state-root.md, with nothing kept and nothing shared.

use keelhaul_clearing::{AccountId, Write};
use keelhaul_state::{Hash, State};

fn hash(bytes: &[u8]) -> Hash {
    blake3::hash(bytes).into()
}

fn list(entries: &[(u32, Vec<u8>)]) -> Vec<u8> {
    if entries.len() <= 32 {
        let entries = entries.iter().flat_map(|(key, value)| [&key.to_le_bytes()[..], value].concat());
        return [0].into_iter().chain(entries).collect();
    }
    let last = entries[entries.len() - 1].0;
    let bit = (entries[0].0 ^ last).ilog2();
    let pivot = last >> bit << bit;
    let (below, rest) = entries.split_at(entries.partition_point(|entry| entry.0 < pivot));
    [&[1][..], &pivot.to_le_bytes(), &hash(&list(below)), &hash(&list(rest))].concat()
}

fn leaf(state: &State, account: AccountId) -> Hash {
    let (record, balances) = state.holdings(account).unwrap();
    let mut authorities = Vec::new();
    for (broker, authority) in state.authorities(account) {
        authorities.extend([broker.0.to_le_bytes(), authority.band_bps.to_le_bytes()].concat());
        authorities.push(authority.limit.is_some().into());
        if let (Some(limit), (used_on, used)) = (authority.limit, authority.last_used) {
            authorities.extend(
                [&limit.0.to_le_bytes()[..], &used_on.0.to_le_bytes(), &used.0.to_le_bytes()].concat(),
            );
        }
    }
    let authorities = if authorities.is_empty() { vec![0] } else { [&[1][..], &hash(&authorities)].concat() };
    let balances =
        Vec::from_iter(balances.iter().map(|(asset, amount)| (asset.0, amount.0.to_le_bytes().into())));
    hash(
        &[
            &record.broker.0.to_le_bytes()[..],
            &[record.class, record.frozen.into()],
            &authorities,
            &list(&balances),
        ]
        .concat(),
    )
}

fn node(leaves: &[(u32, Hash)], height: u32) -> Hash {
    match (leaves, height) {
        ([], _) => [0; 32],
        (_, 0) => leaves[0].1,
        _ => hash(
            [0, 1, 2, 3]
                .map(|child| {
                    let own = leaves.iter().filter(|(place, _)| (place >> (2 * height - 2)) % 4 == child);
                    node(&Vec::from_iter(own.copied()), height - 1)
                })
                .as_flattened(),
        ),
    }
}

/// The root of one partition's accounts.
pub fn partition_root(state: &State, partition: u16) -> Hash {
    let accounts = state.partition_writes(partition).filter_map(|write| match write {
        Write::Accounts { first, count, .. } => Some(first.range(count)),
        _ => None,
    });
    let leaves =
        accounts.flatten().map(|account| ((account.0 >> 12) * 16 + account.0 % 16, leaf(state, account)));
    node(&Vec::from_iter(leaves), 12)
}

/// The root of a catalog that has nothing but rules.
pub fn root_of_rules(state: &State) -> Hash {
    let rules =
        Vec::from_iter(state.catalog().rules().map(|(rule, module)| (rule.0, hash(module.wasm()).into())));
    hash(&[&[0; 6][..], &hash(&list(&[])), &hash(&list(&rules))].concat())
}
