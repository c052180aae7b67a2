//! `init` and `rotate` while S3 answers SlowDown.

use std::{
    fs,
    io::{self, BufRead, BufReader, Write},
    net::{Shutdown, TcpListener, TcpStream},
    process::Command,
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering},
    },
    thread,
};

use keelhaul_node::Config;
use tempfile::TempDir;

use crate::{PROGRAM, process::success, programs::find_or_skip, s3_server::S3Server};

/// More calls than a node tries before it gives up.
const REFUSAL_COUNT: u32 = 4;

/// The port of a proxy that answers SlowDown to the next `refusals` connections.
fn throttle(server_port: u16, refusals: Arc<AtomicU32>) -> u16 {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let port = listener.local_addr().unwrap().port();
    thread::spawn(move || {
        for mut client in listener.incoming().flatten() {
            if refusals.load(Ordering::SeqCst) > 0 {
                refusals.fetch_sub(1, Ordering::SeqCst);
                BufReader::new(&client).lines().map_while(Result::ok).find(String::is_empty);
                let body = "<Error><Code>SlowDown</Code></Error>";
                _ = write!(
                    client,
                    "HTTP/1.1 503 \r\nConnection: close\r\nContent-Length: {}\r\n\r\n{body}",
                    body.len()
                );
                continue;
            }
            let server = TcpStream::connect(("127.0.0.1", server_port)).unwrap();
            for (mut from, mut to) in
                [(client.try_clone().unwrap(), server.try_clone().unwrap()), (server, client)]
            {
                to.set_nodelay(true).unwrap();
                thread::spawn(move || {
                    io::copy(&mut from, &mut to).and_then(|_| to.shutdown(Shutdown::Write))
                });
            }
        }
    });
    port
}

#[test]
fn each_step_of_a_rotation_and_init_wait_for_a_store_that_is_throttled() {
    let Some(_) = find_or_skip(&["s3s-fs"], "the store on S3") else { return };
    let dir = TempDir::new().unwrap();
    let (server, refusals) = (S3Server::new(dir.path().join("s3")), Arc::new(AtomicU32::new(0)));
    let _running = server.start(&["--access-key", "dummy", "--secret-key", "dummy"]);
    let port = throttle(server.port, refusals.clone());
    let run = |line: &str| {
        refusals.store(REFUSAL_COUNT, Ordering::SeqCst);
        let mut command = Command::new(PROGRAM);
        command.args(line.split(' ')).current_dir(&dir);
        success(command.env("AWS_ACCESS_KEY_ID", "dummy").env("AWS_SECRET_ACCESS_KEY", "dummy"))
    };
    let versions = || {
        let config = Config::read(&dir.path().join("config/archive-0.toml")).unwrap();
        [config.store_key_in_use, config.oldest_valid_store_key]
    };
    fs::write(dir.path().join("list"), "127.0.0.1 sequencer archive ledger gateway resolver executor poster")
        .unwrap();
    run(&format!("init list --dir . --store s3://bucket/venue?endpoint=http://127.0.0.1:{port}"));
    let old_plan = fs::read(dir.path().join("plan.json")).unwrap();

    let said = [(); 3].map(|()| run("rotate --dir ."));
    assert!(said[2].contains("The store's old key is retired"), "{said:?}");
    assert_eq!(versions(), [Some(1); 2]);

    fs::write(dir.path().join("plan.json"), old_plan).unwrap();
    run("init list --dir .");
    assert_eq!(versions(), [Some(1); 2], "it has not learnt of the rotation");
}
