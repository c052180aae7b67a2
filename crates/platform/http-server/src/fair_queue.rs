//! Decides whose step runs next on a port's threads.
//!
//! A *step* is one poll of a task. This is start-time fair queueing: of the [`Share`]s that have a step waiting, the one
//! that has had the least time goes first. So no client can delay another by asking for more, and no time goes unused.
//!
//! Within a share, work that is under way goes before new requests, so a backlog stands in one place, where its age is
//! known. New requests that have missed the deadline are marked to be shed. A stall of the process does not count
//! towards it, as no client is to blame for that. Work that never ends, as a busy connection's, goes before a late
//! request only once.
//!
//! Every request is owed an answer in time, and even a refusal takes half as long as serving it. So a broker whose backlog
//! is about to miss that may borrow time from the others, to refuse it. Anybody can make a backlog, so each has only a
//! little [`Credit`].
//!
//! Two things cannot be shared by taking turns: the network, and a thread during one long step. Those are counted in a
//! token bucket for each share, and a share that has emptied its bucket is held back.

use std::{
    collections::{BTreeSet, VecDeque},
    mem::{replace, take},
    time::{Duration, Instant},
};

use keelhaul_timing::{GATEWAY_CALL_TIMEOUT, QUEUE_DEADLINE, REQUEST_DEADLINE};
use rustc_hash::FxHashMap;

use crate::Owner;

/// A bucket holds this much time. A share that has used half of it is *heavy*.
const BURST: Duration = Duration::from_millis(100);
/// No share is held back for longer than this at once, so that its calls can still be answered in time.
const HOLD_MAX: Duration = Duration::from_secs(1);
/// A share keeps its place for this long while it has steps waiting. So an answer is written as soon as it is made,
/// and not after all the others have been made too.
const QUANTUM: Duration = Duration::from_micros(100);
/// A share that is hurried queues as if it had had this much less time. That puts it before those that have had about as
/// much, and gains it nothing in the long run.
const HEAD_START: Duration = Duration::from_micros(200);
/// Each step moves the mean time of a step by one part in so many.
const STEP_TIME_SAMPLES: u32 = 64;
/// If no thread has asked for a step for this long, the process has stood still, or nothing was waiting.
const STALL_MIN: Duration = Duration::from_millis(50);
/// A shorter backlog is served about as soon as it could be refused.
const SHED_BACKLOG_MIN: usize = 64;
/// However many requests are late, a share gets to serve one after shedding this many.
const SHED_IN_A_ROW_MAX: u32 = 4;
/// An owner's calls are *urgent* once the oldest has waited this long. All such together weigh half as much as the others.
const URGENT: Duration = GATEWAY_CALL_TIMEOUT.checked_div(2).unwrap();
const SHED_IN_A_ROW_URGENT_MAX: u32 = 32;
/// A new connection takes up to four steps to bring its first request, so each is late after this long.
const NEWCOMER_DEADLINE: Duration = QUEUE_DEADLINE.checked_div(4).unwrap();
/// After this long it is marked to be shed. Most steps from empty pools are served sooner.
const NEWCOMER_OVERDUE: Duration = QUEUE_DEADLINE.saturating_mul(2);
/// After this long the newcomers weigh as much as all the others, if they are brokers. Four times as many may wait
/// unseen behind them, in the kernel, and so for four times as long.
const NEWCOMER_URGENT: Duration = URGENT.checked_div(4).unwrap();
/// A newcomer that shows a key vouches for this many steps, of which only so many are saved up.
const STEPS_PER_KEY: u32 = 4;
const VOUCHED_STEPS_MAX: u32 = 256;
/// Credit comes back as time passes, and so much can be saved up.
const CREDIT_MAX: Duration = Duration::from_secs(4);
/// An urgent step costs this many times as long as it takes. A sixteenth of a thread refuses a connection's calls in time.
const URGENT_PRICE: u32 = 16;
/// So one owner's keys vouch for 50 newcomers a second.
const VOUCHING_PRICE: Duration = Duration::from_millis(20);
/// A busy port may take this many times as long as a standstill lasted to catch up.
const CATCH_UP_FACTOR: u32 = 20;
/// The newcomers may be every broker at once, so they weigh as much as one in so many of the shares that wait.
/// With much more they make the calls of open connections late, and each late call brings another newcomer.
const NEWCOMERS_PART: usize = 16;

/// Whose work a step is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Share {
    /// Connections that have made no request yet. Only a key can show who is to blame for their wait.
    Newcomers,
    /// Those that have shown no key.
    Strangers,
    /// Strangers who send or fetch much. They queue apart, so that a check of health does not wait behind them.
    BulkStrangers,
    /// An owner's submissions and reads.
    Calls(Owner),
    /// Its statements and pages of the log, which must not delay its trading.
    History(Owner),
    /// Its feeds, which must not delay either.
    Feeds(Owner),
    /// Work for which several owners may be waiting, and which none of them must be able to slow.
    Common,
}

