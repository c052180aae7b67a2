# The journal

One file for each key decision: the problem and how we knew of it, the options with their numbers, the wrong guesses, and the choice.
An entry is a record, and its figures are those of its day. [The architecture](../docs/internals/architecture.md) and [Performance](../docs/performance.md) say what holds now.
An entry that has been overtaken says so at its top, and links to its successor. Designs that lost are kept, runnable, in [experiments/](../experiments/README.md).

If you read only a few, read these, in this order:

1. [The resolver holds the whole state](whole-state-resolver.md): why only rules are executed speculatively.
2. [Guarded deltas](guarded-deltas.md): why a hot account costs nothing.
3. [Two active resolvers](two-active-resolvers.md): doing work twice in place of detecting failures.
4. [Restarting without trusting the disk](restarting-without-trusting-the-disk.md): where Keelhaul is stricter than Raft.
5. [Posting without memory](posting.md): how each batch reaches the ledger exactly once.
6. [Admission by measurement](admission-by-measurement.md): serving every honest broker, and refusing the flooder. [Refusing on evidence](refusing-on-evidence.md) and [Late rather than refused](late-rather-than-refused.md) mend it for noisy machines.

[The bugs of 0.3](bugs/README.md) have a page each, and [what their repairs cost](what-the-repairs-cost.md) is summed up.

## All entries

**The repairs of version 0.6**

