//! `keelhaul open-day`: moves the business date, and declares what the bonds' terms make due.
//!
//! It keeps nothing of its own. Before the date moves, each due bond gets the day before its payment as its record date, and the
//! `declare` replaces that. Nobody can announce a past date again, so a later run knows exactly what an earlier one left.

mod plan;
mod report;
mod stream;

use std::process::ExitCode;

use anyhow::{Context, ensure};
use keelhaul_clearing::{BrokerId, Date, FeatureLevel, Operation, Status};
use keelhaul_client::Client;
use plan::{Plan, State};
use stream::DayStream;

use crate::cluster::ClusterArgs;

/// Open a business day: move the date, and declare the coupons and redemptions that fall due
///
/// Without --confirm it only shows what it would do, and which issuers are short of cash. It is safe to interrupt and to
/// run again, which declares what is left. Exits with 2 if the day is open but some payment could not be declared.
#[derive(clap::Args)]
pub struct Args {
    /// The new business date, or the current one to declare what is overdue
    #[arg(value_name = "YYYY-MM-DD")]
    date: Date,
    /// Do it
    #[arg(long)]
    confirm: bool,
    /// Print every payment and every short issuer, as JSON
    #[arg(long)]
    json: bool,
    /// The venue's stream that keeps two runs apart. Change it only if a recovery has closed this one
    #[arg(long, value_name = "NAME", default_value = "open-day")]
    stream: String,
    #[command(flatten)]
    cluster: ClusterArgs,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let mut is_complete = true;
    args.cluster.run(async |client, status| {
        ensure!(status.broker == u32::from(BrokerId::VENUE.0), "only the venue's key can open a day");
        // The stream's position is read first, so that whatever another run sends from now on conflicts with this plan.
        let stream = DayStream::open(&client, &args.stream).await?;
        let today = client.business_date().await?;
        ensure_can_move(&client, today, args.date).await?;
        if status.feature_level < FeatureLevel::SECOND.0.into() {
            remark!("warning: coupons and redemptions are declared only after `keelhaul activate 2`");
        }
        let mut plan = Plan::make(&client, today, args.date).await?;
        if !args.json {
            report::before(&plan);
        }
        if args.confirm {
            carry_out(&mut plan, &stream)
                .await
                .context("stopped part of the way: run this again to go on")?;
            is_complete = plan.payments.iter().all(|it| it.state == State::Declared);
        }
        match (args.json, args.confirm) {
            (true, _) => say!("{}", serde_json::to_string(&plan)?),
            (false, true) => report::after(&plan),
            (false, false) => say!("Nothing was changed. To do this, add --confirm."),
        }
        Ok(())
    })?;
    Ok(if is_complete { ExitCode::SUCCESS } else { ExitCode::from(2) })
}

async fn ensure_can_move(client: &Client, today: Date, date: Date) -> anyhow::Result<()> {
    ensure!(date >= today, "the business date is {today} already, and never goes back");
    let tried = client.dry_run(&stream::by_venue([Operation::SetDate { date }])).await?;
    ensure!(
        tried.results.iter().all(|result| result.status != Status::DateTooFar.name()),
        "{date} is further from {today} than the venue's date limit allows. If it is right, raise that with set_date_limit"
    );
    Ok(())
}

async fn carry_out(plan: &mut Plan, stream: &DayStream) -> anyhow::Result<()> {
    let mut opening = Vec::from_iter(plan.payments.iter().filter_map(|it| it.announcement()));
    opening.extend((plan.date > plan.today).then_some(Operation::SetDate { date: plan.date }));
    // A `declare` on the eve would succeed though the date had not moved, and a later run would then repeat it.
    let opened = stream.send(opening.into_iter()).await?;
    ensure!(opened.iter().all(|it| it.status == Status::Ok), "somebody else has moved the date or its limit");
    let mut ready = Vec::from_iter(plan.payments.iter_mut().filter(|it| it.state == State::Ready));
    let declared = stream.send(ready.iter().map(|it| it.declaration())).await?;
    for (payment, outcome) in ready.iter_mut().zip(declared) {
        (payment.state, payment.amount) = match outcome.status {
            Status::Ok => (State::Declared, outcome.amount),
            status => (State::Held(status), payment.amount),
        };
    }
    Ok(())
}
