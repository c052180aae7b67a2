//! An exponentially weighted moving average.

/// The average of a series of samples, in which older ones count for less and less.
///
/// ```
/// # use keelhaul_timing::MovingAverage;
/// let mut average = MovingAverage::new(0.25);
/// assert_eq!(average.get(), None);
/// average.add(8.0);
/// average.add(16.0);
/// assert_eq!(average.get(), Some(10.0));
/// ```
#[derive(Clone, Copy, Debug)]
pub struct MovingAverage {
    weight: f64,
    average: Option<f64>,
}

impl MovingAverage {
    /// An average in which the newest sample has this weight, between 0 and 1.
    pub const fn new(weight: f64) -> Self {
        Self { weight, average: None }
    }

    /// Takes in a sample. The first one is taken whole.
    pub fn add(&mut self, sample: f64) {
        let average = self.average.get_or_insert(sample);
        *average += (sample - *average) * self.weight;
    }

    /// The average, once there has been a sample.
    pub fn get(&self) -> Option<f64> {
        self.average
    }
}
