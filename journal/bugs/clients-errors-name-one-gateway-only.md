# Three clients named only the last gateway that they tried

**Found by** an independent test of the clients, by a model.

**How it showed.** With two unreachable gateways, one cause was missing from the error.

**Cause.** Python, Go and Java kept only the last failure.

**Fix.** They keep why each gateway could not be reached.

**Test.** `a_payment_for_which_no_handshake_is_ever_answered_is_refused_and_names_each_gateway`.

**Cost.** None.
