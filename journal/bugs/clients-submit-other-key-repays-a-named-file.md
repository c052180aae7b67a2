# The venue's key paid a broker's named file again

**Found by** an independent test of the clients, by a model.

**How it showed.** The file had the same name and last line, and a mended first line.

**Cause.** A finished run of that name counted only if its first line was the same.

**Fix.** The last line counts too.

**Test.** `the_venue_does_not_pay_again_a_brokers_named_file_with_another_first_line`.

**Cost.** None.

**What failed, and what is left.** A broker may not test the last line of a file of the venue's, so the opposite order is still paid twice.
