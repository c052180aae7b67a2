//! What only a recovery does to a registry: take in a batch whose entries it does not all have, and begin another log.

use std::ops::RangeInclusive;

use keelhaul_clearing::{BrokerId, Notes, Packed, Seq, Transaction};
use keelhaul_protocol::{
    Timestamp,
    archive::Position,
    log::{Command, Reference, Request},
};

use crate::{
    Annex, Registry,
    annex::{Change, RecentStreams},
};

/// Takes the rest of the open batch into a registry, on the word of whoever executed it.
///
/// With the batch's annex, the registry becomes just what the log made it, but for the ids that are missing.
pub struct Bridge<'a> {
    registry: &'a mut Registry,
    annex: Option<&'a Annex>,
    knows_streams: bool,
}

impl<'a> Bridge<'a> {
    /// The batch may now end sooner than its `annex` says.
    pub fn new(registry: &'a mut Registry, annex: Option<&'a Annex>) -> Self {
        let Some(known) = annex else { return Self { registry, annex, knows_streams: false } };
        assert_eq!(known.after, registry.sealed, "the annex is the open batch's");
        // Only the annex shows that a recovery has turned the switch on here, or has begun the ranks afresh.
        registry.switch_formats();
        if known.recent_digest == 0 && registry.position.seq == registry.sealed {
            registry.forget_recent_streams();
        }
        let knows_streams = !known.has_streams() || known.recent_digest == registry.draft.annex.recent_digest;
        Self { registry, annex, knows_streams }
    }

    /// Whether it can tell which stream any transaction was on.
    pub fn knows_streams(&self) -> bool {
        self.knows_streams
    }

    /// Takes in an entry, and gives its transactions any streams that they lack. `sequenced` says for each request whether
    /// it got sequence numbers.
    pub fn take(&mut self, time: Timestamp, command: &mut Command, sequenced: &mut Vec<bool>) {
        let (has_annex, time_before) = (self.annex.is_some(), self.registry.time);
        self.registry.time = time_before.max(time);
        // The log's time rises only to a stamp, even if the entry that had that is missing.
        if !has_annex && time > time_before {
            self.registry.age_keys(time);
        }
        let bundle = match command {
            Command::Bundle(bundle) if sequenced.len() == bundle.requests.len() => bundle,
            Command::Halt(batch) if !has_annex => return self.registry.halt(*batch),
            Command::SwitchFormats => return self.registry.switch_formats(),
            Command::SwitchBlocks => return self.registry.switch_blocks(),
            Command::AnnexKey(version) => return self.registry.raise_annex_key(*version),
            _ => return,
        };
        let now = self.registry.take_stamp(bundle.time, bundle.skew);
        // The tables have no stamps but the log's time, which stands still after a jump that was taken back.
        if !has_annex && bundle.time != time_before {
            self.registry.age_keys(bundle.time);
        }
        let mut taken = Vec::new();
        for (request, is_sequenced) in
            std::mem::take(&mut bundle.requests).into_iter().zip(sequenced.drain(..))
        {
            match &request {
                Request::Submit { reference: None, transactions, notes, .. } if is_sequenced => {
                    self.restore_streams(transactions, notes.clone(), |request| taken.push((request, true)));
                    continue;
                }
                Request::Submit { reference, transactions, .. } if is_sequenced => {
                    self.submit(reference.as_ref(), transactions);
                }
                // Its sender may have been told that it has expired.
                Request::Submit { reference: Some(reference), .. } => {
                    _ = reference.id().map(|id| self.registry.judge_id(reference.broker(), id, now));
                }
                Request::SetKey(change) if !has_annex => _ = self.registry.set_key(change),
                Request::FileRun(change) if !has_annex => self.registry.change_old_run(change),
                _ => {}
            }
            taken.push((request, is_sequenced));
        }
        (bundle.requests, *sequenced) = taken.into_iter().unzip();
    }

    fn restore_streams(
        &mut self,
        transactions: &Packed<Transaction>,
        mut notes: Notes,
        mut keep: impl FnMut(Request),
    ) {
        let mut rest = transactions.iter().peekable();
        while let Some(by) = rest.peek().map(|next| next.by) {
            let done = self.registry.position.seq.0 - self.registry.sealed.0;
            let annex = self.annex.filter(|_| self.knows_streams);
            let (count, stream) =
                annex.map_or((u64::MAX, None), |it| self.registry.draft.next_use(it, done, by));
            let reference = stream.map(|(stream, number)| Reference::Stream(stream, number));
            let transactions = rest.by_ref().take(count as usize).collect();
            self.submit(reference.as_ref(), &transactions);
            let notes = notes.split_to(transactions.len());
            keep(Request::Submit { reference, transactions, notes, recall: None });
        }
    }

