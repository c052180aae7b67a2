//! What a proof of keyed rows is about, and what its rows say in words.

use std::str::FromStr;

use anyhow::{Context, bail};
use keelhaul_clearing::{
    AccountId, AssetId, Deal, Instruction, InstructionId, Lifecycle, Order, Pledge, Record, Ref, Reservation,
    Reserved, RowKey, Sides,
};

#[derive(Clone, Copy, derive_more::Display)]
pub enum OpenItem {
    #[display("instruction/{}/{}/{}", _0.seller, _0.buyer, _0.reference)]
    Instruction(InstructionId),
    #[display("reservation/{_0}/{_1}")]
    Reservation(AccountId, Ref),
    #[display("orders/{_0}/{_1}")]
    Orders(AccountId, AssetId),
    #[display("reserved/{_0}/{_1}")]
    Reserved(AccountId, AssetId),
}

impl FromStr for OpenItem {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        Ok(match Vec::from_iter(text.split('/'))[..] {
            ["instruction", seller, buyer, reference] => Self::Instruction(InstructionId {
                seller: seller.parse()?,
                buyer: buyer.parse()?,
                reference: reference.parse()?,
            }),
            ["reservation", account, reference] => Self::Reservation(account.parse()?, reference.parse()?),
            ["orders", account, asset] => Self::Orders(account.parse()?, asset.parse()?),
            ["reserved", account, asset] => Self::Reserved(account.parse()?, asset.parse()?),
            _ => bail!(
                "give instruction/SELLER/BUYER/REF, reservation/ACCOUNT/REF, orders/ACCOUNT/ASSET or reserved/ACCOUNT/ASSET"
            ),
        })
    }
}

impl OpenItem {
    /// The rows that say all about it.
    pub fn keys(self) -> Vec<RowKey> {
        match self {
            Self::Instruction(id) => vec![Instruction::key(id)],
            Self::Reservation(account, reference) => vec![Reservation::key((account, reference))],
            // Only the asset's row says which cycle is the open one.
            Self::Orders(account, asset) => {
                vec![
                    Order::key((account, asset, false)),
                    Order::key((account, asset, true)),
                    Lifecycle::key(asset),
                ]
            }
            Self::Reserved(account, asset) => vec![Reserved::key((account, asset))],
        }
    }

    /// What those rows say. One that does not exist is empty.
    pub fn describe(self, rows: &[&[u8]]) -> anyhow::Result<String> {
        Ok(match self {
            Self::Instruction(InstructionId { seller, buyer, reference }) => match decode(rows[0])? {
                None => format!("there was no open instruction {seller}/{buyer}/{reference}"),
                Some(Instruction { deal, agreed, held, cancelling, .. }) => {
                    let Deal { asset, quantity, cash_amount, settle_date, partial } = deal;
                    let [agreed, held, cancelling] = [agreed, held, cancelling].map(in_words);
                    format!(
                        "instruction {seller}/{buyer}/{reference} had {quantity} of asset {asset} left to deliver against \
                         {cash_amount} on {settle_date} ({}; agreed by {agreed}, held by {held}, cancellation asked by {cancelling})",
                        if partial { "in parts if need be" } else { "not in parts" }
                    )
                }
            },
            Self::Reservation(account, reference) => match decode(rows[0])? {
                None => format!("account {account} had no reservation {reference}"),
                Some(Reservation { pledge: Pledge { to, asset, amount, until }, .. }) => format!(
                    "account {account}'s reservation {reference} held {amount} of asset {asset} for account {to}{}",
                    until.map(|date| format!(" until {date}")).unwrap_or_default()
                ),
            },
            Self::Orders(account, asset) => {
                let open = usize::from(decode::<Lifecycle>(rows[2])?.unwrap_or_default().is_open_odd);
                let [open, closed] =
                    [decode(rows[open])?, decode(rows[1 - open])?].map(|order| match order {
                        Some(Order { cash, units, .. }) => {
                            format!("an order to invest {cash} and redeem {units}")
                        }
                        None => "no order".to_owned(),
                    });
                format!(
                    "account {account} had {open} in asset {asset}'s open cycle, and {closed} in a closed one,"
                )
            }
            Self::Reserved(account, asset) => {
                let amount = decode(rows[0])?.map_or(0, |Reserved(amount)| amount.0);
                format!("account {account} had {amount} of asset {asset} reserved")
            }
        })
    }
}

/// A false root may commit to any bytes.
fn decode<R: Record>(row: &[u8]) -> anyhow::Result<Option<R>> {
    (!row.is_empty())
        .then(|| postcard::from_bytes(row))
        .transpose()
        .context("the root commits to a malformed row")
}

fn in_words(sides: Sides) -> &'static str {
    match (sides.contains(Sides::SELLER), sides.contains(Sides::BUYER)) {
        (true, true) => "both",
        (true, false) => "the seller",
        (false, true) => "the buyer",
        (false, false) => "neither",
    }
}
