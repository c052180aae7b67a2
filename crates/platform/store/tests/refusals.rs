//! What each answer of a store is taken to show, and that nothing is taken out of use without a true copy.

use std::{
    io::{self, BufRead, BufReader, Write},
    net::TcpListener,
    process::Command,
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering},
    },
    thread,
};

use bytes::Bytes;
use keelhaul_store::{Call, Fault, Location, MemoryStore, Object, Owner, SharedStore, Store, VenueStore};

fn answer(status: u16, body: &str) -> String {
    let fields = "Connection: close\r\nETag: \"0\"\r\nLast-Modified: Fri, 01 Jan 2027 00:00:00 GMT";
    format!("HTTP/1.1 {status} \r\n{fields}\r\nContent-Length: {}\r\n\r\n{body}", body.len())
}

fn refusal(status: u16, code: &str) -> String {
    answer(status, &format!("<Error><Code>{code}</Code></Error>"))
}

/// A bucket that gives these answers in turn, and then the last for ever.
fn bucket(answers: &[String]) -> SharedStore {
    let (listener, answers) = (TcpListener::bind("127.0.0.1:0").unwrap(), answers.to_vec());
    let url = format!("s3://bucket?endpoint=http://{}&region=any", listener.local_addr().unwrap());
    thread::spawn(move || {
        for (number, mut socket) in listener.incoming().flatten().enumerate() {
            BufReader::new(&socket).lines().map_while(Result::ok).find(String::is_empty);
            _ = socket.write_all(answers[number.min(answers.len() - 1)].as_bytes());
        }
    });
    keelhaul_store::open(&url.parse().unwrap()).unwrap()
}

/// A bucket's settings come from the environment, so a test runs itself again with its own, which need no credentials.
fn has_run_again() -> bool {
    if std::env::var_os("AWS_SKIP_SIGNATURE").is_some() {
        return false;
    }
    let mut again = Command::new(std::env::current_exe().unwrap());
    let output =
        again.arg(thread::current().name().unwrap()).env("AWS_SKIP_SIGNATURE", "true").output().unwrap();
    let said = String::from_utf8_lossy(&output.stdout);
    assert!(said.contains("ok. 1 passed"), "{said}");
    true
}

#[test]
fn no_refusal_or_broken_answer_of_a_bucket_passes_for_damage_or_absence() {
    if has_run_again() {
        return;
    }
    for (said, cause, expected) in [
        (refusal(403, "InvalidObjectState"), "InvalidObjectState", Fault::Refused),
        (refusal(403, "AccessDenied"), "AccessDenied", Fault::Refused),
        (refusal(400, "KMS.DisabledException"), "KMS", Fault::Refused),
        (refusal(400, "ExpiredToken"), "ExpiredToken", Fault::Refused),
        (refusal(401, "Unauthorized"), "Unauthorized", Fault::Refused),
        (refusal(404, "NoSuchBucket"), "NoSuchBucket", Fault::Refused),
        (refusal(301, "PermanentRedirect"), "redirect", Fault::Refused),
        (refusal(400, "RequestTimeout"), "RequestTimeout", Fault::Passing),
        (refusal(429, "TooManyRequests"), "TooManyRequests", Fault::Passing),
        (refusal(500, "InternalError"), "InternalError", Fault::Passing),
        (refusal(503, "SlowDown"), "SlowDown", Fault::Passing),
        (answer(200, "cut off").replace(" off", ""), "", Fault::Passing),
        (String::new(), "", Fault::Passing),
    ] {
        let store = bucket(std::slice::from_ref(&said));
        for error in [store.get("a/1").unwrap_err(), store.list("a/1").unwrap_err()] {
            assert_eq!(Fault::of(&error), Some(expected), "{said}: {error}");
            assert!(error.to_string().starts_with("a/1") && error.to_string().contains(cause), "{error}");
        }
    }
    let store = bucket(&[refusal(404, "NoSuchKey")]);
    assert_eq!(Fault::of(&store.get("a/1").unwrap_err()), Some(Fault::Missing));
    assert_eq!(Fault::of(&store.list("a").unwrap_err()), Some(Fault::Refused));
}

#[test]
fn a_listing_that_is_not_whole_does_not_pass_for_a_short_one() {
    if has_run_again() {
        return;
    }
    for body in [
        "",
        "<html></html>",
        "<Error><Code>InternalError</Code></Error>",
        "<ListBucketResult><Name>bucket</Name>",
        "<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>",
    ] {
        assert_eq!(Fault::of(&bucket(&[answer(200, body)]).list("a").unwrap_err()), Some(Fault::Passing));
    }
    assert_eq!(bucket(&[answer(200, "<ListBucketResult/>\n")]).list("a").unwrap(), []);
}

#[test]
fn a_command_outlasts_throttling_that_a_role_reports_and_neither_repeats_a_refused_call() {
    if has_run_again() {
        return;
    }
    let throttled = [vec![refusal(503, "SlowDown"); 7], vec![answer(200, "whole")]].concat();
    assert!(bucket(&throttled).get("a").is_err());
    assert_eq!(bucket(&throttled[6..]).get("a").unwrap(), "whole");
    assert_eq!(keelhaul_store::patient(bucket(&throttled)).get("a").unwrap(), "whole");
    assert!(
        keelhaul_store::patient(bucket(&[refusal(403, "AccessDenied"), answer(200, "")])).get("a").is_err()
    );
}

