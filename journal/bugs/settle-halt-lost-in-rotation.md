# An upheld challenge never halted the venue if the secrets were replaced first

**How it showed.** The posters were down when a challenge was upheld. The operator replaced the secrets and started them. They posted no more, but the venue went on trading.

**Cause.** The order in the verdict was signed with the old halt key, which the sequencers no longer took, and posters kept only the first order.

**Fix.** A referee that has itself found a batch wrong gives its verdict again whenever the board has no order under its present key. Posters propose every order on the board.

**Test.** `a_verdict_halts_the_venue_though_the_halt_key_is_replaced_before_a_poster_reads_it`, in [forgeries.rs](../../crates/ledger/audit/tests/settlement/forgeries.rs).

**Cost.** One more note on the board for each replacement after an upheld challenge.
