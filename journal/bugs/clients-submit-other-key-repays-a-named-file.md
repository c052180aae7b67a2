# The venue's key paid a broker's named file again

**Found by** an independent test of the clients, by a model.

**How it showed.** The file had the same name and last line, and a mended first line.

**Cause.** A finished run of that name counted only if its first line was the same.

**Fix.** The last line counts too.

**Test.** `the_venue_does_not_pay_again_a_brokers_named_file_with_another_first_line`.

**Cost.** None.

**What failed, and what is left.** A broker may not test the last line of a file of the venue's, so the opposite order is still paid twice.

**The second fix.** Another independent test, by a model, showed that order, and the first with both ends changed. A finished run of that name now counts whenever both files begin with a line of the same broker.
The test is `the_other_key_does_not_pay_a_named_file_again_though_both_its_ends_have_changed`. Two different files of one broker's can no longer have one name under the two keys.
