# The Java client never left a connection that was silent from the start

**Found by** an independent test of the clients and commands, by a model.

**How it showed.** A connection was accepted, and then nothing came. After 90 s the client had not dialed that gateway again, and no payment went through.

**Cause.** gRPC for Java has no timeout for the handshake of HTTP/2, and its probes begin only after it.

**Fix.** A channel that is not connected, and has failed calls for 10 s with no change of state, is made idle, and so dials anew.

**Test.** `java_dials_again_if_a_new_connection_stays_silent`.

**Cost.** A handshake that takes over 16 s may be begun again.
