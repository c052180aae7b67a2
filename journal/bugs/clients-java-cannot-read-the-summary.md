# Java and Go could not read the summary of instructions

**Found by** an independent test of the clients, by a model.

**How it showed.** Java's `client.read` threw for `SummarizeInstructions`. Go's `Reads` lacked that, an instruction's history, and four older calls.

**Cause.** Both list the reads by hand, and nothing compared the lists with the API.

**Fix.** Both have them all. We kept the lists, since a client that took every new call for a read would repeat a new write.

**Test.** `go_and_java_offer_every_call_that_changes_nothing` walks the service's description, and fails when it gains a call that either lacks.

**Cost.** A Go type that stands in for `Reads` needs six more methods.
