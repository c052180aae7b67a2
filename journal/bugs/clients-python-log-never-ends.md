# Python's `log` never ended beside a busy venue

**Found by** an independent test of the clients, by a model.

**How it showed.** A broker with four entries was still reading after 15 s.

**Cause.** It stopped only when the log stood still between two calls.

**Fix.** It asks where the log ends first, and stops once it has passed that.

**Test.** `test_the_log_ends_though_the_venue_goes_on`.

**Cost.** One more call.
