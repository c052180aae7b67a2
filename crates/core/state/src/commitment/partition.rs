//! The hashes kept for one partition, and how they are brought up to date: first those within accounts, then the groups
//! of accounts, and then the tree above them.

use keelhaul_clearing::{AccountId, AssetId};

use super::{
    Hash, PartitionPath,
    account_tree::AccountTree,
    lanes::{Lanes, Ticket},
    leaf::Leaves,
    quad::{self, EMPTY, Quad},
    rows::RowTrees,
    stale::Stale,
};
use crate::{
    Holder, State,
    memory::{Tree, with_lists},
};

/// Groups that are hashed up to the root in one go. All that they touch stays in the second cache.
const SLICE_GROUPS: usize = 512;
/// Groups whose accounts are fetched together.
const PREFETCH_GROUPS: usize = 32;

#[derive(Clone, Debug, Default)]
pub(super) struct PartitionTree {
    number: u16,
    stale: Stale<u32>,
    leaves: Leaves,
    accounts: AccountTree,
    pub rows: RowTrees,
}

fn group_of(account: AccountId) -> u32 {
    quad::place(account) / 4
}

impl PartitionTree {
    pub fn new(number: u16) -> Self {
        Self { number, ..Self::default() }
    }

    #[inline]
    pub fn touch_record(&mut self, account: AccountId) {
        self.stale.insert(group_of(account));
    }

    #[inline]
    pub fn touch_balance(&mut self, account: AccountId, asset: AssetId) {
        self.touch_record(account);
        self.leaves.touch_balance(account, asset);
    }

    pub fn touch_authority(&mut self, account: AccountId) {
        self.touch_record(account);
        self.leaves.touch_authority(account);
    }

    /// About how many groups, balances and rows are stale.
    pub fn work(&self) -> usize {
        self.stale.len() + self.leaves.work() + self.rows.work()
    }

    /// Hashes a partition of which nothing is kept yet.
    pub fn build(&mut self, state: &State, lanes: &mut Lanes) {
        self.hash_accounts(state, state.partition_accounts(self.number, AccountId(0)), lanes);
        self.rows.touch_all(state, self.number);
        self.rows.update(state, self.number, lanes);
    }

    pub fn update(&mut self, state: &State, lanes: &mut Lanes) {
        self.leaves.update(state, lanes);
        let (number, groups) = (self.number, self.stale.take());
        let mut batches = groups.chunks(PREFETCH_GROUPS).map(|batch| fetch(state, number, batch)).peekable();
        // Each batch is on its way while the one before is hashed.
        let accounts = std::iter::from_fn(|| batches.next().inspect(|_| _ = batches.peek())).flatten();
        self.hash_accounts(state, accounts, lanes);
        self.rows.update(state, self.number, lanes);
    }

    /// Takes all the open accounts of some groups, in order.
    fn hash_accounts<'a>(
        &mut self,
        state: &State,
        accounts: impl Iterator<Item = (AccountId, Holder<'a>)>,
        lanes: &mut Lanes,
    ) {
        let (mut groups, mut tickets) = (Vec::new(), Vec::new());
        accounts.for_each(|(account, holder)| {
            if groups.last() != Some(&group_of(account)) {
                if groups.len() == SLICE_GROUPS {
                    self.hash_slice(state, &mut groups, &mut tickets, lanes);
                }
                groups.push(group_of(account));
                tickets.push([Ticket::MAX; 4]);
            }
            tickets[groups.len() - 1][account.0 as usize % 4] =
                self.leaves.push(state, account, holder, lanes);
        });
        if !groups.is_empty() {
            self.hash_slice(state, &mut groups, &mut tickets, lanes);
        }
    }

    /// Hashes from the leaves that are in the lanes up to the root, and empties both lists. An account that is not open
    /// has a ticket that was never given out.
    fn hash_slice(
        &mut self,
        state: &State,
        groups: &mut Vec<u32>,
        tickets: &mut Vec<[Ticket; 4]>,
        lanes: &mut Lanes,
    ) {
        let mut hashes = Vec::with_capacity(4 * groups.len());
        lanes.finish(&mut hashes);
        let hash_of = |ticket: Ticket| hashes.get(ticket as usize).unwrap_or(&EMPTY);
        for [first, second, third, fourth] in tickets.drain(..) {
            lanes.push_quad([hash_of(first), hash_of(second), hash_of(third), hash_of(fourth)]);
        }
        lanes.finish(&mut hashes);
        let hash_group = |group| quad::hash_quad(&leaves_of(&self.leaves, state, self.number, group));
        self.accounts.update(groups, &hashes, hash_group, lanes);
        groups.clear();
    }

    pub fn root(&self) -> Hash {
        assert_eq!(self.work(), 0, "the commitment is updated before it is read");
        self.accounts.root()
    }

    pub fn prove(&self, state: &State, account: AccountId, asset: AssetId) -> PartitionPath {
        assert_eq!(self.work(), 0, "the commitment is updated before it is read");
        let leaves = |group| leaves_of(&self.leaves, state, self.number, group);
        let lowest = quad::siblings(&leaves(group_of(account)), quad::place(account));
        let above = self.accounts.path(group_of(account), |group| quad::hash_quad(&leaves(group)));
        let siblings = std::array::from_fn(|level| if level == 0 { lowest } else { above[level - 1] });
        PartitionPath {
            account,
            asset,
            leaf: self.leaves.prove(state, account, asset),
            siblings: Box::new(siblings),
        }
    }
}

/// Finds the open accounts of some groups, and starts loading their balances.
fn fetch<'a>(state: &'a State, partition: u16, groups: &[u32]) -> Vec<(AccountId, Holder<'a>)> {
    let first_of = |group| quad::account_at(partition, group * 4);
    // The members of a group lie side by side, so the way to one is the way to all.
    with_lists(|lists| {
        for (slot, ()) in state.slots(groups.iter().map(|&group| (first_of(group), ())), lists) {
            crate::prefetch(std::ptr::from_ref(slot).wrapping_add(3));
        }
    });
    let mut accounts = Vec::with_capacity(4 * groups.len());
    for &group in groups {
        for account in first_of(group).range(4) {
            accounts.extend(state.holder(account).map(|holder| (account, holder)));
        }
    }
    Tree::prefetch_nodes(accounts.iter().map(|(_, holder)| &holder.0.balances));
    accounts
}

/// Hashes a group's accounts one at a time.
fn leaves_of(leaves: &Leaves, state: &State, partition: u16, group: u32) -> Quad {
    let any = AssetId(0);
    members(partition, group)
        .map(|member| leaves.prove(state, member, any).map_or(EMPTY, |leaf| leaf.hash(any)))
}

fn members(partition: u16, group: u32) -> [AccountId; 4] {
    [0, 1, 2, 3].map(|member| quad::account_at(partition, group * 4 + member))
}
