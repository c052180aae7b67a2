# A resend by a hard link stopped `iso20022`

**Found by** an independent test of `iso20022`, by a model.

**How it showed.** A sender that publishes with `ln` resent one file. The command took nothing more, even after a restart.

**Cause.** The file was the same inode as its twin in `.done`. To rename one name of a file onto another succeeds and does nothing, so it stayed in `.taken`, which is served first.

**Fix.** The twin is removed first.

**Test.** `a_resend_that_is_a_hard_link_to_the_first_file_is_put_away`.

**Cost.** One system call for each message.
