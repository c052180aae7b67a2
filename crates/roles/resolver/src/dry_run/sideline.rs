//! Threads for the dear calls of reads. A call cannot be interrupted, and may take a quarter of a second.
//!
//! The state stays with the resolver's thread, which answers the call's questions in its next pass.

use std::{
    cell::{LazyCell, OnceCell},
    collections::HashMap,
    sync::{
        Arc,
        mpsc::{Receiver, RecvTimeoutError, Sender, TryRecvError, channel},
    },
    time::{Duration, Instant},
};

use keelhaul_clearing::{BrokerId, RuleId, View, answer};
use keelhaul_rule_engine::{Runner, Timed};
use keelhaul_rules::{Arguments, HostCall, Module, ModuleHash, limits::COST_MAX, worst_case_time};

use super::{Ending, fair_queue::FairQueue};

/// This is twelve times what the dearest honest call takes.
const SLOW_CALL: Duration = Duration::from_millis(20);
/// For how long a slow call is held against its rule or its reader.
const SLOW_MEMORY: Duration = Duration::from_secs(60);

/// Each of its two threads runs one call at a time. The second has those of the rules and readers that have proved slow.
/// On each, the readers share the time equally, so quick calls pass those that wait.
#[derive(smart_default::SmartDefault)]
pub(crate) struct Sideline {
    first: OnceCell<Worker>,
    #[default(SLOW_CALL)]
    slow_call: Duration,
}

struct Worker {
    queue: Sender<(Job, Arc<()>)>,
    /// Each call holds a copy until it has ended, or is passed on.
    ticket: Arc<()>,
}

struct Job {
    reader: BrokerId,
    rule: RuleId,
    module: Module,
    arguments: Arguments,
    report: Sender<Event>,
    replied: Receiver<i64>,
}

#[derive(PartialEq, Eq, Hash)]
enum Culprit {
    Rule(ModuleHash),
    /// It made a quick rule trap, which is slow to explain.
    Reader(BrokerId),
}

enum Event {
    /// It is behind slow calls, and so is not worth waiting for.
    Queued,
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
        self.first.get().is_none_or(Worker::is_idle)
    }

    pub(super) fn begin(
        &self,
        reader: BrokerId,
        rule: RuleId,
        module: Module,
        arguments: Arguments,
    ) -> SideCall {
        let ((report, events), (replies, replied)) = (channel(), channel());
        let first = self.first.get_or_init(|| start_first(self.slow_call));
        first.push(Job { reader, rule, module, arguments, report, replied });
        SideCall { events, next: None, replies, answers: Vec::new() }
    }
}

/// It sorts a call only when that has its turn, so a whole queue of one slow rule's calls holds it up just once.
fn start_first(slow_call: Duration) -> Worker {
    let second = LazyCell::new(|| Worker::start(Job::run));
    let mut culprits = HashMap::<Culprit, Instant>::new();
    Worker::start(move |job, ticket| {
        culprits.retain(|_, since| since.elapsed() < SLOW_MEMORY);
        let (rule, reader) = (Culprit::Rule(job.module.hash()), Culprit::Reader(job.reader));
        if culprits.contains_key(&rule) || culprits.contains_key(&reader) {
            if !second.is_idle() {
                _ = job.report.send(Event::Queued);
            }
            second.push(job);
            return None;
        }
        let timed = job.run(ticket)?;
        if timed.own >= slow_call {
            let is_rules = timed.own.saturating_sub(timed.diagnosing) >= slow_call;
            culprits.insert(if is_rules { rule } else { reader }, Instant::now());
        }
        Some(timed)
    })
}

/// What a call counts against its reader. A pause of the process adds little, and one that a virtual machine takes for
/// processor time makes it no worse than the slowest call.
fn charge_for(timed: Timed) -> Duration {
    timed.elapsed.min(timed.running + SLOW_CALL).min(2 * worst_case_time(COST_MAX))
}

