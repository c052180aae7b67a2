//! A store on S3: the `object_store` library behind a blocking interface.

use std::{
    error::Error,
    io,
    ops::Range,
    sync::{Arc, OnceLock, mpsc},
};

use bytes::Bytes;
use object_store::{
    ClientConfigKey,
    Error::{NotModified, Precondition},
    GetOptions, ObjectStore, ObjectStoreExt, PutMode, RetryConfig, RetryError,
    aws::{AmazonS3Builder, AmazonS3ConfigKey},
    client::{HttpError, HttpErrorKind},
    path::Path as Key,
    prefix::PrefixStore,
};
use store_http as _;
use tokio::runtime::{Builder, Runtime};

use crate::{Fault, Object, SharedStore, Store, check_range, listing};

struct Bucket {
    objects: Arc<dyn ObjectStore>,
    /// The thread that does all buckets' I/O. It is started by whoever opens the first, since it would inherit a low
    /// priority from a background task.
    runtime: &'static Runtime,
}

pub fn open(
    bucket: &str,
    prefix: &str,
    endpoint: Option<&str>,
    region: Option<&str>,
) -> io::Result<SharedStore> {
    static RUNTIME: OnceLock<Runtime> = OnceLock::new();
    #[expect(deprecated, reason = "it lacks post-quantum algorithms, but needs no C toolchain beyond cc")]
    let provider = rustls::crypto::ring::default_provider();
    // This fails only if it was done before.
    _ = provider.install_default();
    // Calls are tried again above this, in the same way for every kind of store.
    let retry = RetryConfig { max_retries: 0, ..Default::default() };
    let mut builder = AmazonS3Builder::from_env().with_bucket_name(bucket).with_retry(retry);
    let credentials = crate::server_time::Credentials::default();
    // A bulk delete reports its failure inside an answer of success, where the cause is lost.
    builder =
        builder.with_http_connector(listing::Connector(credentials.clone())).with_disable_bulk_delete(true);
    if let Some(endpoint) = endpoint {
        builder = builder.with_config(AmazonS3ConfigKey::S3Endpoint, endpoint);
    }
    if let Some(region) = region {
        builder = builder.with_region(region);
    }
    // Plain HTTP is used only where the operator wrote an endpoint that begins with http://.
    let bucket =
        builder.with_config(AmazonS3ConfigKey::Client(ClientConfigKey::AllowHttp), "true").build()?;
    credentials.get_or_init(|| Arc::downgrade(bucket.credentials()));
    let runtime = RUNTIME.get_or_init(|| {
        let runtime = Builder::new_multi_thread().worker_threads(1).thread_name("store").enable_all().build();
        runtime.expect("a process can start a thread")
    });
    Ok(Arc::new(Bucket { objects: Arc::new(PrefixStore::new(bucket, prefix)), runtime }))
}

impl Bucket {
    /// Runs a request and waits for it. Unlike `block_on`, this may be called on any thread.
    fn run<T, F>(
        &self,
        request_kind: Kind,
        key: &str,
        request: impl FnOnce(Arc<dyn ObjectStore>, Key) -> F,
    ) -> io::Result<T>
    where
        T: Send + 'static,
        F: Future<Output = object_store::Result<T>> + Send + 'static,
    {
        let request = request(self.objects.clone(), Key::parse(key).map_err(io::Error::other)?);
        let (sender, answer) = mpsc::sync_channel(1);
        self.runtime.spawn(async move { drop(sender.send(request.await)) });
        answer
            .recv()
            .map_err(io::Error::other)?
            .map_err(|error| classify(&error, request_kind).at(key, error))
    }

    /// Reads a range, or else all. The object's size is taken from the answer's head, so a body that ends early is no damage.
    fn read(&self, key: &str, range: Option<Range<u64>>) -> io::Result<Bytes> {
        let (name, options) = (key.to_owned(), GetOptions::new().with_range(range.clone()));
        self.run(Kind::Read, key, async move |objects, key| {
            let found = objects.get_opts(&key, options).await?;
            let range = range.unwrap_or(0..found.meta.size);
            if let Err(error) = check_range(&name, &range, found.meta.size) {
                return Ok(Err(error));
            }
            let bytes = found.bytes().await?;
            let is_whole = bytes.len() as u64 == range.end - range.start;
            Ok(if is_whole { Ok(bytes) } else { Err(Fault::Passing.at(&name, "the body was cut off")) })
        })?
    }
}

