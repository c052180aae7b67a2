//! Paths that name a descriptor, as `/dev/fd/3` does. Opened anew, its file would have another position.

use std::{
    ffi::OsStr,
    fs::File,
    io,
    os::{
        fd::{AsFd, BorrowedFd, RawFd},
        unix::fs::MetadataExt,
    },
    path::{Path, PathBuf},
};

pub struct Descriptor {
    number: RawFd,
    /// It is not if it is another process's, as the calling shell's `/proc/$$/fd/3` is.
    is_own: bool,
}

/// The descriptor that it names or links to.
pub fn descriptor_at(path: &Path) -> Option<Descriptor> {
    const LINKS_MAX: usize = 40;
    let own = Path::new("/dev/fd").canonicalize().ok()?;
    let follow = |link: &PathBuf| Some(link.parent()?.join(link.read_link().ok()?));
    std::iter::successors(std::path::absolute(path).ok(), follow).take(LINKS_MAX).find_map(|path| {
        let (number, folder) =
            (path.file_name()?.to_str()?.parse().ok()?, path.parent()?.canonicalize().ok()?);
        let is_in_proc = folder.starts_with("/proc") && folder.file_name() == Some(OsStr::new("fd"));
        // Each thread has such a folder too, below its process's.
        (folder == own || is_in_proc)
            .then(|| Descriptor { number, is_own: own.parent().is_some_and(|it| folder.starts_with(it)) })
    })
}

/// A duplicate of the descriptor that it names, if that is a regular file's. Another process's position is out of reach.
#[expect(unsafe_code, reason = "the standard library gives only the three standard descriptors")]
pub fn inherited_file(path: &Path) -> io::Result<Option<File>> {
    let Some(Descriptor { number, is_own }) = descriptor_at(path).filter(|_| path.is_file()) else {
        return Ok(None);
    };
    if !is_own {
        let advice = format!("it is another process's descriptor: pass that on, and give /dev/fd/{number}");
        return Err(io::Error::other(advice));
    }
    // SAFETY: its path leads to a file, so the descriptor is open, and nothing closes one that was inherited.
    Ok(Some(unsafe { BorrowedFd::borrow_raw(number) }.try_clone_to_owned()?.into()))
}

/// Standard output or error, if it is this very file. Opened anew, the file would be emptied, and get a second position from
/// which each writer overwrites the other.
pub fn standard_stream_at(path: &Path) -> Option<File> {
    let target = path.metadata().ok()?;
    let streams = [io::stdout().as_fd().try_clone_to_owned(), io::stderr().as_fd().try_clone_to_owned()];
    let mut streams = streams.into_iter().flatten().map(File::from);
    streams.find(|it| {
        it.metadata().is_ok_and(|it| it.is_file() && (it.dev(), it.ino()) == (target.dev(), target.ino()))
    })
}
