//! A day's closing positions, and where a broker's own books differ from them.

use std::pin::pin;

use futures_util::TryStreamExt;
use keelhaul_clearing::{AccountId, Amount, AssetId, Packed};
use keelhaul_client::{Client, rpc::PositionsRequest};

use crate::sheet::{Books, Names, Report};

pub const BREAKS: &[&str] = &["account", "asset", "venue", "books", "difference"];

/// Gives how many there are, and the rows of the breaks if there are books.
pub async fn write(
    client: &Client,
    at: u64,
    names: &Names,
    mut books: Option<Books>,
    file: &mut Report<'_>,
) -> anyhow::Result<(u64, Option<Vec<[String; 5]>>)> {
    let request =
        PositionsRequest { at: Some(at), packed: true, limit: Some(u64::MAX), ..Default::default() };
    let (mut pages, mut count, mut breaks) = (pin!(client.positions(request)), 0, Vec::new());
    while let Some(page) = pages.try_next().await? {
        let positions = Packed::<(AccountId, AssetId, Amount)>::from_parts(page.packed_count, page.packed);
        count += positions.len() as u64;
        file.balances(names, positions.iter().map(Ok))?;
        if let Some(books) = &mut books {
            let compared = positions.iter().map(|(account, asset, Amount(held))| {
                ((account, asset), held, books.remove(&(account, asset)).unwrap_or(0))
            });
            breaks.extend(compared.filter(|(_, held, booked)| held != booked));
        }
    }
    let breaks = books.map(|unheld| {
        breaks.extend(unheld.into_iter().filter(|it| it.1 > 0).map(|(key, booked)| (key, 0, booked)));
        breaks.sort_unstable();
        Vec::from_iter(breaks.into_iter().map(|((account, asset), held, booked)| {
            let (held, booked) = (i128::from(held), i128::from(booked));
            let [held, booked, difference] = [held, booked, held - booked].map(|it| names.amount(asset, it));
            [names.accounts.name(account), names.assets.name(asset), held, booked, difference]
        }))
    });
    Ok((count, breaks))
}
