//! A thread for the dear calls of reads. A call cannot be interrupted, and may take a quarter of a second.
//!
//! The state stays with the resolver's thread, which answers the call's questions in its next pass.

use std::{
    cell::OnceCell,
    sync::{
        Arc,
        mpsc::{Receiver, RecvTimeoutError, Sender, TryRecvError, channel},
    },
    time::{Duration, Instant},
};

use keelhaul_clearing::{RuleId, View, answer};
use keelhaul_rule_engine::Runner;
use keelhaul_rules::{Arguments, HostCall, Module};

use super::Ending;

type Job = Box<dyn FnOnce() + Send>;

/// It runs one call at a time, so it takes one more core at most.
#[derive(Default)]
pub(crate) struct Sideline {
    queue: OnceCell<Sender<Job>>,
    /// Each call holds a copy until it has ended.
    ticket: Arc<()>,
}

enum Event {
    Asked(HostCall),
    Ended(Ending),
}

/// A call on the sideline. If it is dropped, it is not begun, or is abandoned at its next question.
pub(super) struct SideCall {
    events: Receiver<Event>,
    /// The next of those, if it has been taken already.
    next: Option<Event>,
    replies: Sender<i64>,
    /// What it has been told, which may be of several states.
    pub answers: Vec<(HostCall, i64)>,
}

impl Sideline {
    pub(super) fn is_idle(&self) -> bool {
        Arc::strong_count(&self.ticket) == 1
    }

    pub(super) fn begin(&self, rule: RuleId, module: Module, arguments: Arguments) -> SideCall {
        let ((report, events), (replies, replied)) = (channel(), channel());
        let ticket = self.ticket.clone();
        let job = move || {
            if replied.try_recv() == Err(TryRecvError::Disconnected) {
                return;
            }
            let mut host = |asked| report.send(Event::Asked(asked)).ok().and_then(|()| replied.recv().ok());
            let mut runner = Runner::new();
            let (run, timed) = runner.timed(|it| it.run(rule.0, &module, &arguments, &mut host));
            drop(ticket);
            _ = report.send(Event::Ended(Ending::of(run, &runner, timed.running)));
        };
        self.queue.get_or_init(start_thread).send(Box::new(job)).expect("the thread outlives its queue");
        SideCall { events, next: None, replies, answers: Vec::new() }
    }
}

fn start_thread() -> Sender<Job> {
    let (queue, jobs) = channel::<Job>();
    let thread = std::thread::Builder::new().name("dry-runs".into());
    thread.spawn(|| jobs.into_iter().for_each(|job| job())).expect("the process can start a thread");
    queue
}

impl SideCall {
    /// Whether it has asked a question, or has ended.
    pub fn has_news(&mut self) -> bool {
        self.next = self.next.take().or_else(|| self.events.try_recv().ok());
        self.next.is_some()
    }

    /// Answers its questions until it ends, or for this long.
    pub fn wait(&mut self, view: &impl View, time: Duration) -> Option<Ending> {
        let deadline = Instant::now() + time;
        loop {
            let left = deadline.saturating_duration_since(Instant::now());
            match self.next.take().map_or_else(|| self.events.recv_timeout(left), Ok) {
                Ok(Event::Asked(asked)) => {
                    let given = answer(view, asked);
                    self.answers.push((asked, given));
                    _ = self.replies.send(given);
                }
                Ok(Event::Ended(ending)) => return Some(ending),
                Err(RecvTimeoutError::Timeout) => return None,
                Err(RecvTimeoutError::Disconnected) => panic!("a call ends before its thread does"),
            }
        }
    }
}
