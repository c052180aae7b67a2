//! Holds the chain to what the archives have seen final.
//!
//! The replicas' floor is only a term and an index, which ledgers on old disks reach again with empty slots. So a leader also
//! looks each archive's record up in its own chain. It is believed only once it has said so, and if it lacks the record
//! it is below that archive's floor.

use std::collections::BTreeMap;

use keelhaul_protocol::{
    Fatal, Io, NodeId,
    epochs::{Answer, EpochMessage},
    ledger::FinalEnd,
};

use crate::state_machine::StateMachine;

#[derive(Default)]
pub(crate) struct FinalEnds {
    /// The last record of each archive, and the leadership that it believes, until a leader has looked at them.
    unchecked: BTreeMap<NodeId, (FinalEnd, u64)>,
    /// A record that this replica lacked as the leader, and whose that is.
    lacked: Option<(NodeId, FinalEnd)>,
}

impl FinalEnds {
    pub fn hear(&mut self, archive: NodeId, answer: &Answer) {
        // A record changes only if its loss was accepted, or another leader holds it.
        self.lacked.take_if(|(whose, end)| *whose == archive && *end != answer.final_end);
        self.unchecked.insert(archive, (answer.final_end, answer.believed));
    }

    /// The archive whose record it lacks, unless it has caught up since.
    pub fn lacked(&mut self, state: &mut StateMachine) -> Result<Option<NodeId>, Fatal> {
        if let Some((_, end)) = self.lacked
            && state.holds(&end)? == Some(true)
        {
            self.lacked = None;
        }
        Ok(self.lacked.map(|(archive, _)| archive))
    }

    /// For a leader that has applied all that is committed. It says whether that may go on serving.
    pub fn check(
        &mut self,
        state: &mut StateMachine,
        leadership: u64,
        io: &mut dyn Io,
    ) -> Result<bool, Fatal> {
        while let Some((archive, (final_end, believed))) = self.unchecked.pop_first() {
            if believed == leadership {
                continue;
            }
            match state.holds(&final_end)? {
                Some(true) => io.send(archive, EpochMessage::Holds { final_end, leadership }.into()),
                Some(false) => {
                    self.lacked = Some((archive, final_end));
                    return Ok(false);
                }
                None => return Ok(false),
            }
        }
        Ok(true)
    }
}
