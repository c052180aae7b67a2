# Tests that fail rarely

A test on real processes that failed once in twenty runs had failed the checks of a sound commit. We wanted to find the others
before they found us, and to mend each at its cause. To run a failed test again, or to give it more time, would have hidden the
second finding below.

## How we looked

- We read every test that uses processes, threads, clocks or ports.
- We repeated those tests for over an hour on 32 cores that others kept at a load of 50 to 490, and kept the nodes' logs of each run that failed.
- For some of the runs, a library loaded with `LD_PRELOAD` made every thread stall for 20 to 180 ms every few seconds, in `epoll_wait` or `fdatasync`.
  We expected that to find the most. It found one failure, and plain load found three.

## What we found

| failure | cause | now |
|---|---|---|
| `outcome_unknown` where a test expected `forbidden` | The test. A client moves to another gateway after a few tens of milliseconds of silence, and can then no longer be sure that its first attempt was refused. | Four tests expect their refusals from [a client that knows one gateway](../crates/cli/tests/common/gateways.rs). |
| No archive noticed that the store was away. | The system. [A write made the store's folder again.](history-in-the-store.md#what-went-wrong) | Fixed, with a test that failed at once without the fix. |
| Schemathesis died inside Python's parser. | CPython 3.11, when two threads parse at once. | It runs on one thread. |
| Schemathesis got a 503, with the stalls and at a load of 300 to 490. | A read barrier failed, in a run that had 20 elections. The answer is the documented one, but Schemathesis fails on any 5xx. | Unchanged, because to allow 503 would hide a gateway that gives it for no reason. |

Two more hazards were found only by reading. The outside tools were installed at their newest versions, and are now [pinned](../tools/python-versions.txt).
And the newcomer's tests ran a script that they had just written, which Linux refuses while a process that was starting at that moment still holds it open.

## How little processor time is too little

Six tests of `recover` had timed out on a starved machine, and two of `chaos` had failed once at a load of 400. We ran the ten tests of those two commands at once, some 200 processes, on two cores and then on one.
On two cores all passed. On one, six of `recover` gave up waiting for the log to be pruned, which takes 256 batches, and two of `chaos` said that service had not come back within 120 s.

We watched the runs of `chaos` fail a second time. Each thread of the load got a hundredth of the core, a commit took 0.35 s, and the load went on offering 500 transactions a second, so its queue only grew.
When one such run was given the other cores, it sequenced 80,000 waiting transactions within seconds and kept every promise. So it was slow and not stuck, and the tests keep their limits.

## Two fault tests at a load of 250

One run of the `operations` tests, with twelve clusters on twelve busy cores, failed two assertions that later runs passed. It kept no node's log, so we looked for
every cause that gives the same message. We found three, all in the tests, and cannot say which of the first two struck that run.

| failure | cause | how we know | now |
|---|---|---|---|
| The archives counted fewer than the three pieces of the backup that the test had harmed. | A piece may hold only a header. After 256 batches a page holds that header too, so to lose the piece is no damage. The test trades until four files are stored, which on a starved machine takes that long. | It made about 60 batches under a moderate load, and over 256 in 12 of 15 starved runs. When made to trade until there was a page, it failed in one run of eight, the only one that had harmed such a piece. | It harms only pieces that are needed, and passed eight of eight such runs. |
| The same. | Any archive may mend a piece, and counts it only afterwards. The test waited for one archive and added up the counts of all three. | Under load, another archive sometimes came first. With a stall injected between mending and counting, both of two runs failed. | At the same moment as before it requires no hole, and now also that each piece is stored again. Then it waits for the count. |
| `recover` found a lease renewed after the store's folder had been moved away. | A `rename` that has looked up its folders takes effect wherever they have gone. So the lease had changed, and `recover` was right to refuse. | In a small program that writes as the store does, 12 of 690 moves on busy cores were followed by such a write, the latest after at least 99 ms. With that call held for 1.5 s, both of two runs failed. | The archives are halted for the instant of the move, and the test passes with the call held. |

Our first guesses were wrong or not borne out. Unfinished writes lie in a folder of their own, the harmed pieces overlapped in no run that we examined, and no metric went unanswered.
The old test could also pass with a piece unmended, since two archives that mend the same piece both count it. We tried to require the very same bytes again, and that failed three runs of eight:
a piece that is made again rightly leaves out the headers that a page holds.

Five other tests gave up after 120 s in that run, each waiting for history to be stored or for disks to be freed. That is background work, which runs at a niceness of 10 and so gets a tenth of the share of any other thread.
Three of our 15 starved runs gave up in the same way. We did not examine the five one by one, and they keep their limits.

## A dead venue's ports

The test of the kept venues failed once, as `recover` found the first sequencer's port open, and its call was reset. A venue claims its ports only while it runs, and all tests drew theirs
from one range, so another test's node could be there. One that answers is seen to be of another venue. One that hangs, or is just being killed, may be the old sequencer, and `recover` is right to refuse.
We did not see whose node it was that time. Every test that recovers a dead venue ran that risk, and the kept venue most, since its ports are fixed.
The `operations` tests now give each venue [a block of its own](../crates/cli/tests/operations/ports.rs).
With a listener that hangs up on that port, the old test failed with the very same words, and the new one passed. The venue of 64 executors overran its block
into those of the next three, so a venue now gets as many as it can fill.

## Tests that were changed

A model that wrote none of them read the changes to existing tests from `dd212bd` to `581fc9f`, and planted bugs in the archives' vote, the engine and the gateway's shares to try the new ones.
Each old test had been wrong, or had followed behaviour that was changed on purpose. Two of the new tests missed bugs, and were strengthened:

- The tests of the vote on roots never falsified the catalog's root, and passed an archive that trusted a lone executor for ever.
- The test of waves after another node's block passed an engine that kept its stale plans, because the wave that it left behind lay in the set-up, where nothing is planned.