impl Worker {
    fn start(mut take: impl FnMut(Job, Arc<()>) -> Option<Timed> + Send + 'static) -> Self {
        let (queue, jobs) = channel::<(Job, Arc<()>)>();
        let work = move || {
            let mut waiting = FairQueue::default();
            loop {
                let awaited = waiting.is_empty().then(|| jobs.recv().ok()).flatten();
                awaited.into_iter().chain(jobs.try_iter()).for_each(|it| waiting.push(it.0.reader, it));
                let Some((job, ticket)) = waiting.pop() else { return };
                waiting.charge(job.reader, take(job, ticket).map_or(Duration::ZERO, charge_for));
            }
        };
        std::thread::Builder::new()
            .name("dry-runs".into())
            .spawn(work)
            .expect("the process can start a thread");
        Self { queue, ticket: Arc::default() }
    }

    fn is_idle(&self) -> bool {
        Arc::strong_count(&self.ticket) == 1
    }

    fn push(&self, job: Job) {
        self.queue.send((job, self.ticket.clone())).expect("the thread outlives its queue");
    }
}

impl Job {
    fn run(self, ticket: Arc<()>) -> Option<Timed> {
        let Self { rule, module, arguments, report, replied, .. } = self;
        if replied.try_recv() == Err(TryRecvError::Disconnected) {
            return None;
        }
        let mut host = |asked| report.send(Event::Asked(asked)).ok().and_then(|()| replied.recv().ok());
        let mut runner = Runner::new();
        let (run, timed) = runner.timed(|it| it.run(rule.0, &module, &arguments, &mut host));
        drop(ticket);
        _ = report.send(Event::Ended(Ending::of(run, &runner, timed.running)));
        Some(timed)
    }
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
                Ok(Event::Queued) | Err(RecvTimeoutError::Timeout) => return None,
                Err(RecvTimeoutError::Disconnected) => panic!("a call ends before its thread does"),
            }
        }
    }
}

#[test]
fn a_call_does_not_queue_behind_those_of_a_rule_that_has_proved_slow() {
    use super::tests::{DEAR_ARGUMENTS, obstruct, venue};

    let (serial, sideline) = (venue(), Sideline { slow_call: Duration::ZERO, ..Sideline::default() });
    let ends = |module| {
        let mut call = sideline.begin(BrokerId(1), RuleId(1), module, DEAR_ARGUMENTS);
        call.wait(serial.state(), Duration::from_secs(60)).is_some()
    };
    assert!(ends(serial.state().rule(RuleId(1)).unwrap().clone()));
    let _obstacle = obstruct(&sideline, serial.state());
    let quick =
        r#"(module (func (export "check") (param i64 i64 i64 i64 i64 i64 i64) (result i64) (i64.const 0)))"#;
    assert!(ends(Module::new(wat::parse_str(quick).unwrap().into())));
}

#[test]
fn a_reader_that_has_used_less_time_goes_first_among_the_slow_calls() {
    use super::tests::{DEAR_ARGUMENTS, obstruct, venue};

    let (serial, sideline) = (venue(), Sideline { slow_call: Duration::ZERO, ..Sideline::default() });
    let (state, minute) = (serial.state(), Duration::from_secs(60));
    let begin =
        |reader, module: &Module| sideline.begin(BrokerId(reader), RuleId(1), module.clone(), DEAR_ARGUMENTS);
    let slow = state.rule(RuleId(1)).unwrap();
    assert!((0..2).all(|_| begin(1, slow).wait(state, minute).is_some()));
    let obstacle = obstruct(&sideline, state);
    let [mut earlier, mut later] = [1, 2].map(|reader| begin(reader, slow));
    while !sideline.is_idle() {
        std::thread::yield_now();
    }
    assert!([&mut earlier, &mut later].iter_mut().all(|queued| queued.wait(state, Duration::ZERO).is_none()));
    drop(obstacle);
    // Whichever is begun asks a question, which nobody answers.
    while !earlier.has_news() && !later.has_news() {
        std::thread::yield_now();
    }
    assert!(later.has_news());
}

#[test]
fn a_pause_during_a_call_counts_little_against_its_reader() {
    let ms = Duration::from_millis;
    let charge = |elapsed, running| charge_for(Timed { elapsed, running, own: running, diagnosing: ms(0) });
    assert_eq!([charge(ms(50), ms(45)), charge(ms(2), ms(0))], [ms(50), ms(2)]);
    assert!(charge(ms(5_000), ms(45)) < ms(90));
    assert!(charge(ms(5_000), ms(5_000)) < ms(500));
}
