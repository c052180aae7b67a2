# Shards and leases

[The internals](../docs/internals/shards-and-leases.md) describe the design, and [the prototype](../experiments/resolver-designs/README.md) has its rivals.
