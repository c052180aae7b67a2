# `recover --new-ledger` refused for ever once a founding ledger had been removed

**Found by** an independent test of the operator's tools, by a model, on real processes. A venue went from five ledgers to three, and then lost every machine. `recover --new-ledger` refused, and advised `--new-ledger`.

**Cause.** A log without a roster goes by its founders, so the new ledger waited for two names that no file had. The sequencers' new log already began with the present roster.

**Fix.** A ledger's log that begins from nothing gets the same first entry, which names the present voters. `StoppedLog::bootstrap_all` writes it into folders, for the rehearsal too, and the order `BeginAmong` has running replicas make it.
The order carries the voters, so all make the same entry even if their files differ. That entry alone is no history, so an interrupted start can be repeated.

The first version passed the script, but not the test on running ledgers. A replica that misses any founder waits for the archives without end, and that objection held up the order. It no longer does.

**Not chosen.** Making the present ledgers the plan's founders. The founders are in every handshake and in each folder's stamp, so ledgers that already run on empty folders would have needed files that the recovery writes only at its end.

**Tests.** The three `a_new_ledger_begins_*` in `recovery/new_ledger.rs`: on running ledgers, in folders, and while founders are still leaving.

**Cost.** One more kind of order. No stored format changes.
