//! Making, renewing, revoking and listing API keys. Only a new key's id ever leaves this module for the cluster.

use std::{sync::Arc, time::Duration};

use axum::http::HeaderMap;
use hex::FromHex;
use keelhaul_api_types as rpc;
use keelhaul_clearing::BrokerId;
use keelhaul_gateway::Call;
use keelhaul_protocol::{
    Hash, Timestamp,
    api::{Code, Failure},
    keys::{Access, Epoch, KeyGrant, KeyProof, Keyring},
    log::LogIndex,
    results::{Read, ReadResult},
};
use tokio::time::timeout;

use crate::{api::bearer, broker_quota::Work, caller::Caller, service::Service};

const KEY_BYTES: usize = 24;
/// Gateways tell each other at once which changes they know, unless they are cut off.
const SPREAD_WAIT_MAX: Duration = Duration::from_millis(1_200);
/// An archive uploads a change of keys at once, so only a store in trouble takes this long.
const BACKUP_WAIT_MAX: Duration = Duration::from_secs(3);
/// A new key is of use without a store, so it waits only as long as a sound one takes.
const NEW_KEY_BACKUP_WAIT_MAX: Duration = Duration::from_secs(1);

pub async fn add_key(
    caller: &Caller,
    headers: &HeaderMap,
    request: rpc::AddKeyRequest,
) -> Result<rpc::Key, Failure> {
    caller.require_venue()?;
    let broker = u16::try_from(request.broker)
        .map_err(|_| Code::Malformed.because("field `broker` is over 65,535"))?;
    let access = match (request.auditor(), request.read_only()) {
        (true, _) => Access::Auditor,
        (false, true) => Access::ReadOnly,
        (false, false) => Access::Full,
    };
    let seed = match headers.get("idempotency-key").filter(|_| request.seed.is_empty()) {
        Some(id) if id.is_empty() => {
            return Err(Code::Malformed.because("the header `Idempotency-Key` is empty"));
        }
        // That header is no secret, so the caller's own key goes into the seed too.
        Some(id) => {
            let secret =
                blake3::derive_key("keelhaul key seed", bearer(headers).unwrap_or_default().as_bytes());
            blake3::keyed_hash(&secret, id.as_bytes()).as_bytes().to_vec()
        }
        None => request.seed.to_vec(),
    };
    let key = caller.service.generation().key_epoch.key(match seed.len() {
        0 => rand::random(),
        1..KEY_BYTES => return Err(Code::Malformed.because("field `seed` needs at least 24 random bytes")),
        _ => {
            // A key keeps the terms that it was added with, so other terms make another key.
            let seconds = request.valid_for_seconds.map_or(u64::MAX, u64::from).to_le_bytes();
            let parts: [&[u8]; _] = [&broker.to_le_bytes(), &[access as u8], &seconds, &seed];
            blake3::derive_key("keelhaul API key", &parts.concat())
        }
    });
    let id = KeyProof::of(&key).key_id();
    let expires = match request.valid_for_seconds {
        Some(seconds) => {
            // A gateway that has just reached a majority knows the time.
            caller.service.call(Call::Barrier).await?;
            Some(Timestamp(caller.service.time()?.0 + 1000 * u64::from(seconds)))
        }
        None => None,
    };
    let grant = KeyGrant { broker: BrokerId(broker), access, expires };
    grant_key(&caller.service, id, grant, caller.write_access()?.key).await?;
    // An earlier copy of the request may have set its expiry, and that key may have been revoked since.
    let grant = match caller.service.keyring().get(&id) {
        Some(&known) => known,
        None if seed.is_empty() => grant,
        None => standing_grant(&caller.service, &id).await?,
    };
    Ok(rpc::Key { key: Some(key), ..describe(&id, grant) })
}

/// The grant of a key that was added, and that this gateway does not know. It may only have yet to hear of it.
async fn standing_grant(service: &Service, id: &Hash) -> Result<KeyGrant, Failure> {
    let keyring = keyring(service).await.map_err(|_| {
        Code::OutcomeUnknown
            .because("the key was added, but this gateway cannot tell whether it is in force: ask again")
    })?;
    keyring.get(id).copied().ok_or_else(|| {
        Code::IdConflict.because("the key that this id made has been revoked or has expired: use a new id")
    })
}

/// `old_key` is the caller's.
pub async fn renew_key(
    caller: &Caller,
    old_key: &str,
    request: rpc::RenewKeyRequest,
) -> Result<rpc::Key, Failure> {
    let (generation, epoch) = (caller.service.generation(), caller.key.epoch());
    let recoveries = &generation.recoveries;
    if epoch == generation.key_epoch {
        return Err(Code::Forbidden.because("this key is in force, and needs no renewal"));
    }
    if !caller.grant.is_renewable() {
        return Err(
            Code::Forbidden.because("the venue's keys are never renewed: its new one is in cluster.json")
        );
    }
    if request.generation.parse() != Ok(recoveries.generation()) {
        return Err(generation.void_key(epoch));
    }
    // This gateway may have yet to hear of the approval, or of a revocation.
    let service = caller.service.holding(caller.quota.permit(Work::Computing).await?);
    let keyring = keyring(&service).await?;
    drop(service);
    let grant = caller.service.authenticate(&caller.key)?;
    if epoch < recoveries.approval_epoch() && keyring.contains_key(&recoveries.approval_epoch().hold()) {
        return Err(Code::Forbidden.because(
            "the venue has yet to approve the list of keys, as the recovery may have lost a revocation: ask its operator",
        ));
    }
    let key = recoveries.renewed(old_key);
    let id = KeyProof::of(&key).key_id();
    if !keyring.contains_key(&id) {
        grant_key(&caller.service, id, grant, caller.key).await?;
    }
    Ok(rpc::Key { key: Some(key), ..describe(&id, grant) })
}

