//! What `national` adds to a market: dormant accounts, assets that do not trade, and omnibus accounts.
//!
//! The clients have the numbers from 1, and the omnibus accounts those after them, the widest first. Every omnibus
//! account holds all the assets that trade, so any can be a dealer or an issuer. Those are the first bonds and funds.

mod depository;
mod flags;
mod ids;
mod setup;

use std::ops::Range;

use keelhaul_clearing::{AccountId, AssetId, BrokerId};
use rand::Rng;

pub use depository::DepositoryFlags;
pub(crate) use depository::{Calendar, Depository, calendar};
pub use flags::{NationalFlags, Phase};
use ids::{Ids, OMNIBUS_RUN, mixed};
pub(crate) use setup::funding;

use crate::{
    Params,
    market::{FIRST_SECURITY, traded},
    shuffle::Shuffle,
    zipf::Zipf,
};

/// So many dealers have given every broker an authority. The close's hot dealer is one of them.
const PRIMARY_DEALERS: u32 = 4;
/// How often the hot bond and dealer change in one close.
const CLOSE_MOVES: u64 = 4;

pub(crate) struct Register {
    pub ids: Ids,
    clients: u32,
    omnibus: u32,
    dealers: u32,
    brokers: u16,
    omnibus_chance: f64,
    parcel: u32,
    /// The parcels whose accounts trade, in order.
    active_parcels: Vec<u32>,
    ranks: Shuffle,
    activity: Zipf,
    key: u64,
}

/// What a phase is about just now.
pub(crate) enum Focus {
    Bond { dealer: AccountId, bond: AssetId },
    Fund(AssetId),
    Payer(AccountId),
}

/// Picks this share of all indexes, evenly spread but with no period. The first is always among them.
fn is_picked(index: u32, share: f64) -> bool {
    (f64::from(index) * std::f64::consts::SQRT_2).fract() < share
}

impl Register {
    pub fn new(params: &Params, brokers: u16, random: &mut impl Rng) -> Self {
        let (flags, parcel) = (&params.national, params.run_accounts());
        let active_parcels: Vec<_> = (0..params.accounts / parcel)
            .filter(|&index| is_picked(index, flags.active_percent / 100.0))
            .collect();
        let active = active_parcels.len() as u32 * parcel;
        Self {
            ids: Ids::new(params, random),
            clients: params.accounts,
            omnibus: params.omnibus(),
            dealers: flags.dealers.min(params.omnibus()),
            brokers,
            omnibus_chance: flags.omnibus_percent / 100.0,
            parcel,
            active_parcels,
            ranks: Shuffle::new(active, random),
            activity: Zipf::new(active, params.client_skew),
            key: random.random(),
        }
    }

    /// Any account that trades, drawn by how active it is.
    pub fn client(&self, random: &mut impl Rng) -> AccountId {
        if random.random_bool(self.omnibus_chance) {
            return self.omnibus_account(random.random());
        }
        self.active_account(self.ranks.at(random.sample(self.activity).min(self.ranks.count) - 1))
    }

    /// An active client, drawn evenly.
    pub fn any_active(&self, random: &mut impl Rng) -> AccountId {
        self.active_account(random.random_range(0..self.ranks.count))
    }

    /// The same from among these numbers, if they have any.
    pub fn active_among(&self, numbers: Range<u32>, random: &mut impl Rng) -> Option<AccountId> {
        let [start, end] = [numbers.start - 1, numbers.end - 1].map(|index| {
            match self.active_parcels.binary_search(&(index / self.parcel)) {
                Ok(place) => place as u32 * self.parcel + index % self.parcel,
                Err(place) => place as u32 * self.parcel,
            }
        });
        (start < end).then(|| self.active_account(random.random_range(start..end)))
    }

    fn active_account(&self, place: u32) -> AccountId {
        AccountId(1 + self.active_parcels[(place / self.parcel) as usize] * self.parcel + place % self.parcel)
    }

    pub fn omnibus_account(&self, index: u32) -> AccountId {
        AccountId(self.clients + 1 + index % self.omnibus)
    }

    /// The broker of an account, if that is an omnibus account. The largest brokers have the widest.
    pub fn omnibus_carrier(&self, account: AccountId) -> Option<BrokerId> {
        let run = account.0.checked_sub(self.clients + 1)? / OMNIBUS_RUN;
        Some(BrokerId((run % u32::from(self.brokers)) as u16 + 1))
    }

    /// An omnibus account of a broker that is known to have one.
    pub fn omnibus_of(&self, broker: BrokerId) -> AccountId {
        self.omnibus_account(u32::from(broker.0 - 1) * OMNIBUS_RUN)
    }

    /// The accounts that a broker has an authority over, from 0.
    fn dealer_of(&self, broker: BrokerId, place: u32) -> AccountId {
        let others = self.omnibus - PRIMARY_DEALERS;
        self.omnibus_account(match place {
            ..PRIMARY_DEALERS => place,
            _ => PRIMARY_DEALERS + (mixed(self.key, broker.0.into()) % others + place) % others,
        })
    }

    /// A dealer with which a broker can trade for this client.
    pub fn dealer(&self, broker: BrokerId, client: AccountId, random: &mut impl Rng) -> AccountId {
        let mut dealers =
            std::iter::repeat_with(|| self.dealer_of(broker, random.random_range(0..self.dealers)));
        dealers.find(|&dealer| dealer != client).expect("the draws do not end")
    }

    /// It depends only on the place in the whole traffic, so all lanes agree.
    pub fn focus(&self, params: &Params, place: u64) -> Focus {
        let NationalFlags { phases, phase_txs, .. } = &params.national;
        let (phase, step) = (place / phase_txs, (place * CLOSE_MOVES / phase_txs) as u32);
        match phases[phase as usize % phases.len()] {
            Phase::Close => Focus::Bond {
                dealer: self.omnibus_account(step % PRIMARY_DEALERS),
                bond: AssetId(FIRST_SECURITY + step % traded(params, params.bonds())),
            },
            Phase::Rush => Focus::Fund(AssetId(
                FIRST_SECURITY + params.bonds() + phase as u32 % traded(params, params.funds()),
            )),
            Phase::Payments => Focus::Payer(self.omnibus_account(mixed(self.key, phase as u32))),
        }
    }
}
