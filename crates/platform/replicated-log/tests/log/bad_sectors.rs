//! A disk that fails every read of one stretch of a file, until that file is replaced.

use std::{
    io,
    ops::Range,
    sync::{Arc, Mutex},
    time::Duration,
};

use keelhaul_disk::{Disk, SimulatedDisk};
use keelhaul_protocol::log::LogIndex;

use crate::cluster::Cluster;

const UNREADABLE: Range<u64> = 1024..1536;

#[derive(Clone)]
struct WornDisk {
    disk: SimulatedDisk,
    bad_file: Arc<Mutex<Option<String>>>,
}

impl Disk for WornDisk {
    fn list(&self) -> io::Result<Vec<String>> {
        self.disk.list()
    }

    fn length(&mut self, name: &str) -> io::Result<u64> {
        self.disk.length(name)
    }

    fn read(&mut self, name: &str, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let bytes = self.disk.read(name, offset, length)?;
        let overlaps = UNREADABLE.start.max(offset) < UNREADABLE.end.min(offset + bytes.len() as u64);
        if overlaps && self.bad_file.lock().unwrap().as_deref() == Some(name) {
            return Err(io::Error::other("a simulated bad sector"));
        }
        Ok(bytes)
    }

    fn write(&mut self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.disk.write(name, offset, bytes)
    }

    fn truncate(&mut self, name: &str, length: u64) -> io::Result<()> {
        self.disk.truncate(name, length)
    }

    fn sync(&mut self, name: &str) -> io::Result<()> {
        self.disk.sync(name)
    }

    fn rename(&mut self, from: &str, to: &str) -> io::Result<()> {
        let mut bad_file = self.bad_file.lock().unwrap();
        *bad_file = bad_file.take().filter(|it| it != to).map(|it| if it == from { to.into() } else { it });
        self.disk.rename(from, to)
    }

    fn remove(&mut self, name: &str) -> io::Result<()> {
        self.bad_file.lock().unwrap().take_if(|it| it == name);
        self.disk.remove(name)
    }

    fn share(&self) -> Box<dyn Disk> {
        Box::new(self.clone())
    }

    fn is_simulated(&self) -> bool {
        true
    }
}

impl WornDisk {
    fn under(cluster: &mut Cluster, index: usize) -> Self {
        let disk = Self { disk: cluster.disks[index].clone(), bad_file: Arc::default() };
        cluster.start_through(index, disk.share());
        cluster.settle();
        disk
    }

    /// The log's files that reach the bad stretch, oldest first.
    fn files(&self) -> Vec<String> {
        let mut names = self.list().unwrap();
        names.retain(|name| name.starts_with("log-") && self.disk.filled_bytes(name) > UNREADABLE.start);
        names.sort();
        names
    }

    /// A start has read the first files, and the last are cached.
    fn file_not_in_memory(&self) -> String {
        let mut names = self.files();
        names.swap_remove(names.len() / 2)
    }

    fn wear(&self, name: Option<&String>) {
        *self.bad_file.lock().unwrap() = name.cloned();
    }

    fn is_worn(&self) -> bool {
        self.bad_file.lock().unwrap().is_some()
    }
}

fn assert_nobody_ended(cluster: &mut Cluster) {
    let failures = cluster.world.take_failures();
    assert!(failures.is_empty(), "a replica ended: {failures:?}");
}

#[test]
fn a_replica_outlives_an_unreadable_sector_whose_entries_its_peers_have() {
    for (index, is_newest, is_partly_pruned) in
        [0, 1, 2].into_iter().flat_map(|it| [(it, false, false), (it, false, true), (it, true, false)])
    {
        let mut cluster = Cluster::new(3, 0);
        let disk = WornDisk::under(&mut cluster, index);
        cluster.load_for(400);
        let name = if is_newest { disk.files().pop().unwrap() } else { disk.file_not_in_memory() };
        if is_partly_pruned {
            let first: u64 = name.split('-').nth(1).unwrap().parse().unwrap();
            cluster.all().for_each(|index| cluster.prune(index, LogIndex(first + 2)));
        }
        disk.wear(Some(&name));
        cluster.world.run_for(Duration::from_secs(10));
        assert_nobody_ended(&mut cluster);
        assert!(!disk.is_worn() && cluster.metric(index, "log_damaged_entries") == 0);
        assert!(is_newest || cluster.metric(index, "log_repairs_total") > 0);
        cluster.settle();

        // The new file is as good as the old.
        cluster.cut_power(index);
        cluster.start(index);
        cluster.settle();
        cluster.world.run_for(Duration::from_secs(2));
        assert_eq!(cluster.metric(index, "log_repairs_total"), 0);
    }
}

#[test]
fn a_file_that_no_peer_can_replace_is_left_as_it_is_until_it_can_be_read_again() {
    let mut cluster = Cluster::new(3, 0);
    let mut disk = WornDisk::under(&mut cluster, 0);
    cluster.load_for(400);
    cluster.isolate(&[0]);
    let name = disk.file_not_in_memory();
    let before = disk.read(&name, 0, usize::MAX).unwrap();
    disk.wear(Some(&name));
    cluster.world.run_for(Duration::from_secs(10));
    assert!(cluster.metric(0, "log_damaged_entries") > 0);
    assert_eq!(disk.disk.read(&name, 0, usize::MAX).unwrap(), before);

    disk.wear(None);
    cluster.world.run_for(Duration::from_secs(1));
    assert_eq!(cluster.metric(0, "log_damaged_entries"), 0);
    assert_eq!(disk.read(&name, 0, usize::MAX).unwrap(), before);
    assert_nobody_ended(&mut cluster);
    cluster.world.heal();
    cluster.settle();
}

#[test]
fn an_unreadable_entry_that_is_not_known_to_be_committed_never_passes_for_a_torn_write() {
    let mut cluster = Cluster::new(3, 0);
    let mut disk = WornDisk::under(&mut cluster, 0);
    while disk.list().unwrap().iter().filter(|name| name.starts_with("log-")).max() != disk.files().last() {
        cluster.load_for(2);
    }
    cluster.isolate(&[0]);
    cluster.start_through(0, disk.share());
    let name = disk.files().pop().unwrap();
    let before = disk.read(&name, 0, usize::MAX).unwrap();
    disk.wear(Some(&name));
    cluster.world.run_for(Duration::from_secs(2));
    assert_eq!(cluster.world.take_failures().len(), 1);
    assert_eq!(disk.disk.read(&name, 0, usize::MAX).unwrap(), before);
}
