//! A store works over a slow line, beside a wrong clock and on a plain file system, or is refused when it is first named.

use std::{
    io::{BufRead, BufReader, Read, Write},
    net::{TcpListener, TcpStream},
    process::Command,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    thread,
    time::Duration,
};

use keelhaul_store::{Call, Fault, MemoryStore, Owner, SharedStore, VenueStore};

/// A bucket whose server is given the head of each request, and the connection.
fn bucket(serve: impl Fn(&str, &mut BufReader<TcpStream>) + Send + Sync + 'static) -> SharedStore {
    let (listener, serve) = (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::new(serve));
    let url = format!("s3://bucket?endpoint=http://{}&region=any", listener.local_addr().unwrap());
    thread::spawn(move || {
        for mut socket in listener.incoming().flatten().map(BufReader::new) {
            let serve = serve.clone();
            thread::spawn(move || {
                let lines = socket.by_ref().lines().map_while(Result::ok).take_while(|it| !it.is_empty());
                serve(&Vec::from_iter(lines).join("\n"), &mut socket);
            });
        }
    });
    keelhaul_store::open(&url.parse().unwrap()).unwrap()
}

fn begin_answer(socket: &mut BufReader<TcpStream>, status: u16, length: usize) {
    let date = "Sat, 01 Jan 2000 00:00:00 GMT";
    let fields = format!("Connection: close\r\nETag: \"0\"\r\nDate: {date}\r\nLast-Modified: {date}");
    _ = write!(socket.get_mut(), "HTTP/1.1 {status} \r\n{fields}\r\nContent-Length: {length}\r\n\r\n");
}

/// The settings come from the environment, so a test runs itself again with its own.
fn has_run_again(variables: &[(&str, &str)]) -> bool {
    if std::env::var("AWS_ACCESS_KEY_ID").is_ok_and(|key| key == "surroundings") {
        return false;
    }
    let keys = [("AWS_ACCESS_KEY_ID", "surroundings"), ("AWS_SECRET_ACCESS_KEY", "dummy")];
    let mut again = Command::new(std::env::current_exe().unwrap());
    again.arg(thread::current().name().unwrap()).envs(keys).envs(variables.iter().copied());
    let said = String::from_utf8(again.output().unwrap().stdout).unwrap();
    assert!(said.contains("ok. 1 passed"), "{said}");
    true
}

#[test]
fn only_silence_ends_a_call_and_a_slow_line_does_not() {
    if has_run_again(&[("AWS_TIMEOUT", "4s")]) {
        return;
    }
    let store = bucket(|head, socket| {
        if head.contains("silent") {
            if head.contains("body") {
                begin_answer(socket, 200, 1);
            }
            // A caller that waits for the default 30 s gets an answer after all.
            _ = socket.get_ref().set_read_timeout(Some(Duration::from_secs(28)));
            _ = socket.read_to_end(&mut Vec::new());
            begin_answer(socket, 200, 0);
        } else if head.starts_with("GET") {
            begin_answer(socket, 200, 50);
            for _ in 0..50 {
                thread::sleep(Duration::from_millis(100));
                _ = socket.get_mut().write_all(b".");
            }
        } else {
            for _ in 0..50 {
                thread::sleep(Duration::from_millis(100));
                _ = socket.read_exact(&mut vec![0; 100_000]);
            }
            begin_answer(socket, 200, 0);
        }
    });
    let is_given_up = |error| assert_eq!(Fault::of(&error), Some(Fault::Passing), "{error}");
    thread::scope(|scope| {
        scope.spawn(|| assert_eq!(store.get("slow").unwrap().len(), 50));
        scope.spawn(|| store.put("slow", vec![0; 5_000_000].into()).unwrap());
        scope.spawn(|| is_given_up(store.get("silent").unwrap_err()));
        scope.spawn(|| is_given_up(store.get("silent-body").unwrap_err()));
        scope.spawn(|| is_given_up(store.put("silent", "small".into()).unwrap_err()));
    });
}

