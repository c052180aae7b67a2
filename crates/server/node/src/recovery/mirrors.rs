//! The way to the mirrors whose folders are not here, as when other firms run them.

use std::time::Duration;

use keelhaul_mirror::http::{FILES_PATH, HOLDING_PATH, Holding};
use keelhaul_protocol::{NodeId, settlement::Header};
use keelhaul_recovery::MirrorSource;

use crate::{Plan, probe};

/// Enough for the largest body on a slow line.
const BODY_TIMEOUT: Duration = Duration::from_secs(60);

/// There is none if nothing listens at the mirror's port. One that listens and fails may yet have what is needed.
pub fn connect(plan: &Plan, id: NodeId) -> Option<MirrorSource> {
    let (config, token) = (plan.config(id), plan.operator_token(id));
    let holding = probe::get(&config, HOLDING_PATH).and_then(|text| Ok(serde_json::from_str(&text)?));
    let held = match holding {
        Ok(Holding { held, .. }) => Ok(held),
        Err(error) => return probe::is_in_reach(&config).then(|| MirrorSource::unreadable(id, error)),
    };
    let read = move |header: &Header| {
        let path = format!("{FILES_PATH}/{}?hash={}", header.number.0, hex::encode(header.transactions_hash));
        let answer = probe::ask_for_bytes(&config, |client, url| {
            client.get(url + &path).bearer_auth(&token).timeout(BODY_TIMEOUT)
        });
        answer.or_else(|error| match error.downcast_ref().and_then(reqwest::Error::status) {
            Some(reqwest::StatusCode::NOT_FOUND) => Ok(Vec::new()),
            _ => Err(error),
        })
    };
    Some(MirrorSource { name: id.to_string(), held, read: Box::new(read) })
}
