//! No two generations acknowledge at once, and no outage of the store or the ledger alone stops one.

use keelhaul_audit::LedgerSource;
use keelhaul_clearing::{BrokerId, Notes, json};
use keelhaul_gateway::Submission;
use keelhaul_ledger_format::{BatchEnd, Succession};
use keelhaul_protocol::{
    NodeId, RequestId, Site, Time, ledger::Rewrite, log::Reference, settlement::GenerationName,
    timing::lease_term,
};
use keelhaul_recovery::{BaseLedger, Recovered, Rehearsal};
use keelhaul_store::{Condition, MemoryStore};

use super::*;

const SLOT: Duration = Duration::from_millis(300);
const SECOND: Duration = Duration::from_secs(1);
const PAYMENT_PERIOD: Duration = Duration::from_millis(100);

/// A venue whose broker goes on paying whenever the cluster pauses, so during a recovery too.
struct Venue {
    run: Run,
    /// When each payment was acknowledged.
    acknowledged: Rc<RefCell<Vec<Time>>>,
}

impl Venue {
    /// Its posters are down, since a recovery refuses to drop what is anchored.
    fn new(slot: Duration) -> Self {
        Self::in_sites(slot, |_| Site(0))
    }

    fn in_sites(slot: Duration, site_of: fn(NodeId) -> Site) -> Self {
        let mut run = Run::new(0);
        let scenario = &mut run.cluster.scenario;
        scenario.topology.sites = scenario.topology.nodes.iter().map(|&id| (id, site_of(id))).collect();
        scenario.topology.slot = slot;
        (scenario.gateway, scenario.sequencer, scenario.archive) = Default::default();
        scenario.ledger.rewrite_one_in = 0;
        run.store_faults.end(&run.cluster.store);
        run.clock_faults.end();
        run.is_trading = false;
        run.await_health().unwrap();
        run.stop_roles(|role| role == Role::Poster).unwrap();

        let (acknowledged, mut next) = (Rc::<RefCell<Vec<_>>>::default(), Time::ZERO);
        let record = acknowledged.clone();
        run.cluster.meanwhile.push(Box::new(move |cluster| {
            let now = cluster.world.now();
            cluster
                .store
                .set_time(std::time::UNIX_EPOCH + Duration::from_millis(cluster.world.wall_clock().0));
            record.borrow_mut().extend(cluster.take_replies().iter().filter(|it| it.1.is_ok()).map(|_| now));
            if now >= next {
                next = now + PAYMENT_PERIOD;
                cluster.call(cluster.of(Role::Gateway)[0], now.as_millis() as u64, payment());
            }
        }));
        let mut venue = Self { run, acknowledged };
        venue.assert_trades_for(2 * SECOND);
        venue
    }

    fn assert_trades_for(&mut self, duration: Duration) {
        let began = self.run.cluster.world.now();
        let ended = self.run.cluster.pause(duration);
        let acknowledged =
            Vec::from_iter(self.acknowledged.borrow().iter().copied().filter(|&at| at > began));
        for pair in [&[began][..], &acknowledged, &[ended]].concat().windows(2) {
            assert!(pair[1] - pair[0] < SECOND, "nothing was acknowledged during {pair:?}");
        }
    }

    /// Lets the old generation try for two terms more.
    fn assert_was_silent_from(&mut self, moment: Time) {
        self.run.cluster.pause(2 * lease_term(self.run.cluster.scenario.topology.slot));
        let last = *self.acknowledged.borrow().last().unwrap();
        assert!(last < moment, "it acknowledged at {last:?}, and its successor could from {moment:?}");
    }

    fn links_to_ledger(&self) -> Vec<(NodeId, NodeId)> {
        let (sequencers, ledgers) = (self.run.cluster.of(Role::Sequencer), self.run.cluster.of(Role::Ledger));
        sequencers.iter().flat_map(|&from| ledgers.iter().map(move |&to| (from, to))).collect()
    }

    fn cut_from_ledger(&mut self) {
        self.links_to_ledger().into_iter().for_each(|(from, to)| self.run.cluster.world.cut(from, to));
    }

    fn set_sequencers_paused(&mut self, are_paused: bool) {
        let cluster = &mut self.run.cluster;
        cluster.of(Role::Sequencer).into_iter().for_each(|id| cluster.world.set_paused(id, are_paused));
    }

    fn restart(&mut self, id: NodeId) {
        self.run.cluster.kill(id);
        self.run.cluster.start(id);
    }

    fn copy_store(&mut self) -> MemoryStore {
        let own = self.run.cluster.store.clone();
        self.run.restock(&self.run.stock());
        std::mem::replace(&mut self.run.cluster.store, own)
    }