/// Only the answer to a read can say that an object is missing or damaged.
#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Read,
    List,
    Change,
}

fn classify(error: &object_store::Error, request_kind: Kind) -> Fault {
    let causes = || std::iter::successors(error.source(), |&cause| cause.source());
    let answer = causes().find_map(|cause| cause.downcast_ref::<RetryError>());
    let says = |code: &str| answer.and_then(RetryError::body).is_some_and(|body| body.contains(code));
    // Another status 404 may have come from whoever gives out the credentials.
    let is_not_found = matches!(error, object_store::Error::NotFound { .. }) && !says("NoSuchBucket");
    match answer.and_then(RetryError::status).map(u16::from) {
        _ if is_not_found && request_kind == Kind::Read => Fault::Missing,
        Some(416) if request_kind == Kind::Read => Fault::Damaged,
        Some(400) if says("RequestTimeout") => Fault::Passing,
        Some(200 | 408 | 409 | 429 | 500 | 502..=504) => Fault::Passing,
        Some(_) => Fault::Refused,
        None => match causes().find_map(|cause| cause.downcast_ref().map(HttpError::kind)) {
            Some(HttpErrorKind::Connect) => Fault::Unreachable,
            Some(HttpErrorKind::InvalidRequest) | None => Fault::Refused,
            Some(_) => Fault::Passing,
        },
    }
}

impl Store for Bucket {
    fn put(&self, key: &str, bytes: Bytes) -> io::Result<()> {
        self.run(Kind::Change, key, async |objects, key| objects.put(&key, bytes.into()).await.map(drop))
    }

    fn create(&self, key: &str, bytes: Bytes) -> io::Result<bool> {
        self.run(Kind::Change, key, async |objects, key| {
            match objects.put_opts(&key, bytes.into(), PutMode::Create.into()).await {
                // The library says the same of a 409, after which nothing is written and the call must be repeated.
                Err(object_store::Error::AlreadyExists { source, .. })
                    if matches!(source.downcast_ref(), Some(Precondition { .. } | NotModified { .. })) =>
                {
                    Ok(false)
                }
                other => other.map(|_| true),
            }
        })
    }

    fn get(&self, key: &str) -> io::Result<Bytes> {
        self.read(key, None)
    }

    fn get_range(&self, key: &str, range: Range<u64>) -> io::Result<Bytes> {
        self.read(key, Some(range))
    }

    fn size(&self, key: &str) -> io::Result<u64> {
        self.run(Kind::Read, key, async |objects, key| Ok(objects.head(&key).await?.size))
    }

    fn modified(&self, key: &str) -> io::Result<std::time::SystemTime> {
        self.run(Kind::Read, key, async |objects, key| Ok(objects.head(&key).await?.last_modified.into()))
    }

    fn list(&self, folder: &str) -> io::Result<Vec<Object>> {
        // It goes one level at a time. Some S3 servers answer a listing of any depth by going through the whole
        // bucket, and the owner's marks are listed around every write, which would then slow down as the store grows.
        let found = self.run(Kind::List, folder, async |objects, key| {
            let (mut found, mut folders) = (Vec::new(), vec![key]);
            while let Some(folder) = folders.pop() {
                let level = objects.list_with_delimiter(Some(&folder)).await?;
                found.extend(level.objects);
                let inner = level.common_prefixes.into_iter();
                folders.extend(inner.filter(|inner| inner.parts().count() < listing::PARTS_MAX));
            }
            Ok(found)
        })?;
        let mut objects: Vec<_> =
            found.into_iter().map(|meta| Object { key: meta.location.into(), size: meta.size }).collect();
        objects.sort_unstable_by(|left, right| left.key.cmp(&right.key));
        Ok(objects)
    }

    fn delete(&self, key: &str) -> io::Result<()> {
        self.run(Kind::Change, key, async |objects, key| match objects.delete(&key).await {
            Err(object_store::Error::NotFound { .. }) => Ok(()),
            other => other,
        })
    }

    fn is_simulated(&self) -> bool {
        false
    }

    fn is_distant(&self) -> bool {
        true
    }
}
