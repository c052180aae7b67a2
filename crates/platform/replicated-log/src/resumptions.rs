//! What an operator must remember of its own orders, for a log that has no witnesses.
//!
//! An order to go on without a replica makes a quorum that this replica's roster rules out. If it was only hung or cut off,
//! it then seems to hold every commit, and an empty disk that copies it seems whole. No survey can show otherwise.
//!
//! So such a disk gets no order, and counts as silent. The other logs from before the order are then a minority, whoever
//! reaches whom. If they are a majority, somebody has copied folders, and that history is the one to go on from.

use std::collections::BTreeMap;

use keelhaul_protocol::{NodeId, log::LogIndex};
use serde::{Deserialize, Serialize};

use crate::operator::{Order, Refusal, Survey, Surveys, answers, resume, silent, voters_by};

/// What earlier orders to resume demand of a disk that is to be admitted. Of two copies, the greater is the newer.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Resumptions {
    /// How often `reached` has gone back, as the log went on from an older copy.
    #[serde(default)]
    rewinds: u64,
    /// The term and the index of an entry that a majority held after the last orders that were seen to work.
    reached: (u64, LogIndex),
    /// Those that later orders may have left out, each with where the best log then ended.
    left_out: BTreeMap<NodeId, (u64, LogIndex)>,
}

impl Resumptions {
    /// The orders of [`resume`], without the disks that may have copied a replica that was left out.
    ///
    /// It notes them, and must be saved before they are given, as the operator may not see their outcome.
    pub fn resume(&mut self, surveys: &Surveys) -> Result<Vec<(NodeId, Order)>, Refusal> {
        let heeded: Surveys =
            surveys.iter().map(|(&id, it)| (id, it.clone().filter(|it| !self.rules_out(it)))).collect();
        let orders = resume(&heeded).map_err(|refusal| {
            let Some((id, _)) = answers(surveys).find(|(_, it)| self.rules_out(it)) else { return refusal };
            let missing = Vec::from_iter(silent(surveys).iter().map(NodeId::to_string)).join(" or ");
            let remedy = if missing.is_empty() { missing } else { format!("Bring back {missing}. ") };
            Refusal::NotYet(format!(
                "what {id} has copied is from before an earlier `resume`, and may lack what was committed since. \
                 {remedy}If it is still copying, run this again"
            ))
        })?;
        if !orders.is_empty() {
            self.left_out.extend(silent(&heeded).into_iter().map(|id| (id, best_end(&heeded))));
        }
        Ok(orders)
    }

    /// Whether an order would admit this disk on the strength of a log from before earlier orders.
    fn rules_out(&self, disk: &Survey) -> bool {
        let Some(copied) = disk.filled_to.or((!disk.is_whole()).then_some(disk.last)) else { return false };
        // Its roster then says nothing of the log that filled it.
        let has_moved_on = disk.last.0 > copied.0 || disk.roster_since > copied.1;
        let may_have_missed = |(id, &end): (&NodeId, &(u64, LogIndex))| {
            // Orders are given only while there is no leader, so a later term follows from them, and then a new roster.
            let is_later = copied.0 > end.0 && disk.roster_since > end.1;
            disk.last < end || has_moved_on || !is_later && disk.awaited.iter().flatten().any(|it| it == id)
        };
        copied < self.reached || self.left_out.iter().any(may_have_missed)
    }

    /// Notes how far a log that has found a leader has come, once a majority holds an entry of that leader's.
    pub fn note_outcome(&mut self, surveys: &Surveys) -> Result<(), Refusal> {
        let best = answers(surveys).map(|(_, it)| it).max_by_key(|it| it.last);
        let voters = voters_by(best, surveys);
        let ends =
            Vec::from_iter(answers(surveys).filter(|(id, _)| voters.contains(id)).map(|(_, it)| it.last));
        let is_committed = |end: &&(u64, LogIndex)| {
            end.0 == best_end(surveys).0
                && 2 * ends.iter().filter(|other| other >= end).count() > voters.len()
        };
        let Some(&reached) = ends.iter().filter(is_committed).max() else {
            return Err(Refusal::NotYet("no majority has shown a new entry".into()));
        };
        let rewinds = self.rewinds + u64::from(reached < self.reached);
        *self = Self { rewinds, reached, left_out: BTreeMap::new() };
        Ok(())
    }
}

fn best_end(surveys: &Surveys) -> (u64, LogIndex) {
    answers(surveys).map(|(_, it)| it.last).max().unwrap_or_default()
}
