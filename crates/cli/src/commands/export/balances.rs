//! Writes the cluster's own balances, or what is reserved of them, in bounded memory.

use std::path::Path;

use anyhow::Context;
use indicatif::{ProgressBar, ProgressStyle};
use keelhaul_clearing::{Packed, Reserved, Seq, Table, Write};
use keelhaul_client::Client;
use keelhaul_image::Spool;

use crate::sheet::{Names, Report};

/// Merging takes about three times as much again.
const MEMORY_BYTES: usize = 192 << 20;
/// To tell the bar of every line would take longer than writing it.
const PROGRESS_LINES: u64 = 1 << 16;

/// Gives the transaction after which they stand, which is at least `min_seq`.
pub async fn export(
    client: &Client,
    min_seq: Seq,
    are_reserved: bool,
    path: &Path,
    names: &Names,
    output: &mut Report<'_>,
) -> anyhow::Result<Seq> {
    // The output's disk must have far more room than this needs, and the usual place may be in memory.
    let new_spool = || {
        let file = output.folder().map_or_else(tempfile::tempfile, tempfile::tempfile_in);
        file.map(|file| Spool::new(file, MEMORY_BYTES))
    };
    let failed = || format!("cannot use a temporary file for {}", path.display());
    let (mut spool, progress) = (new_spool().with_context(failed)?, ProgressBar::no_length());
    progress.set_style(style("{human_pos} records of the state read, in {elapsed}"));
    let take = |is_restart, writes: Packed<Write>| {
        progress.inc(writes.len() as u64);
        if is_restart {
            spool = new_spool().with_context(failed)?;
        }
        let writes =
            if are_reserved { writes.iter().filter_map(reserved_as_balance).collect() } else { writes };
        spool.push(&writes).with_context(failed)
    };
    let last = client.read_state(min_seq, take).await?;

    let (count, balances) = spool.balances().with_context(failed)?;
    progress.set_style(style("{wide_bar} {human_pos}/{human_len} balances, {eta} left"));
    progress.set_length(count);
    progress.reset();
    let counted = (0..).zip(balances).map(|(line, balance)| {
        if line % PROGRESS_LINES == 0 {
            progress.set_position(line);
        }
        balance
    });
    output.balances(names, counted)?;
    progress.finish_and_clear();
    Ok(last)
}

fn reserved_as_balance(write: Write) -> Option<Write> {
    let Write::Row(row) = write else { return None };
    let (account, asset, amount) =
        (row.key.table == Table::Reserved).then(|| Reserved::in_row((row.key, &row.value)))?;
    Some(Write::Balance { account, asset, amount })
}

fn style(template: &str) -> ProgressStyle {
    ProgressStyle::with_template(template).expect("the template is valid")
}
