# Gateways believed the watermarks of a refuted entry

**Found by** an independent test of the core, by a model. 0.5.0 has it too.

**How it showed.** The referee halted the venue for a signed entry with false watermarks. The status's `final` then fell from 3 to 0, and `/v1/bodies/1` said "not anchored". With `--publish never`, `audit --bodies` of a gateway so got no body, and exited with 2 where it should name the fault and exit with 1.
It takes the venue's signing key, or a faulty archive.

**Cause.** There were two folds. The audit's `skim` held each entry to the one before. `ChainState::step`, which all other readers use, took the watermarks of whatever was signed.

**Fix.** `skim` went, and `step` has its checks. Three more things turned out to be needed.

- `skim` let an entry claim any segment, and any last transaction for `published`. The archives prune by the first and gateways show the second, so both must now lie between their old value and the next stage.
- A node that starts took the last final entry on trust, and after a halt that is the false one. A fold now begins only at an entry that a later one continues. That costs a start one more page of the ledger. A succession is exempt, or `recover` would read back through all that a correction has voided.
- An overstated `published` passes every check but decoding, and a thief can sign two lies that agree. So the referee's verdict names the height before the entry at which its reader failed, and watchers show the watermarks there.

**Not chosen.**

| option | why not |
|---|---|
| Stop before the wrong batch at every verdict | For a wrong root the watermarks are true. `anchored` would fall, and gateways would withhold the very body that an audit needs. |
| Stop the fold itself at that height | A correction and the lease must find the chain's true end and its generation, so only the watchers' view stops. |
| Let the archives post on after a false entry | They would post its bytes again, and the audit's reader, which takes them, would find a second fault that might be in an earlier batch. |
| Keep bodies in the fold, for the cursor's checksum | `recover` holds the entries of a whole backlog. CRC-32s can be joined, so a digest keeps only the body's own. |

**Left.** Until the verdict, an overstated `published` is believed, and `final` then falls to the truth.

**Tests.** [watermarks.rs](../../crates/ledger/audit/tests/settlement/watermarks.rs).
