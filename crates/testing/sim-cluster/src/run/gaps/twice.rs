//! Two disasters in a row, each of which leaves gaps anywhere, under any clocks.

use std::collections::BTreeMap;

use keelhaul_archive::Remains;
use keelhaul_clearing::{Date, Operation};
use keelhaul_protocol::{
    keys::{KeyGrant, KeyProof},
    log::StreamId,
};
use keelhaul_sequencing::Registry;

use super::{clocks::under_id, *};

const HOUR: u64 = 3_600_000;

/// What a venue's key has sent so far.
#[derive(Default)]
struct Story {
    applied: Vec<(Submission, Results)>,
    expired: Vec<Submission>,
    next_numbers: BTreeMap<StreamId, u64>,
    /// How far the venue's time is ahead of the true one, plus 9 hours.
    lead: u64,
}

impl Story {
    fn time(&self, run: &Run) -> u64 {
        run.true_time() + self.lead - 9 * HOUR
    }

    fn pick_time(&mut self, run: &mut Run) -> u64 {
        self.lead = pick(&mut run.rng, &[0, 9 * HOUR - 100_000, 9 * HOUR, 9 * HOUR + 100_000, 720 * HOUR]);
        self.time(run)
    }

    fn pay(&mut self, run: &mut Run, reference: Option<Reference>) {
        let number = (self.applied.len() + self.expired.len()) as u64;
        let mut request = Submission { reference, ..run.requests(number..number + 1).remove(0) };
        // Batches end within some requests, before dates of which some are in the past.
        let mut lines = Vec::from_iter(request.transactions.iter());
        for place in [&[][..], &[], &[0], &[30, 31, 69]][number as usize % 4] {
            lines[*place].operation = Operation::SetDate { date: Date(number as u32 + *place as u32 % 7) };
        }
        request.transactions = lines.iter().collect();
        match run.send(std::slice::from_ref(&request)).remove(0) {
            Ok(results) => self.applied.push((request, results)),
            Err(Code::Expired) => self.expired.push(request),
            Err(code) => assert!(request.reference.is_some_and(|it| it.id().is_some()), "it got {code:?}"),
        }
    }

    fn close_a_file(&mut self, run: &mut Run, has_lines: bool) {
        let stream = StreamId { broker: BrokerId::VENUE, name: format!("file-{}", self.applied.len()) };
        if has_lines {
            self.pay(run, Some(Reference::Stream(stream.clone(), 1)));
        }
        let request = run.closing(&stream, 1 + u64::from(has_lines) * REQUEST_SIZE);
        let results = run.send(std::slice::from_ref(&request)).remove(0).unwrap();
        self.applied.push((request, results));
    }

    fn go_on(&mut self, run: &mut Run) -> Result<(), Violation> {
        let (venue, author) = (BrokerId::VENUE, run.requests(0..1)[0].key);
        let stream = StreamId { broker: venue, name: format!("desk-{}", run.rng.random_range(0..20)) };
        match run.rng.random_range(0..14) {
            12 | 13 => run.post_as_a_thief(),
            0 => {
                let time = self.pick_time(run);
                run.set_time(time)?;
            }
            1 | 2 => {
                let expires = Some(Timestamp(self.time(run) + pick(&mut run.rng, &[HOUR, 1_000 * HOUR])));
                let grant =
                    run.rng.random_bool(0.7).then_some(KeyGrant { expires, ..KeyGrant::full(BrokerId(1)) });
                let epoch = run.cluster.keys.recoveries.key_epoch();
                run.cluster.call_and_wait(Call::SetKey {
                    key: KeyProof::of(&epoch.key([run.rng.random_range(1..9); 32])).key_id(),
                    grant,
                    author,
                })?;
            }
            kind @ (3 | 4) => self.close_a_file(run, kind == 3),
            5..8 => {
                let id = RequestId::new(
                    self.time(run) - pick(&mut run.rng, &[0, 0, 50_000, 70_000, HOUR]),
                    run.rng.random(),
                );
                self.pay(run, Some(Reference::Id(venue, id)));
            }
            _ => {
                let next = self.next_numbers.entry(stream.clone()).or_insert(1);
                let number = std::mem::replace(next, *next + REQUEST_SIZE);
                self.pay(run, Some(Reference::Stream(stream, number)));
            }
        }
        run.pass_some(1..400)
    }

