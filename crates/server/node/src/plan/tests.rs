//! `init`, and the files that it writes.

use std::fs;

use tempfile::TempDir;

use super::*;

const MACHINES: &str = "
    seq[1-3].example.com  sequencer   # with their own disks
    exec[08-11]           executor
    10.0.0.[1-2]          poster, resolver, gateway
    fd00::7               archive*3 ledger
";

fn try_init(dir: &TempDir, machines: &str, settings: &[&str]) -> Result<Plan, String> {
    let list = dir.path().join("machines.txt");
    fs::write(&list, machines).unwrap();
    let store = Some(keelhaul_store::Location::Folder(dir.path().join("store")));
    let settings = settings.iter().map(|&text| text.into()).collect();
    let options = Options { settings, store, ..Options::default() };
    init(&list, dir.path(), &options).map_err(|error| format!("{error:#}"))
}

fn read(plan: &Plan, name: &str) -> Config {
    Config::read(&plan.config_path(name.parse().unwrap())).unwrap()
}

fn address(config: &Config, name: &str) -> String {
    config.nodes[&name.parse().unwrap()].clone()
}

#[test]
fn a_list_of_machines_becomes_a_file_for_each_node() {
    let dir = TempDir::new().unwrap();
    let plan = try_init(&dir, MACHINES, &["sequencer.election_ms=500"]).unwrap();
    let config = read(&plan, "sequencer-2");
    assert_eq!((config.nodes.len(), config.shards), (17, 2));
    assert_eq!(address(&config, "executor-1"), "exec09:7401");
    assert_eq!(address(&config, "archive-2"), "[fd00::7]:7405");
    assert_eq!(config.settings["election_ms"].as_integer(), Some(500));
    assert!(config.tls.is_some());

    let manifest = Manifest::read(&plan.manifest_path()).unwrap();
    assert_eq!(manifest.gateways, ["https://10.0.0.1:7400", "https://10.0.0.2:7400"]);
    assert_eq!(manifest.keys.len(), 201);
    assert!(!fs::read_to_string(plan.manifest_path()).unwrap().contains(plan.ledger_token()));
}

#[test]
fn no_node_is_given_an_api_key_or_the_authoritys_key() {
    let dir = TempDir::new().unwrap();
    let plan = try_init(&dir, MACHINES, &[]).unwrap();
    for &id in plan.members.keys() {
        let text = fs::read_to_string(plan.config_path(id)).unwrap();
        assert!(
            plan.keys
                .values()
                .chain([&plan.secrets.authority.key, &plan.secrets.ledger_token])
                .all(|secret| !text.contains(secret))
        );
    }
    assert_eq!(read(&plan, "gateway-0").key_hashes.len(), 201);
}

#[test]
fn a_changed_list_keeps_the_secrets_and_the_names_of_those_that_stay() {
    let dir = TempDir::new().unwrap();
    let before = try_init(&dir, MACHINES, &[]).unwrap();
    let old = read(&before, "executor-3");
    let changed = MACHINES.replace("exec[08-11]", "exec[09-11]").replace("seq[1-3]", "seq[2-4]");
    let after = try_init(&dir, &changed, &[]).unwrap();

    let new = read(&after, "executor-3");
    assert!(Config { nodes: old.nodes.clone(), ..new.clone() } == old);
    assert_eq!(after.keys, before.keys);
    assert_eq!(address(&new, "sequencer-0"), "seq4.example.com:7401");
    assert_eq!(address(&new, "sequencer-1"), address(&old, "sequencer-1"));
    assert!(!after.config_path("executor-0".parse().unwrap()).exists());
}

#[test]
fn a_wrong_list_is_explained_and_changes_nothing() {
    let dir = TempDir::new().unwrap();
    let path = try_init(&dir, MACHINES, &[]).unwrap().config_path("gateway-0".parse().unwrap());
    let written = fs::read(&path).unwrap();
    for (right, wrong, explanation) in [
        ("executor", "exector", "line 3: `exector` is not a role"),
        ("executor", "", "line 3: `exec[08-11]` needs at least one role"),
        ("executor", "executor*999", "over 1024 nodes"),
        ("[08-11]", "[11-08]", "write the range"),
        ("fd00::7", "big:80", "not a host name"),
        ("resolver,", "", "at least one resolver"),
        ("[1-3]", "[1-5]", "has 3 sequencers, not 5"),
        ("[08-11]", "08", "shard 1 of 2 has no executor"),
    ] {
        let error = try_init(&dir, &MACHINES.replace(right, wrong), &[]).err().unwrap();
        assert!(error.contains(explanation), "{error}");
    }
    for (setting, explanation) in [
        ("sequencer.electon_ms=5", "electon_ms"),
        ("sequencer.election_ms=soon", "election_ms"),
        ("poster.speed=9", "no setting `speed`"),
        ("speed=9", "role.key=value"),
    ] {
        let error = try_init(&dir, MACHINES, &[setting]).err().unwrap();
        assert!(error.contains(explanation), "{error}");
    }
    assert_eq!(fs::read(&path).unwrap(), written);
}

