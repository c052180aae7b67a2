# Faults on real processes

*The choices stand. The measurements are of version 0.1.*

**Problem.** The simulation runs the roles, but not the sockets, files, threads and client around them, nor the time
that work takes. [`keelhaul chaos`](../tests/black-box/chaos.md) has to cover those, for anyone, with no privileges.

**Choices.**

- *Rounds, each followed by healing.* A steady rain of faults would soon damage a majority of disks, and could not say
  which fault cost what. Rounds keep within the fault model, and make "heals by itself" a check.
- *Nothing is undone.* With faults that overlap, undoing one would restart a node that another wants dead. So at every
  tick the state of each node and link is worked out afresh from the harms in force.
- *Cuts are made by the nodes themselves,* which drop their own messages. A firewall needs root. The price is that a
  cut begins up to 200 ms late, and that connections stay open.
- *The simulation's record and checker,* so that one set of planted bugs vouches for both.

**Wrong guesses.**

- *Faults of up to 2.5 s are past every timeout.* They are not past a request's 5 s, nor the 3 s after which a shard is
  given to another executor. One in five now lasts five times as long.
- *A round is healed when a new request succeeds.* Old ones were still waiting, and their delay was blamed on the next fault.
- *The usual workloads are enough.* With `skip-a-validation` planted, a run of `storm` passed. The bug needs a `holds`
  whose answer changes. Hence `--conflicts`.
- *Short runs find what there is.* The worst [bug](bugs-found.md) showed only in a run of several minutes at 60,000 a second.

**Measured,** with development builds on a shared machine whose load was up to three times its cores. So no delay is quoted.

- **Seeds.** 75 runs of 45 or 60 s kept every promise, through 1,927 faults and 20,700,000 transactions. They had three or five
  sequencers, 2,000 or 20,000 transactions a second, TLS or none, and slots of 90 to 300 ms. The code changed a little between
  them. Nine had first failed through mistakes in `chaos` itself, and were run again once those were mended.
- **That it can fail.** Three of `tests/planted-bugs` were tried. `serve-a-stale-read` broke promise 4. `skip-a-validation` broke
  promise 2, with `--conflicts --set resolver.speculation_cost_min=0`. With `vote-with-an-empty-disk` and `--faults bare-majority`,
  a sequencer stopped on a broken invariant, which fails the run.
- **The wall clock.** No role read it then; only log lines and TLS did. ([Entries now have a time](legs-without-storing-them.md#time).) A run of `chaos --tls --seconds 30` under libfaketime,
  with the wall clock of every process jumping every 1.3 s to between 8 years back and 20 ahead, kept all promises.
- **Full disks.** Three sequencers and three archives shared a tmpfs of 3 MB. All six stopped with "No space left on device",
  and submits got `unavailable`. With the tmpfs enlarged and the six started again, `chaos --no-faults` found all promises kept.
- **Coming back.** Under `chaos --no-faults --rate 40000 --accounts 3000000`, with six executors, nodes were killed and started again,
  and the gateways' metrics read twice a second. This is the time from the start until transactions were confirmed again, in
  release builds.

  | killed | for | runs | seconds |
  |---|---|---|---|
  | every node | 0.5 s | 2 | 1.1 and 2.1 |
  | every node (a development build) | 12 s | 4 | 1.2 to 2.7; what clients had held was cleared after 2.0 to 4.8 |
  | both resolvers | 0.5 s, 12 s | 4 | 1.5 to 2.0 |
  | two sequencers of three | 10 s | 1 | 0.5 |
  | every archive | 0.5 s | 1 | no gap |
  | an executor, which has no disk | 0.3 s | 1 | no gap; it had work again after 1.0 |

  One earlier run with both resolvers killed took 9 s, and showed [a bug](bugs-found.md#in-the-resolvers-duty). `chaos --seed 310`
  once took 11 s longer than its outage of 12 s. Four more runs of it took 0.5 to 1.3 s longer, so that cause is not known for certain.
- **Pruning.** `bench --workload plain --accounts 100000 --rate 50000` ran for ten minutes, with `--slot-ms 600` and the archives'
  three `history_` limits at 0. One node of each role below was killed and started every minute. Only the ledger, which is the
  history, grew on disk.

  | after minute | 2 | 4 | 6 | 8 | 10 |
  |---|---|---|---|---|---|
  | transactions, in millions | 6 | 12 | 18 | 24 | 30 |
  | sequencer: MB on disk, s to be ready | 28, 0.06 | 24, 0.07 | 10, 0.07 | 20, 0.07 | 12, 0.04 |
  | archive | 74, 0.36 | 97, 0.12 | 172, 0.10 | 209, 0.14 | 78, 0.31 |
  | ledger | 22, 0.05 | 46, 0.10 | 70, 0.06 | 95, 0.07 | 119, 0.11 |
  | resolver: s to be ready | 2.9 | 1.4 | 1.0 | 1.4 | 1.6 |
  | executor | 0.41 | 0.31 | 0.17 | 0.18 | 0.28 |

## A failed fsync, and a full disk

Both were tried by hand under `bench --rate 5000 --check`, on a sequencer, an archive and a ledger replica in turn.

- A library in `LD_PRELOAD` made one `fdatasync` fail with EIO, and the next succeed. It also cut a write short, and then gave ENOSPC.
- Each node's folder was a `tmpfs` of its own, which was then filled.

Every time the node ended with status 1 and one line, such as `sequencer-0 stopped: Input/output error (os error 5)`. Restarted on the same
folder, it was ready within about 0.2 s. No transaction was refused, none waited over 220 ms, and the check and the audit passed. The library
only reports a failure, and the data still reaches the disk. Losing it too is left to the simulation.
