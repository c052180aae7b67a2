//! The role: it follows the archives' headers, stores their bodies, and signs for them when asked.

use std::{io, time::Duration};

use keelhaul_disk::{Disk, Worker, record};
use keelhaul_ledger_format::{PublicKey, SigningKey};
use keelhaul_protocol::{
    Fatal, Hash, Io, Message, Node, NodeId, Report, Time, Topology,
    archive::{ArchiveMessage, LookupResult},
    keys::Epoch,
    mirror::{MirrorMessage, Receipt},
    settlement::{BatchNumber, Header},
    timing::{CatchUp, log_limited},
};

use crate::{
    Storage,
    auditors::AuditorKeys,
    fetcher::{Fetcher, HEADERS_MAX},
    openness::Openness,
    pages::read_page,
    scrubber::{Damage, Scrubber},
    storage::{self, parse, read_file},
};

const KEY_FILE: &str = "signing-key";
/// How soon the end of a write is noticed.
pub(crate) const POLL_PERIOD: Duration = Duration::from_millis(5);

/// Keeps every body from the first batch on.
pub struct Mirror {
    key: SigningKey,
    pub(crate) storage: Storage,
    pub(crate) auditors: AuditorKeys,
    pub(crate) openness: Openness,
    fetcher: Fetcher,
    /// It gives the batches that it has synced.
    writer: Worker<io::Result<Vec<BatchNumber>>>,
    /// It gives an answer for a referee.
    reader: Worker<(NodeId, ArchiveMessage)>,
    scrubber: Scrubber,
    /// A header of its own that is not the venue's. It is dropped once nothing is being written.
    cut_from: Option<BatchNumber>,
    /// The newest batch that an archive has shown, and whether that is held.
    newest: BatchNumber,
    catch_up: CatchUp<BatchNumber>,
    damage_count: u64,
}

impl Mirror {
    /// Opens its disk. If that has no key, it makes one of `seed`, which must be random. Only API keys of `epoch` are in force.
    pub fn new(
        id: NodeId,
        topology: &Topology,
        epoch: Epoch,
        seed: Hash,
        mut disk: Box<dyn Disk>,
    ) -> Result<Self, Fatal> {
        let saved = parse::<Hash>(&read_file(&mut *disk, KEY_FILE)?);
        if saved.is_none() {
            record::replace(&mut *disk, KEY_FILE, &seed)?;
        }
        let key = SigningKey::from_seed(&saved.unwrap_or(seed));
        let auditors = AuditorKeys::open(&mut *disk, topology.generation_name, epoch)?;
        let openness = Openness::open(&mut *disk)?;
        let (is_simulated, mut storage) = (disk.is_simulated(), Storage::survey(disk)?);
        storage.cut_from(BatchNumber(storage.end.0 + 1))?;
        let (public, is_new) = (hex::encode(key.public().0), saved.is_none());
        tracing::info!(key = public, is_new, held = storage.held().0, "signing with this key");
        Ok(Self {
            key,
            newest: storage.end,
            storage,
            auditors,
            openness,
            fetcher: Fetcher::new(id, topology),
            writer: Worker::new("body-writer", is_simulated),
            reader: Worker::new("body-reader", is_simulated),
            scrubber: Scrubber::new(topology, is_simulated),
            cut_from: None,
            catch_up: CatchUp::default(),
            damage_count: 0,
        })
    }

    /// The key that its signatures are checked by.
    pub fn public_key(&self) -> PublicKey {
        self.key.public()
    }

    /// Learns that a body's file cannot be read. If that is one of its chain, it signs for nothing from there on until it
    /// has fetched it again.
    pub(crate) fn lose_body(&mut self, batch: BatchNumber, transactions_hash: &Hash) -> io::Result<()> {
        let is_own =
            self.storage.header(batch)?.is_some_and(|own| own.transactions_hash == *transactions_hash);
        if is_own && self.storage.lost.insert(batch) {
            log_limited!(error, batch = batch.0, "a body is missing or damaged: fetching it again");
            self.damage_count += 1;
        }
        Ok(())
    }

    fn drop_headers_from(&mut self, batch: BatchNumber) {
        self.cut_from = Some(self.cut_from.map_or(batch, |earlier| earlier.min(batch)));
    }

    /// Compares its header of a batch with the venue's, and gives its own up if they differ.
    fn has_header(&mut self, batch: BatchNumber, hash: Hash) -> io::Result<bool> {
        let own = self.storage.header(batch)?.map(|own| own.hash());
        match own {
            Some(own) if own != hash => self.drop_headers_from(batch),
            None if (1..=self.storage.end.0).contains(&batch.0) => self.lose_header(batch),
            _ => {}
        }
        Ok(own == Some(hash))
    }

