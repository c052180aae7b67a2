//! Real mirrors beside the archives that sign, and the chain that they make together.

mod forgeries;
mod signing;

use std::{iter::repeat, rc::Rc, sync::Arc, time::Duration};

use bytes::Bytes;
use keelhaul_audit::{Audit, BodySource, Error, LedgerSource, Published};
use keelhaul_disk::SimulatedDisk;
use keelhaul_ledger_format::Watermarks;
use keelhaul_mirror::{BodyFile, Mirror, read_body_file};
use keelhaul_protocol::{
    Role,
    archive::{ArchiveMessage, ArchiveStatus, BackupEnd},
    keys::Epoch,
    ledger::Rewrite,
    mirror::{MirrorMessage, Publish},
    settlement::{BatchNumber, Header},
};
use keelhaul_sim_world::{Delivery, NetworkConditions};
use rand::Rng;

use crate::{
    assert_settles, audit,
    faults::bulky_traffic,
    signed::strike,
    stage::{History, SLOT, Stage, node},
    traffic,
};

/// How often a gateway would say that the backlog overflows.
const STEP: Duration = Duration::from_millis(200);

struct Venue {
    stage: Stage,
    disks: Vec<SimulatedDisk>,
    is_overflowing: bool,
}

fn body_on(disk: &SimulatedDisk, header: &Header) -> Option<Bytes> {
    BodyFile::parse(&read_body_file(&mut disk.clone(), header.number, &header.transactions_hash).unwrap())?
        .body()
}

fn small_history(seed: u64) -> History {
    History::new(traffic(seed, 2000), repeat(100)).with_annexes_from(1)
}

impl Venue {
    fn new(seed: u64, history: History, mirrors: u16, publish: Publish) -> Self {
        let mut stage = Stage::new(seed, Rc::new(history));
        (stage.segment_bytes, stage.topology.publish) = (Some(200_000), publish);
        stage.topology.nodes.extend((0..mirrors).map(|index| node(Role::Mirror, index)));
        (0..2).for_each(|index| stage.start_poster(index));
        let disks = (0..mirrors).map(|_| SimulatedDisk::new()).collect();
        let mut venue = Self { stage, disks, is_overflowing: false };
        (0..mirrors).for_each(|index| venue.start_mirror(index));
        venue
    }

    fn start_mirror(&mut self, index: u16) {
        let (id, disk) = (node(Role::Mirror, index), Box::new(self.disks[usize::from(index)].clone()));
        let mirror = Mirror::new(id, &self.stage.topology, Epoch(0), self.stage.world.rng().random(), disk);
        self.stage.world.start(id, mirror.unwrap());
    }

    fn kill_mirror(&mut self, index: u16) {
        self.stage.world.kill(node(Role::Mirror, index));
    }

    fn held(&self, index: u16) -> u64 {
        self.stage.world.report(node(Role::Mirror, index)).unwrap().metric("mirrored_batch")
    }

    fn run_for(&mut self, duration: Duration) {
        for _ in 0..duration.as_millis().div_ceil(STEP.as_millis()) {
            for index in (0..3).filter(|_| self.is_overflowing) {
                let (gateway, archive) = (node(Role::Gateway, 0), node(Role::Archive, index));
                self.stage.world.send(gateway, archive, MirrorMessage::Overflowing.into());
            }
            self.stage.run_for(STEP);
        }
    }

    fn included(&self) -> Watermarks {
        self.stage.chain().standing().unwrap().included.watermarks
    }

    /// Runs until everything is final, and checks that the ledger and the mirrors hold exactly the venue's history.
    fn assert_settles(&mut self, case: &str) {
        assert!(self.stage.run_until_final(), "{case}: not everything became final");
        let (history, disks) = (self.stage.history.clone(), self.disks.clone());
        let mirrors = move |header: &Header| Ok(disks.iter().find_map(|disk| body_on(disk, header)));
        let (chain, mirrors) = (&mut *self.stage.chain(), Box::new(mirrors) as Box<dyn BodySource>);
        let mut audit =
            Audit::start(chain).unwrap().with_bodies(Arc::new([("the mirrors".to_owned(), mirrors)]));
        let executed = std::iter::from_fn(|| audit.step().unwrap_or_else(|error| panic!("{case}: {error}")));
        assert!(executed.map(|it| it.transaction).eq(history.transactions.iter().cloned()), "{case}");
        assert_eq!(audit.summary().skipped_entries, 0, "{case}");
        for after in (0..history.headers.len()).step_by(7) {
            let mut published = Published::after(chain, BatchNumber(after as u64)).unwrap().unwrap();
            let frames = std::iter::from_fn(|| published.next_frame(chain).unwrap());
            let mut headers = Vec::from_iter(frames.map(|frame| frame.header));
            headers.dedup();
            assert!(headers == history.headers[after..], "{case}: reading after batch {after}");
        }
    }
}

