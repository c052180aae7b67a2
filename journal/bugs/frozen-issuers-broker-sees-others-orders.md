# A frozen issuer's broker saw the totals of others' orders

**Found by** independent tests of a back office's weeks and of the clients, by models.

**How it showed.** While the issuer was frozen, its broker lost the register of holders, but still got the asset's `cycles`, and so each new order of another broker.

**Cause.** Operations, `holders` and `cycles` each had their own definition of the agent. The last compared only the broker.

**Fix.** `BrokerId::is_agent_of` is the one definition, and [one function](../../crates/server/api-server/src/handlers/agents.rs) reads the issuers' records for every read.

**Test.** `only_its_agent_and_the_venue_see_a_cycles_totals` in [closes.rs](../../crates/cli/tests/api/closes.rs).

**Cost.** A listing of assets reads its dealing funds' issuers 512 at a time, where it read 2,048.
