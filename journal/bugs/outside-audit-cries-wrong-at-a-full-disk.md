# `audit` and `verify` called the venue wrong when their own disk was full

**Found by** an independent test of unusual machines, by a model.

**How it showed.** With its output on a full disk, an audit of an honest chain exited with 1.

**Cause.** A failure to print ended every command with 1, which for these two is a finding.

**Fix.** They exit with 2, as for any other file that they cannot write.

**Test.** `a_result_that_cannot_be_printed_is_no_finding_against_the_venue`.

**Cost.** None.