pub async fn approve_keys(
    caller: &Caller,
    request: rpc::ApproveKeysRequest,
) -> Result<rpc::ListKeysReply, Failure> {
    caller.require_venue()?;
    let (author, recoveries) = (caller.write_access()?.key, &caller.service.generation().recoveries);
    if request.generation.parse() != Ok(recoveries.generation()) {
        return Err(Code::Malformed.because("`generation` is not the present one: list the keys again"));
    }
    let hold = recoveries.approval_epoch().hold();
    if caller.service.keyring().contains_key(&hold) {
        set_key(&caller.service, hold, None, author).await?;
    }
    list_keys(caller, rpc::ListKeysRequest {}).await
}

pub async fn revoke_key(caller: &Caller, request: rpc::RevokeKeyRequest) -> Result<rpc::Key, Failure> {
    caller.require_venue()?;
    let find = |keyring: Arc<Keyring>| {
        let id = Hash::from_hex(&request.id).ok()?;
        // A recovery may have lost the renewal that made this id, and the older key could then be renewed again.
        let older = || keyring.family_of(&id).find(|(other, _)| Epoch::of_id(other) < Epoch::of_id(&id));
        keyring.get(&id).map(|&grant| (id, grant)).or_else(|| older().map(|(&id, &grant)| (id, grant)))
    };
    // A read waits for execution, and the key may be the very one that holds that up.
    let found = match find(caller.service.keyring()) {
        None => find(keyring(&caller.service).await?),
        known => known,
    };
    let index = match found {
        Some((hash, _)) => set_key(&caller.service, hash, None, caller.write_access()?.key).await?,
        // This may repeat a revocation that was not confirmed, and `not_found` would confirm it.
        None => caller.service.call(Call::Barrier).await?.unwrap_reached().1,
    };
    if !caller.service.key_check().is_backed_up(index, BACKUP_WAIT_MAX).await {
        return Err(Code::OutcomeUnknown.because(
            "no key with this id works now, but the store has yet to record that, so a disaster could undo it: ask again",
        ));
    }
    let (hash, grant) = found.ok_or_else(|| Code::NotFound.because("no key in force has this id"))?;
    Ok(describe(&hash, grant))
}

pub async fn list_keys(caller: &Caller, _: rpc::ListKeysRequest) -> Result<rpc::ListKeysReply, Failure> {
    caller.require_venue()?;
    // Gateways hear of a revocation by the same read, so few may be ahead of it. The permit is of the key's own quota, or a
    // stolen read-only key could keep the venue from finding its id.
    let service = caller.service.holding(caller.quota.permit(Work::Computing).await?);
    let (keyring, generation) = (keyring(&service).await?, service.generation());
    let awaits_approval = keyring.contains_key(&generation.recoveries.approval_epoch().hold());
    let (mut keys, mut renewable) = (Vec::new(), Vec::new());
    for (id, &grant) in keyring.iter().filter(|(_, grant)| **grant != KeyGrant::HOLD) {
        let is_renewed = || keyring.family_of(id).any(|(other, _)| Epoch::of_id(other) > Epoch::of_id(id));
        if Epoch::of_id(id) == generation.key_epoch {
            keys.push(describe(id, grant));
        } else if grant.is_renewable() && !is_renewed() {
            renewable.push(describe(id, grant));
        }
    }
    keys.sort_by_key(|key| key.broker);
    renewable.sort_by_key(|key| key.broker);
    Ok(rpc::ListKeysReply { keys, renewable, awaits_approval })
}

/// The keys as of now. Reading them brings this gateway's own up to date.
async fn keyring(service: &Service) -> Result<Arc<Keyring>, Failure> {
    service.read(Read::KeyChanges(0), None).await?;
    Ok(service.keyring())
}

async fn grant_key(service: &Service, key: Hash, grant: KeyGrant, author: KeyProof) -> Result<(), Failure> {
    let index = set_key(service, key, Some(grant), author).await?;
    service.key_check().is_backed_up(index, NEW_KEY_BACKUP_WAIT_MAX).await;
    Ok(())
}

/// Changes a key, and waits a little until every gateway that is up says that it knows. Gives the change's entry in the log.
async fn set_key(
    service: &Service,
    key: Hash,
    grant: Option<KeyGrant>,
    author: KeyProof,
) -> Result<LogIndex, Failure> {
    let (_, index) = service.call(Call::SetKey { key, grant, author }).await?.unwrap_reached();
    let spread = async {
        if let ReadResult::Keys(version, _) | ReadResult::KeyChanges(version, _) =
            service.read(Read::KeyChanges(0), None).await?.1
        {
            service.key_check().reaches(SPREAD_WAIT_MAX, |progress| progress.shared_version >= version).await;
        }
        Ok::<_, Failure>(())
    };
    _ = timeout(SPREAD_WAIT_MAX, spread).await;
    Ok(index)
}

fn describe(hash: &Hash, grant: KeyGrant) -> rpc::Key {
    rpc::Key {
        id: hex::encode(hash),
        broker: grant.broker.0.into(),
        key: None,
        read_only: !grant.may_write(),
        auditor: (grant.access == Access::Auditor).then_some(true),
        expires: grant.expires.map(|expires| expires.to_string()),
    }
}
