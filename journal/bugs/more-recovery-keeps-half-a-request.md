# A recovery kept half of a request, or left its id on one half

**Found by** an independent test of the listed limits, by a model. The venue paid, set the date and paid back in one request. A recovery from the base ledger alone kept only the first payment.

**Cause.** A batch ends before each `set_date`, even within a request, and two things took the end of a batch for a safe place to stop. An entry of the ledger could end there.
And a recovery wrote each batch's part of a request as a record of its own, so a piece of its backup or a file of its tables could end there too. If only the later one was lost, the id stayed on the first half.

**Fix.** An archive gives its signer headers only up to one that ends with an entry of the log, and the signer takes such an answer whole or not at all. A recovery never ends before the last anchored batch, so it now ends between requests.
A recovery's backup joins the parts of a request with an id again, into the kind of record that a live archive writes.

**Not chosen.** To drop the half would contradict the ledger. A mark in the annex would change a format, and only let `recover` refuse. An id cannot be given back to the later half, as the annex does not say where a request ends.

**Tests.** `answers::the_base_ledger_never_ends_within_a_request_that_sets_the_date`, and `a_request_that_batches_end_within_is_one_record_so_that_no_gap_can_cut_it` in the archive.

**Cost.** A batch that a `set_date` ends can wait for the next seal, as its transactions would have without it.

**Left open.** An entry holds 1,024 headers. If that many batches in a row end within entries of the log, they are anchored all the same, since settlement would otherwise stop for good (`a_request_with_more_batches_than_fit_in_an_entry_is_still_settled`).
What an earlier release has cut stays cut. A request without an id is still two records after a recovery, as nothing in the tables says where it ends, so a backlog from before that recovery can be anchored up to its first half.

A later look, by reasoning, found no small fix. One request can make more batches than an entry holds, so no way of anchoring keeps it whole. Refusing it as `too_large` only has the clients split it, and many small requests between two seals cut one as well.
What would serve new chains is a mark in the annex that a batch ends within a request, by which `recover` could at least say so. The other cases lack the data.

## A bound on the dates between two seals

That look missed that the two ways to pass 1,024 headers can each be bounded. A gateway puts at most 400 `set_date`s in a bundle, and answers a larger request with `too_large` and `fits`. A request that a client splits is several requests, so that is no cut.
The leader seals at once after 200. A run is then under 600 headers. A new leader seals first, since it cannot know what was left unsealed. At first it did not, and [a check](../an-independent-check-of-the-last-fixes.md) found that two leaders could make 1,198.

**Not chosen.** To refuse a late `set_date` at every level, as level 4 does, would delete more. But it breaks programs that send a day's file as one request, and the specification allows those below level 4.

**Test.** `more_dates_than_fit_in_an_entry_are_settled_and_no_entry_ends_within_a_request` sends six full requests at once. It replaces the test that expected the cut, and the one that had a request of 1,100 settled, as such a request is now refused.

**What stays.** Entries that an earlier release posted or sequenced lack the data, and [the page on upgrading](../../docs/operators/upgrading.md#what-stays-of-its-history) says so. A request without an id has no answer that could be wrong: `kept_through` and its stream's number are exact.
