# Turning `start_unchecked` off locks older gateways out

**Found by** an independent test of the log's fixes, by a model.

**How it showed.** After `--set gateway.start_unchecked=false`, as the guide says, a gateway of 0.5.0 refused its file.

**Cause.** `init` wrote the key even so, and older releases refuse keys that they do not know.

**Fix.** That value removes the key. Other settings are still written at their defaults, since an operator may mean to keep a value through an upgrade.

**Test.** `turning_start_unchecked_off_again_leaves_the_gateways_file_as_it_was`.

**Cost.** None.