    /// Each id is sent again just when the clocks make it seem fresh, for its own payments and for others.
    fn resend_all(&self, run: &mut Run) -> Result<(), Violation> {
        let (other, mut time) = (run.requests(999..1_000).remove(0), 0_u64);
        let applied = self.applied.iter().map(|(request, results)| (request, Some(results)));
        for (request, results) in applied.chain(self.expired.iter().map(|request| (request, None))) {
            let Some(reference) = &request.reference else { continue };
            if let Some(id) = reference.id() {
                if time.abs_diff(id.made_at_ms()) > 5_000 {
                    time = id.made_at_ms();
                    run.set_time(time)?;
                }
                assert!(run.try_one(under_id(&other, id)).is_err(), "an id was used twice");
            }
            let answer = run.send(&[Submission { key: other.key, ..request.clone() }]).remove(0);
            let is_right = match (&answer, results) {
                (Ok(again), _) => Some(again) == results,
                (Err(Code::Unavailable), _) => reference.id().is_some(),
                (Err(code), _) => *code == Code::Expired && results.is_none(),
            };
            assert!(is_right, "{reference:?} got {:?}", answer.map(|results| results[0]));
        }
        run.set_time(self.time(run))
    }
}

impl Run {
    /// What the backup makes of the registry, without its ids, at the last seal and at each entry after that.
    fn last_registries(&self) -> Vec<Registry> {
        let mut backup = Remains::of_backup(&self.cluster.venue_store()).unwrap();
        let oldest = backup.checkpoints().iter().copied().min_by_key(|it| it.index);
        let mut registry = oldest.map(|it| backup.load(it).unwrap().unwrap().1).unwrap_or_default();
        let mut last = Vec::new();
        loop {
            last.extend((registry.sealed() == backup.end.seq).then(|| registry.clone().without_ids()));
            let next = registry.position().index.next();
            let Some(record) = backup.next_record(|end| end.index >= next).unwrap() else { return last };
            registry.admit(next, record.link(), &record.command).unwrap();
        }
    }
}

#[test]
fn ids_aside_two_recoveries_across_any_gaps_under_any_clocks_restore_the_true_registry()
-> Result<(), Violation> {
    let mut sources = Vec::new();
    for seed in 0..24 {
        println!("seed {seed}");
        let mut run = quiet_venue_with(keelhaul_archive::Settings::small())?;
        keelhaul_sequencing::simulate_streams_kept(STREAMS_KEPT_FEW);
        run.rng = SeededRng::seed_from_u64(seed);
        run.clock_faults.end();
        let mut story = Story::default();
        let time = story.pick_time(&mut run);
        run.set_time(time)?;
        for _ in 0..2 {
            (0..40).try_for_each(|_| story.go_on(&mut run))?;
            story.pay(&mut run, None);
            run.await_finality()?;
            run.strike(Loss::Everything)?;
            let truth = run.last_registries();
            let pieces = format!("backup/{}/pieces", run.cluster.generation);
            for (folder, shares) in
                [("backup", [0.0, 1.0, 1.0]), (&pieces, [0.3, 0.6, 1.0]), ("transactions", [0.0, 0.4, 1.0])]
            {
                let (share, mut objects) = (pick(&mut run.rng, &shares), run.objects(folder));
                objects.retain(|_| run.rng.random_bool(share));
                run.delete(&objects);
            }
            let (recovered, report) = run.rebuild();
            run.cluster.generation = recovered.generation;
            run.cluster.scenario.topology.generation_name = recovered.name;
            let found = run.last_registries().remove(0);
            assert!(truth.contains(&found), "{found:?}\nis not\n{:?}", truth[0]);
            let (kept, time) = (report.kept.unwrap(), story.pick_time(&mut run));
            run.resume_at(recovered, time)?;
            assert_eq!((kept.streams_lost_through, kept.are_all_ids_lost), (None, false));
            sources.extend(kept.bridged.iter().map(|it| it.from_ledger));
            story.resend_all(&mut run)?;
        }
    }
    assert!([false, true].iter().all(|source| sources.iter().filter(|&it| it == source).count() > 10));
    Ok(())
}
