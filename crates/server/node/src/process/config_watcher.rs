//! Follows a running node's configuration file: the list of nodes, injected faults, and its credentials.

use std::time::{Duration, Instant, SystemTime};

use anyhow::ensure;
use keelhaul_ledger_format::{PublicKey, SigningKey};
use keelhaul_protocol::{
    Hash, Node, Role,
    keys::{HaltKey, HaltKeys},
    timing::Periodic,
};
use keelhaul_runtime::{Handle, Identity};
use keelhaul_store::{KeyRing, StoreKeys};
use tokio::sync::watch;

use crate::{
    Config, ConfigFile,
    files::{FileVersion, version},
    plan::{DAY, RENEWAL_PERIOD},
};

const POLL_PERIOD: Duration = Duration::from_millis(200);
const EXPIRY_WARNING_PERIOD: Duration = Duration::from_secs(3_600);

pub(super) struct ConfigWatcher {
    file: ConfigFile,
    initial: Config,
    identity: watch::Sender<Identity>,
    /// For a ledger: the hashes of the tokens that the venue may show.
    pub token_hashes: watch::Sender<Vec<Hash>>,
    /// For a sequencer or a ledger: the hashes of the tokens that the operator may show.
    pub operator_hashes: watch::Sender<Vec<Hash>>,
    /// For a sequencer or the referee.
    pub halt_keys: HaltKeys,
    /// For an archive.
    pub signing_keys: watch::Sender<(SigningKey, Option<PublicKey>)>,
    /// For an archive or a sequencer.
    pub store_keys: StoreKeys,
    /// For a clerk.
    pub clerk_key: watch::Sender<Hash>,
}

/// What the node is running with.
struct Applied {
    config: Config,
    public_certificate: Vec<FileVersion>,
}

impl ConfigWatcher {
    pub fn new(file: ConfigFile, config: Config) -> anyhow::Result<Self> {
        let watcher = Self {
            file,
            identity: watch::Sender::new(config.identity_on_own_machine()?),
            token_hashes: Default::default(),
            operator_hashes: Default::default(),
            // A role that has no halt key keeps one that nobody knows.
            halt_keys: HaltKey(rand::random()).into(),
            clerk_key: Default::default(),
            store_keys: StoreKeys::new(KeyRing { keys: vec![rand::random()], in_use: 0, oldest_valid: 0 }),
            signing_keys: watch::Sender::new((SigningKey::derive(&rand::random()), None)),
            initial: config,
        };
        watcher.take_tokens(&watcher.initial).map(|()| watcher)
    }

    pub fn identity(&self) -> Identity {
        self.identity.borrow().clone()
    }

    fn take_tokens(&self, config: &Config) -> anyhow::Result<()> {
        self.token_hashes.send_replace(config.keys()?.iter().map(|(&id, _)| id).collect());
        self.operator_hashes.send_replace(config.operator_hashes()?);
        if matches!(config.name.role, Role::Sequencer | Role::Referee) {
            let (key, other) = config.halt_keys()?;
            self.halt_keys.replace(key, other);
        }
        if config.name.role == Role::Archive {
            self.signing_keys.send_replace(config.signing_keys()?);
        }
        if matches!(config.name.role, Role::Archive | Role::Sequencer) {
            self.store_keys.replace(config.store_keys()?);
        }
        if config.name.role == Role::Clerk {
            self.clerk_key.send_replace(config.clerk_key()?);
        }
        Ok(())
    }

