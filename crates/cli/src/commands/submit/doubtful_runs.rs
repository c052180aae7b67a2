//! Runs that may have sent lines of a file, though it has neither their path nor their contents.
//!
//! A stopped file may be mended anywhere and saved elsewhere, so it is known by the lines that its run has applied.

use std::collections::HashMap;

use anyhow::{bail, ensure};
use keelhaul_client::rpc::EarlierRun;
use keelhaul_protocol::file_runs::{Digest, digest_of_first};

use super::{
    applied_files::NEW_NAME,
    earlier_runs::{Run, forgotten, is_forgotten, other_key},
    input::Line,
};

/// Fails unless each of these runs shows that it sent another file.
pub fn rule_out<Lines: Iterator<Item = Line>>(
    run: &Run<'_>,
    doubts: &[EarlierRun],
    read_lines: impl FnOnce() -> anyhow::Result<Lines>,
) -> anyhow::Result<()> {
    for doubt @ EarlierRun { broker, stream, finished, .. } in doubts {
        ensure!(!doubt.sample.is_empty() || *broker == run.whose(stream), other_key(*broker));
        match (is_forgotten(doubt), finished) {
            (true, true) => bail!(
                "this file may continue one that was applied long ago, and the venue no longer has that one's name. To \
                 apply only what is new, give --stream with the name that it had. {NEW_NAME}"
            ),
            (true, false) => bail!(forgotten(doubt)),
            (false, true) => bail!(
                "this file begins like one that was applied. To apply only what is new, give --stream {stream}. {NEW_NAME}"
            ),
            (false, false) => {}
        }
    }
    let mut applied = HashMap::new();
    for doubt in doubts {
        ensure!(!doubt.sample.is_empty(), unfinished(run, doubt, "cannot be compared with this file"));
        applied.extend(doubt.sample.as_chunks().0.iter().map(|&line: &Digest| (line, doubt)));
    }
    if applied.is_empty() {
        return Ok(());
    }
    for line in read_lines()? {
        let (number, transaction) = line?;
        if let Some(doubt) = applied.get(&digest_of_first(Some(&transaction))) {
            bail!(unfinished(run, doubt, &format!("has applied what line {number} of this file says")));
        }
    }
    Ok(())
}

fn unfinished(run: &Run<'_>, EarlierRun { broker, stream, .. }: &EarlierRun, finding: &str) -> String {
    if *broker != run.whose(stream) {
        return other_key(*broker);
    }
    format!(
        "a run that did not finish {finding}. To go on where it stopped, give --stream {stream}. {NEW_NAME}, or give that \
         run up with --abandon {stream}"
    )
}