/// A step that may run now. It must be given back to [`FairQueue::finish`].
pub(crate) struct Turn<Step> {
    pub step: Step,
    pub since: Instant,
    pub is_shed: bool,
    pub claim: Claim,
}

#[derive(Clone, Copy)]
pub(crate) struct Claim {
    pub share: Share,
    is_limited: bool,
}

/// What a share may still borrow, as the time at which all of that will have come back.
struct Credit(Instant);

impl Credit {
    /// Pays if any is left, and says whether there was.
    fn pay(&mut self, price: Duration, now: Instant) -> bool {
        let is_left = self.0 < now + CREDIT_MAX;
        if is_left {
            self.0 = self.0.max(now) + price;
        }
        is_left
    }
}

struct Account<Step> {
    /// Each step with the time since which it has waited.
    under_way: VecDeque<(Instant, Step)>,
    new: VecDeque<(Instant, Step)>,
    /// The time that it has had, on the queue's virtual clock.
    served: Duration,
    /// What it has had besides, within its quantum.
    uncharged: Duration,
    /// Whether it has a head start, until it is next charged.
    is_hurried: bool,
    /// When its bucket will be full again.
    paid_up_at: Instant,
    running: usize,
    shed_in_a_row: u32,
    /// How many of the steps under way still go before the next late request, or the newest newcomer.
    ahead: usize,
    is_urgent: bool,
    for_backlog: Credit,
    for_newcomers: Credit,
}

pub(crate) struct FairQueue<Step> {
    accounts: FxHashMap<Share, Account<Step>>,
    /// The shares that have a step waiting, each after its [`Account::rank`].
    waiting: BTreeSet<(Duration, Share)>,
    /// A share that was idle goes on from here, and so saves nothing up.
    virtual_clock: Duration,
    mean_step_time: Duration,
    /// When a thread last asked for a step, or the time at which it was told to come back.
    attended_until: Instant,
    /// Until when newcomers may be late because the process has stood still.
    excused_until: Instant,
    /// How many more of their steps count as brokers' work.
    vouched_steps: u32,
    urgent_shares: usize,
    threads: usize,
    /// Half of the threads are kept for shares that are not heavy, and run on less than a quarter. This is what is free
    /// of the other half.
    limited_threads: usize,
}

impl<Step> FairQueue<Step> {
    pub fn new(threads: usize) -> Self {
        let (accounts, waiting, virtual_clock, mean_step_time) = Default::default();
        Self {
            accounts,
            waiting,
            virtual_clock,
            mean_step_time,
            attended_until: Instant::now(),
            excused_until: Instant::now(),
            vouched_steps: 0,
            urgent_shares: 0,
            threads,
            limited_threads: threads.div_ceil(2),
        }
    }

    pub fn push(&mut self, share: Share, is_new: bool, since: Instant, step: Step) {
        let account = self.accounts.entry(share).or_insert_with(|| Account::new(since));
        if account.is_empty() {
            account.served = account.served.max(self.virtual_clock);
            self.waiting.insert((account.rank(), share));
        }
        let is_new = is_new && share != Share::Newcomers;
        (if is_new { &mut account.new } else { &mut account.under_way }).push_back((since, step));
    }

    /// Gives a share that has a step waiting a head start.
    pub fn hurry(&mut self, share: Share) {
        let account = self.accounts.get_mut(&share).expect("a share with a step has an account");
        self.waiting.remove(&(account.rank(), share));
        account.is_hurried = true;
        self.waiting.insert((account.rank(), share));
    }

    /// Puts the step that has just joined those under way before the others.
    pub fn put_newest_first(&mut self, share: Share) {
        let account = self.accounts.get_mut(&share).expect("a share with a step has an account");
        account.under_way.rotate_right(1);
    }

