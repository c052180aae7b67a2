# A false entry from an archive aborted a gateway

**Found by** a review of the code, by a model. It was left open when [answers' shapes were checked](gateway-trusts-answers-by-shape.md).

**How it showed.** A test gave the gateway random entries that decode, and it panicked at once. We have not seen it on real processes, where it takes a faulty or stolen archive.

**Cause.** Showing an entry relied on what only execution guarantees: consecutive numbers, a well-formed transaction, the detail of its own operation, a result for each member, and terms for what was traded.

**Fix.** Every stretch is checked for those where it is made, and the call gets `unavailable` if it fails. An empty answer for an executed transaction fails likewise, and a resolver can no longer overwrite terms that are known.
The lead named one index in `excerpt.rs`. To guard only that would have left five other panics. The check cannot be made where the answer arrives, because the terms are learnt afterwards.

**Test.** `any_entry_that_decodes_is_shown_or_refused`. The other kinds of answer were only read for such faults, and not fuzzed.

**Cost.** Each entry's form is checked once more, which we did not measure. A call that a faulty archive answers fails, and is not passed to the next archive. An entry that is false but possible is still believed.
