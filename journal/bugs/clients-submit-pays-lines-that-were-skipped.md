# `submit /dev/stdin` paid lines that the shell had skipped

**Found by** an independent test of the clients and commands, by a model.

**How it showed.** `{ read a; read b; keelhaul submit /dev/stdin --stream rest; } < file` paid the first two lines too.

**Cause.** The path was opened anew, and so from the start, as [an export's was](clients-export-to-a-descriptor-is-overwritten.md).

**Fix.** The file is read from the descriptor's position.

**Test.** `lines_that_were_already_read_from_a_descriptor_are_not_paid`.

**Cost.** A caller that writes a file and passes its descriptor must now rewind it. If it does not, the command fails.

**What we weighed.** To read the descriptor itself would move its position, so a loop that runs the command again would find no lines.
