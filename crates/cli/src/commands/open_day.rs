//! `keelhaul open-day`: moves the business date, and declares what the bonds' terms make due.
//!
//! It keeps nothing of its own. The venue's history says up to which date this command has settled each bond, and whether anybody
//! else has declared anything since. If so, only the operator can say whether that was the coupon.

mod history;
mod holders;
mod missed;
mod plan;
mod report;
mod stream;
mod surplus;

use std::process::ExitCode;

use anyhow::{Context, ensure};
use history::{Answer, Answers, Question};
use keelhaul_clearing::{BrokerId, Date, FeatureLevel, Operation, Seq, Status};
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
    /// Record that these payments were made by hand, in full, and pay nothing more. A redemption still retires its bond
    #[arg(long, value_name = "ASSET/SEQ", value_delimiter = ',')]
    paid: Vec<Question>,
    /// Declare these payments, though they are in doubt. Add :DATE for each unpaid date, if the question's others are paid
    #[arg(long, value_name = "ASSET/SEQ", value_delimiter = ',', value_parser = history::parse_unpaid)]
    unpaid: Vec<(Question, Answer)>,
    /// Put this before the name of the stream that keeps two runs apart. Give it only if a recovery has closed that stream
    #[arg(long, value_name = "NAME")]
    stream: Option<String>,
    #[command(flatten)]
    cluster: ClusterArgs,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let mut answers = Answers::new();
    for (question, answer) in args.paid.iter().map(|&it| (it, Answer::Paid)).chain(args.unpaid.clone()) {
        let before = answers.insert(question.asset, (question, answer));
        ensure!(before.is_none(), "asset {} has two answers: give one", question.asset);
    }
    let mut is_complete = true;
    args.cluster.run(async |client, status| {
        ensure!(status.broker == u32::from(BrokerId::VENUE.0), "only the venue's key can open a day");
        // The stream's position is read first, so that whatever another run sends from now on conflicts with this plan.
        let stream = DayStream::open(&client, args.stream.as_deref()).await?;
        let today = client.business_date().await?;
        ensure_can_move(&client, today, args.date).await?;
        if status.feature_level < FeatureLevel::SECOND.0.into() {
            remark!("warning: coupons and redemptions are declared only after `keelhaul activate 2`");
        } else {
            history::ensure_served(&status)?;
        }
        let mut plan = Plan::make(&client, &status, today, args.date, &mut answers).await?;
        for (question, _) in answers.values() {
            remark!("warning: the answer to {question} is not used, as that asset owes nothing");
        }
        if !args.json {
            report::before(&plan);
        }
        if args.confirm {
            carry_out(&client, &mut plan, &stream)
                .await
                .context("stopped part of the way: run this again to go on")?;
            is_complete = plan.payments.iter().all(|it| it.state.is_done());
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

async fn carry_out(client: &Client, plan: &mut Plan, stream: &DayStream) -> anyhow::Result<()> {
    let announcements = |are_missed| {
        Vec::from_iter(
            plan.payments.iter().filter(|it| it.is_missed == are_missed).filter_map(|it| it.announcement()),
        )
    };
    // On the stream, a bond's first announcement says that nothing was owed before it.
    for missed in announcements(true).chunks(stream::REQUEST_TRANSACTIONS) {
        client.submit(stream::by_venue(missed.to_vec())).await?;
    }
    let mut opening = announcements(false);
    opening.extend((plan.date > plan.today).then_some(Operation::SetDate { date: plan.date }));
    // What follows settles a bond up to the business date at that moment, so it waits until the date has moved.
    let opened = stream.send(opening.into_iter()).await?;
    ensure!(
        opened.iter().all(|(_, it)| it.status == Status::Ok),
        "somebody else has moved the date or its limit"
    );
    if !plan.payments.is_empty() {
        plan.hold_unsettled(client).await?;
        // Anybody's `declare` after this look takes the record date away, so that this run's fails.
        let now = Seq(client.query_at(&[], None).await?.seq);
        let since_the_plan = history::read(client, plan.at, now).await?;
        let is_own = |seq| opened.binary_search_by_key(&seq, |it| it.0).is_ok();
        for payment in &mut plan.payments {
            since_the_plan.get(&payment.asset).inspect(|history| payment.doubt(history, is_own));
        }
        // A late bond that only this run has suspended could be traded since the plan.
        plan.compare_holders(client, now, |it| it.state == State::Ready && it.announcement().is_some())
            .await?;
        plan.check_rounding(client, now).await?;
    }
    let paid = plan.payments.iter().filter(|it| it.state == State::Paid && !it.is_paid_redemption());
    stream.send(paid.flat_map(|it| it.receipt())).await?;
    let mut ready = Vec::from_iter(
        plan.payments.iter_mut().filter(|it| it.state == State::Ready || it.is_paid_redemption()),
    );
    let declared = stream.send(ready.iter().map(|it| it.declaration())).await?;
    for (payment, (_, outcome)) in ready.iter_mut().zip(declared) {
        (payment.state, payment.amount) = match outcome.status {
            Status::Ok if payment.state == State::Paid => continue,
            Status::Ok => (State::Declared, outcome.amount),
            status => (State::Held(status), payment.amount),
        };
    }
    Ok(())
}
