# An overtaken pipe leaves its run unfinished

**Found by** an independent test of [the fix for suspended pipes](clients-submit-suspended-pipe-goes-on.md), by a model. That fix caused it.

**How it shows.** A file and two pipes of it are sent at once under one name. Every line is applied once, but now and then a pipe fails and its run stays open. Unnamed files are then refused.

**Cause,** from reading the code. The file finishes between the two questions of `record_reach`. The pipe has just opened its run again, and stops.

**Test.** The script, which is expected to fail.

**Still open.** No fix was tried. To undo the earlier fix would bring back a double payment. The pipe might instead go on if the stream has passed its request, as it does at the first question.
