//! The sizes that only `national` has.

use crate::Params;

/// What a part of the traffic is busy with for a while.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Phase {
    /// Clients buy one hot bond from one hot dealer, and both change four times
    Close,
    /// Clients subscribe to one fund
    Rush,
    /// One omnibus account pays accounts that are drawn evenly from the whole book
    Payments,
}

/// How a country's register departs from `market`.
#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "The national register")]
pub struct NationalFlags {
    /// How many of the accounts ever trade
    #[arg(long, default_value_t = 22.0)]
    pub active_percent: f64,
    /// How many of the ids have no neighbour
    #[arg(long, default_value_t = 2.0)]
    pub alone_percent: f64,
    /// How many of the assets are traded
    #[arg(long, default_value_t = 1.5)]
    pub traded_percent: f64,
    /// How many of the assets have a rule
    #[arg(long, default_value_t = 20.0)]
    pub ruled_percent: f64,
    /// How many modules those rules are [default: 2000, or one for every 100 bonds if that is fewer]
    #[arg(long)]
    pub modules: Option<u32>,
    /// How many omnibus accounts there are, besides --accounts [default: one for every 100,000 accounts, and at least 8]
    #[arg(long)]
    pub omnibus: Option<u32>,
    /// How many of the assets the widest of them holds
    #[arg(long, default_value_t = 40.0)]
    pub widest_percent: f64,
    /// How often a client who trades, or is read, is an omnibus account
    #[arg(long, default_value_t = 2.0)]
    pub omnibus_percent: f64,
    /// How many omnibus accounts each broker has an authority over
    #[arg(long, default_value_t = 34)]
    pub dealers: u32,
    /// The phases, which follow each other again and again
    #[arg(long, value_delimiter = ',', default_value = "close,rush,payments")]
    pub phases: Vec<Phase>,
    /// How many transactions each phase lasts
    #[arg(long, default_value_t = 1_000_000)]
    pub phase_txs: u64,
    /// How many of the single transactions are the phase's own
    #[arg(long, default_value_t = 30.0)]
    pub phase_percent: f64,
}

impl Params {
    pub(crate) fn modules(&self) -> u32 {
        self.national.modules.unwrap_or((self.bonds() / 100).clamp(4, 2000))
    }

    pub(crate) fn omnibus(&self) -> u32 {
        self.national.omnibus.unwrap_or((self.accounts / 100_000).max(8))
    }

    /// Each flag, what `national` needs it to be, and whether it is.
    pub(crate) fn national_demands(&self) -> [(&'static str, &'static str, bool); 8] {
        let flags = &self.national;
        let percents = [
            flags.traded_percent,
            flags.ruled_percent,
            flags.widest_percent,
            flags.omnibus_percent,
            flags.phase_percent,
        ];
        let has_extras = self.shape.opening_percent > Some(0.0)
            || self.shape.conflict_percent > Some(0.0)
            || self.shape.private_rule == Some(true);
        [
            ("accounts", "from 1,000 to 400,000,000", (1000..=400_000_000).contains(&self.accounts)),
            ("run-accounts", "at least 10", self.run_accounts() >= 10),
            ("active-percent", "from 1 to 100", (1.0..=100.0).contains(&flags.active_percent)),
            (
                "alone-percent",
                "from 0 to 50, and leave the ids room in 32 bits",
                (0.0..=50.0).contains(&flags.alone_percent) && super::ids::have_room(self),
            ),
            (
                "traded-percent, --ruled-percent, --widest-percent, --omnibus-percent and --phase-percent",
                "from 0 to 100",
                percents.iter().all(|percent| (0.0..=100.0).contains(percent)),
            ),
            (
                "modules, --omnibus and --dealers",
                "from 4 to 8,000",
                [self.modules(), self.omnibus(), flags.dealers]
                    .iter()
                    .all(|count| (4..=8000).contains(count)),
            ),
            ("phase-txs", "above 0", flags.phase_txs > 0),
            ("opening-percent, --conflict-percent and --private-rule", "left out", !has_extras),
        ]
    }
}
