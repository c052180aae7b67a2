//! A store that refuses or fails, in any call and in any folder, costs no object its bytes and is never called damaged.

use std::{
    collections::BTreeSet,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
};

use keelhaul_protocol::NodeId;
use keelhaul_recovery::{Condition, Kept, Recovered};
use keelhaul_store::{Call, Fault, MemoryStore};

use super::{remains::Objects, *};
use crate::history::REFUSED_FOLDERS;

const READS: [Call; 3] = [Call::Read, Call::Size, Call::List];

fn refuse(store: &MemoryStore, refused: Call, folder: &'static str, fault: Fault) {
    store.fail_when(move |call, key| (call == refused && key.starts_with(folder)).then_some(fault));
}

/// Makes the calls with these numbers fail, and gives the count of all calls.
fn fail_calls(store: &MemoryStore, numbers: Range<u64>, fault: Fault) -> Arc<AtomicU64> {
    let count = Arc::new(AtomicU64::new(0));
    let counter = count.clone();
    store.fail_when(move |_, _| numbers.contains(&counter.fetch_add(1, Ordering::Relaxed)).then_some(fault));
    count
}

fn assert_none_destroyed(before: &Objects, store: &MemoryStore, case: &str) {
    let left = BTreeSet::from_iter(store.all_bytes());
    // A lease is rewritten every second.
    let destroyed =
        before.iter().find(|(key, bytes)| !key.starts_with("leases") && !left.contains(&bytes[..]));
    assert_eq!(destroyed.map(|(key, _)| key), None, "{case}");
}

/// What must not depend on whether the store was willing.
fn essence(kept: &Kept) -> String {
    format!("{} {} {:?}", kept.kept_through, kept.root, kept.bridged)
}

impl Run {
    /// A venue whose oldest transactions are in the tables alone.
    fn pruned() -> Result<Self, Violation> {
        let mut run = Self::forgetful()?;
        run.cluster.scenario.request_gap = Duration::from_millis(120);
        let stored = run.trade_until("history_files_total", 2)?;
        run.trade_until("pruned_seq", stored)?;
        run.pass(Duration::from_secs(8))?;
        run.trade_until("history_files_total", run.highest("history_files_total") + 3)?;
        Ok(run)
    }

    fn try_recovery(&mut self, survivors: &[NodeId]) -> Result<(Recovered, Kept), String> {
        self.try_recovery_with(survivors, || {})
    }

    fn try_recovery_with(
        &mut self,
        survivors: &[NodeId],
        after_rehearsal: impl FnOnce(),
    ) -> Result<(Recovered, Kept), String> {
        self.with_sources(survivors, |sources| {
            sources.store = sources.store.clone().patient();
            let rehearsal = keelhaul_recovery::rehearse(sources);
            after_rehearsal();
            let outcome = keelhaul_recovery::recover(sources, rehearsal);
            outcome
                .map(|(recovered, report)| (recovered, report.kept.unwrap()))
                .map_err(|it| format!("{it:#}"))
        })
    }

    fn tables(&self) -> Objects {
        self.stock()
            .into_iter()
            .filter(|(key, _)| key.starts_with("transactions") || key.starts_with("legs"))
            .collect()
    }

    /// Lets the store work again, and holds the tables to what they were and to one-at-a-time execution.
    fn assert_unharmed(&mut self, tables: &Objects, case: &str) -> Result<(), Violation> {
        self.store_faults.end(&self.cluster.store);
        self.heal()?;
        let end = self.await_finality()?;
        self.wait(|run| {
            (run.highest("history_stored_seq") < end.0).then(|| format!("{case}: storing stalls"))
        })?;
        let now = self.tables();
        assert_eq!(tables.keys().find(|&key| now.get(key) != tables.get(key)), None, "{case}");
        let counters = ["backup_damage_total", "history_damage_total", "history_lost_files"];
        assert_eq!(counters.map(|it| self.highest(it)), [0; 3], "{case}");
        let log = self.cluster.export(end)?;
        history::check(&mut self.cluster, &log, &mut self.rng)
    }
}

/// A venue that has stopped. Its last file of transactions is damaged, so a recovery has things to set aside.
fn wreck() -> Result<(Run, Objects), Violation> {
    let mut run = Run::pruned()?;
    run.stop_roles(|role| role != Role::Ledger)?;
    let last = run.cluster.store.list("transactions").unwrap().pop().unwrap();
    run.cluster.store.put(&last.key, "rubbish".into()).unwrap();
    let objects = run.stock();
    Ok((run, objects))
}

