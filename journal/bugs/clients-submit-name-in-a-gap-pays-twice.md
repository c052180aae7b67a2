# After a gap, `submit` paid a file again under its old name with the other key

**How it showed.** A run with `--stream monday` stopped, and fell into a gap. Its file got a line at its top, and was sent as `monday` with the venue's key in place of the broker's, or the other way round. All its lines were paid again. Without a gap its path refuses it.

**Cause.** A name is each key's own, and a file with a name was not [compared with the gap's lines](clients-submit-run-in-a-gap-pays-twice.md). The only guard was a mark of the name together with the first line, and only for a stream that the tables had from its opening.

**Fix.** The first line no longer counts. The venue says which other keys may have used the name in the lost stretch: by a mark that any use leaves in a recovery from the tables, and after one from the base ledger by whether that key's stream is in doubt, and is known or may have been forgotten. If one may have, `submit` compares the file as it does one without a name. So a new name lets any lines through, and an old one lines that are new. To refuse the name outright would be simpler, but two keys may well both call their files `monday`.

That left two ways. A stream of the venue's that went on after the base ledger's gap was no longer in doubt, and had marks only for the brokers of its later lines. It now gets a mark for all. And the venue's pipe was let through if it began with another broker's line. Any key's use of its name now stops it.

A third way was to send a new line under the name first, and then to add the old ones: only a file whose stream was unused was compared. Now the lines that the stream lacks are compared in every run. As a new name for the whole file would pay its beginning again, that refusal says how many lines to leave out.

It ends with the `--abandon` of the key that sends the file, after which the user's word holds.

**Test.** The two that end in `a_named_file_with_a_new_first_line_is_not_paid_again_with_the_other_key` and the two that end in `a_named_file_does_not_grow_by_the_other_keys_lines` in [`files.rs`](../../crates/cli/tests/operations/recovery/files.rs), and `only_the_other_key_is_told_of_a_name_that_was_used_in_a_gap_and_only_until_it_gives_those_runs_up` and the two after it in `file_runs.rs`.

**Cost.** Under a name that the other key used in a gap, an honest pipe needs another name, even one of the venue's that has no line of that broker's. So does a file with a recurring payment, or any if the stretch has over a million transactions. That can stop a stream midway, even one that began before the gap. It goes on after the `--abandon`, or its rest does under a new name. After a gap from the base ledger that holds for every name, until the `--abandon`, if the other key has ever opened over 65,536 streams. And after such a gap a broker that had lines in it can test a guess at the name of a stream of the venue's, and learns nothing else of it. `ListFileRuns` may begin with stand-ins for those keys. No format changes.

[The annex](../the-annex.md) has since replaced this mechanism and its tests.
