# A proxy's retry turned a payment into a refusal

**Found by** an independent test that followed other tests' leads, by a model.

**How it showed.** One gateway took a payment and died. HAProxy tried another, which was cut off and said `unavailable`. The client reported a refusal.

**Cause.** The guide allowed a proxy to retry any request with an id. That is safe for the payment, but hides the copy that went unanswered.

**Fix.** The guide now allows a retry only if the first try got no connection, which is the default of nginx and HAProxy. No code changed.

**Test.** `a_refusal_of_a_proxys_repeat_is_not_taken_for_that_of_the_request` shows what is left, and is expected to fail. The independent test's script passes with the proxy set as the guide now says.

**Cost.** An operator who turned such retries on must turn them off.

**What failed, and what is left.** A proxy that still retries still causes this. The client gets the same bytes as if its only copy had been refused, and the second gateway is cut off from all who know better. We weighed two changes, and built neither. To call every refusal without `final` unknown would end `overloaded`, `halted` and `unauthenticated` as answers for everybody, and make each wait a minute for its id to expire. To look the id up first misses a copy that is still on its way.