    /// The next step. If none may run, the error says when the first share that is held back may go on.
    pub fn next(&mut self, now: Instant) -> Result<Turn<Step>, Option<Instant>> {
        self.discount_stall(now);
        let mut released_at = None::<Instant>;
        let found = self.waiting.iter().find_map(|&(served, share)| {
            let account = &self.accounts[&share];
            if account.debt(now) > BURST {
                released_at = released_at.into_iter().chain([account.paid_up_at - BURST]).min();
                return None;
            }
            let is_heavy = account.debt(now) > BURST / 2;
            let is_limited = is_heavy || account.running >= self.threads.div_ceil(4);
            (!is_limited || self.limited_threads > 0).then_some((served, Claim { share, is_limited }))
        });
        let Some((served, claim)) = found else {
            self.attended_until = released_at.unwrap_or(now);
            return Err(released_at);
        };
        let account = self.accounts.get_mut(&claim.share).expect("it was just found");
        let ((since, step), is_shed) = if claim.share == Share::Newcomers {
            let (step, is_overdue) = account.pop_newcomer(now);
            // Otherwise they are late behind the flood of one broker, or of strangers, and are not to blame.
            let are_many_brokers = self.vouched_steps >= VOUCHED_STEPS_MAX / 2;
            (step, is_overdue && are_many_brokers && now > self.excused_until)
        } else {
            let step = account.pop(now);
            let is_urgent = matches!(claim.share, Share::Calls(_)) && age(&account.new, now) > URGENT;
            self.urgent_shares += usize::from(is_urgent);
            self.urgent_shares -= usize::from(replace(&mut account.is_urgent, is_urgent));
            step
        };
        account.running += 1;
        if account.is_empty() {
            self.waiting.remove(&(served, claim.share));
        }
        self.limited_threads -= usize::from(claim.is_limited);
        self.virtual_clock = self.virtual_clock.max(served);
        Ok(Turn { step, since, is_shed, claim })
    }

    /// If the process has stood still, takes that time off the waits of the new requests.
    fn discount_stall(&mut self, now: Instant) {
        let stall = now.saturating_duration_since(replace(&mut self.attended_until, now));
        if stall < STALL_MIN {
            return;
        }
        for (_, share) in &self.waiting {
            let account = self.accounts.get_mut(share).expect("a share with a step has an account");
            account.new.iter_mut().for_each(|(since, _)| *since = now.min(*since + stall));
        }
    }

    /// How long one thread would take for the steps that wait and are not held back.
    pub fn backlog(&self, now: Instant) -> Duration {
        let accounts = self.waiting.iter().map(|(_, share)| &self.accounts[share]);
        let steps = accounts.filter(|it| it.debt(now) <= BURST).map(|it| it.under_way.len() + it.new.len());
        self.mean_step_time * steps.sum::<usize>() as u32
    }

    /// Takes out the waiting steps that are no longer wanted.
    pub fn extract(&mut self, is_unwanted: impl Fn(&Step) -> bool) -> Vec<(Instant, Step)> {
        let mut extracted = Vec::new();
        self.waiting.retain(|(_, share)| {
            let account = self.accounts.get_mut(share).expect("a share with a step has an account");
            for steps in [&mut account.under_way, &mut account.new] {
                let (unwanted, wanted) = steps.drain(..).partition(|(_, step)| is_unwanted(step));
                *steps = wanted;
                extracted.extend(unwanted);
            }
            self.urgent_shares -= usize::from(account.is_empty() && take(&mut account.is_urgent));
            !account.is_empty()
        });
        extracted
    }

    /// Notes that the process has stood still for this long, during which every call has opened a connection.
    pub fn excuse_newcomers(&mut self, standstill: Duration, now: Instant) {
        if standstill >= STALL_MIN {
            self.excused_until =
                self.excused_until.max(now + REQUEST_DEADLINE.min(CATCH_UP_FACTOR * standstill));
        }
    }

    /// Notes that a newcomer has turned out to be this owner's.
    pub fn vouch_for_newcomers(&mut self, owner: Owner, now: Instant) {
        let account = self.accounts.entry(Share::Calls(owner)).or_insert_with(|| Account::new(now));
        if account.for_newcomers.pay(VOUCHING_PRICE, now) {
            self.vouched_steps = VOUCHED_STEPS_MAX.min(self.vouched_steps + STEPS_PER_KEY);
        }
    }

    /// Charges a step the time that it took.
    pub fn finish(&mut self, Claim { share, is_limited }: Claim, time: Duration) {
        let account = self.accounts.get_mut(&share).expect("a share with a step has an account");
        self.mean_step_time = (self.mean_step_time * (STEP_TIME_SAMPLES - 1) + time) / STEP_TIME_SAMPLES;
        self.limited_threads += usize::from(is_limited);
        account.running -= 1;
        let shares = self.waiting.len();
        let weight = if share == Share::Newcomers {
            let is_urgent =
                self.vouched_steps > 0 && age(&account.under_way, self.attended_until) > NEWCOMER_URGENT;
            self.vouched_steps = self.vouched_steps.saturating_sub(1);
            if is_urgent { shares } else { shares / NEWCOMERS_PART }
        } else if account.is_urgent && account.for_backlog.pay(URGENT_PRICE * time, self.attended_until) {
            shares.saturating_sub(self.urgent_shares) / (2 * self.urgent_shares)
        } else {
            1
        };
        account.uncharged += time / weight.max(1) as u32;
        if account.uncharged < QUANTUM && !account.is_empty() {
            return;
        }
        let served = account.served.max(self.virtual_clock) + take(&mut account.uncharged);
        if self.waiting.remove(&(account.rank(), share)) {
            self.waiting.insert((served, share));
        } else if self.waiting.is_empty() {
            self.virtual_clock = served;
        }
        (account.served, account.is_hurried) = (served, false);
    }

