//! Whether a file repeats lines of an earlier one, by a comparison with every line that those have applied.
//!
//! Unrelated files share lone lines, by chance or as standing payments. Anything more needs a name, and so does a file that
//! cannot be compared.

use std::{
    collections::{BTreeSet, HashMap, HashSet},
    pin::pin,
    time::Duration,
};

use anyhow::{anyhow, bail, ensure};
use keelhaul_clearing::{Operation, Status};
use keelhaul_client::Entry;
use keelhaul_protocol::file_runs::{Digest, digest_of_line};

use super::{
    applied_files::NEW_NAME,
    earlier_files::{EarlierFile, EarlierFiles},
    earlier_runs::{Run, other_key},
    input::Snapshot,
};

/// Lone lines are no coincidence if they make up one in so many of either file.
const SHARED_ONE_IN: u64 = 3;
const SILENCE_MAX: Duration = Duration::from_secs(10);

pub struct Comparison {
    lines: Vec<Digest>,
    earlier: EarlierFiles,
    /// Its payments that were each the whole of an earlier file.
    whole_files: HashSet<Digest>,
    /// An applied file whose first or last line is this one's first or last.
    pub with_common_end: Option<String>,
    pub timeout: Duration,
}

/// The lines of an earlier file that the new one has too, by their numbers, each with whether it made a payment. Another
/// key's stream of the same name can bring a number twice.
type Shared = BTreeSet<(u64, Digest, bool)>;

impl Comparison {
    pub fn new(
        run: &Run<'_>,
        snapshot: &Snapshot<'_>,
        earlier: EarlierFiles,
        timeout: Duration,
    ) -> anyhow::Result<Self> {
        let lines = snapshot.lines(run.broker)?.map(|line| Ok(digest_of_line(Some(&line?.1))));
        Ok(Self {
            lines: lines.collect::<anyhow::Result<_>>()?,
            earlier,
            whole_files: HashSet::new(),
            with_common_end: None,
            timeout,
        })
    }

    /// A later call reads only the files that have been sent, or have grown, since the last.
    pub async fn ensure_new(&mut self, run: &Run<'_>) -> anyhow::Result<()> {
        let (mut copies, mut shared) = (HashMap::<Digest, u64>::new(), HashMap::<EarlierFile, Shared>::new());
        self.lines.iter().for_each(|&line| *copies.entry(line).or_default() += 1);
        let visit = |file: &EarlierFile, number, entry: &Entry| {
            let line = digest_of_line(Some(&entry.transaction));
            if copies.contains_key(&line) {
                shared.entry(file.clone()).or_default().insert((number, line, has_paid(entry)));
            }
        };
        let own_name = format!("{NEW_NAME}, such as {}", run.stream());
        let lengths = remark_if_long(self.earlier.read(run, visit)).await.map_err(|cause| {
            anyhow!("cannot compare this file with the earlier ones ({cause:#}). {own_name}")
        })?;

        let single = shared.iter().filter(|(file, _)| lengths[file] == 1).flat_map(|(_, shared)| shared);
        self.whole_files.extend(single.filter(|it| it.2).map(|it| it.1));
        // A large file's request may have only a few lines of this broker's, of which one is equal by chance.
        shared.retain(|file, shared| file.request_at.is_none() || shared.len() > 1);
        let ends = [self.lines.first(), self.lines.last()];
        for (file, shared) in shared.iter().filter(|(file, _)| !file.stream.is_empty()) {
            if shared
                .iter()
                .any(|(number, line, _)| [1, lengths[file]].contains(number) && ends.contains(&Some(line)))
            {
                self.with_common_end = Some(file.stream.clone());
            }
        }
        let repeated = shared.iter().filter(|(file, shared)| self.repeats(shared, lengths[file], &copies));
        let begins_with = |file, shared: &Shared| {
            shared.len() as u64 == lengths[file]
                && self.lines.starts_with(&Vec::from_iter(shared.iter().map(|it| it.1)))
        };
        let nearest = repeated.max_by_key(|&(file, shared)| (begins_with(file, shared), shared.len()));
        let Some((file, shared)) = nearest else {
            ensure!(
                !self.merges_whole_files(),
                "this file repeats {} files of one line that were applied. If it is made of those, put only the lines that \
                 are not yet applied in a file. {own_name}",
                self.whole_files.len()
            );
            return Ok(());
        };
        let (EarlierFile { broker, stream, .. }, length) = (file, lengths[file]);
        ensure!(*broker == run.whose(stream), other_key(*broker));
        ensure!(
            !stream.is_empty() && begins_with(file, shared),
            "this file repeats {} of the lines of one that was applied. If it is an edit of that file, put only the lines \
             that are not yet applied in a file, and give that a name{}. {own_name}",
            shared.len(),
            if stream.is_empty() {
                String::new()
            } else {
                format!(", or add them to that file and give --stream {stream}")
            }
        );
        ensure!(
            length < run.survey.count,
            "this file was applied under a name. For its results, give --stream {stream}. {NEW_NAME}"
        );
        bail!(
            "this file begins with all {length} transactions of one that was applied. To apply only those after them, give \
             --stream {stream}. {NEW_NAME}"
        )
    }

