//! Which requests the resolvers have struck. A ruling follows the entries that it is about, so the logs are read ahead.

use std::collections::BTreeSet;

use keelhaul_protocol::{
    archive::Position,
    log::{
        Command, LogIndex,
        rulings::{Place, Ruling},
    },
};
use keelhaul_state::State;

use crate::logs::Logs;

#[derive(Default)]
pub(crate) struct Rulings {
    /// How far it has read.
    read: Position,
    stood: LogIndex,
    struck: BTreeSet<Place>,
}

impl Rulings {
    /// Strikes what was struck from the entry that follows a position.
    pub fn apply(&mut self, before: Position, command: &mut Command, logs: &mut Logs) -> anyhow::Result<()> {
        let index = before.index.next();
        if self.read.index < index {
            self.read = before;
        }
        while self.stood < index
            && let Some((link, later)) = logs.peek_after(self.read)?
        {
            (self.read.index, self.read.hash) = (self.read.index.next(), link.hash);
            match later {
                Command::Ruling(Ruling::Strike(places, _)) => self.struck.extend(places),
                Command::Ruling(ruling) => {
                    self.stood = self.stood.max(ruling.stands_through(self.read.index))
                }
                _ => {}
            }
        }
        let own = self.struck.extract_if(Place::first_in(index)..Place::first_in(index.next()), |_| true);
        own.for_each(|place| _ = command.strike(place.request));
        Ok(())
    }

    /// Whether an entry could have been struck by a ruling that is lost with the log's end. `state` is the one after it.
    pub fn leave_open(&self, index: LogIndex, command: &Command, state: &State) -> bool {
        index > self.stood
            && state.catalog().rules_from(0).next().is_some()
            && command.requests().iter().any(|request| request.can_be_struck())
    }
}
