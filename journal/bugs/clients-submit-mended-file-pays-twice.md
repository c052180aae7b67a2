# A file that was mended after `submit` had stopped was paid again from its start

**How it showed.** A file of 3,000 payments named the wrong broker in one line. `submit` paid 1,964 and stopped, and the mended file brought that to 4,964.

**Cause.** Only the form of the lines was checked beforehand. A file's stream is named after its contents, so the mended file was a new one.

**Fix.** Permissions are checked before anything is sent. Any failure names its lines, and the `--stream` that goes on. A file with the same path or the same first transaction as an unfinished one is refused, with that name offered. That holds even if the stream is still unused, since a request may land late. Each version of a file that went on under such a name is still known by its contents afterwards.

**Test.** [`submit.rs`](../../crates/cli/tests/api/submit.rs), `a_file_that_is_mended_or_grows_or_comes_with_another_key_is_not_paid_twice`, and the three tests after it.

**Cost.** Two new files with the same path or the same first transaction cannot run at once unless one is named. At first the unfinished runs were noted on the sender's machine, which [was not enough](clients-submit-mended-on-another-machine-pays-twice.md).
