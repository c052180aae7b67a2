# A broker paid again its lines of a file that the venue had sent

**Found by** an independent test of the clients, by a model.

**How it showed.** The venue's file had no name and several brokers' lines, or began with another's line, or its run was forgotten. The broker's unnamed file of the same lines passed as new.

**Cause.** A broker's `submit` searched its log only as far as the venue's streams that it was shown, and it may not be shown the others.

**Fix.** It is also given one bound for all of them, rounded up to a power of two, and searches its own log that far. Nothing stored changes, so earlier releases' files count too.

**Test.** `a_broker_does_not_pay_again_its_lines_of_the_venues_finished_file_whoever_had_its_first`.

**Cost.** A broker's new unnamed file reads more of its log, and needs a name if that outlasts `--timeout`. A broker learns, within a factor of two, where the venue last used a stream.

**What we weighed, and what is left.** The venue's `submit` could mark each broker whose lines it sends, which would spare the others the search. But that misses all earlier files and every pipe, and takes two writes for each broker.
