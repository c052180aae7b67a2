//! `init` and an S3 prefix that would be percent-encoded.

use std::{fs, process::Command};

use tempfile::TempDir;

use crate::{
    PROGRAM,
    process::{failure, success},
    programs::find_or_skip,
    s3_server::S3Server,
};

#[test]
fn a_prefix_that_would_be_rewritten_is_refused_unless_the_store_exists() {
    let Some(_) = find_or_skip(&["s3s-fs"], "the store on S3") else { return };
    let dir = TempDir::new().unwrap();
    let server = S3Server::new(dir.path().join("s3"));
    let _running = server.start(&["--access-key", "dummy", "--secret-key", "dummy"]);
    let list = "127.0.0.1 sequencer*3 archive*3 ledger*3 gateway resolver executor poster";
    fs::write(dir.path().join("list"), list).unwrap();
    let init = |prefix: &str| {
        let store = format!("s3://bucket/{prefix}?endpoint=http://127.0.0.1:{}", server.port);
        let mut command = Command::new(PROGRAM);
        command.args(["init", "list", "--dir", "venue", "--store", &store]).current_dir(&dir);
        command.env("AWS_ACCESS_KEY_ID", "dummy").env("AWS_SECRET_ACCESS_KEY", "dummy");
        command
    };
    let bucket = server.root.join("bucket");
    assert!(failure(&mut init("a~1")).contains("would be stored as a%7E1"));
    assert_eq!(fs::read_dir(&bucket).unwrap().count(), 0);

    success(&mut init("plain"));
    assert!(failure(init("a~1").arg("--move-store")).contains("would be stored as a%7E1"));
    fs::rename(bucket.join("plain"), bucket.join("a%7E1")).unwrap();
    success(init("a~1").arg("--move-store"));
}
