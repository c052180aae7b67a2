# The venue did not restart beside a slow store whose clock is always off

**Found by** an independent test of the log's fixes, by a model.

**How it showed.** The store's clock was 30 s behind throughout. After a stop of 122 s its writes took 7 s, and the venue waited for an operator.

**Cause.** [Our earlier fix](outside-no-restart-beside-a-slow-store.md) reduced a reading's span to the moment nearest to the reader's own clock. With a store that is off, that is always the span's edge, which seemed a jump.

**Fix.** The span goes whole to the sequencer, which takes the moment nearest to the offset that it knows, both to judge a stop and to save the offset. To add the offset in the reader would not do, since archives read the clock too and know none.

**Test.** `a_slow_store_whose_clock_is_always_wrong_bears_out_a_stop_but_no_jump`.

**Cost.** The lease's answer gains an optional last field. An older release's reading is still one moment. If the store has been slow at every save since the venue began, the saved offset can be off by as much as a write takes.
