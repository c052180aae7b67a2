//! The auditors' keys. The archives tell of them, and they are kept on disk so that auditors can read while the venue is down.

use std::{io, time::Duration};

use keelhaul_disk::{Disk, Worker, record};
use keelhaul_protocol::{
    Io,
    api::{Code, Failure},
    keys::{Epoch, KeyProof},
    mirror::Auditors,
    settlement::GenerationName,
};

use crate::storage::{parse, read_file};

const FILE: &str = "auditors";
/// A mirror that starts waits this long for the archives, since a key may have been revoked while it was down.
const NEWS_WAIT: Duration = Duration::from_secs(2);

pub(crate) struct AuditorKeys {
    generation: GenerationName,
    epoch: Epoch,
    list: Auditors,
    /// Whether an archive has sent that list since the process started.
    is_fresh: bool,
    /// Whether its keys have changed since the saver last began.
    has_changed: bool,
    /// A full disk makes it wait, and the mirror goes on serving.
    saver: Worker<io::Result<()>>,
}

impl AuditorKeys {
    pub fn open(disk: &mut dyn Disk, generation: GenerationName, epoch: Epoch) -> io::Result<Self> {
        let saved = parse::<(GenerationName, Auditors)>(&read_file(disk, FILE)?);
        let list = saved.filter(|(name, _)| *name == generation).map(|(_, list)| list).unwrap_or_default();
        let saver = Worker::new("auditors", disk.is_simulated());
        Ok(Self { generation, epoch, list, is_fresh: false, has_changed: false, saver })
    }

    pub fn version(&self) -> Option<u64> {
        self.is_fresh.then_some(self.list.keys_version)
    }

    pub fn update(&mut self, list: Auditors) {
        if list.keys_version >= self.list.keys_version {
            self.has_changed |= list.keys != self.list.keys;
            (self.list, self.is_fresh) = (list, true);
        }
    }

    pub fn save(&mut self, disk: &dyn Disk) -> io::Result<()> {
        self.saver.poll().transpose()?;
        if !self.saver.is_busy() && std::mem::take(&mut self.has_changed) {
            let contents = postcard::to_stdvec(&(self.generation, &self.list));
            let (mut disk, contents) = (disk.share(), contents.expect("encoding into memory cannot fail"));
            self.saver.start(move || record::replace(&mut *disk, FILE, &contents));
        }
        Ok(())
    }

    pub fn admit(&self, key: Option<KeyProof>, io: &dyn Io) -> Result<(), Failure> {
        let refusal = || Code::Unauthenticated.because("this venue's bodies need an auditor's key");
        let id = key.filter(|key| key.epoch() == self.epoch).ok_or_else(refusal)?.key_id();
        if !self.is_fresh && io.now() < NEWS_WAIT {
            return Err(Code::Unavailable.because("this mirror has not yet heard which keys are in force"));
        }
        let (_, expires) = self.list.keys.iter().find(|(known, _)| *known == id).ok_or_else(refusal)?;
        expires.is_none_or(|expires| io.wall_clock() < expires).then_some(()).ok_or_else(refusal)
    }
}
