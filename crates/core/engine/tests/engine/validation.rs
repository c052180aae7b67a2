//! A trace is refused if any one thing in it is wrong.
//!
//! Classes and coupons never change once they are set, so random traffic hardly ever makes those answers stale.
//! These tests falsify each part of a valid trace in turn instead.

use keelhaul_clearing::{AccountId, AssetId, RuleId, Rules, Seq, Shard, View, answer, execute};
use keelhaul_engine::{Conflict, find_conflict};
use keelhaul_protocol::speculation::Trace;
use keelhaul_rules::{Arguments, HostCall, Verdict};
use keelhaul_state::State;
use keelhaul_workload::{Params, Workload};

/// Notes the first call to a rule, and denies it.
struct FirstCall(Option<(RuleId, Arguments)>);

impl<V: View> Rules<V> for FirstCall {
    fn verdict(&mut self, rule: RuleId, arguments: &Arguments, _: &V) -> Verdict {
        self.0.get_or_insert((rule, *arguments));
        Verdict::Denied(-1)
    }
}

/// A venue, and a trace that is valid on it and asks every kind of question.
fn valid_trace() -> (State, Trace) {
    let workload = Workload::new(Params::named("close", 2000, 1));
    let (mut state, mut first_call) = (State::genesis(Shard::WHOLE), FirstCall(None));
    for transaction in workload.setup().chain(workload.traffic().take(100)) {
        execute(&transaction, &mut state, &mut first_call);
    }
    let (rule, arguments) = first_call.0.expect("the traffic has a trade in a bond");
    let (account, asset) = (arguments.to, arguments.asset);
    let questions = [
        HostCall::Balance { account, asset },
        HostCall::Holds { account, asset, amount: 1 },
        HostCall::Class { account },
        HostCall::Price { asset },
        HostCall::CouponBps { asset },
        HostCall::Frequency { asset },
        HostCall::CouponsLeft { asset },
        HostCall::Date,
    ];
    let read_set = questions.map(|question| (question, answer(&state, question))).into_iter().collect();
    let module = state.rule(rule).unwrap().hash();
    let trace =
        Trace { seq: Seq(1), rule, module, arguments, read_set, verdict: Verdict::Charge(1), cost: 1 };
    assert_eq!(find_conflict(&trace, rule, &arguments, &state), None);
    (state, trace)
}

#[test]
fn a_wrong_answer_to_any_question_is_a_conflict() {
    let (state, valid) = valid_trace();
    let key = (AccountId(valid.arguments.to as u32), AssetId(valid.arguments.asset as u32));
    for (place, &(question, _)) in valid.read_set.iter().enumerate() {
        let mut trace = valid.clone();
        trace.read_set[place].1 ^= 1;
        // There is no wildcard, so that a new kind of question cannot be forgotten here.
        let expected = match question {
            HostCall::Balance { .. } => Conflict::Balance(key),
            HostCall::Holds { amount, .. } => Conflict::Predicate(key, amount),
            HostCall::Class { .. }
            | HostCall::Price { .. }
            | HostCall::CouponBps { .. }
            | HostCall::Frequency { .. }
            | HostCall::CouponsLeft { .. }
            | HostCall::Date => Conflict::Record,
        };
        assert_eq!(
            find_conflict(&trace, valid.rule, &valid.arguments, &state),
            Some(expected),
            "{question:?}"
        );
    }
}

#[test]
fn a_trace_of_another_rule_or_with_any_other_argument_is_a_conflict() {
    let (state, valid) = valid_trace();
    let falsifications: [fn(&mut Trace); _] = [
        |trace| trace.rule.0 += 1,
        |trace| trace.module.0[31] ^= 1,
        |trace| trace.arguments.op += 1,
        |trace| trace.arguments.from += 1,
        |trace| trace.arguments.to += 1,
        |trace| trace.arguments.asset += 1,
        |trace| trace.arguments.quantity += 1,
        |trace| trace.arguments.price += 1,
        |trace| trace.arguments.param += 1,
        |trace| trace.arguments.cost_max -= 1,
    ];
    for falsify in falsifications {
        let mut trace = valid.clone();
        falsify(&mut trace);
        assert!(find_conflict(&trace, valid.rule, &valid.arguments, &state).is_some(), "{trace:?}");
    }
}