#[test]
fn whichever_call_fails_a_recovery_destroys_nothing_and_keeps_as_much_or_stops() -> Result<(), Violation> {
    std::thread::scope(|scope| {
        let sweeps =
            Vec::from_iter((0..SWEEPS).map(|first| scope.spawn(move || fail_calls_in_turn(first as u64))));
        sweeps.into_iter().try_for_each(|sweep| sweep.join().unwrap())
    })
}

/// So many threads share the calls between them.
const SWEEPS: usize = 8;

fn fail_calls_in_turn(first: u64) -> Result<(), Violation> {
    let (mut run, objects) = wreck()?;
    let count = fail_calls(&run.cluster.store, 0..0, Fault::Passing);
    // The recovery itself repeats every kind of call that its rehearsal makes.
    let expected = essence(&run.try_recovery_with(&[], || count.store(0, Ordering::Relaxed)).unwrap().1);
    let call_count = count.load(Ordering::Relaxed);
    assert!(!run.cluster.store.list("set-aside/1/transactions").unwrap().is_empty());
    for number in (first..call_count).step_by(SWEEPS) {
        for (fault, length) in [(Fault::Refused, 1), (Fault::BadSector, 2), (Fault::Passing, 10)] {
            let case = format!("{fault:?} at call {number} of {call_count}");
            run.restock(&objects);
            let store = run.cluster.store.clone();
            let outcome =
                run.try_recovery_with(&[], || _ = fail_calls(&store, number..number + length, fault));
            assert_none_destroyed(&objects, &run.cluster.store, &case);
            let (_, kept) = outcome.unwrap_or_else(|error| {
                assert!(fault != Fault::Passing && error.contains("a simulated failure"), "{case}: {error}");
                run.store_faults.end(&run.cluster.store);
                run.try_recovery(&[]).unwrap_or_else(|error| panic!("{case}, run again: {error}"))
            });
            assert_eq!(essence(&kept), expected, "{case}");
            assert_none_destroyed(&objects, &run.cluster.store, &case);
        }
    }
    Ok(())
}

#[test]
fn a_bad_sector_beyond_the_tables_end_stops_a_recovery_only_if_it_may_hide_more() -> Result<(), Violation> {
    let mut run = Run::pruned()?;
    run.stop_roles(|role| role != Role::Ledger)?;
    let keys_in = |run: &Run, folder| {
        Vec::from_iter(run.cluster.store.list(folder).unwrap().into_iter().map(|object| object.key))
    };
    let spoil = |run: &Run, bad: String| {
        let fault = move |call, key: &str| (call == Call::Read && key == bad).then_some(Fault::BadSector);
        run.cluster.store.fail_when(fault);
    };
    let [transactions, legs, index] = ["transactions", "legs", "index"].map(|it| keys_in(&run, it));
    let whole = run.stock();
    // Without the oldest files there is a gap too, which the base ledger fills.
    for lost in [&transactions[transactions.len() - 2..], &transactions[..]] {
        run.restock(&whole);
        lost.iter().for_each(|key| run.cluster.store.delete(key).unwrap());
        let (objects, expected) = (run.stock(), run.rehearse(&[]).kept.unwrap());
        assert!(!expected.is_end_known && (lost.len() == 2 || !expected.bridged.is_empty()));
        let (last_legs, earlier_legs) = legs.split_last().unwrap();
        for key in index.iter().chain(earlier_legs) {
            spoil(&run, key.clone());
            let (_, kept) = run.try_recovery(&[]).unwrap_or_else(|error| panic!("{error}"));
            assert_eq!(essence(&kept), essence(&expected), "{key}");
            assert_none_destroyed(&objects, &run.cluster.store, key);
            run.store_faults.end(&run.cluster.store);
            run.restock(&objects);
        }
        // Now nothing says where the last file ends.
        index.iter().for_each(|key| run.cluster.store.delete(key).unwrap());
        spoil(&run, last_legs.clone());
        let refusal = run.rehearse(&[]).refusal.unwrap();
        assert!(refusal.contains("may hold later transactions") && refusal.contains(last_legs), "{refusal}");
        run.store_faults.end(&run.cluster.store);
    }
    Ok(())
}

