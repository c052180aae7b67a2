//! Whichever sequencers' logs survive, `recover` keeps a prefix of the history that brokers were told.

use keelhaul_state::Serial;

use super::*;

impl Run {
    /// The leader appends alone and dies, with the gateways that could propose its bundles again. The others go on.
    fn overrule_leader(&mut self) -> Result<(), Violation> {
        let sequencers = self.cluster.of(Role::Sequencer);
        let leader = *sequencers.iter().find(|&&id| self.cluster.report(id).leader).unwrap();
        for (&from, &to) in sequencers.iter().flat_map(|from| std::iter::repeat(from).zip(&sequencers)) {
            self.cluster.world.cut(from, to);
        }
        self.is_trading = true;
        self.pass(Duration::from_millis(300))?;
        self.nemesis.keep_down(&[vec![leader], self.cluster.of(Role::Gateway)].concat(), &mut self.cluster);
        self.cluster.world.heal();
        self.nemesis.release();
        self.nemesis.keep_down(&[leader], &mut self.cluster);
        self.stop_roles(|role| role == Role::Poster)?;
        self.trade_until("executed_seq", self.highest("executed_seq") + 200).map(drop)
    }
}

#[test]
fn a_recovery_from_any_set_of_logs_keeps_a_true_prefix_and_lists_the_rest() -> Result<(), Violation> {
    let mut run = Run::forgetful()?;
    run.cluster.scenario.request_gap = Duration::from_millis(4);
    let common = run.trade_until("executed_seq", 100)?;
    run.stop_roles(|role| role == Role::Poster)?;
    let (store, old_copy) = (run.cluster.store.clone(), run.stock());
    run.overrule_leader()?;
    run.restock(&old_copy);
    let (sequencers, acknowledged) = (run.cluster.of(Role::Sequencer), run.highest("executed_seq"));
    let reports = Vec::from_iter(remains::subsets(&sequencers).map(|logs| (run.rehearse(&logs), logs)));

    run.cluster.store = store;
    run.nemesis.release();
    run.heal()?;
    let end = run.await_finality()?;
    let (log, mut left_out_count) = (run.cluster.export(end)?, 0);
    for (report, logs) in reports {
        let (kept, mut serial) = (report.kept.unwrap(), Serial::new());
        log.iter()
            .take(kept.kept_through as usize)
            .for_each(|(transaction, _)| _ = serial.execute(transaction));
        assert_eq!(kept.root, serial.root().map(|byte| format!("{byte:02x}")).concat(), "{logs:?}");
        let is_followed = kept.is_end_known || kept.has_old_witness;
        assert!(kept.is_end_known || logs.len() < sequencers.len());
        assert_eq!(is_followed, 2 * logs.len() > sequencers.len(), "{logs:?}");
        assert!(kept.kept_through >= if is_followed { acknowledged } else { common }, "{logs:?}");
        assert!(is_followed || kept.certain_through == kept.kept_through, "{logs:?}");
        left_out_count += kept.left_out.len();
    }
    assert!(left_out_count > 0, "the old leader alone holds some requests");
    Ok(())
}

#[test]
fn beside_old_copies_an_overruled_end_is_never_kept_unasked_and_is_left_out_on_the_operators_word()
-> Result<(), Violation> {
    let mut run = Run::forgetful()?;
    run.cluster.scenario.request_gap = Duration::from_millis(4);
    run.trade_until("executed_seq", 100)?;
    run.stop_roles(|role| role == Role::Poster)?;
    let (common, old_store) = (run.highest("executed_seq"), run.stock());
    let sequencers = run.cluster.of(Role::Sequencer);
    let followers = Vec::from_iter(sequencers.iter().copied().filter(|&id| !run.cluster.report(id).leader));
    let copies = Vec::from_iter(followers.iter().map(|&id| (id, run.cluster.drive(id).disk.snapshot())));
    run.overrule_leader()?;
    run.stop_roles(|role| role != Role::Ledger)?;
    copies.iter().for_each(|(id, copy)| run.cluster.drive(*id).disk.restore(copy));
    run.restock(&old_store);
    run.with_sources(&sequencers, |sources| {
        sources.assurances.are_folders_current = None;
        let rehearsal = keelhaul_recovery::rehearse(sources);
        assert!(
            rehearsal
                .report
                .kept
                .as_ref()
                .is_some_and(|it| it.kept_through > common && it.may_keep_overruled)
        );
        let refusal = rehearsal.ensure_way_is_clear(sources, true).unwrap_err().to_string();
        assert!(refusal.contains("--folders old") && rehearsal.report.warnings.contains(&refusal));
    });
    let mut recover = |survivors| {
        run.with_sources(survivors, |sources| {
            sources.assurances.are_folders_current = Some(false);
            let rehearsal = keelhaul_recovery::rehearse(sources);
            let (recovered, report) = keelhaul_recovery::recover(sources, rehearsal).unwrap();
            (recovered.keys.recoveries.kept_since(Default::default()), report.kept.unwrap())
        })
    };
    // The second run has only what the first left in the store, as after an interruption.
    for (told, kept) in [recover(&sequencers), recover(&[])] {
        assert_eq!((told, kept.certain_through, kept.is_end_known), (Some(common), common, false));
        assert!(kept.kept_through == common && !kept.left_out.is_empty());
    }
    Ok(())
}

