//! A [`Disk`] that shows another's files, and keeps all changes to them in memory.
//!
//! Opening a log tidies it. Through an overlay, the log of a stopped node can be read by the code that wrote it,
//! while its folder stays exactly as it was.

use std::{collections::BTreeSet, io, sync::Arc};

use parking_lot::Mutex;

use crate::{Disk, SimulatedDisk, or_missing};

/// A copy-on-write view of a disk, by whole files.
#[derive(Clone)]
pub struct OverlayDisk(Arc<Mutex<Layers>>);

struct Layers {
    lower: Box<dyn Disk>,
    upper: SimulatedDisk,
    /// The files of which the lower disk no longer has the truth.
    changed: BTreeSet<String>,
}

impl Layers {
    fn for_reading(&mut self, name: &str) -> &mut dyn Disk {
        if self.changed.contains(name) { &mut self.upper } else { self.lower.as_mut() }
    }

    fn for_changing(&mut self, name: &str) -> io::Result<&mut SimulatedDisk> {
        if self.changed.insert(name.to_owned())
            && let Some(bytes) = or_missing(self.lower.read(name, 0, usize::MAX).map(Some))?
        {
            self.upper.write(name, 0, &bytes)?;
        }
        Ok(&mut self.upper)
    }
}

impl OverlayDisk {
    /// A view of `lower`, which will only be read.
    pub fn new(lower: Box<dyn Disk>) -> Self {
        Self(Arc::new(Mutex::new(Layers { lower, upper: SimulatedDisk::new(), changed: BTreeSet::new() })))
    }
}

impl Disk for OverlayDisk {
    fn list(&self) -> io::Result<Vec<String>> {
        let layers = self.0.lock();
        let mut names = layers.lower.list()?;
        names.retain(|name| !layers.changed.contains(name));
        names.extend(layers.upper.list()?);
        names.sort();
        Ok(names)
    }

    fn length(&mut self, name: &str) -> io::Result<u64> {
        self.0.lock().for_reading(name).length(name)
    }

    fn read(&mut self, name: &str, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        self.0.lock().for_reading(name).read(name, offset, length)
    }

    fn write(&mut self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.0.lock().for_changing(name)?.write(name, offset, bytes)
    }

    fn truncate(&mut self, name: &str, length: u64) -> io::Result<()> {
        self.0.lock().for_changing(name)?.truncate(name, length)
    }

    fn sync(&mut self, name: &str) -> io::Result<()> {
        self.length(name).map(drop)
    }

    fn rename(&mut self, from: &str, to: &str) -> io::Result<()> {
        let mut layers = self.0.lock();
        layers.for_changing(from)?.rename(from, to)?;
        layers.changed.insert(to.to_owned());
        Ok(())
    }

    fn remove(&mut self, name: &str) -> io::Result<()> {
        let mut layers = self.0.lock();
        layers.changed.insert(name.to_owned());
        layers.upper.remove(name)
    }

    fn share(&self) -> Box<dyn Disk> {
        Box::new(self.clone())
    }

    fn is_simulated(&self) -> bool {
        true
    }
}

#[test]
fn it_shows_every_change_and_makes_none() -> io::Result<()> {
    let mut lower = SimulatedDisk::new();
    ["cut", "kept", "moved", "removed"].iter().try_for_each(|name| lower.write(name, 0, name.as_bytes()))?;
    fn contents(disk: &mut dyn Disk) -> Vec<String> {
        let names = disk.list().unwrap();
        names
            .iter()
            .map(|name| format!("{name}={}", disk.read(name, 0, 99).unwrap().escape_ascii()))
            .collect()
    }
    let (before, mut overlay) = (contents(&mut lower), OverlayDisk::new(lower.share()));
    overlay.truncate("cut", 1)?;
    overlay.write("cut", 1, b"!")?;
    overlay.rename("moved", "new")?;
    overlay.remove("removed")?;
    assert_eq!(contents(&mut overlay), ["cut=c!", "kept=kept", "new=moved"]);
    assert_eq!(contents(&mut lower), before);
    Ok(())
}