    fn with_store<T>(
        &mut self,
        store: &MemoryStore,
        work: impl FnOnce(&mut keelhaul_recovery::Sources) -> T,
    ) -> T {
        let own = std::mem::replace(&mut self.run.cluster.store, store.clone());
        let outcome = self.run.with_sources(&[], work);
        self.run.cluster.store = own;
        outcome
    }

    /// As `recover --confirm`. It also says when the new generation could begin.
    fn recover(&mut self, store: &MemoryStore, take_over: bool) -> Result<(Recovered, Time), String> {
        let rehearsal = self.with_store(store, keelhaul_recovery::rehearse);
        self.finish(store, rehearsal, take_over)
    }

    fn finish(
        &mut self,
        store: &MemoryStore,
        rehearsal: Rehearsal,
        take_over: bool,
    ) -> Result<(Recovered, Time), String> {
        let outcome = self.with_store(store, |sources| {
            rehearsal.ensure_way_is_clear(sources, take_over)?;
            keelhaul_recovery::recover(sources, rehearsal)
        });
        outcome
            .map(|(recovered, _)| (recovered, self.run.cluster.world.now()))
            .map_err(|it| format!("{it:#}"))
    }

    /// Cuts it from the store and the ledger, and gives the store as others still see it.
    fn isolate(&mut self) -> MemoryStore {
        let store = self.copy_store();
        self.run.cluster.store.set_condition(Condition::Away);
        self.cut_from_ledger();
        store
    }

    fn final_name(&mut self) -> GenerationName {
        self.run.cluster.standing().unwrap().finalized.generation
    }

    fn assert_successor_works(mut self, store: MemoryStore, recovered: Recovered) {
        assert_eq!(self.final_name(), recovered.name);
        self.run.stop_roles(|role| role != Role::Ledger).unwrap();
        (self.run.cluster.store, self.run.cluster.generation) = (store, recovered.generation);
        self.run.start_anew(recovered);
        self.run.await_health().unwrap();
        self.run.await_finality().unwrap();
    }
}

fn payment() -> Call {
    let text = br#"{"op":"transfer","from":1,"to":2,"asset":1,"amount":1}"#;
    Call::Submit(Submission {
        key: crate::cluster::venue_key(),
        broker: BrokerId::VENUE,
        reference: None,
        transactions: json::parse(text, Some(BrokerId::VENUE)).into_iter().collect(),
        notes: Notes::NONE,
        wants_legs: false,
    })
}

#[test]
fn an_isolated_venues_last_acknowledgement_precedes_its_successors_start() {
    for slot in [SLOT, 12 * SECOND] {
        let mut venue = Venue::new(slot);
        let (store, began) = (venue.isolate(), venue.run.cluster.world.now());
        let (recovered, ended) = venue.recover(&store, true).unwrap();
        assert!(*venue.acknowledged.borrow().last().unwrap() > began + lease_term(slot) - 2 * SECOND);
        venue.assert_was_silent_from(ended);
        venue.assert_successor_works(store, recovered);
    }
}

#[test]
fn an_idle_venue_calls_its_store_seldom_and_is_still_seen_to_run() {
    let mut venue = Venue::new(12 * SECOND);
    venue.run.cluster.meanwhile.clear();
    venue.run.cluster.pause(300 * SECOND);
    let (store, (record, calls)) = (venue.run.cluster.store.clone(), std::sync::mpsc::channel());
    store.fail_when(move |call, _| record.send(call).ok().and(None));
    let count_writes =
        |calls: &[_]| calls.iter().filter(|&&call| call == keelhaul_store::Call::Change).count();
    venue.run.cluster.pause(60 * SECOND);
    let [archives, sequencers] = [Role::Archive, Role::Sequencer].map(|role| venue.run.cluster.of(role));
    let minute = Vec::from_iter(calls.try_iter());
    assert!(count_writes(&minute) <= 13 * archives.len() + sequencers.len(), "{minute:?}");
    assert!(minute.len() < 200 * archives.len(), "{} calls from {archives:?}", minute.len());

    // A recovery may begin to watch at any moment, and the archives may go at any.
    for lead in 0..6 {
        let mut silence = Duration::ZERO;
        for second in 0..20 + lead {
            archives.iter().filter(|_| second == 5 + lead).for_each(|&id| venue.run.cluster.kill(id));
            venue.run.cluster.pause(SECOND);
            let is_silent = count_writes(&Vec::from_iter(calls.try_iter())) == 0;
            silence = if is_silent { silence + SECOND } else { Duration::ZERO };
            assert!(silence < 7 * SECOND, "nobody has renewed the lease for {silence:?}");
        }
        archives.iter().for_each(|&id| venue.run.cluster.start(id));
    }
    assert!(venue.recover(&store, false).unwrap_err().contains("has renewed its lease"));
}

