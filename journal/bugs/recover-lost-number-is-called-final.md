# A payment that a recovery lost was called final

**Found by** an independent test of recovery, by a model.

**How it showed.** A job asked for transaction 4 with the generation in which it had learnt that number. It got another payment, with `"stage": "final"`. A statement with `to=4` gave the new history too.

**Cause.** Only parameters that say where to begin were checked against the generation.

**Fix.** A transaction's number, a statement's `to`, and the end of a batch or a body are checked too.

**What nearly went wrong.** The command and three clients fixed a statement's `to` at the present end before the first page, and sent it with the caller's old generation. A kept `from` would then have got `recovered`. They now fix the end after the first page.

**Test.** The test of saved positions in `operations/recovery/keys.rs`.

**Cost.** A program that sends a `to` of the new generation with the name of the old one gets `recovered`.
