//! The periods of heartbeats, and the timeouts that follow from them.

use std::time::Duration;

/// Fails the build unless each duration is shorter than the next.
macro_rules! assert_ascending {
    ($only:expr) => {};
    ($shorter:expr, $longer:expr $(, $rest:expr)*) => {
        const _: () = assert!($shorter.as_nanos() < $longer.as_nanos());
        assert_ascending!($longer $(, $rest)*);
    };
}

const fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// The time in which `count` heartbeats fail to come. The last one is given most of a period to be late.
const fn missed(count: u32, period: Duration) -> Duration {
    period.saturating_mul(count).saturating_sub(period.checked_div(5).unwrap())
}

// A request's deadlines, from the innermost layer to the outermost. Each layer gives up before the one around
// it does, so that the caller gets the most exact error that is known.

/// The API promises an answer to every request within this time.
pub const REQUEST_DEADLINE: Duration = Duration::from_secs(5);
/// The gateway's logic answers every call within this time.
pub const GATEWAY_CALL_TIMEOUT: Duration = REQUEST_DEADLINE.saturating_sub(millis(600));
/// The API server answers by this time whatever else happens, which leaves the rest for the network.
pub const API_RESPONSE_TIMEOUT: Duration = REQUEST_DEADLINE.saturating_sub(millis(200));
/// A client gives a gateway up when the promised answer is overdue.
pub const CLIENT_ATTEMPT_TIMEOUT: Duration = REQUEST_DEADLINE.saturating_add(millis(500));

/// A request that finds the cluster full waits this long for room, counted from its arrival, and is then refused.
pub const QUEUE_DEADLINE: Duration = millis(140);

/// An ordinary failover is over well within this time. A gateway treats anything longer as an outage.
pub const FAILOVER_MAX: Duration = millis(1_200);
/// A read barrier outlasts a failover, so that a read fails only in an outage.
pub const READ_BARRIER_TIMEOUT: Duration = FAILOVER_MAX.saturating_add(millis(300));

assert_ascending!(READ_BARRIER_TIMEOUT, GATEWAY_CALL_TIMEOUT, API_RESPONSE_TIMEOUT, REQUEST_DEADLINE);

/// A broker has held up the log if one of its requests takes longer than this. Anything shorter may be the machines' fault.
pub const HOLDUP_MIN: Duration = FAILOVER_MAX;
/// Or if those that wait in the log together take this long. An honest broker's may take a second when executors fail.
pub const JOINT_HOLDUP_MIN: Duration = Duration::from_secs(3);
/// A broker that has held up the log is limited for so many times as long, which leaves the others' p99 alone.
pub const PENALTY_FACTOR: u32 = 100;

// A gateway learns from the results themselves what it does not learn of as a holdup.
assert_ascending!(HOLDUP_MIN, JOINT_HOLDUP_MIN, GATEWAY_CALL_TIMEOUT);

// Heartbeats, each with the silence after which its listeners take the sender to be gone.

/// Every sequencer tells resolvers and archives this often who leads, and gateways ask it as often.
pub const SEQUENCER_STATUS_PERIOD: Duration = millis(20);
/// A sequencer is not counted on after three missed statuses.
pub const SEQUENCER_TIMEOUT: Duration = missed(3, SEQUENCER_STATUS_PERIOD);
/// A gateway gives a sequencer up sooner, once two pings are unanswered. The gateway counts as cut off only when it has
/// given up all of them, and its clients must then still have the time to move.
pub const SEQUENCER_PING_TIMEOUT: Duration = missed(2, SEQUENCER_STATUS_PERIOD);
/// When a commit, or a committed entry, is this much overdue, it is sought through a second sequencer too. Doing so
/// needlessly costs only a few messages.
pub const LOG_HEDGE_DELAY: Duration = millis(20);

/// A resolver tells the gateways this often how far it has executed.
pub const RESOLVER_PROGRESS_PERIOD: Duration = millis(25);
/// A gateway stops counting on a resolver after three missed reports of progress.
pub const RESOLVER_TIMEOUT: Duration = missed(3, RESOLVER_PROGRESS_PERIOD);
/// How often a resolver tells a gateway which of its reads are queued, while any are.
pub const QUEUED_READS_PERIOD: Duration = millis(8);
/// A gateway asks the next node once one has said nothing of a small query for this long.
pub const QUERY_SILENCE_MAX: Duration = millis(20);
assert_ascending!(QUEUED_READS_PERIOD.saturating_mul(2), QUERY_SILENCE_MAX);

/// A resolver tells the other this often how far it has come.
pub const RESOLVER_HEARTBEAT_PERIOD: Duration = millis(15);
/// A resolver stops counting on the other's blocks after three missed heartbeats.
pub const RESOLVER_PEER_TIMEOUT: Duration = missed(3, RESOLVER_HEARTBEAT_PERIOD);