#[test]
fn a_venue_that_trades_on_the_stores_word_stops_as_soon_as_its_backup_meets_a_successors_mark() {
    for lead in 0..3 {
        let mut venue = Venue::new(12 * SECOND);
        venue.cut_from_ledger();
        venue.assert_trades_for((65 + 2 * lead) * SECOND);
        keelhaul_store::VenueStore::simulated(&venue.run.cluster.store).of_generation(1).take_over().unwrap();
        venue.assert_was_silent_from(venue.run.cluster.world.now() + 3 * SECOND / 2);
    }
}

#[test]
fn a_plan_that_names_too_short_a_slot_still_waits_out_the_lease() {
    let mut venue = Venue::new(6 * SECOND);
    let store = venue.isolate();
    venue.with_store(&store, |sources| {
        sources.slot = SLOT;
        let rehearsal = keelhaul_recovery::rehearse(sources);
        keelhaul_recovery::recover(sources, rehearsal).unwrap()
    });
    venue.assert_was_silent_from(venue.run.cluster.world.now());
}

#[test]
fn a_confirmation_that_waited_in_a_paused_sequencers_socket_renews_no_lease() {
    let mut venue = Venue::new(SLOT);
    for (sequencer, ledger) in venue.links_to_ledger() {
        venue.run.cluster.world.set_distance(ledger, sequencer, SECOND);
    }
    venue.assert_trades_for(3 * SECOND);
    venue.set_sequencers_paused(true);
    let store = venue.isolate();
    let (_, ended) = venue.recover(&store, true).unwrap();
    venue.set_sequencers_paused(false);
    venue.assert_was_silent_from(ended);
}

#[test]
fn an_entry_that_is_appended_in_time_and_committed_after_the_lease_is_never_executed() {
    let mut venue = Venue::new(SLOT);
    let (store, sequencers) = (venue.isolate(), venue.run.cluster.of(Role::Sequencer));
    for (&from, &to) in sequencers.iter().flat_map(|from| std::iter::repeat(from).zip(&sequencers)) {
        venue.run.cluster.world.set_distance(from, to, 5 * SECOND);
    }
    venue.run.cluster.call(venue.run.cluster.of(Role::Gateway)[0], 0, payment());
    venue.run.cluster.pause(SECOND);
    let committed = venue.run.highest("log_committed_index");
    let (_, ended) = venue.recover(&store, true).unwrap();
    let executed = venue.run.highest("executed_seq");
    for (&from, &to) in sequencers.iter().flat_map(|from| std::iter::repeat(from).zip(&sequencers)) {
        venue.run.cluster.world.set_distance(from, to, Duration::ZERO);
    }
    venue.assert_was_silent_from(ended);
    assert!(venue.run.highest("log_committed_index") > committed);
    assert_eq!(venue.run.highest("executed_seq"), executed);
}

#[test]
fn a_venue_that_wakes_or_starts_beside_its_own_copy_of_the_store_asks_the_ledger_first() {
    for is_restarted in [false, true] {
        let mut venue = Venue::new(SLOT);
        venue.set_sequencers_paused(true);
        let store = venue.copy_store();
        let (_, ended) = venue.recover(&store, true).unwrap();
        venue.cut_from_ledger();
        venue.set_sequencers_paused(false);
        if is_restarted {
            venue.run.cluster.of(Role::Sequencer).into_iter().for_each(|id| venue.restart(id));
        }
        venue.run.cluster.pause(4 * SECOND);
        venue.run.cluster.world.heal();
        venue.assert_was_silent_from(ended);
    }
}

#[test]
fn a_venue_that_has_once_heard_of_its_successor_does_not_go_by_its_copy_of_the_store_after_a_restart() {
    let mut venue = Venue::new(SLOT);
    let store = venue.copy_store();
    let (_, ended) = venue.recover(&store, true).unwrap();
    venue.cut_from_ledger();
    // No node and no message may be left that could tell them again.
    let holders = [Role::Sequencer, Role::Archive].map(|role| venue.run.cluster.of(role)).concat();
    holders.iter().for_each(|&id| venue.run.cluster.kill(id));
    venue.run.cluster.pause(SECOND);
    holders.iter().for_each(|&id| venue.run.cluster.start(id));
    venue.assert_was_silent_from(ended);
}

