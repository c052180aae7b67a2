//! `keelhaul keys`.

use keelhaul_client::rpc::{AddKeyRequest, Key};

use crate::cluster::ClusterArgs;

/// Add, revoke and list API keys on a running cluster
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
    #[command(flatten)]
    cluster: ClusterArgs,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Make a key for a broker. It is shown once, as only its hash is kept
    Add {
        /// Whose key it will be
        broker: u16,
        /// Let it read, but neither submit transactions nor change keys
        #[arg(long)]
        read_only: bool,
        /// Let it expire after this many days [default: never]
        #[arg(long, value_name = "DAYS", value_parser = clap::value_parser!(u32).range(1..=36_500))]
        valid_for_days: Option<u32>,
    },
    /// Revoke a key
    Revoke {
        /// The key's id, from `keys list`
        id: String,
    },
    /// List the broker and the id of every key in force
    List,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    args.cluster.run(async |client, _| {
        match args.action {
            Action::Add { broker, read_only, valid_for_days } => {
                let valid_for_seconds = valid_for_days.map(|days| days * 86_400);
                let request = AddKeyRequest {
                    broker: broker.into(),
                    read_only: Some(read_only),
                    valid_for_seconds,
                    ..Default::default()
                };
                let key = client.add_key_with(request).await?;
                say!("broker {broker}{}\nid {}\nkey {}", limits(&key), key.id, key.key());
            }
            Action::Revoke { id } => {
                say!("Revoked a key of broker {}.", client.revoke_key(&id).await?.broker)
            }
            Action::List => {
                client
                    .keys()
                    .await?
                    .iter()
                    .for_each(|key| say!("{:>5} {}{}", key.broker, key.id, limits(key)));
            }
        }
        Ok(())
    })
}

fn limits(key: &Key) -> String {
    let expiry = key.expires.as_ref().map(|expires| format!(" expires {expires}")).unwrap_or_default();
    format!("{}{expiry}", if key.read_only { " read-only" } else { "" })
}
