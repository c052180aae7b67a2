//! `keelhaul open-day`: moves the business date, and sends each `coupon` that is then due.
//!
//! It keeps nothing, and needs no history. Each bond's `due` says what is unpaid, and a `coupon` names the one date that
//! it settles. So a repeat or a rival can only get `already_paid`.

pub mod bonds;
mod plan;
mod report;

use std::{
    collections::BTreeSet,
    path::{Path, PathBuf},
    process::ExitCode,
    time::{Duration, Instant},
};

use anyhow::{Context, bail, ensure};
use bonds::{Bond, Bonds, by_venue};
use keelhaul_clearing::{BrokerId, Date, FeatureLevel, Operation, Status};
use keelhaul_client::Client;
use keelhaul_protocol::Role;
use plan::{Plan, State};

use crate::{
    amounts::Catalog,
    cluster::{ClusterArgs, submit_alone},
    output::open_input,
    sheet::Calendar,
};

/// Brokers' transactions wait behind a request, so it is kept well below the largest.
const REQUEST_TRANSACTIONS: usize = 2_000;
/// A bond pays one event at a time. The clerks are waited for until none has ended for this long.
const CLERKS_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_PERIOD: Duration = Duration::from_millis(100);

/// Open a business day: move the date, and declare the coupons and redemptions that fall due
///
/// Without --confirm it only shows what it would do, and which issuers are short of cash. It is safe to interrupt and to
/// run again, which declares what is left. Exits with 2 if the day is open but some payment could not be declared.
#[derive(clap::Args)]
pub struct Args {
    /// The new business date, or the current one to declare what is overdue, or `next` for the first after a closed day
    #[arg(value_name = "YYYY-MM-DD|next", value_parser = parse_day)]
    day: Day,
    /// A CSV file whose column `closed` has the weekdays and the dates that are no business days
    #[arg(long, value_name = "FILE")]
    calendar: Option<PathBuf>,
    /// Do it
    #[arg(long)]
    confirm: bool,
    /// Print every payment and every short issuer, as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    cluster: ClusterArgs,
}

#[derive(Clone, Copy)]
enum Day {
    Next,
    On(Date),
}

fn parse_day(text: &str) -> Result<Day, String> {
    if text == "next" {
        Ok(Day::Next)
    } else {
        text.parse().map(Day::On).map_err(|form| format!("{form}, or `next`"))
    }
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let read = |path: &Path| Calendar::read(open_input(path)?).with_context(|| path.display().to_string());
    let calendar = args.calendar.as_deref().map(read).transpose()?;
    let mut is_complete = true;
    args.cluster.run(async |client, status| {
        ensure!(status.broker == u32::from(BrokerId::VENUE.0), "only the venue's key can open a day");
        let Bonds { at, today, list: bonds } = Bonds::read(&client).await?;
        let level = FeatureLevel(status.feature_level.try_into()?);
        let date = choose(&client, args.day, calendar.as_ref(), level, today).await?;
        ensure_can_move(&client, today, date).await?;
        if level == FeatureLevel::FIRST {
            remark!("warning: coupons and redemptions are declared only after `keelhaul activate 5`");
        }
        ensure_none_is_missed(&bonds, level, today, date)?;
        let mut plan = Plan::new(today, date);
        plan.is_closed = level >= FeatureLevel::FOURTH && is_closed(&client, date).await?;
        plan.add(&client, &bonds, at).await?;
        let mut assets = Catalog::default();
        if !args.json {
            assets.fetch(&client, plan.payments.values().map(|it| it.cash.0)).await?;
            report::before(&plan, &assets);
        }
        if args.confirm {
            if date > today {
                let moved = submit_alone(&client, BrokerId::VENUE, Operation::SetDate { date });
                moved.await.context("cannot move the date")?;
            }
            if level >= FeatureLevel::FOURTH {
                let has_clerks = status.nodes.iter().any(|node| node.role == Role::Clerk.to_string());
                let do_clerks_pay = has_clerks && !plan.is_closed;
                let declared = declare_all(&client, &mut plan, bonds, do_clerks_pay);
                declared.await.context("stopped part of the way: run this again to go on")?;
            }
            is_complete = plan.payments.values().all(|it| it.state.is_done());
        }
        match (args.json, args.confirm) {
            (true, _) => say!("{}", serde_json::to_string(&plan)?),
            (false, true) => report::after(&plan, &assets),
            (false, false) => say!("Nothing was changed. To do this, add --confirm."),
        }
        Ok(())
    })?;
    Ok(if is_complete { ExitCode::SUCCESS } else { ExitCode::from(2) })
}

/// The date to open. `next` is relative, so it needs a closed day, which its own first run ends.
async fn choose(
    client: &Client,
    day: Day,
    calendar: Option<&Calendar>,
    level: FeatureLevel,
    today: Date,
) -> anyhow::Result<Date> {
    let date = match (day, calendar) {
        (Day::On(date), None) => return Ok(date),
        (Day::On(date), Some(calendar)) => calendar.ensure_open(date).map(|()| date)?,
        (Day::Next, None) => bail!("`next` needs --calendar, which says what the business days are"),
        (Day::Next, Some(calendar)) => {
            ensure!(
                level >= FeatureLevel::FOURTH && is_closed(client, today).await?,
                "{today} is open, and `next` needs a closed day: run `keelhaul close-day {today}`, \
                 or to finish opening it, `keelhaul open-day {today}`"
            );
            calendar.next_after(today)?
        }
    };
    if let Some(year) = calendar.and_then(|it| it.ends_before(date)) {
        remark!("warning: the calendar has no holiday after {year}");
    }
    Ok(date)
}

