//! `keelhaul submit`, interrupted and run again.

use std::{fs, io::Write, process::Stdio};

use crate::{Venue, until};

impl Venue {
    async fn executed(&self) -> u64 {
        self.broker(0, 0).get("/v1/status").await.unwrap()["executed"].as_str().unwrap().parse().unwrap()
    }

    fn write(&self, name: &str, lines: &[&str]) {
        fs::write(self.dir.path().join(name), lines.join("\n")).unwrap();
    }

    /// Runs a command that must fail, and gives what it said.
    fn refusal(&self, line: &str) -> String {
        let output = self.command(line).output().unwrap();
        assert!(!output.status.success(), "{line}");
        String::from_utf8(output.stderr).unwrap()
    }
}

#[tokio::test]
async fn a_file_is_applied_once_however_often_submit_is_killed_and_run_again() {
    let mut venue = Venue::empty();
    let file = venue.run("workload plain --txs 300000 --accounts 2000");
    fs::write(venue.dir.path().join("file"), &file).unwrap();
    let submit = "submit file --results told --cluster cluster.json";
    for reached in [20_000, 100_000] {
        let mut running = venue.command(submit).stdout(Stdio::null()).spawn().unwrap();
        until(async || (venue.executed().await > reached).then_some(())).await;
        running.kill().unwrap();
        running.wait().unwrap();
    }
    // No resolver remembers the results any longer, and two runs overlap.
    for resolver in ["resolver-0", "resolver-1"] {
        venue.cluster.restart(resolver.parse().unwrap()).unwrap();
    }
    let mut rival =
        venue.command("submit file --cluster cluster.json").stdout(Stdio::null()).spawn().unwrap();
    venue.run(submit);
    assert!(rival.wait().unwrap().success());
    venue.run("export log log --cluster cluster.json");
    venue.run("replay log --results right-results --balances right-balances");
    assert!(venue.read("log") == file && venue.read("told") == venue.read("right-results"));

    // Through a pipe it is still the same file.
    let mut piped = venue.command("submit /dev/stdin --results again --cluster cluster.json");
    let mut piped = piped.stdin(Stdio::piped()).stdout(Stdio::null()).spawn().unwrap();
    piped.stdin.take().unwrap().write_all(&file).unwrap();
    assert!(piped.wait().unwrap().success() && venue.read("again") == venue.read("told"));
    assert_eq!(venue.executed().await, file.iter().filter(|&&byte| byte == b'\n').count() as u64);
}

#[tokio::test]
async fn under_one_name_a_file_may_grow_but_its_applied_lines_may_not_change() {
    let venue = Venue::funded().await;
    let pay = |amount| format!(r#"{{"op":"transfer","by":1,"from":10,"to":11,"asset":1,"amount":{amount}}}"#);
    let [one, two, four, eight] = [1, 2, 4, 8].map(pay);
    let submit = "submit file --stream monday --results told --cluster cluster.json";
    venue.write("file", &[&one, &two]);
    venue.run(submit);
    for changed in [&[&*one, &eight][..], &[&eight, &two, &four], &[&one]] {
        venue.write("file", changed);
        let said = venue.refusal(submit);
        assert!(said.contains("differs from what was applied") || said.contains("has only 1"), "{said}");
    }
    venue.write("file", &[&one, &two, &four]);
    venue.run(submit);
    assert_eq!(venue.read("told").iter().filter(|&&byte| byte == b'\n').count(), 3);
    assert_eq!(venue.broker(1, 0).balance(10).await, "993");
    venue.run("submit file --stream tuesday --cluster cluster.json");
    assert_eq!(venue.broker(1, 0).balance(10).await, "986");
}