    /// Files of one line count together, as one file in any order.
    fn merges_whole_files(&self) -> bool {
        let count = self.whole_files.len() as u64;
        let are_two =
            |pair: &[Digest]| pair[0] != pair[1] && pair.iter().all(|it| self.whole_files.contains(it));
        count > 1 && (count * SHARED_ONE_IN >= self.lines.len() as u64 || self.lines.windows(2).any(are_two))
    }

    fn repeats(&self, shared: &Shared, length: u64, copies: &HashMap<Digest, u64>) -> bool {
        if length == 1 {
            // Anywhere else it is a lone line.
            return shared.iter().any(|it| self.lines.first() == Some(&it.1));
        }
        let mut times = HashMap::<Digest, u64>::new();
        shared.iter().for_each(|&(_, line, _)| *times.entry(line).or_default() += 1);
        let count: u64 = times.iter().map(|(line, &times)| times.min(copies[line])).sum();
        let in_a_row = |&(number, line, has_paid): &(u64, Digest, bool)| {
            let [from, to] = [1, 2].map(|step| (number + step, Digest::default(), false));
            shared.range(from..to).filter(move |next| has_paid && next.2).map(move |next| [line, next.1])
        };
        let pairs: HashSet<_> = shared.iter().flat_map(in_a_row).collect();
        count * SHARED_ONE_IN >= length.min(self.lines.len() as u64)
            || !pairs.is_empty() && self.lines.windows(2).any(|pair| pairs.contains(pair))
    }
}

/// Each read has its timeout. The whole has none, as earlier files only add up, and would at last outgrow any.
async fn remark_if_long<T>(reading: impl Future<Output = T>) -> T {
    let mut reading = pin!(reading);
    if let Ok(read) = tokio::time::timeout(SILENCE_MAX, &mut reading).await {
        return read;
    }
    remark!("Still comparing this file with the earlier ones. A file with a --stream name need not wait.");
    reading.await
}

/// Whether it moved or promised something, as it would a second time.
fn has_paid(entry: &Entry) -> bool {
    use Operation::*;
    let pays = match entry.transaction.operation {
        Move(_)
        | Atomic(_)
        | Issue { .. }
        | Retire { .. }
        | Reserve { .. }
        | Release { .. }
        | Capture { .. }
        | Instruct { .. }
        | Order { .. }
        | Declare { .. }
        | Coupon { .. } => true,
        SetAuthority { .. }
        | OpenAccounts { .. }
        | ListAsset { .. }
        | Track { .. }
        | CloseDay { .. }
        | SetDecimals { .. }
        | SetTolerance { .. }
        | SetPrice { .. }
        | SetDate { .. }
        | SetFrozen { .. }
        | InstallRule { .. }
        | SetRule { .. }
        | SetDateLimit { .. }
        | SetFeatureLevel { .. }
        | SetAccount { .. }
        | SetAsset { .. }
        | SetOpenLimit { .. }
        | SetHold { .. }
        | Cancel { .. }
        | Settle { .. }
        | Announce { .. }
        | PayHolders { .. }
        | WithdrawOrder { .. }
        | CutOff { .. }
        | Strike { .. }
        | FillOrders { .. } => false,
    };
    pays && entry.outcome.status == Status::Ok
}
