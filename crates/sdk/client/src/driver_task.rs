//! The one task that runs a client's [driver](crate::driver), and reads and writes its sessions.

use std::{
    future::poll_fn,
    pin::pin,
    sync::Arc,
    task::Poll,
    time::{Duration, Instant},
};

use futures_util::FutureExt;
use tokio::{sync::watch, time::sleep};

use crate::{
    Shared,
    channel::Channel,
    driver::Driver,
    link::Event,
    mailbox::{Mail, Mailbox, Recipient},
    session::{self, Session},
};

/// To put a timer off costs less than to cancel it.
const IDLE_TIME: Duration = Duration::from_secs(3_600);

pub fn spawn(shared: &Arc<Shared>, channels: Vec<Channel>) -> Mailbox {
    let (mailbox, is_served) = (Mailbox::default(), watch::Sender::new(false));
    for (link, channel) in channels.into_iter().enumerate() {
        tokio::spawn(session::maintain(
            link,
            channel,
            shared.clone(),
            mailbox.clone(),
            is_served.subscribe(),
        ));
    }
    tokio::spawn(run(shared.clone(), Recipient(mailbox.clone()), is_served));
    mailbox
}

async fn run(shared: Arc<Shared>, recipient: Recipient, is_served: watch::Sender<bool>) {
    let mut driver = Driver::new(shared.options.clone(), Instant::now());
    let mut sessions: Vec<Option<Box<Session>>> = shared.gateways.iter().map(|_| None).collect();
    let (mut alarm, mut alarm_at) = (pin!(sleep(IDLE_TIME)), None);
    let (mut was_served, mut has_begun) = (false, false);
    poll_fn(|context| {
        let (Mail { commands, mut woken, news }, now) = (recipient.take(context), Instant::now());
        for (link, news) in news {
            let opened = news.map(|session| {
                sessions[link] = Some(session);
                woken.push(link);
            });
            driver.handle_event(link, opened.err().unwrap_or(Event::Opened), now);
        }
        // All that has arrived is heard before any request is judged to be late.
        for link in woken {
            let Some(session) = &mut sessions[link] else { continue };
            if let Err(cause) = session.exchange(&shared, |event| driver.handle_event(link, event, now)) {
                sessions[link] = None;
                driver.handle_event(link, Event::Closed(cause), now);
            }
        }
        has_begun |= !commands.is_empty();
        commands.into_iter().for_each(|command| driver.handle_command(command, now));
        driver.advance(now, |link, message| {
            sessions[link].as_mut().expect("an open link has a session").send(message);
        });
        if has_begun && driver.is_finished() {
            return Poll::Ready(());
        }
        if driver.is_served(now) != was_served {
            was_served = !was_served;
            is_served.send_replace(was_served);
        }
        let due = driver.due();
        if std::mem::replace(&mut alarm_at, due) != due {
            alarm.as_mut().reset(due.unwrap_or(now + IDLE_TIME).into());
        }
        if due.is_some() && alarm.poll_unpin(context).is_ready() {
            context.waker().wake_by_ref();
        }
        Poll::Pending
    })
    .await;
}
