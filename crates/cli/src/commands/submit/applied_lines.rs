//! The results of lines that a stream has applied, read from the log.
//!
//! To send those lines again gives the same, but takes room in the log, which counts against the broker's share.

use std::time::Duration;

use keelhaul_clearing::{Outcome, Seq, files::Line};
use keelhaul_client::Client;

use super::request_size;
use crate::commands::export::PageSize;

/// The lines can still be sent again while the log cannot be read.
const READ_TIMEOUT: Duration = Duration::from_secs(4);

/// The results of as many of these lines as lie together in the log, where the first has this number in the stream.
/// Without an answer they must be sent again, which also reports any conflict.
pub async fn results(
    client: &Client,
    stream: &str,
    number: u64,
    lines: &[Line],
    page_size: &mut PageSize,
) -> Option<Vec<(Seq, Outcome)>> {
    if lines.len() < request_size::FIRST {
        return None;
    }
    let seq_of = async |place: usize| {
        let repeat = client.serial_stream(stream, number + place as u64);
        let Line { transaction, note, .. } = lines[place].clone();
        Some(repeat.submit_noted([(transaction, note)].into_iter().collect()).await.ok()?.first()?.0)
    };
    let first = seq_of(0).await?;
    let read = |limit| tokio::time::timeout(READ_TIMEOUT, client.log(first, limit));
    let page = page_size.read(lines.len() as u64, read).await.ok()?.ok()?;
    let results =
        Vec::from_iter(page.entries.iter().zip(lines).zip(first.0..).map_while(|((entry, line), seq)| {
            (entry.seq.0 == seq && entry.transaction == line.transaction && entry.note == line.note)
                .then_some((entry.seq, entry.outcome))
        }));
    // If both ends are the stream's, there is no room between them for anything else.
    let &(last, _) = results.last().filter(|_| results.len() >= request_size::FIRST)?;
    (seq_of(results.len() - 1).await? == last).then_some(results)
}
