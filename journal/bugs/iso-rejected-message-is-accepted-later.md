# A message that `iso20022` had rejected was accepted when it was resent

**Found by** an independent test of `iso20022`, by a model.

**How it showed.** A sese.023 came before its bond was listed, and was rejected. The back office gave the trade again under a new `TxId`, which settled. The transport then resent the first to a copy with its own folders, and the bonds moved twice. With one copy and no fault, a sese.020 that had been rejected later cancelled a good instruction.

**Cause.** The command's own rejections were known only to its state, while all else is in the venue's log. And a cancellation's rejection was not meant to be final, so that one which came too early could be sent again.

**Fix.** A rejection whose cause may pass is written only once the stream has [its mark](../marks-in-the-iso-stream.md). A cancellation is told from its retry by its header's `BizMsgIdr`. Without a header the two have the same bytes, and a rejection that was final would leave no way to cancel. So such a one is still tried each time, as the guide says.

**Test.** `no_copy_accepts_a_message_that_was_rejected_for_a_cause_that_has_passed`.

**Cost.** One failed transaction for each such rejection. A message that cannot be read needs none.