    /// The headers after a damaged one stay, since the archives may no longer have their bodies.
    fn lose_header(&mut self, batch: BatchNumber) {
        if self.storage.lost.insert(batch) {
            log_limited!(error, batch = batch.0, "a header is damaged: fetching it again");
            self.damage_count += 1;
        }
    }

    /// Puts the venue's header in the place of a damaged one, once those on both sides fit it.
    fn mend_header(&mut self, header: &Header) -> io::Result<()> {
        let next = self.storage.header(BatchNumber(header.number.0 + 1))?;
        match next.filter(|next| next.parent != header.hash()) {
            Some(next) => self.drop_headers_from(next.number),
            None if self.storage.header(header.number)?.is_none() => self.storage.mend_header(header)?,
            // It is the body that is lost.
            None => {}
        }
        Ok(())
    }

    fn receipt(&mut self, header: Option<&Header>) -> io::Result<Receipt> {
        let (held, mut signature) = (self.storage.held(), None);
        if let Some(header) = header
            && self.has_header(header.number, header.hash())?
            && header.number <= held
        {
            signature = Some(self.key.vouch_for(header));
        }
        Ok(Receipt { key: self.public_key().0, held, signature, keys_version: self.auditors.version() })
    }

    fn is_idle(&self) -> bool {
        self.fetcher.is_idle() && !self.writer.is_busy()
    }

    /// The answer may have waited in a socket, so it counts as of when it was asked for.
    fn hear_newest(&mut self, id: u64, newest: BatchNumber) {
        self.newest = newest;
        if let Some(asked_at) = self.fetcher.asked_at(id) {
            self.catch_up.hear(newest, asked_at);
        }
    }

    /// Has the bodies fetched of those that continue its chain, and says whether they showed anything new.
    fn take_headers(&mut self, id: u64, headers: &[Header]) -> io::Result<bool> {
        let end = self.storage.held();
        let Some(first) = headers.first().filter(|first| first.number.0 == end.0 + 1 && self.is_idle())
        else {
            return Ok(false);
        };
        // A full page shows that there may be more.
        let is_full = headers.len() == HEADERS_MAX as usize;
        self.hear_newest(id, BatchNumber(end.0 + headers.len() as u64 + u64::from(is_full)));
        if end.0 == 0 && first.parent == [0; 32] || self.has_header(end, first.parent)? {
            if end < self.storage.end {
                return self.mend_header(first).map(|()| true);
            }
            let follows = |pair: &&[Header]| {
                (pair[1].parent, pair[1].number.0) == (pair[0].hash(), pair[0].number.0 + 1)
            };
            self.fetcher.headers.extend(&headers[..=headers.windows(2).take_while(follows).count()]);
        }
        Ok(true)
    }

    fn take_answer(&mut self, id: u64, result: LookupResult, now: Time) -> io::Result<()> {
        let is_news = match result {
            LookupResult::Headers(headers) if headers.is_empty() => {
                self.hear_newest(id, self.storage.end);
                false
            }
            LookupResult::Headers(headers) => self.take_headers(id, &headers)?,
            LookupResult::Annexes(annexes) => self.fetcher.take_annexes(annexes),
            LookupResult::Transactions(first, page) => self.fetcher.take_transactions(first, &page, now),
            LookupResult::Pruned(kept_from) => {
                log_limited!(error, %kept_from, "an archive has lost transactions that this mirror lacks");
                false
            }
            _ => false,
        };
        self.fetcher.archives.on_response_or_rotate(id, is_news);
        Ok(())
    }

    /// Gives an idle writer its next job, or else the fetcher a body that was lost.
    fn start_work(&mut self) -> io::Result<()> {
        if let Some(batch) = self.cut_from.take() {
            log_limited!(warn, batch = batch.0, "the venue has replaced a header: fetching it again");
            self.fetcher.abandon();
            self.storage.cut_from(batch)?;
        }
        if !self.fetcher.fetched.is_empty() {
            let (batches, mut disk) = (std::mem::take(&mut self.fetcher.fetched), self.storage.disk.share());
            self.writer.start(move || {
                storage::write(&mut *disk, &batches)?;
                Ok(batches.iter().map(|batch| batch.header.number).collect())
            });
        } else if let Some(&batch) = self.storage.lost.first().filter(|_| self.fetcher.is_idle()) {
            // If its header is lost, the fetcher stays idle, and so asks for that.
            self.fetcher.headers.extend(self.storage.header(batch)?);
        }
        Ok(())
    }
}

