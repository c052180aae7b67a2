//! The way to the mirrors whose folders are not here, as when other firms run them.

use std::time::Duration;

use keelhaul_mirror::http::{FILES_PATH, HOLDING_PATH, Holding};
use keelhaul_protocol::{NodeId, settlement::Header};
use keelhaul_recovery::MirrorSource;

use crate::{Plan, probe};

/// Enough for the largest body on a slow line.
const BODY_TIMEOUT: Duration = Duration::from_secs(60);

/// Fails unless the mirror answers.
pub fn connect(plan: &Plan, id: NodeId) -> anyhow::Result<MirrorSource> {
    let (config, token) = (plan.config(id), plan.operator_token(id));
    let Holding { held, .. } = serde_json::from_str(&probe::get(&config, HOLDING_PATH)?)?;
    let read = move |header: &Header| {
        let path = format!("{FILES_PATH}/{}?hash={}", header.number.0, hex::encode(header.transactions_hash));
        probe::ask_for_bytes(&config, |client, url| {
            client.get(url + &path).bearer_auth(&token).timeout(BODY_TIMEOUT)
        })
    };
    Ok(MirrorSource { name: id.to_string(), held, read: Box::new(read) })
}
