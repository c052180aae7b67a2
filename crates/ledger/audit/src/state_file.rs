//! The file that an audit resumes from: the state after a batch, and a bookmark in the ledger.
//!
//! The codec's model is not saved. It is rebuilt by decoding from the start of the segment, which is much
//! quicker than executing.

use std::{fs, io, io::Write as _, path::Path};

use keelhaul_clearing::{Packed, Shard, Write};
use keelhaul_ledger_format::BatchEnd;
use keelhaul_state::{Serial, State};

use crate::{
    Error,
    auditor::Auditor,
    reader::{Reader, ReaderState, WarmUp},
};

/// What follows the file's checksum.
type Contents = (ReaderState, BatchEnd, Packed<Write>);

/// The checksum is keyed by this, so a file of another version reads as damaged.
const FORMAT: &str = "keelhaul audit state 1";

pub(crate) fn store(auditor: &Auditor, path: &Path) -> Result<(), Error> {
    let writes = auditor.serial.state().writes().collect();
    let contents: Contents = (auditor.reader.segment_start.clone(), auditor.verified, writes);
    let bytes = postcard::to_stdvec(&contents).expect("encoding into memory cannot fail");
    replace(path, &bytes)
        .map_err(|error| Error::Unchecked(format!("cannot write {}: {error}", path.display())))
}

fn replace(path: &Path, contents: &[u8]) -> io::Result<()> {
    let draft = path.with_added_extension("new");
    let mut file = fs::File::create(&draft)?;
    file.write_all(&blake3::derive_key(FORMAT, contents))?;
    file.write_all(contents)?;
    file.sync_all()?;
    fs::rename(draft, path)
}

pub(crate) fn load(path: &Path) -> Result<Auditor, Error> {
    let name = path.display();
    let bytes = fs::read(path).map_err(|error| Error::Unchecked(format!("cannot read {name}: {error}")))?;
    let (segment_start, verified, writes) = bytes
        .split_first_chunk()
        .filter(|(checksum, contents)| **checksum == blake3::derive_key(FORMAT, contents))
        .and_then(|(_, contents)| postcard::from_bytes::<Contents>(contents).ok())
        .ok_or_else(|| Error::Unchecked(format!("{name} is damaged: remove it to audit from the start")))?;
    let mut state = State::genesis(Shard::WHOLE);
    state.apply_all(writes.iter());
    Ok(Auditor::resume(Reader::new(segment_start, WarmUp::default()), Serial::resume(state), verified))
}