    /// Takes from a share's bucket. The shares that are held back divide one bucket's refill among them.
    pub fn spend(&mut self, share: Share, time: Duration, now: Instant) {
        // The venue must be able to stop an abuse, and a newcomer may be any broker.
        if matches!(share, Share::Calls(0) | Share::Newcomers | Share::Common) {
            return;
        }
        let debt = self.accounts.get(&share).map_or(Duration::ZERO, |account| account.debt(now));
        let is_held = |&&(_, other): &&(_, Share)| other != share && self.accounts[&other].debt(now) > BURST;
        let sharers = if debt > BURST / 2 { self.waiting.iter().filter(is_held).count() + 1 } else { 1 };
        let account = self.accounts.entry(share).or_insert_with(|| Account::new(now));
        account.paid_up_at = now + (debt + time * sharers as u32).min(BURST + HOLD_MAX);
    }
}

impl<Step> Account<Step> {
    fn new(now: Instant) -> Self {
        Self {
            under_way: VecDeque::new(),
            new: VecDeque::new(),
            served: Duration::ZERO,
            uncharged: Duration::ZERO,
            is_hurried: false,
            paid_up_at: now,
            running: 0,
            shed_in_a_row: 0,
            ahead: 0,
            is_urgent: false,
            for_backlog: Credit(now),
            for_newcomers: Credit(now),
        }
    }

    /// The lower this is, the sooner it is served.
    fn rank(&self) -> Duration {
        if self.is_hurried { self.served.saturating_sub(HEAD_START) } else { self.served }
    }

    fn is_empty(&self) -> bool {
        self.under_way.is_empty() && self.new.is_empty()
    }

    fn debt(&self, now: Instant) -> Duration {
        self.paid_up_at.saturating_duration_since(now)
    }

    /// While newcomers are late, every other step is the newest. A client that gives up on a late call connects again,
    /// so if all were served in order, all could be served too late for ever. Those that are overdue go several in a
    /// row, and are marked.
    fn pop_newcomer(&mut self, now: Instant) -> ((Instant, Step), bool) {
        let waited = age(&self.under_way, now);
        let is_overdue = waited > NEWCOMER_OVERDUE;
        let takes_newest = waited > NEWCOMER_DEADLINE && self.ahead == 0;
        let in_a_row = if is_overdue { SHED_IN_A_ROW_MAX as usize } else { 1 };
        self.ahead = if takes_newest { in_a_row } else { self.ahead.saturating_sub(1) };
        let step = if takes_newest { self.under_way.pop_back() } else { self.under_way.pop_front() };
        (step.expect("a waiting share has a step"), is_overdue && !takes_newest)
    }

    /// A step, and whether its request is to be shed.
    ///
    /// If requests come faster than they can be refused, then first in, first out would serve none in time. So while
    /// the oldest is late, a share goes in rounds: it sheds a few, runs the steps that are under way by then, and serves
    /// the newest request.
    fn pop(&mut self, now: Instant) -> ((Instant, Step), bool) {
        let (is_late, is_long) = (age(&self.new, now) > QUEUE_DEADLINE, self.new.len() >= SHED_BACKLOG_MIN);
        let in_a_row_max = if self.is_urgent { SHED_IN_A_ROW_URGENT_MAX } else { SHED_IN_A_ROW_MAX };
        let is_shed = is_late && is_long && self.shed_in_a_row < in_a_row_max;
        if is_shed || !is_late {
            self.ahead = self.under_way.len();
            self.shed_in_a_row = if is_shed { self.shed_in_a_row + 1 } else { 0 };
        }
        let step = if is_shed {
            self.new.pop_front()
        } else if self.ahead > 0 && !self.under_way.is_empty() {
            self.ahead -= 1;
            self.under_way.pop_front()
        } else {
            (self.shed_in_a_row, self.ahead) = (0, self.under_way.len());
            if is_late && is_long { self.new.pop_back() } else { self.new.pop_front() }
        };
        (step.expect("a waiting share has a step"), is_shed)
    }
}

/// How long the first of some steps has waited.
fn age<Step>(steps: &VecDeque<(Instant, Step)>, now: Instant) -> Duration {
    steps.front().map_or(Duration::ZERO, |&(since, _)| now.saturating_duration_since(since))
}

#[cfg(test)]
mod tests;
