//! `keelhaul init`.

use std::path::PathBuf;

use keelhaul_clearing::FeatureLevel;
use keelhaul_node::{MachineChanges, Options, Plan, PublicCertificate, StoreChange};
use keelhaul_protocol::Role;

/// Writes configuration and certificates for a list of machines
///
/// Run it again on the same folder after changing the list: secrets, keys and names are kept.
#[derive(clap::Args)]
#[command(after_help = "\
Each line of the list is a host, or a range of hosts, and the roles that it runs:

  seq[1-5].example.com  sequencer
  exec[01-64]           executor
  10.0.0.[1-2]          gateway resolver poster clerk
  10.0.1.[1-3]          archive ledger
  10.0.2.1              referee executor*4

A line may also name its site, as in `site=east`. Then every machine must have one, and a new
venue's list is refused if the loss of any one site would stop it. A later list only gets a
warning, so that the nodes of a site that is lost can be replaced in another.

With three sites or more, `auto` in the place of roles has them placed for you. Name the two
sites that are to trade first:

  east[1-9]  site=east auto
  west[1-9]  site=west auto
  far[1-3]   site=far  auto")]
pub struct Args {
    /// The list of machines
    machines: PathBuf,
    /// Where to write
    #[arg(long, default_value = ".keelhaul")]
    dir: PathBuf,
    /// Where each gateway's machine keeps your own certificate for it, with any intermediate ones, in PEM
    #[arg(long, value_name = "FILE", requires = "public_key")]
    public_certificate: Option<PathBuf>,
    /// Where it keeps that certificate's key
    #[arg(long, value_name = "FILE", requires = "public_certificate")]
    public_key: Option<PathBuf>,
    #[command(flatten)]
    store: StoreArgs,
    #[command(flatten)]
    options: Options,
}

/// Why `--store` is not the plan's.
#[derive(clap::Args)]
pub struct StoreArgs {
    /// Move the venue to --store, and shut its nodes out of the old one. Stop the archives first
    #[arg(long, requires = "store")]
    move_store: bool,
    /// For a drill: this plan and --store are copies, so leave the venue's own store alone
    #[arg(long, requires = "store", conflicts_with = "move_store")]
    store_is_copy: bool,
}

impl StoreArgs {
    pub fn change(&self) -> Option<StoreChange> {
        self.move_store.then_some(StoreChange::Move).or(self.store_is_copy.then_some(StoreChange::Copy))
    }
}

pub fn warn_of_unmarked(stores: &[String]) {
    for store in stores {
        remark!(
            "keelhaul: warning: cannot mark {store} as left, so an archive with its old file would still back up there. Make it writable and run this again, or take it away"
        );
    }
}

fn say_what_to_copy(plan: &Plan) {
    let (folder, MachineChanges { changed, removed }) = (plan.machines_dir(), &plan.machine_changes);
    if !folder.is_dir() {
        remark!(
            "keelhaul: warning: {} is not a folder, so the hosts have no files of their own",
            folder.display()
        );
        say!("\nCopy config/NAME.toml to each node's machine, and run `keelhaul node --config NAME.toml`.");
    } else if changed.is_empty() {
        say!("\nNo host's file has changed.");
    } else {
        say!("\nCopy each of these to its host, for `keelhaul machine --config FILE --data-dir DIR`:\n");
        changed.iter().for_each(|host| say!("    {}/{host}.toml", folder.display()));
        say!("\nFor `keelhaul node`, copy its nodes' files from config/ instead.");
    }
    removed.iter().for_each(|host| say!("{host} has no nodes any more. Stop them, if they still run."));
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let files = args.public_certificate.zip(args.public_key);
    let public_certificate = files.map(|(chain_file, key_file)| PublicCertificate { chain_file, key_file });
    let store_change = args.store.change();
    let has_chosen_shards = args.options.shards.is_some();
    let plan = keelhaul_node::init(
        &args.machines,
        &args.dir,
        &Options { public_certificate, store_change, ..args.options },
    )?;
    for node in plan.manifest().nodes {
        say!("{:<14}{}", node.name, node.url);
    }
    let dir = args.dir.display();
    say_what_to_copy(&plan);
    say!("If the venue is new, then run these, the last with its first business date:\n");
    say!("    keelhaul bootstrap --dir {dir}");
    say!("    keelhaul activate {} --cluster {dir}/cluster.json", FeatureLevel::SUPPORTED);
    say!("    keelhaul open-day YYYY-MM-DD --confirm --cluster {dir}/cluster.json\n");
    say!("Clients take --cluster {dir}/cluster.json. Keep {dir}/plan.json secret, and keep a copy of it.");
    for id in plan.leaving() {
        say!(
            "{id} is leaving. Copy its file out too, and stop it once its /health says that it has left. Then run `init` again where it can reach the others, to shut it out."
        );
    }
    if plan.manifest().nodes.iter().all(|node| node.role != Role::Clerk) {
        say!("The list has no `clerk`, so nothing will settle, or be paid or filled, unasked.");
    }
    if let Some(shards) = plan.better_shards().filter(|_| !has_chosen_shards) {
        say!(
            "Each shard has four copies or more. With `--shards {shards}`, which takes a stop of all nodes, each executor holds and hashes less."
        );
    }
    warn_of_unmarked(plan.unmarked_stores());
    if let Err(weakness) = plan.check_sites() {
        remark!("keelhaul: warning: {weakness:#}");
    }
    Ok(())
}