#[test]
fn a_request_that_is_struck_after_the_surviving_log_ends_is_never_vouched_for() -> Result<(), Violation> {
    let (true_count, false_count) = rehearse_among_strikes(|run| {
        let kept = run.rehearse(&run.cluster.of(Role::Sequencer)[..1]).kept.unwrap();
        assert_eq!(kept.may_keep_struck, kept.certain_through < kept.kept_through, "{kept:?}");
        assert!(!kept.to_string().contains("--folders old"), "that would leave nothing out");
        kept
    })?;
    assert!(true_count > 0 && false_count > 0, "an uncertain end can be either");
    Ok(())
}

#[test]
fn all_the_logs_together_rule_out_a_later_strike_only_if_they_are_said_to_be_current() -> Result<(), Violation>
{
    let (true_count, false_count) = rehearse_among_strikes(|run| {
        let logs = run.cluster.of(Role::Sequencer);
        assert!(!run.rehearse(&logs).kept.is_some_and(|kept| kept.is_end_known && kept.may_keep_struck));
        run.with_sources(&logs, |sources| {
            sources.assurances.are_folders_current = None;
            keelhaul_recovery::rehearse(sources).report.kept.unwrap()
        })
    })?;
    assert!(true_count + false_count > 100, "at most moments some request does not stand yet");
    Ok(())
}

/// Logs are read at many moments, and what would be kept of them is held to what the venue went on to do. It counts the
/// uncertain ends that were true, and those that were false.
fn rehearse_among_strikes(
    rehearse: fn(&mut Run) -> keelhaul_recovery::Kept,
) -> Result<(u32, u32), Violation> {
    let mut run = Run::forgetful_but(|scenario| {
        (scenario.traffic, scenario.has_strikes, scenario.request_gap) =
            ("conflict", true, Duration::from_millis(10));
        (scenario.resolver.strike_after_us, scenario.resolver.speculation_cost_min) = (60, u64::MAX);
        // Nothing is pruned, so the log alone has the whole history.
        scenario.sequencer.segment_bytes = 4 << 20;
    })?;
    run.stop_roles(|role| role == Role::Poster)?;
    let (old_copy, mut rehearsals) = (run.stock(), Vec::new());
    keelhaul_engine::simulate_slow_calls(true);
    run.is_trading = true;
    for _ in 0..200 {
        run.pass(POLL_PERIOD)?;
        let store = run.cluster.store.clone();
        run.restock(&old_copy);
        rehearsals.push(rehearse(&mut run));
        run.cluster.store = store;
    }
    run.nemesis.release();
    run.heal()?;
    let end = run.await_finality()?;
    let mut serial = Serial::new();
    let root_of = |serial: &mut Serial| serial.root().map(|byte| format!("{byte:02x}")).concat();
    let mut roots = vec![root_of(&mut serial)];
    for (transaction, _) in run.cluster.export(end)? {
        serial.execute(&transaction);
        roots.push(root_of(&mut serial));
    }
    let (mut true_count, mut false_count) = (0, 0);
    for kept in rehearsals {
        let is_true = roots.get(kept.kept_through as usize) == Some(&kept.root);
        assert_eq!(kept.may_keep_struck, kept.to_string().contains("struck"));
        assert!(is_true || kept.may_keep_struck, "{kept:?}");
        true_count += u32::from(is_true && kept.may_keep_struck);
        false_count += u32::from(!is_true);
    }
    println!("of the uncertain ends, {true_count} were true and {false_count} false");
    Ok((true_count, false_count))
}
