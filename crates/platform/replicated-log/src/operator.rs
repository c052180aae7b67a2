//! The decisions that replicas cannot make for themselves: to begin from nothing, to go on without some, and to trust
//! clocks that are far off.
//!
//! An operator's command takes a [`Survey`] of each replica that answers, decides here what to tell them, and hands each
//! its [`Order`]. An order names the incarnation that was surveyed, so it does nothing to a replica that has restarted.

use std::{cmp::Reverse, collections::BTreeMap};

use keelhaul_protocol::{
    NodeId,
    clocks::ClockDoubt,
    log::{LogIndex, Outage, OutageKind},
};
use serde::{Deserialize, Serialize};

use crate::{
    member::peer_of,
    roster::{Peers, Roster},
    wire::{Incarnation, Stage},
};

/// What a running replica tells an operator.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Survey {
    pub(crate) incarnation: Incarnation,
    pub(crate) stage: Stage,
    /// Whether an older release wrote its log last.
    pub(crate) is_unmarked: bool,
    /// The term and the index of its last entry.
    pub last: (u64, LogIndex),
    /// The same of the last that it knows to be committed.
    pub(crate) committed: (u64, LogIndex),
    /// The peers that answer it.
    pub(crate) hears: Vec<NodeId>,
    /// Why it cannot help to commit, if it cannot.
    pub outage: Option<Outage>,
    /// Whether it holds anything that to begin from nothing would contradict.
    pub holds_history: bool,
    /// What its owner has against a cold start from this log.
    pub objection: Option<Outage>,
    /// Why its owner does not go by the clocks, if it keeps the time and does not.
    pub clock_doubt: Option<ClockDoubt>,
    /// The voters by its log.
    pub voters: Vec<NodeId>,
    /// Those that a cold start from its log would wait for, if the log keeps a roster.
    pub awaited: Option<Vec<NodeId>>,
}

impl Survey {
    /// Whether its disk is one that has taken part in the log.
    pub fn is_whole(&self) -> bool {
        self.stage >= Stage::Whole
    }

    /// Whether its log may have lost its end with no sign, as older releases kept no record of that.
    pub fn may_hide_a_lost_end(&self) -> bool {
        self.stage == Stage::Whole && self.is_unmarked
    }

    fn order(&self, decision: Decision) -> Order {
        Order { incarnation: self.incarnation, decision }
    }
}

/// An operator's word to one incarnation of one replica.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Order {
    pub(crate) incarnation: Incarnation,
    pub(crate) decision: Decision,
}

impl Order {
    /// Whether the replica that answered it so was the incarnation that it was meant for.
    pub fn was_taken(&self, answer: &Survey) -> bool {
        self.incarnation == answer.incarnation
    }

