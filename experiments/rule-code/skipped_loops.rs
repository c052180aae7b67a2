//! What one of four executors spends on a workload's rules, and how much of their cost it skips.
//!
//!     skipped_loops WORKLOAD ACCOUNTS SEED TRANSACTIONS ROWS

use std::time::{Duration, Instant};

use keelhaul_clearing::{RuleId, Rules, Shard, View, answer, execute};
use keelhaul_rule_engine::Runner;
use keelhaul_rules::{Arguments, Verdict, limits::PAGE_COST};
use keelhaul_state::State;
use keelhaul_workload::{Params, Workload};

#[derive(Default)]
struct Executor {
    runner: Runner,
    is_chosen: bool,
    calls: u64,
    cost: u64,
    skipped: u64,
    time: Duration,
}

impl<V: View> Rules<V> for Executor {
    fn verdict(&mut self, rule: RuleId, arguments: &Arguments, view: &V) -> Verdict {
        if !self.is_chosen {
            return Verdict::Charge(0);
        }
        let (module, began) = (view.rule(rule).unwrap(), Instant::now());
        let run = self.runner.run(rule.0, module, arguments, &mut |call| Some(answer(view, call)));
        // Longer ones lost their core.
        self.time += began.elapsed().min(Duration::from_nanos(run.cost / 4));
        self.calls += 1;
        self.cost += run.cost - module.wasm().len() as u64 - 2 * PAGE_COST;
        self.skipped += self.runner.recalled_cost();
        run.verdict
    }
}

fn main() {
    let words = Vec::from_iter(std::env::args().skip(1));
    let [accounts, seed, count, rows] = [1, 2, 3, 4].map(|place| words[place].parse::<usize>().unwrap());
    let workload = Workload::new(Params::named(&words[0], accounts as u32, seed as u64));
    let (mut state, mut executor) = (State::genesis(Shard::WHOLE), Executor::default());
    workload.setup().for_each(|transaction| _ = execute(&transaction, &mut state, &mut executor));
    keelhaul_rule_engine::prepare(state.catalog().rules().map(|(_, module)| module));
    state.catalog().rules().for_each(|(_, module)| _ = executor.runner.compile(module));
    let row = count / rows;
    for (place, transaction) in workload.traffic().take(count).enumerate() {
        // Each chunk goes to two of the four.
        executor.is_chosen = place / 400 % 2 == 0;
        execute(&transaction, &mut state, &mut executor);
        if (place + 1) % row == 0 {
            let Executor { calls, cost, skipped, time, .. } = executor;
            let (share, each) = (100.0 * skipped as f64 / cost as f64, 4e6 * time.as_secs_f64() / row as f64);
            let mean = cost / calls.max(1);
            println!(
                "{:>9}: {calls:>7} calls of {mean:>8}, {share:4.1}% skipped, {each:5.2} us a transaction",
                place + 1
            );
            executor = Executor { runner: executor.runner, ..Executor::default() };
        }
    }
}