#[test]
fn the_chain_is_gapless_through_crashes_of_archives_posters_and_mirrors_and_rewrites() {
    assert_gapless_through_faults(20_000, 50);
}

#[test]
fn the_chain_is_gapless_through_crashes_and_rewrites_with_a_deep_backlog() {
    assert_gapless_through_faults(60_000, 400);
}

fn assert_gapless_through_faults(transactions: usize, per_batch: usize) {
    let history =
        History::new(bulky_traffic(transactions), [1, 14_000, 7].into_iter().chain(repeat(per_batch)))
            .with_annexes_from(1);
    for (seed, publish) in (0..).zip([Publish::Overflow, Publish::Overflow, Publish::Never]) {
        let mut venue = Venue::new(seed, history.clone(), 3, publish);
        venue.stage.world.set_network_conditions(NetworkConditions::LOSSY);
        for round in 0..40 {
            let rng = venue.stage.world.rng();
            let (gap, index, kind) =
                (SLOT.mul_f64(rng.random()), rng.random_range(0..3), rng.random_range(0..5));
            venue.is_overflowing = round % 8 >= 4;
            venue.run_for(gap);
            strike(&mut venue.stage);
            venue.kill_mirror(index);
            venue.disks[usize::from(index)].lose_power(round);
            match kind {
                0 => {}
                1 if index == 0 => venue.disks[0].wipe(),
                _ => venue.start_mirror(index),
            }
        }
        venue.stage.world.heal();
        venue.stage.start_archive(0);
        venue.stage.start_poster(1);
        (0..3).for_each(|index| venue.start_mirror(index));
        venue.run_for(SLOT * 3);
        venue.assert_settles(&format!("seed {seed}"));
        let Watermarks { certified, cursor, .. } = venue.included();
        assert!(certified.is_some() && (cursor.offset == 0) == (publish == Publish::Never), "seed {seed}");
    }
}

/// A venue whose newest included entry is its first certificate, which came in the middle of a body.
fn just_certified() -> Venue {
    let history = History::new(bulky_traffic(28_000), [100, 26_000].into_iter().chain(repeat(100)));
    let mut venue = Venue::new(1, history.with_annexes_from(1), 3, Publish::Overflow);
    venue.run_for(SLOT * 2);
    venue.is_overflowing = true;
    venue.run_for(SLOT);
    venue.is_overflowing = false;
    let before = venue.included();
    venue.run_for(SLOT + STEP);
    assert!(before.certified.is_none() && before.cursor.offset > 0 && venue.included().certified.is_some());
    venue
}

#[test]
fn publishing_resumes_after_a_certificate_where_an_audit_without_bodies_stops() {
    let mut venue = just_certified();
    let certifying = venue.included();
    venue.assert_settles("after a certificate");
    let (last, first_certified) = (venue.included(), certifying.certified.unwrap().after.next_batch());
    assert!(last.certified == certifying.certified && last.cursor.offset > certifying.cursor.offset);
    let stop = audit(&mut *venue.stage.chain()).map(drop);
    assert!(matches!(stop, Err(Error::Certified(batch)) if batch == first_certified), "{stop:?}");
}

#[test]
fn batches_whose_certificate_a_rewrite_takes_are_published_after_all() {
    let mut venue = just_certified();
    venue.stage.chain().rewrite(Rewrite { depth: 1, replace: true }).unwrap();
    assert_settles(&mut venue.stage, "after the rewrite");
}

#[test]
fn a_certificate_becomes_final_after_the_last_mirror_is_taken_away() {
    let mut venue = just_certified();
    let topology = &mut venue.stage.topology;
    topology.nodes.retain(|id| id.role != Role::Mirror);
    (topology.publish, topology.had_mirrors) = (Publish::Always, true);
    venue.stage.start_archives();
    venue.assert_settles("without mirrors");
}

