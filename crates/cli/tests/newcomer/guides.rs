//! The README and the guides, followed to the letter.
//!
//! In a `console` block, each line after `$ ` is run, and must print the lines below it, where `...` stands
//! for anything. It must succeed, unless what it prints is an error. A `python` block is run too, and a `go`
//! or a `java` block is saved for the commands that follow. Any other command is too long to run, or has blanks
//! to fill in, so only its flags are checked.

use std::{fs, path::Path, process::Command, thread};

use crate::{
    PROGRAM, find_or_skip, repository,
    terminal::{Demo, Terminal, fresh_clone},
    until,
};

/// The README has this said once, and the other guides rely on it.
const EXTEND_PATH: &str = "export PATH=$PWD/target/release:$PATH";

fn read(guide: &str) -> String {
    fs::read_to_string(repository().join(guide)).unwrap()
}

/// Each fenced block's language and lines.
fn blocks(text: &str) -> impl Iterator<Item = (&str, &str)> {
    text.split("\n```").skip(1).step_by(2).map(|block| block.split_once('\n').unwrap())
}

/// A guide's command that stays in the foreground: the first line of its first `sh` block.
fn server_command(guide: &str) -> String {
    let text = read(guide);
    blocks(&text).find(|&(language, _)| language == "sh").unwrap().1.lines().next().unwrap().to_owned()
}

fn matches(pattern: &str, text: &str) -> bool {
    let Some((head, rest)) = pattern.split_once("...") else { return pattern == text };
    let Some(text) = text.strip_prefix(head) else { return false };
    (0..=text.len()).filter_map(|skipped| text.get(skipped..)).any(|tail| matches(rest, tail))
}

/// Whether it only looks at what the clerks have done.
fn is_repeatable(command: &str) -> bool {
    let looks = ["balance", "instruction summary", "close-day"];
    looks.iter().any(|it| command.starts_with(&format!("keelhaul {it}"))) && !command.contains("--confirm")
}

fn follow(guide: &str, clone: &Path) {
    let (text, mut terminal, mut followed) = (read(guide), Terminal::open(clone), 0);
    if !text.contains(EXTEND_PATH) {
        terminal.succeed(EXTEND_PATH);
    }
    for (language, block) in blocks(&text) {
        if language == "python" {
            terminal.succeed(&format!("python - <<'END'\n{block}\nEND"));
        } else if language == "go" || language == "java" {
            let file = if language == "go" { "main.go" } else { "Pay.java" };
            terminal.succeed(&format!("cat > {file} <<'END'\n{block}\nEND"));
        } else if language == "console" {
            for step in format!("\n{block}").split("\n$ ").skip(1) {
                let (command, expected) = step.split_once('\n').unwrap_or((step, ""));
                // A store that the guide puts under /mnt must not be made on this machine's own.
                let typed = command.replace("file:///mnt/", "file://$PWD/");
                let mut attempt = || {
                    let (has_succeeded, printed) = terminal.run(&typed);
                    let is_right = matches(expected.trim_end(), printed.trim_end())
                        && has_succeeded != expected.starts_with("keelhaul: ");
                    is_right
                        .then_some(())
                        .ok_or(format!("{guide}: `{command}` printed\n{printed}\nand not\n{expected}"))
                };
                // A test types faster than a clerk settles.
                match guide.starts_with("docs/tutorial-") && is_repeatable(command) {
                    true => until(attempt),
                    false => attempt().unwrap_or_else(|found| panic!("{found}")),
                }
                followed += 1;
            }
        }
    }
    assert!(followed > 0, "{guide} has nothing to follow");
}

#[test]
fn the_readme_and_the_guides_that_use_its_demo_work_as_written() {
    let clone = fresh_clone();
    // A fresh clone has no classes that were generated from an earlier description of the API.
    _ = fs::remove_dir_all(repository().join("clients/java/target"));
    let _demo = Demo::start(clone.path(), &server_command("README.md"));
    follow("README.md", clone.path());
    follow("docs/auditors/settlement.md", clone.path());
    thread::scope(|scope| {
        for (language, program) in [("python", "python3"), ("java", "mvn"), ("go", "go")] {
            let (guide, clone) = (format!("clients/{language}/README.md"), clone.path());
            if find_or_skip(&[program], &guide).is_some() {
                scope.spawn(move || follow(&guide, clone));
            }
        }
    });
}

#[test]
fn the_guides_for_operators_work_as_written() {
    let clone = fresh_clone();
    let mut server = Terminal::open(clone.path());
    server.succeed(EXTEND_PATH);
    server.run_until(&server_command("docs/operators/operations.md"), "Keelhaul is up");
    follow("docs/operators/operations.md", clone.path());
    follow("docs/internals/benchmarking.md", clone.path());
}

#[test]
fn the_tutorial_leads_from_an_empty_venue_to_a_first_trade_and_through_a_bonds_life() {
    let clone = fresh_clone();
    let mut server = Terminal::open(clone.path());
    server.run_until(&server_command("docs/tutorial.md"), "Keelhaul is up");
    follow("docs/tutorial.md", clone.path());
    follow("docs/tutorial-bond-life.md", clone.path());
}

#[test]
fn the_tutorial_takes_two_brokers_through_a_day_and_its_reconciliation() {
    let clone = fresh_clone();
    let mut server = Terminal::open(clone.path());
    server.run_until(&server_command("docs/tutorial-day.md"), "Keelhaul is up");
    follow("docs/tutorial-day.md", clone.path());
}

#[test]
fn the_guide_for_issuers_works_as_written() {
    follow("docs/issuers/writing-rules.md", fresh_clone().path());
}

#[test]
fn every_command_and_flag_that_a_guide_shows_exists() {
    let within = |folder| fs::read_dir(folder).into_iter().flatten().map(|entry| entry.unwrap().path());
    let guides = within(repository().join("docs")).flat_map(|path| within(path.clone()).chain([path]));
    let guides = guides.chain([repository().join("README.md")]);
    for guide in guides.filter(|path| path.extension().is_some_and(|extension| extension == "md")) {
        let text = fs::read_to_string(&guide).unwrap();
        let spans = text.lines().flat_map(|line| line.split(['`', '|', '&', '#']));
        for span in spans.filter_map(|span| span.trim_start_matches([' ', '$']).strip_prefix("keelhaul ")) {
            let words = span.split([' ', '[', ']', '(', ')', '=']);
            let help = Command::new(PROGRAM).args(words.clone().next()).arg("--help").output().unwrap();
            // The second word may be a command of the first.
            let more = Command::new(PROGRAM).arg("help").args(words.clone().take(2)).output().unwrap();
            let help_text = String::from_utf8([help.stdout, more.stdout].concat()).unwrap();
            let is_known = |flag| help_text.split([' ', ',', '\n']).any(|known| known == flag);
            let is_right = help.status.success() && words.filter(|word| word.starts_with("--")).all(is_known);
            assert!(is_right, "{}: there is no `keelhaul {span}`", guide.display());
        }
    }
}

#[test]
fn dots_stand_for_anything_and_the_rest_must_be_exact() {
    assert!(matches("Transaction ...: ok", "Transaction 7: ok") && matches("...", ""));
    assert!(!matches("Transaction ...: ok", "Transaction 7: ok, but") && !matches("", "ok"));
}
