//! Keeps the log from growing while the sequencers' or the archives' disks are nearly full.
//!
//! One full disk is one failed node, which the others do without. So the brake engages only when those with room are no
//! majority, or while the store is away: nothing can be deleted then, and every disk is on the same course.

use std::collections::BTreeMap;

use keelhaul_protocol::{
    NodeId, Role, Room, Time, Topology,
    api::{Code, Failure},
    timing::REPORT_TIMEOUT,
};

use crate::{admission::is_urgent, job::Task};

/// What a job would add to the log.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Growth {
    /// Ordinary transactions.
    Transactions,
    /// One of the venue's few urgent transactions, or a change to the keys.
    Urgent,
    /// The empty bundle that a read of the latest state waits for.
    Barrier,
}

impl Growth {
    pub fn of(task: &Task) -> Self {
        match task {
            Task::Submit { submission, .. } if !is_urgent(submission) => Self::Transactions,
            Task::Submit { .. } | Task::SetKey(..) => Self::Urgent,
            Task::Barrier(_) | Task::Expiry(_) | Task::CloseId(..) => Self::Barrier,
        }
    }
}

#[derive(Default)]
pub(crate) struct DiskBrake {
    /// The nodes that have lately said that they lack room. One that has room says nothing.
    warnings: BTreeMap<NodeId, (Room, Time)>,
}

impl DiskBrake {
    pub fn on_warning(&mut self, from: NodeId, room: Room, now: Time) {
        self.warnings.insert(from, (room, now));
    }

    /// Why a job is refused, if it is. `is_up` says which nodes are running, and `log_voters` how many sequencers vote.
    pub fn refusal(
        &self,
        growth: Growth,
        topology: &Topology,
        log_voters: impl Fn() -> Option<usize>,
        is_up: impl Fn(NodeId) -> bool,
        is_store_away: impl Fn() -> bool,
        now: Time,
    ) -> Option<Failure> {
        // The first half of the reserve is for reads and for the venue, and the second for getting out again.
        let limit = if growth == Growth::Transactions { Room::Low } else { Room::Spent };
        let is_full = |id: &NodeId| {
            self.warnings.get(id).is_some_and(|&(room, at)| room >= limit && now < at + REPORT_TIMEOUT)
        };
        let lacks_majority = |role: Role| {
            let voters =
                log_voters().filter(|_| role == Role::Sequencer).unwrap_or(topology.of(role).count());
            2 * topology.of(role).filter(|id| is_up(*id) && !is_full(id)).count() <= voters
        };
        let brakes = |id: &&NodeId| lacks_majority(id.role) || (limit == Room::Low && is_store_away());
        let node = self.warnings.keys().filter(|id| is_full(id)).find(brakes)?;
        let code = if growth == Growth::Barrier { Code::Unavailable } else { Code::StorageFull };
        Some(
            code.because(format_args!(
                "the disk of {node} is nearly full; the venue goes on when there is room"
            )),
        )
    }
}

#[test]
fn one_full_disk_of_three_brakes_nothing_while_newcomers_have_yet_to_start() {
    let nodes = Vec::from_iter((0..5).map(|index| NodeId { role: Role::Sequencer, index }));
    let mut brake = DiskBrake::default();
    brake.on_warning(nodes[0], Room::Low, Time::ZERO);
    let topology = Topology { nodes, ..Topology::default() };
    let brakes = [3, 5].map(|voters| {
        brake
            .refusal(
                Growth::Transactions,
                &topology,
                || Some(voters),
                |id| id.index < 3,
                || false,
                Time::ZERO,
            )
            .is_some()
    });
    assert_eq!(brakes, [false, true]);
}
