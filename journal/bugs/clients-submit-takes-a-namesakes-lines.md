# `submit` took another key's lines for an earlier file's, and paid that file again

**Found by** an independent test of the fixes of payments, by a model.

**How it showed.** The venue's named file grew, and between its two runs a broker sent another file of the same name and length. An unnamed edit then paid 98 of 110 lines twice.

**Cause.** The log names a line's stream, but not its owner. Reading backwards, the command counted any lines whose numbers fitted, and stopped before the real ones. The same hid a broker's file behind the venue's.

**Fix.** A page moves the count only if its first line is surely the file's, which a lookup in the venue's stream shows. If that fails, the reading goes on. Two lines of one number are both kept. That deleted the guess from the numbers.

**Test.** `another_keys_stream_of_the_same_name_hides_no_lines_of_a_file_that_has_grown`.

**Cost.** With the venue's key, a lookup for each page of a named file. Beside a namesake, a broker's file may be searched to the log's start.

**What we weighed, and what is left.** A lookup for every line would be exact, but far too slow. So a namesake's lines within a page still count towards the third, which can only ask for a name.
