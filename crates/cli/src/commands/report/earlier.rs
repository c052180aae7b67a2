//! What becomes of a file that an earlier run wrote, and this one does not.
//!
//! It may be the only copy, so it is never deleted. But neither may it pass for part of another report.

use std::{
    fs::{self, File},
    path::{Path, PathBuf},
};

use anyhow::Context;

/// Tells one report's positions from another's. There is none without a file that can be read.
pub fn fingerprint(positions: &Path) -> Option<blake3::Hash> {
    let file = File::open(Some(positions).filter(|it| it.is_file())?).ok()?;
    Some(blake3::Hasher::new().update_reader(file).ok()?.finalize())
}

/// Leaves any such file where it is if it `is_of_this_report`, and else gives it the first free name such as `fails.csv.1`.
pub fn keep(path: &Path, is_of_this_report: bool) -> anyhow::Result<()> {
    if !path.is_file() {
        return Ok(());
    }
    if is_of_this_report {
        remark!("keelhaul: {} is left as an earlier run wrote it", path.display());
        return Ok(());
    }
    let mut names = (1..).map(|number: u32| path.with_added_extension(number.to_string()));
    let aside: PathBuf = names.find(|it| it.symlink_metadata().is_err()).context("no name is free")?;
    fs::rename(path, &aside).with_context(|| format!("cannot rename {}", path.display()))?;
    remark!("keelhaul: {} may be of another report, and is now {}", path.display(), aside.display());
    Ok(())
}
