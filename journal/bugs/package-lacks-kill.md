# `systemctl reload keelhaul` failed on a minimal host

**Found by** an independent test of the packages, by a model, on aaf7d2d3. It was read from them, as no test runs systemd.

**Cause.** The unit ran `kill`, which on Debian is in `procps`. Neither the package nor systemd depends on that.

**Fix.** It uses the shell's own `kill`, which also serves the release archive.

**Test.** `the_units_run_only_keelhaul_and_the_shell`, in [machine.rs](../../crates/cli/tests/operations/machine.rs).
