# `submit` paid a mended file again once the venue had forgotten its run

**How it showed.** A file was mended and finished under its first version's name. After 1,024 later runs of that broker that were mended or unfinished, it was sent again and paid in full. So was the mended version of a file whose unfinished run had been pushed out.

**Cause.** The registry must be bounded, and a record that made room left nothing behind. The store cannot recall it, since it belongs to no transaction.

**Fix.** Such a record leaves marks in Bloom filters of its broker's: a mended file's contents for ever, and an unfinished run's first line and path until `--abandon` gives all those up. A file that has a mark is refused until it is named. Other files are served as before.

**Test.** [`submit.rs`](../../crates/cli/tests/api/submit.rs), `files_whose_runs_had_to_make_room_are_not_paid_again`, and the two tests with `however_many` in `file_runs.rs`.

**Cost.** A new kind of page in the registry's checkpoints, and at most 2 MiB for each broker. The old file's results need the name that its run printed. By calculation, after 100,000 mended files of one broker one new file in 10,000 is refused by mistake. A broker that fills its filters on purpose can have the venue's files refused until they are named: those that are all its own, and, until the next `--abandon`, those with any line of its.
