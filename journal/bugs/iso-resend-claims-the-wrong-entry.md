# After a recovery, a resent sese.023 took another message's entry

**Found by** an independent test of `iso20022`, by a model.

**How it showed.** After a recovery from the base ledger alone, which loses `TxId`s. An open instruction, given again after a cancelled one with the same terms, was told that it was cancelled, and then settled with no confirmation. And the rejected `RECE` of a trade between one broker's accounts took the entry of its `DELI`, which was then applied again and settled twice.

**Cause.** A resend [claimed](../attacking-iso-20022.md#a-resend-whose-reference-is-lost) the oldest accepted entry with its transaction. That was a guess, and we had argued that at worst two `TxId`s were swapped. That holds only if everything is resent, and only by messages that made entries.

**Fix.** Every `instruct` follows [a mark](../marks-in-the-iso-stream.md) that names its message, so each entry has one claimant, and the order of preference is deleted. A first fix marked only duplicates, and a second independent test broke it: that page has how.

**Test.** `after_a_recovery_from_the_ledger_alone_each_of_several_equal_messages_finds_its_own_entry`. The older tests of kills and resends count two entries in the stream for each instruction.

**Cost.** One failed transaction for each instruction.