#[test]
fn a_wrong_configuration_is_explained_without_quoting_a_secret() {
    let dir = TempDir::new().unwrap();
    let plan = try_init(&dir, MACHINES, &[]).unwrap();
    let config = read(&plan, "executor-0");
    let text = |config: Config| toml::to_string(&config).unwrap();
    let good = text(config.clone());
    for (wrong, explanation) in [
        (good.replace("secret = \"", "secret = "), "line 5"),
        (good.replace("shards", "shard"), "unknown field `shard`"),
        (good.replace("secret = \"", "secret = \"00"), "64 hexadecimal digits"),
        (good.replace("exec09:7401", "exec09"), "not host:port"),
        (good.replace("exec09", "exec10"), "both have the address"),
        (good.replace("name = \"executor-0", "name = \"executor-9"), "not listed"),
        (text(Config { tls: None, ..config.clone() }), "[tls] is required"),
        (text(Config { tls: read(&plan, "executor-1").tls, ..config.clone() }), "not executor-0's"),
        (
            good.replace(&plan.secrets.authority.certificate, &Credential::authority().unwrap().certificate),
            "[tls] cannot be used",
        ),
    ] {
        let error = format!("{:#}", Config::parse(&wrong).err().unwrap());
        assert!(error.contains(explanation) && !error.contains(&plan.secrets.secret), "{error}");
    }
}

const THREE_SITES: &str = include_str!("../../../../../deploy/three-sites.txt");

#[test]
fn the_lists_that_come_with_keelhaul_are_accepted() {
    let small = include_str!("../../../../../deploy/small.txt");
    for list in [small, THREE_SITES, include_str!("../../../../../deploy/machines.txt")] {
        try_init(&TempDir::new().unwrap(), list, &[]).unwrap();
    }
}

#[test]
fn each_site_with_enough_executors_gets_every_shard_however_they_are_listed() {
    let alternating: String =
        (0..8).map(|n| format!("exec{n} site={} executor\n", ["east", "west"][n % 2])).collect();
    let others = THREE_SITES.lines().filter(|line| !line.contains("executor"));
    let list = others.collect::<Vec<_>>().join("\n") + "\n" + &alternating;
    let dir = TempDir::new().unwrap();
    let config = read(&try_init(&dir, &list, &[]).unwrap(), "resolver-1");
    let topology = config.topology();
    assert_eq!(config.sites.iter().map(|site| &site.name).collect::<Vec<_>>(), ["east", "west", "north"]);
    for resolver in topology.of(Role::Resolver) {
        let near = topology.of(Role::Executor).filter(|&executor| topology.is_same_site(executor, resolver));
        let mut shards: Vec<u16> = near.map(|executor| executor.index % topology.shards).collect();
        shards.sort_unstable();
        assert_eq!(shards, [0, 1, 2, 3]);
    }
}

#[test]
fn the_nodes_of_a_lost_site_can_be_replaced_in_another_with_a_warning() {
    let dir = TempDir::new().unwrap();
    assert!(try_init(&dir, THREE_SITES, &[]).unwrap().check_sites().is_ok());
    let plan =
        try_init(&dir, &THREE_SITES.replace("site=north", "site=west").replace(".north", ".spare"), &[])
            .unwrap();
    assert!(format!("{:#}", plan.check_sites().unwrap_err()).contains("losing site west would stop"));
}

#[test]
fn a_plan_that_would_stop_with_one_site_is_refused() {
    for (right, wrong, explanation) in [
        ("site=north", "site=west", "losing site west would stop the venue: it has 3 of the 5 sequencers"),
        (
            "site=west  resolver",
            "site=east resolver",
            "losing site east would stop the venue: it has every resolver",
        ),
        (
            "[01-32].west",
            "[01-08].west",
            "losing site east would stop the venue: it has every copy of shard 8",
        ),
        ("site=west  gateway", "gateway", "front1.west.example.com has no site"),
        ("site=west  gateway", "site=west site=east gateway", "is in site west already"),
    ] {
        let dir = TempDir::new().unwrap();
        let error = try_init(&dir, &THREE_SITES.replace(right, wrong), &[]).err().unwrap();
        assert!(error.contains(explanation), "{error}");
        assert!(!dir.path().join("plan.json").exists());
    }
}

#[test]
fn a_sequencer_accepts_the_halt_key_of_a_referee_one_step_away_and_at_last_not_the_old_one() {
    let dir = TempDir::new().unwrap();
    let plan = try_init(&dir, &format!("{MACHINES}judge.example.com referee"), &[]).unwrap();
    let mut steps = Vec::new();
    for _ in 0..=3 {
        let (signing, _) = read(&plan, "referee-0").halt_keys().unwrap();
        let (key, other) = read(&plan, "sequencer-0").halt_keys().unwrap();
        let accepted = keelhaul_protocol::keys::HaltKeys::from(key);
        accepted.replace(key, other);
        steps.push((signing.sign(Default::default()), accepted));
        rotate(dir.path(), false, None).unwrap();
    }
    for [(earlier_order, earlier), (later_order, later)] in steps.array_windows() {
        assert!(earlier.has_signed(later_order) && later.has_signed(earlier_order));
    }
    assert!(!steps[3].1.has_signed(&steps[0].0));
}