#[test]
fn only_a_failed_precondition_says_that_a_key_is_taken() {
    if has_run_again() {
        return;
    }
    let (conflict, written) = (refusal(409, "ConditionalRequestConflict"), answer(200, ""));
    let create = |answers: &[String]| bucket(answers).create("a", Bytes::new()).map_err(|it| Fault::of(&it));
    assert_eq!(create(&[refusal(412, "PreconditionFailed"), written.clone()]), Ok(false));
    assert_eq!(create(&[answer(304, ""), written.clone()]), Ok(false));
    assert_eq!(create(&[conflict.clone(), written]), Ok(true));
    assert_eq!(create(&[conflict]), Err(Some(Fault::Passing)));
}

#[test]
fn a_bucket_that_ignores_the_condition_of_a_write_fails_its_trial() {
    if has_run_again() {
        return;
    }
    let (done, taken) = (answer(200, ""), refusal(412, "PreconditionFailed"));
    let trial = |answers: &[String]| {
        VenueStore::new(bucket(answers), Owner { venue: String::new(), generation: 0, key: [0; 32] })
            .try_changes()
            .map_err(|it| it.to_string())
    };
    assert!(trial(std::slice::from_ref(&done)).unwrap_err().contains("If-None-Match"));
    assert_eq!(trial(&[done.clone(), taken.clone(), done.clone()]), Ok(()));
    // A rival's trial has deleted the first.
    assert_eq!(trial(&[done.clone(), done.clone(), taken, done]), Ok(()));
}

#[test]
fn a_link_to_a_disk_that_is_not_mounted_is_listed_and_is_not_missing() {
    let folder = tempfile::tempdir().unwrap();
    std::os::unix::fs::symlink(folder.path().join("mount/a"), folder.path().join("a.parquet")).unwrap();
    let store = keelhaul_store::open(&Location::Folder(folder.path().to_owned())).unwrap();
    assert_eq!(store.list("").unwrap().len(), 1);
    assert_eq!(Fault::of(&store.get("a.parquet").unwrap_err()), Some(Fault::Refused));
}

/// A store that drops the last byte of one read or write, and says nothing.
struct Lossy(MemoryStore, AtomicU32);

impl Lossy {
    fn carry(&self, bytes: Bytes) -> Bytes {
        bytes.slice(..bytes.len() - usize::from(self.1.fetch_sub(1, Ordering::Relaxed) == 0))
    }
}

impl Store for Lossy {
    fn put(&self, key: &str, bytes: Bytes) -> io::Result<()> {
        self.0.put(key, self.carry(bytes))
    }

    fn create(&self, key: &str, bytes: Bytes) -> io::Result<bool> {
        self.0.create(key, self.carry(bytes))
    }

    fn get(&self, key: &str) -> io::Result<Bytes> {
        self.0.get(key).map(|bytes| self.carry(bytes))
    }

    fn size(&self, key: &str) -> io::Result<u64> {
        self.0.size(key)
    }

    fn list(&self, folder: &str) -> io::Result<Vec<Object>> {
        self.0.list(folder)
    }

    fn delete(&self, key: &str) -> io::Result<()> {
        self.0.delete(key)
    }

    fn is_simulated(&self) -> bool {
        true
    }
}

#[test]
fn whichever_call_fails_or_is_garbled_what_is_set_aside_or_replaced_keeps_its_bytes() {
    let faults =
        [None, Some(Fault::Refused), Some(Fault::Passing), Some(Fault::BadSector), Some(Fault::Missing)];
    for (number, fault) in (0..40).flat_map(|number| faults.map(|fault| (number, fault))) {
        for replaces in [false, true] {
            let memory = MemoryStore::default();
            VenueStore::simulated(&memory).put("a/1", "precious".into()).unwrap();
            memory.put("set-aside/0/a/1", "earlier".into()).unwrap();
            let mut count = 0..;
            memory.fail_when(move |call, _| {
                fault.filter(|_| call != Call::List && count.next() == Some(number))
            });
            let lossy = Lossy(memory.clone(), fault.map_or(number, |_| u32::MAX).into());
            let owner = Owner { venue: "simulated".to_owned(), generation: 0, key: [0; 32] };
            let store = VenueStore::new(Arc::new(lossy), owner);
            let outcome = if replaces { store.replace("a/1", "new".into()) } else { store.set_aside("a/1") };

            memory.fail_when(|_, _| None);
            let (left, case) = (memory.all_bytes(), format!("{fault:?} at {number}: {outcome:?}"));
            assert!(left.contains(&"precious".into()) && left.contains(&"earlier".into()), "{case}");
            assert!(outcome.is_ok() || number < 20, "{case}");
            if outcome.is_ok() && fault != Some(Fault::Missing) {
                assert_eq!(memory.get("a/1").ok(), replaces.then(|| "new".into()), "{case}");
            }
        }
    }
}

#[test]
fn a_folder_on_a_missing_mount_is_not_listed_as_empty() {
    let folder = tempfile::TempDir::new().unwrap();
    let store = keelhaul_store::open(&Location::Folder(folder.path().into())).unwrap();
    std::fs::create_dir(folder.path().join("backup")).unwrap();
    std::os::unix::fs::symlink("unmounted", folder.path().join("backup/0")).unwrap();
    for listed in ["", "backup", "backup/0", "backup/0/pieces"] {
        assert_eq!(Fault::of(&store.list(listed).unwrap_err()), Some(Fault::Refused), "{listed}");
    }
    assert_eq!(store.list("backup/1").unwrap(), []);
}
