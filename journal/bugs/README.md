# The bugs

Outside checks of 0.3 and 0.5 found most of these, and attempts to break their repairs found the rest. Each page says how one showed, what caused it, how it was mended,
which test shows it and what the repair cost. Some are mended only in part, or not at all: [the known issues](../../docs/known-issues.md) list those.
[What the repairs cost](../what-the-repairs-cost.md) has the speed and the formats.

## Found in 0.6

- [A `capture` moved a wrongly scaled amount of another asset](capture-moves-another-asset.md)
- [A younger purchase took the cash for an older sale's charge](clerk-younger-purchase-takes-a-charges-cash.md)
- [The clients believed a `final` on a refusal that passes](clients-believe-any-final.md)
- [A memo that was cut within a letter stayed in doubt in Go, and was changed in Java](clients-cut-memo-stays-in-doubt.md)
- [Java and Go could not read the summary of instructions](clients-java-cannot-read-the-summary.md)
- [Go and Java repeated and dropped lines of a statement that was newest first](clients-newest-first-statement-repeats-lines.md)
- [A proxy at a gateway's own address could get a paid request called refused](clients-proxy-at-the-listed-address.md)
- [Python's blocking client hung after an interrupt](clients-python-hangs-after-an-interrupt.md)
- [The Rust client stopped sending for good](clients-rust-client-stops-sending.md)
- [The Rust client never got requests with long memos through](clients-rust-long-memos-are-never-taken.md)
- [The Rust client reported `unavailable` beside a healthy gateway](clients-rust-refused-beside-a-healthy-gateway.md)
- [Two unread feeds blocked the Rust client's answers](clients-rust-unread-feeds-block-answers.md)
- [On a slow line, feeds starved, a statement never came, and a file could not be finished](clients-starve-on-a-slow-line.md)
- [A repeat needs a majority, and a pipe holds results back](clients-two-small-regressions-of-final-refusals.md)
- [A lost record of a close stayed lost, and making one could end every archive](closes-a-lost-record-stays-lost.md)
- [A damaged record of a close passed for none](closes-damage-passes-for-no-record.md)
- [The venue's fails lacked its own reference](closes-lack-the-venues-own-reference.md)
- [A recovery that lost nothing disowned the fails of earlier days](closes-recovery-disowns-a-record.md)
- [A recovery still lost a day's fails, in four ways](closes-recovery-leaves-a-record-unmade.md)
- [A day's fails were lost if the archives restarted while the store was away](closes-restart-in-a-store-outage.md)
- [A rotation during an outage of the store ended the record of every later close](closes-rotation-ends-the-records.md)
- [A close made an archive take its own disk for damaged](closes-unwritten-blocks-pass-for-damage.md)
- [The console showed wrong amounts and states, and missed references](console-misleads-or-leaves-things-out.md)
- [A dry run passed a request that was too large](core-dry-run-passes-a-request-that-is-too-large.md)
- [One dry run stopped both resolvers](core-dry-run-stops-both-resolvers.md)
- [A dry run within its limits was refused](core-dry-run-within-its-limits-is-refused.md)
- [A gateway that started during a refill refused every payment](core-gateway-that-starts-in-a-refill.md)
- [A mirror with slow syncs kept up, but was mostly unhealthy](core-mirror-with-slow-syncs-is-unhealthy.md)
- [A second payout stalled a split book](core-second-payout-stalls-a-split-book.md)
- [An unquoted `1,250.00 €` paid 1.00](csv-amount-with-a-currency-sign-is-paid-short.md)
- [A calendar lost the day under `until`, and `TARGET2 closing days` was refused](csv-calendar-drops-a-last-day.md)
- [A calendar dropped holidays that it could not read](csv-calendar-drops-holidays.md)
- [A file that was still being copied paid 12.00 for 1250.00](csv-cut-file-pays-part-of-an-amount.md)
- [Reading CSV took time in proportion to the assets](csv-is-slow-with-many-assets.md)
- [A log that was exported as CSV did not replay](csv-log-does-not-replay.md)
- [`500;2027.01` was refused](csv-ordinary-references-are-refused.md)
- [A spreadsheet turned the reference `000417` into 417](csv-references-become-numbers.md)
- [`1,250,Smith` and `12;50.00` were paid short](csv-row-with-two-faults-is-paid-short.md)
- [Payments above the header were dropped, and a title was taken for the header](csv-rows-above-the-header-are-dropped.md)
- [Rows before a second header were dropped](csv-rows-before-a-second-header-are-dropped.md)
- [At level 5, a file whose applied rows were respelled "differs"](csv-same-captures-differ-at-level-5.md)
- [`1,250,000.00` and `12,50 € net` were paid short](csv-split-amount-is-still-paid-short.md)
- [One stray quote dropped all later rows](csv-stray-quote-swallows-rows.md)
- [25,000 units of a fund were moved as 25](csv-thousands-are-paid-as-decimals.md)
- [An amount could wrap in a release](exec-amounts-wrap-in-releases.md)
- [Large dry runs delayed others' payments](exec-dry-runs-delay-others-payments.md)
- [A resolver that reloaded took twice its memory](exec-reload-keeps-two-states.md)
- [Calls whose loops were skipped were struck for time that they never took](exec-skipped-calls-are-struck-for-their-cost.md)
- [A rule that turns slow stalls the venue for seconds (open)](exec-sleeper-stalls-for-seconds.md)
- [A node that woke was healthy while far behind](exec-woken-node-is-healthy.md)
- [A node that woke was healthy once](exec-woken-node-says-healthy-once.md)
- [A rule's native code could take far longer than its cost allows, unwatched](exec-work-sinks-into-an-unwatched-loop.md)
- [`feed --generation` missed a recovery](feed-command-misses-a-recovery.md)
- [A frozen issuer's broker saw the totals of others' orders](frozen-issuers-broker-sees-others-orders.md)
- [When its loops are no longer skipped, an honest broker stalls the venue and is throttled](gateway-end-of-skipping-gets-a-broker-throttled.md)
- [A request with a late `set_date` was partly applied, or left its stream in doubt](gateway-late-set-date-is-partly-applied.md)
- [A layer beneath h2 hung sessions](gateway-layer-beneath-h2-hangs-sessions.md)
- [An id never expired while the gateway itself refused its request](gateway-refused-id-never-expires.md)
- [Repeated reads kept a slow resolver slow](gateway-repeats-keep-a-slow-resolver-slow.md)
- [Answers that `iso20022` wrote again had other names](iso-answers-come-again-under-other-names.md)
- [`iso20022` confirmed a cancelled instruction with another's settlement](iso-confirms-a-trade-that-took-anothers-place.md)
- [A resend by a hard link stopped `iso20022`](iso-hard-link-stops-the-inbox.md)
- [`iso20022` missed an earlier hold, and blamed the other side for the venue's acts](iso-holds-and-the-venue-are-misreported.md)
- [A message that `iso20022` had rejected was accepted when it was resent](iso-rejected-message-is-accepted-later.md)
- [After a recovery, a resent sese.023 took another message's entry](iso-resend-claims-the-wrong-entry.md)
- [A second copy of `iso20022` could end as it took over](iso-second-copy-ends-as-it-takes-over.md)
- [A deaf leader blocked elections on slow disks](log-deaf-leader-blocks-elections.md)
- [Five sequencers elected for a slow sync](log-five-sequencers-elect-for-a-slow-sync.md)
- [A following sequencer with slow syncs kept up, but was unhealthy](log-follower-with-slow-syncs-is-unhealthy.md)
- [The lead went back and forth between two sites](log-lead-goes-back-and-forth-between-sites.md)
- [Listed newcomers held up a restart beside an excused replica](log-listed-newcomers-cost-the-spare.md)
- [`resume` waited for a replica that was cut off](log-resume-waits-for-a-cut-off-replica.md)
- [Slow disks bring copies and elections](log-slow-disks-bring-copies-and-elections.md)
- [Slow followers take 256 KiB a sync](log-slow-followers-take-256-kib-a-sync.md)
- [Looking ahead stopped at the end of each batch](looking-ahead-stopped-at-each-batch.md)
- [`machine` started nodes from a file that it had refused](machine-starts-nodes-from-a-refused-file.md)
- [`machine` vouched for a node that it did not run](machine-vouches-for-another-process.md)
- [`open-day` showed one bond as unfunded, and left another unpaid](open-day-previews-the-wrong-bond-as-short.md)
- [A kill lost both versions of an output](output-in-place-loses-both-versions.md)
- [`systemctl reload keelhaul` failed on a minimal host](package-lacks-kill.md)
- [Each statement stopped the resolver](reads-each-statement-stopped-the-resolver.md)
- [Feeds that caught up delayed the live ones](reads-feeds-that-catch-up-delay-live-feeds.md)
- [One broker's holds made another's list of fails `unavailable`](reads-holds-make-anothers-fails-unavailable.md)
- [A statement that is newest first crawled](reads-newest-first-statement-crawls.md)
- [Statements were refused while merging lagged](reads-statements-were-refused-while-merging-lagged.md)
- [Every trade with a fee went to every gateway](reads-trades-with-a-fee-went-to-every-gateway.md)
- [`recover` asked for what could not be given](recovery-asks-for-what-cannot-be-given.md)
- [A paid reference was called unused after a recovery that "loses nothing"](recovery-denies-a-lost-reference.md)
- [A halted venue that had lost its ledger had no way back](recovery-halted-venue-without-its-ledger.md)
- [An interrupted recovery voided every key](recovery-interrupted-voids-the-keys.md)
- [The lease lapsed though every site had its ledger](recovery-lease-lapses-though-every-site-has-its-ledger.md)
- [A far site's lone ledger renewed the old lease after a take-over](recovery-lone-ledger-renews-the-old-lease.md)
- [Two venues acknowledged at once after a take-over from the far site](recovery-near-sites-acknowledge-after-a-far-take-over.md)
- [`recover --new-ledger` did not ask the mirrors](recovery-new-ledger-ignores-the-mirrors.md)
- [One lost old file left no way onto a new ledger](recovery-new-ledger-needs-every-file.md)
- [A new ledger got the bodies of a private past](recovery-new-ledger-publishes-a-private-past.md)
- [A new ledger got the private past of an earlier release's venue](recovery-new-ledger-publishes-an-earlier-releases-private-past.md)
- [`recover --new-ledger` brought replaced secrets back](recovery-new-ledger-revives-replaced-secrets.md)
- [A new ledger was made from an old store, though the mirrors knew better](recovery-new-ledger-takes-an-old-store-beside-mirrors.md)
- [`recover --new-ledger` refused for ever once a founding ledger had been removed](recovery-new-ledger-waits-for-founders.md)
- [After a move to an empty store, an old plan brought replaced secrets back](recovery-old-plan-passes-after-a-move.md)
- [An older plan passed for the newest, where only the ledger knew better](recovery-older-plan-passes-without-the-ledger.md)
- [A recovery from an older plan published a private venue's trades](recovery-older-plan-publishes-private-trades.md)
- [An older plan still published private trades](recovery-older-plan-still-publishes-private-trades.md)
- [Trades made under an older plan's `never` were published on a new ledger](recovery-older-private-plan-is-not-recorded.md)
- [A rewrite stopped settlement just after a private venue had dropped its mirrors](recovery-rewrite-after-the-mirrors-go-stops-settlement.md)
- [A second new ledger passed for the first](recovery-second-new-ledger-passes-for-the-first.md)
- [A recovery from `plan.json` alone wrote no files for the hosts](recovery-writes-no-host-files.md)
- [A past day's report changed when an asset got its decimals](report-changes-with-decimals.md)
- [`report` deleted the only copy of a day's fails, and its exit code could hide that](report-deletes-a-good-file.md)
- [A holiday's report had a fail that was not due](report-holiday-has-a-fail-that-was-not-due.md)
- [`rotate` left the store's old key valid after 1.5 s of SlowDown, and said that the old secrets were gone](rotate-gives-up-at-slowdown.md)
- [A false entry that came during `recover` was believed](settle-false-entry-comes-during-a-recovery.md)
- [Ledgers on old disks took back final entries unnoticed](settle-old-ledgers-outrun-the-floor.md)
- [Ledgers without the last recovery stopped the venue](settle-predecessor-passes-for-a-successor.md)
- [Readers kept a lost ledger's revision](settle-revision-without-its-epoch.md)
- [A stolen archive can stop the base ledger](settle-stolen-archive-stops-the-ledger.md)
- [A thief with a poster's file stopped settlement](settle-thief-fills-the-ledgers-queue.md)
- [Stages fell back while archives started](settle-unread-figures-count-as-zero.md)
- [The codec's segment filled the archives for good](store-codecs-segment-fills-the-archives.md)
- [A killed archive took a minute to die](store-killed-archive-cannot-die.md)
- [Nothing mended the lists of a retired key](store-loss-of-keys-goes-unnoticed.md)
- [Long memos took gigabytes of an archive and of the store](store-memos-take-gigabytes-of-an-archive.md)
- [An older plan marked the current store as left](store-older-plan-shuts-out-the-current-store.md)
- [A plan from before a recovery could not follow a move of the store](store-plan-from-before-a-recovery-cannot-follow-a-move.md)
- [Nothing was backed up while all archives refilled](store-refill-is-not-backed-up.md)
- [A refill overflows a disk that had pruned the codec's segment](store-refill-overflows-a-disk-that-had-pruned.md)
- [A snapshot lacked parts](store-snapshot-is-thinned-out-as-it-is-written.md)
- [Trading stopped while all archives refilled](store-trading-stops-for-a-refill.md)
- [`submit --close` failed beside one full archive](submit-close-fails-beside-one-full-archive.md)
- [A used-up pledge stopped the repeat of its `capture`](submit-lookup-stands-before-a-repeat.md)
- [A pipe's good lines were refused with one beyond the feature level](submit-pipe-beyond-the-level.md)
- [A pipe that lacked applied lines cut the file of results](submit-pipe-loses-the-results.md)
- [The venue's key paid a broker's CSV file a second time](submit-venues-key-pays-a-brokers-csv-again.md)
- [The test of 2,400 batches outlasted its wait](tests-many-batches-outlast-a-wait.md)
- [A coupon was paid twice if an agent declared it before `track.jsonl` was submitted](track-pays-a-declared-coupon-again.md)
- [A node of aaf7d2d3 was not refused by its successor](upgrade-forgotten-node-is-not-refused.md)

## The log and the clocks

- [An id that was called `expired` could be applied after a recovery with slow clocks](log-expired-in-a-gap-then-applied.md)
- [An expired key worked again when clocks were set back](log-expired-key-works.md)
- [An id was called expired, and then applied](log-expired-then-applied.md)
- [A poster that started at a false entry never made up for a thief's memos](log-false-entry-silences-a-poster.md)
- [A false memo hid the last time or id from every later recovery](log-false-memo-hides-later-ones.md)
- [A venue could begin with its leader in the second site](log-first-leader-in-the-wrong-site.md)
- [A hidden payment whose id was ahead of the clocks was applied again after a quick recovery](log-hidden-id-ahead-of-the-recovery.md)
- [A false memo that ended before it began had a gap's payment made twice](log-inverted-memo-pays-twice.md)
- [A passing jump of the clocks froze the log's time for a month](log-jump-freezes-time.md)
- [After a jump of the clocks was taken back, no key expired until the false time had come](log-keys-outlive-a-jump.md)
- [A leader whose disk hung said that it was healthy](log-leader-with-a-hung-disk-is-healthy.md)
- [One broker's ids in a false future made a recovered venue refuse everybody's](log-one-broker-closes-everybodys-ids.md)
- [A leader with a wrong clock and distant peers dropped the bundles that it held back](log-outvoted-leader-drops-bundles.md)
- [A lost sector and then a new leader aborted a sequencer](log-overruled-after-lost-header-aborts.md)
- [A recovery on a machine with a slow clock let an id be applied twice](log-recover-slow-clock-pays-twice.md)
- [A replaced sequencer came back, and both voted](log-replaced-sequencer-returns.md)
- [Sequencers that all restarted in a jump of their clocks believed it, though the resolvers knew better](log-restart-in-a-jump-ignores-resolvers.md)
- [To resume a log without a replica also confirmed a jump of the clocks](log-resume-confirms-a-jump.md)
- [A jump that a broker shared closed its ids for a month](log-shared-jump-closes-ids.md)
- [A venue that came back from a gap with very slow clocks could apply an id twice](log-slow-clocks-end-a-gap-too-soon.md)
- [Old readings of the peers' clocks made right ids malformed](log-stale-clock-readings.md)
- [A thief who publishes without memos can have a gap's payment made twice](log-thief-publishes-without-memos.md)

## The store and recovery

- [A year's keys held up the copy of a revocation, and `recover`](store-copies-of-a-years-keys.md)
- [A crowd at the port kept the order to stop from a venue that did not hang](store-crowd-delays-the-order-to-stop.md)
- [A false memo that a recovery had dismissed hid a later revocation](store-dismissed-memo-hides-a-revocation.md)
- [A true repeat got `id_conflict` after a recovery](store-false-id-conflict.md)
- [One false memo made a recovery impossible](store-false-memo-blocks-recovery.md)
- [A folder with the name of the next table file ended storing](store-folder-at-an-objects-name.md)
- [An empty S3 object named `owner/` aborted every sequencer and archive](store-folder-marker-kills-venue.md)
- [A recovery kept the first part of a request](store-half-a-request-kept.md)
- [A recovery left files missing if their hole reached into a second run of the index](store-hole-across-two-runs.md)
- [Sequencers that hung or were down in a recovery traded on without their store](store-hung-sequencers-trade-on.md)
- [After a gap, ids that could not be in it were in doubt for ever](store-id-in-doubt-for-ever.md)
- [After a recovery every archive took the venue's own index for another history](store-index-ends-in-a-gap.md)
- [A recovery that was interrupted took sources away from the next run](store-interrupted-recovery-forgets.md)
- [After a gap, `recover` ignored the checkpoint that would have let it go on](store-later-checkpoint-ignored.md)
- [A running venue stopped storing at an old hole, and called itself healthy](store-live-hole-stops-storing.md)
- [Lookups denied what a recovery had taken from the base ledger](store-lookups-in-a-gap.md)
- [Files of a history that a recovery gave up passed for the new one's](store-lost-history-replayed.md)
- [`recover` called the tables whole though an old file was lost, and did not bring it back](store-old-file-stays-lost.md)
- [One archive with an old file kept the new store from getting any backup](store-old-file-stops-the-backup.md)
- [One old lost file and a lost index ended storing for ever](store-old-hole-stops-storing.md)
- [`recover` went ahead beside a venue that had lost only its store](store-old-venue-trades-on.md)
- [`recover --confirm` never finished with a folder on another file system](store-recover-across-file-systems.md)
- [`recover` dropped transactions that its sources showed, and deleted the evidence](store-recover-drops-what-is-shown.md)
- [An emptied archive never refilled from a slow store](store-refill-never-catches-up.md)
- [A revoked key worked again if only the base ledger was left from after its revocation](store-revocation-without-a-trace.md)
- [A revoked key paid again after a recovery](store-revoked-key-returns.md)
- [A file that was made again after a recovery repeated the rows of later ones](store-rows-repeated-after-recovery.md)
- [A recovery set aside a run of the index that could not be made again](store-run-with-an-older-hole-set-aside.md)
- [An archive that lacked old history had it deleted from the backup](store-short-archive-cuts-the-backup.md)
- [An archive that was short of history had the backup pruned sooner than the settings allow](store-short-archive-overrules-the-settings.md)
- [A plan and a store from before the last recovery took over a venue that hung](store-stale-copy-takes-over-a-hung-venue.md)
- [An empty file with a huge number in its name aborted `recover`](store-stray-name-aborts.md)
- [After a gap a stream said too low a number, and used its numbers again](store-stream-behind-after-a-gap.md)
- [A stream that was opened and last used in a gap was taken for a new one](store-stream-within-a-gap.md)
- [The tests' S3 server was too slow for the index to be merged](store-tests-s3-server-too-slow.md)
- [Two recoveries made the same generation while the ledgers kept their old files](store-twin-before-the-ledgers-restart.md)
- [An object that gave an I/O error was never mended, and hid the damage behind it](store-unreadable-object.md)
- [A rehearsal refused when the ledger took back an entry](recover-rehearsal-races-a-rewrite.md)

## Operating a venue

- [A gateway that was added had no brake, and filled the sequencers' disks](ops-added-gateway-has-no-brake.md)
- [An executor's certificate passed for the gateway on its machine](ops-any-certificate-poses-as-gateway.md)
- [A resolver whose file was cut short forked the venue](ops-cut-config-forks-resolvers.md)
- [A replica whose file listed no peers went on alone](ops-edited-file-makes-a-majority.md)
- [A move of the store that failed left the venue shut out of its own](ops-failed-move-shuts-the-live-store.md)
- [A first `init` that was killed left a store that the next one refused](ops-first-init-cannot-be-repeated.md)
- [`storage_full` never ended, though all was final and stored](ops-full-disk-never-heals.md)
- [A flood of listings of the keys held up payments and revocations](ops-key-listings-hold-up-payments.md)
- [Daily keys use up the venue's keys in eleven months](ops-keys-run-out.md)
- [At the usual priority, posters made trading late on full cores](ops-posters-make-trading-late.md)
- [One broker's repeats on many streams keep another from its results](ops-repeats-crowd-out-others.md)
- [A `rotate` that failed skipped a step when it was run again](ops-rotate-skips-a-step.md)
- [On full cores, settlement fell ever further behind, and a restarted poster or executor never caught up](ops-settlement-starves-on-full-cores.md)
- [A machine that was taken off the list could join again](ops-stolen-file-rejoins.md)
- [A file a minute uses up a broker's streams in 46 days](ops-streams-run-out.md)
- [An empty folder that was started with a wrong file refused the right one](ops-wrong-file-spoils-an-empty-folder.md)

## Rules and execution

- [Calls that depended on each other had an ordinary rule interpreted for good](exec-abandoned-calls-demote-a-rule.md)
- [Requests that a gateway sized before it knew a rule escaped the bound on calls](exec-calls-escape-the-count.md)
- [Costly groups without an authority held everybody up, and their broker was never charged](exec-failed-calls-are-not-charged.md)
- [An executor kept the wrong module for a rule's id, and its verdicts were believed](exec-hedged-chunk-installs-wrong-module.md)
- [A node that inherited an ignored SIGCHLD never compiled a rule](exec-ignored-signal-stops-compilation.md)
- [A broker whose stall outlasted the gateway's patience was never restrained or named](exec-long-stall-is-not-restrained.md)
- [A resolver did not notice that the log had gone back, if the same term had another leader](exec-resolver-misses-leader-of-restored-log.md)
- [An honest broker whose one request was slow could send no group for minutes](exec-restrained-broker-cannot-send-groups.md)
- [One valid rule exhausted the memory of every resolver and executor](exec-rule-exhausts-compiler-memory.md)
- [One broker stopped the venue with a rule that is usually quick, and the venue could not step in](exec-slow-rule-stalls-venue.md)

## Settlement and audit

- [A poster that was cut off from the ledger vouched for a venue that had been restored](poster-cut-off-vouches.md)
- [`audit --follow --transactions` left lines out after a failed write](settle-audit-listing-gap.md)
- [A stranger's cancelled reads took the ledger's replicas to gigabytes](settle-cancelled-reads-exhaust-ledger.md)
- [An archive that restarted forgot a tie between executors, and took the false root](settle-disputed-root-forgotten.md)
- [Empty frames suppressed the warning of withheld bodies](settle-empty-frames-hide-withholding.md)
- [A false start of a segment hid a wrong body from audits that began at a snapshot](settle-false-segment-hides-wrong-body.md)
- [A gateway that restarted said that nothing was final](settle-final-goes-back.md)
- [A second history on the ledger passed for the first](settle-forked-chain-passes-audit.md)
- [An upheld challenge never halted the venue if the secrets were replaced first](settle-halt-lost-in-rotation.md)
- [Memos filled the notice board, and a stolen file could forge one for ever](settle-memos-fill-the-notice-board.md)
- [A challenge beyond an unknown feature level stopped the referee at every start](settle-referee-exits-at-unknown-level.md)

## Gateways and ports

- [A session that worked through a long message kept its connection from being read](gateway-busy-session-holds-its-connection.md)
- [A call beyond a broker's 32,768 seemed not to be refused](gateway-call-over-the-limit-seems-taken.md)
- [A broker near its bound on calls fell behind by chance, and stayed behind](gateway-calls-travel-in-one-bundle.md)
- [The demo's address paid twice for one `Idempotency-Key`](gateway-demo-drops-idempotency-key.md)
- [The demo's address refused a body of over 2 MB, and gave no code](gateway-demo-refuses-long-bodies.md)
- [One key's dry runs stopped all reads at a gateway, and the key could not be revoked there](gateway-dry-runs-block-reads.md)
- [A step from empty pools to near a gateway's capacity brought waits of seconds](gateway-empty-pools-wait-for-seconds.md)
- [The venue's freeze was refused as `overloaded`](gateway-freeze-refused-with-the-queue.md)
- [On loopback, a stranger could pass one node's handshake on to another](gateway-handshake-relay.md)
- [One hostile key could take a third of a busy port, and get honest calls refused](gateway-hostile-backlog-takes-a-third.md)
- [Brokers that connected at once with many calls each were cut off as strangers](gateway-new-connections-closed-as-strangers.md)
- [A stranger's idle connections used up a node's open files](gateway-out-of-files.md)
- [The gateway met its limits under overload only with the tests' own seed](gateway-overload-depends-on-chance.md)
- [Under overload, calls over HTTP/1.1 were reset and got no answer](gateway-overload-resets-http1.md)
- [A gateway that could not read all its calls served none](gateway-overload-serves-nobody.md)
- [After a short pause, a gateway refused honest calls on new connections](gateway-pause-refuses-honest.md)
- [A busy port refused the venue's freeze](gateway-port-sheds-freeze.md)
- [A read-only key of the venue's could keep itself from being revoked](gateway-reader-blocks-revocation.md)
- [A revoked key kept its feed at a gateway that was cut off from the resolvers](gateway-revoked-key-keeps-feed.md)
- [A pause of its gateway cut a busy session off](gateway-session-cut-after-pause.md)
- [A session that outran its gateway queued with no deadline](gateway-session-queues-without-deadline.md)
- [A request that was known to take 300 ms was taken whole](gateway-slow-request-is-taken-whole.md)
- [Small repeats made a gateway fetch the whole of a large bundle, each for itself](gateway-small-repeats-fetch-large-bundles.md)
- [On full cores, a statement was refused after more than 5 s](gateway-statement-refused-late.md)
- [What a client had sent, and nobody had read, was not counted](gateway-uncounted-memory.md)
- [A listener that did not read stopped every broker's feeds](gateway-unread-feed-stops-all.md)
- [The feeds of a machine that had vanished still counted against its broker](gateway-vanished-host-keeps-feeds.md)

## Clients and commands

- [A feed that no gateway could serve neither delivered nor failed](clients-feed-stands-still-in-silence.md)
- [Go's ids stayed ahead after its clock was put right](clients-go-ids-stay-in-the-future.md)
- [A malformed request with one lost answer was in doubt for ever](clients-malformed-request-in-doubt-for-ever.md)
- [A resend that was too long for a gateway to read stayed in doubt for ever](clients-overlong-resend-stays-in-doubt.md)
- [An id that was reused for a list with the same first piece applied the other list's tail](clients-piece-does-not-bind-its-tail.md)
- [Python's `resend()` without transactions could finish another task's request](clients-python-bare-resend-takes-anothers.md)
- [Python's feed never said `pruned`](clients-python-feed-hides-pruned.md)
- [A forked child's exit left its parent deaf](clients-python-fork-deafens-parent.md)
- [After a crash, a stream said `Refused` for a payment that was applied](clients-python-stream-refused-after-crash.md)
- [`resend` on a shared stream gave one task another's results](clients-python-stream-resend-gives-anothers-results.md)
- [`keys revoke` revoked a key, and failed with `not_found`](clients-revoke-says-not-found.md)
- [The Rust client named a piece's id for a split request that was in doubt](clients-rust-split-request-names-wrong-id.md)
- [The Rust client waited for ever for a handshake or a session that a gateway left unanswered](clients-rust-waits-for-ever-for-a-session.md)
- [With a slow clock, the Rust client spun and then blamed the gateways](clients-slow-clock-says-no-gateway-answers.md)
- [A request in thousands of pieces stayed in doubt for ever](clients-split-request-never-settles.md)
- [A request that went in pieces could not be told from a shorter one with the same id](clients-split-request-refused-though-applied.md)
- [Clients stayed with a gateway that did not know their key](clients-stick-to-gateway-that-lacks-new-key.md)
- [`submit` named one reading of a file and sent another](clients-submit-file-changes-while-it-runs.md)
- [`submit` paid a mended file again once the venue had forgotten its run](clients-submit-forgotten-run-pays-twice.md)
- [A file that was mended after `submit` had stopped was paid again from its start](clients-submit-mended-file-pays-twice.md)
- [A file that was mended after `submit` had stopped was paid again from another machine](clients-submit-mended-on-another-machine-pays-twice.md)
- [A mended file that went on through a pipe was paid again](clients-submit-mended-pipe-pays-twice.md)
- [`submit` paid twice where the venue's record of runs had blind spots](clients-submit-misses-earlier-runs.md)
- [After a gap, `submit` paid a file again under its old name with the other key](clients-submit-name-in-a-gap-pays-twice.md)
- [`submit` could be made to overwrite any file of its user](clients-submit-note-follows-a-link.md)
- [`submit` paid a file again in a shell that lacked the broker's key](clients-submit-other-key-pays-twice.md)
- [After a gap, `submit` paid a mended file again](clients-submit-run-in-a-gap-pays-twice.md)

## Found by holding a run to the promises

- [A gateway that was cut off called a new key unknown or revoked](promises-cut-off-gateway-denies-valid-key.md)
- [A gateway that had been suspended took an expired key](promises-expired-key-works-after-a-suspension.md)
- [One gateway's clock decided how long a key lived](promises-key-life-by-one-gateways-clock.md)
- [A gateway that started without a majority refused keys that have an expiry](promises-new-gateway-refuses-keys-that-expire.md)
- [Gateways that restarted while no poster was up never served](promises-no-poster-no-service.md)
- [Under an overload of plain calls, many were answered late or counted as unknown](promises-overload-gives-no-answer.md)
- [Proofs that waited got their broker's queries refused](promises-proofs-block-reads-without-majority.md)

## Tests and dependencies

- [Two dependencies had security advisories](dependencies-have-advisories.md)
- [The simulation gave the backup's check less time than its pace needs](simulation-hurries-the-backups-check.md)

## The bugs of 0.5

- [An agent's own event wiped out a coupon](books-agents-own-event-wipes-out-a-coupon.md)
- [An operator's answer paid the wrong holders, or covered a coupon that nobody had paid](books-an-answer-pays-the-wrong-holders.md)
- [An awaited sale takes an older one's room under a cap](books-awaited-sale-takes-an-older-ones-room-under-a-cap.md)
- [One buyer's blocked instructions held up everybody's](books-blocked-instructions-starve-the-rest.md)
- [An instruction never settled if a new rule's charge was what funded it](books-clerk-misses-a-charge-that-funds-the-issuer.md)
- [Clerks fall behind a venue that answers slowly (open)](books-clerks-fall-behind-a-slow-venue.md)
- [A late coupon was paid to an account that held none of the bond at the close](books-coupon-goes-to-later-holders.md)
- [One denied sale held up its seller's purchases of other bonds](books-denied-sale-holds-up-a-rich-accounts-purchases.md)
- [At level 2, an outage of the store stops feeds, the log and lookups](books-feed-and-log-stop-without-the-store.md)
- [A younger instruction passed one that a third was about to fund, or its rule to allow](books-issue-lets-a-younger-one-overtake-a-chain.md)
- [Joined coupons were rounded in two ways](books-joined-coupons-are-rounded-in-two-ways.md)
- [Two instructions that cancel out never settled beside two larger ones that cannot](books-larger-instructions-hide-a-ring.md)
- [`open-day --confirm` activated level 3 by itself](books-open-day-activates-level-3.md)
- [A mistyped date made `open-day` exit as if the day were open](books-open-day-exits-as-if-open.md)
- [`open-day` dropped a coupon that it had left in doubt](books-open-day-forgets-a-coupon-that-it-left-in-doubt.md)
- [`open-day` left a bond trading while its coupon was in doubt](books-open-day-leaves-a-doubted-bond-trading.md)
- [`open-day` forgot one early `declare` that paid two coupons](books-open-day-forgets-a-joined-early-declare.md)
- [`open-day` forgot a redemption after the agent had declared something else](books-open-day-forgets-a-redemption.md)
- [`open-day` declared again a coupon that was declared over half a period early](books-open-day-forgets-a-very-early-declare.md)
- [After a true `--paid` for one coupon, `open-day` paid the next a second time](books-open-day-forgets-an-early-declare.md)
- [`open-day` paid the dates that an answer had left out, if the issuer was short at first](books-open-day-forgets-the-paid-dates-of-an-answer.md)
- [`open-day` held a payment just after `activate 3`](books-open-day-misses-a-fresh-activation.md)
- [`open-day` declared again a coupon that 0.5.0's command had paid](books-open-day-repays-a-coupon-of-the-older-command.md)
- [A coupon paid large holders more than the bond's terms give](books-open-day-rounds-coupons-up.md)
- [From its second run, `open-day` hid which date it had counted a `declare` for](books-open-day-stops-showing-what-it-counted.md)
- [`open-day` took one coupon's `declare` for another's, and dropped an unpaid coupon](books-open-day-takes-a-declare-for-another-coupon.md)
- [A redemption that was paid by transfers left the bond with its holders](books-paid-redemption-leaves-the-bond-trading.md)
- [A paused search for a part loses its room under a cap](books-paused-search-loses-its-room-under-a-cap.md)
- [A plain `set_date` hid a bond's first payment from `open-day`](books-plain-set-date-hides-a-first-coupon.md)
- [The guide's recipe recorded two coupons as paid, and paid nobody](books-recipe-records-an-empty-owed-list-as-paid.md)
- [A holder whose pledge was released was never redeemed](books-released-holder-is-never-redeemed.md)
- [A restarted clerk forgets which instruction of a date was matched first (open)](books-restarted-clerks-forget-the-order.md)
- [A funded part never settled if its buyer had a sale back](books-sale-back-keeps-a-funded-part-from-settling.md)
- [One divisible instruction with a slow rule stopped both clerks](books-slow-rules-parts-stop-the-clerks.md)
- [The statement of an account that changed brokers did not add up](books-statement-of-a-moved-account-is-wrong.md)
- [A `set_date` on a stream named `open-day` hid a coupon](books-stream-named-open-day-hides-a-coupon.md)
- [A younger instruction took what an older one was free to take](books-younger-instruction-overtakes.md)
- [Younger instructions took the cash of older ones in a bond with a rule](books-younger-instructions-overtake-a-bond-with-a-rule.md)
- [The checker credited a clerk's transaction to an expired id](checker-credits-a-clerks-transaction-to-an-expired-id.md)
- [Another name for a gateway turned refusals into doubt](clients-another-name-turns-refusals-into-doubt.md)
- [`--as` set `--key` aside](clients-as-overrides-key.md)
- [Three clients named only the last gateway that they tried](clients-errors-name-one-gateway-only.md)
- [`export log /dev/fd/3 3>> file` replaced the file](clients-export-empties-a-file-behind-another-descriptor.md)
- [`export` could never succeed over 10 Mbit/s](clients-export-never-ends-on-a-slow-line.md)
- [A later write to a descriptor overwrites an export](clients-export-to-a-descriptor-is-overwritten.md)
- [Behind HAProxy, Go called a paid request refused](clients-go-refuses-a-paid-request-behind-haproxy.md)
- [A resend without its id was called refused, though the request was paid](clients-go-resend-refuses-a-paid-request.md)
- [An interrupted `transfer` hid its id](clients-interrupted-transfer-hides-its-id.md)
- [Java called a payment that never left unknown](clients-java-unsent-payment-is-unknown.md)
- [The Java client never left a connection that was silent from the start](clients-java-never-leaves-a-silent-new-connection.md)
- [The guide's nginx lost streams with a slash](clients-nginx-loses-streams-with-a-slash.md)
- [Three clients gave no statement of an account that had come back](clients-no-statement-of-a-returned-account.md)
- [A gateway of 0.4 gave wrong answers to newer options](clients-old-gateway-ignores-symbol-and-marks.md)
- [A proxy could pass for a direct connection](clients-proxy-passes-for-a-direct-connection.md)
- [Python's `resend` lost the results of an interrupted call, and its positions never crossed a slow line](clients-python-interrupt-and-slow-pages.md)
- [Python's `log()` ended early while a resolver lagged](clients-python-log-ends-early.md)
- [Python's `log` never ended beside a busy venue](clients-python-log-never-ends.md)
- [Python's `minor_units` gave a wrong amount if `decimals` was NumPy's](clients-python-minor-units-wraps-around.md)
- [Python's `Replayed` escaped `except Refused`, even where the call had added nothing](clients-python-replay-is-no-refusal.md)
- [Python's `Replayed` escaped `except Refused`, and a reopened stream jammed](clients-python-replayed-escapes-refused.md)
- [Python's `resend` confirmed a payment that it never sent](clients-python-resend-gives-an-earlier-payments-results.md)
- [Python's `resend` knew nothing of a call that was interrupted just as it ended](clients-python-resend-forgets-an-interrupted-call.md)
- [Python gave 0 for a balance that the query had not read](clients-python-calls-an-unread-balance-zero.md)
- [A second sender on a Python stream got `ok` for the first one's payment](clients-python-stream-misses-a-second-sender.md)
- [Behind a proxy that retries, a Python stream raised `Refused` for its own payment](clients-python-stream-refused-though-paid-behind-proxy.md)
- [A Python stream raised `Refused` for a payment that this very call made](clients-python-stream-refuses-what-it-applied.md)
- [A Python stream's first request of level 2 waited for a paused gateway](clients-python-stream-waits-for-a-paused-gateway.md)
- [Behind a proxy, one refused request jammed a Python stream](clients-refusal-behind-a-proxy-jams-a-stream.md)
- [`transfer --id` called a paid request `unavailable`](clients-repeat-with-id-is-refused-though-paid.md)
- [A request beyond the feature level stayed in doubt, or landed after its refusal](clients-requests-beyond-the-level-stay-in-doubt.md)
- [The Rust client ignored the wait that it was asked for](clients-rust-ignores-the-wait-it-is-asked-for.md)
- [Through nginx under TLS, `submit` stalled for seconds at each MiB](clients-session-stalls-behind-nginx.md)
- [`export` emptied a file behind `/dev/fd/1`, Python lost streams named by dots, and two clients lost warnings](clients-small-losses.md)
- [`--abandon` of a finished run paid its file again](clients-submit-abandon-pays-a-finished-file.md)
- [`submit` refused a file, and applied hundreds of its lines](clients-submit-applies-lines-of-a-refused-file.md)
- [`submit` paid most of a file, and then called a line malformed](clients-submit-applies-part-of-a-malformed-file.md)
- [A `submit` that began in an outage paid an earlier file's lines again, amid an upgrade](clients-submit-begun-in-an-outage-repays-lines.md)
- [A broker paid again its lines of a file that the venue had sent](clients-submit-broker-repeats-the-venues-file.md)
- [A file of long lines could not be run again](clients-submit-cannot-rerun-large-settles.md)
- [A completed run stayed unfinished](clients-submit-completed-run-stays-unfinished.md)
- [Two runs of equal files both said "Confirmed", and one had applied nothing](clients-submit-confirms-a-run-that-applied-nothing.md)
- [`submit` crawled over a round trip of 0.6 s](clients-submit-crawls-beyond-half-a-second.md)
- [A distant `submit` waited 10 s, and compared no lines](clients-submit-far-away-compares-nothing.md)
- [An edit of a piped file was paid again](clients-submit-forgets-a-pipes-last-line.md)
- [A pipe's malformed line hid lines that were paid](clients-submit-hides-paid-lines-of-a-bad-pipe.md)
- [`submit` held a pipe's lines back](clients-submit-holds-back-a-pipe.md)
- [A file that had lost its turn paid its first and last lines again](clients-submit-lost-turn-excuses-an-edit.md)
- [The venue's key paid a broker's named file again](clients-submit-other-key-repays-a-named-file.md)
- [After many streams, `submit` refused every file without a name](clients-submit-outgrows-its-timeout.md)
- [`submit`'s summary overwrote its results](clients-submit-overwrites-its-results-on-stdout.md)
- [A finished file was paid again as the beginning of a corrected one](clients-submit-pays-a-finished-beginning-again.md)
- [`submit` paid files of one line again when they were merged into another](clients-submit-pays-merged-one-line-files.md)
- [A refused rerun emptied its file of results](clients-submit-refused-rerun-empties-results.md)
- [`submit` refused a new file for one standing payment](clients-submit-refuses-a-file-for-one-common-line.md)
- [`submit` refused a file that had lost its turn as an edit of itself](clients-submit-refuses-a-file-that-lost-its-turn.md)
- [Before `activate 2`, every edit of a finished file was paid again](clients-submit-repays-edits-before-activation.md)
- [A broker's `submit` paid again the venue's named files of one line](clients-submit-repays-the-venues-one-line-files.md)
- [Reruns of a growing file got its broker's payments refused](clients-submit-reruns-get-the-broker-refused.md)
- [`submit` did not compare a file with a named one whose run was forgotten](clients-submit-skips-a-forgotten-named-file.md)
- [A run of `submit` that got `already_applied` went on after another version had ended it](clients-submit-skips-past-its-end.md)
- [A broker paid all of a small file of the venue's again, because the venue had also sent a large one](clients-submit-sums-the-venues-files.md)
- [A pipe went on after its file had been sent in two halves](clients-submit-suspended-pipe-goes-on.md)
- [A pipe went on after a second pipe had ended its run](clients-submit-pipe-ended-by-a-pipe-goes-on.md)
- [A resumed pipe went on after its file had been sent in two halves](clients-submit-resumed-pipe-goes-on.md)
- [An overtaken pipe leaves its run unfinished (open)](clients-submit-overtaken-pipe-stays-unfinished.md)
- [`submit` wrote its results into its own copy of the file](clients-submit-writes-results-into-its-input.md)
- [`submit /dev/stdin` paid lines that the shell had skipped](clients-submit-pays-lines-that-were-skipped.md)
- [A suspended `submit` went on after its file had been sent in two halves](clients-submit-suspended-run-goes-on.md)
- [`submit` took another key's lines for an earlier file's, and paid that file again](clients-submit-takes-a-namesakes-lines.md)
- [Two files that waited for the same run both paid their common lines](clients-submit-waiting-files-pass-each-other.md)
- [`export` and `submit` gave up after 3 s if they began in an outage](commands-give-up-in-an-outage-that-they-begin-in.md)
- [The console's alarm cleared while settlement was stopped](console-alarm-clears-while-settlement-is-stopped.md)
- [The console's accounts stood still once one had moved to another broker](console-balances-freeze-after-an-account-moves.md)
- [An instruction's page misled](console-misdescribes-an-instruction.md)
- [The console misled in outages, and with some keys](console-misleads-in-outages.md)
- [The console misstated a coupon's rate](console-misstates-a-coupons-rate.md)
- [A redeemed bond "took orders"](console-redeemed-bond-takes-orders.md)
- [Searches gave misleading errors](console-searches-mislead.md)
- [The console said "Serving" without clerks](console-serves-without-clerks.md)
- [Statements and coupons misled](console-statements-and-coupons-mislead.md)
- [A quiet broker was told "None lately"](console-tells-a-quiet-broker-none.md)
- [A ledger panics at every start if a record is misplaced among its notes](core-ledger-panics-at-a-misplaced-note.md)
- [No proof showed that the last open item was gone](core-no-proof-that-the-last-item-is-gone.md)
- [`prove` exited as for a false proof when its own arguments were bad](core-prove-calls-a-slip-false.md)
- [`prove` exited with 1 when no gateway answered](core-prove-calls-silence-false.md)
- [`prove` waited for ever at a halted venue](core-prove-waits-for-ever-at-a-halt.md)
- [One flipped bit in the referee's compiled rule halted an honest venue](core-referee-halts-on-one-flipped-bit-of-a-rule.md)
- [A running replica never notices that a file of its log is gone](core-running-replica-never-repairs-a-lost-file.md)
- [`verify` proved a balance that the referee had found false](core-verify-proves-a-balance-that-the-referee-found-false.md)
- [While the log was late, an honest broker was throttled for a quick rule's traps](exec-a-late-log-throttles-honest-brokers.md)
- [A quick rule's traps throttled an honest broker](exec-a-rules-traps-throttle-an-honest-broker.md)
- [A ruling that crossed an objection let another slow step run](exec-a-ruling-lets-another-slow-step-run.md)
- [Calls that a resolver abandoned while looking ahead stopped it for up to a minute](exec-abandoned-calls-are-free.md)
- [One entry could make a block of over 4 GiB](exec-block-of-over-4-gib.md)
- [A dry run of a slow rule stopped every broker's payments for over 200 ms](exec-dry-run-stops-a-resolver.md)
- [A broker whose earlier calls had trapped could stop the venue for 20 s, and was not struck](exec-failed-calls-buy-a-long-stall.md)
- [A slow request right behind the venue's first `set_rule` could not be struck](exec-first-rule-cannot-be-struck.md)
- [An honest file sent with the venue's key was struck at every resend](exec-honest-file-is-struck-for-ever.md)
- [One request of trapping calls suspended an honest rule for everybody](exec-late-traps-suspend-an-honest-rule.md)
- [One request that moves accounts stops backup and settlement for good](exec-moving-accounts-stops-settlement-for-good.md)
- [One trap put a broker's lookups behind all slow calls](exec-one-trap-puts-a-brokers-lookups-behind-slow-rules.md)
- [Others' slow dry runs stopped a broker's reads, and a listing paused a resolver](exec-others-dry-runs-stop-a-brokers-reads.md)
- [Others' slow listings held up a broker's lookup of an instruction](exec-others-listings-hold-up-a-brokers-instructions.md)
- [A few brokers' traps, or one's mildly slow calls, held up the log without end](exec-overruns-have-no-joint-bound.md)
- [A small dry run got `too_large` if the resolver lost its core during a call that trapped](exec-pause-cuts-a-dry-run-short.md)
- [After a resolver's pause, one broker's listings failed for many times as long](exec-pause-starves-one-brokers-lookups.md)
- [A few small requests put the referee minutes behind](exec-referee-runs-calls-that-were-never-made.md)
- [A resolver that rejoined in a stall made all its calls stand](exec-rejoining-lets-slow-calls-stand.md)
- [A resolver that restarted after a strike gave an acknowledged number to another payment](exec-restart-after-a-strike-forks-the-resolvers.md)
- [Slow calls in small requests raised their broker's bound on calls in flight](exec-slow-calls-earn-room.md)
- [Slow calls that came one at a time were never restrained](exec-slow-calls-in-small-requests-are-never-struck.md)
- [After a strike the venue was at level 2, yet refused every request of that level](exec-strike-loses-the-feature-level.md)
- [The watchdog could sleep through a call of native code](exec-watchdog-sleeps-through-a-call.md)
- [The backlog's budget lapsed while no archive was up](gateway-budget-lapses-without-archives.md)
- [A crowded port took a connection for idle while its first call was being parsed](gateway-call-is-pushed-out-while-parsed.md)
- [A day that had closed was called open](gateway-closed-day-is-called-open.md)
- [The disk brake counts sequencers that do not vote](gateway-disk-brake-counts-non-voters.md)
- [Many empty requests on a stream ended their session](gateway-empty-requests-end-a-session.md)
- [Calls beyond what a gateway can read are not refused](gateway-excess-calls-are-not-refused.md)
- [After a `set_rule` that failed, large requests got `too_large`](gateway-failed-set-rule-refuses-large-requests.md)
- [A false entry from an archive aborted a gateway](gateway-false-entry-aborts.md)
- [A feed said `caught up` before the log's end](gateway-feed-says-caught-up-before-the-end.md)
- [The venue's first call after a revocation waited behind the thief's](gateway-first-call-after-a-revocation-waits.md)
- [After the switch of formats, calls to an asset's first rule were not counted](gateway-first-rules-calls-are-not-counted.md)
- [A flood of new connections kept a freeze waiting](gateway-flood-of-connections-delays-a-freeze.md)
- [The repeat of a level 2 request needed a majority](gateway-level-2-repeat-needs-majority.md)
- [Two long steps ran on a thread that serves everybody](gateway-long-steps-on-a-serving-thread.md)
- [Looking up a large request stopped the gateway](gateway-lookup-by-id-stops-gateway.md)
- [The metrics showed anybody which brokers were busy](gateway-metrics-show-brokers-to-anybody.md)
- [A new feed said `caught up` without an acknowledged payment](gateway-new-feed-is-caught-up-too-soon.md)
- [The venue's older failed transactions are hidden from brokers](gateway-older-failures-are-hidden.md)
- [A surviving gateway's old report starts a restored venue](gateway-one-survivor-starts-a-restored-venue.md)
- [Others' idle sessions shut out a large request](gateway-others-sessions-shut-out-a-large-request.md)
- [A resend of a paid request got `overloaded` with `final`](gateway-overloaded-is-called-final.md)
- [A refused HEAD had a body over HTTP/2](gateway-refused-head-has-a-body-over-http2.md)
- [A repeat that asked for over a million legs got `outcome_unknown`](gateway-repeat-with-many-legs-stays-in-doubt.md)
- [A request for over a million legs was applied, and stayed in doubt](gateway-request-for-many-legs-stays-in-doubt.md)
- [A revoked key still got the status](gateway-revoked-key-gets-the-status.md)
- [A revoked key's connections kept the venue's budgets](gateway-revoked-key-keeps-the-venues-budgets.md)
- [A revoked key read new, unpublished transactions](gateway-revoked-key-reads-bodies.md)
- [Restarts in turn stop trading while the base ledger is away](gateway-rolling-restart-without-ledger-stops-trading.md)
- [A restored venue forks if it starts while the base ledger is away](gateway-serves-a-restored-venue-unchecked.md)
- [Dry runs in sessions passed a broker's limit of memory](gateway-session-dry-runs-pass-memory-limit.md)
- [Sessions were held back while memory was free, and not once it was nearly spent](gateway-sessions-are-held-back-at-the-wrong-time.md)
- [A slow reader's session of small frames was ended](gateway-slow-reader-of-small-frames.md)
- [A small body made a gateway hold gigabytes](gateway-small-bodies-take-gigabytes.md)
- [A gateway sequenced a `sweep` that nobody had sent](gateway-stand-in-sweep-reaches-the-log.md)
- [A status ended before an acknowledged payment](gateway-status-ends-before-an-acknowledged-payment.md)
- [The status had the earlier feature level](gateway-status-has-the-earlier-level.md)
- [Two requests for many legs in one call were applied, and stayed in doubt](gateway-submissions-for-many-legs-stay-in-doubt.md)
- [Tiny frames took a gateway past its budgets of memory](gateway-tiny-frames-pass-the-memory-budgets.md)
- [Another node's answer could abort a gateway, or falsify a proof](gateway-trusts-answers-by-shape.md)
- [Unread lookups passed the limit of memory](gateway-unread-lookups-pass-memory-limit.md)
- [Sequencers that are taken off the list come back on `auto` machines](log-auto-venue-cannot-shrink.md)
- [A replica that caught up flooded a slow link](log-catching-up-floods-a-slow-link.md)
- [A cold start waits for the store or the base ledger (no fix found)](log-cold-start-needs-the-store-or-the-ledger.md)
- [An emptied leader doubted the store's clock](log-emptied-leader-doubts-the-stores-clock.md)
- [An empty successor can fork a log that has excused a replica](log-empty-successor-forks-beside-an-excused-replica.md)
- [A failover lifted the stop by a late receipt](log-failover-lifts-the-stop-by-a-late-receipt.md)
- [The first site got the lead back ever later](log-first-site-gets-the-lead-back-ever-later.md)
- [A late receipt stopped nothing if it reached only followers](log-followers-ignore-a-late-receipt.md)
- [A ledger's folder of another history joins unnoticed](log-foreign-ledger-folder-is-spliced-in.md)
- [One machine's foreign folders wipe the true log](log-foreign-machine-wipes-the-log.md)
- [Full disks were reported as no answer](log-full-disks-are-called-no-answer.md)
- [`resume` took back final entries after a left-out ledger woke](log-hung-left-out-ledger-takes-back-final-entries.md)
- [`resume` admitted a copy of a left-out ledger, despite its record](log-resume-admits-a-copy-of-a-left-out-ledger.md)
- [`resume` refused whole ledgers after their folders were copied](log-resume-refuses-after-ledgers-were-copied.md)
- [`resume` refuses a filled ledger that missed an earlier one](log-resume-refuses-a-filled-ledger.md)
- [A left-out ledger and an old disk take back final entries](log-left-out-ledger-and-an-old-disk.md)
- [`init` accepted mirrors that one site could stop](log-init-puts-two-mirrors-in-one-site.md)
- [`init` gave a leaver's port away, and took an unmounted store for a venue that had not begun](log-init-slips-while-resizing.md)
- [Numbers are reused although a gateway has proved that the log is short](log-late-receipt-is-ignored.md)
- [A late receipt passed once the log was pruned beyond it](log-late-receipt-passes-once-the-log-is-pruned.md)
- [A leader keeps resigning beside a slower disk](log-leader-keeps-resigning-beside-a-slower-disk.md)
- [A leader misjudges slow and hung disks](log-leader-misjudges-slow-and-hung-disks.md)
- [A leader with a hung disk is never excused](log-leader-with-a-hung-disk-is-never-excused.md)
- [A replica that is taken off the list rejoins for ever, and fills the disks](log-leaver-rejoins-for-ever-and-fills-disks.md)
- [A log waits though a majority is up (open)](log-majority-waits-for-the-third.md)
- [A venue that was bootstrapped from a copy of its plan cannot be resized](log-no-resizing-after-bootstrap-elsewhere.md)
- [A node that is running out of inodes calls itself healthy](log-nodes-count-no-inodes.md)
- [`resume` drops a payment at the damaged end of an older release's log](log-older-releases-folder-hides-a-damaged-end.md)
- [One sequencer's folder from another history overwrites the true log](log-one-foreign-folder-overwrites-the-log.md)
- [`recover` forgot a damaged end that a start had cut off](log-recover-forgets-a-doubted-end.md)
- [A log whose files were replaced by equal copies is deleted at the next start](log-replaced-metadata-wipes-the-log.md)
- [A restart before an empty disk is admitted leaves only `recover`](log-restart-before-admission-needs-a-recovery.md)
- [`resume` drops acknowledged payments if a surviving disk has a bad sector](log-resume-calls-a-damaged-disk-whole.md)
- [A restored venue reuses numbers that a running gateway remembers](log-running-gateway-is-no-witness.md)
- [A start destroys the entries behind a bad sector in a pruned one](log-start-drops-entries-behind-a-pruned-one.md)
- [A failing first site kept getting the lead back after 5 s](log-two-stand-ins-reset-the-handovers-backoff.md)
- [A sector that cannot be read ends a replica at every start](log-unreadable-sector-ends-the-node.md)
- [A sequencer that is listed but not started costs a spare](log-unstarted-newcomer-costs-a-spare.md)
- [A sequencer that woke after a spare had replaced it stopped an honest venue](log-woken-sequencer-stops-an-honest-venue.md)
- [An applied id with no transactions got 200 and no results](more-applied-id-with-no-transactions-is-ok.md)
- [`audit` passed a venue that was halted for a false root](more-audit-passes-a-halted-venue.md)
- [A bad sector takes back final entries of the base ledger](more-bad-sector-takes-back-final-entries.md)
- [A correction changed a charge, and told nobody](more-correction-hides-a-changed-charge.md)
- [gRPC's `SubmitEach` ignored an idempotency key, and paid a repeat again](more-grpc-batch-ignores-idempotency-key.md)
- [A replica is healthy without an old file of its log](more-healthy-without-an-old-log-file.md)
- [`recover` missed a lost file of the tables behind one that it could not read](more-missing-file-behind-an-unreadable-one.md)
- [A folder of the store on a missing mount was listed as empty](more-missing-mount-is-an-empty-backup.md)
- [`submit` exited with 0 though its named file was rewritten meanwhile](more-named-file-may-change-as-it-runs.md)
- [`open-day` paid again a coupon that had been declared by hand before its date](more-open-day-repeats-an-early-coupon.md)
- [A proxy's retry turned a payment into a refusal](more-proxys-retry-turns-paid-into-refused.md)
- [A stream said `AlreadyApplied` of a request of which most was never paid](more-python-calls-unpaid-pieces-applied.md)
- [`recover` applied a request that had been refused, under an acknowledged payment's number](more-recover-applies-refused-requests.md)
- [`recover` took a mirror's one failed answer for a missing body](more-recover-takes-a-busy-mirror-for-a-gap.md)
- [A recovery kept half of a request, or left its id on one half](more-recovery-keeps-half-a-request.md)
- [Revoking a key whose renewal a recovery had lost left the older key renewable](more-revoking-a-lost-renewal-spares-the-old-key.md)
- [The Rust client forgot its own writes](more-rust-forgets-its-own-writes.md)
- [The Rust client's query missed pieces that it had confirmed](more-rust-query-misses-confirmed-pieces.md)
- [Splitting a stopped file let lines in a paused gateway be paid twice](more-shortened-file-lets-lines-be-paid-twice.md)
- [`submit` took today's file for a rerun of yesterday's, and exited with 0](more-submit-skips-todays-equal-file.md)
- [A clerk's health did not show its backlog](ops-clerks-health-hides-its-backlog.md)
- [The clerks never worked after a recovery with a gap](ops-clerks-never-work-after-a-gap.md)
- A ledger that has lost the last succession stops the venue (open)
- [A list's first `auto` machine inherited a removed sequencer](ops-first-auto-list-keeps-a-removed-sequencer.md)
- [A first recovery's unused logs blocked the second](ops-first-recoverys-leftovers-block-the-second.md)
- [`init` refused its own placement](ops-init-refuses-its-own-placement.md)
- [Mirrors stay doubled in one site after a lost one is replaced (no bug)](ops-mirrors-stay-doubled-in-one-site.md)
- [A move left the old store open under its earlier name](ops-move-misses-the-stores-earlier-spelling.md)
- [`recover` hangs at a torn write in an older release's ledger](ops-recover-hangs-at-an-older-ledgers-torn-write.md)
- [`recover` refused while a ledger was leaving](ops-recover-refuses-while-a-ledger-is-leaving.md)
- [A recovered venue could not move its store](ops-recovered-venue-cannot-move-its-store.md)
- [A healthy referee checked nothing after the ledgers had gone on from an older copy](ops-referee-is-blind-after-ledgers-were-copied.md)
- [A refused recovery left an empty `config` folder](ops-refused-recovery-leaves-a-folder.md)
- [A rehearsal passed with expired certificates](ops-rehearsal-passes-with-expired-certificates.md)
- [A `rotate` or `init` beside `recover` was silently undone](ops-rotate-beside-recover-is-undone.md)
- [`rotate` left two keys as they were (the store's is open)](ops-rotate-keeps-two-keys.md)
- [`up` overwrote the files of a concurrent `rotate`](ops-starting-up-undoes-a-rotations-ca.md)
- [Two generations acknowledged after the ledgers had gone on from an older copy](ops-take-over-does-not-fence-after-ledgers-were-copied.md)
- [The true disks were refused after a start on old ones](ops-true-disks-stay-refused.md)
- [`up --store` left the old store looking live](ops-up-leaves-two-live-stores.md)
- [`up --store` took a link to a store that the venue had left](ops-up-takes-a-link-to-an-abandoned-store.md)
- [Archives with wrong clocks stopped the backup on S3](outside-archives-clocks-stop-the-backup.md)
- [`audit` and `verify` called the venue wrong when their own disk was full](outside-audit-cries-wrong-at-a-full-disk.md)
- [Two answers to a conditional write were misread](outside-conditional-writes-were-misread.md)
- [A client that closed its sending side got no answer, though it had paid](outside-half-closed-call-is-paid-unanswered.md)
- [The program died on a processor without `popcnt`](outside-illegal-instruction-without-popcnt.md)
- [`init` dropped `listen`, and opened a node's ports](outside-init-forgets-listen.md)
- [`init` took `east` and `East` for two sites](outside-init-takes-one-site-for-two.md)
- [A folder without hard links stored no tables, and could not be recovered](outside-no-hard-links-no-recovery.md)
- [The venue did not restart beside a slow store](outside-no-restart-beside-a-slow-store.md)
- [A quiet venue deleted its newest snapshots](outside-quiet-venue-deletes-its-newest-snapshots.md)
- [`recover` always failed over a slow line to S3](outside-recover-fails-on-a-slow-line.md)
- [One passing error of a delete stopped a recovery halfway](outside-recover-gives-up-at-one-failed-delete.md)
- [An S3 store lay under another prefix than the one given](outside-s3-prefix-is-mangled.md)
- [The venue did not restart beside a slow store whose clock is always off](outside-slow-and-off-store-stops-a-restart.md)
- [A folder store took its disk's last inode](outside-store-takes-the-last-inode.md)
- [A former agent still got an asset's whole register](record-former-agent-gets-the-register.md)
- [A second recovery forgot that ids were lost, and an applied one was called `expired`](recover-applied-id-expires-after-second-gap.md)
- [One lost old file prevented any recovery of a venue that publishes nothing](recover-cannot-give-up-an-old-file.md)
- [`recover` says that nothing was lost beside a log whose end is damaged](recover-damaged-end-is-called-whole.md)
- [Setting up a drill shut the live venue out of its store](recover-drill-shuts-the-true-store.md)
- [Two recoveries left an id on the second half of its request](recover-half-an-id-gives-conflict.md)
- [A payment that a recovery lost was called final](recover-lost-number-is-called-final.md)
- [Beside an unreadable file, a recovery's mended history could be pruned unstored](recover-mended-history-is-pruned-unstored.md)
- [A mirror that refilled while the index was rebuilt kept its bodies without annexes](recover-mirror-refills-without-annexes.md)
- [A bucket that denies deletes could no longer be recovered](recover-needs-deletes-that-it-does-not-use.md)
- [An old copy of a mirror's folder kept `recover` from asking that mirror](recover-old-copy-hides-a-running-mirror.md)
- [After a take-over, the old venue acknowledges resends of payments that were not kept](recover-old-venue-acknowledges-resends.md)
- [After a take-over, the old venue answered lookups](recover-old-venue-answers-lookups.md)
- [A rehearsal refused a whole backup](recover-rehearsal-misses-a-replaced-piece.md)
- [A loss of power could undo the nodes' new files](recover-renames-are-not-synced.md)
- [`recover` passed over a rescued disk because of its name, and dropped acknowledged payments](recover-skips-folders-by-their-name.md)
- [A statement did not notice that a recovery had lost its `to`](recover-statement-ends-at-a-lost-number.md)
- [From old copies of the logs, `recover` called a struck request certain](recover-struck-request-is-called-certain.md)
- [`recover` failed at its last step over a dead link, or over two folders of one name](recover-trips-over-links-and-names.md)
- [Nodes advised `recover` while the archives only refilled](refilling-archives-are-called-a-loss.md)
- [An auditor was told to renew its key, and then refused](settle-auditors-key-cannot-be-renewed.md)
- [The backlog's budget lapsed for 5 s](settle-budget-lapses-after-a-restart.md)
- [A mirror with a full disk hung at a new key](settle-full-mirror-hangs-at-a-new-key.md)
- [Gateways believed the watermarks of a refuted entry](settle-gateway-believes-a-wrong-entrys-watermarks.md)
- [One faulty executor got a false root posted](settle-lone-false-root-is-posted.md)
- [Every node is healthy while settlement stands still](settle-healthy-while-nothing-moves.md)
- [A recovery that was interrupted and repeated voided every key](settle-interrupted-correction-voids-keys.md)
- [A key could disown batches that an audit had passed](settle-key-disowns-an-audited-past.md)
- [A mirror could not give the public a large body](settle-mirror-cannot-serve-a-large-body.md)
- [A mirror vouched for a file that held another batch](settle-mirror-keeps-a-misplaced-body.md)
- [One archive with little to offer wins every slot](settle-one-archive-wins-every-slot.md)
- [Proofs were refused after an executor died](settle-proofs-are-refused-after-an-executor-dies.md)
- [An audit in ranges left out mirrors' keys](settle-range-audit-hides-mirror-keys.md)
- [An archive that restarts reports published bytes as backlog](settle-restart-inflates-backlog.md)
- [A restarted archive or referee is healthy before it can do its job](settle-restarted-nodes-are-healthy-too-soon.md)
- [A wrong batch can stand for over a minute](settle-restarted-referee-is-late.md)
- [A resumed audit reported an empty chain](settle-resumed-audit-reports-empty-chain.md)
- [The status told every broker what the others were doing](status-names-other-brokers.md)
- [An archive that cannot write to the store is healthy](store-archive-that-cannot-write-is-healthy.md)
- [A full store was not marked as left](store-full-store-is-not-marked-as-left.md)
- [No more history is stored past a hole that no manifest describes](store-hole-without-a-manifest.md)
- [`pruned` pointed past entries that could be read](store-pruned-points-past-readable-entries.md)
- [A finished file with a line changed or removed was paid again in full](submit-pays-an-edited-file-again.md)
- [`submit` pays lines again once an older resolver returns](submit-repays-lines-once-an-older-node-returns.md)
- [The first `up` after `activate 2` added no clerks](upgrade-first-up-adds-no-clerks.md)
- [A slash at the end of `--store` made `init` end the backup and all settlement](upgrade-init-abandons-the-live-store.md)
- [`init` wrote files that 0.4 could not read before activation](upgrade-init-locks-0.4-out-before-activation.md)
- [A plan from 0.5.0 lost the replicas of an `auto` machine](upgrade-old-plan-loses-an-auto-sequencer.md)
- [0.4's `rotate` dropped a resized venue's founders](upgrade-old-rotate-spoils-the-plan.md)
- [Archives of 0.5.0 drop an upgraded gateway in an outage (open)](upgrade-older-archives-drop-a-new-gateway.md)
- [After an upgrade, one plain `set_date` made paid coupons due again](upgrade-one-plain-day-owes-paid-coupons-again.md)
- [`open-day` hung on an older gateway](upgrade-open-day-hangs-on-an-older-gateway.md)
- [After an upgrade, `open-day` asked needless questions, and some had no right answer](upgrade-open-day-invites-paying-twice.md)
- [`open-day` missed unpaid coupons from before its first run, and asked about paid ones](upgrade-open-day-misjudges-earlier-coupons.md)
- [`open-day` did not list a missed payment behind 16 later declares](upgrade-open-day-sees-only-16-declares.md)
- [An older resolver diverged at a request that both activated level 3 and used it](upgrade-raise-and-per-in-one-request-diverge.md)
- [A second `init` shuts out sequencers that still vote](upgrade-second-init-shuts-out-voters.md)
- [Turning `start_unchecked` off locks older gateways out](upgrade-start-unchecked-false-locks-old-gateways-out.md)
- [A store that 2b2a973a wrote could not be read](upgrade-store-without-coupons-cannot-be-read.md)
- [Clerks let a venue from 0.4 be resized before activation](upgrade-up-resizes-before-activation.md)
