# Behind a proxy, one refused request jammed a Python stream

**Found by** an independent test of the clients' fixes, by a model.

**How it showed.** An operation of level 2 at level 1 had an unknown outcome, as had each resend. The stream took nothing new.

**Cause.** Since [our fix for proxies' retries](more-proxys-retry-turns-paid-into-refused.md), only a final refusal cleared the doubt, and a stream's request never expires.

**Fix.** On a stream, `malformed` refuses a proxy's copies too. The gateway says it only once a majority has shown the level to be lacking, and levels never fall. Go and Java have no streams.

**Test.** `test_a_stream_behind_a_proxy_goes_on_after_a_request_beyond_the_feature_level`.

**Cost.** A retrying proxy's first copy can still land if it is held up until the level is activated, and its number is still free.
