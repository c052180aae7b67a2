# A thief with a poster's file stopped settlement

**Found by** the tests of [signing whole entries](../signing-whole-entries.md).

**How it showed.** The thief kept four appends pending. None counted, but the venue's own found no room.

**Cause.** The ledger knows nothing of what entries mean, so it took the thief's appends like any poster's.

**Fix.** If the queue is full and ends in entries that do not count, an archive signs its entry for the place of the first of those, and carries it to the ledger itself. The ledger takes that from archives alone, and only while the entry that it names is pending. It counts as a rewrite, which every reader already bears.

| option | verdict |
|---|---|
| The ledger checks the signature | It stands in for a public chain, which would not. |
| Archives always append, and posters never | That takes the posters' job away, and operators and tests stop anchoring by stopping them. |
| Displace every entry that does not count | The thief's entries would vanish before a referee or an audit had counted them. |
| **Displace only in a full queue** | Chosen. |

**Cost.** The ledger's log has one more kind of command, which earlier releases cannot read. A thief of the ledger token can still demand rewrites.

**Tests.** `settlement_goes_on_while_a_thief_keeps_the_ledgers_queue_full`, which was expected to fail, and `only_an_archive_displaces_an_entry_and_only_the_pending_one_that_it_names`.
