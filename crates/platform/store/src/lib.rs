//! The object store, which keeps what must outlive the cluster: all history, and what recovery needs.
//!
//! A role reaches it only through [`Store`], so the same code runs on a folder or on S3 (see [`open`]) and on
//! a [`MemoryStore`], which a simulation can take away or fill up. Whoever writes, or reads what is private, goes
//! through a [`VenueStore`], which keeps other venues and older generations out.
//!
//! Every call blocks, for seconds if the store is in trouble. So a role calls it from a worker's thread, never
//! from its own, and after an error it tries again later and goes on with its other work. What an error shows of an
//! object is its [`Fault`].

mod bucket;
mod fault;
mod folder;
mod listing;
mod location;
mod memory;
mod retry;
mod server_time;
mod transport;
mod venue;

use std::{fs::DirBuilder, io, ops::Range, os::unix::fs::DirBuilderExt, sync::Arc, thread};

use bytes::Bytes;
pub use fault::{Fault, damaged, if_intact, is_damage, is_spoilt};
pub use location::Location;
pub use memory::{Call, Condition, MemoryStore};
pub use retry::patient;
pub use venue::{KeyRing, KeysMarked, Owner, Proof, Standing, StoreKeys, Unread, VenueStore};

/// A distant store answers in tens of milliseconds, so this many calls wait for it side by side.
pub const PARALLEL_CALLS: usize = 16;

/// A venue writes nothing nearly so large. A larger object is a stray, and is not taken into memory.
const OBJECT_BYTES_MAX: u64 = 1 << 30;

/// A store that many threads use.
pub type SharedStore = Arc<dyn Store>;

/// An object, as a listing shows it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Object {
    /// Its whole key, such as `legs/000000/0000000000000001.parquet`.
    pub key: String,
    /// Its size in bytes.
    pub size: u64,
}

/// Whole objects under keys. A key is a path of letters, digits, `-`, `_` and `.`, with `/` between its parts.
///
/// An object appears all at once, and is durable when the call that wrote it returns. A write that fails may
/// still have taken effect. Reading an object that does not exist fails with [`Fault::Missing`].
pub trait Store: Send + Sync {
    /// Writes an object, replacing any other under that key.
    fn put(&self, key: &str, bytes: Bytes) -> io::Result<()>;
    /// Writes an object unless the key is taken, and says whether it did. On some S3 servers two rivals that
    /// overlap both succeed, so rivals must write the same bytes. After a lost answer, the rival may be this very call.
    fn create(&self, key: &str, bytes: Bytes) -> io::Result<bool>;
    /// Reads a whole object.
    fn get(&self, key: &str) -> io::Result<Bytes>;
    /// Reads a range that is not empty and lies within the object.
    fn get_range(&self, key: &str, range: Range<u64>) -> io::Result<Bytes> {
        let bytes = self.get(key)?;
        check_range(key, &range, bytes.len() as u64)?;
        Ok(bytes.slice(range.start as usize..range.end as usize))
    }
    /// An object's size in bytes.
    fn size(&self, key: &str) -> io::Result<u64>;
    /// When an object was written, by the store's own clock.
    fn modified(&self, _key: &str) -> io::Result<std::time::SystemTime> {
        Err(io::ErrorKind::Unsupported.into())
    }
    /// Every object at any depth under a folder, such as `snapshots`, in order of key. What has no valid key is left
    /// out. Anyone who can write to the store may have made the others, so a name proves nothing.
    fn list(&self, folder: &str) -> io::Result<Vec<Object>>;
    /// Deletes an object, if it exists.
    fn delete(&self, key: &str) -> io::Result<()>;
    /// Gives an object a second name without reading it, so that it outlives its key. Only a file system can. No listing
    /// shows that name, and to do it again changes nothing.
    fn keep_unread(&self, key: &str) -> io::Result<()> {
        Err(io::Error::other(format!("{key} in the store cannot be copied, so move it out of the store")))
    }
    /// Whether it belongs to a simulation, in which nothing may happen on another thread.
    fn is_simulated(&self) -> bool;
    /// Whether each call crosses a network, so that its caller mostly waits.
    fn is_distant(&self) -> bool {
        false
    }
}

/// Opens a store. Nothing is read or written yet, so this succeeds while the store is away.
pub fn open(location: &Location) -> io::Result<SharedStore> {
    let objects = match location {
        Location::Folder(path) => Arc::new(folder::Folder(path.clone())),
        Location::S3 { bucket, prefix, endpoint, region } => {
            bucket::open(bucket, prefix, endpoint.as_deref(), region.as_deref())?
        }
    };
    Ok(retry::retrying(objects, retry::OF_A_ROLE))
}

/// As [`open`], but first makes the store's folder, if it is one and is missing.
pub fn make(location: &Location) -> io::Result<SharedStore> {
    if let Location::Folder(path) = location {
        DirBuilder::new().recursive(true).mode(0o700).create(path)?;
        path.ancestors().for_each(|folder| _ = folder::sync(folder));
    }
    open(location)
}

/// Does something for each item, several at a time unless the store is simulated, and gives the results in order.
pub fn in_parallel<'a, K: Sync, T: Send>(
    store: &dyn Store,
    items: &'a [K],
    call: impl Fn(&'a K) -> T + Sync,
) -> impl Iterator<Item = T> {
    items.chunks(if store.is_simulated() { 1 } else { PARALLEL_CALLS }).flat_map(move |items| {
        thread::scope(|scope| {
            let others: Vec<_> = items[1..].iter().map(|item| scope.spawn(|| call(item))).collect();
            let others = others.into_iter().map(|other| other.join().expect("a call does not panic"));
            [call(&items[0])].into_iter().chain(others).collect::<Vec<_>>()
        })
    })
}

fn check_size(key: &str, size: u64) -> io::Result<()> {
    if size <= OBJECT_BYTES_MAX {
        return Ok(());
    }
    Err(damaged(key, format_args!("an object of {size} bytes cannot be the venue's")))
}

/// Fails unless a range can be read from an object that the store says has this size.
fn check_range(key: &str, range: &Range<u64>, size: u64) -> io::Result<()> {
    if range.end > size { Err(damaged(key, "it is cut short")) } else { check_size(key, size) }
}
