//! Keeping two commands from changing one plan at once.
//!
//! The lock is on `config`. That of the plan's own folder will not do, as `up` holds it while it runs. But a command that
//! is refused must leave nothing behind, so the folder's lock stands in until `config` has to be made.

use std::{
    fs::{self, File},
    path::{Path, PathBuf},
};

use anyhow::Context;

use super::Plan;
use crate::files::lock_folder;

const IN_USE: &str = "cannot lock the plan: let any `init`, `rotate`, `recover` or start of `up` finish";

/// Keeps other commands from changing a plan. Take it before reading the plan, or writing that would undo their work.
pub(crate) struct PlanLock {
    config_path: PathBuf,
    config: Option<File>,
    _folder: Option<File>,
}

impl PlanLock {
    pub fn take(dir: &Path) -> anyhow::Result<Self> {
        let stands_in = dir.exists() && !dir.join("config").exists();
        let folder = stands_in.then(|| lock_folder(dir)).transpose().context(IN_USE)?;
        Ok(Self { _folder: folder, ..Self::in_locked_folder(dir)? })
    }

    /// The same, for a command that holds the lock on `dir` itself.
    pub fn in_locked_folder(dir: &Path) -> anyhow::Result<Self> {
        let config_path = dir.join("config");
        let config = config_path.exists().then(|| lock_folder(&config_path)).transpose().context(IN_USE)?;
        Ok(Self { config_path, config, _folder: None })
    }

    /// As [`Plan::write`], and the lock lasts though that makes `config`.
    pub fn write(&mut self, plan: &Plan) -> anyhow::Result<()> {
        if self.config.is_none() {
            plan.checked_configs()?;
            self.make_config().with_context(|| format!("cannot make {}", self.config_path.display()))?;
        }
        plan.write()
    }

    /// It is locked before it has its name, so no other command can come between.
    fn make_config(&mut self) -> anyhow::Result<()> {
        let draft = self.config_path.with_extension("temporary");
        fs::create_dir_all(&draft)?;
        self.config = Some(lock_folder(&draft)?);
        Ok(fs::rename(draft, &self.config_path)?)
    }
}
