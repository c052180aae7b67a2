//! Every move of an account to another broker. A gateway shows no entry without them, so they must not depend on the store.
//!
//! They are saved with each checkpoint, and a restart finds the later ones in its blocks. An archive whose file does not
//! reach its checkpoint, as after a refill, takes the earlier ones from the store's index, once.

use std::{io, sync::Arc};

use keelhaul_clearing::{Detail, Seq};
use keelhaul_protocol::history::{ExecutedBundle, Move};
use serde::{Deserialize, Serialize};

use crate::files::Files;

const FILE: &str = "moves";

/// All the moves `after` one transaction and `through` another.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Moves {
    pub after: Seq,
    through: Seq,
    in_order: Arc<Vec<Move>>,
}

impl Moves {
    /// What the disk has of those up to a checkpoint.
    pub fn load(files: &mut Files, through: Seq) -> io::Result<Self> {
        let saved = files.load::<Self>(FILE)?.filter(|it| (it.after..=it.through).contains(&through));
        let (after, moves) =
            saved.map_or((through, Vec::new()), |it| (it.after, it.between(it.after, through).to_vec()));
        Ok(Self { after, through, in_order: moves.into() })
    }

    pub fn save(&self, files: &mut Files) -> io::Result<()> {
        files.save(FILE, self)
    }

    /// Takes in the next transactions.
    pub fn take(&mut self, bundle: &ExecutedBundle) {
        self.through = bundle.last();
        if bundle.particulars.details.iter().any(|(_, detail)| matches!(detail, Detail::FormerBroker(_))) {
            Arc::make_mut(&mut self.in_order).extend(bundle.entries().filter_map(|entry| entry.moved()));
        }
    }

    /// Takes in all that it lacks.
    pub fn complete(&mut self, mut earlier: Vec<Move>) {
        earlier.sort_unstable_by_key(|moved| moved.seq);
        earlier.extend(self.in_order.iter());
        (self.after, self.in_order) = (Seq(0), earlier.into());
    }

    /// The first in a span, and the transaction up to which those are all, if it has that span.
    pub fn page(&self, after: Seq, through: Seq) -> Option<(Vec<Move>, Seq)> {
        (self.after <= after && through <= self.through)
            .then(|| keelhaul_history::page_of_moves(self.between(after, through), through))
    }

    fn between(&self, after: Seq, through: Seq) -> &[Move] {
        let later = &self.in_order[self.in_order.partition_point(|moved| moved.seq <= after)..];
        &later[..later.partition_point(|moved| moved.seq <= through)]
    }
}
