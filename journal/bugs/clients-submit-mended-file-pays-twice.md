# A file that was mended after `submit` had stopped was paid again from its start

**How it showed.** A file of 3,000 payments named the wrong broker in one line. `submit` paid 1,964 and stopped, and the mended file brought that to 4,964.

**Cause.** Only the form of the lines was checked beforehand. A file's stream is named after its contents, so the mended file was a new one.

**Fix.** Permissions are checked before anything is sent. Any failure names its lines, and the `--stream` that goes on. A run keeps a note until it has finished, and a file with the same path or the same first transaction is refused meanwhile, with that name offered. That holds even if the stream is still unused, since a request may land late, and whether the note is the broker's or the venue's. Each version of a file that went on under such a name is still known by its contents afterwards.

**Test.** [`submit.rs`](../../crates/cli/tests/api/submit.rs), `a_file_that_is_mended_or_grows_or_comes_with_another_key_is_not_paid_twice`, and the three tests after it.

**Cost.** The venue cannot list streams, so the notes are on the sender's machine, and on another one the user must give the name: see `known_issue_a_file_that_is_mended_on_another_machine_is_paid_twice`. A stream named after the first transaction would not help, as nothing in the venue says that a run has finished. Two new files with the same first transaction cannot run at once unless one is named.
