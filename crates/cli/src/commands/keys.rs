//! `keelhaul keys`.

use keelhaul_clearing::BrokerId;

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
            Action::Add { broker } => {
                let key = client.add_key(BrokerId(broker)).await?;
                say!("broker {broker}\nid {}\nkey {}", key.id, key.key());
            }
            Action::Revoke { id } => {
                say!("Revoked a key of broker {}.", client.revoke_key(&id).await?.broker)
            }
            Action::List => {
                client.keys().await?.iter().for_each(|key| say!("{:>5} {}", key.broker, key.id));
            }
        }
        Ok(())
    })
}