/// It sees just what it would in an outage of the ledger.
#[test]
fn a_venue_with_its_own_copy_of_the_store_acknowledges_until_it_reaches_the_ledger_again() {
    let mut venue = Venue::new(SLOT);
    venue.cut_from_ledger();
    let store = venue.copy_store();
    venue.recover(&store, true).unwrap();
    venue.assert_trades_for(2 * SECOND);
    venue.run.cluster.world.heal();
    venue.assert_was_silent_from(venue.run.cluster.world.now() + SECOND);
}

#[test]
fn trading_goes_on_without_the_store_or_the_ledger_and_pauses_only_without_both() {
    let term = lease_term(SLOT);
    for is_store_first in [true, false] {
        let mut venue = Venue::new(SLOT);
        let take_away = |venue: &mut Venue, is_store| match is_store {
            true => venue.run.cluster.store.set_condition(Condition::Away),
            false => venue.cut_from_ledger(),
        };
        take_away(&mut venue, is_store_first);
        for id in venue.run.cluster.of(Role::Sequencer) {
            venue.assert_trades_for(term);
            venue.restart(id);
        }
        venue.assert_trades_for(term);

        take_away(&mut venue, !is_store_first);
        venue.assert_was_silent_from(venue.run.cluster.world.now() + term + PAYMENT_PERIOD);
        let reason = venue.run.cluster.report(venue.run.cluster.of(Role::Gateway)[0]).not_ready.unwrap();
        assert!(reason.contains("holds no lease"), "{reason}");
        match is_store_first {
            true => venue.run.cluster.store.set_condition(Condition::Healthy),
            false => venue.run.cluster.world.heal(),
        }
        venue.run.cluster.pause(3 * SECOND);
        venue.assert_trades_for(term);
    }
}

/// To the near sites, a take-over from the far one looks like the loss of both that site and the store.
#[test]
fn near_sites_that_hear_neither_the_far_one_nor_the_store_stop_though_they_have_most_ledgers() {
    const FAR: Site = Site(2);
    let whole_site = |id: NodeId| match id.role {
        Role::Sequencer | Role::Archive | Role::Ledger if id.index == 2 => FAR,
        _ => Site(id.index % 2),
    };
    let lone_ledger = |id: NodeId| if (id.role, id.index) == (Role::Ledger, 2) { FAR } else { Site(0) };
    let term = lease_term(SLOT);
    for site_of in [whole_site, lone_ledger] {
        let mut venue = Venue::in_sites(SLOT, site_of);
        let far = Vec::from_iter(venue.run.cluster.nodes().into_iter().filter(|&id| site_of(id) == FAR));
        venue.run.cluster.store.set_condition(Condition::Away);
        venue.assert_trades_for(2 * term);
        venue.run.cluster.store.set_condition(Condition::Healthy);
        far.iter().for_each(|&id| venue.run.cluster.kill(id));
        venue.assert_trades_for(2 * term);

        venue.run.cluster.store.set_condition(Condition::Away);
        venue.assert_was_silent_from(venue.run.cluster.world.now() + term + PAYMENT_PERIOD);
        venue.run.cluster.start(far[0]);
        venue.run.cluster.pause(3 * SECOND);
        venue.assert_trades_for(term);
    }
}

#[test]
fn a_venue_without_its_store_trades_on_while_a_site_has_only_its_ledger_left() {
    let mut venue = Venue::in_sites(SLOT, |id| match id.role {
        Role::Sequencer | Role::Archive | Role::Ledger => Site(id.index),
        _ => Site(id.index % 2),
    });
    let is_lost = |id: &NodeId| id.index == 2 && matches!(id.role, Role::Sequencer | Role::Archive);
    let lost = Vec::from_iter(venue.run.cluster.nodes().into_iter().filter(is_lost));
    lost.into_iter().for_each(|id| venue.run.cluster.kill(id));
    venue.run.cluster.pause(3 * SECOND);
    venue.run.cluster.store.set_condition(Condition::Away);
    venue.assert_trades_for(3 * lease_term(SLOT));
}

#[test]
fn of_two_recoveries_that_go_on_from_one_generation_only_one_finishes() {
    let mut venue = Venue::new(SLOT);
    let (slow_store, quick_store) = (venue.copy_store(), venue.copy_store());
    let slow = venue.with_store(&slow_store, keelhaul_recovery::rehearse);
    let (quick, _) = venue.recover(&quick_store, true).unwrap();
    let reason = venue.finish(&slow_store, slow, true).unwrap_err();
    assert!(reason.contains("another recovery has just"), "{reason}");
    assert!(slow_store.list("generations").unwrap().is_empty(), "the loser counts in its store");
    venue.assert_successor_works(quick_store, quick);
}

