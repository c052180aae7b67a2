# `submit` paid files of one line again when they were merged into another

**Found by** an independent test of the fixes of payments, by a model.

**How it showed.** Five such files, put between new first and last lines, were all paid twice.

**Cause.** Each earlier file was judged alone, and its one line passed as a standing payment.

**Fix.** Payments that were whole files count together. Two of them side by side need a name, and so do two or more that make a third of the file.

**Test.** `files_of_one_line_are_not_paid_again_when_merged_into_another`.

**Cost.** A file with two standing payments in a row, each once sent alone, needs a name.

**What we weighed, and what is left.** Refusing any two such lines would refuse large files by chance. Lone ones under a third still pass.
