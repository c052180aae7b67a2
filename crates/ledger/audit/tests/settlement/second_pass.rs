//! A fault of any kind halts the venue unasked if the referee finds it twice, and never if it finds it once.

use std::{cell::Cell, rc::Rc};

use keelhaul_audit::{LedgerSource, Referee};
use keelhaul_disk::SimulatedDisk;
use keelhaul_protocol::{
    Fatal, Io, Message, Node, NodeId, Report, Role, Time, Topology,
    ledger::{LedgerEntry, LedgerMessage, Reply, Response},
    settlement::BatchNumber,
};

use crate::{
    corrections::signed_chain,
    forgeries::{HALT_KEY, challenge, entries_of, forgeries, honest, start_referee},
    stage::{SLOT, Stage, node},
};

/// A referee whose first page of the ledger goes bad in its memory.
struct Misreading {
    referee: Referee,
    false_page: Option<Vec<LedgerEntry>>,
    has_alerted: Rc<Cell<bool>>,
}

impl Node for Misreading {
    fn receive(&mut self, from: NodeId, mut message: Message, io: &mut dyn Io) -> Result<(), Fatal> {
        if let Message::Ledger(LedgerMessage::Response { response, .. }) = &mut message
            && let Response { reply: Reply::Entries(page), head } = response
            && let Some(false_page) = self.false_page.take()
        {
            *page = false_page;
            page.retain(|entry| entry.height <= head.finalized.height);
        }
        self.referee.receive(from, message, io)
    }

    fn advance(&mut self, io: &mut dyn Io) -> Result<Time, Fatal> {
        let due = self.referee.advance(io);
        self.has_alerted.update(|it| it || self.report().metric("wrong_batch") == 3);
        due
    }

    fn check_invariants(&self) {
        self.referee.check_invariants();
    }

    fn reconfigure(&mut self, _: &Topology) {}

    fn report(&self) -> Report {
        self.referee.report()
    }
}

#[test]
fn a_fault_that_is_the_referees_own_upholds_no_challenge() {
    for (case, entries, _) in forgeries() {
        let (mut stage, id) = (Stage::new(1, Rc::new(honest())), node(Role::Referee, 0));
        *stage.chain() = signed_chain(&entries_of(&honest()));
        let referee = Referee::new(id, &stage.topology, HALT_KEY, Box::new(SimulatedDisk::new()));
        let false_page = Some(signed_chain(&entries).final_entries().cloned().collect());
        let has_alerted = Rc::new(Cell::new(false));
        stage.world.start(id, Misreading { referee, false_page, has_alerted: has_alerted.clone() });
        assert_eq!([4, 3].map(|batch| challenge(&mut stage, batch).wrong), [None; 2], "{case}");
        let report = stage.world.report(id).unwrap();
        assert!(has_alerted.get() && report.is_ready() && report.metric("wrong_batch") == 0, "{case}");
    }
}

#[test]
fn the_second_pass_runs_no_machine_code_of_the_first() {
    let text =
        "(module (func (export \"check\") (param i64 i64 i64 i64 i64 i64 i64) (result i64) i64.const 7319))";
    let module = keelhaul_rules::Module::new(wat::parse_str(text).unwrap().into());
    let mut runner = keelhaul_rule_engine::Runner::new();
    runner.compile(&module);
    let mut stage = Stage::new(1, Rc::new(honest()));
    *stage.chain() = signed_chain(&forgeries().into_iter().next().unwrap().1);
    start_referee(&mut stage);
    assert!(challenge(&mut stage, 4).wrong.is_some());
    runner.run(
        1,
        &module,
        &keelhaul_rules::Arguments {
            op: 1000,
            from: 1000,
            to: 1000,
            asset: 1000,
            quantity: 1000,
            price: 1000,
            param: 1000,
            cost_max: 1000,
        },
        &mut |_| None,
    );
    assert!(runner.awaits_compiler());
}

#[test]
fn every_forgery_that_is_signed_gets_its_verdict_unasked() {
    for (case, entries, defect) in forgeries() {
        let mut stage = Stage::new(1, Rc::new(honest()));
        *stage.chain() = signed_chain(&entries);
        start_referee(&mut stage);
        stage.run_for(SLOT / 4);
        let verdict = stage.chain().verdict(BatchNumber(3)).unwrap().expect(case);
        assert!(verdict.reason.ends_with(&defect.to_string()) && verdict.halt.is_some(), "{case}");
    }
}
