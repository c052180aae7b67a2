//! The file that tells level 4 how far each older bond is paid. Only the operator can know, so it is not submitted.

use std::{fs, io::Write, path::Path};

use anyhow::ensure;
use keelhaul_clearing::{Date, FeatureLevel, Operation, json};
use keelhaul_client::Client;

use crate::{
    commands::open_day::bonds::{Bonds, by_venue},
    output::Output,
};

pub async fn write(client: &Client, level: FeatureLevel, path: &Path) -> anyhow::Result<()> {
    if level < FeatureLevel::FOURTH {
        return Ok(());
    }
    let bonds = Bonds::read(client).await?;
    if bonds.today == Date::default() && !bonds.list.is_empty() {
        say!(
            "The venue has bonds but no business date. Open its first day, and run this again to track them."
        );
    }
    if let matured @ [first, ..] = &bonds.perhaps_unredeemed()[..] {
        remark!(
            "warning: bonds that have matured and are still held: {}, of which the first is {first}. `open-day` redeems none \
             of them unless you add its `track`",
            matured.len()
        );
    }
    let tracks = bonds.to_track();
    if tracks.is_empty() {
        return Ok(());
    }
    let (count, name) = (tracks.len(), path.display());
    let overdue =
        tracks.iter().filter(|it| matches!(it, Operation::Track { due, .. } if *due <= bonds.today)).count();
    let mut text = Vec::new();
    for transaction in by_venue(tracks).iter() {
        json::write(&transaction, &mut text);
        text.push(b'\n');
    }
    ensure!(
        !path.is_file() || fs::read(path).is_ok_and(|old| old == text),
        "{count} bonds need a `track`, and {name} holds other lines, which may be your corrections: \
         submit that file if it is from after `activate 5`, or give --out another"
    );
    let mut output = Output::replace(path)?;
    output.write_all([text], |out, text| out.write_all(&text))?;
    output.finish()?;
    say!(
        "Bonds that are not tracked yet: {count}. {name} gives each the first payment that it seems to owe."
    );
    if level < FeatureLevel::FIFTH {
        say!(
            "At level 4 an agent can still declare a coupon, which this file would have paid again. Level 5 prevents that."
        );
    }
    if overdue > 0 {
        say!(
            "For {overdue} of them that is the record date for which it is suspended, and `open-day` will pay it."
        );
    }
    say!(
        "Correct it for any that were paid ahead or are in arrears, as docs/operators/upgrading.md says. Then run:"
    );
    say!("    keelhaul submit {name} --stream track-{} --strict", bonds.at);
    Ok(())
}
