//! Zipf's distribution, by rejection sampling.
//!
//! It draws exactly what `rand_distr::Zipf` does. But that raises three numbers to a power for each draw, which was a
//! fifth of all the load's work, and two of the three can nearly always be spared.

use rand::{Rng, distr::Distribution};

/// Far more than the rounding errors of the exact test.
const ROUNDING_MARGIN: f64 = 1e-9;

/// Ranks from 1, of which rank `n` is drawn in proportion to `n` to the power of minus `exponent`.
#[derive(Clone, Copy)]
pub(crate) struct Zipf {
    exponent: f64,
    /// The area under the continuous envelope from which candidates are drawn.
    area: f64,
}

impl Zipf {
    pub fn new(count: u32, exponent: f64) -> Self {
        assert!(count >= 1 && exponent >= 0.0, "the parameters were checked");
        let count = f64::from(count);
        let area = if exponent == 1.0 {
            1.0 + count.ln()
        } else {
            (count.powf(1.0 - exponent) - exponent) * (1.0 / (1.0 - exponent))
        };
        Self { exponent, area }
    }

    /// The point up to which the envelope has this area.
    fn point_at(self, area: f64) -> f64 {
        if area <= 1.0 {
            area
        } else if self.exponent == 1.0 {
            (area - 1.0).exp()
        } else {
            (area * (1.0 - self.exponent) + self.exponent).powf(1.0 / (1.0 - self.exponent))
        }
    }
}

impl Distribution<u32> for Zipf {
    fn sample<R: Rng + ?Sized>(&self, random: &mut R) -> u32 {
        loop {
            let point = self.point_at(random.random::<f64>() * self.area);
            let rank = (point + 1.0) as u32;
            let (above, height) = (f64::from(rank), random.random::<f64>());
            // The chance of acceptance is `(point / above)` to the exponent, which is never less than this.
            let chance_min = 1.0 - self.exponent.max(1.0) * (1.0 - point / above) - ROUNDING_MARGIN;
            if rank == 1
                || height < chance_min
                || height < above.powf(-self.exponent) * point.powf(self.exponent)
            {
                return rank;
            }
        }
    }
}

#[test]
fn it_draws_what_the_library_does() {
    use rand::SeedableRng;

    for (count, exponent) in [(3_000_000, 0.9), (2_000, 1.0), (50, 0.0), (1, 0.5), (10_000, 2.5)] {
        let random = || rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let library = rand_distr::Zipf::new(f64::from(count), exponent).unwrap();
        let expected = library.sample_iter(random()).map(|rank| rank as u32).take(100_000);
        assert!(Zipf::new(count, exponent).sample_iter(random()).take(100_000).eq(expected));
    }
}
