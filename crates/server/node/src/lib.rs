//! From roles to running processes.
//!
//! A [`Plan`] says which node runs where, and holds the cluster's secrets. Each node gets its part of it as
//! one [`Config`] file, from which [`run`] wires its role to sockets and a disk. A [`LocalCluster`] makes a
//! plan for this machine, and starts every node of it. [`run_machine`] keeps one host's nodes running.

mod config;
mod files;
mod local;
mod machine;
mod plan;
mod probe;
mod process;
mod recovery;
mod starting;

pub use config::{Certificates, Config, End, PublicCertificate, SiteMembers};
pub use files::allow_many_open_files;
pub use keelhaul_archive::{record_closes_in_children, serve_closes};
pub use keelhaul_recovery::{Assurances, Stage};
pub use keelhaul_runtime::{Cut, Faults, client_cryptography, cryptography};
pub use local::{LocalCluster, hold_lock, interrupt_flag, reap};
pub use machine::{ConfigFile, Launch, MachineConfig, end_with_machine, run_machine};
pub use plan::{MachineChanges, Options, Plan, RotationStep, StoreChange, init, rotate};
pub use process::{LogFormat, run, start_logging};
pub use recovery::{recover, rehearse};
pub use starting::{bootstrap, resume};
