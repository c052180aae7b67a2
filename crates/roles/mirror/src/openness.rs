//! Whether anybody may read the bodies. A mirror's file may come from an older plan, so the archives must agree.

use std::io;

use keelhaul_disk::{Disk, Worker, record};
use keelhaul_protocol::mirror::{Choice, Publish};

use crate::storage::{parse, read_file};

const FILE: &str = "publish";

pub(crate) struct Openness {
    /// The newest that an archive has told of. It is saved, so that the bodies can be read while the venue is down.
    choice: Option<Choice>,
    saved: Option<Choice>,
    saver: Worker<io::Result<()>>,
}

impl Openness {
    pub fn open(disk: &mut dyn Disk) -> io::Result<Self> {
        let choice = parse(&read_file(disk, FILE)?);
        Ok(Self { choice, saved: choice, saver: Worker::new("openness", disk.is_simulated()) })
    }

    pub fn hear(&mut self, choice: Choice) {
        self.choice = self.choice.max(Some(choice));
    }

    pub fn save(&mut self, disk: &dyn Disk) -> io::Result<()> {
        self.saver.poll().transpose()?;
        if let Some(choice) = self.choice.filter(|_| self.choice != self.saved && !self.saver.is_busy()) {
            let contents = postcard::to_stdvec(&choice).expect("encoding into memory cannot fail");
            let mut disk = disk.share();
            self.saver.start(move || record::replace(&mut *disk, FILE, &contents));
            self.saved = self.choice;
        }
        Ok(())
    }

    pub fn is_venue_public(&self) -> bool {
        self.choice.is_some_and(|choice| choice.mode != Publish::Never)
    }
}
