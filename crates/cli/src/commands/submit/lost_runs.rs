//! The runs in a stretch that a recovery took from the tables or the base ledger.
//!
//! The venue has their lines, but not their paths, nor which of them stopped or were mended. So a new file that has any of
//! those lines is refused until the user says which it is. A name says so, unless another key may have used it there.

use std::{collections::HashMap, ops::RangeInclusive};

use anyhow::{Context, anyhow, bail, ensure};
use keelhaul_clearing::{Packed, Seq, Transaction};
use keelhaul_client::Client;
use keelhaul_protocol::file_runs::{Digest, digest, name_of_lost};

use super::input::Line;

/// A longer stretch is not read for each file. Any file may then have its lines.
const STRETCH_TRANSACTIONS_MAX: u64 = 1_000_000;
const PAGE_ENTRIES: u64 = 32_768;

/// Fails if any of the lines after those that its stream has `applied` may be one of the stretch's.
pub async fn ensure_new(
    client: &Client,
    stretch: &RangeInclusive<Seq>,
    namesake: Option<u32>,
    applied: u64,
    lines: impl Iterator<Item = Line>,
) -> anyhow::Result<()> {
    let new_lines = lines.skip(applied as usize);
    compare(client, stretch, new_lines).await.map_err(|reason| refusal(stretch, namesake, applied, reason))
}

pub fn refusal(
    stretch: &RangeInclusive<Seq>,
    namesake: Option<u32>,
    applied: u64,
    reason: anyhow::Error,
) -> anyhow::Error {
    let used =
        namesake.map(|broker| format!(", where its name may have been used with broker {broker}'s key"));
    let rename = match applied {
        0 => "give it a new name".to_owned(),
        _ => format!(
            "put all but the first {applied} of its transactions, which are applied, in a file of their own, and give that a \
             new name"
        ),
    };
    anyhow!(
        "this file may be a version of one whose run a recovery has lost, among transactions {} to {}{} ({reason:#}). To \
         go on with that run, use its key, and give --stream with the name that it printed. If that is unavailable, look \
         for its lines in the log. If this is another file, {rename} with --stream. Once no version of any file \
         of that time will be sent again, give all those runs up with --abandon {}",
        stretch.start(),
        stretch.end(),
        used.unwrap_or_default(),
        name_of_lost(stretch)
    )
}

async fn compare(
    client: &Client,
    stretch: &RangeInclusive<Seq>,
    lines: impl Iterator<Item = Line>,
) -> anyhow::Result<()> {
    let (mut next, last) = stretch.clone().into_inner();
    ensure!(
        last.0.saturating_sub(next.0) < STRETCH_TRANSACTIONS_MAX,
        "those are too many to compare it with"
    );
    let mut applied = HashMap::new();
    while next <= last {
        let page =
            client.log(next, PAGE_ENTRIES.min(last.0 - next.0 + 1)).await.context("cannot read those")?;
        ensure!(page.next > next, "cannot read those: the gateway's log ends before {next}");
        let entries = page.entries.iter().take_while(|entry| entry.seq <= last);
        applied.extend(entries.map(|entry| (digest_of(&entry.transaction), entry.seq)));
        next = page.next;
    }
    for line in lines {
        let (number, transaction) = line?;
        if let Some(seq) = applied.get(&digest_of(&transaction)) {
            bail!("line {number} is the same as transaction {seq}");
        }
    }
    Ok(())
}

fn digest_of(transaction: &Transaction) -> Digest {
    digest(blake3::hash(Packed::<Transaction>::from_iter([transaction]).bytes()))
}

#[tokio::test]
async fn a_file_is_refused_if_the_stretch_is_too_long_or_cannot_be_read() {
    use keelhaul_client::Options;
    let client = Client::new(Options::new(vec!["http://127.0.0.1:1".into()], "key")).unwrap();
    for (last, reason) in
        [(STRETCH_TRANSACTIONS_MAX, "cannot read"), (STRETCH_TRANSACTIONS_MAX + 1, "too many")]
    {
        let stretch = Seq(1)..=Seq(last);
        let said = ensure_new(&client, &stretch, None, 0, std::iter::empty()).await.unwrap_err().to_string();
        assert!(said.contains(reason) && said.ends_with(&name_of_lost(&stretch)), "{said}");
    }
}
