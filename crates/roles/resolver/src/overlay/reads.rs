//! All that a dry run has learnt from the exact state besides balances, so that a later turn can see whether it is still true.

use std::cell::RefCell;

use foldhash::HashSet;
use keelhaul_clearing::{
    Account, AccountId, Asset, AssetId, Authority, BrokerId, Date, FeatureLevel, RowKey, RowValue, RuleId,
    View,
};
use keelhaul_rules::{Module, ModuleHash};
use keelhaul_state::{SearchKey, State};

#[derive(Clone, PartialEq, Eq, Hash)]
pub(super) enum Question {
    /// The date, and whatever else the whole venue has only one of.
    Venue,
    Asset(AssetId),
    Symbol(Box<str>),
    Rule(RuleId),
    Account(AccountId),
    Authority(AccountId, BrokerId),
    Row(RowKey),
    NextAuthority((AccountId, BrokerId)),
    NextRow(RowKey),
}

#[derive(PartialEq)]
enum Answer {
    Venue(Date, Option<Date>, u16, FeatureLevel),
    Asset(Option<Box<Asset>>),
    Symbol(bool),
    Rule(Option<ModuleHash>),
    Account(Option<Account>),
    Authority(Option<Authority>),
    Row(Option<RowValue>),
    NextAuthority(Option<(AccountId, BrokerId)>),
    NextRow(Option<RowKey>),
}

impl Question {
    fn ask(&self, exact: &State) -> Answer {
        match *self {
            Self::Venue => Answer::Venue(
                exact.date(),
                exact.catalog().closed_day(),
                exact.date_limit(),
                exact.feature_level(),
            ),
            Self::Asset(asset) => Answer::Asset(exact.asset(asset).cloned().map(Box::new)),
            Self::Symbol(ref symbol) => Answer::Symbol(exact.has_symbol(symbol)),
            Self::Rule(rule) => Answer::Rule(exact.rule(rule).map(Module::hash)),
            Self::Account(account) => Answer::Account(exact.account(account)),
            Self::Authority(account, broker) => Answer::Authority(exact.authority(account, broker)),
            Self::Row(key) => Answer::Row(exact.row(key).map(RowValue::from)),
            Self::NextAuthority(from) => Answer::NextAuthority(from.seek(exact)),
            Self::NextRow(from) => Answer::NextRow(from.seek(exact)),
        }
    }
}

#[derive(Default)]
pub(super) struct Reads {
    are_unnoted: bool,
    asked: RefCell<HashSet<Question>>,
    /// In the order of asking, in which neighbours share their cache lines.
    answers: RefCell<Vec<(Question, Answer)>>,
}

impl Reads {
    pub fn unnoted() -> Self {
        Self { are_unnoted: true, ..Self::default() }
    }

    pub fn are_noted(&self) -> bool {
        !self.are_unnoted
    }

    pub fn len(&self) -> usize {
        self.answers.borrow().len()
    }

    pub fn note(&self, question: Question, exact: &State) {
        if self.are_noted() && self.asked.borrow_mut().insert(question.clone()) {
            let answer = question.ask(exact);
            self.answers.borrow_mut().push((question, answer));
        }
    }

    pub fn hold_in(&self, exact: &State) -> bool {
        self.answers.borrow().iter().all(|(question, answer)| question.ask(exact) == *answer)
    }
}
