//! A report says no more than its sources prove, and no less than an interrupted one would have.

use super::*;

#[test]
fn copies_of_one_moment_do_not_pass_for_the_present_though_no_source_shows_more() {
    let (venue, restored) = (Venue::new(), Venue::new());
    let trade = || {
        let cluster = venue.start();
        let connection = Connection::new(&cluster.manifest());
        let last = venue.submit(&connection, 100);
        await_settlement(&connection, last);
        last
    };
    let copied = trade();
    ["plan.json", "data", "store"].into_iter().for_each(|it| copy(&venue.path(it), &restored.path(it)));
    assert!(trade() > copied);
    assert!(keelhaul(&restored.dir, "recover --dir .").contains("keys approve"));
    for flags in ["", " --folders old", " --confirm --take-over"] {
        let report = recover(&restored.dir, flags);
        assert!(kept(&report) == copied && report["is_end_known"] == false, "{flags}");
        assert_eq!(report["may_have_lost"], "revocations", "{flags}");
    }
}

#[test]
fn a_recovery_that_is_interrupted_in_its_last_wait_and_repeated_keeps_the_keys() {
    let (venue, saved) = (Venue::new(), TempDir::new().unwrap());
    let cluster = venue.start();
    let (connection, key) = (Connection::new(&cluster.manifest()), cluster.manifest().keys[&1].clone());
    await_settlement(&connection, venue.submit(&connection, 100));
    drop(cluster);
    // Until that wait is over, only the store and the base ledger have changed.
    let folders = SEQUENCERS.iter().chain(&ARCHIVES).map(|name| format!("data/{name}"));
    let files = Vec::from_iter(folders.chain(["plan.json".to_owned()]));
    fs::create_dir(saved.path().join("data")).unwrap();
    files.iter().for_each(|name| copy(&venue.path(name), &saved.path().join(name)));
    let flags = " --folders current --confirm --take-over";
    assert_eq!(recover(&venue.dir, flags)["may_have_lost"], "nothing");
    assert_eq!(
        recover(&venue.dir, " --folders current")["may_have_lost"],
        "revocations",
        "it may have run elsewhere"
    );
    venue.destroy(&[SEQUENCERS, ARCHIVES].concat());
    fs::remove_dir_all(venue.path("recovery-1")).unwrap();
    fs::copy(saved.path().join("plan.json"), venue.path("plan.json")).unwrap();
    assert_eq!(
        recover(&venue.dir, " --folders current")["may_have_lost"],
        "revocations",
        "no folder is current"
    );

    files.iter().for_each(|name| fs::rename(saved.path().join(name), venue.path(name)).unwrap());
    assert_eq!(recover(&venue.dir, "")["may_have_lost"], "revocations");
    assert_eq!(recover(&venue.dir, flags)["may_have_lost"], "nothing");
    assert_eq!(venue.start().manifest().keys[&1], key);
}

#[test]
fn logs_that_a_recovery_wrote_and_no_node_ran_on_do_not_block_the_next() {
    let venue = Venue::new();
    let cluster = venue.start();
    let connection = Connection::new(&cluster.manifest());
    await_settlement(&connection, venue.submit(&connection, 100));
    drop(cluster);
    venue.recover();
    fs::remove_dir_all(venue.path("store/backup")).unwrap();
    assert_eq!(kept(&recover(&venue.dir, "")), 100);
}

#[test]
#[cfg(target_os = "linux")]
fn a_recovery_ends_only_when_every_file_that_it_renamed_would_outlast_a_loss_of_power() {
    const TRACER: &str = r#"
        #define _GNU_SOURCE
        #include <fcntl.h>
        #include <stdio.h>
        #include <sys/syscall.h>
        #include <unistd.h>
        int rename(const char *from, const char *to) {
            dprintf(2, "rename %s\nrename %s\n", from, to);
            return renameat(AT_FDCWD, from, AT_FDCWD, to);
        }
        int fsync(int file) {
            char link[64], path[4096] = {0};
            sprintf(link, "/proc/self/fd/%d", file);
            if (readlink(link, path, sizeof path - 1) > 0) dprintf(2, "fsync %s\n", path);
            return syscall(SYS_fsync, file);
        }"#;
    let venue = Venue::new();
    drop(venue.start());
    let output = recover_under(TRACER, &venue);
    let (trace, mut unsynced) =
        (String::from_utf8(output.stderr).unwrap(), std::collections::BTreeSet::new());
    assert!(output.status.success() && trace.contains("plan.json"), "{trace}");
    for line in trace.lines() {
        match line.split_once(' ') {
            Some(("rename", path)) if !path.contains("/drafts/") => unsynced.extend(Path::new(path).parent()),
            Some(("fsync", path)) => _ = unsynced.remove(Path::new(path)),
            _ => {}
        }
    }
    assert!(unsynced.is_empty(), "{unsynced:?}");
}

/// Recovers with some of the C library's functions replaced by these.
#[cfg(target_os = "linux")]
fn recover_under(functions: &str, venue: &Venue) -> std::process::Output {
    let tools = TempDir::new().unwrap();
    let (source, shim) = (tools.path().join("shim.c"), tools.path().join("shim.so"));
    fs::write(&source, functions).unwrap();
    let built = Command::new("cc").args(["-shared", "-fPIC", "-o"]).args([&shim, &source]).status();
    assert!(built.unwrap().success());
    recover_command(&venue.dir, " --confirm --take-over").env("LD_PRELOAD", shim).output().unwrap()
}

#[test]
#[cfg(target_os = "linux")]
fn a_store_that_denies_deletes_is_refused_only_by_a_recovery_that_needs_them() {
    const NO_DELETES: &str = r#"
        #include <errno.h>
        #include <fcntl.h>
        #include <string.h>
        #include <unistd.h>
        int unlink(const char *path) {
            return strstr(path, "/store/") ? (errno = EACCES, -1) : unlinkat(AT_FDCWD, path, 0);
        }"#;
    let venue = Venue::new();
    let cluster = venue.start();
    let connection = Connection::new(&cluster.manifest());
    await_settlement(&connection, venue.submit(&connection, 100));
    drop(cluster);
    let output = recover_under(NO_DELETES, &venue);
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));

    fs::write(contents(&venue.path("store/transactions")).into_keys().next().unwrap(), "damaged").unwrap();
    let said = String::from_utf8(recover_under(NO_DELETES, &venue).stderr).unwrap();
    assert!(said.contains("nothing was changed") && said.contains("delete"), "{said}");
}
