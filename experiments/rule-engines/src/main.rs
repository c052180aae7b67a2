//! Other ways to run a rule, timed against Keelhaul's. journal/running-rules.md has the figures.
//!
//!     cargo run --release -p rule-engines calls
//!     cargo run --release -p rule-engines hostile

mod calls;
mod hostile;

use keelhaul_rules::Module;

fn main() {
    match std::env::args().nth(1).as_deref() {
        Some("calls") => calls::run(),
        Some("hostile") => hostile::run(),
        _ => eprintln!("say `calls` or `hostile`"),
    }
}

fn assemble(text: &str) -> Module {
    Module::new(wat::parse_str(text).expect("the experiment's modules assemble").into())
}

/// A module with these fields, and a `check` with this body, in which `$n` is the param.
fn module(fields: &str, body: &str) -> Module {
    let check = r#"func (export "check") (param i64 i64 i64 i64 i64 i64) (param $n i64) (result i64)"#;
    assemble(&format!("(module {fields} ({check} {body}))"))
}
