# `open-day` hung on an older gateway

**Found by** an independent test of the upgrade, by a model.

**How it showed.** It said nothing in 40 s.

**Cause.** The client takes an unknown method for a fault of the transport, and tries again until its timeout.

**Fix.** The command sees from the status that no gateway, or no archive, knows the question.

**Test.** `the_history_is_asked_for_only_if_some_gateway_knows_the_question`.

**Cost.** None.
