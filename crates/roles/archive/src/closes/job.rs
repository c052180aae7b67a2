//! A job on closes, and all that passes between whoever does it and the archive.
//!
//! The job reads no file and holds no secret. It calls for its input piece by piece, so the archive holds one at a time.

use std::io;

use keelhaul_clearing::{Packed, Seq, Write, WriteRun};
use keelhaul_history::CloseRecord;
use keelhaul_image::{Piece, Section};
use keelhaul_protocol::{Hash, history::ExecutedBundle};
use serde::{Deserialize, Serialize};

use super::{recording, replaying, sparse::SparseState};

#[derive(Serialize, Deserialize)]
pub(super) enum Job {
    /// Records the close in a block, from a checkpoint and the changes since.
    Record { block: ExecutedBundle, at: Seq, generation: u32 },
    /// Records some closes by executing all that follows a snapshot, of this transaction and root, or else the start.
    Replay { snapshot: Option<(Seq, Hash)>, closes: Vec<Seq>, generation: u32 },
}

#[derive(Serialize, Deserialize)]
pub(super) enum Call {
    /// The next changes since the checkpoint. After the last there are none.
    Changes,
    /// A section of the checkpoint.
    Section { section: Section, with_accounts: bool },
    /// The snapshot's next part. After the last there is an empty one.
    Part,
    /// Some transactions from this one on.
    Transactions(Seq),
    /// Takes a finished record.
    Keep(CloseRecord),
    /// Ends the job. Only a process makes this call.
    End(Result<(), Failure>),
}

#[derive(Serialize, Deserialize, derive_more::Unwrap)]
pub(super) enum Reply {
    Changes(Vec<(Packed<Write>, Packed<WriteRun>)>),
    Pieces(Vec<(Section, Piece)>),
    Bundles(Vec<ExecutedBundle>),
    Kept,
}

pub(super) type Host<'a> = &'a mut dyn FnMut(Call) -> io::Result<Reply>;

/// Why a job ended early, though it got all that it called for.
#[derive(Debug, Serialize, Deserialize, derive_more::Display)]
pub(super) enum Failure {
    #[display("the snapshot is not the state that its header has the root of")]
    WrongSnapshot,
    #[display("transaction {_0} has another result when it is executed again")]
    Mismatch(Seq),
    #[display("{_0}")]
    Other(String),
}

impl From<io::Error> for Failure {
    fn from(error: io::Error) -> Self {
        Self::Other(error.to_string())
    }
}

impl Job {
    pub fn run(self, host: Host) -> Result<(), Failure> {
        match self {
            Self::Record { block, at, generation } => {
                let record = recording::record(SparseState::read(host)?, &block, at, generation)?;
                Ok(host(Call::Keep(record)).map(drop)?)
            }
            Self::Replay { snapshot, closes, generation } => {
                replaying::replay(snapshot, &closes, generation, host)
            }
        }
    }
}
