//! Writing an object into a folder.
//!
//! `object_store` could do this, but it makes every missing folder on the way to the object, the store's own too. If
//! that went away just as a write began, a second, empty store would take its place.

use std::{
    fs::{self, DirBuilder, File},
    io::{self, ErrorKind, Write},
    os::unix::fs::{DirBuilderExt, OpenOptionsExt},
    path::{Path, PathBuf},
};

use crate::venue::OWNER_FOLDER;

/// What a write does about an object that is there already.
#[derive(Clone, Copy)]
pub enum IfPresent {
    Replace,
    Keep,
}

/// Writes an object durably, and so that it appears whole or not at all. Says whether it took the key.
pub fn write(root: &Path, key: &str, bytes: &[u8], if_present: IfPresent) -> io::Result<bool> {
    // The caller has seen the owner's marks, but the mount may have gone since.
    if !key.starts_with(OWNER_FOLDER) && !root.join(OWNER_FOLDER).is_dir() {
        return Err(io::Error::other("no venue has marked the folder as its store"));
    }
    let path = root.join(key);
    let folder = path.parent().unwrap_or(root);
    make_below(root, folder)?;
    let (mut file, draft) = create_draft(&path)?;
    let placed = file.write_all(bytes).and_then(|()| file.sync_all()).and_then(|()| match if_present {
        IfPresent::Replace => fs::rename(&draft, &path),
        IfPresent::Keep => fs::hard_link(&draft, &path),
    });
    // Once a draft has been renamed, its name may be another writer's.
    if placed.is_err() || matches!(if_present, IfPresent::Keep) {
        _ = fs::remove_file(&draft);
    }
    match placed {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(false),
        other => other.and_then(|()| sync(folder)).map(|()| true),
    }
}

/// Makes a folder and those above it, but never `root`.
fn make_below(root: &Path, folder: &Path) -> io::Result<()> {
    let Some(parent) = folder.parent().filter(|_| folder != root && !folder.is_dir()) else { return Ok(()) };
    make_below(root, parent)?;
    match DirBuilder::new().mode(0o700).create(folder) {
        Err(error) if error.kind() != ErrorKind::AlreadyExists => Err(error),
        _ => sync(parent),
    }
}

/// `object_store` takes a name that ends in `#` and a number for a draft, and does not list it.
fn create_draft(path: &Path) -> io::Result<(File, PathBuf)> {
    let mut number = 0;
    loop {
        number += 1;
        let mut draft = path.as_os_str().to_owned();
        draft.push(format!("#{number}"));
        match File::options().write(true).create_new(true).mode(0o600).open(&draft) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
            file => return Ok((file?, draft.into())),
        }
    }
}

pub fn sync(folder: &Path) -> io::Result<()> {
    File::open(folder)?.sync_all()
}
