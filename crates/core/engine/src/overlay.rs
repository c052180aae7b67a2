//! The balances that a wave has touched, kept apart from the state until the wave is committed.
//!
//! The state is far larger than any cache, and this is not. Looking a balance up here is most of what the serial
//! pass does, so it is a hash table made for the purpose: about half of the lookups insert, in no pattern that a
//! processor could predict, and this table does not branch on which it is. No other thread ever touches it, so it
//! stays in its own core's cache.

use keelhaul_clearing::{AccountId, Amount, AssetId, Leg};
use keelhaul_protocol::speculation::Key;
use keelhaul_state::{STRIPES, State, stripe_of};

use crate::workers::Workers;

/// Slots for each transaction that a wave is expected to have. Most then find their slot empty or their own.
const SLOTS_PER_TRANSACTION: usize = 8;

pub(crate) struct Overlay {
    /// Open addressing: each slot is 0, or an index into `entries`. At most half are in use.
    slots: Vec<u32>,
    /// In the order of their first use. The first is not a balance, so that an empty slot can point to it.
    entries: Vec<(u64, Amount)>,
    /// Brokers choose the keys, so the hash is keyed at random. It never affects the order of `entries`.
    hash_keys: [u64; 2],
    /// The entries again, sorted out for the workers that commit them.
    by_stripe: [Vec<(Key, Amount)>; STRIPES],
}

impl Default for Overlay {
    fn default() -> Self {
        Self {
            slots: Vec::new(),
            entries: Vec::new(),
            hash_keys: rand::random(),
            by_stripe: Default::default(),
        }
    }
}

impl Overlay {
    /// Empties it, for a wave of so many transactions.
    pub fn reset(&mut self, transactions: usize) {
        self.entries.clear();
        self.entries.push((0, Amount(0)));
        self.rebuild((transactions * SLOTS_PER_TRANSACTION).next_power_of_two());
    }

    #[inline]
    pub fn get(&self, key: Key) -> Option<Amount> {
        let index = self.slots[self.find(join(key))] as usize;
        (index != 0).then_some(self.entries[index].1)
    }

    /// A balance to change. If the wave has not touched it yet, its value is `start`.
    #[inline]
    pub fn entry(&mut self, key: Key, start: Amount) -> &mut Amount {
        let (key, length) = (join(key), self.entries.len());
        if 2 * length > self.slots.len() {
            self.rebuild(2 * self.slots.len());
        }
        let slot = self.find(key);
        let is_new = self.slots[slot] == 0;
        let index = std::hint::select_unpredictable(is_new, length as u32, self.slots[slot]);
        self.slots[slot] = index;
        self.entries.push((key, start));
        self.entries.truncate(length + usize::from(is_new));
        &mut self.entries[index as usize].1
    }

    /// Moves a leg's amount if the payer holds it, and returns both balances as that left them. `starts` are the
    /// payer's and the payee's balances in the state.
    #[inline]
    pub fn transfer(&mut self, leg: Leg, starts: [Amount; 2]) -> Option<[Amount; 2]> {
        let payer = self.entry((leg.from, leg.asset), starts[0]);
        payer.0 = payer.0.checked_sub(leg.amount.0)?;
        let left = *payer;
        let payee = self.entry((leg.to, leg.asset), starts[1]);
        payee.0 += leg.amount.0;
        Some([left, *payee])
    }

    /// The last phase of a wave: writes every balance to the state.
    pub fn commit(&mut self, state: &mut State, workers: &mut Workers) {
        self.by_stripe.iter_mut().for_each(Vec::clear);
        for &(key, amount) in &self.entries[1..] {
            let key = (AccountId((key >> 32) as u32), AssetId(key as u32));
            self.by_stripe[stripe_of(key.0)].push((key, amount));
        }
        let stripes = state.stripes().into_iter().zip(&self.by_stripe);
        workers.for_each(stripes, |(mut stripe, balances)| stripe.set_balances(balances));
    }

    /// The slot that holds `key`, or else the empty one where it belongs.
    #[inline]
    fn find(&self, key: u64) -> usize {
        let product = u128::from(key ^ self.hash_keys[0]) * u128::from(self.hash_keys[1] | 1);
        let folded = (product >> 64) as u64 ^ product as u64;
        // One multiplication leaves runs of ids clustered under some keys, so the bits are spread by a second.
        let mut slot = (folded.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as usize;
        loop {
            slot &= self.slots.len() - 1;
            let index = self.slots[slot] as usize;
            // This is one branch rather than two, and it nearly always goes the same way.
            if std::hint::select_unpredictable(index == 0, key, self.entries[index].0) == key {
                return slot;
            }
            slot += 1;
        }
    }

    #[cold]
    fn rebuild(&mut self, slots: usize) {
        self.slots.clear();
        self.slots.resize(slots, 0);
        for index in 1..self.entries.len() {
            let slot = self.find(self.entries[index].0);
            self.slots[slot] = index as u32;
        }
    }
}

#[inline]
fn join((account, asset): Key) -> u64 {
    u64::from(account.0) << 32 | u64::from(asset.0)
}
