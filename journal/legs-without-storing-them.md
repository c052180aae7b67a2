# Legs without storing them

**The problem.** A trade reported an amount of 1,000,000 while its seller received 997,500, and no answer showed the fee or the rule's charge. On the demo, 16 of 65
accounts did not reconcile. Every entry needs its legs. But legs are known only inside execution, where the highest rates leave 250 ns for a whole transaction, and
nothing may be added to the base ledger.

## The options

Only the last was built. The figures for the others are arithmetic, from a workload that has about two legs a transaction.

| legs come from | costs the resolver | costs every archive | and |
|---|---|---|---|
| the block, which carries them all | encoding two legs, as much again as its writes | about 25 bytes more a transaction on disk, or 10 GB for a day's backlog | simple |
| executing again on the archive, with the rules' verdicts in the block | a verdict for each call of a rule | the whole state in memory, and checkpoints of its own, since storing may lag by hours | The feed would lag whenever that execution did. |
| **the transaction and its result, laid out again** | a few bytes for a charge or a group, and nothing otherwise | the same few bytes | The reader needs each asset's terms. |

## What made the last one possible

Nearly everything in a leg is in the transaction or its result. What is left is of two kinds.

- **The asset's cash, issuer and fee.** No operation changes them. So they need not be known *as of* the transaction: any later state will do, and a gateway asks a resolver
  once and keeps the answer. The same holds for an account's broker, which decides who sees what.
- **What only execution saw:** a rule's charge, the amounts inside a group, and which member of a group failed. That is the
  [`Detail`](../crates/core/clearing/src/legs.rs), and a block lists it for the transactions that have one.

So legs can be derived for any block, alone, by anyone, with no state that has to keep pace with the log.

The risk of deriving them is a second copy of what a transaction does. There is none: execution itself gets its legs from the same function, `lay_out`, and differs only in
trying them. The vectors' `.legs` files check that function, and the reconciliation test checks that legs add up to the balances that execution left.

## Time

The leader of the sequencers stamps each bundle as it appends it, and the registry keeps the greatest stamp so far. A time is thus part of the log, the same on every node,
and never decreases when a leader with a slower clock takes over. A gateway's clock was the other candidate, but then any one of many machines could move the time.

At first a leader whose clock jumped *ahead* pinned the time there until the real time had caught up. We accepted that while only people read it, but keys now expire by it,
so one bad clock could have ended every such key for good. In a test, a jump of a day moved the log's time by that day.

| remedy | why not |
|---|---|
| limit each stamp's step from the one before | An idle weekend is a large step too. |
| measure the wall clock against the leader's monotonic one | It misses a clock that was wrong when the process started, which is the usual way. |
| followers reject entries from the future | It puts clocks into consensus, where a follower's bad clock could stop commits. |
| **the leader caps its stamp at a second past what a majority's clocks have shown** | |

Each sequencer tells the others its time five times a second, so it costs a commit nothing. A leader appends no bundle until it has heard enough of them, which matters only after a cold start.

## Legs in a result

A result goes from a resolver straight to the gateway, and carries no details. Sending them always would tax every broker for the few that ask. So a submission with
`"legs": true` [follows the log](the-feed.md) as a feed does, and is answered when its entries pass by. It waits a little longer, and it needs an archive.

With no archive up, such a submission used to be sequenced and then answered `outcome_unknown`, which a broker without a stream cannot safely resend. Answering without the legs would
look like a transaction that moved nothing, to any client that does not tell a missing list from an empty one. So the gateway now refuses it beforehand, and the doubt is left only
for the 1.5 s in which it has yet to notice that the last archive is gone.
