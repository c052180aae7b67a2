# A statement did not notice that a recovery had lost its `to`

**Found by** the model that wrote [the fix for other positions](recover-lost-number-is-called-final.md), which left this case open.

**How it showed.** With a kept `from`, a lost `to` and the old generation, the statement ended at that number of the new history.

**Cause.** The clients of 0.5.0 fill in `to` with the present end, and send it with the caller's old generation. The check spared them.

**Fix.** Both ends are checked. The two requests have the same bytes, so no gateway can serve one and refuse the other. A needless `recovered` is safe, and whoever sends a generation already handles it. A wrong statement is not.
A new walk of all positions found the same hole in `since` of `/v1/coupons`.

**Tests.** `every_position_from_another_generation_gets_recovered`, and the test of saved positions in `operations/recovery/keys.rs`, which had required the old answer.

**Cost.** After a recovery that may have lost something, a client of 0.5.0 can get `recovered` for a statement from a kept position. It goes on with the generation that the error names.
