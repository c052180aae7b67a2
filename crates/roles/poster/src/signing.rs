//! The part of an archive that makes the venue's entries, and signs each one whole.
//!
//! A signature on the headers alone would leave a poster free to put false bytes or watermarks under them, and only
//! decoding could tell. So whoever holds the key must also be the one who compresses.
//!
//! It asks its own archive what any poster could, under the name [`NodeId::SIGNER`], and those messages never leave the node.

use keelhaul_clearing::Seq;
use keelhaul_ledger_format::{Notice, PublicKey, Signed, SigningKey};
use keelhaul_protocol::{
    Fatal, Io, Message, Node, NodeId, Report, Role, Time, Timestamp, Topology,
    archive::ArchiveMessage,
    keys::Keyring,
    ledger::{Append, Head, Height, LedgerMessage, Request},
    mirror::{Auditors, MirrorMessage},
    settlement::SettlementProgress,
};
use keelhaul_sequencing::{AnnexKeys, Registry};

use crate::{
    Compression, Observer, Recorder,
    composer::{Composer, Draft},
    postscripts::Postscripts,
    warm_up::WarmUp,
};

/// What an archive needs in order to sign.
#[derive(Clone, Debug)]
pub struct Signer {
    /// The archives' key.
    pub key: SigningKey,
    /// Whether the venue may have posted entries before it had that key.
    pub has_unsigned_past: bool,
    /// How it compresses.
    pub compression: Compression,
}

/// An archive that also offers the venue's next entry to the posters.
pub struct Signing<N> {
    archive: N,
    id: NodeId,
    topology: Topology,
    signer: Signer,
    observer: Observer,
    composer: Composer,
    /// Absent once that is over.
    warm_up: Option<WarmUp>,
    /// Why it last found that it may not sign.
    objection: Option<&'static str>,
    /// An entry that it carries to the ledger itself, once that is free to be asked.
    displacement: Option<Request>,
    postscripts: Option<Postscripts<N>>,
    recorder: Option<Recorder>,
    read_keys: Option<ReadKeys>,
    registry_of: Option<fn(&N) -> &Registry>,
    admits_head: fn(&mut N, &Head) -> bool,
    hear_claims: fn(&mut N, Seq, Seq),
    settlement_of: fn(&N) -> Option<SettlementProgress>,
    stored_vouched: fn(&N) -> Option<Height>,
}

/// Gives the archives' key as it is now, and during a rotation the one that another archive may be using already.
type ReadKeys = Box<dyn Fn() -> (SigningKey, Option<PublicKey>) + Send>;

/// The node's own world, but that it keeps back the messages between the archive and its signer.
struct Loopback<'a> {
    io: &'a mut dyn Io,
    is_local: &'a dyn Fn(NodeId, &Message) -> bool,
    kept: Vec<(NodeId, Message)>,
}

impl Io for Loopback<'_> {
    fn now(&self) -> Time {
        self.io.now()
    }

    fn uptime(&self) -> Time {
        self.io.uptime()
    }

    fn wall_clock(&self) -> Timestamp {
        self.io.wall_clock()
    }

    fn send(&mut self, to: NodeId, message: Message) {
        if (self.is_local)(to, &message) { self.kept.push((to, message)) } else { self.io.send(to, message) }
    }

    fn flush(&mut self) {
        self.io.flush();
    }

    fn random(&mut self) -> u64 {
        self.io.random()
    }
}

impl<N: Node> Signing<N> {
    /// Whether the base ledger was last seen to name another generation.
    pub fn is_superseded(&self) -> bool {
        self.observer.names_another_generation(&self.topology)
    }

    /// Wraps the archive `id`.
    pub fn new(archive: N, id: NodeId, topology: &Topology, signer: Signer) -> Self {
        Self {
            archive,
            id,
            topology: topology.clone(),
            observer: Observer::new(id, topology),
            composer: Composer::new(id, topology, signer.compression),
            signer,
            warm_up: Some(WarmUp::default()),
            objection: None,
            displacement: None,
            postscripts: None,
            recorder: None,
            read_keys: None,
            registry_of: None,
            admits_head: |_, _| true,
            hear_claims: |_, _, _| {},
            settlement_of: |_| None,
            stored_vouched: |_| Some(Height(0)),
        }
    }

