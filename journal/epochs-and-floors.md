# Epochs and floors

**Problem.** A restart [distrusts its disk](restarting-without-trusting-the-disk.md), so it must hear every replica. [Excuses](the-roster-in-the-log.md) relax that, and `resume` overrules excuses. A replica that `resume` left out then holds a roster by which it is in every quorum. If it was only hung, it wakes with an old log that looks complete.
The sequencers' witnesses caught that. The ledgers had none, so `resume` kept a record of its own orders, in two copies, and screened each disk by it. That record was patched twice, and scripts on real processes still showed three ways to take back final entries, and one needless refusal:

| scene | why the record failed |
|---|---|
| [The second `resume` cannot reach it](bugs/log-hung-left-out-ledger-takes-back-final-entries.md) | It could only warn. |
| [An old disk starts beside the hung one](bugs/log-left-out-ledger-and-an-old-disk.md) | No command runs, so nothing read it. |
| Two runs are interrupted, one while the store is away | The older copy compared as the greater. |
| [A filled disk has missed a `resume`](bugs/log-resume-refuses-a-filled-ledger.md) | It judged where a disk had been filled, and not what it held. |

## Options

[Replicas alone cannot tell](a-fork-that-no-roster-avoids.md) a power cut from an old copy that hides a commit. So something outside them must remember.

