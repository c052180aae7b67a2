# A file that was mended after `submit` had stopped was paid again from another machine

**How it showed.** A run stopped after one payment. The file got a second line and was sent from a machine with another `cluster.json`, and the first was paid twice. On one machine the same happened to a version whose run had stopped before its first new line, once a later version had finished.

**Cause.** That a run was unfinished was known only from a note on the sender's disk, which was written just before the first new line.

**Fix.** A run tells the venue through the log when it begins and ends, the registry remembers that, and every run asks first. A broker is told only of its own runs, and that the venue has a file under way that begins with the broker's own line.

We first looked for a way with streams alone, named after a file's first line. But a stream cannot say that its run has finished: one whose last answer was lost looks just the same. So either every file that begins like an older one is refused, or some are paid twice. Nor could such a name tell the same file from a longer one.

**Test.** [`submit.rs`](../../crates/cli/tests/api/submit.rs), `a_file_that_is_mended_on_another_machine_is_not_paid_twice`, `every_version_of_a_file_that_went_on_under_its_first_name_stays_known`, and the tests after them.

**Cost.** One more read and two small entries of the log for each file. A new request in the log, a new page in the registry's checkpoints, and two calls in gRPC. `--abandon` takes the place of deleting a note. The venue remembers 1,024 runs for each broker. After a recovery from the tables it takes the files of that stretch for unfinished, and [a gap needed more](clients-submit-run-in-a-gap-pays-twice.md), for which a note beside the file came back.
