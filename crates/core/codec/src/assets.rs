//! Codes assets and prices.
//!
//! An asset is coded as its kind, then as one of those that the account's page was issued or has dealt in,
//! then as one of the nearby pages', and only then by its id. A price is coded as a move from the mark or
//! from the last trade, whichever has lately been nearer. All of this is read from the venue's operations
//! when they pass by, and otherwise inferred from the traffic, so a model may start anywhere in a stream.

use keelhaul_clearing::{AccountId, AssetId, Listing, Price};
use rustc_hash::FxHashMap;

use crate::{
    accounts::{PAGES_MAX, page_of},
    coder::Coder,
    predictor::{Context, Field, Predictor},
};

/// Past this many assets, all are forgotten and learnt again.
const ASSETS_MAX: usize = 1 << 18;
/// How many assets are remembered for a page, and how many are offered before an id is coded in full.
const HELD_MAX: usize = 8;
/// The pages whose assets are offered, as distances from the account's own.
const NEARBY_PAGES: [i32; 9] = [0, -1, 1, -2, 2, -3, 3, -4, 4];
/// How many trades it takes at most to change which price is trusted.
const LAST_TRADE_BIAS_MAX: i8 = 32;
/// No well-formed range is longer.
const RANGE_ACCOUNTS_MAX: u32 = 1_000;

/// What an asset is, or at least is known to be. Inference only ever moves it down this list.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    #[default]
    Unseen,
    Cash,
    Bond,
    Fund,
}

impl Kind {
    const ALL: [Self; 4] = [Self::Unseen, Self::Cash, Self::Bond, Self::Fund];
}

#[derive(Clone, Copy, Debug, Default)]
struct AssetHistory {
    kind: Kind,
    mark: Option<Price>,
    last_trade: Price,
    /// Above 0 if the last trade has lately been nearer than the mark.
    last_trade_bias: i8,
}

/// The assets of one page, the last used first.
type Held = [Option<AssetId>; HELD_MAX];

/// Everything learnt about assets.
#[derive(Clone, Debug, Default)]
pub struct Assets {
    known: FxHashMap<AssetId, AssetHistory>,
    held: FxHashMap<u32, Held>,
}

impl Assets {
    /// Codes the asset that an account deals in. `implied` is what the operation shows it to be at least.
    pub fn code(
        &mut self,
        coder: &mut impl Coder,
        predictor: &mut Predictor,
        (situation, implied): (u64, Kind),
        holder: AccountId,
        asset: AssetId,
    ) -> AssetId {
        let context = Context::new(Field::AssetKind, [situation], 0);
        let kind = Kind::ALL[predictor.bits(coder, context, 2, self.kind(asset) as u64) as usize];
        let asset =
            self.offer(coder, predictor, (situation, kind), page_of(holder), asset).unwrap_or_else(|| {
                AssetId(predictor.id(coder, Context::new(Field::Asset, [kind as u64], situation), asset.0))
            });
        let known = self.entry(asset);
        known.kind = known.kind.max(implied);
        self.hold(page_of(holder), asset);
        asset
    }

    /// Offers the assets of one kind that are held in or near a page, until one is taken.
    fn offer(
        &self,
        coder: &mut impl Coder,
        predictor: &mut Predictor,
        (situation, kind): (u64, Kind),
        page: u32,
        asset: AssetId,
    ) -> Option<AssetId> {
        let mut refused: Held = [None; HELD_MAX];
        let mut offers = 0;
        for distance in NEARBY_PAGES {
            let Some(held) = self.held.get(&page.wrapping_add_signed(distance)) else { continue };
            let fits = held
                .map(|held| held.filter(|&held| self.kind(held) == kind && !refused.contains(&Some(held))));
            let rivals = fits.iter().flatten().count() as u64;
            for offered in fits.into_iter().flatten().take(HELD_MAX - offers) {
                let broad = [kind as u64, distance.unsigned_abs().into(), offers as u64, rivals];
                if predictor.flag(coder, Context::new(Field::HeldAsset, broad, situation), asset == offered) {
                    return Some(offered);
                }
                refused[offers] = Some(offered);
                offers += 1;
            }
        }
        None
    }

