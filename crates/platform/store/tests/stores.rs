//! Every kind of store keeps the same contract.

use std::{
    io::{self, BufRead, BufReader, ErrorKind, Write},
    net::TcpListener,
    path::Path,
    process::Command,
    sync::Barrier,
    thread,
    time::Duration,
};

use bytes::Bytes;
use keelhaul_store::{
    Condition, Fault, Location, MemoryStore, Owner, SharedStore, Standing, Store, VenueStore, is_damage, make,
};

fn marked_folder(path: &Path) -> SharedStore {
    let store = make(&Location::Folder(path.to_owned())).unwrap();
    assert!(store.put("a/0", Bytes::new()).is_err() && path.read_dir().unwrap().next().is_none());
    store.put("owner/mark", Bytes::new()).unwrap();
    store
}

fn keeps_the_contract(store: &dyn Store) {
    assert_eq!(store.list("a").unwrap(), []);
    assert_eq!(store.get("a/b/1").unwrap_err().kind(), ErrorKind::NotFound);
    assert_eq!(store.size("a/b/1").unwrap_err().kind(), ErrorKind::NotFound);
    assert!(store.create("a/b/1", "first".into()).unwrap());
    assert!(!store.create("a/b/1", "second".into()).unwrap());
    assert_eq!(store.get("a/b/1").unwrap(), "first");
    assert_eq!(store.get_range("a/b/1", 1..3).unwrap(), "ir");
    assert!(store.get_range("a/b/1", 1..9).is_err());

    store.put("a/0", "old".into()).unwrap();
    store.put("a/0", "newer".into()).unwrap();
    store.put("ab/0", Bytes::new()).unwrap();
    let listed: Vec<_> =
        store.list("a").unwrap().into_iter().map(|object| (object.key, object.size)).collect();
    assert_eq!(listed, [("a/0".to_owned(), 5), ("a/b/1".to_owned(), 5)]);

    store.delete("a/0").unwrap();
    store.delete("a/0").unwrap();
    assert_eq!(store.list("a").unwrap().len(), 1);
}

#[test]
fn memory_keeps_the_contract() {
    keeps_the_contract(&MemoryStore::default());
}

#[test]
fn each_view_of_a_venues_store_keeps_the_contract() {
    let store = || VenueStore::simulated(&MemoryStore::default());
    keeps_the_contract(&store());
    keeps_the_contract(&*store().private());
    keeps_the_contract(&*store().backup());
}

#[test]
fn a_folder_keeps_the_contract() {
    let folder = tempfile::tempdir().unwrap();
    keeps_the_contract(&*marked_folder(&folder.path().join("a store")));
}

#[test]
fn objects_that_are_written_together_are_all_stored_unless_the_store_is_anothers() {
    let folder = tempfile::tempdir().unwrap();
    let owner = Owner { venue: "tidewater".to_owned(), generation: 0, key: [1; 32] };
    let store = VenueStore::new(make(&Location::Folder(folder.path().join("store"))).unwrap(), owner);
    store.found().unwrap();
    let objects = |folder| (0..4).map(|it| (format!("{folder}/{it}/{it}"), Bytes::new())).collect();
    store.put_all(objects("a")).unwrap();
    assert_eq!(store.list("a").unwrap().len(), 4);
    assert!(store.put_all(vec![("a/../outside".to_owned(), Bytes::new())]).is_err());

    let successor = store.of_generation(1);
    successor.take_over().unwrap();
    assert_eq!(store.put_all(objects("b")).unwrap_err().kind(), ErrorKind::PermissionDenied);
    assert_eq!(successor.list("b").unwrap(), []);
}

#[test]
fn a_folder_that_is_gone_is_away_and_not_empty() {
    let folder = tempfile::tempdir().unwrap();
    let (path, elsewhere) = (folder.path().join("store"), folder.path().join("elsewhere"));
    let store = marked_folder(&path);
    store.put("a/1", "kept".into()).unwrap();
    std::fs::rename(&path, &elsewhere).unwrap();
    assert_ne!(store.get("a/1").unwrap_err().kind(), ErrorKind::NotFound);
    assert!(store.list("a").is_err() && store.put("a/2", "lost".into()).is_err());
    std::fs::rename(&elsewhere, &path).unwrap();
    assert_eq!(store.get("a/1").unwrap(), "kept");
}

