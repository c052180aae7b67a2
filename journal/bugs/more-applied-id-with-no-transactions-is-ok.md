# An applied id with no transactions got 200 and no results

**Found by** an independent test that followed other tests' leads, by a model.

**How it showed.** The answer read as if nothing had been applied under that id.

**Cause.** An empty request is answered at once, and ids are compared only in the log.

**Fix.** The id of an empty request is looked up, and an applied one gets `id_conflict`. To refuse every empty request would have been shorter, but the clients send an id with an empty list too, and that works today.

**Test.** `an_applied_id_with_no_transactions_is_a_conflict`.

**Cost.** An empty request with an id takes a lookup, and can fail as one does.
