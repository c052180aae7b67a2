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

## Before the verdict

That fix left an overstated `published` believed until the verdict, and for ever without a referee. The archives pruned by it too.

Every archive makes the same stream, so each now [compares](../../crates/roles/poster/src/voucher.rs) the entries with its own, in order, and reports the stages only as far as they agree. That costs one BLAKE3 hash of each body on either side, and no change of format.
The height that was reached is saved and shared, since a node that starts reads only the chain's end, where two lies can agree. A report that stops short of the ledger's claim is *partial*, and cannot lower what its receiver knows. So a slow or restarted archive takes no mark back.

These were weighed and not built.

| option | why not |
|---|---|
| Report no more than the referee has decoded | Finality and pruning would stop without one. |
| Compare the cursor's checksum, as `stream_diverged` does | It is a CRC-32. The test changes five bytes of a body and keeps it. |
| Vouch only for entries that the archive signed itself | Entries are cut by timing, so only the winner of a slot would know its own, and not after a restart. |
| Decode in every watcher | It repeats the referee's decoding on each archive and gateway, and needs the same saved height. |
| Report nothing while an archive compresses again | That can take minutes after a restart, and `anchored` would stand still too. |

## Left

Archives of which none has a record begin at the last final entry. So the height that is vouched for also goes to the store, with the ledgers' floor, and `recover` decodes what follows it. That takes about one segment, and nothing if the archives had seen the last entry.
It refuses a false entry, and names `--correct` (`a_recovery_refuses_a_false_body_that_came_while_no_archive_or_referee_ran`).

**Not chosen.** To decode the whole chain in every recovery and upgrade would take a ninth of the time that a full ledger has run, as the codec does 31,000 transactions a second and the ledger takes 3,400.
To let the new archives compare from the recorded height would close the seconds between the check and the succession. But after a gap they may be unable to make the same bytes, and nothing would ever become final again.

So a limit stays: no earlier release kept a record, a recovery may have lost it, and a thief may post while `recover` runs.

With mirrors, a certificate is believed as before, and with it the bodies that were not yet compared: the ledger cannot show whose the mirrors' keys are.

**Tests.** [watermarks.rs](../../crates/ledger/audit/tests/settlement/watermarks.rs).
