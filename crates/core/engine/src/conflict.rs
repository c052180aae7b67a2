//! Validating a trace.
//!
//! A rule is a pure function of its arguments and of the answers to its questions. So if a state gives the same
//! arguments and the same answers, running the rule on it would retrace the same steps to the same verdict.

use keelhaul_clearing::{AccountId, AssetId, RuleId, View, answer};
use keelhaul_protocol::speculation::{Key, Trace};
use keelhaul_rules::{Arguments, HostCall};

/// Why a trace cannot stand in for running its rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Conflict {
    /// The rule, its module, its parameter or the mark is not the one that was traced.
    Arguments,
    /// An exact read of this balance is stale, whether the rule made it or a sweep did.
    Balance(Key),
    /// The question whether this balance `holds` this amount now has the other answer.
    Predicate(Key, i64),
    /// The price of another asset than the rule's own has changed.
    OtherPrice,
    /// Its own price, the date or some other record has changed.
    Record,
}

impl Conflict {
    /// The balance that was read too early, if that is the cause.
    pub fn stale_balance(self) -> Option<Key> {
        match self {
            Self::Balance(key) | Self::Predicate(key, _) => Some(key),
            Self::Arguments | Self::OtherPrice | Self::Record => None,
        }
    }
}

/// The first thing in a trace that contradicts a call to `rule` on `view`, or `None` if the trace is valid.
pub fn find_conflict(
    trace: &Trace,
    rule: RuleId,
    arguments: &Arguments,
    view: &impl View,
) -> Option<Conflict> {
    // An id that is out of range always reads as 0 and is never stale, so narrowing the ids loses nothing.
    let key = |account: i64, asset: i64| (AccountId(account as u32), AssetId(asset as u32));
    let traced = Arguments { quantity: arguments.quantity, ..trace.arguments };
    if trace.rule != rule || traced != *arguments {
        return Some(Conflict::Arguments);
    }
    if view.rule(rule).is_none_or(|module| module.hash() != trace.module) {
        return Some(Conflict::Arguments);
    }
    // The quantity is told apart because a sweep takes it from the giver's balance.
    if trace.arguments.quantity != arguments.quantity {
        return Some(Conflict::Balance(key(arguments.from, arguments.asset)));
    }
    let is_stale = |question, seen| answer(view, question) != seen;
    let &(question, _) = trace.read_set.iter().find(|&&(question, seen)| is_stale(question, seen))?;
    Some(match question {
        HostCall::Balance { account, asset } => Conflict::Balance(key(account, asset)),
        HostCall::Holds { account, asset, amount } => Conflict::Predicate(key(account, asset), amount),
        HostCall::Price { asset } if asset != arguments.asset => Conflict::OtherPrice,
        _ => Conflict::Record,
    })
}
