# The independent check of strikes, clerks, mirrors and corrections

A model that wrote none of the engine listed what the documents newly promise, as [promises 101 to 114](../tests/black-box/promises.md), and wrote seven scenarios for [the operator's check](../tests/careless-operator/README.md).
It read the engine's code only to explain failures. All ran on ten cores of one machine, up to eight venues at once, so the cores were often full. These venues are small: at most 100,000 accounts and 15,000 transactions a second.

No run showed a lost acknowledgement outside a disaster, a second payment, a fork or a wrong result.

## What broke in the product

**Running rules ahead could loop for ever at level 2.** In `depository_through_kills` on `e98a0c8f`, the referee stopped reporting, and in the next run a resolver. Two more runs passed.
On `bb55111c` both resolvers stopped in two runs of three. Our first guess, a referee too busy to answer, was wrong. A debugger showed `mark_paid` waiting for the removal of a row, on a forecast that ignores writes.
It grew until memory ran out. Any broker could cause that, by giving a bond with a rule and an unpaid coupon to neighbouring accounts that held none.
`buyers_during_a_coupon` does just that. It fails on `bb55111c`, and passes on `b2becec2`, which has the fix.

**A gateway panicked after a pause,** in one run of `crosscheck` on `b2becec2`. `Window::is_stalled` subtracted a later time from an earlier one. The other gateway served on. No build with a fix was checked.

**A false entry does not halt the venue unasked.** With one bit of a body changed, the referee on `b2becec2` logged that the entry misstates what the ledger holds, and failed its `/health`, but gave no verdict in 90 s.
On `6619fc18` it did. The code now waits for a challenge on purpose unless the fault is one of execution, and its pages did not say so.

## The runs

| build | kept | failed |
|---|---|---|
| `e98a0c8f` | `strikes_through_faults`, `moments_through_faults`, `mirrors_through_faults`, `clerks_through_faults`; `depository_through_kills` twice; 26 older scenarios of the operator's, on take-overs, leases, ids, `submit` and the store; `crosscheck`, `limits`; 30 reproductions of old bugs | `depository_through_kills` twice, by the loop. `falseroot`, `surface` and `corrected_under_load`, as that build's referee did not yet halt unasked. |
| `6619fc18`, a debug build | `crosscheck`, `falseroot`, `corrected_under_load` | `corrected_under_load` at first, as we signed its second forgery wrongly |
| `bb55111c` | `backlog`, `folders`, `sites`, `halt`, `surface`; 32 reproductions | the loop; `disasters`, as below; one reproduction, which demands that a slow request be executed, where it is now struck |
| `b2becec2` | the new scenarios but `corrected_under_load`; `slow_rule`, `slow_rule_beside_honest_brokers`, `taken_over`, `recovered_while_it_was_paused`, `store_or_ledger_away`, `interrupted_submit`; `falseroot`, `surface`, `halt`, `clients`, `upgrade` from 0.4 to level 2; `disasters` once it was mended | `crosscheck`, by the panic; `corrected_under_load`, by the missing verdict; `disasters` twice and `buyers_during_a_coupon` once, as below |

Each run of `strikes_through_faults` logged about 195 strikes, counting both resolvers, through 25 faults and a recovery. The known bug `majority_back_without_the_third` still shows.

## Where the check was wrong

Nobody else has yet reviewed these three changes.

- **`disasters` never approved the keys.** One disaster came as a note reached the ledger, so `recover` held the keys, as it should if the store lacks a revocation. The check now accepts that only if it has a revocation in doubt from that moment,
  demands that a renewal is refused first, and approves. The last run met that case, and it held.
- **`disasters` expected brokers to be told the last transaction that was kept.** They are told the last that is certain. Those now differ whenever most sequencers are lost under load, by 584 and 971 transactions here, since entries that do not yet stand might have been struck.
  The check now demands exactly the report's `certain_through`, and that all which was acknowledged 4 s before the disaster is certain. That is looser than demanding that all is certain.
- **`buyers_during_a_coupon` took `too_large` for a failure.** It now sends as many as fit, and still fails on the build with the loop.

## Seen, and not explained

After a take-over, two scenarios took 174 and 407 s, most of it after the new venue was up, where they send 1,514 and 3,298 lost requests again one at a time. An `expired` now waits for the notice board. We did not measure whether that is the cause. [It was not](the-ports-last-faults.md#resending-after-a-take-over).

## Not run

The customer; about two thirds of the operator's scenarios, among them losses of power, full disks, wrong clocks and the libraries; the reproductions of gateways' and operations' bugs; anything at full size or on separate machines.
Of the black box, our own time limit cut off one run of `usual` before its verdict. Its log had one `FAILURE` line, and was deleted before anybody read that. We did not run `wide`, `batches`, `operations`, `endurance`, `cuts`, `impatient`, `surges`, `bucket`, `archives`, `catchup`, `stranded`, `overload`, `sessions`, `markers`, `thefts`, `pruning` or `absence`.
Its reader of the ledger does not know certificates, so with mirrors only `keelhaul audit` reads the chain.