#[test]
fn a_delete_that_meets_a_passing_error_is_tried_again() {
    if has_run_again(&[]) {
        return;
    }
    let has_failed = AtomicBool::new(false);
    let store = bucket(move |head, socket| {
        if head.starts_with("DELETE") {
            return begin_answer(socket, if has_failed.swap(true, Ordering::Relaxed) { 204 } else { 500 }, 0);
        }
        let body =
            "<DeleteResult><Error><Key>a</Key><Code>InternalError</Code><Message/></Error></DeleteResult>";
        begin_answer(socket, 200, body.len());
        _ = socket.get_mut().write_all(body.as_bytes());
    });
    keelhaul_store::patient(store).delete("a").unwrap();
}

#[test]
fn calls_are_signed_by_the_servers_clock_once_it_has_refused_this_machines() {
    if has_run_again(&[]) {
        return;
    }
    let has_refused = AtomicBool::new(false);
    let store = bucket(move |head, socket| {
        let is_timely = head.contains("x-amz-date: 20000101T00") && head.contains("/20000101/any/s3/");
        assert!(is_timely || !has_refused.swap(true, Ordering::Relaxed), "the time is asked for once");
        begin_answer(socket, if is_timely { 200 } else { 403 }, 0);
    });
    assert_eq!(store.size("a").unwrap(), 0);
    store.put("a", Default::default()).unwrap();
}

#[test]
#[cfg(target_os = "linux")]
fn a_folder_needs_no_hard_links() {
    let folder = tempfile::tempdir().unwrap();
    if std::env::var_os("LD_PRELOAD").is_none() {
        let no_links = "#include <errno.h>\nint linkat() { errno = EPERM; return -1; }";
        let (source, shim) = (folder.path().join("shim.c"), folder.path().join("shim.so"));
        std::fs::write(&source, no_links).unwrap();
        let built = Command::new("cc").args(["-shared", "-fPIC", "-o"]).args([&shim, &source]).status();
        assert!(built.unwrap().success() && has_run_again(&[("LD_PRELOAD", shim.to_str().unwrap())]));
        return;
    }
    let store = keelhaul_store::make(&keelhaul_store::Location::Folder(folder.path().into())).unwrap();
    assert!(store.create("owner/a", "first".into()).unwrap());
    assert!(!store.create("owner/a", "second".into()).unwrap());
    assert_eq!(store.get("owner/a").unwrap(), "first");
    store.put("owner/a/below-a-file", "third".into()).unwrap();
    assert_eq!(store.get(&store.list("set-aside").unwrap()[0].key).unwrap(), "first");
}

fn unmarked(memory: &MemoryStore) -> VenueStore {
    VenueStore::new(Arc::new(memory.clone()), Owner { venue: "new".to_owned(), generation: 0, key: [0; 32] })
}

#[test]
fn a_prefix_that_would_be_rewritten_is_not_literal() {
    let check = |url: &str| url.parse::<keelhaul_store::Location>().unwrap().ensure_is_literal();
    for url in ["s3://bucket/zürich", "s3://bucket/a~1", "s3://bucket/a//b"] {
        assert!(check(url).is_err_and(|it| it.contains("prefix")), "{url}");
    }
    check("s3://bucket/a=1/b c").unwrap();
}

#[test]
fn a_store_that_cannot_delete_is_refused_when_it_is_founded() {
    let memory = MemoryStore::default();
    // The delete follows the write that finds the trial's key taken. In the second round, that is the first.
    for write_count in [2, 1] {
        let mut changes = 0;
        memory.fail_when(move |call, key| {
            let is_trial = call == Call::Change && key.starts_with("drafts/");
            changes += usize::from(is_trial);
            (is_trial && changes > write_count).then_some(Fault::Refused)
        });
        assert!(unmarked(&memory).found().unwrap_err().to_string().contains("delete"));
    }
    memory.fail_when(|_, _| None);
    unmarked(&memory).found().unwrap();
}

#[test]
fn what_root_writes_belongs_to_the_owner_of_the_store() {
    use std::os::unix::fs::{MetadataExt, chown};
    let dir = tempfile::TempDir::new().unwrap();
    // Any other user owns the store and the object alike.
    _ = chown(&dir, Some(1234), None);
    let store = keelhaul_store::open(&keelhaul_store::Location::Folder(dir.path().into())).unwrap();
    ["owner/mark", "keys/0.0"].into_iter().for_each(|key| store.put(key, "".into()).unwrap());
    let owner = |name| std::fs::metadata(dir.path().join(name)).unwrap().uid();
    assert_eq!(["keys", "keys/0.0", "drafts"].map(owner), [owner(""); 3]);
}
