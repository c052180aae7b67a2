# Gateways believe the watermarks of a refuted entry (open)

**Found by** an independent test of the core, by a model. 0.5.0 has it too.

**How it showed.** The referee halted the venue for a signed entry with false watermarks. The status's `final` then fell from 3 to 0, and `/v1/bodies/1` said "not anchored". With `--publish never`, `audit --bodies` of a gateway so got no body, and exited with 2 where it should name the fault and exit with 1.
It takes the venue's signing key, or a faulty archive.

**Cause.** `ChainState::step` takes the watermarks of every entry that is signed, and `LedgerView::progress` reports the newest.

**No fix is built.** The watcher could stop at the last entry before an upheld challenge. But the archives release what they keep by the same figures, and a correction must find the chain's true end, so the two views would first have to be parted.

**Test.** [Its script](../../tests/known-bugs/settle-gateway-believes-a-wrong-entrys-watermarks.py) is expected to fail.