    /// Has it also post the archive's revocations, and the other closures that no batch follows.
    #[must_use]
    pub fn with_postscripts(self, keys: AnnexKeys, registry_of: fn(&N) -> &Registry) -> Self {
        Self { postscripts: Some(Postscripts::new(keys, registry_of, self.topology.slot)), ..self }
    }

    /// Has it keep the venue's records, and publish no more than those allow.
    #[must_use]
    pub fn with_recorder(self, recorder: Recorder) -> Self {
        Self { recorder: Some(recorder), ..self }
    }

    /// Has it also tell the mirrors of the auditors' keys.
    #[must_use]
    pub fn with_auditors(self, registry_of: fn(&N) -> &Registry) -> Self {
        Self { registry_of: Some(registry_of), ..self }
    }

    /// Has it believe only those heads of the base ledger that the archive admits.
    #[must_use]
    pub fn with_floor(self, admits_head: fn(&mut N, &Head) -> bool) -> Self {
        Self { admits_head, ..self }
    }

    /// Has it tell the archive how far the base ledger claims to be anchored and published, even if that cannot be checked.
    #[must_use]
    pub fn with_claims(self, hear_claims: fn(&mut N, Seq, Seq)) -> Self {
        Self { hear_claims, ..self }
    }

    /// Has it go on from what the archive has saved or heard of settlement.
    #[must_use]
    pub fn with_settlement(self, settlement_of: fn(&N) -> Option<SettlementProgress>) -> Self {
        Self { settlement_of, ..self }
    }

    /// Has it go on from the store's record if the archive has none, and wait until that is read.
    #[must_use]
    pub fn with_stored_vouched(self, stored_vouched: fn(&N) -> Option<Height>) -> Self {
        Self { stored_vouched, ..self }
    }

    fn on_mirror_message(&mut self, from: NodeId, message: &MirrorMessage, io: &mut dyn Io) {
        let certifier = &mut self.composer.certifier;
        match message {
            MirrorMessage::Overflowing => certifier.on_overflowing(io.now()),
            MirrorMessage::Receipt(receipt) => {
                certifier.on_receipt(from, receipt, io.now());
                if let Some(choice) = self.recorder.as_ref().and_then(Recorder::newest_choice) {
                    io.send(from, MirrorMessage::Choice(choice).into());
                }
                let registry = self.registry_of.map(|registry_of| registry_of(&self.archive));
                if let Some(registry) = registry.filter(|it| Some(it.keys_version()) > receipt.keys_version) {
                    io.send(from, MirrorMessage::Auditors(auditors(registry)).into());
                }
            }
            _ => {}
        }
    }

    /// Has it follow rotations of its key.
    #[must_use]
    pub fn with_keys(self, read_keys: ReadKeys) -> Self {
        Self { read_keys: Some(read_keys), ..self }
    }

    /// Lets the archive work, and says whether it has answered the signer meanwhile.
    fn with_archive<T>(&mut self, io: &mut dyn Io, work: impl FnOnce(&mut N, &mut dyn Io) -> T) -> (T, bool) {
        let is_local = |to, message: &Message| {
            to == NodeId::SIGNER || self.postscripts.iter().any(|it| it.expiries.must_hold(to, message))
        };
        let mut loopback = Loopback { io, is_local: &is_local, kept: Vec::new() };
        let outcome = work(&mut self.archive, &mut loopback);
        let kept = loopback.kept;
        for (to, message) in &kept {
            if *to != NodeId::SIGNER {
                self.postscripts.iter_mut().for_each(|it| it.hold(*to, message, &self.archive));
            } else {
                self.observer.receive(message, io.now());
                if let Message::Archive(ArchiveMessage::LookupResult { id, result }) = message {
                    self.composer.receive(*id, result, io.now());
                }
            }
        }
        (outcome, !kept.is_empty())
    }

