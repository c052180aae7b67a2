//! Working out old closes' records on the whole state, by executing the transactions that led to them.

use keelhaul_clearing::Seq;
use keelhaul_image::{Builder, Piece};
use keelhaul_protocol::{Hash, history::ExecutedBundle};
use keelhaul_state::Serial;

use super::{
    job::{Call, Failure, Host},
    record_of_close,
};

/// The `closes` are in order, and none is before the snapshot.
pub(super) fn replay(
    snapshot: Option<(Seq, Hash)>,
    mut closes: &[Seq],
    generation: u32,
    host: Host,
) -> Result<(), Failure> {
    let (mut last, mut serial) = match snapshot {
        Some((last, root)) => (last, load(root, host)?),
        None => (Seq(0), Serial::new()),
    };
    while let Some(&at) = closes.split_off_first() {
        while last < at {
            let bundles = host(Call::Transactions(Seq(last.0 + 1)))?.unwrap_bundles();
            for entry in bundles.iter().flat_map(ExecutedBundle::entries).take_while(|it| it.seq <= at) {
                if serial.execute(&entry.transaction) != entry.outcome {
                    return Err(Failure::Mismatch(entry.seq));
                }
                last = entry.seq;
            }
        }
        host(Call::Keep(record_of_close(serial.state(), at, generation)))?;
    }
    Ok(())
}

/// Anyone who can write to the store can put a snapshot there, so only its root vouches for it.
fn load(root: Hash, host: Host) -> Result<Serial, Failure> {
    let mut builder = Builder::distrustful(1);
    while let part = host(Call::Part)?.unwrap_pieces()
        && !part.is_empty()
    {
        for (section, piece) in part {
            match piece {
                Piece::Writes(writes) => builder.push_writes(&writes),
                Piece::Accounts(..) => builder.push(section, piece),
            }
            .map_err(|_| Failure::WrongSnapshot)?;
        }
    }
    let mut serial = Serial::resume(builder.finish().map_err(|_| Failure::WrongSnapshot)?);
    if serial.root() == root { Ok(serial) } else { Err(Failure::WrongSnapshot) }
}
