# A jump that a broker shared closed its ids for a month

**How it showed.** A time server was a month ahead for 110 s. Afterwards every fresh id of the broker and of the venue was `expired`, with all nodes healthy.

**Cause.** The jump was believed, and the registry kept one bound for each broker, up to which its ids were closed. Forgetting one id from the future closed all before it.

**Fix.** [Such a jump is no longer believed](log-jump-freezes-time.md), and an id that goes by it gets `unavailable`. For one that is believed all the same, the registry keeps up to sixteen closed stretches for each broker, so the time in between stays open.

**Test.** In [the registry's tests](../../crates/core/sequencing/tests/ids.rs): `a_broker_that_traded_in_the_future_keeps_the_ids_in_between` and `an_id_that_goes_by_clocks_that_are_hours_off_is_neither_blamed_nor_closed`.

**Cost.** The registry's format has changed.
