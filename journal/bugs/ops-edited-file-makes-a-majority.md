# A replica whose file listed no peers went on alone

**How it showed.** A ledger was restarted on a file from which the other ledgers had been taken out. It led a log of its own, and afterwards could not rejoin. When the same was done to all the files of one machine that was cut off,
both sides acknowledged payments under the same 630 sequence numbers.

**Cause.** Only the handshake compared the lists of voters, and a node that is a majority by itself needs no link.

**Fix.** The data folder of a sequencer, an archive or a ledger notes how many of each there are, and refuses a file with other numbers. An empty folder starts no log, so that is enough.

**Test.** `a_voters_folder_refuses_a_file_from_which_another_voter_was_taken_out`, in [the plan's tests](../../crates/server/node/src/plan/tests.rs).

**Cost.** One more empty file in those folders, `voters.…`. A folder that lacks it is given it.
