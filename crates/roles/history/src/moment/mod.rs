//! The book as it stood after any one transaction, a page at a time.
//!
//! A balance is the sum of its lines, so the index and the tail hold every moment already. Nothing is kept between two
//! pages, and any archive can give the next. crates/roles/history/README.md has the design.

mod accounts;
mod day;
mod decimals;
mod marks;
mod positions;
mod selection;
mod source;
mod tally;

use std::{
    io,
    time::{Duration, Instant},
};

use keelhaul_protocol::history::moment::{MomentQuery, MomentResult, NextPage, PositionKey};
use keelhaul_store::Store;

pub(crate) use self::positions::sums_in;
use crate::{index::brokers::Carriers, parquet_file::ParquetFiles, view::HistoryView};

/// The view must [reach](MomentQuery::reach) far enough.
pub(crate) fn answer(view: &HistoryView, query: MomentQuery) -> io::Result<MomentResult> {
    Ok(match query {
        MomentQuery::Day { date, through } => MomentResult::Day(day::find(view, date, through)),
        MomentQuery::Instructions(page) => MomentResult::Instructions(crate::closes::page(view, page)?),
        MomentQuery::LaterDecimals { after, through } => {
            MomentResult::LaterDecimals(decimals::later(view, after, through)?)
        }
        MomentQuery::Accounts(page) => {
            let carriers = view.carriers(page.at);
            let (accounts, from) = accounts::page(view, &carriers, page)?;
            MomentResult::Accounts(accounts, next_page(&carriers, from))
        }
        MomentQuery::Positions { page, asset, with_marks } => {
            let carriers = view.carriers(page.at);
            let (positions, from) = positions::page(view, &carriers, page, asset)?;
            let marks =
                with_marks.then(|| marks::at(view, positions.iter().map(|it| it.1).collect(), page.at));
            MomentResult::Positions(
                positions,
                marks.transpose()?.unwrap_or_default(),
                next_page(&carriers, from),
            )
        }
    })
}

fn next_page(carriers: &Carriers, from: Option<PositionKey>) -> Option<NextPage> {
    from.map(|from| NextPage { from, done_bps: carriers.share_before_bps(from.account()) })
}

/// How much of the store one question may read, so that its answer comes before a gateway asks another archive too.
pub(crate) struct Budget {
    /// A simulation has no clock, and counts row groups instead.
    deadline: Option<Instant>,
    group_count: usize,
}

impl Budget {
    const TIME: Duration = Duration::from_millis(300);
    const SIMULATED_GROUPS: usize = 48;

    pub fn new(files: &ParquetFiles) -> Self {
        Self { deadline: (!files.store.is_simulated()).then(|| Instant::now() + Self::TIME), group_count: 0 }
    }

    pub fn is_spent(&self) -> bool {
        self.deadline
            .map_or(self.group_count >= Self::SIMULATED_GROUPS, |deadline| Instant::now() >= deadline)
    }

    /// Ends a search that keeps what it has found so far. The gateway asks again, and it goes on from there.
    fn ensure_time(&self) -> io::Result<()> {
        if self.is_spent() {
            return Err(io::Error::new(io::ErrorKind::TimedOut, "a search of old transactions goes on"));
        }
        Ok(())
    }
}