| option | verdict |
|---|---|
| Patch the record again | It is read only by a command, and the second scene has none. |
| An epoch that only the replicas keep | It is put back with their disks. |
| Ask the archives for a floor, and nothing more | The model forks in 16 steps: a commit reaches the archives just after they have answered. |
| **The archives promise an epoch, answer with a floor, and ignore earlier epochs** | Chosen. It deletes the record, both its copies and the screening. |
| The same, but unasked, after 2 s without a full census | Rejected, [below](#resuming-unasked). |

## The rule

An epoch is the high half of a Raft term, so no message of consensus and no file of a log has changed. Older folders are in epoch 0.

1. A replica needs a new epoch for a cold start that has not heard every voter, to count an excused replica on an operator's word, and as a leader whose epoch has ended.
2. It claims one above any that it has heard of. An archive promises it only if it is above its own, and only once it has read the store. It saves the promise, and [the claimant's life](#a-claim-names-its-life), before it answers.
3. With half of the archives' promises, the replica enters the epoch if its log holds their floors as of then. For the sequencers, those are the witnesses' positions. For the ledgers, each is the term and the index of a committed entry.
4. Archives, resolvers, posters, gateways, referees and the sequencers' leases ignore what an earlier epoch commits. An auditor's command does not, since it should report such a ledger.

**What survives.** With true or empty disks and no overruled excuse, every commit does, as before. Otherwise all does that an archive which answers has heard of. A commit that none has heard of can still be lost, if an operator confirms an old disk, or one starts beside a left-out replica in the moments after a `resume`.

## What building it changed

The design had only `resume` take an epoch, a majority of the archives promise it, and any head raise the floor.

- **A restart beside an excused replica takes an epoch too.** The second scene above has no `resume` in it. Without this the model forks. So the ledgers now need the archives for such a start, as the sequencers always did.
- **Half of the archives are enough.** A venue may have two, and lose one with the machine that `resume` is for.
- **A promise is on the disk or in the store when it is answered,** and goes to the other at once. To wait for both would have made `resume` need the store, while the ledger is the only other source of the lease.
- **A leader that is ignored does not simply adopt the archives' epoch.** Two histories would then share it, and the model forks. It claims another, and is held to the floor.
- **A head raises the floor only once its leader has said that it holds the last one.** Ledgers on old disks elect a leader of a higher term, whose heads would otherwise have replaced the floor that shows them to be old.
- **Blocks name an epoch,** since archives hear of commits only through the resolvers. A resolver names a later one only once it has admitted a linked entry from it, whose hash vouches for all before.
- **Ledgers that all answer wait only 2 s for the archives.** `recover` needs the ledger while the venue is stopped. If they started below the floor meanwhile, they stop when an archive returns.
- **Losing the floor takes an operator's word,** `--accept-lost-ledger-entries`. The old procedure for lost ledgers gave up final entries without saying so.
- **Empty slots are not saved,** or an idle venue would write to its store in every slot. They raise the floor in memory only.

`recover` gives the new generation a floor at its succession, which no option lifts. So ledgers that [lack the succession](bugs/ops-copied-ledger-without-the-succession-stops-the-venue.md) answer nobody, and the venue trades on by the store's lease where it used to stop for good.
It can still stop if such ledgers start while no archive is up, or if an earlier release made that recovery and the loss is accepted. Another `recover` then mends it, as before.

## Wrong guesses

- *A leader below the floor should withdraw, and recover as after a restart.* In the simulation, three ledgers on old disks did so in turn for 60 s, as each rejoined the other two. Now a replica that lacks a floor does not stand for election, which costs nothing, since it could not win among true logs.
- *The archives' new file can be named `floors`.* They had one of that name, and each overwrote the other. Only the test that deletes the store's copy showed it.
- *A leader can show that it holds a floor by naming it exactly.* An archive that came back with an older floor than the leader had heard from it was then never satisfied, and settlement stopped. Four seeds and a test on real processes showed it.
- Our first run of the model "forked" in three steps with each protection taken away. Its checker had not been told of the entries that were committed at the start.

## A claim names its life

At first one case forked in the model with every protection in place, and stayed a known issue. A replica is resumed on an old copy while its earlier process runs on, and another restarts. The left-out leader stands again before the archives have heard of any commit, and has not heard of the new process.
Both processes then vote in one term of the later epoch, so two leaders are believed.

[Lives](bugs/log-replaced-sequencer-returns.md) are safe because a new one joins only once every majority has a peer that knows of it. `resume` breaks just that. But whoever was left out can come back only by a claim, or by taking the term from a peer, and a peer's message names the lives that it knows.
So a claim names its life, the archives save the newest of each replica with the promise, and a claimant takes those in before it enters its epoch. A claim ends with its life. The life also does the job of the claim's random nonce, which is gone.

| option | verdict |
|---|---|
| `resume` tells the operator to rule it out | That was the known issue. |
| The archives keep only the last claimant's life | Not built. The resumed replica's peer claims too, and would overwrite it. |
| They keep the lives in memory | Not built. The left-out leader may wake long after an archive's restart. |
| **They save the newest of each replica** | Chosen. It adds no message and no write to a claim. |

Half of two archives is one, so two claims may be promised by different ones. Replicas therefore pass on what any archive has named, whenever they ask. The model has one archive, and does not check that.

Without the lives, the model forks as before (`ClaimsNameNoLife`). With them, the same bounds hold in 56.0 million states.
[A test](../crates/platform/replicated-log/tests/log/twins.rs) has real replicas and an archive that hears of no commit. If the claimant ignores the lives, each process is part of a majority that commits, and their entries differ.

## Resuming unasked

With a floor, a majority of whole disks could go on by itself after 2 s without a full census. That would delete excuses, and end every wait for a third replica.
But a replica on an old copy of its disk, beside another that is out of reach, would then lose the last confirmed entries with no operator: those that were acknowledged and had not reached an archive. A node with an old disk must catch up before it votes, so the waits stay.

The model lets a replica go on at any time, so it is a model of that design too. Its check `UnwitnessedTail` shows the loss, in 14 steps:

    cargo run --release --manifest-path tests/log-model/Cargo.toml 2 1 2 UnwitnessedTail

## The model

[floor.rs](../tests/log-model/src/floor.rs) has the archives as one memory that may lag by any amount. The operator may resume at any time, on any disks. The property is that no leader whom the archives would believe commits anything else than they hold.
These have two terms, one more entry of any kind, and one restart on a true, old or empty disk.

| replicas | committed at the start | epochs | millions of states |
|---|---|---|---|
| 3 | suspended; excused | 2 | 20.1; 41.8 |
| 3 | suspended again; counted again; nothing of note | 1 | 11.4; 9.6; 2.0 |
| 3 | excused, with two processes of the leader; of a follower | 1 | 22.8; 22.1 |
| 3 | a third added to two | 1 | 3.6 |
| 4, with no election in the first epoch | a learner; counted | 1 | 10.1; 18.2 |

All hold. A fourth replica that is a learner again did not finish in the time that we gave it, nor did four with early elections. Without a roster and with two restarts, any number of empty disks hold in up to 3.3 million states, and any number of old ones in 12.9. With one old disk at a time and two processes of the leader, they hold in 56.0, and of a follower in 53.6.
Two voters that shrink to one fork if that one's disk is put back, as it is then no minority.

With three replicas after an excuse, and with four after a learner was added, it forks without the floor, without the epoch, and without the fence.

**Not covered:** two restarts together with a roster, two processes with both a roster and a second epoch, five replicas, and archives that disagree or forget. [The simulation](../crates/testing/sim-cluster/src/run/tests/epochs.rs) has the archives restart, lose their disks, and lose the store's copy, with three sequencers and five.
[The four scenes](../crates/cli/tests/operations/resuming.rs) run on real processes.

## What remains

- A floor is a term and an index. If all ledgers are put back and run on past it before any archive returns, an entry of the same term may be another. So it [now has a hash too](a-floor-with-a-hash.md).
- The ledgers' cold start now depends on the venue's archives whenever one of them is missing, though they stand in for a public chain. A stolen archive can stop them with a false floor, until `--accept-lost-ledger-entries`, or with a false succession until a recovery.
- A stolen archive can also name a life that none can outdo, as a stolen replica always could. The next claimant then shuts that replica out.