    fn advance_signer(&mut self, io: &mut dyn Io) -> Time {
        let mut next_key = None;
        if let Some(read_keys) = &self.read_keys {
            (self.signer.key, next_key) = read_keys();
        }
        let Self { topology, signer, observer, composer, .. } = self;
        let known = (self.settlement_of)(&self.archive);
        let start = observer.watcher.view.as_ref().filter(|it| it.standing.steps.is_empty());
        // With no record anywhere, as after an upgrade, it begins at what is final.
        let start =
            start.filter(|_| observer.fork_checker.has_matched()).map(|it| it.standing.head.finalized.height);
        let stored = (self.stored_vouched)(&self.archive);
        let start = stored.and_then(|stored| if stored > Height(0) { Some(stored) } else { start });
        if let Some(height) = known.as_ref().map(|it| it.vouched).or(start) {
            observer.watcher.tail.hold(height);
        }
        let objection = signer.objection(observer, topology);
        let awaits_its_file = next_key.is_some() && next_key == observer.watcher.key().map(|it| it.key);
        let mut publication = signer.publication(observer, topology).filter(|_| !awaits_its_file);
        if std::mem::replace(&mut self.objection, objection) != objection
            && let Some(objection) = objection.filter(|_| !awaits_its_file && publication.is_none())
        {
            tracing::error!("signing nothing: {objection}");
        }
        let mut recorder_due = Time::MAX;
        if let Some(recorder) = &mut self.recorder {
            let standing = observer.watcher.view.as_ref().map(|view| &view.standing);
            let ends = standing.map(|it| (&it.finalized.watermarks, &it.tip.watermarks));
            recorder_due = recorder.advance(ends, observer.watcher.key(), io.now());
            ends.into_iter().for_each(|(_, tip)| composer.restraint = recorder.restraint(tip));
        }
        let (payload, wake) = composer.advance(observer, io);
        let wake = wake.min(recorder_due);
        self.warm_up.take_if(|_| observer.watcher.view.as_ref().is_some_and(|it| composer.has_caught_up(it)));
        self.warm_up.iter_mut().for_each(|it| it.review(composer.is_compressing(), io.now()));
        if let Some(append) = payload.filter(|_| objection.is_none()).and_then(|it| signer.sign(it, observer))
        {
            match observer.watcher.view.as_ref().and_then(|view| view.next_place().1) {
                // A poster may be the thief, so the ledger takes this from no poster.
                Some(displaced) => {
                    self.displacement = Some(Request::Displace { append, displaced: displaced.hash })
                }
                None => io.send_each(
                    topology.of(Role::Poster),
                    LedgerMessage::Request { id: 0, request: Request::Append(append) },
                ),
            }
        }
        let wake = self.postscripts.iter_mut().fold(wake, |wake, it| wake.min(it.advance(&self.archive, io)));
        let write = match &mut self.postscripts {
            _ if self.displacement.is_some() => &mut self.displacement,
            Some(postscripts) if publication.is_none() && objection.is_none() => &mut postscripts.next,
            _ => &mut publication,
        };
        let wake = wake.min(observer.advance_writing(write, io));
        if observer.vouched.is_none() && observer.fork_checker.has_matched() {
            // The next answer of the ledger has the first steps.
            return wake;
        }
        wake.min(observer.announce(topology, composer.status.drain_bytes_per_second, known.as_ref(), io))
    }
}

fn auditors(registry: &Registry) -> Auditors {
    let grants = registry.keys_for_gateways(&Keyring::default()).into_iter();
    let keys = grants.filter_map(|(id, grant)| Some((id, grant.filter(|it| it.may_audit())?.expires)));
    Auditors { keys_version: registry.keys_version(), keys: keys.collect() }
}

impl Signer {
    fn publication(&self, Observer { watcher, .. }: &Observer, topology: &Topology) -> Option<Request> {
        let key = self.key.public();
        let notice = match watcher.key() {
            None => Notice::Key { key, has_unsigned_past: self.has_unsigned_past },
            Some(known) => {
                let is_current = watcher.view.as_ref()?.standing.tip.generation == topology.generation_name;
                known.replacement(&self.key).filter(|_| is_current)?
            }
        };
        Some(Request::Post { body: notice.encode(), stamp: 0 })
    }

