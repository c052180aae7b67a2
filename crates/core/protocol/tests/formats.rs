//! The messages between nodes and the entries of the log, with all that they hold in packed lists.

use keelhaul_clearing::{Detail, Outcome, Seq, Transaction, Write};
use keelhaul_golden::Schema;
use keelhaul_protocol::{
    Message,
    archive::Block,
    chain::Link,
    log::Command,
    speculation::{Cell, Key, Trace},
};

#[test]
fn the_formats_are_pinned() {
    Schema::default()
        .with::<Transaction>("a transaction")
        .with::<Outcome>("a result")
        .assert_pinned("transactions");
    Schema::default().with::<(Link, Command)>("an entry of the log").assert_pinned("log");
    Schema::default().with::<Write>("a write").with::<(u32, Detail)>("a detail").assert_pinned("blocks");
    Schema::default()
        .with::<Message>("a message")
        .with::<Block>("an encoded block")
        .with::<Trace>("a trace")
        .with::<(Seq, Key, Cell)>("a prediction")
        .assert_pinned("messages");
}
