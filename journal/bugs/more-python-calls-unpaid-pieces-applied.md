# A stream said `AlreadyApplied` of a request of which most was never paid

**Found by** an independent test that followed other tests' leads, by a model.

**How it showed.** A sender crashed after 2,048 of 8,000 transactions, and sent them again once the history was pruned and the store away. Its stream went on from 8,001.

**Cause.** Python and Rust ignored the error's `next`, which lay within the request.

**Fix.** Such a request stays in doubt. Its rest is not sent, as its beginning was not compared, and a resend finishes it once the store is back.

**Test.** `a_request_is_already_applied_only_if_all_its_numbers_are_used`, in both clients.

**Cost.** That stream waits for the store.

**What failed, and what is left.** A test of `submit` then failed. Its stand-in always said that `next` was 2, even where the stream was at 3. It now tells the truth.