#[test]
fn a_folder_that_goes_away_during_a_call_is_not_made_again_nor_taken_to_be_empty() {
    let folder = tempfile::tempdir().unwrap();
    let (path, elsewhere) = (folder.path().join("store"), folder.path().join("elsewhere"));
    let store = marked_folder(&path);
    store.put("a/0", "kept".into()).unwrap();
    for round in 0..100 {
        let start = Barrier::new(4);
        // Each caller goes on until it finds the folder gone.
        let repeat = |call: &dyn Fn() -> io::Result<()>| {
            start.wait();
            while call().inspect_err(|error| assert_ne!(error.kind(), ErrorKind::NotFound)).is_ok() {
                if elsewhere.exists() {
                    break;
                }
            }
        };
        thread::scope(|scope| {
            scope.spawn(|| repeat(&|| store.put("a/b/1", Bytes::new())));
            scope.spawn(|| repeat(&|| store.create("a/c/1", Bytes::new()).map(drop)));
            scope.spawn(|| repeat(&|| store.get("a/0").map(drop)));
            start.wait();
            thread::sleep(Duration::from_micros(round));
            std::fs::rename(&path, &elsewhere).unwrap();
        });
        assert!(!path.exists(), "a second store was begun in round {round}");
        std::fs::rename(&elsewhere, &path).unwrap();
    }
}

#[test]
fn a_flaky_store_fails_both_before_and_after_a_write() {
    let store = MemoryStore::default();
    store.set_condition(Condition::Flaky(1));
    assert!(store.put("a/1", Bytes::new()).is_err() && store.put("a/2", Bytes::new()).is_err());
    assert_eq!(store.list("a").unwrap().len(), 1);
}

#[test]
fn urls_are_checked_and_written_back() {
    for url in ["file:///var/store", "s3://venue/history", "s3://venue/?endpoint=http://[::1]:9000&region=x"]
    {
        assert_eq!(url.parse::<Location>().unwrap().to_string(), url);
    }
    for url in
        ["/var/store", "gs://venue", "s3://", "s3://key:secret@venue", "s3://venue?secret=1", "file://"]
    {
        assert!(url.parse::<Location>().is_err(), "{url}");
    }
}

#[test]
fn the_draft_of_a_writer_that_was_killed_is_never_listed_and_is_removed_once_it_is_old() {
    let folder = tempfile::tempdir().unwrap();
    let store = marked_folder(folder.path());
    let drafts = [("old", 7_200), ("young", 60)].map(|(name, age)| {
        let (path, age) = (folder.path().join("drafts").join(name), Duration::from_secs(age));
        std::fs::File::create(&path).unwrap().set_modified(std::time::SystemTime::now() - age).unwrap();
        path
    });
    store.put("a/1", Bytes::new()).unwrap();
    assert_eq!(store.list("").unwrap().len(), 2);
    assert_eq!(drafts.map(|path| path.exists()), [false, true]);
}

#[test]
fn a_file_that_cannot_be_read_is_no_damage_and_is_kept_when_another_takes_its_place() {
    let folder = tempfile::tempdir().unwrap();
    let store = VenueStore::new(make(&Location::Folder(folder.path().to_owned())).unwrap(), owner());
    store.found().unwrap();
    store.put("a/0", "intact".into()).unwrap();
    // A link to itself fails as a bad inode does, even to say how large the file is.
    std::os::unix::fs::symlink("1", folder.path().join("a/1")).unwrap();
    std::fs::write(folder.path().join("a/line\nbreak"), "").unwrap();
    assert_eq!(keys(&store, "a"), ["a/0", "a/1"]);
    for error in [store.get("a/1"), store.get_range("a/1", 0..1)].map(Result::unwrap_err) {
        assert!(!is_damage(&error) && Fault::of(&error) == Some(Fault::BadSector), "{error}");
    }
    let store = store.mending();
    assert!([store.get("a/1"), store.get("a/1")].iter().all(|it| it.as_ref().is_err_and(is_damage)));
    store.put("a/1", "mended".into()).unwrap();
    assert_eq!(store.get("a/1").unwrap(), "mended");
    let kept = folder.path().join("set-aside/unread/a").read_dir().unwrap();
    assert_eq!(Vec::from_iter(kept.map(|it| it.unwrap().path().read_link().unwrap())), [Path::new("1")]);

    let memory = MemoryStore::default();
    let store = VenueStore::simulated(&memory).mending();
    store.put("a/0", "intact".into()).unwrap();
    keys(&memory, "").iter().for_each(|key| memory.make_unreadable(key));
    assert!(!is_damage(&store.get("a/0").unwrap_err()));
}

#[test]
fn a_folder_in_an_objects_place_or_a_file_in_a_folders_is_set_aside() {
    let folder = tempfile::tempdir().unwrap();
    let store = marked_folder(folder.path());
    ["a/0/stray", "a/1/stray", "a/2/stray", "b"]
        .iter()
        .for_each(|key| store.put(key, "stray".into()).unwrap());
    assert_eq!(store.size("a/0").unwrap_err().kind(), ErrorKind::NotFound);
    assert!(store.create("a/0", "object".into()).unwrap() && store.create("b/c/0", "object".into()).unwrap());
    store.put("a/1", "object".into()).unwrap();
    store.delete("a/2").unwrap();
    assert_eq!([keys(&*store, "a"), keys(&*store, "b")].concat(), ["a/0", "a/1", "b/c/0"]);
    assert_eq!(keys(&*store, "set-aside").len(), 4);
}

