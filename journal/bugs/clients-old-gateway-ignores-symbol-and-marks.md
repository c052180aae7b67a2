# A gateway of 0.4 gave wrong answers to newer options

**Found by** an independent test of the clients, by a model.

**How it showed.** `--symbol EUR` listed every asset, and `feed --marks` passed a mark in silence.

**Cause.** gRPC ignores fields that it does not know.

**Fix.** Rust, Go and Java take an answer to such a call only if it names a generation, which 0.4's do not, and else try the next gateway. Rust filters symbols by itself.

**Test.** `no_client_trusts_a_gateway_of_0_4_with_options_that_it_would_ignore`.

**Cost.** Such a call is `unavailable` until one gateway is upgraded.

**What failed, and what is left.** A typed `list_asset` with the fields of level 2 is not guarded so.
