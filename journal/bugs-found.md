# Bugs that the tests found

These are the bugs that tests, long runs and reading found, in both versions, with the test that now guards against each where there is one. Those that cost only speed are in
[Where the time went](where-the-time-went.md), and those that [the independent check](independent-check.md) found in version 0.2 are in its own entry.

## In the replicated log

None of these lost or changed an entry.

- **A resignation overtaken.** A leader that could not hear resigned, but its last append arrived afterwards and
  renewed its followers' loyalty: failover took 210 ms, not 110. Found by `a_leader_that_cannot_hear_is_replaced`.
  Followers now remember which term was resigned.
- **Endless courtesy.** Two replicas campaigned at the same instant, and each withdrew for the other, for ever.
  Found by storm 6744. The lower id now goes on.
- **A hole that nobody saw.** A header was lost among a file's pruned entries, which hid the live ones after it
  without marking them for repair. Found by storm 4406. The file is now begun afresh at the pruned point.
- **A leader that blamed its own disk.** When all disks slowed together, it compared its last five fsyncs with
  followers' figures that were one older, and resigned. Found by `commit_latency` on real disks. Followers now
  report their slowest.

## In the tests themselves

- **Faults that hit nothing.** Once the log's files were grown with up to 256 KiB of zeros, every test still passed, and several no
  longer tested much. Chaos tore at most 4 KiB off the end of a file, the simulation drew its flipped bits from the whole length, and
  `damage_in_the_last_file_of_every_replica_at_once_loses_nothing` waited for a length that the zeros gave it at once. Found by
  reading. They now aim at what lies before the zeros, and `crates/platform/replicated-log/src/log/tests.rs` tears writes inside them.

## In the gateway

None of the first three gave a wrong answer.

- **Resends that overtook each other.** On a network that reorders, a gateway's proposals to the log starved, and requests
  ended in `outcome_unknown` with every node well. Found by `an_acknowledged_request_is_in_the_log_once_and_a_refused_one_never`.
  Resent bundles now share a message.
- **Youngest before oldest.** After a failover each gateway sent all that it held at once, which added 140 ms to the
  other's longest wait. Found by `a_failover_and_the_catching_up_after_it_cause_no_refusal`.
- **Blaming the innocent.** A flood at one gateway made the other shed 28% of the modest brokers' traffic.
  Found by `a_flooding_broker_does_not_starve_the_rest`. Shares now come from the whole cluster's rate.

One more was found by reading, and was a wrong answer: a gateway that was cut off gave `/v1/log` as it had last heard of it, so an
acknowledged transaction could seem not to exist. It now asks a resolver, or refuses.

That was not enough, as the independent check showed: in a partition the resolver can be cut off along with the gateway. Only a
majority may now say where the log ends: `without_a_majority_writes_are_refused_and_reads_of_a_prefix_go_on`.

The same check found another. A repeat that was proposed in the instant that the majority was lost ended in `outcome_unknown`,
though the archives had its results. A gateway now looks for repeats among the requests that it gives up:
`a_repeat_that_was_sent_just_as_the_majority_was_lost_gets_its_results`. That fix brought a wrong answer of its own, which 2 of
10,000 seeds found: a request that had itself been applied, and then pruned, was told `already_applied`. It now stays in doubt:
`a_request_that_was_given_up_is_not_refused_for_the_numbers_that_it_used_itself`.

A long run of the simulation found one more:

- **A repeat that was answered after 5.6 s** (seed 1052678). Looking up its old part took four seconds, and its new part then began a full wait in its broker's queue.
  It is now refused as `unavailable` if that wait could outlast its deadline.

## In the archive

Both were found by `random_faults_cost_time_but_never_an_answer`, which now always runs their seeds. Neither gave a wrong answer.

- **A hole in all three archives.** One that had fallen behind adopted a peer's checkpoint before it had the history
  up to it, and then the peer's copy was wiped or damaged. Seeds 837 and 1003. The history now comes first.
- **Waiting for a damaged peer.** Two archives asked only the third for a header, because it was ahead, and its copy had
  a flipped bit. No batch was finished again. Seeds 576, 1941 and 2167. They now ask the executors as well.

