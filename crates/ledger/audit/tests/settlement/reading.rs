//! Following the ledger, resuming an audit, and finding a header.

use std::{cell::RefCell, iter::repeat, path::Path, rc::Rc};

use keelhaul_audit::{Audit, Error, LedgerSource};
use keelhaul_base_ledger::Chain;
use keelhaul_protocol::{
    ledger::{Request, Response, Rewrite},
    settlement::BatchNumber,
};

use crate::{
    audit,
    stage::{History, SLOT, Shared, Stage},
    traffic,
};

/// The stage's chain, which moves on between one question and the next.
struct Live(Rc<RefCell<Shared>>);

impl LedgerSource for Live {
    fn ask(&mut self, request: Request) -> Result<Response, Error> {
        self.0.borrow_mut().chain.ask(request)
    }
}

fn posting() -> Stage {
    let mut stage = Stage::new(1, Rc::new(History::new(traffic(7, 6000), repeat(100))));
    stage.segment_bytes = Some(15_000);
    stage.start_poster(0);
    stage
}

fn pass_slots_and_rewrite(stage: &mut Stage, round: u8) {
    stage.run_for(SLOT * 4);
    stage.chain().rewrite(Rewrite { depth: 1 + round % 2, replace: round % 4 < 2 }).unwrap();
}

#[test]
fn an_audit_follows_the_ledger_through_rewrites() {
    let mut stage = posting();
    let mut live = Live(stage.shared.clone());
    let mut audit = Audit::start(&mut live).unwrap();
    let mut transactions = Vec::new();
    for round in 0..8 {
        pass_slots_and_rewrite(&mut stage, round);
        audit.refresh().unwrap();
        transactions.extend(std::iter::from_fn(|| audit.step().unwrap()).map(|next| next.transaction));
        assert!(audit.has_caught_up());
    }
    assert!(stage.chain().head().rewrites >= 3);
    assert!(transactions == stage.history.transactions);
}

/// Audits on from the file if there is one, saves, and says how many transactions it executed.
fn audit_on(chain: &mut Chain, path: &Path) -> usize {
    let mut audit = if path.exists() { Audit::resume(chain, path) } else { Audit::start(chain) }.unwrap();
    let mut count = 0;
    while let Some(executed) = audit.step().unwrap() {
        count += 1;
        if executed.ends_batch && audit.has_caught_up() {
            audit.save(path).unwrap();
        }
    }
    count
}

#[test]
fn a_resumed_audit_executes_nothing_twice_and_comes_to_the_same() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("state");
    let mut stage = posting();
    let mut executed = 0;
    for round in 0..8 {
        pass_slots_and_rewrite(&mut stage, round);
        executed += audit_on(&mut stage.chain(), &path);
    }
    assert_eq!(executed, stage.history.transactions.len());

    let chain = &mut *stage.chain();
    let (afresh, _) = audit(chain).unwrap();
    let mut resumed = Audit::resume(chain, &path).unwrap();
    assert_eq!(resumed.step().unwrap(), None);
    assert_eq!(resumed.summary(), afresh);

    assert!(matches!(Audit::resume(&mut Chain::default(), &path), Err(Error::Unchecked(_))));
    let mut bytes = std::fs::read(&path).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    std::fs::write(&path, bytes).unwrap();
    assert!(matches!(Audit::resume(chain, &path), Err(Error::Unchecked(_))));
}

#[test]
fn every_anchored_header_is_found_among_the_fillers() {
    let mut stage = posting();
    (0..8).for_each(|round| pass_slots_and_rewrite(&mut stage, round));
    let found = |batch| stage.chain().anchored_header(BatchNumber(batch)).unwrap().map(|found| found.header);
    for header in &stage.history.headers {
        assert_eq!(found(header.number.0), Some(*header));
    }
    assert_eq!((found(0), found(61)), (None, None));
}
