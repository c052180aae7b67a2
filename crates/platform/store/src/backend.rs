//! Real stores: the `object_store` library behind a blocking interface.

use std::{
    fs::DirBuilder,
    io,
    ops::Range,
    os::unix::fs::DirBuilderExt,
    path::{Path, PathBuf},
    sync::{Arc, OnceLock, mpsc},
    time::Duration,
};

use bytes::Bytes;
use object_store::{
    ClientConfigKey, ObjectStore, ObjectStoreExt, PutMode, RetryConfig,
    aws::{AmazonS3Builder, AmazonS3ConfigKey},
    local::LocalFileSystem,
    path::Path as Key,
    prefix::PrefixStore,
};
use store_http as _;
use tokio::runtime::{Builder, Runtime};

use crate::{
    Location, Object, SharedStore, Store,
    folder::{self, IfPresent},
};

/// Callers try again themselves, and must learn soon that the store is away.
const RETRIES_MAX: usize = 2;
const RETRY_TIME_MAX: Duration = Duration::from_secs(3);

/// A folder leaves a twentieth of its file system free, up to a limit. The nodes' own files may share the disk, and
/// they matter more: the store can wait, but the log cannot.
const RESERVE_DIVISOR: u64 = 20;
const RESERVE_BYTES_MAX: u64 = 1 << 30;

struct Backend {
    objects: Arc<dyn ObjectStore>,
    folder: Option<PathBuf>,
}

/// Opens a store. Nothing is read or written yet, so this succeeds while the store is away.
pub fn open(location: &Location) -> io::Result<SharedStore> {
    let (bucket, prefix, endpoint, region) = match location {
        Location::Folder(path) => return open_folder(path),
        Location::S3 { bucket, prefix, endpoint, region } => (bucket, prefix, endpoint, region),
    };

    #[expect(deprecated, reason = "it lacks post-quantum algorithms, but needs no C toolchain beyond cc")]
    let provider = rustls::crypto::ring::default_provider();
    // This fails only if it was done before.
    _ = provider.install_default();
    let retry = RetryConfig { max_retries: RETRIES_MAX, retry_timeout: RETRY_TIME_MAX, ..Default::default() };
    let mut builder = AmazonS3Builder::from_env().with_bucket_name(bucket).with_retry(retry);
    if let Some(endpoint) = endpoint {
        builder = builder.with_config(AmazonS3ConfigKey::S3Endpoint, endpoint);
    }
    if let Some(region) = region {
        builder = builder.with_region(region);
    }
    // Plain HTTP is used only where the operator wrote an endpoint that begins with http://.
    let bucket =
        builder.with_config(AmazonS3ConfigKey::Client(ClientConfigKey::AllowHttp), "true").build()?;
    Ok(Arc::new(Backend { objects: Arc::new(PrefixStore::new(bucket, prefix.as_str())), folder: None }))
}

/// As [`open`], but first makes the store's folder, if it is one and is missing.
pub fn make(location: &Location) -> io::Result<SharedStore> {
    if let Location::Folder(path) = location {
        DirBuilder::new().recursive(true).mode(0o700).create(path)?;
        path.ancestors().for_each(|folder| _ = folder::sync(folder));
    }
    open(location)
}

fn open_folder(path: &Path) -> io::Result<SharedStore> {
    let path = path.canonicalize().unwrap_or_else(|_| path.to_owned());
    let prefix = Key::from_absolute_path(&path).map_err(io::Error::other)?;
    let objects = PrefixStore::new(LocalFileSystem::new().with_fsync(true), prefix);
    Ok(Arc::new(Backend { objects: Arc::new(objects), folder: Some(path) }))
}

/// The threads that do all stores' I/O. They are started when they are first needed.
fn runtime() -> &'static Runtime {
    static RUNTIME: OnceLock<Runtime> = OnceLock::new();
    RUNTIME.get_or_init(|| {
        let runtime = Builder::new_multi_thread().worker_threads(1).thread_name("store").enable_all().build();
        runtime.expect("a process can start a thread")
    })
}

impl Backend {
    /// Runs a request and waits for it. Unlike `block_on`, this may be called on any thread.
    fn run<T, F>(&self, key: &str, request: impl FnOnce(Arc<dyn ObjectStore>, Key) -> F) -> io::Result<T>
    where
        T: Send + 'static,
        F: Future<Output = object_store::Result<T>> + Send + 'static,
    {
        self.check_folder()?;
        let request = request(self.objects.clone(), Key::parse(key).map_err(io::Error::other)?);
        let (sender, answer) = mpsc::sync_channel(1);
        runtime().spawn(async move { drop(sender.send(request.await)) });
        let answer = answer.recv().map_err(io::Error::other)?;
        // If the folder went away meanwhile, its objects only seemed to be missing.
        self.check_folder()?;
        Ok(answer?)
    }

    fn write_in_folder(
        &self,
        root: &Path,
        key: &str,
        bytes: &[u8],
        if_present: IfPresent,
    ) -> io::Result<bool> {
        self.check_room(bytes.len())?;
        // A key that has been parsed cannot lead out of the folder.
        let key = Key::parse(key).map_err(io::Error::other)?;
        folder::write(root, key.as_ref(), bytes, if_present)
            .map_err(|error| io::Error::other(format!("cannot write {key} in {}: {error}", root.display())))
    }

    /// A folder that is gone is a store that is away. To make it again would start a second, empty store.
    fn check_folder(&self) -> io::Result<()> {
        match &self.folder {
            Some(path) if !path.is_dir() => {
                Err(io::Error::other(format!("the store's folder {} is missing", path.display())))
            }
            _ => Ok(()),
        }
    }

    fn check_room(&self, size: usize) -> io::Result<()> {
        let Some(path) = &self.folder else { return Ok(()) };
        self.check_folder()?;
        let disk = rustix::fs::statvfs(path).map_err(io::Error::other)?;
        let reserved = (disk.f_blocks * disk.f_frsize / RESERVE_DIVISOR).min(RESERVE_BYTES_MAX);
        if disk.f_bavail * disk.f_frsize >= reserved + size as u64 {
            return Ok(());
        }
        let reason =
            format!("the disk of {} is full, but for {} MiB in reserve", path.display(), reserved >> 20);
        Err(io::Error::new(io::ErrorKind::StorageFull, reason))
    }
}

impl Store for Backend {
    fn put(&self, key: &str, bytes: Bytes) -> io::Result<()> {
        if let Some(root) = &self.folder {
            return self.write_in_folder(root, key, &bytes, IfPresent::Replace).map(drop);
        }
        self.run(key, async |objects, key| objects.put(&key, bytes.into()).await.map(drop))
    }

    fn create(&self, key: &str, bytes: Bytes) -> io::Result<bool> {
        if let Some(root) = &self.folder {
            return self.write_in_folder(root, key, &bytes, IfPresent::Keep);
        }
        self.run(key, async |objects, key| {
            match objects.put_opts(&key, bytes.into(), PutMode::Create.into()).await {
                Err(object_store::Error::AlreadyExists { .. }) => Ok(false),
                other => other.map(|_| true),
            }
        })
    }

    fn get(&self, key: &str) -> io::Result<Bytes> {
        self.run(key, async |objects, key| objects.get(&key).await?.bytes().await)
    }

    fn get_range(&self, key: &str, range: Range<u64>) -> io::Result<Bytes> {
        let wanted = range.end - range.start;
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
                folders.extend(level.common_prefixes);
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
