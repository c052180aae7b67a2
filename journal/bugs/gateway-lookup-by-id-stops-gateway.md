# Looking up a large request stopped the gateway

**Found by** an independent test of the gateway, by a model.

**How it showed.** The venue looked up the id of 8,000 `issue`s to 1,000 accounts each. Every answer was cut off, the gateway grew to 1,250 MiB, and a broker's transfers waited up to 3.3 s.

**Cause.** All 8,000,000 legs were built and encoded at once, uncounted, on a serving thread. Elsewhere too, work was measured in entries, though one entry can have a thousand legs.

**Fix.** A lookup holds and counts only the compact entries, and shows 256 KiB of them at a time, as the client reads. Over gRPC a first pass finds the message's length.
Sorting out a stretch and adding legs to results yield after 20,000 accounts or legs. Pages of the log and answers with many legs are encoded on another thread.
The lookups are now answered whole, the gateway stays at 99 MiB, and the broker waits 20 ms.

| rejected | why |
|---|---|
| pages | A client that knows nothing of them would take the first for the whole request. |
| `too_large` for an answer that does not fit in memory | It would refuse the funding of 3,000,000 accounts, which was answered before. |

**Test.** `a_request_with_millions_of_legs_is_looked_up_whole_without_being_held_whole`. No test in the repository times the other brokers' waits.

**Cost.** A long answer in JSON has no `Content-Length`. Over gRPC each entry is shown twice. A request whose compact entries pass 192 MiB gets `too_large`, with its place in the log; no test reaches that.

**That refusal is deleted,** since no request reaches it. We had reckoned with millions of recorded legs, but a request has at most 32,000 steps, and so 128,000 of those. The largest is 8,000 `issue`s to 8,000,000 accounts of alternating brokers, which `the_largest_request_fits_in_three_quarters_of_a_brokers_memory` builds. We did not time its lookup on real processes.
