//! The exact state, as the serial pass sees and changes it.

use keelhaul_clearing::{AccountId, Amount, AssetId, Leg, View, Write};
use keelhaul_state::State;

use crate::{
    journal::{Effect, Journal},
    overlay::Overlay,
    prices::NewPrices,
    records::ChangedRecords,
    verdicts::LOOKUP_COST,
};

/// What has changed since the present wave was planned.
#[derive(Default)]
pub(crate) struct WaveChanges {
    pub balances: Overlay,
    pub records: ChangedRecords,
    pub prices: NewPrices,
    /// The place in the wave of the transaction that is being executed.
    pub place: usize,
}

/// The state after every transaction before the present one. It writes each change in the journal.
pub(crate) struct Exact<'a> {
    pub state: &'a mut State,
    /// During a wave, balances change only in its overlay. Outside a wave they change in the state itself.
    pub wave: Option<&'a mut WaveChanges>,
    pub journal: &'a mut Journal,
    /// The work that writes to ranges of accounts have taken, in a rule's instructions.
    pub spent: u64,
}

impl Exact<'_> {
    /// Moves a leg's amount if the payer holds it, and returns both balances as that left them.
    #[inline]
    fn transfer(&mut self, leg: Leg) -> Option<[Amount; 2]> {
        match &mut self.wave {
            Some(wave) => {
                let cells =
                    [leg.from, leg.to].map(|account| wave.balances.find((account, leg.asset), self.state));
                wave.balances.transfer(cells, leg.amount)
            }
            None => self.state.transfer(leg),
        }
    }
}

impl View for Exact<'_> {
    keelhaul_clearing::read_records_from!(state);

    #[inline]
    fn balance(&self, account: AccountId, asset: AssetId) -> Amount {
        let changed = self.wave.as_ref().and_then(|wave| wave.balances.get((account, asset)));
        changed.unwrap_or_else(|| self.state.balance(account, asset))
    }

    #[inline]
    fn try_leg(&mut self, leg: Leg) -> bool {
        let Some([left, reached]) = self.transfer(leg) else { return false };
        self.journal.push(Effect::leg(leg, left, reached));
        true
    }

    fn undo_leg(&mut self, leg: Leg) {
        self.transfer(leg.reversed()).expect("legs are taken back in reverse order");
    }

    fn write(&mut self, write: Write) {
        if let Write::Credit { count, .. } | Write::Accounts { count, .. } = write {
            self.spent += LOOKUP_COST * u64::from(count);
        }
        match (&mut self.wave, &write) {
            (None, _) => self.state.apply(&write),
            (Some(wave), &Write::Balance { account, asset, amount }) => {
                let cell = wave.balances.find((account, asset), self.state);
                wave.balances[cell] = amount;
            }
            (Some(wave), &Write::Credit { first, count, asset, amount }) => {
                for account in first.range(count) {
                    let cell = wave.balances.find((account, asset), self.state);
                    wave.balances[cell].0 += amount.0;
                }
            }
            (Some(wave), _) => {
                let planned = |asset| wave.prices.before(wave.place + 1, asset).or(self.state.asset(asset));
                wave.records.note(&write, planned);
                self.state.apply(&write);
            }
        }
        self.journal.push(Effect::Write(Box::new(write)));
    }
}
