//! Faults that come in the few milliseconds between an objection and its ruling, which chance alone would seldom hit.

use std::time::Duration;

use keelhaul_history_checker::{FaultKind, Violation};
use keelhaul_protocol::Role;

use super::{Run, STEP};
use crate::{count, scenario::pick};

const KINDS: [FaultKind; 9] = {
    use FaultKind::*;
    [Kill, Kill, Pause, Pause, Slow, Isolate, CutOneWay, KillLeader, RoughNetwork]
};
/// How many objections are disturbed at a time, and how many steps each is awaited.
const OBJECTIONS: usize = 3;
const STEPS_MAX: usize = 250;

impl Run {
    pub(super) fn disturb_objections(&mut self) -> Result<(), Violation> {
        for _ in 0..OBJECTIONS {
            if self.await_objection()? {
                let duration = Duration::from_millis(pick(&mut self.rng, &[3, 20, 100, 100, 1_200]));
                let usual_focus = std::mem::replace(&mut self.nemesis.focus, Role::Resolver);
                self.nemesis.inject(pick(&mut self.rng, &KINDS), duration, &mut self.cluster);
                self.nemesis.focus = usual_focus;
                count(&mut self.coverage, "faults during objections", 1);
            }
        }
        Ok(())
    }

    fn await_objection(&mut self) -> Result<bool, Violation> {
        let before = self.fork_detector.borrow().objection_count;
        for _ in 0..STEPS_MAX {
            self.pass(STEP)?;
            if self.fork_detector.borrow().objection_count > before {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
