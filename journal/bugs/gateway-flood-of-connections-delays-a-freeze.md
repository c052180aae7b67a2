# A flood of new connections kept a freeze waiting

**Found by** a model, with `keelhaul attack`. It was a known issue.

**How it showed.** A freeze that needed a new connection waited for seconds. In the test, sixteen addresses send ten times what the port has room for, and the freeze had no answer after 15 s.

**Cause.** The port stops accepting while it is full of connections that have not had their 2 s to send a request, and under TLS it accepts slowly while congested. Everybody then waits in the kernel's queue, which is first come, first served.
And a port that was short of files had one to spare, so each new connection waited until another thread had woken and closed the one that was pushed out. That allowed 4,000 a second.

**Fix.** The port no longer waits for a connection of a flood. It turns it away, with `overloaded` over HTTP/1.1, and under TLS before the handshake. A flood's connection gives way at once to another address's, and a 256th of the files are spare.
An address floods if it has over a 256th of the unauthenticated connections, has had one for half a second, and has never shown a key.

The last condition is for proxies and large pools. Without it an honest burst would be refused where it now waits, and so would a freeze that shares its address with the flood.

Our first version only turned connections away. It passed its test, and changed nothing on real processes, which showed the other two causes.
There sixteen addresses opened 16,000 silent connections a second, without TLS. Freezes took up to 1 s before, and one of 20 broke. Now each of 60 took about 10 ms or less. These are single runs.

**What remains.** A flood from addresses that have shown a key, or from over 256 addresses, can still fill the kernel's queue. Nothing tells its connections from the venue's before they are read, so a fix needs a port of the venue's own.
For the same reason a crowd still pushes out a silent new connection from its own address. To give that one its 2 s would stop the accepting, and so bring this bug back for every broker's address.

**Test.** `a_new_connection_does_not_wait_behind_a_flood_from_addresses_that_show_no_key`, in [crowds.rs](../../crates/platform/http-server/tests/port/crowds.rs).

**Cost.** A client whose address floods, and has never shown a key, may have to connect several times. The port remembers up to 65,536 addresses.

**Second fix.** Once 1,536 anonymous connections have been pushed out with no gap of 30 s, a silent one gets 250 ms in a full port, and not 2 s. The port can then take 49,000 a second, whatever their addresses. An honest burst sends its calls and is not pushed out, so it keeps its 2 s.
With 10,000 silent connections a second from 400 addresses, the slowest of about 60 freezes took 457 ms before, and 9 ms after. These are single runs, from the flood's fifth second on.
The test is `a_lasting_flood_from_addresses_that_have_shown_a_key_does_not_stop_the_accepting`. It costs a client that is slow to send its first call in a flood a second connection.

Until the first of a flood have let their 2 s pass, nothing tells it from an honest burst, and a freeze still waited 1.4 s. Connections that keep the port reading, as handshakes do, also keep their 2 s. We found no way to spare a silent connection in a crowd from its own address, since the two look the same, and built none.
