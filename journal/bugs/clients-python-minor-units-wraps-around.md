# Python's `minor_units` gave a wrong amount if `decimals` was NumPy's

**Found by** an independent test of the clients, by a model.

**How it showed.** 50,000,000.00 with `int32(2)` paid 705,032,704 cents.

**Cause.** A power of a `Fraction` keeps the exponent's type, and the product wrapped around in it.

**Fix.** `operator.index(decimals)`, which also refuses a float. Go and Java compute in unbounded types.

**Test.** `test_money_does_not_wrap_around_in_the_type_of_its_decimals`.

**Cost.** None.