impl Node for Mirror {
    fn receive(&mut self, from: NodeId, message: Message, io: &mut dyn Io) -> Result<(), Fatal> {
        match message {
            Message::Archive(ArchiveMessage::LookupResult { id, result }) => {
                self.take_answer(id, result, io.now())?
            }
            Message::Mirror(MirrorMessage::Ask(header)) => {
                let receipt = self.receipt(header.as_deref())?;
                io.send(from, MirrorMessage::Receipt(receipt.into()).into());
            }
            Message::Mirror(MirrorMessage::GetTransactions { id, header, first })
                if !self.reader.is_busy() =>
            {
                let mut disk = self.storage.disk.share();
                self.reader.start(move || {
                    (from, ArchiveMessage::LookupResult { id, result: read_page(&mut *disk, &header, first) })
                });
            }
            Message::Mirror(MirrorMessage::Auditors(list)) => self.auditors.update(list),
            Message::Mirror(MirrorMessage::Choice(choice)) => self.openness.hear(choice),
            _ => {}
        }
        Ok(())
    }

    fn advance(&mut self, io: &mut dyn Io) -> Result<Time, Fatal> {
        for batch in self.writer.poll().transpose()?.unwrap_or_default() {
            self.storage.note_written(batch);
        }
        if let Some((referee, answer)) = self.reader.poll() {
            io.send(referee, answer.into());
        }
        self.auditors.save(&*self.storage.disk)?;
        self.openness.save(&*self.storage.disk)?;
        match self.scrubber.advance(&mut self.storage, io)? {
            Some(Damage::Header(batch)) => self.lose_header(batch),
            Some(Damage::Body(header)) => self.lose_body(header.number, &header.transactions_hash)?,
            None => {}
        }
        if !self.writer.is_busy() {
            self.start_work()?;
        }
        let (now, held) = (io.now(), self.storage.held());
        self.catch_up.review(now, |&goal| held >= goal.min(self.newest));
        let wake = self.fetcher.advance(self.is_idle().then_some(held), io).min(self.scrubber.due());
        Ok(if self.writer.is_busy() || self.reader.is_busy() { wake.min(now + POLL_PERIOD) } else { wake })
    }

    fn check_invariants(&self) {
        let Storage { end, lost, .. } = &self.storage;
        assert!(lost.last().into_iter().chain(&self.cut_from).all(|batch| (1..=end.0).contains(&batch.0)));
    }

    /// It talks only to the archives, which never change.
    fn reconfigure(&mut self, _: &Topology) {}

    fn report(&self) -> Report {
        let is_current = self.catch_up.is_current();
        Report::healthy()
            .not_ready_if(!self.storage.lost.is_empty(), "it has lost bodies, and is fetching them again")
            .not_ready_if(!is_current && self.catch_up.is_behind(), "it is fetching the bodies that it lacks")
            .not_ready_if(!is_current, "no archive answers it")
            .gauge(
                "mirrored_batch",
                "The batch up to which every body is synced to this disk.",
                self.storage.held().0,
            )
            .counter("damaged_files_total", "Files found damaged.", self.damage_count)
            .counter(
                "body_mismatches_total",
                "Bodies that differed from their header.",
                self.fetcher.mismatch_count,
            )
    }
}

#[cfg(test)]
mod tests {
    use keelhaul_disk::SimulatedDisk;
    use keelhaul_protocol::Role;

    use super::*;

    /// The time, and the id of the last request.
    struct Clock(Time, u64);

    impl Io for Clock {
        fn now(&self) -> Time {
            self.0
        }

        fn send(&mut self, _: NodeId, _: Message) {}

        fn random(&mut self) -> u64 {
            self.1 += 1;
            self.1
        }
    }

    #[test]
    fn a_mirror_that_asks_seldom_is_healthy_but_not_on_an_answer_that_waited() -> Result<(), Fatal> {
        let [id, archive] = [Role::Mirror, Role::Archive].map(|role| NodeId { role, index: 0 });
        let topology = Topology { nodes: [id, archive].into_iter().collect(), ..Topology::default() };
        let mut mirror =
            Mirror::new(id, &topology, Epoch::default(), [0; 32], Box::new(SimulatedDisk::new()))?;
        let mut io = Clock(Time::ZERO, 0);
        let mut is_healthy_after = |rest_ms, wait_ms| {
            io.0 += Duration::from_millis(rest_ms);
            mirror.advance(&mut io)?;
            io.0 += Duration::from_millis(wait_ms);
            let answer = ArchiveMessage::LookupResult { id: io.1, result: LookupResult::Headers(Vec::new()) };
            mirror.receive(archive, answer.into(), &mut io)?;
            mirror.advance(&mut io).map(|_| mirror.report().is_ready())
        };
        // It asks nothing while it writes.
        for _ in 0..10 {
            assert!(is_healthy_after(1_500, 1)?);
        }
        assert!(!is_healthy_after(1_500, 6_000)?);
        assert!(is_healthy_after(0, 1)?);
        Ok(())
    }
}
