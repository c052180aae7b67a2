//! A command as an entry of the replicated log.

use bytes::Bytes;
use keelhaul_protocol::{Fatal, log::Command};

/// A command's bytes in the log.
pub fn encode(command: &Command) -> Bytes {
    postcard::to_stdvec(command).expect("encoding into memory cannot fail").into()
}

/// The command in an entry. The entries that consensus makes for itself are empty.
pub fn decode(payload: &[u8]) -> Result<Command, Fatal> {
    if payload.is_empty() {
        return Ok(Command::Nothing);
    }
    postcard::from_bytes(payload)
        .map_err(|error| Fatal::other(format!("the log was written by another version of Keelhaul: {error}")))
}