async fn ensure_can_move(client: &Client, today: Date, date: Date) -> anyhow::Result<()> {
    ensure!(date >= today, "the business date is {today} already, and never goes back");
    let tried = client.dry_run(&by_venue([Operation::SetDate { date }])).await?;
    ensure!(
        tried.results.iter().all(|result| result.status != Status::DateTooFar.name()),
        "{date} is further from {today} than the venue's date limit allows. If it is right, raise that with set_date_limit"
    );
    Ok(())
}

/// Whether this is the business date, and has had its `close_day`.
pub async fn is_closed(client: &Client, date: Date) -> anyhow::Result<bool> {
    let tried = client.dry_run(&by_venue([Operation::CloseDay { date }])).await?;
    Ok(tried.results.iter().any(|result| result.status == Status::AlreadyExists.name()))
}

/// Nothing would suspend or pay an untracked bond, so the date must not pass one of its payments.
fn ensure_none_is_missed(bonds: &[Bond], level: FeatureLevel, today: Date, date: Date) -> anyhow::Result<()> {
    let untracked = Vec::from_iter(bonds.iter().filter_map(|it| Some((it.asset, it.due_to_track(today)?))));
    if level < FeatureLevel::FOURTH {
        if let Some((asset, due)) = untracked.iter().find(|&&(_, due)| due <= date) {
            bail!(
                "bond {asset} has a payment on {due}, and payments need feature level 4 or above: run `keelhaul activate 5`"
            );
        }
    } else if let Some((asset, _)) = untracked.first() {
        bail!(
            "the venue does not know what is paid of {} bonds, of which the first is {asset}: \
             run `keelhaul activate 5`, and submit the file that it writes",
            untracked.len()
        );
    }
    Ok(())
}

/// Tries each payment once its bond is free, and leaves in the plan what came of it.
async fn declare_all(
    client: &Client,
    plan: &mut Plan,
    bonds: Vec<Bond>,
    do_clerks_pay: bool,
) -> anyhow::Result<()> {
    let mut tried = BTreeSet::new();
    declare_next(client, plan, &bonds, &mut tried).await?;
    // A bond may have been listed since the plan was made. From now on none can fall due by this date.
    let Bonds { at, list: mut bonds, .. } = Bonds::read(client).await?;
    let is_new = |bond: &&Bond| bond.due.is_some_and(|due| !plan.payments.contains_key(&(due, bond.asset)));
    plan.add(client, &Vec::from_iter(bonds.iter().filter(is_new).cloned()), at).await?;
    let mut progressed_at = Instant::now();
    loop {
        bonds.retain(|bond| bond.due.is_some_and(|due| due <= plan.date));
        plan.follow(&bonds);
        bonds.retain(|bond| bond.due.is_some_and(|due| !tried.contains(&(due, bond.asset))));
        if declare_next(client, plan, &bonds, &mut tried).await? {
            progressed_at = Instant::now();
        } else if bonds.is_empty() || !do_clerks_pay || progressed_at.elapsed() > CLERKS_TIMEOUT {
            return Ok(());
        } else {
            tokio::time::sleep(POLL_PERIOD).await;
        }
        let unsettled = plan.payments.values().filter(|it| !it.state.is_done()).map(|it| it.asset);
        bonds = Bonds::read_some(client, &unsettled.collect()).await?;
    }
}

/// Sends the `coupon` of each of these bonds that is due, not paying and not withheld, and says whether there was any.
async fn declare_next(
    client: &Client,
    plan: &mut Plan,
    bonds: &[Bond],
    tried: &mut BTreeSet<plan::Key>,
) -> anyhow::Result<bool> {
    let free = bonds.iter().filter(|bond| !bond.is_paying).filter_map(|bond| Some((bond.due?, bond.asset)));
    let mut keys = BTreeSet::from_iter(free.filter(|key| plan.payments.contains_key(key)));
    plan.withhold(&mut keys, bonds);
    let keys = Vec::from_iter(keys);
    for keys in keys.chunks(REQUEST_TRANSACTIONS) {
        let coupons = keys.iter().map(|&(date, asset)| Operation::Coupon { asset, date, outside: false });
        let results = client.submit(by_venue(coupons)).await?;
        for (key, (_, outcome)) in keys.iter().zip(results.iter()) {
            let payment = plan.payments.get_mut(key).expect("only planned payments are sent");
            (payment.state, payment.amount) = match outcome.status {
                Status::Ok => (State::Declared, outcome.amount.0.into()),
                status => (State::Held(status), payment.amount),
            };
            if outcome.status != Status::StillPaying {
                tried.insert(*key);
            }
        }
    }
    Ok(!keys.is_empty())
}
