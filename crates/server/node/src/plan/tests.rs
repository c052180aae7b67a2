//! `init`, and the files that it writes.

use std::fs;

use rustls::{
    client::{WebPkiServerVerifier, danger::ServerCertVerifier},
    pki_types::{CertificateDer, UnixTime, pem::PemObject},
};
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
fn the_interface_to_listen_on_comes_from_the_list_and_one_in_a_file_is_not_dropped() {
    let dir = TempDir::new().unwrap();
    let interfaces =
        |plan: &Plan| ["gateway-0", "gateway-1"].map(|it| read(plan, it).endpoint().0.to_string());
    let plan = try_init(&dir, MACHINES, &[]).unwrap();
    let file = plan.config_path("gateway-0".parse().unwrap());
    fs::write(&file, format!("listen = \"10.0.0.1\"\n{}", fs::read_to_string(&file).unwrap())).unwrap();
    // `rotate` and `recover` write the files in the same way.
    Plan::open(dir.path()).unwrap().write().unwrap();
    assert_eq!(interfaces(&plan), ["10.0.0.1", "0.0.0.0"]);
    assert_eq!(
        interfaces(&try_init(&dir, MACHINES, &["resolver.cores=2"]).unwrap()),
        ["10.0.0.1", "0.0.0.0"]
    );

    let with = |lines: &str| try_init(&dir, &format!("{MACHINES}{lines}"), &[]);
    assert_eq!(interfaces(&with("10.0.0.2 listen=10.9.0.2").unwrap()), ["10.0.0.1", "10.9.0.2"]);
    fs::remove_dir_all(dir.path().join("config")).unwrap();
    assert_eq!(interfaces(&with("10.0.0.1 listen=0.0.0.0").unwrap()), ["0.0.0.0", "10.9.0.2"]);
    for (line, cause) in [("10.0.0.1 listen=eth0", "IP address"), ("10.0.0.1 listen=::1 listen=::2", "both")]
    {
        assert!(with(line).err().unwrap().contains(cause), "{line}");
    }
}

#[test]
fn no_node_is_given_an_api_key_an_authoritys_key_or_another_nodes() {
    let dir = TempDir::new().unwrap();
    let plan = try_init(&dir, MACHINES, &[]).unwrap();
    let Secrets {
        root,
        ledger_token,
        signing_seed: _,
        node_keys,
        authorities,
        store_key_version: _,
        keeps_store_key: _,
    } = &plan.secrets;
    for &id in plan.members.keys() {
        let text = fs::read_to_string(plan.config_path(id)).unwrap();
        let others = node_keys.iter().filter(|(other, _)| **other != id).map(|(_, key)| &key.secret);
        let signing = authorities.values().map(|authority| &authority.key);
        let mut secrets = plan.keys.values().chain([root, ledger_token]).chain(others).chain(signing);
        assert!(secrets.all(|secret| !text.contains(secret)));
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
    assert!(Config { nodes: old.nodes.clone(), node_keys: old.node_keys.clone(), ..new.clone() } == old);
    assert_eq!(after.keys, before.keys);
    assert_eq!(address(&new, "sequencer-0"), "seq4.example.com:7401");
    assert_eq!(address(&new, "sequencer-1"), address(&old, "sequencer-1"));
    let keys_of = |name: &str| [&old, &new].map(|config| &config.node_keys[&name.parse().unwrap()]);
    assert!(matches!(keys_of("sequencer-0"), [old, new] if old != new), "a successor has a key of its own");
    assert!(matches!(keys_of("sequencer-1"), [old, new] if old == new));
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
        ("archive*3", "archive*5", "has 3 archives, not 5"),
        ("[1-3]", "[1-65]", "at most 64 sequencers"),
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
            good.replace(
                &config.tls.as_ref().unwrap().authority,
                &Credential::authority(config.name).unwrap().certificate,
            ),
            "[tls] cannot be used",
        ),
    ] {
        let error = format!("{:#}", Config::parse(&wrong).err().unwrap());
        assert!(error.contains(explanation) && !error.contains(&config.secret), "{error}");
    }
}

#[test]
fn a_file_that_was_cut_after_any_line_is_refused() {
    let dir = TempDir::new().unwrap();
    let plan = try_init(&dir, MACHINES, &[]).unwrap();
    for name in ["resolver-1", "sequencer-0", "ledger-0"] {
        let text = fs::read_to_string(plan.config_path(name.parse().unwrap())).unwrap();
        for (length, _) in text.trim_end().match_indices('\n') {
            assert!(Config::parse(&text[..=length]).is_err(), "{name}, cut after {length} bytes");
        }
    }
}

#[test]
fn a_file_with_other_first_keys_is_refused_or_else_is_another_venues() {
    let dir = TempDir::new().unwrap();
    let plan = try_init(&dir, MACHINES, &[]).unwrap();
    let changes: [fn(&mut BTreeMap<String, BrokerId>); 3] = [
        |keys| _ = keys.pop_last(),
        |keys| _ = keys.insert("ab".repeat(32), BrokerId(7)),
        |keys| keys.values_mut().for_each(|broker| *broker = BrokerId::VENUE),
    ];
    for (name, change) in
        ["resolver-0", "gateway-0"].into_iter().flat_map(|name| changes.map(|it| (name, it)))
    {
        let mut config = read(&plan, name);
        change(&mut config.key_hashes);
        assert!(config.check().unwrap_err().to_string().contains("not the keys that this venue began with"));
        config.venue = venue_name(&config.key_hashes);
        assert_ne!(config.identity().unwrap().terms, read(&plan, "sequencer-0").terms());
    }
}

/// Whether a client that trusts these authorities would take that certificate for its host's.
fn is_trusted(authorities: &str, certificate: &str, host: &str) -> bool {
    let mut roots = rustls::RootCertStore::empty();
    roots.add_parsable_certificates(CertificateDer::pem_slice_iter(authorities.as_bytes()).flatten());
    let verifier = WebPkiServerVerifier::builder_with_provider(roots.into(), crate::cryptography().into());
    let (certificate, host) = (CertificateDer::from_pem_slice(certificate.as_bytes()), host.try_into());
    verifier
        .build()
        .unwrap()
        .verify_server_cert(&certificate.unwrap(), &[], &host.unwrap(), &[], UnixTime::now())
        .is_ok()
}

