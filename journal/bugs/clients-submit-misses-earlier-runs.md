# `submit` paid twice where the venue's record of runs had blind spots

**How it showed.** Four ways paid a line twice, with no fault but a run that stops:

- A broker's file stopped, and was mended at the same path with a first line of the venue's.
- The venue mended a file of several brokers down to one broker's lines, and finished it. That broker then submitted it too.
- A pipe with `--stream` was sent again under that name with the other key.
- The venue's key and the broker's began a file under one name at the same moment.

A stream of the venue's with a name such as `file-of-broker-7-20270102` was also taken for broker 7's, so a payment on it could be lost among that broker's repeats.

**Cause.** The venue looked only among the runs of the first line's broker. `submit` told a mended file by its stream's name, which a broker is not shown. A pipe with a name left no record. Each run asked before it said that it began. Any number of hex digits passed for a digest.

**Fix.** The venue is told of every unfinished run at a path, and heeds those of the brokers that have lines in the file. The registry decides which finished runs count. A pipe is recorded by its first line. A run under a new name asks again once it has begun. Only the names that `submit` makes are shared. The simulation now sends these records too.

Two more ways were closed later: [a run that had to make room](clients-submit-forgotten-run-pays-twice.md), and [one that began in a gap](clients-submit-run-in-a-gap-pays-twice.md).

**Test.** [`submit.rs`](../../crates/cli/tests/api/submit.rs), `a_file_that_is_mended_with_a_first_line_of_the_venues_is_not_paid_twice` and the tests after it.

**Cost.** One more read for a file with a new name, and the usual records for a pipe. Two keys that begin at once may both be refused, and the file then needs another name. A broker that guesses the path of a file of the venue's with its lines can have that refused until it is named.