/// Each folder takes half a minute of a core, so each gets a thread.
fn for_each_refused_folder(check: fn(&'static str) -> Result<(), Violation>) -> Result<(), Violation> {
    std::thread::scope(|scope| {
        let checks = REFUSED_FOLDERS.map(|folder| scope.spawn(move || check(folder)));
        checks.into_iter().try_for_each(|check| check.join().unwrap())
    })
}

#[test]
fn whichever_folder_is_refused_a_recovery_names_it_or_does_as_well_without() -> Result<(), Violation> {
    for_each_refused_folder(recover_without)
}

fn recover_without(folder: &'static str) -> Result<(), Violation> {
    let mut recovered_cases = Vec::new();
    for (call, has_logs) in READS.into_iter().flat_map(|call| [(call, false), (call, true)]) {
        let (mut run, case) = (Run::pruned()?, format!("{call:?} of `{folder}`, with logs: {has_logs}"));
        run.stop_roles(|role| role != Role::Ledger)?;
        let survivors = if has_logs { run.cluster.of(Role::Sequencer) } else { Vec::new() };
        let (objects, tables) = (run.stock(), run.tables());
        let expected = essence(&run.rehearse(&survivors).kept.unwrap());
        refuse(&run.cluster.store, call, folder, Fault::Refused);
        let report = run.rehearse(&survivors);
        assert!(report.sources.iter().all(|it| it.condition != Condition::Damaged), "{case}: {report}");
        match run.try_recovery(&survivors) {
            Err(error) => {
                assert!(error.contains(folder) && error.contains("is refused"), "{case}: {error}");
                run.store_faults.end(&run.cluster.store);
                assert!(run.stock() == objects, "{case}: {error}");
            }
            Ok((recovered, kept)) => {
                assert_eq!(essence(&kept), expected, "{case}");
                assert_none_destroyed(&objects, &run.cluster.store, &case);
                run.cluster.generation = recovered.generation;
                run.start_anew(recovered);
                run.is_trading = true;
                run.pass(Duration::from_secs(8))?;
                run.assert_unharmed(&tables, &case)?;
                recovered_cases.push((call, has_logs));
            }
        }
    }
    let is_a_cold_old_file = folder == REFUSED_FOLDERS[2];
    assert!(!is_a_cold_old_file || recovered_cases.contains(&(Call::Read, false)), "{recovered_cases:?}");
    Ok(())
}

#[test]
fn whichever_folder_is_refused_a_live_venue_trades_on_and_harms_nothing() -> Result<(), Violation> {
    for_each_refused_folder(|folder| {
        let mut run = Run::pruned()?;
        for (call, fault) in READS.into_iter().flat_map(|it| [(it, Fault::Refused), (it, Fault::Passing)]) {
            let (tables, case) = (run.tables(), format!("{fault:?} for {call:?} of `{folder}`"));
            refuse(&run.cluster.store, call, folder, fault);
            run.trade_until("executed_seq", run.highest("executed_seq") + 100)?;
            run.pass(Duration::from_secs(6))?;
            if (call, folder) == (Call::Read, "transactions") {
                assert!(run.highest("history_unchecked_files") > 0, "{case}");
            }
            // This archive must refill from what the store will give.
            let archive = run.cluster.of(Role::Archive)[0];
            run.nemesis.keep_down(&[archive], &mut run.cluster);
            run.cluster.drive(archive).disk.wipe();
            run.nemesis.release();
            run.trade_until("executed_seq", run.highest("executed_seq") + 100)?;
            run.assert_unharmed(&tables, &case)?;
        }
        Ok(())
    })
}

#[test]
fn whichever_read_of_a_disk_fails_a_recovery_stops() -> Result<(), Violation> {
    let (mut run, _) = wreck()?;
    for node in [Role::Archive, Role::Sequencer].map(|role| run.cluster.of(role)[0]) {
        let disk = run.cluster.drive(node).disk.clone();
        for number in 0.. {
            disk.fail_read(Some(number));
            let refusal = run.rehearse(&[node]).refusal;
            if disk.fail_read(None).is_some() {
                assert!(number > 2 && refusal.is_none(), "{node} was read {number} times: {refusal:?}");
                break;
            }
            assert!(
                refusal.as_ref().is_some_and(|it| it.contains("simulated")),
                "{node}, {number}: {refusal:?}"
            );
        }
    }
    Ok(())
}

/// A venue's jobs come round again and again, so a failure of one call in so many falls on all their steps in turn.
#[test]
fn whichever_single_calls_fail_a_live_venue_harms_nothing() -> Result<(), Violation> {
    for period in [2, 3, 5, 7, 11, 13] {
        let mut run = Run::pruned()?;
        for refused in [Call::Read, Call::Size, Call::List, Call::Change, Call::Answer] {
            let (tables, mut count) = (run.tables(), 0);
            run.cluster.store.fail_when(move |call, _| {
                count += u64::from(call == refused);
                (call == refused && count.is_multiple_of(period)).then_some(Fault::Refused)
            });
            run.is_trading = true;
            run.pass(Duration::from_secs(8))?;
            run.assert_unharmed(&tables, &format!("one {refused:?} in {period}"))?;
        }
    }
    Ok(())
}
