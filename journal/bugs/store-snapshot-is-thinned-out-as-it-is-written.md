# A snapshot lacked parts

**Found by** [a reading of the code that deletes](outside-quiet-venue-deletes-its-newest-snapshots.md), and shown once on 25,000,000 accounts by an independent test of the operator's tools, by models.

**How it showed.** With one archive paused, a snapshot that lacked two of its three parts was offered to auditors.

**Cause.** An archive that was two snapshots behind wrote a batch's state while another thinned out that very state. The writer then stored the manifest over parts that were gone.

**Fix.** The writer lists the parts before it stores the manifest. Both also look again once they are done, so at least one sees what the other did, and deletes the torn snapshot. Neither ever deletes one of the newest two for that.

**Not chosen.** To have a writer give up if the store has later snapshots: it can be paused just after it has looked. A lock would need a lease of its own.

**Cost.** Two more listings for each snapshot. A torn one can still be seen between two calls of the writer, and stays if that is killed just then.

**Test.** `a_snapshot_that_one_archive_writes_while_another_thins_it_out_is_whole_or_gone` pauses each of the two at every call.
