//! A file's next contents, which take its place only once they are complete.
//!
//! A draft has no name while it is written, so a command that is killed leaves nothing behind. It gets the old file's owner,
//! group, mode and access list, and is renamed over it. Where that would change who can use the file, or is impossible, it is
//! copied into the old file instead, as `>` would do, and has a name of its own until that is done.

use std::{
    env,
    fs::{self, File, Permissions},
    io::{self, Seek},
    os::{
        fd::AsRawFd,
        unix::fs::{MetadataExt, PermissionsExt, fchown},
    },
    path::{Path, PathBuf},
};

use rustix::fs::{AtFlags, CWD, XattrFlags, fremovexattr, fsetxattr, getxattr, linkat};
use tempfile::{Builder, TempPath, tempfile, tempfile_in};

const ACCESS_LIST: &str = "system.posix_acl_access";
/// The kernel's limit.
const ATTRIBUTE_BYTES_MAX: usize = 64 << 10;

pub struct Draft {
    pub file: File,
    target: PathBuf,
    /// Whether it is in its target's folder, and can stand for that file.
    may_rename: bool,
}

impl Draft {
    pub fn begin(path: &Path) -> io::Result<Self> {
        // The file behind a symbolic link is replaced, and not the link.
        let target = path.canonicalize().or_else(|_| std::path::absolute(path))?;
        let beside = tempfile_in(folder_of(&target));
        let Ok(old) = target.metadata() else {
            return Ok(Self { file: beside?, may_rename: !target.is_symlink(), target });
        };
        let may_rename =
            old.nlink() == 1 && beside.as_ref().is_ok_and(|file| copy_rights(&target, file).is_ok());
        if !may_rename {
            // A lack of permission is best found before the work is done.
            File::options().write(true).open(&target)?;
        }
        Ok(Self { file: beside.or_else(|_| tempfile())?, target, may_rename })
    }

    /// Its target's folder, if other temporary files can go there too.
    pub fn folder(&self) -> Option<&Path> {
        self.may_rename.then(|| folder_of(&self.target))
    }

    pub fn finish(self) -> io::Result<()> {
        if self.may_rename {
            match self.named(folder_of(&self.target))?.persist(&self.target) {
                // The file is a mount of its own, as in a container.
                Err(failure) if failure.error.kind() == io::ErrorKind::ResourceBusy => {}
                renamed => return Ok(renamed?),
            }
        }
        self.overwrite()
    }

    /// The old contents go before the new ones are in place, so those are first put where a kill would leave them.
    fn overwrite(&self) -> io::Result<()> {
        if !self.may_rename {
            // It lacks the old file's rights, so nobody else may read it.
            self.file.set_permissions(Permissions::from_mode(0o600))?;
        }
        let spare = self.named(folder_of(&self.target)).or_else(|_| self.named(&env::temp_dir()))?.keep()?;
        File::open(folder_of(&spare)).and_then(|folder| folder.sync_all()).ok();
        remark!(
            "keelhaul: {} must be overwritten in place. If that is cut short, all of it is in {}",
            self.target.display(),
            spare.display()
        );
        self.copy_to(&File::create(&self.target)?)?;
        fs::remove_file(spare)
    }

    /// Gives it a hidden name in a folder, or else a copy of it, where the file system cannot link a file that has none.
    fn named(&self, folder: &Path) -> io::Result<TempPath> {
        self.file.sync_data()?;
        let (own, mut names) = (format!("/proc/self/fd/{}", self.file.as_raw_fd()), Builder::new());
        names.prefix(".keelhaul-").permissions(self.file.metadata()?.permissions());
        let link = |name: &Path| Ok(linkat(CWD, &own, CWD, name, AtFlags::SYMLINK_FOLLOW)?);
        if let Ok(linked) = names.make_in(folder, link) {
            return Ok(linked.into_temp_path());
        }
        let copy = names.tempfile_in(folder)?;
        if self.may_rename && self.target.exists() {
            copy_rights(&self.target, copy.as_file())?;
        }
        self.copy_to(copy.as_file()).map(|()| copy.into_temp_path())
    }

    fn copy_to(&self, mut copy: &File) -> io::Result<()> {
        (&self.file).rewind()?;
        io::copy(&mut &self.file, &mut copy)?;
        copy.sync_data()
    }
}

fn folder_of(file: &Path) -> &Path {
    file.parent().expect("a file is in a folder")
}

fn copy_rights(from: &Path, to: &File) -> io::Result<()> {
    let (old, mut list) = (from.metadata()?, vec![0; ATTRIBUTE_BYTES_MAX]);
    fchown(to, Some(old.uid()), Some(old.gid()))?;
    match getxattr(from, ACCESS_LIST, &mut list[..]) {
        Ok(size) => fsetxattr(to, ACCESS_LIST, &list[..size], XattrFlags::empty())?,
        // A new file may have got one from its folder.
        Err(_) => _ = fremovexattr(to, ACCESS_LIST),
    }
    to.set_permissions(old.permissions())
}
