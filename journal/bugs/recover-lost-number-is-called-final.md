# A payment that a recovery lost was called final

**Found by** an independent test of recovery, by a model.

**How it showed.** A job asked for transaction 4 with the generation in which it had learnt that number. It got another payment, with `"stage": "final"`. A statement with `to=4` gave the new history too.

**Cause.** Only parameters that say where to begin were checked against the generation.

**Fix.** A transaction's number, a statement's `to`, and the end of a batch or a body are checked too.

**What nearly went wrong.** The command and three clients fixed a statement's `to` at the present end before the first page, and sent it with the caller's old generation. A kept `from` would then have got `recovered`. They now fix the end after the first page. But an independent test of this fix, by a model, showed that the clients which brokers have installed then failed. So `to` is checked only in a statement without `from`.

**Test.** The test of saved positions in `operations/recovery/keys.rs`.

**Cost.** A lost `to` beside a kept `from` still gives the new history, since a gateway cannot tell when it was learnt.
