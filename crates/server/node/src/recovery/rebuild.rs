//! From all that survives to one archive and one log, checked against the base ledger.
//!
//! The archive stands at the newest checkpoint that can be had whole. The log holds every entry after that which any
//! source has, and the resolvers execute those again when the venue starts.

use std::{collections::BTreeSet, fmt::Write};

use anyhow::{Context, bail, ensure};
use keelhaul_archive::{Salvage, SalvagedCheckpoint};
use keelhaul_audit::LedgerSource;
use keelhaul_clearing::Seq;
use keelhaul_disk::{Disk, OverlayDisk};
use keelhaul_protocol::{
    archive::Position,
    chain::{ChainHash, Link},
    log::{Command, LogEntry, LogIndex, Reference, Request, StreamId},
    settlement::BatchNumber,
};
use keelhaul_replicated_log::StoppedLog;
use keelhaul_sequencer::payload;
use keelhaul_sequencing::{Admitted, Authorizer, Registry, Submitter};

use super::ledger;

/// The new log is written in files of about this size.
const APPEND_BYTES: usize = 4 << 20;

/// A disk, and its name for the operator.
pub type NamedDisk = (String, Box<dyn Disk>);

/// What a recovery starts from.
pub struct Survivors {
    /// The archives' folders. The one that was downloaded from the store comes first.
    pub archives: Vec<NamedDisk>,
    pub sequencers: Vec<NamedDisk>,
    /// The last entry that the backup still has, which a new history must not be mixed with.
    pub backup_end: Position,
    /// The last transaction in the Parquet tables, whose rows are never taken back.
    pub last_in_tables: Seq,
    /// Checks the entries that only the sequencers have, as a resolver would have.
    pub authorizer: Authorizer,
}

/// What it kept.
pub struct Rebuilt {
    /// The registry at the end of the new log.
    pub registry: Registry,
    /// Every stream that the history which was kept names.
    pub streams: BTreeSet<StreamId>,
    /// Where each part came from, and what was left out, a sentence to a line.
    pub account: String,
}

/// The log from some entry on, as far as it is known.
struct Log {
    after: LogIndex,
    commands: Vec<(Link, Command)>,
    /// Each source that added to it, and the last entry that it added.
    sources: Vec<(String, LogIndex)>,
}

impl Log {
    fn end(&self) -> LogIndex {
        LogIndex(self.after.0 + self.commands.len() as u64)
    }

    fn since(&self, after: LogIndex) -> &[(Link, Command)] {
        &self.commands[(after.0 - self.after.0) as usize..]
    }

    fn push(&mut self, source: &str, link: Link, command: Command) {
        self.commands.push((link, command));
        self.sources.pop_if(|(last, _)| last == source);
        self.sources.push((source.to_owned(), self.end()));
    }

    /// Adds what a sequencer has beyond the end, up to `limit`. Says why not, if its log does not fit this one.
    fn extend(
        &mut self,
        name: &str,
        log: &mut StoppedLog,
        limit: LogIndex,
    ) -> anyhow::Result<Option<&'static str>> {
        if log.pruned() > self.end() {
            return Ok(Some("its log begins after the end of everything else"));
        }
        let mut index = log.pruned().max(self.after);
        while index < limit {
            let payloads = log.read(index.next())?;
            // A damaged entry ends the log, unless another source has that entry.
            if payloads.is_empty() && index >= self.end() {
                break;
            }
            index.0 += u64::from(payloads.is_empty());
            for payload in payloads.iter().take((limit.0 - index.0) as usize) {
                let LogEntry { link, command } = payload::decode(payload)?;
                let end = self.commands.last().map(|(link, _)| link.hash).unwrap_or_default();
                match self.since(index).first() {
                    None if link.is_none_or(|link| link.previous == end) => {
                        self.push(name, link.unwrap_or(Link::unchanged(end)), command)
                    }
                    Some((known, _)) if known.hash == link.map_or(known.previous, |link| link.hash) => {}
                    _ => return Ok(Some("its log differs from the one that was executed")),
                }
                index = index.next();
            }
        }
        Ok(None)
    }
}

