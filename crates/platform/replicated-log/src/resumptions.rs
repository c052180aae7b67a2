//! What an operator must remember of its own orders, for a log that has no witnesses.
//!
//! An order to go on without a replica makes a quorum that this replica's roster rules out. If it was only hung or cut off,
//! it then seems to hold every commit, and an empty disk that copies it seems whole. No survey can show otherwise.

use std::collections::BTreeMap;

use keelhaul_protocol::{NodeId, log::LogIndex};
use serde::{Deserialize, Serialize};

use crate::operator::{Refusal, Surveys, answers, silent, voters_by};

/// What earlier orders to resume demand of the best log. Of two copies, the greater is the newer.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Resumptions {
    /// The term and the index of an entry that a majority held after the last orders that were seen to work.
    reached: (u64, LogIndex),
    /// Those that later orders may have left out, each with the term in which the best log then ended.
    left_out: BTreeMap<NodeId, u64>,
}

impl Resumptions {
    /// Whether the best log that answers is from after those orders.
    pub fn check(&self, surveys: &Surveys) -> Result<(), Refusal> {
        let (best, silent) = (best_end(surveys), silent(surveys));
        // Orders are given only while there is no leader, so all that follows from them has a later term.
        let may_be_stale = answers(surveys)
            .any(|(id, it)| it.is_whole() && self.left_out.get(&id).is_some_and(|&term| best.0 <= term));
        if best >= self.reached && (!may_be_stale || silent.is_empty()) {
            return Ok(());
        }
        let mut reason =
            "every log that answers is from before an earlier `resume`, and lacks what was committed since"
                .to_owned();
        if !silent.is_empty() {
            reason += &format!(
                ". Bring back {}",
                Vec::from_iter(silent.iter().map(NodeId::to_string)).join(" or ")
            );
        }
        Err(Refusal::NotYet(reason))
    }

    /// Notes that orders will be given by these surveys. It must be saved first, as the operator may not see their outcome.
    pub fn note_orders(&mut self, surveys: &Surveys) {
        self.left_out.extend(silent(surveys).into_iter().map(|id| (id, best_end(surveys).0)));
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
        *self = Self { reached: reached.max(self.reached), left_out: BTreeMap::new() };
        Ok(())
    }
}

fn best_end(surveys: &Surveys) -> (u64, LogIndex) {
    answers(surveys).map(|(_, it)| it.last).max().unwrap_or_default()
}
