# Archives of 0.5.0 drop an upgraded gateway in an outage

**Found by** a model that compared the pinned formats with those of 0.5.0, for the changelog.

**How it showed.** In a venue of `2b2a973a`, one gateway was upgraded and all sequencers were killed. The archives kept closing their links to it, and within 12 s it had opened 1,512 connections. With every node upgraded, it had opened 21.
We did not check which calls fail meanwhile.

**Cause.** A gateway that reaches no sequencer [asks the archives about the lease](recover-old-venue-acknowledges-resends.md), in the new message `AskForRepeats`. We took it that older archives skip that.
But a node skips a message only if its sender has a higher `WIRE_VERSION`, and both releases have 8.

**Fix.** None is built. Version 9 would shut out the nodes of 0.4, which have 7. The gateway could instead ask only those archives that have shown that they know the message.

**Test.** Its script is expected to fail.

**Cost.** None yet. The documented order of an upgrade avoids it.

**Closed** when [nodes came to run only beside their own release](../an-upgrade-is-one-stop.md).
