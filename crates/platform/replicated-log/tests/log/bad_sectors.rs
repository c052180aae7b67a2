//! A disk that fails every read of one stretch of a file, until that file is replaced.

use std::{
    io,
    ops::Range,
    sync::{Arc, Mutex},
    time::Duration,
};

use keelhaul_disk::{Disk, SimulatedDisk};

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

#[test]
#[should_panic(expected = "a simulated bad sector")]
fn known_issue_a_replica_outlives_an_unreadable_sector_whose_entries_its_peers_have() {
    let mut cluster = Cluster::new(3, 0);
    let disk = WornDisk { disk: cluster.disks[0].clone(), bad_file: Arc::default() };
    cluster.start_through(0, disk.share());
    cluster.settle();
    cluster.load_for(200);
    *disk.bad_file.lock().unwrap() = disk.list().unwrap().into_iter().find(|name| name.starts_with("log-"));
    cluster.world.run_for(Duration::from_secs(10));
    let failures = cluster.world.take_failures();
    assert!(failures.is_empty(), "the replica ended: {failures:?}");
    cluster.settle();
}