    /// Whether it says that the clocks are right.
    pub fn confirms_clocks(&self) -> bool {
        self.decision == Decision::ConfirmClocks
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Decision {
    /// The log is new, so an empty disk lacks nothing.
    Begin,
    /// The same for one that takes a lost log's place, whose founders may have left long ago.
    BeginAmong(Vec<NodeId>),
    /// A census need not wait for these.
    GoOnWithout(Vec<NodeId>),
    /// The log may go on below the archives' newest floor, and without hearing them.
    AcceptLoss,
    /// Most clocks are right. This is for the replica's owner.
    ConfirmClocks,
}

/// Every replica of one log, with its survey if it answered.
pub type Surveys = BTreeMap<NodeId, Option<Survey>>;

/// Why no order may be given.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Refusal {
    /// Something has yet to answer, and it may be worth asking again.
    NotYet(String),
    /// What has answered rules it out.
    Never(String),
}

/// The orders that let a log begin from nothing.
pub fn bootstrap(surveys: &Surveys) -> Result<Vec<(NodeId, Order)>, Refusal> {
    if let Some((id, _)) = answers(surveys).find(|(_, survey)| survey.holds_history) {
        return Err(Refusal::Never(format!("{id} holds history, so this venue has begun already")));
    }
    // Evidence from any replica is shown before another's silence.
    let objections = answers(surveys).filter_map(|(id, survey)| objection(id, survey, surveys));
    if let Some(refusal) = objections.max_by_key(|refusal| matches!(refusal, Refusal::Never(_))) {
        return Err(refusal);
    }
    match silent(surveys).first() {
        Some(id) => Err(Refusal::NotYet(format!("{id} does not answer"))),
        None => Ok(answers(surveys).map(|(id, survey)| (id, survey.order(Decision::Begin))).collect()),
    }
}

/// The same for a log that takes the place of a lost one, and has these voters whatever that one began with.
pub fn bootstrap_among(surveys: &Surveys, voters: &[NodeId]) -> Result<Vec<(NodeId, Order)>, Refusal> {
    // Without its founders, a replica waits for the archives without end. It asks them again once it has its voters.
    let mut surveys = surveys.clone();
    for survey in surveys.values_mut().flatten() {
        survey.objection.take_if(|it| it.kind == OutageKind::Unwitnessed);
    }
    let among = |(id, order)| (id, Order { decision: Decision::BeginAmong(voters.to_vec()), ..order });
    Ok(bootstrap(&surveys)?.into_iter().map(among).collect())
}

/// The orders that let the replicas which answer, and hear each other, go on without the others. There are none if the log is at work.
pub fn resume(surveys: &Surveys) -> Result<Vec<(NodeId, Order)>, Refusal> {
    if has_started(surveys).is_ok() {
        return Ok(Vec::new());
    }
    let in_touch = without_the_cut_off(surveys);
    let cut_off = || answers(surveys).filter(|(id, _)| in_touch[id].is_none());
    let orders = go_on_without_the_silent(&in_touch).map_err(|refusal| match cut_off().next() {
        // Those that have only just started will soon be in touch.
        Some((id, _)) => {
            let (Refusal::NotYet(reason) | Refusal::Never(reason)) = refusal;
            Refusal::NotYet(format!("{id} is cut off from the others, and without it {reason}"))
        }
        None => refusal,
    })?;
    let best = answers(&in_touch).map(|(_, survey)| survey.last).max();
    match cut_off().find(|(_, survey)| Some(survey.committed) > best) {
        Some((id, Survey { committed: (_, index), .. })) => Err(Refusal::Never(format!(
            "{id} is cut off from the others, and holds committed entry {}, which they lack: restore its links",
            index.0
        ))),
        None => Ok(orders),
    }
}

/// The surveys of a group in which all hear each other, as if the rest did not answer. Whoever lacks the most links is left
/// out first, and of two such, the one with the worse log.
pub fn without_the_cut_off(surveys: &Surveys) -> Surveys {
    let mut group = surveys.clone();
    loop {
        let links_lacked = |id: NodeId, own: &Survey| {
            // An answer shows that a link works both ways, and a replica that is recovering answers no ping.
            let is_apart = |&(peer, theirs): &(NodeId, &Survey)| {
                peer != id && !own.hears.contains(&peer) && !theirs.hears.contains(&id)
            };
            answers(&group).filter(is_apart).count()
        };
        let ranks =
            answers(&group).map(|(id, it)| (links_lacked(id, it), Reverse((it.is_whole(), it.last)), id));
        match ranks.max() {
            Some((1.., _, id)) => group.insert(id, None),
            _ => return group,
        };
    }
}

fn go_on_without_the_silent(surveys: &Surveys) -> Result<Vec<(NodeId, Order)>, Refusal> {
    // The others copy the best log before they join, so it alone must hold what the witnesses do.
    let best = answers(surveys).max_by_key(|(_, survey)| survey.last);
    let voters = voters_by(best.map(|(_, best)| best), surveys);
    let whole_count =
        answers(surveys).filter(|(id, survey)| survey.is_whole() && voters.contains(id)).count();
    let Some((id, best)) =
        best.filter(|(_, best)| 2 * whole_count > voters.len() || is_covered(best, surveys))
    else {
        let outage = Outage { kind: OutageKind::EmptyDisks, waiting_for: silent(surveys) };
        return Err(Refusal::NotYet(format!(
            "{whole_count} of {} run on a whole disk, which is no majority: {}",
            voters.len(),
            outage.remedy()
        )));
    };
    objection(id, best, surveys).map_or(Ok(()), Err)?;
    let unmarked = those(surveys, Survey::may_hide_a_lost_end);
    let is_proven = is_covered(best, surveys)
        || roster_of(best, &voters).can_spare_one_of(unmarked, those(surveys, Survey::is_whole));
    if let Some((id, _)) = answers(surveys).find(|(_, it)| it.may_hide_a_lost_end())
        && !is_proven
    {
        return Err(Refusal::NotYet(format!(
            "an older release wrote the log of {id} last, so nothing would show if it had lost acknowledged entries at \
             its end. The first start after an upgrade needs every replica, so bring the missing disk back. If it is \
             lost, see docs/operators/upgrading.md"
        )));
    }
    let unlisted = best.awaited.as_ref().unwrap_or(&voters).iter().filter(|id| !surveys.contains_key(id));
    let decision = Decision::GoOnWithout(silent(surveys).into_iter().chain(unlisted.copied()).collect());
    Ok(answers(surveys).map(|(id, survey)| (id, survey.order(decision.clone()))).collect())
}

/// The same, but for a log that may lack what the archives have seen, or that cannot hear them. That is for the base ledger
/// alone, as the venue can post its batches again.
pub fn resume_accepting_loss(surveys: &Surveys) -> Result<Vec<(NodeId, Order)>, Refusal> {
    let mut surveys = surveys.clone();
    for survey in surveys.values_mut().flatten() {
        let is_accepted = |it: &mut Outage| {
            matches!(it.kind, OutageKind::Unwitnessed | OutageKind::BelowFloor { is_succession: false, .. })
        };
        survey.objection.take_if(is_accepted);
    }
    let orders = resume(&surveys)?;
    let accept = |(id, order): &(NodeId, Order)| (*id, Order { decision: Decision::AcceptLoss, ..*order });
    Ok(orders.iter().map(accept).chain(orders.clone()).collect())
}

/// Whether the replicas that answer, and hear each other, could all restart without the others. It holds too if they keep no
/// roster, and so never will.
pub fn have_excused_the_silent(surveys: &Surveys) -> Result<(), Refusal> {
    let surveys = &without_the_cut_off(surveys);
    let mut awaited = answers(surveys).flat_map(|(_, survey)| survey.awaited.iter().flatten());
    match awaited.find(|id| surveys.get(id).is_none_or(Option::is_none)) {
        Some(id) => Err(Refusal::NotYet(format!("a restart would still wait for {id}"))),
        None => Ok(()),
    }
}

/// Whether a majority is at work, and neither it nor any other replica that answers needs this one.
pub fn has_let_go(surveys: &Surveys, leaver: NodeId) -> bool {
    let is_at_work = |id: &&NodeId| matches!(surveys.get(id), Some(Some(Survey { outage: None, .. })));
    let mut needed = answers(surveys).flat_map(|(_, it)| it.voters.iter().chain(it.awaited.iter().flatten()));
    needed.all(|&id| id != leaver)
        && answers(surveys).any(|(_, it)| 2 * it.voters.iter().filter(is_at_work).count() > it.voters.len())
}

/// The orders that make the clocks' time the venue's. There are none if it is already.
pub fn confirm_clocks(surveys: &Surveys) -> Vec<(NodeId, Order)> {
    let doubters = answers(surveys).filter(|(_, survey)| survey.clock_doubt.is_some());
    doubters.map(|(id, survey)| (id, survey.order(Decision::ConfirmClocks))).collect()
}

/// Whether the log is at work. It never will be if most replicas say that only an operator can help.
pub fn has_started(surveys: &Surveys) -> Result<(), Refusal> {
    let outages: Option<Vec<_>> = answers(surveys).map(|(id, it)| Some((id, it.outage.as_ref()?))).collect();
    let Some(mut outages) = outages else { return Ok(()) };
    outages.retain(|(_, outage)| outage.kind.is_lasting());
    Err(match outages.first() {
        Some((id, outage)) if 2 * outages.len() > surveys.len() => Refusal::Never(format!("{id} {outage}")),
        _ => Refusal::NotYet(match answers(surveys).find_map(|(id, it)| Some((id, it.outage.as_ref()?))) {
            Some((id, outage)) => format!("{id} {outage}"),
            None => "no replica answers".into(),
        }),
    })
}

/// Whether every quorum of a log has a replica that has run on, and all that it awaits answer.
fn is_covered(log: &Survey, surveys: &Surveys) -> bool {
    let roster = roster_of(log, &log.voters);
    roster.is_covered_by(those(surveys, |it| it.stage == Stage::Joined))
        && (roster.awaited - those(surveys, |_| true)).is_empty()
}

fn roster_of(log: &Survey, voters: &[NodeId]) -> Roster {
    let peers = |nodes: &[NodeId]| nodes.iter().copied().map(peer_of).collect();
    Roster { awaited: peers(log.awaited.as_deref().unwrap_or(voters)), ..Roster::of_founders(peers(voters)) }
}

fn those(surveys: &Surveys, is_meant: fn(&Survey) -> bool) -> Peers {
    answers(surveys).filter(|(_, survey)| is_meant(survey)).map(|(id, _)| peer_of(id)).collect()
}

fn voters_by(log: Option<&Survey>, surveys: &Surveys) -> Vec<NodeId> {
    let voters = log.map(|log| log.voters.clone()).filter(|voters| !voters.is_empty());
    voters.unwrap_or_else(|| surveys.keys().copied().collect())
}

fn answers(surveys: &Surveys) -> impl Iterator<Item = (NodeId, &Survey)> {
    surveys.iter().filter_map(|(&id, survey)| Some((id, survey.as_ref()?)))
}

fn silent(surveys: &Surveys) -> Vec<NodeId> {
    surveys.iter().filter(|(_, survey)| survey.is_none()).map(|(&id, _)| id).collect()
}

fn objection(id: NodeId, survey: &Survey, surveys: &Surveys) -> Option<Refusal> {
    let outage = survey.objection.as_ref()?;
    Some(match outage.kind {
        OutageKind::Unwitnessed => Refusal::NotYet(format!("{id} {outage}")),
        kind => Refusal::Never(format!("{id} {}", Outage { kind, waiting_for: silent(surveys) })),
    })
}