#[test]
fn a_succession_that_a_rewrite_drops_is_appended_again_and_the_wait_begins_anew() {
    let mut venue = Venue::new(SLOT);
    let (store, links) = (venue.isolate(), venue.links_to_ledger());
    // For a term and more each one is dropped, and the old venue reaches the ledger just while that holds none.
    let until = venue.run.cluster.world.now() + 2 * lease_term(SLOT);
    venue.run.cluster.meanwhile.push(Box::new(move |cluster| {
        if cluster.world.now() < until && !cluster.head().unwrap().recent.is_empty() {
            let rewrite = Request::Rewrite(Rewrite { depth: 2, replace: false });
            cluster.ask_ledger(links[0].1, Author::Venue, rewrite);
            cluster.world.run_for(SLOT / 3);
            cluster.world.heal();
            cluster.world.run_for(2 * SLOT);
            links.iter().for_each(|&(from, to)| cluster.world.cut(from, to));
            cluster.world.run_for(SLOT / 3);
        }
    }));
    let (recovered, ended) = venue.recover(&store, true).unwrap();
    assert_eq!(venue.final_name(), recovered.name);
    assert!(*venue.acknowledged.borrow().last().unwrap() > until);
    venue.assert_was_silent_from(ended);
}

#[test]
fn neither_a_drill_nor_a_thiefs_succession_keeps_a_take_over_from_its_end() {
    let mut venue = Venue::new(SLOT);
    let (store, drill_store) = (venue.copy_store(), venue.copy_store());
    let (drill, _) = venue.recover(&drill_store, false).unwrap();
    venue.with_store(&store, |thief| {
        let cut = BatchEnd { batch: BatchNumber(u64::MAX), seq: Seq(u64::MAX) };
        let succession = Succession { previous: drill.name, name: GenerationName([255; 16]), cut };
        let standing = thief.ledger.standing().unwrap();
        assert!(thief.ledger.append_succession(&thief.signing_key, &standing, succession).unwrap());
    });
    let before = store.list("").unwrap();
    let reason = venue.recover(&store, false).unwrap_err();
    assert!(reason.contains("--take-over") && store.list("").unwrap() == before, "{reason}");
    let (recovered, _) = venue.recover(&store, true).unwrap();
    venue.assert_successor_works(store, recovered);
}

#[test]
fn a_recovery_that_dies_at_any_of_its_waits_is_finished_by_the_next_which_waits_for_itself() {
    let mut venue = Venue::new(SLOT);
    let store = venue.isolate();
    let (own, mut life, mut death_count) = (venue.run.cluster.store.clone(), 1, 0);
    let (recovered, ended) = loop {
        let mut steps_left = life;
        venue.run.cluster.meanwhile.push(Box::new(move |_| {
            steps_left -= 1;
            if steps_left == 0 {
                panic::resume_unwind(Box::new(()));
            }
        }));
        // The last runs are not told to take over, as their own store shows whose the ledger's generation is.
        let take_over = venue.final_name() == GenerationName::default();
        let outcome = panic::catch_unwind(panic::AssertUnwindSafe(|| venue.recover(&store, take_over)));
        venue.run.cluster.meanwhile.truncate(1);
        venue.run.cluster.store = own.clone();
        match outcome {
            Ok(finished) => break finished.unwrap(),
            Err(death) => assert!(death.is::<()>()),
        }
        (life, death_count) = (life + 1 + life / 2, death_count + 1);
    };
    assert!(death_count > 10 && recovered.generation > 5);
    venue.assert_was_silent_from(ended);
    venue.assert_successor_works(store, recovered);
}

#[test]
fn an_old_venue_without_sequencers_answers_no_repeat_once_its_archives_see_a_successor() {
    let mut venue = Venue::new(SLOT);
    let cluster = &mut venue.run.cluster;
    cluster.meanwhile.pop();
    cluster.pause(5 * SECOND);
    cluster.take_replies();
    let Call::Submit(payment) = payment() else { unreachable!() };
    let id = RequestId::new(cluster.world.wall_clock().0, 1);
    let request = Submission { reference: Some(Reference::Id(BrokerId::VENUE, id)), ..payment };
    let is_acknowledged = |venue: &mut Venue| {
        venue.run.cluster.pause(6 * SECOND);
        venue.run.cluster.call_and_wait(Call::Submit(request.clone())).is_ok()
    };
    assert!(is_acknowledged(&mut venue));
    venue.set_sequencers_paused(true);
    assert!(is_acknowledged(&mut venue));
    let copy = venue.copy_store();
    venue.recover(&copy, true).unwrap();
    assert!(!is_acknowledged(&mut venue));
}
