# Mirrors stay doubled in one site after a lost one is replaced (no bug)

**Found by** an independent test of the fixes to `init`, by a model.

**How it showed.** The far site's nodes were replaced in the east, and later moved to a new third site. Its unlisted mirror stayed in the east, and `init` warned of that.

**What we tried.** We ranked an even spread above [staying in place](ops-init-refuses-its-own-placement.md). Another independent test then found that `init` took running mirrors and clerks off listed machines without a word, even for an unchanged list of 0.5.0's. We undid it.

**Why it is no bug.** Promise 259 says that `init` moves no node whose machine is still listed. We had not read it. The operator moves the mirror by naming it, and the guide now says so. An independent check agreed. It also found that our first advice for clerks was wrong, as to name one drops those that are unlisted.

**Test.** `a_mirror_leaves_a_listed_machine_for_a_new_site_only_once_it_is_named_there`, in [tests.rs](../../crates/server/node/src/plan/tests.rs).
