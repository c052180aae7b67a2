//! Making, revoking and listing API keys. Only a new key's id ever leaves this module for the cluster.

use std::{sync::Arc, time::Duration};

use hex::FromHex;
use keelhaul_api_types as rpc;
use keelhaul_clearing::BrokerId;
use keelhaul_gateway::{Call, NodeView};
use keelhaul_protocol::{
    Hash, Role, Timestamp,
    api::{Code, Failure},
    keys::{KeyGrant, KeyProof, Keyring},
    results::Read,
};
use tokio::time::{sleep, timeout};

use crate::{broker_quota::Work, caller::Caller, service::Service};

const KEY_BYTES: usize = 24;
/// Gateways tell each other ten times a second which changes they know, unless they are cut off.
const SPREAD_WAIT_MAX: Duration = Duration::from_millis(1_200);
const SPREAD_POLL: Duration = Duration::from_millis(20);

pub async fn add_key(caller: &Caller, request: rpc::AddKeyRequest) -> Result<rpc::Key, Failure> {
    caller.require_venue()?;
    let broker = u16::try_from(request.broker)
        .map_err(|_| Code::Malformed.because("field `broker` is over 65,535"))?;
    let key = match request.seed.len() {
        0 => hex::encode(rand::random::<[u8; KEY_BYTES]>()),
        1..KEY_BYTES => return Err(Code::Malformed.because("field `seed` needs at least 24 random bytes")),
        _ => {
            // A key keeps the terms that it was added with, so other terms make another key.
            let seconds = request.valid_for_seconds.map_or(u64::MAX, u64::from).to_le_bytes();
            let parts: [&[u8]; _] =
                [&broker.to_le_bytes(), &[request.read_only().into()], &seconds, &request.seed];
            hex::encode(&blake3::derive_key("keelhaul API key", &parts.concat())[..KEY_BYTES])
        }
    };
    let id = KeyProof::of(&key).key_id();
    let expires = match request.valid_for_seconds {
        Some(seconds) => {
            // A gateway that has just reached a majority knows the time.
            caller.service.call(Call::Barrier).await?;
            Some(Timestamp(caller.service.time()?.0 + 1000 * u64::from(seconds)))
        }
        None => None,
    };
    let grant = KeyGrant { broker: BrokerId(broker), is_read_only: request.read_only(), expires };
    set_key(caller, id, Some(grant)).await?;
    // An earlier copy of the request may have set its expiry.
    let grant = caller.service.keyring().get(&id).copied().unwrap_or(grant);
    Ok(rpc::Key { key: Some(key), ..describe(&id, grant) })
}

pub async fn revoke_key(caller: &Caller, request: rpc::RevokeKeyRequest) -> Result<rpc::Key, Failure> {
    caller.require_venue()?;
    let find = |keyring: Arc<Keyring>| {
        Hash::from_hex(&request.id).ok().and_then(|hash| Some((hash, *keyring.get(&hash)?)))
    };
    // A read waits for execution, and the key may be the very one that holds that up.
    let found = match find(caller.service.keyring()) {
        None => find(keyring(&caller.service).await?),
        known => known,
    };
    let (hash, grant) = found.ok_or_else(|| Code::NotFound.because("no key in force has this id"))?;
    set_key(caller, hash, None).await?;
    Ok(describe(&hash, grant))
}

pub async fn list_keys(caller: &Caller, _: rpc::ListKeysRequest) -> Result<rpc::ListKeysReply, Failure> {
    caller.require_venue()?;
    // Gateways hear of a revocation by the same read, so few may be ahead of it. The permit is of the key's own quota, or a
    // stolen read-only key could keep the venue from finding its id.
    let service = caller.service.holding(caller.quota.permit(Work::Computing).await?);
    let mut keys: Vec<_> =
        keyring(&service).await?.iter().map(|(hash, &grant)| describe(hash, grant)).collect();
    keys.sort_by_key(|key| key.broker);
    Ok(rpc::ListKeysReply { keys })
}

/// The keys as of now. Reading them brings this gateway's own up to date.
async fn keyring(service: &Service) -> Result<Arc<Keyring>, Failure> {
    service.read(Read::Keys, None).await?;
    Ok(service.keyring())
}

/// Changes a key, and waits a little until every gateway that is up says that it knows.
async fn set_key(caller: &Caller, key: Hash, grant: Option<KeyGrant>) -> Result<(), Failure> {
    caller.service.call(Call::SetKey { key, grant, author: caller.write_access()?.key }).await?;
    let spread = async {
        let (version, _) = caller.service.read(Read::Keys, None).await?.1.unwrap_keys();
        let lags = |node: &NodeView| {
            node.id.role == Role::Gateway && node.is_up && node.keys_version < Some(version)
        };
        while caller.service.overview().await?.nodes.iter().any(lags) {
            sleep(SPREAD_POLL).await;
        }
        Ok::<_, Failure>(())
    };
    _ = timeout(SPREAD_WAIT_MAX, spread).await;
    Ok(())
}

fn describe(hash: &Hash, grant: KeyGrant) -> rpc::Key {
    rpc::Key {
        id: hex::encode(hash),
        broker: grant.broker.0.into(),
        key: None,
        read_only: grant.is_read_only,
        expires: grant.expires.map(|expires| expires.to_string()),
    }
}
