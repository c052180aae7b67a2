# An empty folder that was started with a wrong file refused the right one

**How it showed.** A ledger was started on an empty folder with a file that lacked a peer. With the right file it then refused to start, and advised taking a fresh copy of the file.

**Cause.** A folder is stamped at its first start, whether or not the node ever does anything.

**Fix.** A folder whose stamp does not fit is emptied if its disk shows that it was never used: a log that has seen no term and was never bootstrapped, an archive with no history, or a role that stored nothing. Any other is refused as before.
At first a log that was killed between its first two saves was refused too. A voter that was killed before its first still is, as its disk looks like one that is not mounted: give it an empty folder.

**Test.** `a_folder_that_a_wrong_file_has_only_stamped_takes_the_right_one` in [the plan's tests](../../crates/server/node/src/plan/tests.rs).

**Cost.** None.