    /// Runs for ever.
    pub async fn follow<N: Node + 'static>(&self, handle: &Handle<N>) {
        let config = self.initial.clone();
        let mut applied = Applied { public_certificate: public_certificate_versions(&config), config };
        let (started, mut warnings, mut seen) = (Instant::now(), Periodic::new(EXPIRY_WARNING_PERIOD), None);
        loop {
            tokio::time::sleep(POLL_PERIOD).await;
            let versions = Some((version(&self.file.path), public_certificate_versions(&applied.config)));
            if versions != seen {
                seen = versions;
                match self.reread(&mut applied, handle) {
                    Ok(()) => {}
                    // The node is too busy to be told, so the file is read again at the next look.
                    Err(error) if error.is::<keelhaul_runtime::Busy>() => seen = None,
                    Err(error) => tracing::warn!("kept the old configuration: {error:#}"),
                }
            }
            if let Some(left) = self.certificate_time_left().filter(|left| *left < RENEWAL_PERIOD)
                && warnings.due(started.elapsed())
            {
                let days_left = left.as_secs() / DAY.as_secs();
                tracing::warn!(
                    days_left,
                    "a certificate of this node's expires soon: renew it with `keelhaul rotate`"
                );
            }
        }
    }

    fn certificate_time_left(&self) -> Option<Duration> {
        Some(self.identity().tls?.expires.duration_since(SystemTime::now()).unwrap_or_default())
    }

    fn reread<N: Node + 'static>(&self, applied: &mut Applied, handle: &Handle<N>) -> anyhow::Result<()> {
        let old = &applied.config;
        let new = merge(old, self.file.read()?)?;
        let public_certificate = public_certificate_versions(&new);
        // These come before the line in the log, which tells the operator that the next step is safe.
        self.take_tokens(&new)?;
        if (&new.nodes, &new.leaving, &new.node_keys, &new.sites, &new.faults)
            != (&old.nodes, &old.leaving, &old.node_keys, &old.sites, &old.faults)
        {
            handle.reconfigure(new.cluster_view()?)?;
            tracing::info!(nodes = new.nodes.len(), faults = !new.faults.is_empty(), "reconfigured");
        }
        let own_keys = &new.node_keys[&new.name];
        let has_new_secrets =
            (&new.secret, own_keys, &new.tls) != (&old.secret, &old.node_keys[&old.name], &old.tls);
        if has_new_secrets || public_certificate != applied.public_certificate {
            let identity = new.identity_on_own_machine()?;
            handle.set_identity(identity.clone())?;
            self.identity.send_replace(identity);
            tracing::info!(is_rotating = own_keys.len() > 1, "took new credentials");
        }
        *applied = Applied { config: new, public_certificate };
        Ok(())
    }
}

/// The configuration that results from taking over what can change while the node runs.
fn merge(applied: &Config, written: Config) -> anyhow::Result<Config> {
    let address = |config: &Config| config.nodes.get(&applied.name).cloned();
    ensure!(address(&written) == address(applied), "this node's own address has changed");
    // Another venue's secrets would let this node's data into that cluster.
    ensure!(written.venue == applied.venue, "the file is that of another venue");
    let mut merged = Config {
        nodes: written.nodes.clone(),
        founders: written.founders.clone(),
        leaving: written.leaving.clone(),
        node_keys: written.node_keys.clone(),
        sites: written.sites.clone(),
        had_mirrors: written.had_mirrors,
        faults: written.faults.clone(),
        secret: written.secret.clone(),
        halt_key: written.halt_key.clone(),
        other_halt_key: written.other_halt_key.clone(),
        clerk_key: written.clerk_key.clone(),
        signing_seed: written.signing_seed.clone(),
        next_signing_seed: written.next_signing_seed.clone(),
        later_store_keys: written.later_store_keys.clone(),
        store_key_in_use: written.store_key_in_use,
        oldest_valid_store_key: written.oldest_valid_store_key,
        operator_hashes: written.operator_hashes.clone(),
        ..applied.clone()
    };
    // Its clients could not follow a node that began or stopped speaking TLS.
    if applied.tls.is_some() && written.tls.is_some() {
        merged.tls = written.tls.clone();
        merged.public_certificate = written.public_certificate.clone();
    }
    if applied.name.role == Role::Ledger {
        merged.key_hashes = written.key_hashes.clone();
    }
    ensure!(
        merged.terms() == applied.terms(),
        "only `keelhaul init` may change which sequencers and ledgers there are, and the archives must keep their names"
    );
    if merged != written {
        tracing::warn!(
            "changes other than to nodes, sites, faults and credentials take effect at the next start"
        );
    }
    merged.check().map(|()| merged)
}

fn public_certificate_versions(config: &Config) -> Vec<FileVersion> {
    let files = config.public_certificate.iter().flat_map(|files| [&files.chain_file, &files.key_file]);
    files.map(|path| version(path)).collect()
}
