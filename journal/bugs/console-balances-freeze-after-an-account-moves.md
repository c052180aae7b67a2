# The console's accounts stood still once one had moved to another broker

**Found by** an independent test of the clients, by a model.

**How it showed.** The panel said "Out of date" until the page was loaded again.

**Cause.** It went on asking for the moved account, which made the whole query `forbidden`.

**Fix.** At that refusal it asks which accounts are still the broker's, drops the others, and queries again. Relying on its cached answers would have left it stale for 15 s.

**Test.** `a_brokers_panel_drops_an_account_that_moves_away_and_follows_the_others`.

**Cost.** Up to ten queries after a move.
