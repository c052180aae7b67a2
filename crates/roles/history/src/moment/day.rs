//! Which transactions a business day has, and whether it has closed.

use keelhaul_clearing::{Date, Seq};
use keelhaul_protocol::history::moment::Day;

use crate::{tail::Unstored, view::HistoryView};

/// How a date stood after the transaction `through`.
pub(super) fn find(view: &HistoryView, date: Date, through: Seq) -> Day {
    let mut latest = view.catalog.dates().next_back().map(|(_, date)| date).unwrap_or_default();
    let unstored = view
        .unstored(Unstored::is_administrative)
        .filter(|entry| std::mem::replace(&mut latest, entry.date) != entry.date || entry.closes_day());
    let steps = view.catalog.dates().chain(unstored.map(|entry| (entry.seq, entry.date)));
    let (mut today, mut first, mut close) = (Date::default(), Seq(1), None);
    for (seq, after) in steps.take_while(|&(seq, _)| seq <= through) {
        if after == today {
            close = Some(seq);
        } else if after <= date {
            (today, first, close) = (after, seq, None);
        } else {
            let first = if today == date { first } else { seq };
            return Day::Closed { first, last: close.unwrap_or(Seq(seq.0 - 1)) };
        }
    }
    match close {
        _ if today < date => Day::ToCome { today },
        None => Day::Open { first },
        Some(last) => Day::Closed { first, last },
    }
}