Reading the [workers'](archive-workers.md) code found two more, each of which needs a transfer at a rare moment:

- **History released before its sync.** An archive that adopted a peer's checkpoint never synced the segments under it that it had
  just stored itself. It now syncs them first.
- **A failed sync that nobody heard of.** Giving up a compaction threw its error away, and the transfer could then trust the same file.

A long run of the simulation found two more:

- **A repair that no peer could supply** (seeds 1086211 and 1086762). A bit flipped in one archive's history or headers before the other two had caught up, so all three
  asked each other for that record for ever. Nothing was lost, since the backup held it, but a repair never looked there. It now does once every peer has been asked in vain.
- **A damaged block that nobody made again** (seed 1069877). The only archive that was up to date had a flipped bit in the writes after its checkpoint, so the others could not follow it,
  and the resolvers saw no reason to execute those entries again. It now starts over from its checkpoint, as a restart would, provided that the log continues from there and every peer is behind it.

## In settlement

The fault tests found nothing here. A run at real timing did:

- **A backlog ten times too long.** The time to drain counted the bytes of a half-posted batch without its transactions.
  `under_backlog_every_slot_is_full_and_headers_still_go_first` now compares the forecast with what happens.

## On real processes

- **Resends that starved the archives.** In a long run at 60,000 a second on a busy machine, with nodes being
  restarted, brokers resent thousands of requests. Their lookups filled each archive's one line, which took 10 s to go
  round, so every answer came too late and was asked for again. Executors and a restarted resolver stood in the same line,
  and went to its back whenever they asked again. Four minutes later there had been no new root, the resolver had not
  started, and nothing was pruned. No answer was wrong. Brokers now have a line of their own, where repeated and stale
  lookups are dropped unworked. Freezing both resolvers twice for 5.5 s at 40,000 a second stopped roots for over 12 s
  afterwards; now they go on. The tests are in `crates/roles/archive/src/server/request_queue.rs`.
- **Lookups of repeats that took quadratic time.** One chaos run took 18 s to heal at only 2,000 a second. Looking for the cause, we
  found that after an outage one entry of the log holds thousands of requests, and was read and decoded again for each that
  was resent. An archive now keeps those entries while brokers are in line. With both gateways killed after a 4 s freeze, an
  archive gave about 50,000 answers from 60 MB of reads, where it had given 10,000 from 900 MB, in about the same CPU time.
  That run's own delay did not recur on demand, so this may not be its only cause.
- **A check that was wrong.** `keelhaul chaos` failed eight runs because a submit was acknowledged with no majority. In the
  six records that we kept, each was a resend, which rightly gets its original results from an archive. The check now allows
  that alone: the same request, first sent before the outage.
- **A replaced node was heard a moment longer.** A resolver's or archive's I/O thread could have read messages from a node just before the role
  learnt that it was replaced, and they were delivered after. A test of the links failed once on a busy machine. Such messages are now
  dropped, and a second test forces that order.

## Between the roles

Neither gave a wrong answer. [Simulating the cluster](simulating-the-cluster.md) tells how they were looked for.

- **The stranded resolver.** One that had been paused or cut off came back to find the other dead, and went on duty. But
  the sequencers had pruned the entries that it lacked, and only a resolver that stood by asked the archives. Nothing was
  answered again until the dead one returned. Found by 4 of 2,500 seeds of the simulation. One on duty now copies from any
  archive that is ahead of it: `a_resolver_that_is_left_alone_behind_the_pruned_log_catches_up_from_the_archives`.
- **A late answer.** A resend with a new tail waits for an archive, and then joins the line behind younger requests. Only
  the front of the line had its deadline watched, so it could go unanswered for well over 5 s. Found by reading, and shown
  by `a_new_tail_behind_a_slow_duplicate_lookup_is_still_answered_in_time`. The oldest request now counts wherever it is.

## In the resolvers' duty

In version 0.1 one resolver was active, or *on duty*, and the *spare* stood by. None of these gave a wrong answer. The standby has since [gone](two-active-resolvers.md), and these with it.

- **Giving way to a laggard.** Both resolvers were killed for 12 s, at 40,000 a second. One was back and serving when the other
  finished loading, took its own pause for the first one's silence, and went on duty 300,000 transactions behind. The first gave
  way, and nothing was answered for 4 s while the laggard executed them all again. Now a resolver does not count the time that it
  was away, nobody gives way to one that is far behind, and that one copies from the archives.
- **Half an entry.** One request of 8,000 groups, each with 16 calls to a rule of 10,000,000 instructions, made the resolvers trade
  places. The one that stood down could not use the other's block for an entry that it had begun, and ran the rest of its rules alone.
  Then it took over again, still far from done. It now applies the part of the block that it lacks, and one that
  only repeats the other's work is relieved.
- **Two cuts, each one way.** If the spare could not reach the resolver on duty, it went on asking it for blocks, and never an
  archive. If the gateways could hear only the spare, nothing was answered. Found by reading. The spare now turns to an archive.

## Found on separate machines, and by the independent check

- **A false end of the log.** A page's time for searching began before the wait for the log's end. After an outage of 2.5 to 3 s none
  was left, and the page came back empty, which means "the end". The first run of a page is now always read.
- **An archive that stayed with a slow resolver.** It followed the spare's offer of blocks for as long as anything came, even once the
  spare had fallen behind and stopped offering. Found by reading.
- **A refusal that only one end saw.** A node with the wrong secret could hang up before it had sent its own proof, so the other end
  logged nothing, and a test that waits for that failed now and then. The proof now goes out first.
- **A pruned repeat, sent just as the majority was lost, got `outcome_unknown`** and not `already_applied`: once in 217 repeats of the independent check.
  It had been in a bundle of unknown fate, so the gateway could not rule out that this very attempt had used the numbers, and any other error promises that it added nothing.
  It now rules that out when all that is pruned had been executed before the request arrived.
- **`export` and `balance` could pass off an old state as the latest.** They took the end of the log from the status, so as to work without a majority. But on the small side of a
  partition the status is old. The independent check met it in 1 of 29 exports, with the only other gateway paused, after many runs that had not. `balance` had the same line, and so could miss
  the `transfer` just before it. Both now ask as a query without `min_seq` does, and working without a majority is a flag.
  A search for more of the kind found two: that side also denied that a later batch existed, and an `export` that failed at once had emptied its file first.
- **Bundles that overlap.** An archive that refills its private store from a peer's gets history cut into other bundles than its own. The tail of unstored history took an overlapping bundle whole,
  so a statement could show a line twice, and an assertion then stopped the archive at every start. The check's long absence met it in both of its runs. The tail now notes where each bundle's new part begins.
  The simulation could not see it, because its archives always share one store.
- **Reads that need no majority waited behind those that do.** A read of the latest state held its broker's permits while it waited for a majority that was gone, so that broker's reads with `min_seq` were refused.
  The two kinds now have permits of their own, so a broker can have twice as many accounts being read. Waiting for the majority first, and taking the permit
  afterwards, would have avoided that. We did not build it, since it adds a step to every read of the latest state, and leaves that step without a limit.

## Found by a long run of the simulation

- **A gap in an executor's roots** (seeds 1003341, 1010002 and 1094042). An executor that had skipped to a later checkpoint kept roots from before and after
  the skip, but went back for missing roots only if they were older than all that it kept. When every archive then lost its disk and wanted a batch in the gap,
  no header was ever finished again. It now goes back for any past batch that it lacks.
- **The only checkpoint left was damaged** (seed 1019687). Two archives lost their disks, and the third came back with an old one whose checkpoint nobody could repair.
  The two tried to copy it for ever, and never turned to the store, because a peer was ahead of them. An archive that the log cannot help now refills from the store
  once four transfers have stalled.
- **The same with the log not yet pruned** (seed 2022062), and with any other kind of file. The damaged archive now [falls back](retired/falling-back.md).

## Found by reading

- **Two archives out of phase.** An executor went back for old roots once most archives had each been asking for 5 s, but forgot a request after 10 s and began to count anew.
  With one archive down, two that began 5 s apart were never both counted, as a test of every offset showed. One archive alone was never enough either. It now counts from the
  first request for as long as they go on, and among the archives that it hears.
