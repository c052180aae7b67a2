# Shards and leases
