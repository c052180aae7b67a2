//! Files that are given as descriptors.

use super::*;

#[tokio::test]
async fn results_and_summary_share_a_standard_output_that_is_a_file() {
    let venue = Venue::funded().await;
    venue.write("file", &[&*payment(1, 1); 12]);
    let out = fs::File::create(venue.dir.path().join("out")).unwrap();
    assert!(
        venue
            .command(&submit("file --stream day --as 1 --results /dev/stdout"))
            .stdout(out)
            .status()
            .unwrap()
            .success()
    );
    let said = String::from_utf8(venue.read("out")).unwrap();
    assert_eq!(said.matches(" ok 1\n").count(), 12, "{said}");
}

#[tokio::test]
async fn an_export_to_standard_output_under_any_name_keeps_what_the_file_had() {
    let venue = Venue::funded().await;
    for name in ["/dev/stdout", "/dev/fd/1"] {
        venue.write("out", &["kept", ""]);
        let out = fs::File::options().append(true).open(venue.dir.path().join("out")).unwrap();
        let mut export = venue.command(&format!("export log {name} --cluster cluster.json"));
        assert!(export.stdout(out).status().unwrap().success());
        assert!(venue.read("out").starts_with(b"kept\n{"), "{name}");
    }
}

#[tokio::test]
async fn an_export_to_any_other_descriptor_keeps_what_the_file_had() {
    let venue = Venue::funded().await;
    venue.write("out", &["kept", ""]);
    let out = fs::File::options().append(true).open(venue.dir.path().join("out")).unwrap();
    assert!(
        venue.command("export log /dev/fd/0 --cluster cluster.json").stdin(out).status().unwrap().success()
    );
    assert!(venue.read("out").starts_with(b"kept\n{"));
}

#[tokio::test]
async fn a_later_write_to_a_descriptor_comes_after_an_export_to_it() {
    let venue = Venue::funded().await;
    venue.run("export log whole --cluster cluster.json");
    std::os::unix::fs::symlink("/dev/fd/0", venue.dir.path().join("link")).unwrap();
    for path in ["/dev/fd/0", "link"] {
        let mut out = fs::File::create(venue.dir.path().join("out")).unwrap();
        let mut command = venue.command(&format!("export log {path} --cluster cluster.json"));
        assert!(command.stdin(out.try_clone().unwrap()).status().unwrap().success());
        out.write_all(b"end").unwrap();
        let all = venue.read("out");
        assert!(all.starts_with(&venue.read("whole")) && all.ends_with(b"}\nend"), "{path}");
    }
}

#[tokio::test]
async fn lines_that_were_already_read_from_a_descriptor_are_not_paid() {
    use std::io::{Seek, SeekFrom};
    let venue = Venue::funded().await;
    venue.write("file", &[&payment(1, 1), &payment(1, 2)]);
    let mut file = fs::File::open(venue.dir.path().join("file")).unwrap();
    let second = SeekFrom::Start(payment(1, 1).len() as u64 + 1);
    for (position, is_ok) in [(second, true), (SeekFrom::Current(0), true), (SeekFrom::End(0), false)] {
        file.seek(position).unwrap();
        let status = venue
            .command(&submit("/dev/stdin --stream day --as 1"))
            .stdin(file.try_clone().unwrap())
            .status()
            .unwrap();
        assert_eq!((status.success(), venue.paid().await), (is_ok, 2));
    }
}

#[tokio::test]
async fn nothing_is_paid_if_the_descriptor_for_the_results_is_not_open() {
    let venue = Venue::funded().await;
    venue.write("file", &[&payment(1, 1)]);
    let script = format!("exec \"$0\" {} 3>&-", submit("file --stream day --as 1 --results /dev/fd/3"));
    let mut shell = std::process::Command::new("sh");
    shell.args(["-c", &script, env!("CARGO_BIN_EXE_keelhaul")]).current_dir(venue.dir.path());
    let output = shell.output().unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("is not open"), "{output:?}");
    assert_eq!(venue.paid().await, 0);
}

#[tokio::test]
async fn the_calling_shells_descriptor_is_refused_by_its_path_in_proc_and_the_commands_own_is_taken() {
    let venue = Venue::funded().await;
    let shell = |script: String| {
        let mut shell = std::process::Command::new("sh");
        shell.args(["-c", &script, env!("CARGO_BIN_EXE_keelhaul")]).current_dir(venue.dir.path());
        shell.output().unwrap()
    };
    // `audit` exits with 2 while batches are anchored and none is final.
    let is_final = |status: &Value| status["final"].as_str().is_some_and(|seq| seq != "0");
    until(async || venue.broker(1, 0).get("/v1/status").await.ok().filter(is_final)).await;
    venue.write_payments(&[100, 1]);
    for (path, is_own) in
        [("/proc/$$/fd/3", false), ("/proc/$$/task/$$/fd/3", false), ("/proc/thread-self/fd/3", true)]
    {
        let check = |output: std::process::Output| {
            assert_eq!(output.status.success(), is_own, "{output:?}");
            assert!(
                is_own || String::from_utf8_lossy(&output.stderr).contains("give /dev/fd/3"),
                "{output:?}"
            );
        };
        for command in
            [submit(&format!("{path} --stream day --as 1")), format!("replay {path} --results told")]
        {
            check(shell(format!(r#"exec 3<file; read -r skipped <&3; "$0" {command}; exit $?"#)));
        }
        assert_eq!(venue.paid().await, u64::from(is_own));
        assert!(!is_own || venue.read("told") == b"1 unknown_asset 0\n");
        for words in ["export results", "audit --transactions", "submit /dev/null --stream none --results"] {
            let run = format!(r#""$0" {words} {path} --cluster cluster.json"#);
            let output =
                shell(format!("exec 3>book; echo before >&3; {run}; code=$?; echo after >&3; exit $code"));
            let book = String::from_utf8(venue.read("book")).unwrap();
            assert!(book.starts_with("before\n") && book.ends_with("\nafter\n"), "{words} {path}: {book:?}");
            check(output);
        }
    }
}