/// Writes an archive's files and a sequencer's to two empty disks.
pub fn rebuild(
    survivors: Survivors,
    ledger: &mut dyn LedgerSource,
    archive: Box<dyn Disk>,
    sequencer: Box<dyn Disk>,
) -> anyhow::Result<Rebuilt> {
    let (mut salvage, mut account) = (Salvage::default(), String::new());
    for (name, disk) in survivors.archives {
        if !salvage.add(&name, disk).with_context(|| format!("cannot read {name}"))? {
            writeln!(account, "Left out {name}: its headers are of another history.")?;
        }
    }
    let checkpoint = salvage.write_archive(archive, ledger::history_needed_after(ledger)?)?;
    let start = checkpoint.registry.position();
    match &checkpoint.source {
        Some(source) => writeln!(account, "The state after transaction {} came from {source}.", start.seq)?,
        None => {
            writeln!(account, "No checkpoint could be had, so the log is executed again from its start.")?
        }
    }
    let mut streams = BTreeSet::new();
    let mut log = read_archives(&mut salvage, &checkpoint, &mut streams)?;
    let archived_count = log.since(start.index).len();
    read_sequencers(survivors.sequencers, &mut log, &mut account)?;
    for (source, last) in log.sources.iter().filter(|(_, last)| *last > start.index) {
        writeln!(account, "The log up to entry {} came from {source}.", last.0)?;
    }
    let mut commands = log.commands.split_off((start.index.0 - log.after.0) as usize);
    authorize(&mut commands, archived_count, checkpoint.registry.clone(), &survivors.authorizer)?;
    commands.iter().for_each(|(_, command)| note_streams(command, &mut streams));

    let registry = check_against_ledger(checkpoint.registry, &commands, &mut salvage, ledger, &mut account)?;
    ensure!(
        registry.position().index >= survivors.backup_end.index
            && registry.position().seq >= survivors.last_in_tables,
        "the store has transactions up to {}, but only those up to {} can be had without a gap",
        survivors.backup_end.seq.max(survivors.last_in_tables),
        registry.position().seq
    );
    write_log(sequencer, start.index, start.hash, commands)?;
    Ok(Rebuilt { registry, streams, account })
}

/// Makes the entries that came from sequencers what their blocks would hold, as the first `archived_count` are already.
fn authorize(
    commands: &mut [(Link, Command)],
    archived_count: usize,
    mut registry: Registry,
    authorizer: &Authorizer,
) -> anyhow::Result<()> {
    for (place, (link, command)) in commands.iter_mut().enumerate() {
        match command {
            Command::Bundle(bundle) if place >= archived_count => {
                let submitters: Vec<_> = bundle.requests.iter().map(Submitter::of).collect();
                authorizer.authorize(bundle, &submitters, &registry);
            }
            Command::Recovered(bundle) => *command = Command::Bundle(bundle.clone()),
            _ => {}
        }
        registry.admit(registry.position().index.next(), *link, command)?;
    }
    Ok(())
}

fn note_streams(command: &Command, streams: &mut BTreeSet<StreamId>) {
    let Command::Bundle(bundle) = command else { return };
    for request in &bundle.requests {
        if let Request::Submit { reference: Some(Reference::Stream(stream, _)), .. } = request
            && !streams.contains(stream)
        {
            streams.insert(stream.clone());
        }
    }
}

/// The log begins a segment before the checkpoint, so that there is something to compare the sequencers' logs with.
fn read_archives(
    salvage: &mut Salvage,
    checkpoint: &SalvagedCheckpoint,
    streams: &mut BTreeSet<StreamId>,
) -> anyhow::Result<Log> {
    let mut log = Log { after: checkpoint.last_segment, commands: Vec::new(), sources: Vec::new() };
    salvage.read_log(checkpoint.floor.index, |source, index, link, command| {
        note_streams(&command, streams);
        if index > log.after {
            log.push(source, link, command);
        }
    })?;
    assert!(
        log.end() >= checkpoint.registry.position().index,
        "the history before the checkpoint was copied whole"
    );
    Ok(log)
}

