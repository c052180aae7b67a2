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