#[test]
fn brokers_trust_only_gateways_and_auditors_only_ledgers_and_nobody_a_node_that_has_left() {
    let dir = TempDir::new().unwrap();
    let list = "a gateway sequencer resolver executor*2 archive poster ledger referee";
    let plan = try_init(&dir, list, &[]).unwrap();
    let file = |name| fs::read_to_string(dir.path().join(name)).unwrap();
    let manifest = plan.manifest();
    for (id, Member { credential, .. }) in &plan.members {
        let is_trusted_by = |authorities: &str| is_trusted(authorities, &credential.certificate, "a");
        for authorities in
            [&file("ca.pem"), manifest.ca.as_ref().unwrap(), manifest.gateway_authority().unwrap()]
        {
            assert_eq!(is_trusted_by(authorities), id.role == Role::Gateway, "{id}");
        }
        for authorities in [&file("ledger-ca.pem"), manifest.ledger_authority().unwrap()] {
            assert_eq!(is_trusted_by(authorities), id.role == Role::Ledger, "{id}");
        }
        assert!(is_trusted_by(manifest.monitoring_ca.as_ref().unwrap()), "{id}");
    }
    let stolen = read(&plan, "referee-0").tls.unwrap().certificate;
    let later = try_init(&dir, &list.replace("referee", "\nb referee gateway"), &[]).unwrap().manifest();
    assert!(!is_trusted(&later.monitoring_ca.unwrap(), &stolen, "a"));
    assert_eq!((later.gateway_ca, later.ca), (manifest.gateway_ca, manifest.ca));
}

const ONE_OF_EACH: &str = "gateway sequencer resolver executor archive poster ledger referee";

fn init_with(dir: &TempDir, machines: &str, options: Options) -> Plan {
    let list = dir.path().join("machines.txt");
    fs::write(&list, machines).unwrap();
    let store = keelhaul_store::Location::Folder(dir.path().join("store"));
    let store = Plan::open(dir.path()).unwrap().is_new().then_some(store);
    init(&list, dir.path(), &Options { store, ..options }).unwrap()
}

fn host_of(url: &str) -> &str {
    url.strip_prefix("https://").unwrap().rsplit_once(':').unwrap().0
}

#[test]
fn on_loopback_ca_reaches_every_node_and_takes_only_a_gateway_for_a_gateway() {
    let own = PublicCertificate { chain_file: "chain.pem".into(), key_file: "key.pem".into() };
    for host in ["127.0.0.1", "localhost"] {
        let dir = TempDir::new().unwrap();
        for public_certificate in [None, Some(own.clone())] {
            let options = Options { tls: true, public_certificate, ..Options::default() };
            let plan = init_with(&dir, &format!("{host} {ONE_OF_EACH}"), options);
            let Manifest { ca, gateways, nodes, .. } = plan.manifest();
            for (node, member) in nodes.iter().zip(plan.members.values()) {
                let passes_at =
                    |url| is_trusted(ca.as_ref().unwrap(), &member.credential.certificate, host_of(url));
                assert!(passes_at(&node.url), "{} is out of reach", node.name);
                assert_eq!(passes_at(&gateways[0]), node.role == Role::Gateway, "{}", node.name);
            }
        }
    }
}

#[test]
fn a_gateway_with_an_older_certificate_keeps_its_url_until_init_gives_it_another() {
    let (dir, id) = (TempDir::new().unwrap(), "gateway-0".parse().unwrap());
    let list = format!("127.0.0.1 {ONE_OF_EACH}");
    let mut plan = init_with(&dir, &list, Options { tls: true, ..Options::default() });
    let older = plan.secrets.authorities["gateway"].issue(id, &["127.0.0.1"].into(), 300).unwrap();
    plan.members.get_mut(&id).unwrap().credential = older;
    plan.save().unwrap();
    assert_eq!(plan.manifest().gateways, ["https://127.0.0.1:7400"]);

    let plan = init_with(&dir, &list, Options::default());
    assert_eq!(plan.manifest().gateways, ["https://localhost:7400"]);
    assert!(plan.members[&id].credential.names("127.0.0.1"), "brokers may have kept that URL");
}

#[test]
fn a_second_init_keeps_every_option_that_it_leaves_out() {
    let dir = TempDir::new().unwrap();
    // Every field is named, so that a new option must be tried here too.
    let options = Options {
        mirrors: Some(2),
        publish: Some(keelhaul_protocol::mirror::Publish::Never),
        base_port: Some(9000),
        brokers: Some(5),
        clerks: Some(3),
        shards: Some(3),
        slot_ms: Some(700),
        tls: true,
        store: None,
        store_change: None,
        settings: vec!["sequencer.election_ms=500".into()],
        public_certificate: Some(PublicCertificate { chain_file: "a".into(), key_file: "b".into() }),
        counts: BTreeMap::new(),
        interrupted: Default::default(),
    };
    let saved = || fs::read_to_string(dir.path().join("plan.json")).unwrap();
    init_with(&dir, MACHINES, options);
    let first = saved();
    init_with(&dir, MACHINES, Options::default());
    assert!(saved() == first);

    let move_to = |hosts| {
        let plan = init_with(&dir, &MACHINES.replace("seq[1-3]", hosts), Options::default());
        address(&plan.config("archive-0".parse().unwrap()), "sequencer-0")
    };
    assert_eq!(move_to("seq[2-4]"), "seq4.example.com:9001");

    let mut older: serde_json::Value = serde_json::from_str(&saved()).unwrap();
    older.as_object_mut().unwrap().remove("base_port");
    fs::write(dir.path().join("plan.json"), older.to_string()).unwrap();
    assert_eq!(move_to("seq[5-7]"), "seq5.example.com:9001", "the plans of 0.4 name no base port");
}

/// Runs `rotate`, and gives the step that it announced.
fn try_rotate(dir: &TempDir, certificates_only: bool) -> anyhow::Result<RotationStep> {
    let mut announced = None;
    rotate(dir.path(), certificates_only, None, |step| announced = Some(step))?;
    Ok(announced.unwrap())
}

#[test]
fn a_step_of_a_rotation_that_fails_is_repeated_and_not_skipped() {
    let dir = TempDir::new().unwrap();
    try_init(&dir, MACHINES, &[]).unwrap();
    let steps = [RotationStep::AcceptNew, RotationStep::UseNew, RotationStep::DropOld];
    for (step, name) in steps.into_iter().zip(["config/executor-0.toml", "ca.pem", "cluster.json"]) {
        let obstacle = dir.path().join(name);
        fs::remove_file(&obstacle).unwrap();
        fs::create_dir(&obstacle).unwrap();
        assert!(try_rotate(&dir, false).is_err() && try_rotate(&dir, false).is_err());
        fs::remove_dir(&obstacle).unwrap();
        assert_eq!(try_rotate(&dir, false).unwrap(), step);
    }
}

