# After many streams, `submit` refused every file without a name

**Found by** a rerun of the script for [streams that ran out](ops-streams-run-out.md), by a model.

**How it showed.** After 65,536 streams, and with `--timeout 10`, a new file got "cannot compare this file with the earlier ones (that takes longer than --timeout)".

**Cause.** Since `653ba85a` a new file is [compared with every earlier one](../deciding-that-a-file-is-new.md#comparing-every-line), which takes a lookup for each stream. All of those shared one deadline. Earlier files only add up, so a broker that had once passed it would never get under it again. We also suspected the search of the log from `85f262be`, but these streams are all the broker's own.

**Fix.** That deadline is gone. As elsewhere, `--timeout` bounds how long each call rides out a fault. A lookup that times out ends the comparison, and the file then needs a name, so none passes uncompared. After 10 s the command says what it is doing.
That alone was not enough: on a busy machine the script's 65,536 lookups took over 90 s. So the ends of up to 128 neighbouring streams are now read in one page.

**Test.** `a_new_file_is_applied_though_the_earlier_ones_take_longer_than_the_timeout_to_read`.

**Cost.** Nothing bounds how long a file without a name takes on a long history. A file with a name is not compared.

**What we weighed, and what is left.** Those pages alone would not help where files are large or far apart, and each real file still takes a round trip. Comparing only the latest files would pay an older one's lines again.
The streams that the venue has forgotten are not listed, so of those files only the first and last lines are compared.