/// An executor tells the resolvers this often which shard it holds.
pub const EXECUTOR_HEARTBEAT_PERIOD: Duration = millis(100);
/// A resolver sends no more work to an executor after four missed heartbeats.
pub const EXECUTOR_TIMEOUT: Duration = missed(4, EXECUTOR_HEARTBEAT_PERIOD);

/// An archive tells its peers and the resolvers this often what it holds.
pub const ARCHIVE_HEARTBEAT_PERIOD: Duration = millis(100);
/// What an archive said that it holds is believed for ten of its heartbeats.
pub const ARCHIVE_TIMEOUT: Duration = ARCHIVE_HEARTBEAT_PERIOD.saturating_mul(10);

/// Executors are many, and need an archive's heartbeat only to judge their own health, so they get fewer.
pub const ARCHIVE_HEARTBEAT_PERIOD_FOR_EXECUTORS: Duration = ARCHIVE_HEARTBEAT_PERIOD.saturating_mul(4);

/// A node is healthy only while it has all that there was this long ago.
pub const HEALTHY_LAG_MAX: Duration = Duration::from_secs(4);
/// A longer silence may have left old messages waiting on a link, and so long is ample to read them all.
pub const BACKLOG_TIME: Duration = Duration::from_secs(1);
assert_ascending!(ARCHIVE_HEARTBEAT_PERIOD_FOR_EXECUTORS.saturating_mul(2), BACKLOG_TIME);
// Neither a failover nor a few lost heartbeats make a node unhealthy.
assert_ascending!(
    FAILOVER_MAX
        .saturating_add(ARCHIVE_HEARTBEAT_PERIOD_FOR_EXECUTORS.saturating_mul(4))
        .saturating_add(BACKLOG_TIME),
    HEALTHY_LAG_MAX
);

/// A node is far behind if it lacks so many entries, which are a quarter of a second of a busy log.
pub const FAR_BEHIND_ENTRIES: u64 = 1024;
/// Nobody waits for such a node, so it gives a source of blocks at least this long.
pub const FAR_BEHIND_TIMEOUT: Duration = Duration::from_secs(2);

/// A resolver renews its subscription to the log this often.
pub const LOG_SUBSCRIPTION_PERIOD: Duration = millis(100);
/// A sequencer forgets a subscriber after five missed renewals.
pub const LOG_SUBSCRIPTION_TIMEOUT: Duration = LOG_SUBSCRIPTION_PERIOD.saturating_mul(5);

/// No node renews the venue's lease in the store more often than this. A renewal also shows whose the store is.
pub const LEASE_RENEWAL_PERIOD: Duration = Duration::from_secs(1);
/// A sequencer goes by the store's word alone once the base ledger has been silent for this long.
pub const LEASE_LEDGER_TIMEOUT: Duration = LEASE_RENEWAL_PERIOD.saturating_mul(5);
/// The shortest lease leaves as long again to turn to the store. A recovery takes the venue to have stopped when nobody has
/// renewed the lease there for this long.
pub const LEASE_TERM_MIN: Duration = LEASE_LEDGER_TIMEOUT.saturating_mul(2);
/// A recovery must wait about this many slots for finality anyway, so a lease of as many costs it nothing.
pub const LEASE_SLOTS: u32 = 5;

/// For how long a sequencer may acknowledge after it has asked whether its generation is the venue's, and was told so.
pub fn lease_term(slot: Duration) -> Duration {
    slot.saturating_mul(LEASE_SLOTS).clamp(LEASE_TERM_MIN, Duration::from_secs(60))
}

/// How often an archive renews the lease in a store that works. Each time costs money, and a version in a bucket that
/// keeps those. But a recovery watches for only [`LEASE_TERM_MIN`], and must not miss a venue that runs.
pub fn store_renewal_period(slot: Duration) -> Duration {
    (lease_term(slot) / 12).clamp(LEASE_RENEWAL_PERIOD, LEASE_TERM_MIN / 2)
}

/// However long a venue has been idle, an archive looks this often at where the backup and the tables end.
pub const IDLE_POLL_PERIOD_MAX: Duration = Duration::from_secs(60);
/// And it rests no longer than this between two readings of all that the store holds.
pub const IDLE_CHECK_PAUSE_MAX: Duration = Duration::from_secs(600);

/// Every node sends the gateways its health and metrics this often.
pub const REPORT_PERIOD: Duration = millis(500);
/// A node looks this often at how full its disk is.
pub const DISK_CHECK_PERIOD: Duration = millis(100);
/// The status shows a node as down after three missed reports.
pub const REPORT_TIMEOUT: Duration = REPORT_PERIOD.saturating_mul(3);

// A gateway must notice that a node is gone, and find another, well before it declares an outage.
assert_ascending!(LOG_HEDGE_DELAY, SEQUENCER_PING_TIMEOUT, SEQUENCER_TIMEOUT);
assert_ascending!(SEQUENCER_TIMEOUT.saturating_mul(2), FAILOVER_MAX);
assert_ascending!(RESOLVER_TIMEOUT.saturating_mul(2), FAILOVER_MAX);
