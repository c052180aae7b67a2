# `submit` named one reading of a file and sent another

**How it showed.** A file that grew during a run was paid twice by the next. With `--results` naming the input, the file was emptied, nothing was sent, and the command said that 100 transactions were confirmed.

**Cause.** The file was read twice, and the readings were never compared.

**Fix.** The file is copied once, as a pipe always was, and the copy is checked, named and sent. If the file differs before or after the sending, the run fails and stays unfinished. `submit`, `replay`, `export`, `prove`, `audit` and `bench` refuse an output that is one of their inputs.

**Test.** [`submit.rs`](../../crates/cli/tests/api/submit.rs), `a_file_that_is_mended_or_grows_or_comes_with_another_key_is_not_paid_twice`, and [`replay.rs`](../../crates/cli/tests/replay.rs), `it_overwrites_neither_its_input_nor_one_output_with_another`.

**Cost.** The temporary folder needs room for the file.
