# A node of aaf7d2d3 was not refused by its successor

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** An upgrade forgot one host. Nothing said so, and feeds failed.

**Cause.** Messages had changed, and the version in the handshake had not. It was to be raised "in each release", and nothing checked that.

**Fix.** It is 11, and a test ties it to the pinned schema of the messages. A change inside a field of plain bytes still needs a person's care.

**Test.** `the_wire_version_is_raised_whenever_a_message_changes`.

That test's own script now finds the old nodes refused. It cannot go on to its feeds, since after a whole stop the logs wait for the forgotten host's replicas.

**Cost.** An upgrade from aaf7d2d3 is one stop, like every other.
