//! The plan and its outcome, for a person to read.

use keelhaul_clearing::Status;

use super::plan::{Due, Plan, State, kind, texts};

const ROWS_MAX: usize = 25;
const HOLDERS_CHANGED: &str =
    "its holders have changed, so once the day is open, transfer what --json lists as owed";

pub fn before(plan: &Plan) {
    let Plan { today, date, payments, short, .. } = plan;
    match date > today {
        true => say!("The business date moves from {today} to {date}."),
        false => say!("The business date is {date} already."),
    }
    let coupons = payments.iter().filter(|it| it.payment.next.is_some()).count();
    say!("Coupons due: {coupons}. Redemptions due: {}.", payments.len() - coupons);
    let mut rows = Vec::from_iter(payments);
    rows.sort_by_key(|it| it.state == State::Ready);
    print_payments(&rows);
    print_table(
        &format!("Issuers that are short:\n{:>10} {:>10} {:>20} {:>20}", "issuer", "cash", "owes", "lacks"),
        short.iter().map(|it| {
            format!(
                "{:>10} {:>10} {:>20} {:>20}",
                it.issuer.0,
                it.cash.0,
                it.owed,
                it.owed - u128::from(it.available)
            )
        }),
    );
    let displaced = Vec::from_iter(payments.iter().filter_map(|it| Some((it.asset, it.displaced.as_ref()?))));
    print_table(
        "Other events' record dates make way. One after this day is put back if this run declares the coupon:",
        displaced.iter().map(|(asset, date)| format!("{:>10} {date}", asset.0)),
    );
}

pub fn after(plan: &Plan) {
    let left = Vec::from_iter(plan.payments.iter().filter(|it| !it.state.is_done()));
    let declared = plan.payments.iter().filter(|it| it.state == State::Declared).count();
    say!("{} is open. Payments declared now: {declared}.", plan.date);
    if !left.is_empty() {
        say!(
            "Not declared: {}. docs/operators/opening-a-day.md says what to do about each state.",
            left.len()
        );
        print_payments(&left);
    }
}

fn print_payments(rows: &[&Due]) {
    let line = |[asset, symbol, kind, due, issuer, amount, state]: [&dyn ToString; 7]| {
        let [asset, symbol, kind, due, issuer, amount, state] =
            [asset, symbol, kind, due, issuer, amount, state].map(ToString::to_string);
        format!("{asset:>10} {symbol:<14} {kind:<10} {due:<10} {issuer:>10} {amount:>20}  {state}")
    };
    print_table(
        &line([&"asset", &"symbol", &"payment", &"due", &"issuer", &"amount", &"state"]),
        rows.iter().map(|it| {
            line([
                &it.asset,
                &it.symbol,
                &kind(&it.payment),
                &it.payment.due,
                &it.issuer,
                &it.amount,
                &it.state,
            ])
        }),
    );
    if rows.iter().any(|it| it.state == State::NeedsLevel3) {
        say!(
            "Those with needs_level_3 wait for `keelhaul activate 3`, which stops older releases and cannot be undone."
        );
    }
    let asked = Vec::from_iter(
        rows.iter().filter(|it| matches!(it.state, State::InDoubt | State::Held(Status::NotDue))),
    );
    print_table(
        "Were these paid by hand? Answer each with --paid QUESTION or --unpaid QUESTION:",
        asked.iter().map(|it| match it.other_declares.is_empty() {
            true if it.holders_changed => format!("{:>24}  {HOLDERS_CHANGED}", it.question.to_string()),
            false if it.holders_changed => format!(
                "{:>24}  declared in transaction {}. Only if that did not pay it: {HOLDERS_CHANGED}",
                it.question.to_string(),
                it.other_declares.join(", ")
            ),
            true => format!("{:>24}  its date has passed", it.question.to_string()),
            false => format!(
                "{:>24}  declared in transaction {}",
                it.question.to_string(),
                it.other_declares.join(", ")
            ),
        }),
    );
    let joined = Vec::from_iter(asked.iter().filter(|it| it.question.dates > 1));
    print_table(
        "These join several dates. Give --unpaid only the dates that are unpaid, and the others count as paid:",
        joined.iter().map(|it| format!("{:>24}:{}", it.question.to_string(), texts(&it.dates).join(":"))),
    );
    let counted = Vec::from_iter(asked.iter().flat_map(|it| &it.counted));
    print_table(
        "These transactions are already counted for other dates, so they paid none of the above:",
        counted.iter().map(|(seq, dates)| format!("{:>24}  {}", seq.0, texts(dates).join(", "))),
    );
}

fn print_table(heading: &str, rows: impl ExactSizeIterator<Item = String>) {
    let count = rows.len();
    if count > 0 {
        say!("{heading}");
    }
    rows.take(ROWS_MAX).for_each(|row| say!("{row}"));
    if count > ROWS_MAX {
        say!("and {} more, which --json lists.", count - ROWS_MAX);
    }
}