/// The most up-to-date log holds every committed entry that any of them does. Its last entries may not have been
/// committed, but no broker was told that those failed, so they may count.
fn read_sequencers(disks: Vec<NamedDisk>, log: &mut Log, account: &mut String) -> anyhow::Result<()> {
    let mut sequencers = Vec::new();
    for (name, disk) in disks {
        let stopped = StoppedLog::open(Box::new(OverlayDisk::new(disk)))
            .with_context(|| format!("cannot read {name}"))?;
        sequencers.push((name, stopped));
    }
    sequencers.sort_by_key(|(_, stopped)| std::cmp::Reverse(stopped.last()));
    // What an older log has beyond that end was overruled. It may only stand in for damaged entries.
    let mut limit = None;
    for (name, stopped) in &mut sequencers {
        let (_, last) = stopped.last();
        match log.extend(name, stopped, last.min(limit.unwrap_or(last)))? {
            Some(reason) => writeln!(account, "Left out {name}: {reason}.")?,
            None => limit = limit.or(Some(last)),
        }
    }
    Ok(())
}

/// Equal transactions on an equal state give equal roots, so no execution is needed to know that the venue will make
/// the very headers that the ledger has. Returns the registry at the end of the log.
fn check_against_ledger(
    mut registry: Registry,
    commands: &[(Link, Command)],
    salvage: &mut Salvage,
    ledger: &mut dyn LedgerSource,
    account: &mut String,
) -> anyhow::Result<Registry> {
    let start = registry.position();
    let headers = ledger::newest_headers(ledger, start.batch)?;
    let differs = |batch: BatchNumber| {
        format!("batch {} on the base ledger is not the one that survives here", batch.0)
    };
    if let Some((&batch, header)) = headers.range(..=start.batch).next_back() {
        ensure!(salvage.header(batch)? == Some(*header), differs(batch));
    }
    let mut transactions = blake3::Hasher::new();
    for (link, command) in commands {
        let admitted = registry.admit(registry.position().index.next(), *link, command)?;
        admitted.sequenced(command).for_each(|(_, packed)| _ = transactions.update(packed.bytes()));
        if let Admitted::Sealed(batch) = admitted {
            let hash = std::mem::take(&mut transactions).finalize();
            let is_same = headers
                .get(&batch)
                .is_none_or(|it| it.last == registry.position().seq && hash == it.transactions_hash);
            ensure!(is_same, differs(batch));
        }
    }
    let end = registry.position();
    match headers.last_key_value() {
        None => writeln!(account, "The base ledger has no header yet.")?,
        Some((&batch, newest)) if batch > end.batch => bail!(
            "the base ledger has the headers of transactions up to {}, but only those up to {} survive",
            newest.last,
            end.seq
        ),
        Some((_, newest)) => writeln!(
            account,
            "It extends every header on the base ledger, up to transaction {}.",
            newest.last
        )?,
    }
    Ok(registry)
}

fn write_log(
    disk: Box<dyn Disk>,
    start: LogIndex,
    hash: ChainHash,
    commands: Vec<(Link, Command)>,
) -> anyhow::Result<()> {
    // A leader goes on from the last link in its log, so the checkpoint's own entry is there for its hash.
    let first = (start > LogIndex(0)).then_some((Link::unchanged(hash), Command::Seal));
    let mut log = StoppedLog::create(disk, LogIndex(start.0.saturating_sub(1)))?;
    let (mut payloads, mut size_bytes) = (Vec::new(), 0);
    for (link, command) in first.into_iter().chain(commands) {
        let payload = match command {
            Command::Bundle(bundle) => payload::encode(link, &Command::Recovered(bundle)),
            other => payload::encode(link, &other),
        };
        size_bytes += payload.len();
        payloads.push(payload);
        if size_bytes >= APPEND_BYTES {
            log.append(std::mem::take(&mut payloads))?;
            size_bytes = 0;
        }
    }
    Ok(log.append(payloads)?)
}
