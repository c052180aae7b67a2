//! `machines/HOST.toml`: the files of each host's nodes, in one.

use std::{collections::BTreeMap, fs, path::PathBuf};

use super::Plan;
use crate::{Config, End, MachineConfig, files::write_private};

/// By host, what its file holds.
pub type MachineFiles = BTreeMap<String, String>;

impl Plan {
    /// Where the hosts' files are written.
    pub fn machines_dir(&self) -> PathBuf {
        self.dir.join("machines")
    }

    /// The hosts' files as they are now.
    pub(super) fn machine_files(&self) -> MachineFiles {
        let files = fs::read_dir(self.machines_dir()).into_iter().flatten().flatten();
        let read = |file: fs::DirEntry| {
            let host = file.file_name().to_str()?.strip_suffix(".toml")?.to_owned();
            // The operator's own files are left alone.
            let text = fs::read_to_string(file.path()).ok()?;
            text.starts_with(&format!("host = \"{host}\"\n")).then_some((host, text))
        };
        files.filter_map(read).collect()
    }

    /// Has the plan keep such files from now on, unless something else has their folder's name.
    pub(super) fn begin_machine_files(&mut self, before: &MachineFiles) -> anyhow::Result<()> {
        if !self.machines_dir().exists() {
            fs::create_dir(self.machines_dir())?;
            self.write_machine_files(self.checked_configs()?)?;
        }
        self.machine_changes = MachineChanges::between(before, &self.machine_files());
        Ok(())
    }

    pub(super) fn write_machine_files(&self, configs: Vec<Config>) -> anyhow::Result<()> {
        // This may be a folder with no more than a copy of the plan.
        if !self.is_local && self.base_port.is_some() && !self.machines_dir().exists() {
            fs::create_dir(self.machines_dir())?;
        }
        let (Some(base_port), true) = (self.base_port, self.machines_dir().is_dir()) else { return Ok(()) };
        let mut hosts = BTreeMap::<&str, BTreeMap<_, _>>::new();
        for config in configs {
            hosts.entry(&self.members[&config.name].place.host).or_default().insert(config.name, config);
        }
        let path = |host: &str| self.machines_dir().join(format!("{host}.toml"));
        for host in self.machine_files().keys().filter(|host| !hosts.contains_key(host.as_str())) {
            fs::remove_file(path(host))?;
        }
        for (host, nodes) in hosts {
            // Nodes that were placed before the base port was changed keep their ports.
            let lowest_port = nodes.values().map(|node| node.http_port).fold(base_port, u16::min);
            let http_port = lowest_port.saturating_sub(1);
            let machine = MachineConfig { host: host.to_owned(), http_port, nodes, end: Some(End {}) };
            write_private(&path(host), &toml::to_string(&machine)?)?;
        }
        Ok(())
    }
}

/// What a run of `init` has done to the hosts' files.
#[derive(Clone, Debug, Default)]
pub struct MachineChanges {
    /// The hosts whose files are new or different.
    pub changed: Vec<String>,
    /// Those that have no nodes any more.
    pub removed: Vec<String>,
}

impl MachineChanges {
    fn between(before: &MachineFiles, after: &MachineFiles) -> Self {
        let changed = after.iter().filter(|&(host, text)| before.get(host) != Some(text));
        let removed = before.keys().filter(|&host| !after.contains_key(host));
        Self { changed: changed.map(|(host, _)| host.clone()).collect(), removed: removed.cloned().collect() }
    }
}
