//! The mirrors, as a source of the batches for which the base ledger has only a certificate, or nothing.

use std::{fmt::Display, io, time::Duration};

use anyhow::bail;
use bytes::Bytes;
use keelhaul_clearing::{Packed, Transaction};
use keelhaul_disk::Disk;
use keelhaul_mirror::{BodyFile, Storage, read_body_file};
use keelhaul_protocol::settlement::{BatchNumber, Header};
use keelhaul_sequencing::AnnexKeys;

use crate::{Condition, Report, annexes};

/// How often a mirror that fails is asked for a body that no other has given.
const TRIES: u32 = 5;
const RETRY_PAUSE: Duration = Duration::from_secs(1);

/// Gives the bytes of the file of a header's body, which may be damaged, or none if the mirror lacks it. An error shows neither.
pub type ReadBodyFile = Box<dyn Fn(&Header) -> anyhow::Result<Vec<u8>>>;

/// A mirror's folder, or a mirror that runs. What it gives is believed only by the hash in a header.
pub struct MirrorSource {
    /// What the operator calls it.
    pub name: String,
    /// The batch up to which it claims to have every body, or why that could not be learnt.
    pub held: Result<BatchNumber, String>,
    /// The way to those.
    pub read: ReadBodyFile,
}

impl MirrorSource {
    /// A folder, which is only read.
    pub fn of_folder(name: String, disk: Box<dyn Disk>) -> io::Result<Self> {
        let held = Ok(Storage::survey(disk.share())?.held());
        let read = move |header: &Header| {
            Ok(read_body_file(&mut *disk.share(), header.number, &header.transactions_hash)?)
        };
        Ok(Self { name, held, read: Box::new(read) })
    }

    /// One that is there and cannot be read. It stops only a recovery that lacks something which it may have.
    pub fn unreadable(name: impl Display, error: impl Display) -> Self {
        let error = format!("{error:#}");
        Self { name: name.to_string(), held: Err(error.clone()), read: Box::new(move |_| bail!("{error}")) }
    }

    pub(crate) fn describe(&self, report: &mut Report) {
        match &self.held {
            Err(error) => report.note(&self.name, Condition::Unreadable, error),
            Ok(BatchNumber(0)) => report.note(&self.name, Condition::Unused, "it has no bodies"),
            Ok(BatchNumber(held)) => {
                report.note(&self.name, Condition::Whole, format!("bodies up to batch {held}"))
            }
        }
    }
}

/// Fails if a mirror has more than so many batches. It is given only those that are in the backup, and so may be final.
pub(crate) fn ensure_none_is_ahead(mirrors: &[MirrorSource], kept: usize) -> anyhow::Result<()> {
    let held = mirrors.iter().filter_map(|mirror| Some((mirror.held.as_ref().ok()?.0, &mirror.name)));
    match held.max().filter(|&(batch, _)| batch > kept as u64) {
        Some((batch, name)) => bail!(
            "{name} has the batches up to {batch}, but only those up to {kept} can be had, so this store is an old copy or has \
             lost its newest objects. The others may have been final: use the current store, or give \
             --accept-lost-ledger-entries to lose them"
        ),
        None => Ok(()),
    }
}

/// A batch's annex and transactions, from any mirror that has them. No header covers an annex, so one mirror's may be false.
///
/// It fails if either is lacking, and a mirror that may have it cannot be read.
pub(crate) fn fetch(
    mirrors: &[MirrorSource],
    keys: &AnnexKeys,
    header: &Header,
    mut pause: impl FnMut(Duration),
) -> anyhow::Result<Option<(Bytes, Packed<Transaction>)>> {
    let is_true = |annex: &Bytes| keys.open(annex).is_some_and(|annex| *annex.span().start() == header.first);
    let (mut found, mut unanswered, mut tries) = (None, Vec::from_iter(mirrors), 0);
    loop {
        let mut failure = None;
        for mirror in std::mem::take(&mut unanswered) {
            match (mirror.read)(header).map(|bytes| BodyFile::parse(&bytes)) {
                Ok(Some(file)) => found = file.transactions(header).map(|it| (file.annex, it)).or(found),
                Ok(None) => {}
                Err(error) => {
                    failure = Some((&mirror.name, error));
                    unanswered.push(mirror);
                }
            }
            if found.as_ref().is_some_and(|(annex, _)| is_true(annex)) {
                return Ok(found);
            }
        }
        let was_lost = found.as_ref().is_some_and(|(annex, _)| *annex == annexes::LOST);
        let Some((name, error)) = failure.filter(|_| !was_lost) else { return Ok(found) };
        tries += 1;
        if tries == TRIES {
            bail!(
                "{name} cannot be read, and may have what the other mirrors lack of batch {}: {error:#}. Put that right and \
                 try again; take that mirror away only if you accept the loss",
                header.number.0
            );
        }
        pause(RETRY_PAUSE);
    }
}

#[test]
fn a_body_is_lacking_only_once_every_mirror_has_said_so() {
    let header = Header {
        number: BatchNumber(1),
        first: keelhaul_clearing::Seq(1),
        last: keelhaul_clearing::Seq(1),
        parent: [0; 32],
        previous_root: [0; 32],
        root: [0; 32],
        transactions_hash: [0; 32],
        results_hash: [0; 32],
    };
    let fetch_after = |failures: u32| {
        let calls = std::cell::Cell::new(0);
        let read = move |_: &Header| match calls.replace(calls.get() + 1) < failures {
            true => bail!("busy"),
            false => Ok(Vec::new()),
        };
        let mirror = MirrorSource { name: "mirror-1".into(), held: Ok(BatchNumber(1)), read: Box::new(read) };
        let found = fetch(&[mirror], &AnnexKeys::new(|_| None), &header, drop);
        found.map(|found| found.is_some()).map_err(|error| error.to_string())
    };
    assert_eq!(fetch_after(TRIES - 1), Ok(false));
    assert!(fetch_after(TRIES).unwrap_err().starts_with("mirror-1 cannot be read"));
}
