# A mended file that went on through a pipe was paid again

**How it showed.** A run stopped. The mended file was piped into `submit` with the `--stream` that had been offered, and finished. Sent again as a file, it was paid in full.

**Cause.** A pipe with a name was sent as it came, so the venue learned only its first line, and could not know the file by its contents.

**Fix.** Under a name that `submit` has made, a pipe is read to its end first, like a file.

**Test.** [`submit.rs`](../../crates/cli/tests/api/submit.rs), `a_mended_file_that_went_on_through_a_pipe_is_not_paid_again`.

**Cost.** Such a pipe needs room for a temporary copy.