- [A revoked key behind a cut](a-revoked-key-behind-a-cut.md)
- [A third review of changed tests, and of three arguments](a-third-review-of-changed-tests.md)
- [Carrying the minute](carrying-the-minute.md)
- [Copying blocks](copying-blocks.md)
- [Dry runs that resume](dry-runs-that-resume.md)
- [What executors do beside their rules](executors-beside-their-rules.md)
- [Keeping a close](keeping-a-close.md)
- [Less for the archives to do](less-for-the-archives.md)
- [Feature level 5](level-5.md)
- [Making a close again](making-a-close-again.md)
- [Marks in the ISO 20022 stream](marks-in-the-iso-stream.md)
- [One rule for CSV](one-rule-for-csv.md)
- [Other allocators](other-allocators.md)
- [Past the library](past-the-library.md)
- [Pruning the codec's segment](pruning-the-codecs-segment.md)
- [Readmitting without a quorum](readmitting-without-a-quorum.md)
- [Records that only grow](records-that-only-grow.md)
- [Searching past removed keys](searching-past-removed-keys.md)
- [Skipping a rule's loops](skipping-loops.md)
- [Splitting the book by trial](splitting-by-trial.md)
- [Spooling during a refill](spooling-during-a-refill.md)
- [Statements while merging lags](statements-while-merging-lags.md)
- [Taking `iso20022` out](taking-iso-20022-out.md)
- [Testing the first repairs of 0.6](testing-the-first-repairs-of-0.6.md)
- [Tests that disturb each other](tests-that-disturb-each-other.md)
- [The full book under faults](the-full-book-under-faults.md)
- [What a page costs](what-a-page-costs.md)
- [What holds the executors in a surge, and whom admission blames](what-holds-a-surge.md)
- [What reads cost](what-reads-cost.md)
- [What the first repairs of 0.6 cost](what-the-repairs-of-0.6-cost.md)
- [What the second repairs of 0.6 left](what-the-second-repairs-left.md)

**The decisions of version 0.6**

- [A back office tries CSV and references](a-back-office-tries-csv-and-references.md)
- [A benchmark that can be believed](a-benchmark-to-believe.md)
- [Opening a day without reading history](a-day-without-history.md)
- [A feed that keeps up](a-feed-that-keeps-up.md)
- [A file is its name](a-file-is-its-name.md)
- [A floor with a hash](a-floor-with-a-hash.md)
- [A guided build](a-guided-build.md)
- [A manual of tasks, and why it is not half the size](a-manual-of-tasks.md)
- [Coming back without the base ledger](a-new-ledger.md)
- [A newcomer to 0.6, and a second reading of the manual](a-newcomer-to-0-6.md)
- [A stall is not an overload](a-stall-is-not-an-overload.md)
- [A store has an id](a-store-has-an-id.md)
- [An attack on the sharded resolver](an-attack-on-the-sharded-resolver.md)
- [An independent attack on `resume` and the upgrade](an-independent-attack-on-resume-and-the-upgrade.md)
- [An independent attack on the new ledger and the store's key](an-independent-attack-on-the-store.md)
- [An independent check of the last fixes](an-independent-check-of-the-last-fixes.md)
- [An instruction's life](an-instructions-life.md)
- [An upgrade is one stop](an-upgrade-is-one-stop.md)
- [Where no source can show it, `recover` asks](ask-after-a-recovery.md)
- [Asking again on a slow link](asking-again-on-a-slow-link.md)
- [Attacking `iso20022`](attacking-iso-20022.md)
- [Cheaper history](cheaper-history.md)
- [Checking level 4 where things meet](checking-level-4.md)
- [Checking the runners](checking-the-runners.md)
- [CI in 15 minutes](ci-in-15-minutes.md)
- [Cores for background work](cores-for-background-work.md)
- [Counting what a request costs](counting-what-a-request-costs.md)
- [A CSV row is a JSON object, spelled for people](csv-rows-are-json-objects.md)
- [Deltas for one shard](deltas-for-one-shard.md)
- [Dispatch and reads leave the ordered thread](dispatch-and-reads-on-workers.md)
- [Each node fails at the peak](each-node-fails-at-the-peak.md)
- [Epochs and floors](epochs-and-floors.md)
- [Executors whose helpers sleep](executors-that-sleep.md)
- [Feature level 4 in the core](feature-level-4-in-the-core.md)
- [Feeds by broker](feeds-by-broker.md)
- [Gentle returns](gentle-returns.md)
- [An independent check of changed tests](independent-check-of-changed-tests.md)
- [An independent check of the runners and the split feeds](independent-check-of-the-runners-and-split-feeds.md)
- [ISO 20022 between two folders](iso-20022.md)
- [A scheduler of lanes, and the intake on it](lanes-and-the-intake.md)
- [Taking everything but execution off the ordered thread](off-the-ordered-thread.md)
- [One command for a host](one-command-for-a-host.md)
- [One table of operations](one-table-of-operations.md)
- [Reads and dispatch on a split book](reads-on-shards.md)
- [Reads under overload](reads-under-overload.md)
- [Reasons at the close](reasons-at-the-close.md)
- [References and memos](references-and-memos.md)
- [Replacing a file](replacing-a-file.md)
- [Shards and leases](shards-and-leases.md)
- [Sharing work out only when the thread is full](sharing-only-when-full.md)
- [Sharing the check of a lone root](sharing-the-check-of-a-lone-root.md)
- [What the burst waits for: surges of rules, and cores that look busy](surges-of-rules.md)
- [The annexes' key follows the log](the-annexes-key-follows-the-log.md)
- [The block's format](the-blocks-format.md)
- [The burst, old and new in turn](the-burst-in-turn.md)
- [The check of 0.6](the-check-of-0-6.md)
- [The figures of 0.6](the-figures-of-0.6.md)
- [The first shards, timed](the-first-shards-timed.md)
- [The main job at level 4](the-main-job-at-level-4.md)
- [The operator's check of 0.6](the-operators-check-of-0.6.md)
- [The runners](the-runners.md)
- [Versions of the store's key](versions-of-the-stores-key.md)
- [What 0.6 left out, and why](what-0-6-left-out.md)
- [What a message costs](what-a-message-costs.md)
- [What the archives still cost](what-the-archives-still-cost.md)
- [Where the time goes](where-the-time-goes.md)
- [Why `anchored` and `checked` lag](why-the-stages-lag.md)

**The decisions of version 0.5**

- [Two near sites and a far one](a-far-site.md)
- [A fault counts when the referee has found it twice](a-fault-counts-when-found-twice.md)
- [A fork that no roster avoids](a-fork-that-no-roster-avoids.md)
- [One check for every read](one-check-for-every-read.md)
- [What the fixes of 0.5 cost](what-the-fixes-of-0.5-cost.md)
- [Receipts for the log](receipts-for-the-log.md)
- [The second histories that remain](second-histories-that-remain.md)
- [Knowing where a log ended](knowing-where-a-log-ended.md)
- [A layout for any ids](a-layout-for-any-ids.md)
- [When the benchmark measured itself, or its neighbours](a-load-that-measured-itself.md)
- [A "never" must outlive a disaster](a-never-that-lasts.md)
- [A refusal is not damage](a-refusal-is-not-damage.md)
- [A root costs what changed](a-root-costs-what-changed.md)
- [A recovery keeps a true prefix](a-true-prefix.md)
- [A failed transaction was shown to the broker of an account that was opened later](accounts-opened-later.md)
- [Admission on any seed](admission-on-any-seed.md)
- [An idle venue's bill](an-idle-venues-bill.md)
- [The book as of one moment](as-of-one-moment.md)
- [Asking for a file's name](asking-for-a-files-name.md)
- [A batch ends before each `set_date`](batches-end-at-dates.md)
- [Cheaper calls, with the same costs](cheaper-calls.md)
- [Checking a batch by its anchored hash](checking-by-the-anchored-hash.md)
- [Clerks](clerks.md)
- [Clients that batch by themselves](clients-that-batch.md)
- [Taking a wrong batch back](corrections.md)
- [An event remembers paid ranges, not paid holders](entitlements.md)
- [Fewer harnesses](fewer-harnesses.md)
- [Following a shard in slices](following-a-shard-in-slices.md)
- [How much of a gridlock the clerks settle](gridlocks.md)
- [Hashing in lanes](hashing-in-lanes.md)
- [The history of a large book](history-of-a-large-book.md)
- [Images and layers](images-and-layers.md)
- [The independent check of version 0.4](independent-check-of-0.4.md)
- [The independent check of 0.5's recovery](independent-check-of-0.5.md)
- [The independent check of strikes, clerks, mirrors and corrections](independent-check-of-the-new-roles.md)
- [The independent check of 0.5's redesign](independent-check-of-the-redesign.md)
- [The independent check of the release](independent-check-of-the-release.md)
- [An independent check of all 193 promises](independent-check-of-193-promises.md)
- [The last check of the fixes of 0.5](the-last-check-of-the-fixes.md)
- [One kind of keyed row, hashed beside the catalog](keyed-rows.md)
- [Keys that end with a recovery](keys-that-end-with-a-recovery.md)
- [Late calls in an overload](late-calls-in-an-overload.md)
- [Four things that level 2 broke outside `clearing`](level-2-in-the-cluster.md)
- [Level 2 in the codec](level-2-in-the-codec.md)
- [Measuring 0.5 as a whole](measuring-0.5.md), and [the figures of the release](the-releases-figures.md)
- [Merging the index on S3](merging-on-s3.md)
- [Mirrors: a certificate in the place of bodies](mirrors.md)
- [One order at the door](one-order-at-the-door.md)
- [One successor](one-successor.md)
- [One switch for all new formats](one-switch-for-formats.md)
- [Open faults, as they were measured](open-faults-as-measured.md)
- [Opening a day exactly once](opening-a-day.md)
- [Readers pin checkpoints](readers-pin-checkpoints.md)
- [Reads in slices](reads-in-slices.md)
- [Running rules ahead of the audit](rules-ahead-of-the-audit.md)
- [Sending only the keys that changed](sending-only-the-changed-keys.md)
- [Showing a broker part of an entry](showing-part-of-an-entry.md)
- [Signing whole entries](signing-whole-entries.md)
- [Sixty million ids](sixty-million-ids.md)
- [Stalls that no strike ends](stalls-that-no-strike-ends.md)
- [A budget of cost beyond what stands](a-budget-of-cost-beyond-what-stands.md)
- [Stalls and overloads that remain](stalls-and-overloads-that-remain.md)
- [Limits beside the promises](limits-beside-the-promises.md)
- [Six things that a recovery's sources cannot show](what-no-source-can-show.md)
- [Striking slow requests](striking-slow-requests.md)
- [The annex: a recovery that does not guess](the-annex.md)
- [The console with a million assets, and at level 2](the-console-at-full-size.md)
- [The full book on separate machines](the-full-book-on-separate-machines.md)
- [A workload shaped like a country's register](the-national-workload.md)
- [The port's last faults](the-ports-last-faults.md)
- [The release loses power](the-release-loses-power.md)
- [The resolver's thread on a real book](the-resolvers-thread-on-a-real-book.md)
- [The roster in the log](the-roster-in-the-log.md)
- [A note in the machine's memory](a-note-in-the-machines-memory.md)
- [An entry in several deltas](an-entry-in-several-deltas.md)
- [Telling a stop from a jump by the store's clock](the-stores-clock.md)
- [Thousands of rules, and an executor's cores](thousands-of-rules.md)
- [Timeouts that follow distance](timeouts-that-follow-distance.md)
- [Turns at being read](turns-at-being-read.md)
- [Upgrading from 0.4](upgrading-from-0.4.md)
- [What 0.4 does on a real book](what-0.4-does-on-a-real-book.md)
- [What encoding costs](what-encoding-costs.md)
- [What holds up the burst](what-holds-up-the-burst.md)
- [What lies between a broker and a gateway](what-lies-in-between.md)
- [A recovery claims only what its sources prove](what-only-the-operator-knows.md)
- [What the console does not know](what-the-console-does-not-know.md)
- [What the new port missed](what-the-new-port-missed.md)
- [When `submit` cannot tell](when-submit-cannot-tell.md)

**Executing transactions**

- [The resolver holds the whole state, and executors return traces](whole-state-resolver.md)
- [Guarded deltas, against naive speculation](guarded-deltas.md)
- [Two active resolvers](two-active-resolvers.md)
- [Sending chunks out, and hedging them](dispatching-chunks.md)
- [How many shards, and who reads](shards-and-reads.md)
- [When to send work twice](sending-work-twice.md)
- [Waking from a pause](waking-from-a-pause.md)
- [One forecast for rules that conflict](one-forecast.md)
- [Re-running conflicts: one at a time, or side by side](rerunning-conflicts.md) (partly replaced)
- [One core executes](one-core-executes.md)
- [Running a rule for both answers](both-answers.md)
- [What stopped the resolver, and what it spent](what-stopped-the-resolver.md)
- [What was slow in the first second](the-first-second.md)

**Rules**

- [Running rules: a metered copy in native code, with an interpreter behind it](running-rules.md)
- [The slowest rule for its cost, and a watchdog over native code](slowest-rule.md)
- [Why a rule said no, and trying a transaction](reasons-and-dry-runs.md)
- [Running each rule twice](running-rules-twice.md)
- [Misleading the executors](misleading-the-executors.md)

**The state**

- [One cache line an account](state-layout.md)
- [A quad tree of accounts that keeps no leaves](state-commitment.md)

**The log**

- [Which Raft library, and how it is driven](raft-library.md)
- [The log's files, and what a bad checksum means](log-files.md)
- [Restarting without trusting the disk](restarting-without-trusting-the-disk.md)
- [One history, known by its hash](one-history.md)
- [Checking the log by a model](checking-the-log-by-model.md)
- [Routing round a broken link](routing-round-a-broken-link.md)
- [An heir to the leader](an-heir-to-the-leader.md) (partly replaced)
- [The leader's packets, and who should lead](the-leaders-packets.md)
- [Stalls of our own](stalls-of-our-own.md)
- [Faster failover](faster-failover.md) (partly replaced)
- [Clocks that jump](clocks-that-jump.md) (replaced)
- [Full disks](full-disks.md)
- [The registry is a fold over the log](the-registry.md)
- [Thirteen million streams](thirteen-million-streams.md)

**Gateways and clients**

- [One port for HTTP and gRPC](one-port.md)
- [Resending safely](resending-safely.md)
- [Five million ids](five-million-ids.md)
- [A late request goes twice](a-late-request-goes-twice.md)
- [Admission by measurement](admission-by-measurement.md)
- [Late rather than refused](late-rather-than-refused.md)

**Security**

- [One budget for what a broker makes a gateway hold](counting-answers.md)
- [An outsider's attacks](an-outsiders-attacks.md)
- [Strangers: a budget for each kind of caller, enforced by closing connections](strangers.md)
- [One queue at the front](one-queue-at-the-front.md)
- [A port without timers](a-port-without-timers.md)
- [What a stolen certificate is worth](stolen-certificates.md)
- [One broker against the rest](one-broker-against-the-rest.md) (partly replaced)

**Archives and recovery**

- [Archives hold the same bytes](archive-files.md)
- [Checkpoints without the state](archive-checkpoints.md)
- [Two workers for the archive](archive-workers.md)
- [The store is the backup](the-store-is-the-backup.md)
- [Recovering into a new backup](recovering-into-a-new-backup.md)
- [One way to mend an archive, and a backup that is checked](one-way-to-mend.md)
- [When every archive is lost](when-every-archive-is-lost.md)
- [A day's backlog](a-days-backlog.md)
- [Background work yields, and a brake bounds it](background-work.md)
- [Background work in the idle class](the-idle-class.md)

**History**

- [History in the store](history-in-the-store.md)
- [Files that prove their names, and ranges that the log ends](tables-that-prove-themselves.md)
- [Legs without storing them](legs-without-storing-them.md)
- [The feed](the-feed.md)
- [A description of the API that is true](a-true-description.md)
- [Four clients that behave alike](four-clients.md)

**Settlement**

- [A codec that learns the traffic](codec.md)
- [Posting without memory](posting.md)
- [How the base ledger keeps time](base-ledger.md)
- [Reads and restarts of the base ledger](ledger-reads-and-restarts.md)
- [What the audit executes, and when the referee does](audit-and-referee.md)
- [Auditing from snapshots](auditing-from-snapshots.md)
- [One form for a snapshot, and a referee that never stops](a-referee-that-never-stops.md)
- [Noticing that the venue was restored from an earlier copy](noticing-a-restored-copy.md)

**Running a cluster**

- [One thread for a role and all its links](the-runtime.md)
- [What health means](what-health-means.md)
- [Pinning the formats](pinning-formats.md)
- [One way to do each thing](one-way-to-do-each-thing.md)
- [Leaving no process behind](leaving-no-process-behind.md)
- [Killing nodes from the console](killing-nodes-from-the-console.md)

**Speed**

- [Measuring waits so that they cannot flatter](measuring-waits.md)
- [An honest yardstick](an-honest-yardstick.md)
- [The everyday wait](the-everyday-wait.md)
- [Following the bottleneck, outside the resolver](cheaper-transactions.md)

**Testing**

- [Simulating the whole cluster](simulating-the-cluster.md)
- [Seeds in which all mechanisms meet](seeds-where-all-mechanisms-meet.md)
- [Faults on real processes](faults-on-real-processes.md)
- [The independent check of version 0.3](an-honest-customer.md)
- [The independent check of version 0.2](independent-check.md)
- [Bugs that the tests found](bugs-found.md)
- [Tests that fail rarely](tests-that-fail-rarely.md)
- [Making the tests strict again](making-the-tests-strict-again.md)

**The records of version 0.1**

- [The baseline](baseline.md)
- [Where the time went](where-the-time-went.md)
- [Deciding that a file is new](deciding-that-a-file-is-new.md)
- [Making room on the resolver's thread](the-resolvers-thread.md)
- [The first version's measurements](first-measurements.md)
- [The first run of version 0.2 on the reference cluster](first-reference-run.md) (overtaken)
- [The last run of version 0.2 on the reference cluster](last-reference-run.md)
- [The first version's independent check](first-independent-check.md)

**Designs that are gone**

- [A gateway that lags](retired/a-gateway-that-lags.md)
- [An archive falls back when nobody can mend it](retired/falling-back.md)
- [Brokers' shares](retired/brokers-shares.md)
- [Executing on all of the resolver's cores](retired/parallel-execution.md)
- [Overlapping the waves](retired/overlapping-waves.md)
- [Overload by Little's law](retired/overload-by-littles-law.md)
- [Telling overload from a stall](retired/telling-overload-from-a-stall.md)
- [The performance of version 0.2](retired/performance-of-0.2.md)
- [The performance of version 0.3](retired/performance-of-0.3.md)
- [Turns at the front](retired/turns-at-the-front.md)
- [Which resolver works](retired/which-resolver-works.md)

## Reading an entry

- Language models did this work. A *review*, a *second reader* or an *outsider* is a model that had not written what it checked.
- A figure such as "80,000 a second" counts transactions. `close`, `heavy`, `plain`, `flat`, `chain` and `storm` are [the workloads](../docs/internals/workloads.md).
- *The reference cluster*, and the targets T1 to T13, are described in [version 0.2's figures](retired/performance-of-0.2.md).
- *The first version* is 0.1, commit `84378d3`. *The contract* is [the specification of transactions](../docs/reference/transactions.md).
- "A load of 50", said of a machine, is its load average. Many runs shared a machine with other work, and say so.
- [The architecture's terms](../docs/reference/glossary.md) apply, but older entries use some older words:

| then | now | then | now |
|---|---|---|---|
| on duty, spare | active, standby | scout, habits | read predictor, access patterns |
| judge, upheld | validator, validated | forecast, tactic | cost estimate, speculation policy |
| beat, patience | heartbeat, timeout | enclosed | inlined |
| the door | a gateway's admission | dear | expensive |

## The main job

A broker submits transfers and trades, and gets each one's durable result.

**The target.** At the market close, 80,000 transactions a second over 3,000,000 accounts, the slowest 1% wait at most
25 ms (it was 50 for version 0.1), and nobody waits over 200 ms, also while a machine fails. After that comes the highest rate at which the wait
stays within 200 ms. [Performance](../docs/performance.md) gives the targets with what was measured.

## What we took from Block-STM

Block-STM (Gelashvili and others, 2022) runs an ordered block on many threads of one machine.

- **Taken: a preset order is a help.** There is one right answer, the serial one, so work may be repeated or thrown
  away freely and checked against a serial oracle.
- **Taken: multi-version reads.** A transaction reads the newest version written below its own number.
- **Taken: validate the read set, and re-run only what failed.**
- **Taken, from Aptos's later aggregators and deferred objects: a hot counter is a delta with a bound,** not a read and
  a write. Our legs are guarded deltas, and `holds` is a predicate that survives any change that leaves its answer alone.
- **Left: the collaborative scheduler and its ESTIMATE marks.** They assume that waiting for a neighbour costs a cache
  miss. Here it costs 2 ms, so a chain of 500 would take a second. We repair a stale read in one place, in order.
- **Left: blocks as barriers.** The log streams through, and nothing waits for the slowest member of a block.

## What we took from optimistic rollups

From the OP Stack's derivation specification and batcher, and Arbitrum Nitro's batch poster and inbox:

- **Taken: state is a pure function of posted data.** There is no genesis file, so the base ledger alone rebuilds everything.
- **Taken: stages.** Their unsafe, safe and finalized heads are our `executed`, `published` and `final`.
- **Taken: a poster that remembers nothing,** and works out its next step from the chain.
- **Taken: an append names what it follows,** so a repeat or a deposed poster is rejected by the ledger itself.
- **Taken: one byte stream cut into frames,** since a batch may be larger than an entry.
- **Changed: roots go ahead of data.** A rollup posts data first and roots later. Our traffic outruns the ledger more than
  tenfold at the peak, so headers jump the queue and bind the venue at once.
- **Left: interactive fraud proofs.** A referee that re-executes is enough where the referee is not a contract.
