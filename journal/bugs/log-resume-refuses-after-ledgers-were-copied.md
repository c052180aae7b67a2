# `resume` refused whole ledgers after their folders were copied

**Found by** an independent test of [the record of resumptions](log-hung-left-out-ledger-takes-back-final-entries.md), by a model. That fix caused it, and no release has it.

**How it showed.** A `resume` left a ledger out. The other two disks were lost, and the operator copied that ledger's folder, as the manual says. After a later power cut, `resume` refused two whole disks that held every final entry.

**Cause.** The copy's terms and indices went on from below the record, and the record could only rise.

**Fix.** The record now bears [only on disks that began empty or are damaged](log-resume-admits-a-copy-of-a-left-out-ledger.md), so a majority of whole disks goes on. Their outcome replaces the record even if it is lower. A count of such steps tells the newer copy of the record.

**Test.** `copies_of_a_left_out_disk_resume_and_their_record_replaces_the_old_one`, in resumptions.rs.

**Cost.** The record no longer stops a majority of disks that were put back to older copies, which look the same. As in 0.5.0, `--confirm` is the operator's word against that.

**What remains.** If the first `resume` after the copying must admit an empty disk beside a single whole one, the surveys are those of a hung ledger that woke. It refuses, and says which records to delete. The manual's steps for copying now delete them.
