//! Which state machine each role is, and what it is given.

use axum::Router;
use keelhaul_api_server::Api;
use keelhaul_archive::Archive;
use keelhaul_audit::Referee;
use keelhaul_base_ledger::Ledger;
use keelhaul_clerk::Clerk;
use keelhaul_executor::Executor;
use keelhaul_gateway::Gateway;
use keelhaul_mirror::Mirror;
use keelhaul_poster::{Compression, Poster, Recorder, Signer, Signing};
use keelhaul_protocol::Role;
use keelhaul_recovery::Leaseholder;
use keelhaul_resolver::Resolver;
use keelhaul_runtime::Handle;
use keelhaul_sequencer::Sequencer;

use super::{Process, operator_api};

const COMPRESSION: Compression = Compression { has_thread: true, segment_bytes: None };

pub(super) fn start(process: &Process) -> anyhow::Result<()> {
    let Process { config, data, .. } = process;
    let (id, topology) = (config.name, config.topology());
    let open_store = || config.open_store().map(|store| store.with_keys(process.watcher.store_keys.clone()));
    match id.role {
        Role::Gateway => {
            let store = config.open_public_store()?;
            let gateway = Gateway::new(id, &topology, config.settings()?, config.keys()?);
            process.serve(|runtime, stopped, _, routes| {
                Ok(Api::new(
                    gateway,
                    runtime,
                    stopped,
                    store,
                    config.recoveries.clone(),
                    process.stopping.clone(),
                    routes,
                ))
            })
        }
        Role::Sequencer => {
            let (settings, disk) = (config.settings()?, data.patient_disk()?);
            let halt_keys = process.watcher.halt_keys.clone();
            let venue = config.venue.clone();
            let api = |handle: Handle<Leaseholder<Sequencer>>, routes: Router| {
                process.prepare_on_sigterm(handle.clone(), |host, io| host.node().prepare_to_stop(io));
                operator_api::routes(
                    handle,
                    process.watcher.operator_hashes.subscribe(),
                    |host: &mut Leaseholder<Sequencer>, order, io| host.node().answer_operator(order, io),
                )
                .merge(routes)
            };
            let (store, own_disk) = (open_store()?, disk.share());
            let open = move || {
                let keyed = store.clone();
                let sequencer = Sequencer::new(id, &topology, settings, &venue, halt_keys, disk)?
                    .with_key_in_use(move || keyed.key_in_use());
                Ok(Leaseholder::sequencer(sequencer, id, &topology, store, own_disk))
            };
            process.host(open, api)
        }
        Role::Resolver => {
            let settings: keelhaul_resolver::Settings = config.settings()?;
            let keys = config.keys()?;
            process
                .host(move || Ok(Resolver::new(id, &topology, settings, keys, settings.threads()?)), no_api)
        }
        Role::Executor => process
            .host(move || Executor::new(id, &topology).with_hashing_thread().with_rule_threads(), no_api),
        Role::Archive => {
            let (settings, disk) = (config.settings()?, data.patient_disk()?);
            let store = open_store()?;
            let keys = process.watcher.signing_keys.subscribe();
            let signer = Signer {
                key: config.signing_keys()?.0,
                has_unsigned_past: config.formats.is_old() || config.generation > 0,
                compression: COMPRESSION,
            };
            let number = config.publish_number.unwrap_or(0);
            let recorder = Recorder::new(&topology, number, config.ledger_name, &store, &*disk);
            let start = move || {
                let archive = Archive::new(id, &topology, settings, disk, store.clone())?;
                let signing = Signing::new(archive, id, &topology, signer)
                    .with_keys(Box::new(move || keys.borrow().clone()))
                    .with_postscripts(keelhaul_archive::annex_keys(&store), Archive::registry)
                    .with_recorder(recorder)
                    .with_floor(Archive::admits_head)
                    .with_claims(Archive::hear_claims)
                    .with_settlement(Archive::settlement)
                    .with_stored_vouched(Archive::stored_vouched)
                    .with_auditors(Archive::registry);
                Ok(Leaseholder::archive(signing, Signing::is_superseded, id, &topology, store))
            };
            process.host(start, no_api)
        }
        Role::Ledger => {
            let (settings, disk, venue) =
                (config.settings()?, data.patient_disk()?, process.watcher.token_hashes.subscribe());
            let api = |handle: Handle<_>, routes: Router| {
                process.prepare_on_sigterm(handle.clone(), Ledger::prepare_to_stop);
                operator_api::routes(
                    handle.clone(),
                    process.watcher.operator_hashes.subscribe(),
                    Ledger::answer_operator,
                )
                .merge(operator_api::ledger_name_route(
                    process.watcher.operator_hashes.subscribe(),
                    data.ledger_stamper(),
                ))
                .merge(routes)
                .fallback_service(keelhaul_base_ledger::http::router(
                    handle,
                    venue,
                    process.watcher.operator_hashes.subscribe(),
                ))
            };
            process.host(move || Ledger::new(id, &topology, settings, disk), api)
        }
        Role::Poster => process.host(move || Ok(Poster::new(id, &topology)), no_api),
        Role::Mirror => {
            let (epoch, disk) = (config.recoveries.key_epoch(), data.patient_disk()?);
            let operator_hashes = process.watcher.operator_hashes.subscribe();
            process.host(
                move || Mirror::new(id, &topology, epoch, rand::random(), disk),
                |handle, routes| {
                    routes.merge(keelhaul_mirror::http::router(handle, config.publish, operator_hashes))
                },
            )
        }
        Role::Clerk => {
            let key = process.watcher.clerk_key.subscribe();
            process.host(move || Ok(Clerk::new(id, &topology, move || (*key.borrow()).into())), no_api)
        }
        Role::Referee => {
            let (halt_keys, disk) = (process.watcher.halt_keys.clone(), data.disk()?);
            let speculator = keelhaul_audit::speculator(None)?;
            process.host(
                move || Ok(Referee::new(id, &topology, halt_keys, disk).with_speculator(speculator)),
                no_api,
            )
        }
    }
}

fn no_api<N>(_: Handle<N>, routes: Router) -> Router {
    routes
}
