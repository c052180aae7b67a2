# A restored venue forks if it starts while the base ledger is away

**Found by** the tests of [the check against the ledger](../noticing-a-restored-copy.md). It was then listed as a limit.

**How it showed.** The disks and the store were put back, and started without the ledgers. After 5 s the gateways gave out used numbers again.

**Cause.** We had chosen that, so that no outage of the ledger would stop the venue.

**Fix.** A gateway waits for a finding, or for another gateway that serves. It no longer guesses from reports whether the ledger is up.
An operator's word, `gateway.start_unchecked`, takes the place of the timeout. It is also the way to export what a fork acknowledged.

**Tests.** `without_the_ledger_a_start_needs_an_operators_word_or_another_gateway_serving`, and `ledger_returns_to_a_fork` in the operator's check. The tests that need a fork now give that word.
CI then failed `an_isolated_venues_last_acknowledgement_precedes_its_successors_first`. Its ledgers kept the old nodes' addresses, so its successor had never reached them, and had served only by that timeout.
The test now gives the ledgers their new files, as the guide does. Its assertions and limits are the same, and a model that had not written the change read it and found it as strict.

**Cost.** If every node restarts during an outage of the ledger, trading waits for the ledger or for an operator. An independent check showed that restarting every archive, poster and gateway is enough, even in turn,
and that a surviving gateway's old report can still start a restored venue. Both are [now fixed](../receipts-for-the-log.md).