#[test]
fn a_huge_file_or_a_device_is_damage_and_is_not_read() {
    let folder = tempfile::tempdir().unwrap();
    let store = marked_folder(folder.path());
    std::fs::File::create(folder.path().join("huge")).unwrap().set_len(1 << 40).unwrap();
    std::os::unix::fs::symlink("/dev/null", folder.path().join("device")).unwrap();
    for key in ["huge", "device", "owner"] {
        assert!(
            is_damage(&store.get(key).unwrap_err()) && is_damage(&store.get_range(key, 0..1).unwrap_err())
        );
    }
}

fn owner() -> Owner {
    Owner { venue: "simulated".to_owned(), generation: 0, key: [0; 32] }
}

fn keys(store: &dyn Store, folder: &str) -> Vec<String> {
    store.list(folder).unwrap().into_iter().map(|object| object.key).collect()
}

/// Plays a bucket that has empty objects under these keys, and answers a read of `…/fails-STATUS` with that status.
fn serve_bucket(keys: Vec<String>) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    let answer = move |target: &str| {
        let Some((_, prefix)) = target.split_once("prefix=") else {
            return (target.split_once("fails-").map_or("200", |it| it.1).to_owned(), String::new());
        };
        let prefix = prefix.replace("%2F", "/");
        let entries = keys.iter().filter_map(|key| key.strip_prefix(&prefix)).map(|rest| match rest.split_once('/') {
            Some((inner, _)) => format!("<CommonPrefixes><Prefix>{prefix}{inner}/</Prefix></CommonPrefixes>"),
            None => format!(
                "<Contents><Key>{prefix}{rest}</Key><Size>0</Size><LastModified>2027-01-01T00:00:00Z</LastModified></Contents>"
            ),
        });
        ("200".to_owned(), format!("<ListBucketResult>{}</ListBucketResult>", entries.collect::<String>()))
    };
    thread::spawn(move || {
        for mut socket in listener.incoming().flatten() {
            let lines = BufReader::new(&socket).lines().map(Result::unwrap);
            let head: Vec<_> = lines.take_while(|line| !line.is_empty()).collect();
            let (status, body) = answer(head[0].split(' ').nth(1).unwrap());
            let fields = "Connection: close\r\nETag: \"0\"\r\nLast-Modified: Fri, 01 Jan 2027 00:00:00 GMT";
            _ = write!(
                socket,
                "HTTP/1.1 {status} \r\n{fields}\r\nContent-Length: {}\r\n\r\n{body}",
                body.len()
            );
        }
    });
    endpoint
}

/// A bucket's settings come from the environment, so the test runs itself again with its own.
#[test]
fn a_bucket_lists_only_valid_keys_and_tells_a_bad_object_from_a_busy_server() {
    if std::env::var_os("AWS_SKIP_SIGNATURE").is_none() {
        let mut again = Command::new(std::env::current_exe().unwrap());
        let output =
            again.arg(thread::current().name().unwrap()).env("AWS_SKIP_SIGNATURE", "true").output().unwrap();
        let said = String::from_utf8_lossy(&output.stdout);
        return assert!(said.contains("ok. 1 passed"), "{said}");
    }
    let memory = MemoryStore::default();
    VenueStore::simulated(&memory);
    let mut names = [keys(&memory, ""), vec!["backup/0/a/1".to_owned()]].concat();
    for folder in ["", "owner/", "backup/", "backup/0/", "backup/0/a/"] {
        names.extend(
            ["", "/", "/1", " ", "..", "./1", "a&#9;b", "&#1;", "é"].map(|odd| format!("{folder}{odd}")),
        );
    }
    let endpoint = serve_bucket(names.iter().map(|name| format!("venue/{name}")).collect());
    let location = format!("s3://bucket/venue?endpoint={endpoint}&region=any").parse().unwrap();
    let store = VenueStore::new(keelhaul_store::open(&location).unwrap(), owner());
    assert_eq!(store.standing().unwrap(), Standing::Ours);
    assert_eq!([keys(&*store.backup(), ""), keys(&*store.backup(), "a")], [["a/1"]; 2]);
    let verdicts =
        [403, 500, 429, 503].map(|status| is_damage(&store.get(&format!("a/fails-{status}")).unwrap_err()));
    assert_eq!(verdicts, [false; 4]);
}