    fn submit(&mut self, reference: Option<&Reference>, transactions: &Packed<Transaction>) {
        self.apply_changes();
        let (first, registry) = (Seq(self.registry.position.seq.0 + 1), &mut *self.registry);
        if let Some(&(Reference::Id(broker, id) | Reference::Piece(broker, id, _))) = reference {
            registry.ids.assume(broker, id, first, registry.formats);
        }
        registry.sequence_in_batch(reference, None, transactions);
        registry.switch_on_activation(reference, transactions);
    }

    /// Applies those that came before the next transaction. Each adds itself to the draft, which so shows the next.
    fn apply_changes(&mut self) {
        let (registry, changes) = (&mut *self.registry, self.annex.map_or(&[][..], |annex| &annex.changes));
        let done = registry.position.seq.0 - registry.sealed.0;
        let due =
            changes.iter().skip(registry.draft.annex.changes.len()).take_while(|(after, _)| *after <= done);
        for (_, change) in due {
            match *change {
                Change::Key(id, grant) => registry.change_key(id, grant),
                Change::SetBack { from, to } => registry.set_keys_back(from, to),
                Change::Run(ref change) => registry.change_old_run(change),
                Change::Recalled(key, kept) => registry.keep_recalled(key, kept),
                Change::Halt(batch) => registry.halt(batch),
                Change::IdsLost(made_by) => registry.lose_ids_made_by(made_by),
            }
        }
    }

    /// Ends the batch. It gives the times of the ids that only the annex knew of, and the annex as it is made again.
    pub fn seal(mut self) -> (Vec<RangeInclusive<Timestamp>>, Option<Box<Annex>>) {
        self.apply_changes();
        let (registry, mut lost) = (self.registry, Vec::new());
        if let Some(annex) = self.annex {
            registry.time = registry.time.max(annex.time);
            registry.key_time = Timestamp(annex.time.0 - annex.key_lag_ms);
            annex
                .expired
                .iter()
                .for_each(|(broker, times)| registry.ids.closed.add(broker, times, registry.formats));
            let draft = &mut registry.draft.annex;
            if draft.id_count != annex.id_count {
                lost.extend(annex.id_times.iter().map(|it| Timestamp(*it.start())..=Timestamp(*it.end())));
            }
            (draft.id_count, draft.id_times) = (annex.id_count, annex.id_times.clone());
            draft.expired = annex.expired.clone();
        }
        (lost, registry.end_batch().annex)
    }
}

impl Registry {
    /// Notes that the history lacks ids that were made at these times. An id of such a time is never again taken for new,
    /// nor said to have expired.
    pub fn lose_ids(&mut self, times: RangeInclusive<Timestamp>) {
        self.ids.lost.add(times.start().0..=times.end().0, self.formats);
    }

    /// The same for a history that ends without an annex. Until somebody knows a time, every id is taken for lost.
    pub fn lose_ids_made_by(&mut self, time: Option<Timestamp>) {
        self.ids.are_all_lost = time.is_none();
        time.into_iter().for_each(|time| self.lose_ids(Timestamp(0)..=time));
        self.note_change(Change::IdsLost(time));
    }

    /// Whether it waits for that time.
    pub fn are_all_ids_lost(&self) -> bool {
        self.ids.are_all_lost
    }

    /// Puts in doubt each of a broker's streams that may have been last used in a stretch whose streams the history lacks. A
    /// registry that `has_seen` that stretch still knows those that it has not forgotten.
    pub fn lose_streams(&mut self, broker: BrokerId, hole: RangeInclusive<Seq>, has_seen: bool) {
        let hides_names = !has_seen || self.streams.forgotten_through(broker) >= *hole.start();
        self.streams.add_hole(broker, *hole.end(), hides_names, |_| !has_seen);
    }

    /// Takes transactions again, after a correction.
    pub fn lift_halt(&mut self) {
        self.halted = None;
    }

    /// Makes it the registry at the start of a new log, just after a seal.
    pub fn restart_at(&mut self, position: Position) {
        assert_eq!([self.position.seq, self.sealed], [position.seq; 2], "it has taken in the whole history");
        (self.position, self.channels) = (position, Default::default());
        // The ledger does not record this switch, and the new log's first leader makes it again.
        self.blocks_switched_at = None;
        // A later recovery may know more or less than this one did, and must still be able to read the new annexes.
        self.forget_recent_streams();
    }

    /// What is left without its ids and its place in a log. All that comes through any gap that has its annexes.
    #[must_use]
    pub fn without_ids(self) -> Self {
        let position = Position { seq: self.position.seq, batch: self.position.batch, ..Position::default() };
        let mut rest = Self { ids: Default::default(), ..self };
        rest.restart_at(position);
        rest
    }

    fn forget_recent_streams(&mut self) {
        (self.draft.recent, self.draft.annex.recent_digest) = (RecentStreams::default(), 0);
    }
}
