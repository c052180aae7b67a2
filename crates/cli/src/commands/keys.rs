//! `keelhaul keys`.

use anyhow::Context;
use keelhaul_client::rpc::{AddKeyRequest, Key};

use crate::cluster::ClusterArgs;

/// Add, revoke, renew and list API keys on a running cluster
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
    #[command(flatten)]
    cluster: ClusterArgs,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Make a key for a broker or an auditor. It is shown once, as only its hash is kept
    Add {
        /// Whose key it will be
        #[arg(required_unless_present = "auditor")]
        broker: Option<u16>,
        /// Let it read the bodies and snapshots that are not yet published, and nothing else
        #[arg(long)]
        auditor: bool,
        /// Let it read, but neither submit transactions nor change keys
        #[arg(long)]
        read_only: bool,
        /// Let it expire after this many days [default: never]
        #[arg(long, value_name = "DAYS", value_parser = clap::value_parser!(u32).range(1..=36_500))]
        valid_for_days: Option<u32>,
        /// The request's id, from `keelhaul id`. Repeating the command with it gives the same key
        #[arg(long)]
        id: Option<keelhaul_client::RequestId>,
    },
    /// Revoke a key
    Revoke {
        /// The key's id, from `keys list`
        id: String,
    },
    /// List the broker and the id of every key in force, and of every one that can still be renewed
    List,
    /// After a recovery, exchange the key given with --key for the one that replaces it. Reconcile your books first
    Renew {
        /// The generation that the error `recovered` named
        generation: String,
    },
    /// After a recovery that may have lost revocations, let the keys that `keys list` calls renewable be renewed
    Approve,
}

pub fn run(Args { action, cluster }: Args) -> anyhow::Result<()> {
    match action {
        Action::Add { broker, auditor, read_only, valid_for_days, id } => cluster.run(async |client, _| {
            let request = AddKeyRequest {
                broker: broker.unwrap_or(0).into(),
                auditor: auditor.then_some(true),
                read_only: Some(read_only || auditor),
                valid_for_seconds: valid_for_days.map(|days| days * 86_400),
                ..Default::default()
            };
            let key = match id {
                Some(id) => client.add_key_once(id, request).await?,
                None => client.add_key_with(request).await?,
            };
            show_new(&key);
            Ok(())
        }),
        Action::Revoke { id } => cluster.run(async |client, _| {
            say!("Revoked a key of broker {}.", client.revoke_key(&id).await?.broker);
            Ok(())
        }),
        Action::List => cluster.run(async |client, _| {
            let list = client.key_list().await?;
            let renewable =
                if list.awaits_approval { " renewable after `keys approve`" } else { " renewable" };
            for (keys, remark) in [(list.keys, ""), (list.renewable, renewable)] {
                keys.iter().for_each(|key| say!("{:>5} {}{}{remark}", key.broker, key.id, limits(key)));
            }
            Ok(())
        }),
        Action::Renew { generation } => cluster.run_at_once(async |client| {
            show_new(&client.renew_key(&generation).await?);
            Ok(())
        }),
        Action::Approve => cluster.run(async |client, status| {
            let generation =
                status.generation.context("this gateway's release has no renewals to approve")?;
            say!("{} keys can be renewed.", client.approve_keys(&generation).await?.renewable.len());
            Ok(())
        }),
    }
}

fn show_new(key: &Key) {
    say!("broker {}{}\nid {}\nkey {}", key.broker, limits(key), key.id, key.key());
}

fn limits(key: &Key) -> String {
    let expiry = key.expires.as_ref().map(|expires| format!(" expires {expires}")).unwrap_or_default();
    let limit = [(key.auditor(), " auditor"), (key.read_only, " read-only")].into_iter().find(|it| it.0);
    format!("{}{expiry}", limit.unwrap_or_default().1)
}