    fn objection(&self, observer: &Observer, topology: &Topology) -> Option<&'static str> {
        let watcher = &observer.watcher;
        if watcher.key()?.has_retired(self.key.public()) {
            return Some("its signing key has been replaced, so it needs its newest file");
        } else if watcher.key()?.key != self.key.public() {
            return Some("the base ledger has published another venue's key");
        }
        let is_superseded = observer.names_another_generation(topology);
        is_superseded.then_some("the base ledger names another generation of this venue")
    }

    fn sign(&self, (payload, certificate): Draft, Observer { watcher, .. }: &Observer) -> Option<Append> {
        let view = watcher.view.as_ref()?;
        let (tip, (parent, _)) = (view.standing.tip, view.next_place());
        Some(
            Signed { certificate, ..Signed::batches(tip.generation, payload) }
                .sign(&self.key.under(watcher.key()?), parent),
        )
    }
}

impl<N: Node> Node for Signing<N> {
    fn receive(&mut self, from: NodeId, message: Message, io: &mut dyn Io) -> Result<(), Fatal> {
        match message {
            Message::Ledger(LedgerMessage::Response { ref response, .. })
                if !(self.admits_head)(&mut self.archive, &response.head) => {}
            Message::Ledger(_) => {
                self.postscripts.iter_mut().for_each(|it| it.receive(&message, io.now()));
                let restart_count = self.observer.watcher.restart_count;
                self.observer.receive(&message, io.now());
                if self.observer.watcher.restart_count > restart_count {
                    self.postscripts = self.postscripts.take().map(Postscripts::restarted);
                }
            }
            Message::Mirror(message) => self.on_mirror_message(from, &message, io),
            // On a thief's word it would prune what is not yet published.
            Message::Settlement(_) if from.role == Role::Poster => {}
            _ => {
                if let Message::Archive(ArchiveMessage::Status(status)) = &message
                    && let Some(backup) = status.backup
                {
                    self.composer.anchorable_elsewhere =
                        self.composer.anchorable_elsewhere.max(backup.headers);
                }
                self.postscripts.iter_mut().for_each(|it| it.expiries.on_request(from, &message, io.now()));
                self.with_archive(io, |archive, io| archive.receive(from, message, io)).0?;
            }
        }
        Ok(())
    }

    fn advance(&mut self, io: &mut dyn Io) -> Result<Time, Fatal> {
        let id = self.id;
        let is_local = |to, message: &Message| {
            to == id || matches!(message, Message::Archive(ArchiveMessage::Lookup { .. }))
        };
        let mut loopback = Loopback { io, is_local: &is_local, kept: Vec::new() };
        let signer_due = self.advance_signer(&mut loopback);
        let for_archive = loopback.kept;
        if let Some(view) = &self.observer.watcher.view {
            let claims = &view.standing.included.watermarks;
            (self.hear_claims)(&mut self.archive, claims.anchored.seq, claims.published.seq);
        }
        let (archive_due, has_answered) = self.with_archive(io, |archive, io| {
            for_archive
                .into_iter()
                .try_for_each(|(_, message)| archive.receive(NodeId::SIGNER, message, io))?;
            archive.advance(io)
        });
        Ok(archive_due?.min(if has_answered { io.now() } else { signer_due }))
    }

    fn check_invariants(&self) {
        self.archive.check_invariants();
        self.observer.check_invariants();
        self.composer.check_invariants();
    }

    fn reconfigure(&mut self, topology: &Topology) {
        self.topology = topology.clone();
        self.observer.reconfigure(topology);
        self.composer.reconfigure(topology);
        self.archive.reconfigure(topology);
    }

    /// The archive itself says when anchoring has stalled, so the signer adds only its warm-up.
    fn report(&self) -> Report {
        let is_warming_up = self.warm_up.as_ref().is_some_and(|it| !it.is_stuck);
        let report = self.archive.report().not_ready_if(
            is_warming_up,
            "it is catching up with the base ledger, and compresses again what is already posted",
        );
        self.composer.status.add_to(report).counter(
            "entries_skipped_total",
            "Entries on the base ledger that bear the venue's name and do not count.",
            self.observer.watcher.skipped_count,
        )
    }
}