#[test]
fn certificates_and_authorities_that_have_expired_are_renewed_by_any_run() {
    let mut params = rcgen::CertificateParams::default();
    params.not_after = (std::time::SystemTime::now() - DAY).into();
    let expired = params.self_signed(&rcgen::KeyPair::generate().unwrap()).unwrap().pem();
    for (certificates_only, has_authority_expired) in
        [(false, false), (false, true), (true, false), (true, true)]
    {
        let dir = TempDir::new().unwrap();
        let mut plan = try_init(&dir, MACHINES, &[]).unwrap();
        let credentials: Vec<_> = match has_authority_expired {
            true => plan.secrets.authorities.values_mut().collect(),
            false => plan.members.values_mut().map(|member| &mut member.credential).collect(),
        };
        credentials.into_iter().for_each(|credential| credential.certificate = expired.clone());
        plan.save().unwrap();
        try_rotate(&dir, certificates_only).unwrap();
        let authorities = fs::read_to_string(dir.path().join("ca.pem")).unwrap();
        assert!(!authorities.contains(&expired));
        for (name, host) in [("gateway-0", "10.0.0.1"), ("gateway-1", "10.0.0.2")] {
            assert!(is_trusted(&authorities, &read(&plan, name).tls.unwrap().certificate, host));
        }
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
fn roles_are_placed_so_that_any_site_may_be_lost_and_stay_where_they_are_when_machines_come_and_go() {
    let list =
        |near: u16| format!("e[1-{near}] site=east auto\nw[1-{near}] site=west auto\nf[1-2] site=far auto\n");
    for near in [1, 2, 5, 11, 30] {
        let dir = TempDir::new().unwrap();
        let first = try_init(&dir, &list(near), &[]).unwrap();
        let grown = try_init(&dir, &list(near + 3), &[]).unwrap();
        assert!(first.check_sites().is_ok() && grown.check_sites().is_ok());
        let (before, after) = (first.endpoints(), grown.endpoints());
        assert!(before.iter().all(|(id, place)| after[id] == *place));
        assert_eq!(
            (after.len(), count(&after, Role::Executor)),
            (before.len() + 6, count(&before, Role::Executor) + 6)
        );

        let alone = try_init(&dir, "f[1-40] site=far auto", &[]).unwrap().endpoints();
        assert!(before.iter().all(|(id, place)| !place.host.starts_with('f') || alone[id] == *place));
        assert!(
            VOTING_ROLES.iter().all(|&role| count(&alone, role) == 3) && count(&alone, Role::Resolver) == 1
        );
    }
    let refusal =
        try_init(&TempDir::new().unwrap(), "a site=east auto\nb site=west auto", &[]).err().unwrap();
    assert!(refusal.contains("three sites"), "{refusal}");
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
            "losing site east would stop the venue: it has every copy of shard 0 of 20",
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
        try_rotate(&dir, false).unwrap();
    }
    for [(earlier_order, earlier), (later_order, later)] in steps.array_windows() {
        assert!(earlier.has_signed(later_order) && later.has_signed(earlier_order));
    }
    assert!(!steps[3].1.has_signed(&steps[0].0));
}

fn moving() -> Options {
    Options { store_change: Some(StoreChange::Move), ..Options::default() }
}

fn init_with_store(dir: &TempDir, name: &str, store_change: Option<StoreChange>) -> Result<Plan, String> {
    let store = Some(keelhaul_store::Location::Folder(dir.path().join(name)));
    let options = Options { store, store_change, ..Options::default() };
    init(&dir.path().join("machines.txt"), dir.path(), &options).map_err(|error| error.to_string())
}

#[test]
fn only_a_move_that_is_asked_for_shuts_the_nodes_out_of_their_store() {
    let dir = TempDir::new().unwrap();
    let live = read(&try_init(&dir, MACHINES, &[]).unwrap(), "archive-0");
    assert_eq!(init_with_store(&dir, "store/", Some(StoreChange::Move)).unwrap().store(), live.store);
    std::os::unix::fs::symlink("store", dir.path().join("alias")).unwrap();
    for spelling in ["store/", "alias", "config/../store", "store"] {
        init_with_store(&dir, spelling, None).unwrap();
    }
    fs::create_dir_all(dir.path().join("copy/owner")).unwrap();
    assert!(init_with_store(&dir, "copy", Some(StoreChange::Copy)).is_err_and(|it| it.contains("is empty")));
    for mark in fs::read_dir(dir.path().join("store/owner")).unwrap().map(Result::unwrap) {
        fs::copy(mark.path(), dir.path().join("copy/owner").join(mark.file_name())).unwrap();
    }
    assert!(init_with_store(&dir, "copy", None).is_err_and(|error| error.contains("--move-store")));
    let drill = read(&init_with_store(&dir, "copy", Some(StoreChange::Copy)).unwrap(), "archive-0");
    for config in [live, drill] {
        config.open_store().unwrap().backup().put("piece", "".into()).unwrap();
    }
}

#[test]
fn a_store_cannot_be_left_while_an_archive_renews_its_lease_there() {
    let dir = TempDir::new().unwrap();
    let store = read(&try_init(&dir, MACHINES, &[]).unwrap(), "archive-0").open_store().unwrap().private();
    let renew = || store.put("leases/0/archive-0", rand::random::<u64>().to_string().into()).unwrap();
    renew();
    std::thread::scope(|scope| {
        let mover = scope.spawn(|| init_with_store(&dir, "other", Some(StoreChange::Move)));
        while !mover.is_finished() {
            renew();
            std::thread::sleep(std::time::Duration::from_millis(20));
        }
        assert!(mover.join().unwrap().is_err_and(|error| error.contains("archive-0 still uses")));
    });
    renew();
}

#[test]
fn two_spellings_of_a_site_or_a_host_are_one() {
    let roles = "gateway sequencer resolver executor archive poster ledger";
    for (lines, refusal) in [
        (["a site=east", "b site=East", "c site=west"], "losing site east"),
        (["a site=east", "A. site=far", "c site=west"], "in site east already"),
        (["fd00::1 site=east", "fd00:0::1 site=far", "c site=west"], "in site east already"),
    ] {
        let machines = lines.map(|line| format!("{line} {roles}\n")).concat();
        assert!(try_init(&TempDir::new().unwrap(), &machines, &[]).is_err_and(|it| it.contains(refusal)));
    }
    let dir = TempDir::new().unwrap();
    let [before, after] = ["a", "A"].map(|host| try_init(&dir, &format!("{host} {roles}"), &[]).unwrap());
    assert_eq!(before.endpoints(), after.endpoints());
}

#[test]
fn a_file_from_before_a_move_of_the_store_backs_up_nothing_even_if_the_venue_moves_back() {
    let dir = TempDir::new().unwrap();
    let old = read(&try_init(&dir, MACHINES, &[]).unwrap(), "archive-0");
    let move_to = |name: &str| {
        let store = Some(keelhaul_store::Location::Folder(dir.path().join(name)));
        let plan = init(&dir.path().join("machines.txt"), dir.path(), &Options { store, ..moving() });
        read(&plan.unwrap(), "archive-0")
    };
    let backs_up = |config: &Config| config.open_store().unwrap().backup().put("piece", "".into()).is_ok();
    let new = move_to("other");
    assert_eq!([&old, &new].map(backs_up), [false, true]);
    let back = move_to("store");
    assert_eq!([&old, &new, &back].map(backs_up), [false, false, true]);

    std::os::unix::fs::symlink("store", dir.path().join("alias")).unwrap();
    assert!(backs_up(&move_to("alias")), "another way to the same store");
}

#[test]
fn a_first_init_that_stops_once_it_has_marked_the_store_is_finished_by_the_next() {
    let dir = TempDir::new().unwrap();
    let obstacle = dir.path().join(NEW_MARK);
    fs::create_dir(&obstacle).unwrap();
    assert!(try_init(&dir, MACHINES, &["sequencer.election_ms=500"]).is_err());
    assert!(dir.path().join("store/owner").exists());
    fs::remove_dir(obstacle).unwrap();
    let plan = try_init(&dir, MACHINES, &[]).unwrap();
    assert!(plan.awaits_bootstrap() && read(&plan, "sequencer-0").settings.is_empty());
    read(&plan, "archive-0").open_store().unwrap().backup().put("piece", "".into()).unwrap();

    fs::remove_file(dir.path().join("plan.json")).unwrap();
    assert!(try_init(&dir, MACHINES, &[]).is_err_and(|error| error.contains("another venue")));
}

#[test]
fn a_move_of_the_store_that_stops_once_the_plan_is_written_has_shut_out_the_old_files() {
    let dir = TempDir::new().unwrap();
    let old = read(&try_init(&dir, MACHINES, &[]).unwrap(), "archive-0");
    let store = Some(keelhaul_store::Location::Folder(dir.path().join("other")));
    let (options, obstacle) = (Options { store, ..moving() }, dir.path().join("config/archive-0.temporary"));
    fs::create_dir(&obstacle).unwrap();
    assert!(init(&dir.path().join("machines.txt"), dir.path(), &options).is_err());
    fs::remove_dir(obstacle).unwrap();
    init(&dir.path().join("machines.txt"), dir.path(), &options).unwrap();
    assert!(old.open_store().unwrap().backup().put("piece", "".into()).is_err());
}

#[test]
fn a_move_of_the_store_that_fails_and_is_given_up_leaves_the_old_one_in_use() {
    for obstacle in ["plan.temporary", "config/archive-0.temporary"] {
        let dir = TempDir::new().unwrap();
        let old = read(&try_init(&dir, MACHINES, &[]).unwrap(), "archive-0");
        let init = |store| init(&dir.path().join("machines.txt"), dir.path(), &Options { store, ..moving() });
        let backs_up =
            |config: &Config| config.open_store().unwrap().backup().put("piece", "".into()).is_ok();
        fs::create_dir(dir.path().join(obstacle)).unwrap();
        assert!(init(Some(keelhaul_store::Location::Folder(dir.path().join("other")))).is_err());
        fs::remove_dir(dir.path().join(obstacle)).unwrap();

        let fresh = read(&init(None).unwrap(), "archive-0");
        assert!(backs_up(&fresh), "{obstacle}");
        assert_eq!(backs_up(&old), old.store == fresh.store);
        let back = init_with_store(&dir, "store", Some(StoreChange::Move)).unwrap();
        assert!(backs_up(&read(&back, "archive-0")), "{obstacle}");
    }
}

#[test]
fn a_move_back_that_fails_and_is_given_up_leaves_the_old_files_shut_out() {
    let dir = TempDir::new().unwrap();
    let old = read(&try_init(&dir, MACHINES, &[]).unwrap(), "archive-0");
    let init = |name: Option<&str>| {
        let store = name.map(|name| keelhaul_store::Location::Folder(dir.path().join(name)));
        init(&dir.path().join("machines.txt"), dir.path(), &Options { store, ..moving() })
    };
    let backs_up = |config: &Config| config.open_store().unwrap().backup().put("piece", "".into()).is_ok();
    let new = read(&init(Some("other")).unwrap(), "archive-0");
    let obstacle = dir.path().join("plan.temporary");
    fs::create_dir(&obstacle).unwrap();
    assert!(init(Some("store")).is_err());
    fs::remove_dir(obstacle).unwrap();
    assert_eq!([&old, &new].map(backs_up), [false, true]);

    // This is what `init` has done if it is killed just before it writes the new plan.
    let mut plan = Plan::open(dir.path()).unwrap();
    plan.store = Some(old.store.clone());
    plan.found_store().unwrap();
    init(None).unwrap();
    assert_eq!([&old, &new].map(backs_up), [false, true]);
}

#[test]
fn a_folder_that_a_wrong_file_has_only_stamped_takes_the_right_one() {
    use keelhaul_protocol::{Io, Message, Node, Time};
    use keelhaul_replicated_log::StoppedLog;

    struct Alone;
    impl Io for Alone {
        fn now(&self) -> Time {
            Time::ZERO
        }

        fn send(&mut self, _: NodeId, _: Message) {}

        fn random(&mut self) -> u64 {
            1
        }
    }

    let dir = TempDir::new().unwrap();
    let plan = try_init(&dir, MACHINES, &[]).unwrap();
    let start = |config: &Config| {
        let data = crate::process::DataDir::claim(&dir.path().join("data"), config)?;
        let (id, topology) = (config.name, config.topology());
        match id.role {
            Role::Ledger => {
                let mut ledger =
                    keelhaul_base_ledger::Ledger::new(id, &topology, config.settings()?, data.disk()?)?;
                let has_noted_its_life = (0..10_000).any(|_| {
                    ledger.advance(&mut Alone).unwrap();
                    std::thread::sleep(std::time::Duration::from_millis(1));
                    ["head-0", "head-1"].iter().all(|name| dir.path().join("data/disk").join(name).exists())
                });
                assert!(has_noted_its_life);
            }
            Role::Archive => {
                let store = config.open_store()?;
                keelhaul_archive::Archive::new(id, &topology, config.settings()?, data.disk()?, store)?;
            }
            _ => {}
        }
        anyhow::Ok(data)
    };
    let (right, mut edited) = (read(&plan, "ledger-0"), read(&plan, "ledger-0"));
    edited.nodes.remove(&"archive-1".parse().unwrap());
    for wrong in [edited, read(&plan, "archive-0"), read(&plan, "gateway-0")] {
        start(&wrong).unwrap();
        start(&right).unwrap();
    }
    // A voter that is killed between its first two saves has only `head-1`.
    fs::remove_file(dir.path().join("data/disk/head-0")).unwrap();
    start(&read(&plan, "gateway-0")).unwrap();
    start(&right).unwrap();

    let refusal = |config: &Config| start(config).map(drop).unwrap_err().to_string();
    StoppedLog::bootstrap(start(&right).unwrap().disk().unwrap()).unwrap();
    assert!(refusal(&read(&plan, "archive-0")).contains("belongs to another node"));
}

#[test]
fn a_voters_folder_refuses_a_file_from_which_another_voter_was_taken_out() {
    let dir = TempDir::new().unwrap();
    let plan = try_init(&dir, &format!("{MACHINES} fd00::8 ledger*2"), &[]).unwrap();
    for (name, other) in
        [("sequencer-0", "sequencer-1"), ("ledger-0", "ledger-2"), ("sequencer-1", "archive-0")]
    {
        let claim =
            |config: &Config| crate::process::DataDir::claim(&dir.path().join(name), config).map(drop);
        let (config, mut edited) = (read(&plan, name), read(&plan, name));
        claim(&config).unwrap();
        edited.nodes.remove(&other.parse().unwrap());
        assert!(claim(&edited).is_err_and(|error| error.to_string().contains("their numbers are fixed")));
        claim(&config).unwrap();
    }
}

#[test]
fn init_has_the_clerks_that_are_listed_or_asked_for_and_only_their_files_hold_their_key() {
    let holders = |list: &str, clerks| {
        let plan = init_with(&TempDir::new().unwrap(), list, Options { clerks, ..Options::default() });
        let with_key = plan.members.iter().filter(|&(&id, _)| plan.config(id).clerk_key.is_some());
        Vec::from_iter(with_key.map(|(id, member)| format!("{id} {}", member.place.host)))
    };
    assert!(holders(MACHINES, None).is_empty());
    assert_eq!(holders(MACHINES, Some(2)), ["clerk-0 10.0.0.1", "clerk-1 10.0.0.2"]);
    assert_eq!(holders(&format!("{MACHINES}\ndesk clerk"), None), ["clerk-0 desk"]);
}

#[test]
fn a_replacement_takes_over_its_predecessors_name_though_a_lower_one_is_free() {
    let dir = TempDir::new().unwrap();
    let [.., plan] = ["seq[1-4]", "seq[2-4]", "seq[3-5]"]
        .map(|hosts| try_init(&dir, &MACHINES.replace("seq[1-3]", hosts), &[]).unwrap());
    assert_eq!(address(&read(&plan, "sequencer-2"), "sequencer-1"), "seq5.example.com:7401");
}

#[test]
fn a_move_shuts_out_the_files_with_every_name_that_the_store_has_had() {
    let dir = TempDir::new().unwrap();
    let first = read(&try_init(&dir, MACHINES, &[]).unwrap(), "archive-0");
    let name = |name: &str, store_change| {
        let store = Some(keelhaul_store::Location::Folder(dir.path().join(name)));
        let plan =
            init(&dir.path().join("machines.txt"), dir.path(), &Options { store, store_change, ..moving() });
        plan.map(|plan| read(&plan, "archive-0"))
    };
    std::os::unix::fs::symlink("store", dir.path().join("alias")).unwrap();
    assert!(name("alias", Some(StoreChange::Copy)).is_err_and(|it| it.to_string().contains("no copy")));
    let link = || std::os::unix::fs::symlink("store", dir.path().join("not-everywhere")).unwrap();
    link();
    let [second, third] = ["not-everywhere", "alias"].map(|it| name(it, None).unwrap());
    std::fs::remove_file(dir.path().join("not-everywhere")).unwrap();
    let last = name("other", Some(StoreChange::Move)).unwrap();
    link();
    let backs_up = |config: Config| config.open_store().unwrap().backup().put("piece", "".into()).is_ok();
    assert_eq!([first, second, third, last].map(backs_up), [false, false, false, true]);
}

#[test]
fn a_store_that_was_left_is_not_taken_unasked_under_another_name() {
    let dir = TempDir::new().unwrap();
    let path = |name| dir.path().join(name);
    let old_plan = try_init(&dir, &format!("127.0.0.1 {ONE_OF_EACH}"), &[]).unwrap();
    init_with_store(&dir, "second", Some(StoreChange::Move)).unwrap();
    fs::rename(path("second"), path("renamed")).unwrap();
    std::os::unix::fs::symlink("store", path("link")).unwrap();
    // There is no such program, so a start that takes its store fails there.
    let up = |name, store_change| {
        let store = Some(keelhaul_store::Location::Folder(path(name)));
        let options = Options { store, store_change, ..Options::default() };
        crate::LocalCluster::start(&path("program"), dir.path(), options).map(drop).unwrap_err().to_string()
    };
    for (name, change, end) in [
        ("link", None, "moved to another store"),
        ("renamed", None, "cannot run"),
        ("link", Some(StoreChange::Move), "cannot run"),
    ] {
        let error = up(name, change);
        assert!(error.contains(end), "{name}: {error}");
    }
    old_plan.save().unwrap();
    assert!(init_with_store(&dir, "link", None).is_err_and(|it| it.contains("moved to another store")));
    assert!(up("link", None).contains("moved to another store"));
}

fn backs_up(plan: &Plan) -> bool {
    read(plan, "archive-0").open_store().unwrap().backup().put("piece", "".into()).is_ok()
}

fn copy_store(dir: &TempDir, from: &str, to: &str) {
    assert!(
        std::process::Command::new("cp").args(["-R", from, to]).current_dir(dir).status().unwrap().success()
    );
}

/// Puts each of two stores in the other's place.
fn swap_stores(dir: &TempDir, one: &str, other: &str) {
    for (from, to) in [(one, "between"), (other, one), ("between", other)] {
        fs::rename(dir.path().join(from), dir.path().join(to)).unwrap();
    }
}

#[test]
fn no_store_from_before_a_move_is_taken_in_the_current_ones_place() {
    let dir = TempDir::new().unwrap();
    try_init(&dir, MACHINES, &[]).unwrap();
    ["second", "unused"].into_iter().for_each(|name| copy_store(&dir, "store", name));
    let plan = init_with_store(&dir, "second", Some(StoreChange::Move)).unwrap();
    for stale in ["store", "unused"] {
        swap_stores(&dir, stale, "second");
        assert!(!backs_up(&plan) && !backs_up(&init_with_store(&dir, "second", None).unwrap()), "{stale}");
        swap_stores(&dir, stale, "second");
        assert!(backs_up(&plan));
    }
    // A store that was copied from one that was left has inherited its marks, and is current all the same.
    copy_store(&dir, "store", "third");
    assert!(backs_up(&init_with_store(&dir, "third", Some(StoreChange::Move)).unwrap()));
}

#[test]
fn a_store_without_an_id_gets_one_unless_it_bears_the_mark_of_an_earlier_move() {
    let dir = TempDir::new().unwrap();
    let older = Plan { store_id: None, ..try_init(&dir, MACHINES, &[]).unwrap() };
    for mark in fs::read_dir(dir.path().join("store/owner")).unwrap().map(|it| it.unwrap().path()) {
        mark.to_string_lossy().contains(".place.").then(|| fs::remove_file(mark).unwrap());
    }
    older.write().unwrap();
    copy_store(&dir, "store", "left");
    fs::write(dir.path().join(format!("left/owner/{}.left.{}", older.venue, "5a".repeat(32))), "").unwrap();
    assert!(backs_up(&older));

    swap_stores(&dir, "left", "store");
    assert!(!backs_up(&older));
    assert!(init_with_store(&dir, "store", None).is_err_and(|it| it.contains("moved to another store")));
    swap_stores(&dir, "left", "store");
    let plan = init_with_store(&dir, "store", None).unwrap();
    assert!(plan.store_id.is_some() && backs_up(&plan));

    swap_stores(&dir, "left", "store");
    assert!(!backs_up(&plan));
    assert!(
        backs_up(&init_with_store(&dir, "store", Some(StoreChange::Move)).unwrap()),
        "on the operator's word"
    );
}

fn with_sequencers(count: usize, others: &str) -> String {
    format!("127.0.9.1 gateway resolver executor archive poster ledger sequencer*{count} {others}")
}

#[test]
fn a_newcomer_does_not_get_the_port_of_a_replica_that_is_leaving() {
    let dir = TempDir::new().unwrap();
    try_init(&dir, &with_sequencers(5, ""), &[]).unwrap().mark_begun().unwrap();
    try_init(&dir, &with_sequencers(3, ""), &[]).unwrap();
    let plan = try_init(&dir, &with_sequencers(3, "executor"), &[]).unwrap();
    let ports = std::collections::BTreeSet::from_iter(plan.endpoints().values().map(|it| it.port));
    assert_eq!((plan.leaving().len(), ports.len()), (2, plan.endpoints().len()));
}

#[test]
fn a_store_that_is_not_mounted_does_not_show_that_the_venue_never_began() {
    let dir = TempDir::new().unwrap();
    try_init(&dir, &with_sequencers(3, ""), &[]).unwrap();
    fs::remove_dir_all(dir.path().join("store")).unwrap();
    fs::create_dir(dir.path().join("store")).unwrap();
    let refusal = try_init(&dir, &with_sequencers(5, ""), &[]).map(drop).unwrap_err();
    assert!(refusal.contains("whether the venue has begun"), "{refusal}");
}

const AUTO_SITES: &str = "127.0.9.1 site=east auto\n127.0.9.2 site=west auto\n127.0.9.[3-4] site=far auto\n";

#[test]
fn a_plan_whose_certificates_or_clerks_would_end_with_one_site_is_refused() {
    for (mirrors, clerks, explanation) in [(4, 2, "2 of the 4 mirrors"), (3, 1, "every clerk"), (3, 2, "")] {
        let dir = TempDir::new().unwrap();
        let list = dir.path().join("machines.txt");
        fs::write(&list, AUTO_SITES).unwrap();
        let options = Options {
            store: Some(keelhaul_store::Location::Folder(dir.path().join("store"))),
            publish: Some(Publish::Never),
            mirrors: Some(mirrors),
            clerks: Some(clerks),
            ..Options::default()
        };
        let error = init(&list, dir.path(), &options).err().map(|it| format!("{it:#}")).unwrap_or_default();
        assert!(error.contains(explanation) && error.is_empty() == explanation.is_empty(), "{error}");
    }
}

#[test]
fn a_plan_that_does_not_name_its_auto_machines_keeps_the_replicas_of_one_that_goes() {
    for far_hosts in ["4", "[7-8]"] {
        let (dir, five) =
            (TempDir::new().unwrap(), format!("{AUTO_SITES}127.0.9.[5-6] site=north sequencer"));
        try_init(&dir, AUTO_SITES, &[]).unwrap();
        Plan { auto_hosts: Default::default(), ..try_init(&dir, &five, &[]).unwrap() }.save().unwrap();
        let plan = try_init(&dir, &five.replace("[3-4]", far_hosts), &[]).unwrap();
        assert_eq!(plan.nodes(Role::Sequencer).count(), 5);
    }
}

#[test]
fn a_lists_first_auto_machine_does_not_inherit_a_replica_that_was_named() {
    let dir = TempDir::new().unwrap();
    try_init(&dir, &format!("127.0.9.2 sequencer*2\n{}", with_sequencers(3, "")), &[]).unwrap();
    let plan = try_init(&dir, &format!("127.0.9.3 auto\n{}", with_sequencers(3, "")), &[]).unwrap();
    assert_eq!(plan.nodes(Role::Sequencer).count(), 3);
}

#[test]
fn clerks_that_are_not_listed_are_spread_over_the_sites() {
    let list = format!("127.0.9.[5-6] site=east poster\n{AUTO_SITES}");
    assert_eq!(try_init(&TempDir::new().unwrap(), &list, &[]).unwrap().nodes(Role::Clerk).count(), 2);
}

#[test]
fn a_mirror_leaves_a_listed_machine_for_a_new_site_only_once_it_is_named_there() {
    let dir = TempDir::new().unwrap();
    let near = "127.0.9.1 site=east\n127.0.9.2 site=west
        127.0.9.[1-2] sequencer ledger archive gateway resolver executor poster referee";
    let mirrors_with = |third: &str| {
        let plan = try_init(&dir, &format!("{near}\n{third} sequencer ledger archive"), &[]).unwrap();
        let mirrors = plan.endpoints().into_iter().filter(|(id, _)| id.role == Role::Mirror);
        Plan { mirrors: Some(3), ..plan }.save().unwrap();
        Vec::from_iter(mirrors.map(|(_, at)| at.host))
    };
    _ = ["127.0.9.3 site=far", "127.0.9.3 site=far", "127.0.9.1"].map(mirrors_with);
    assert_eq!(mirrors_with("127.0.9.4 site=north"), ["127.0.9.1", "127.0.9.2", "127.0.9.1"]);
    assert_eq!(mirrors_with("127.0.9.4 site=north mirror"), ["127.0.9.1", "127.0.9.2", "127.0.9.4"]);
}

#[test]
fn a_store_that_refuses_its_mark_is_owed_it_until_a_later_init() {
    let dir = TempDir::new().unwrap();
    let old = read(&try_init(&dir, MACHINES, &[]).unwrap(), "archive-0");
    let drafts = dir.path().join("store/drafts");
    _ = fs::remove_dir_all(&drafts);
    fs::write(&drafts, "no folder").unwrap();
    let plan = init_with_store(&dir, "second", Some(StoreChange::Move)).unwrap();
    assert_eq!(plan.stores_to_leave, [old.store.as_str()]);
    fs::remove_file(drafts).unwrap();
    assert!(init_with_store(&dir, "second", None).unwrap().stores_to_leave.is_empty());
    assert_eq!(old.open_store().unwrap().standing().unwrap(), keelhaul_store::Standing::Left);
}

#[test]
fn a_plan_from_0_4_keeps_only_the_signing_seeds_that_its_archives_were_given() {
    let dir = TempDir::new().unwrap();
    try_init(&dir, MACHINES, &[]).unwrap();
    (0..2).for_each(|_| _ = rotate(dir.path(), false, None, |_| {}).unwrap());
    let path = dir.path().join("plan.json");
    let mut json: serde_json::Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    json.as_object_mut().unwrap().remove("formats");
    json["settings"]["gateway"] = serde_json::json!({"vetted_rules": [1]});
    json["rotation"]["previous"]["signing_seed"] = json["secrets"]["signing_seed"].clone();
    for (format, follows_activation, has_seeds) in
        [(4, false, [false, false]), (6, true, [true, false]), (5, false, [true, true])]
    {
        let mut json = json.clone();
        json["format"] = format.into();
        if follows_activation {
            json["secrets"]["follow_activation"] = true.into();
        }
        fs::write(&path, json.to_string()).unwrap();
        let plan = Plan::open(dir.path()).unwrap();
        assert_eq!(Vec::from_iter(plan.accepted_secrets().map(|it| it.signing_seed.is_some())), has_seeds);
        plan.write().unwrap();
        assert_eq!(Plan::open(dir.path()).unwrap().formats.is_old(), format != 5);
    }
}

#[test]
fn a_recovered_venue_moves_its_store_and_moves_back() {
    let dir = TempDir::new().unwrap();
    let generation_name = Some(keelhaul_protocol::settlement::GenerationName([7; 16]));
    let plan = Plan { generation: 1, generation_name, ..try_init(&dir, MACHINES, &[]).unwrap() };
    plan.write().unwrap();
    read(&plan, "archive-0").open_store().unwrap().take_over().unwrap();
    for name in ["second", "store"] {
        let config = read(&init_with_store(&dir, name, Some(StoreChange::Move)).unwrap(), "archive-0");
        config.open_store().unwrap().backup().put("piece", "".into()).unwrap();
    }
}

#[test]
fn a_plan_from_before_a_recovery_follows_the_store_to_where_it_has_moved_since() {
    for change in [StoreChange::Move, StoreChange::Copy] {
        let dir = TempDir::new().unwrap();
        let old = try_init(&dir, MACHINES, &[]).unwrap();
        let generation_name = Some(keelhaul_protocol::settlement::GenerationName([7; 16]));
        let new = Plan { generation: 1, generation_name, ..old.clone() };
        new.write().unwrap();
        read(&new, "archive-0").open_store().unwrap().take_over().unwrap();
        copy_store(&dir, "store", "second");
        let running = read(&init_with_store(&dir, "second", Some(StoreChange::Move)).unwrap(), "archive-0");

        old.write().unwrap();
        let followed = read(&init_with_store(&dir, "second", Some(change)).unwrap(), "archive-0");
        let standing = |store: keelhaul_store::VenueStore| store.standing().unwrap();
        assert_eq!(standing(followed.open_store().unwrap()), keelhaul_store::Standing::Superseded(1));
        for store in [followed.open_store().unwrap().as_newest().unwrap(), running.open_store().unwrap()] {
            assert_eq!(standing(store), keelhaul_store::Standing::Ours);
        }
    }
}

#[test]
fn a_plan_from_before_a_recovery_does_not_mark_the_current_store_as_left() {
    let dir = TempDir::new().unwrap();
    let old = try_init(&dir, MACHINES, &[]).unwrap();
    let generation_name = Some(keelhaul_protocol::settlement::GenerationName([7; 16]));
    let new = Plan { generation: 1, generation_name, ..old.clone() };
    new.write().unwrap();
    let current = read(&new, "archive-0").open_store().unwrap();
    current.take_over().unwrap();

    old.write().unwrap();
    init_with_store(&dir, "empty", Some(StoreChange::Move)).unwrap();
    assert_eq!(current.standing().unwrap(), keelhaul_store::Standing::Ours);
}

#[test]
fn neither_init_nor_rotate_nor_recover_changes_a_plan_that_another_command_has_read() {
    let dir = TempDir::new().unwrap();
    let list = format!("127.0.0.1 {ONE_OF_EACH}");
    try_init(&dir, &list, &[]).unwrap();
    let recover = || crate::recovery::recover(dir.path(), true, Default::default(), |_| {});
    rotate(dir.path(), false, None, |_| {
        std::thread::scope(|scope| {
            let others = [
                scope.spawn(|| try_init(&dir, &list, &[]).err()),
                scope.spawn(|| try_rotate(&dir, false).err().map(|it| it.to_string())),
                scope.spawn(|| recover().err().map(|it| it.to_string())),
            ];
            for refusal in others.map(|other| other.join().unwrap()) {
                assert!(
                    refusal.as_ref().is_some_and(|it| it.contains("cannot lock the plan")),
                    "{refusal:?}"
                );
            }
        });
    })
    .unwrap();
    assert!(try_rotate(&dir, false).unwrap() == RotationStep::UseNew);
}

#[test]
fn a_plan_without_a_config_folder_is_locked_before_and_after_that_is_made() {
    let dir = TempDir::new().unwrap();
    let (plan, config) = (try_init(&dir, MACHINES, &[]).unwrap(), dir.path().join("config"));
    fs::remove_dir_all(&config).unwrap();
    let is_locked =
        || try_rotate(&dir, false).is_err_and(|it| it.to_string().contains("cannot lock the plan"));

    // These are the locks of `recover` and `up`.
    let _folder_lock = crate::files::lock_folder(dir.path()).unwrap();
    let mut lock = PlanLock::in_locked_folder(dir.path()).unwrap();
    assert!(is_locked() && !config.exists());
    lock.write(&plan).unwrap();
    assert!(is_locked());
    drop(lock);
    assert!(try_rotate(&dir, false).unwrap() == RotationStep::AcceptNew);
}

#[test]
fn on_a_loopback_address_with_one_name_ca_takes_only_a_gateway_for_a_gateway() {
    let (dir, list) = (TempDir::new().unwrap(), format!("127.0.0.2 {ONE_OF_EACH}\n127.0.0.3 executor"));
    let plan = init_with(&dir, &list, Options { tls: true, ..Options::default() });
    let Manifest { ca, monitoring_ca, nodes, .. } = plan.manifest();
    for (node, member) in nodes.iter().zip(plan.members.values()) {
        let (certificate, host) = (&member.credential.certificate, host_of(&node.url));
        let passes_at = |host| is_trusted(ca.as_ref().unwrap(), certificate, host);
        assert_eq!(passes_at("127.0.0.2"), node.role == Role::Gateway, "{}", node.name);
        assert_eq!(passes_at("127.0.0.3"), host == "127.0.0.3");
        assert!(is_trusted(monitoring_ca.as_ref().unwrap(), certificate, host));
    }
}

#[test]
fn after_a_rotation_a_stolen_store_key_proves_only_what_it_had_proven() {
    let dir = TempDir::new().unwrap();
    let open = || read(&Plan::open(dir.path()).unwrap(), "archive-0").open_store().unwrap();
    try_init(&dir, MACHINES, &[]).unwrap();
    let mut thieves = Vec::new();
    for round in 0..2 {
        thieves.push(open());
        open().private().put(&format!("index/{round}"), "true".into()).unwrap();
        let mut steps = Vec::new();
        for _ in 0..3 {
            try_rotate(&dir, false).unwrap();
            steps.push(open());
            // Nodes take their files one by one.
            for (writer, reader) in steps.iter().rev().take(2).zip(steps.iter().rev().take(2).rev()) {
                writer.private().put("leases/any", "true".into()).unwrap();
                assert_eq!(reader.private().get("leases/any").unwrap(), "true");
            }
        }
        assert!(steps[0].private().put("leases/late", "".into()).is_err(), "it would not be listed");

        let (venue, raw) =
            (open(), read(&Plan::open(dir.path()).unwrap(), "archive-0").open_public_store().unwrap());
        for thief in &thieves {
            assert_eq!(thief.standing().unwrap(), keelhaul_store::Standing::OtherKey);
            for name in ["index/new", "leases/any"] {
                raw.put(name, thief.with_proof(name, b"false")).unwrap();
                assert!(keelhaul_store::is_spoilt(&venue.private().get(name).unwrap_err()), "{name}");
            }
        }
        (0..=round).for_each(|it| assert_eq!(venue.private().get(&format!("index/{it}")).unwrap(), "true"));
    }
    fs::remove_dir_all(dir.path().join("store/keys")).unwrap();
    assert!(
        !keelhaul_store::is_damage(&open().private().get("index/0").unwrap_err()),
        "it must not be replaced"
    );
}

#[test]
fn a_thiefs_mark_of_a_later_generation_does_not_count_after_a_rotation() {
    let dir = TempDir::new().unwrap();
    let stolen = read(&try_init(&dir, MACHINES, &[]).unwrap(), "archive-0");
    copy_store(&dir, "store", "forged");
    (0..3).for_each(|_| _ = try_rotate(&dir, false).unwrap());
    let store = format!("file://{}/forged", dir.path().display());
    Config { store, ..stolen }.open_store().unwrap().of_generation(1).take_over().unwrap();
    copy_store(&dir, "forged/owner", "store");
    assert!(backs_up(&init_with_store(&dir, "store", None).unwrap()));
}

#[test]
fn a_rotation_goes_on_without_the_store_and_leaves_its_objects_readable() {
    for away_in in 0..3 {
        let dir = TempDir::new().unwrap();
        let open = || read(&Plan::open(dir.path()).unwrap(), "archive-0").open_store().unwrap().private();
        try_init(&dir, MACHINES, &[]).unwrap();
        open().put("index/0", "true".into()).unwrap();
        fs::create_dir(dir.path().join("unmounted")).unwrap();
        for step in 0..6 {
            let swap = || (step == away_in).then(|| swap_stores(&dir, "store", "unmounted"));
            swap();
            let failure = rotate(dir.path(), false, None, |_| {}).unwrap();
            swap();
            // Without the first step, no later one of that rotation can replace the key.
            assert_eq!(failure.is_some(), step == away_in || away_in == 0 && step < 3);
            assert_eq!(open().get("index/0").unwrap(), "true");
            open().put("leases/any", "".into()).unwrap();
        }
        let config = read(&Plan::open(dir.path()).unwrap(), "archive-0");
        assert!(
            config.oldest_valid_store_key.is_some()
                && config.oldest_valid_store_key == config.store_key_in_use
        );
    }
}

#[test]
fn a_plan_that_has_missed_a_rotation_says_so_until_it_has_had_its_own() {
    let dir = TempDir::new().unwrap();
    let (path, has_missed) =
        (dir.path().join("plan.json"), || Plan::open(dir.path()).unwrap().has_missed_rotation());
    try_init(&dir, MACHINES, &[]).unwrap();
    let old_plan = fs::read(&path).unwrap();
    for _ in 0..3 {
        try_rotate(&dir, false).unwrap();
        assert!(!has_missed());
    }
    fs::write(&path, old_plan).unwrap();
    try_init(&dir, MACHINES, &[]).unwrap();
    for _ in 0..3 {
        assert!(has_missed());
        try_rotate(&dir, false).unwrap();
    }
    assert!(!has_missed());
}

#[test]
fn a_rotation_goes_on_from_any_step_of_a_plan_in_format_7() {
    for steps in 0..=3 {
        let dir = TempDir::new().unwrap();
        try_init(&dir, MACHINES, &[]).unwrap();
        (0..steps).for_each(|_| _ = try_rotate(&dir, false).unwrap());
        let path = dir.path().join("plan.json");
        let mut json: serde_json::Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
        json["format"] = 7.into();
        json["store_key_versions"]["next"] = (steps == 1).then_some(1).into();
        for path in ["/secrets", "/rotation/next", "/rotation/previous"] {
            json.pointer_mut(path)
                .map(|secrets| secrets.as_object_mut().unwrap().remove("store_key_version"));
        }
        fs::write(&path, json.to_string()).unwrap();
        for _ in steps..3 {
            assert!(!Plan::open(dir.path()).unwrap().has_missed_rotation());
            assert!(rotate(dir.path(), false, None, drop).unwrap().is_none());
        }
        let plan = Plan::open(dir.path()).unwrap();
        assert!(!plan.has_missed_rotation() && plan.store_key_versions.oldest_valid == 1);
    }
}
