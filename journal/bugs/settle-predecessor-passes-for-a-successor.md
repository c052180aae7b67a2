# Ledgers without the last recovery stopped the venue

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** The ledgers went on from a survivor that had been down since before a `recover`, and started 6 s before the archives. Every sequencer stopped for good, with "the venue was recovered".

**Cause.** Only the archives' floor [kept such ledgers silent](ops-copied-ledger-without-the-succession-stops-the-venue.md). A sequencer that heard them first took any other generation's name for its successor's.

**Fix.** A sequencer reads [the earlier names](../../crates/server/recovery/src/lease/predecessors.rs) from the store's marks. Ledgers that give one of those, or none, count as silent, so the store's word holds the lease.

| option | verdict |
|---|---|
| Ledgers wait for the archives without end | `recover` needs them while the venue is stopped. |
| A number in each new name | A take-over from an old copy of the store has a lower number than the venue that it replaces. |
| The earlier names in each node's file | Venues that were recovered before have none. |
| **The store's marks** | Chosen. Each recovery draws a new name, so an earlier one never comes again. |

**Cost.** From the second recovery on, a sequencer that has not reached the store since it started cannot place a name. It then lets its lease run out, and stops for good only once it has read the store.

**Test.** `a_ledger_that_names_an_earlier_generation_is_silent_and_only_another_name_is_a_successors`.
