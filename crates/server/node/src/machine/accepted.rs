//! The copy of a machine's file that its nodes read, so that none ever sees a file that the machine has refused.
//!
//! It is kept in memory. A full disk cannot hold it up, and no replaced secret stays behind in a folder.

use std::{
    fs::File,
    io::{self, Write},
    os::fd::{AsRawFd, OwnedFd},
    path::PathBuf,
};

pub(super) struct Accepted(OwnedFd);

impl Accepted {
    pub fn new(text: &str) -> io::Result<Self> {
        let mut file = file_in_memory()?;
        file.write_all(text.as_bytes())?;
        Ok(Self(file.into()))
    }

    /// Where other processes of the same user find it.
    pub fn path(&self) -> PathBuf {
        format!("/proc/{}/fd/{}", std::process::id(), self.0.as_raw_fd()).into()
    }

    /// Takes one step, as a rename does, and keeps the path.
    pub fn replace(&mut self, text: &str) -> io::Result<()> {
        rustix::io::dup2(Self::new(text)?.0, &mut self.0)?;
        Ok(rustix::io::fcntl_setfd(&self.0, rustix::io::FdFlags::CLOEXEC)?)
    }
}

#[cfg(target_os = "linux")]
fn file_in_memory() -> io::Result<File> {
    // A program with file capabilities starts out hidden in /proc. Only processes that have those too can then look.
    rustix::process::set_dumpable_behavior(rustix::process::DumpableBehavior::Dumpable)?;
    Ok(rustix::fs::memfd_create("machine.toml", rustix::fs::MemfdFlags::CLOEXEC)?.into())
}

#[cfg(not(target_os = "linux"))]
fn file_in_memory() -> io::Result<File> {
    Err(io::ErrorKind::Unsupported.into())
}
