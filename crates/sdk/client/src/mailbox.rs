//! All that wakes a client's driver but its timer, in one place.
//!
//! A client that sends now and then finds none of its memory in the processor's caches. So its task looks only at what
//! has woken it, and not at every channel and stream that might have.

use std::{
    mem::take,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
    task::{Context, Wake, Waker},
};

use smallvec::SmallVec;

use crate::{driver::Command, session::News};

/// What has come since the driver last looked.
#[derive(Default)]
pub struct Mail {
    pub commands: Vec<Command>,
    /// The links whose sessions have something to read, or room to write.
    pub woken: SmallVec<[usize; 2]>,
    pub news: Vec<(usize, News)>,
}

#[derive(Default)]
struct Inner {
    mail: Mail,
    /// There is none while it is awake.
    driver: Option<Waker>,
    is_closed: bool,
}

#[derive(Clone, Default)]
pub struct Mailbox(Arc<Mutex<Inner>>);

impl Mailbox {
    fn lock(&self) -> MutexGuard<'_, Inner> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn post(&self, add: impl FnOnce(&mut Mail)) {
        let mut inner = self.lock();
        if !inner.is_closed {
            add(&mut inner.mail);
        }
        let driver = inner.driver.take();
        drop(inner);
        driver.into_iter().for_each(Waker::wake);
    }

    /// If the driver is gone, the command is dropped.
    pub fn command(&self, command: Command) {
        // Its callback may own a client, whose drop posts again. So that must happen outside the lock.
        let mut command = Some(command);
        self.post(|mail| mail.commands.extend(command.take()));
    }

    pub fn tell(&self, link: usize, news: News) {
        let mut news = Some((link, news));
        self.post(|mail| mail.news.extend(news.take()));
    }

    /// What wakes the driver on behalf of one link's session.
    pub fn waker(&self, link: usize) -> Waker {
        Arc::new(LinkWaker { mailbox: self.clone(), link }).into()
    }
}

/// The driver's end.
pub struct Recipient(pub Mailbox);

impl Recipient {
    /// Takes all that has come. Anything later wakes the task.
    pub fn take(&self, context: &Context<'_>) -> Mail {
        let mut inner = self.0.lock();
        inner.driver = Some(context.waker().clone());
        take(&mut inner.mail)
    }
}

impl Drop for Recipient {
    fn drop(&mut self) {
        let closed = Inner { is_closed: true, ..Inner::default() };
        let _unread = std::mem::replace(&mut *self.0.lock(), closed);
    }
}

struct LinkWaker {
    mailbox: Mailbox,
    link: usize,
}

impl Wake for LinkWaker {
    fn wake(self: Arc<Self>) {
        self.mailbox.post(|mail| {
            if !mail.woken.contains(&self.link) {
                mail.woken.push(self.link);
            }
        });
    }
}
