//! A store on S3: the `object_store` library behind a blocking interface.

use std::{
    error::Error,
    io,
    ops::Range,
    sync::{Arc, OnceLock, mpsc},
    time::Duration,
};

use bytes::Bytes;
use object_store::{
    ClientConfigKey, ObjectStore, ObjectStoreExt, PutMode, RetryConfig, RetryError,
    aws::{AmazonS3Builder, AmazonS3ConfigKey},
    path::Path as Key,
    prefix::PrefixStore,
};
use store_http as _;
use tokio::runtime::{Builder, Runtime};

use crate::{Object, SharedStore, Store, check_size, listing, unreadable};

/// Callers try again themselves, and must learn soon that the store is away.
const RETRIES_MAX: usize = 2;
const RETRY_TIME_MAX: Duration = Duration::from_secs(3);
/// These statuses tell of load, or of a server that is out of reach, and nothing of the object that was asked for.
const BUSY_STATUSES: [u16; 5] = [408, 429, 502, 503, 504];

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
    let retry = RetryConfig { max_retries: RETRIES_MAX, retry_timeout: RETRY_TIME_MAX, ..Default::default() };
    let mut builder = AmazonS3Builder::from_env().with_bucket_name(bucket).with_retry(retry);
    builder = builder.with_http_connector(listing::Connector);
    if let Some(endpoint) = endpoint {
        builder = builder.with_config(AmazonS3ConfigKey::S3Endpoint, endpoint);
    }
    if let Some(region) = region {
        builder = builder.with_region(region);
    }
    // Plain HTTP is used only where the operator wrote an endpoint that begins with http://.
    let bucket =
        builder.with_config(AmazonS3ConfigKey::Client(ClientConfigKey::AllowHttp), "true").build()?;
    let runtime = RUNTIME.get_or_init(|| {
        let runtime = Builder::new_multi_thread().worker_threads(1).thread_name("store").enable_all().build();
        runtime.expect("a process can start a thread")
    });
    Ok(Arc::new(Bucket { objects: Arc::new(PrefixStore::new(bucket, prefix)), runtime }))
}

impl Bucket {
    /// Runs a request and waits for it. Unlike `block_on`, this may be called on any thread.
    fn run<T, F>(&self, key: &str, request: impl FnOnce(Arc<dyn ObjectStore>, Key) -> F) -> io::Result<T>
    where
        T: Send + 'static,
        F: Future<Output = object_store::Result<T>> + Send + 'static,
    {
        let request = request(self.objects.clone(), Key::parse(key).map_err(io::Error::other)?);
        let (sender, answer) = mpsc::sync_channel(1);
        self.runtime.spawn(async move { drop(sender.send(request.await)) });
        answer.recv().map_err(io::Error::other)?.map_err(classify)
    }
}

fn classify(error: object_store::Error) -> io::Error {
    let mut causes = std::iter::successors(error.source(), |&cause| cause.source());
    match causes.find_map(|cause| cause.downcast_ref::<RetryError>()?.status()).map(u16::from) {
        Some(status) if status != 404 && !BUSY_STATUSES.contains(&status) => unreadable(error),
        _ => error.into(),
    }
}

impl Store for Bucket {
    fn put(&self, key: &str, bytes: Bytes) -> io::Result<()> {
        self.run(key, async |objects, key| objects.put(&key, bytes.into()).await.map(drop))
    }

    fn create(&self, key: &str, bytes: Bytes) -> io::Result<bool> {
        self.run(key, async |objects, key| {
            match objects.put_opts(&key, bytes.into(), PutMode::Create.into()).await {
                Err(object_store::Error::AlreadyExists { .. }) => Ok(false),
                other => other.map(|_| true),
            }
        })
    }

    fn get(&self, key: &str) -> io::Result<Bytes> {
        self.run(key, async |objects, key| {
            let found = objects.get(&key).await?;
            match check_size(found.meta.size) {
                Ok(()) => found.bytes().await.map(Ok),
                Err(error) => Ok(Err(error)),
            }
        })?
    }

    fn get_range(&self, key: &str, range: Range<u64>) -> io::Result<Bytes> {
        let wanted = range.end - range.start;
        check_size(wanted)?;
        let bytes = self.run(key, async |objects, key| objects.get_range(&key, range).await)?;
        if bytes.len() as u64 == wanted { Ok(bytes) } else { Err(io::ErrorKind::UnexpectedEof.into()) }
    }

    fn size(&self, key: &str) -> io::Result<u64> {
        self.run(key, async |objects, key| Ok(objects.head(&key).await?.size))
    }

    fn list(&self, folder: &str) -> io::Result<Vec<Object>> {
        // It goes one level at a time. Some S3 servers answer a listing of any depth by going through the whole
        // bucket, and the owner's marks are listed around every write, which would then slow down as the store grows.
        let found = self.run(folder, async |objects, key| {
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
        match self.run(key, async |objects, key| objects.delete(&key).await) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            other => other,
        }
    }

    fn is_simulated(&self) -> bool {
        false
    }
}