#[test]
fn the_last_bodies_become_final_after_a_change_to_never() {
    let mut venue = Venue::new(1, small_history(1), 3, Publish::Always);
    assert!(venue.stage.run_until(SLOT * 20, |stage| {
        stage.chain().standing().unwrap().included.watermarks.published.seq.0 == 2000
    }));
    venue.stage.topology.publish = Publish::Never;
    venue.stage.start_archives();
    venue.assert_settles("with nothing left to certify");
}

#[test]
fn without_all_mirrors_but_one_an_overflow_is_published() {
    for (mirrors, down) in [(2, 1), (3, 2), (4, 2)] {
        let mut venue = Venue::new(1, small_history(1), mirrors, Publish::Overflow);
        // What they sign meanwhile must not be used once they are gone.
        venue.run_for(SLOT / 2);
        (0..down).for_each(|index| venue.kill_mirror(index));
        venue.is_overflowing = true;
        venue.run_for(SLOT * 5);
        assert_settles(&mut venue.stage, &format!("{down} of {mirrors} mirrors down"));
    }
}

#[test]
fn with_never_nothing_is_published_while_the_mirrors_are_down() {
    let mut venue = Venue::new(1, small_history(2), 3, Publish::Never);
    (0..2).for_each(|index| venue.kill_mirror(index));
    venue.run_for(SLOT * 7);
    let Watermarks { anchored, published, .. } = venue.included();
    assert_eq!((anchored.batch.0, published.batch.0), (20, 0));
    venue.start_mirror(0);
    venue.assert_settles("with one mirror down");
    assert_eq!(venue.included().cursor.offset, 0);
}

/// Has the other archives' messages come later than the first one's, and drops those that it gets from this role.
fn bring_first_archive_nearest(venue: &mut Venue, unheard: Option<Role>) {
    let nearest = node(Role::Archive, 0);
    venue.stage.world.set_filter(move |from, to, _| match from.role {
        role if Some(role) == unheard && to == nearest => Delivery::Drop,
        Role::Archive if from != nearest => Delivery::Delay(Duration::from_millis(100)),
        _ => Delivery::Pass,
    });
}

#[test]
fn the_nearest_archive_does_not_take_every_slot_while_it_reaches_no_mirror() {
    let mut venue = Venue::new(1, small_history(1), 3, Publish::Never);
    bring_first_archive_nearest(&mut venue, Some(Role::Mirror));
    venue.run_for(SLOT * 3);
    assert!(venue.included().published.batch.0 > 0);
}

#[test]
fn the_nearest_archive_does_not_take_every_slot_while_it_has_no_new_headers() {
    let history = History::new(bulky_traffic(60_000), [50_000].into_iter().chain(repeat(500)));
    let mut venue = Venue::new(1, history.with_annexes_from(1), 0, Publish::Always);
    // It can anchor only one batch, as if it had then lost its way to the store.
    let whole = venue.stage.history.clone();
    Rc::make_mut(&mut venue.stage.history).headers.truncate(1);
    venue.stage.start_archive(0);
    venue.stage.history = whole;
    bring_first_archive_nearest(&mut venue, None);
    for _ in 0..36 {
        let headers = BatchNumber(venue.stage.shared.borrow().sealed as u64);
        let status =
            ArchiveStatus { backup: Some(BackupEnd { headers, ..Default::default() }), ..Default::default() };
        let [from, to] = [1, 0].map(|index| node(Role::Archive, index));
        venue.stage.world.send(from, to, ArchiveMessage::Status(status.into()).into());
        venue.run_for(SLOT / 12);
    }
    assert!(venue.included().anchored.batch.0 > 1);
}

#[test]
fn a_poster_is_unhealthy_while_too_few_mirrors_keep_anchored_batches_from_becoming_final() {
    let mut venue = Venue::new(1, small_history(1), 3, Publish::Never);
    let reason = |venue: &Venue| venue.stage.world.report(node(Role::Poster, 0)).unwrap().not_ready;
    (0..2).for_each(|index| venue.kill_mirror(index));
    venue.run_for(SLOT * 15);
    assert!(reason(&venue).unwrap().starts_with("`final`"));
    venue.start_mirror(0);
    venue.run_for(SLOT * 20);
    assert_eq!(reason(&venue), None);
}
