//! How much of something each broker has used, where the past fades. No operation visits all brokers.

use keelhaul_clearing::BrokerId;

#[derive(Default)]
pub(super) struct Meter {
    /// The logarithm of the product of all fades so far.
    faded: f64,
    /// Each broker's amount, and what `faded` was when that was last written.
    amounts: Vec<(f64, f64)>,
    /// The largest amounts, in falling order. All fade alike, so only a write can change which they are.
    top: [(f64, Option<BrokerId>); 3],
}

impl Meter {
    pub fn get(&self, broker: BrokerId) -> f64 {
        match self.amounts.get(usize::from(broker.0)) {
            Some(&(amount, faded)) if faded == self.faded || amount == 0.0 => amount,
            Some(&(amount, faded)) => amount * (self.faded - faded).exp(),
            None => 0.0,
        }
    }

    /// No amount falls below zero.
    pub fn add(&mut self, broker: BrokerId, change: f64) {
        let (before, place) = (self.get(broker), usize::from(broker.0));
        let amount = (before + change).max(0.0);
        if amount == before {
            return;
        }
        if self.amounts.len() <= place {
            self.amounts.resize(place + 1, (0.0, 0.0));
        }
        self.amounts[place] = (amount, self.faded);
        let listed = self.top.iter().position(|&(_, id)| id == Some(broker));
        if let Some(rank) = listed.or((amount > self.top[2].0).then_some(2)) {
            self.top[rank] = (amount, Some(broker));
            self.top.sort_unstable_by(|one, other| other.0.total_cmp(&one.0));
        }
    }

    /// Keeps this part of every amount.
    pub fn fade(&mut self, kept: f64) {
        let kept = kept.max(f64::EPSILON);
        self.faded += kept.ln();
        self.top.iter_mut().for_each(|(amount, _)| *amount *= kept);
    }

    pub fn top(&self) -> impl Iterator<Item = (BrokerId, f64)> {
        self.top.into_iter().filter_map(|(amount, id)| Some((id.filter(|_| amount > 0.0)?, amount)))
    }
}

#[test]
fn amounts_fade_without_being_visited_and_the_largest_are_known() {
    let mut meter = Meter::default();
    (1..=100).for_each(|id| meter.add(BrokerId(id), id.into()));
    meter.fade(0.5);
    meter.add(BrokerId(2), 48.75);
    meter.add(BrokerId(3), -9.0);
    assert!((meter.get(BrokerId(40)) - 20.0).abs() < 1e-9 && meter.get(BrokerId(3)) == 0.0);
    assert_eq!(Vec::from_iter(meter.top().map(|(id, _)| id.0)), [100, 2, 99]);
}
