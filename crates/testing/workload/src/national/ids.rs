//! Ids as users choose them: in runs and alone, from all over the 32 bits.
//!
//! The book and its traffic are drawn with dense *numbers*, as every workload's are. Those become ids last of all.

use std::ops::Range;

use keelhaul_clearing::{AccountId, AssetId, Movement, Operation};
use rand::Rng;

use crate::{
    Params,
    market::{CASH, FIRST_SECURITY},
    shuffle::Shuffle,
};

/// So many omnibus accounts have consecutive ids, and one broker.
pub const OMNIBUS_RUN: u32 = 5;

pub struct Ids {
    clients: u32,
    accounts: Scatter,
    /// So that the assets which trade are not each other's neighbours.
    asset_order: Shuffle,
    assets: Scatter,
}

/// Whether the longest run fits its slot.
pub fn have_room(params: &Params) -> bool {
    let cut = Cut::of(params);
    let count = params.accounts.max(params.bonds().saturating_add(params.funds()));
    (cut.pieces(count) + u64::from(params.omnibus()) + 1) * u64::from(cut.parcel) < 1 << 32
}

impl Ids {
    pub fn new(params: &Params, random: &mut impl Rng) -> Self {
        let (cut, securities) = (Cut::of(params), params.bonds() + params.funds());
        Self {
            clients: params.accounts,
            accounts: Scatter::new(cut, params.accounts, params.omnibus().div_ceil(OMNIBUS_RUN), random),
            asset_order: Shuffle::new(securities, random),
            assets: Scatter::new(cut, securities, 0, random),
        }
    }

    pub fn account(&self, AccountId(number): AccountId) -> AccountId {
        AccountId(match (number - 1).checked_sub(self.clients) {
            None => self.accounts.run_from(number - 1).start,
            Some(omnibus) => self.accounts.start(omnibus / OMNIBUS_RUN, OMNIBUS_RUN) + omnibus % OMNIBUS_RUN,
        })
    }

    /// The ids of these clients, each run as its first and its length.
    pub fn runs(&self, mut numbers: Range<u32>) -> impl Iterator<Item = (AccountId, u32)> {
        std::iter::from_fn(move || {
            let run = self.accounts.run_from(numbers.clone().next()? - 1);
            let count = run.len().min(numbers.len()) as u32;
            numbers.start += count;
            Some((AccountId(run.start), count))
        })
    }

    pub fn asset(&self, asset: AssetId) -> AssetId {
        if asset == CASH {
            return CASH;
        }
        AssetId(self.assets.run_from(self.asset_order.at(asset.0 - FIRST_SECURITY)).start)
    }

    /// Puts ids in place of the numbers in an operation of the traffic.
    pub fn apply(&self, operation: &mut Operation) {
        match operation {
            Operation::Move(movement) => self.apply_to(movement),
            Operation::Atomic(movements) => movements.iter_mut().for_each(|movement| self.apply_to(movement)),
            Operation::SetPrice { asset, .. }
            | Operation::SetRule { asset, .. }
            | Operation::Announce { asset, .. }
            | Operation::Declare { asset, .. }
            | Operation::Coupon { asset, .. }
            | Operation::CutOff { asset }
            | Operation::Strike { asset, .. } => *asset = self.asset(*asset),
            Operation::Instruct { id, deal, .. } => {
                (id.seller, id.buyer, deal.asset) =
                    (self.account(id.seller), self.account(id.buyer), self.asset(deal.asset));
            }
            Operation::Cancel { id } => {
                (id.seller, id.buyer) = (self.account(id.seller), self.account(id.buyer))
            }
            Operation::Reserve { account, pledge, .. } => {
                (*account, pledge.to, pledge.asset) =
                    (self.account(*account), self.account(pledge.to), self.asset(pledge.asset));
            }
            Operation::Release { account, .. } | Operation::Capture { account, .. } => {
                *account = self.account(*account)
            }
            Operation::Order { account, asset, .. } => {
                (*account, *asset) = (self.account(*account), self.asset(*asset))
            }
            Operation::InstallRule { .. } | Operation::SetDate { .. } => {}
            other => unreachable!("the traffic has no {other:?}"),
        }
    }

    fn apply_to(&self, movement: &mut Movement) {
        match movement {
            Movement::Transfer { from: one, to: other, asset, .. }
            | Movement::Sweep { from: one, to: other, asset, .. }
            | Movement::Trade { buyer: one, seller: other, asset, .. } => {
                (*one, *other, *asset) = (self.account(*one), self.account(*other), self.asset(*asset));
            }
            Movement::Subscribe { account, asset, .. } | Movement::Redeem { account, asset, .. } => {
                (*account, *asset) = (self.account(*account), self.asset(*asset));
            }
        }
    }
}

/// Each *parcel* of numbers is cut into *pieces*: two runs of any lengths, and then those that stand alone.
#[derive(Clone, Copy)]
struct Cut {
    parcel: u32,
    alone: u32,
}

impl Cut {
    fn of(params: &Params) -> Self {
        let parcel = params.run_accounts().max(1);
        Self { parcel, alone: (f64::from(parcel) * params.national.alone_percent / 100.0).round() as u32 }
    }

    fn pieces(self, count: u32) -> u64 {
        u64::from(count.div_ceil(self.parcel)) * (2 + u64::from(self.alone))
    }
}

/// Puts each piece somewhere in a slot of its own. The lowest slot stays empty, for the venue's account and for cash.
struct Scatter {
    cut: Cut,
    /// The first pieces belong to no parcel.
    spare: u32,
    slots: Shuffle,
    slot_width: u32,
    key: u64,
}

impl Scatter {
    fn new(cut: Cut, count: u32, spare: u32, random: &mut impl Rng) -> Self {
        let pieces = cut.pieces(count) as u32 + spare;
        Self {
            cut,
            spare,
            slots: Shuffle::new(pieces, random),
            slot_width: u32::MAX / (pieces + 1),
            key: random.random(),
        }
    }

    /// The ids from this index's to the end of its piece.
    fn run_from(&self, index: u32) -> Range<u32> {
        let Cut { parcel, alone } = self.cut;
        let (number, offset, in_runs) = (index / parcel, index % parcel, parcel - alone);
        let split = 1 + mixed(self.key, number) % (in_runs - 1);
        let (piece, offsets) = match offset {
            _ if offset < split => (0, 0..split),
            _ if offset < in_runs => (1, split..in_runs),
            _ => (2 + offset - in_runs, offset..offset + 1),
        };
        let length = offsets.len() as u32;
        let start = self.start(self.spare + number * (2 + alone) + piece, length);
        start + (offset - offsets.start)..start + length
    }

    fn start(&self, piece: u32, length: u32) -> u32 {
        (self.slots.at(piece) + 1) * self.slot_width + mixed(!self.key, piece) % (self.slot_width - length)
    }
}

/// A random number that is computed rather than stored, by SplitMix64's last steps.
pub fn mixed(key: u64, index: u32) -> u32 {
    let value = key.wrapping_add(u64::from(index).wrapping_mul(0x9e37_79b9_7f4a_7c15));
    let value = (value ^ value >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    ((value ^ value >> 27).wrapping_mul(0x94d0_49bb_1331_11eb) >> 32) as u32
}
