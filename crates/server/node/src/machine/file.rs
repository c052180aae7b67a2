//! A machine's configuration file, which holds those of all its nodes.

use std::{collections::BTreeMap, path::Path};

use anyhow::{Context, ensure};
use keelhaul_protocol::NodeId;
use serde::{Deserialize, Serialize};

use crate::{
    Config, End,
    config::{CUT_SHORT, from_toml},
};

/// The file's contents. It has no `Debug`, so that its secrets cannot slip into a log.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MachineConfig {
    /// As the list of machines names it.
    pub host: String,
    /// Where it serves `/livez` and `/readyz`.
    pub http_port: u16,
    /// What each node's own file holds.
    pub nodes: BTreeMap<NodeId, Config>,
    /// It is written last, so a copy that was cut short lacks it.
    pub end: Option<End>,
}

impl MachineConfig {
    /// Reads a file, and checks everything in it.
    pub fn read(path: &Path) -> anyhow::Result<Self> {
        Ok(Self::read_with_text(path)?.0)
    }

    pub(super) fn read_with_text(path: &Path) -> anyhow::Result<(Self, String)> {
        let text = keelhaul_environment::read_text(path)
            .with_context(|| format!("cannot read {}", path.display()))?;
        Ok((Self::parse(&text).with_context(|| format!("{} is wrong", path.display()))?, text))
    }

    fn parse(text: &str) -> anyhow::Result<Self> {
        let outline: toml::Table = from_toml(text)?;
        ensure!(!outline.contains_key("name"), "it is one node's file: take the host's from machines/");
        ensure!(outline.contains_key("end"), CUT_SHORT);
        let machine: Self = from_toml(text)?;
        ensure!(!machine.nodes.is_empty(), "it has no nodes");
        for (&id, config) in &machine.nodes {
            ensure!(config.name == id, "[nodes.{id}] is the configuration of {}", config.name);
            config.check().with_context(|| format!("[nodes.{id}]"))?;
        }
        Ok(machine)
    }

    /// Any of its nodes, for what they have in common.
    pub(super) fn any_node(&self) -> &Config {
        self.nodes.values().next().expect("a machine has nodes")
    }
}

/// Where a node finds its configuration.
#[derive(Clone, Debug)]
pub struct ConfigFile {
    /// The node's own file, or its machine's.
    pub path: std::path::PathBuf,
    /// Which node it is, if the file is a machine's.
    pub node: Option<NodeId>,
}

impl ConfigFile {
    /// Reads it, and checks everything in it.
    pub fn read(&self) -> anyhow::Result<Config> {
        let Some(id) = self.node else { return Config::read(&self.path) };
        let config = MachineConfig::read(&self.path)?.nodes.remove(&id);
        config.with_context(|| format!("{} has no {id}", self.path.display()))
    }
}
