# The console misled in outages, and with some keys

**Found by** an independent test of the console, by a model.

**How it showed.** Brokers were told to restart sequencers, lists froze unmarked, an auditor got an alarm, and a read-only key got buttons. A key that a recovery had voided was called "unknown or revoked".

**Cause.** The page went by the broker number alone, and dropped errors.

**Fix.** Only the venue gets advice. A list that cannot be refreshed says why. A refused key gets the gateway's reason, and the buttons appear only once the demo has accepted the key.

**Test.** Those in `console_emergencies.rs` and `console_setups.rs`, and `offers_no_killing_to_a_read_only_key`.

**Cost.** None.