    /// Codes the price of a trade.
    pub fn code_trade_price(
        &mut self,
        coder: &mut impl Coder,
        predictor: &mut Predictor,
        asset: AssetId,
        price: Price,
    ) -> Price {
        let known = self.entry(asset);
        let mark = known.mark.filter(|_| known.last_trade_bias <= 0);
        let basis = if mark.is_some() { Basis::Mark } else { Basis::LastTrade };
        let price = code_move(coder, predictor, (basis, asset), mark.unwrap_or(known.last_trade), price);
        if let Some(mark) = known.mark {
            let last_is_nearer = price.0.abs_diff(known.last_trade.0) < price.0.abs_diff(mark.0);
            known.last_trade_bias = (known.last_trade_bias + if last_is_nearer { 1 } else { -1 })
                .clamp(-LAST_TRADE_BIAS_MAX, LAST_TRADE_BIAS_MAX);
        }
        known.last_trade = price;
        price
    }

    /// Codes both fields of a `set_price`.
    pub fn code_new_mark(
        &mut self,
        coder: &mut impl Coder,
        predictor: &mut Predictor,
        asset: AssetId,
        price: Price,
    ) -> (AssetId, Price) {
        let asset = AssetId(predictor.id(coder, Context::new(Field::Asset, [], 0), asset.0));
        let known = self.entry(asset);
        let price = code_move(
            coder,
            predictor,
            (Basis::OldMark, asset),
            known.mark.unwrap_or(known.last_trade),
            price,
        );
        known.set_mark(price);
        (asset, price)
    }

    pub fn note_listing(&mut self, asset: AssetId, listing: &Listing) {
        let known = self.entry(asset);
        let Some(security) = listing.security else { return known.kind = Kind::Cash };
        known.kind = if security.coupon.is_some() { Kind::Bond } else { Kind::Fund };
        known.set_mark(security.price);
    }

    pub fn note_issue(&mut self, asset: AssetId, first: AccountId, count: u32) {
        let last = AccountId(first.0.saturating_add(count.clamp(1, RANGE_ACCOUNTS_MAX) - 1));
        (page_of(first)..=page_of(last)).for_each(|page| self.hold(page, asset));
    }

    pub fn kind(&self, asset: AssetId) -> Kind {
        self.known.get(&asset).map_or(Kind::Unseen, |known| known.kind)
    }

    fn entry(&mut self, asset: AssetId) -> &mut AssetHistory {
        if self.known.len() >= ASSETS_MAX {
            self.known.clear();
        }
        self.known.entry(asset).or_default()
    }

    fn hold(&mut self, page: u32, asset: AssetId) {
        if self.held.len() >= PAGES_MAX {
            self.held.clear();
        }
        let held = self.held.entry(page).or_default();
        let place = held.iter().position(|&held| held == Some(asset)).unwrap_or(HELD_MAX - 1);
        held[..=place].rotate_right(1);
        held[0] = Some(asset);
    }
}

impl AssetHistory {
    /// The first mark starts out trusted.
    fn set_mark(&mut self, price: Price) {
        if self.mark.replace(price).is_none() {
            self.last_trade_bias = -LAST_TRADE_BIAS_MAX;
        }
    }
}

/// What a price is told relative to.
#[derive(Clone, Copy)]
enum Basis {
    Mark,
    LastTrade,
    OldMark,
}

fn code_move(
    coder: &mut impl Coder,
    predictor: &mut Predictor,
    (basis, asset): (Basis, AssetId),
    from: Price,
    to: Price,
) -> Price {
    let context = |field| Context::new(field, [basis as u64, u64::from(from.0 == 0)], asset.0.into());
    let distance = predictor.decimal(coder, context(Field::PriceMove), to.0.abs_diff(from.0));
    let fell = distance != 0 && predictor.flag(coder, context(Field::PriceFell), to < from);
    Price(if fell { from.0.wrapping_sub(distance) } else { from.0.wrapping_add(distance) })
}
