# A host whose address was assigned late never started

**Found by** an independent model that tested the fixes of the catalog.

**Symptom.** `--listen-ip` appeared 3 s after boot. Both units exited with status 2, which systemd does not restart.

**Cause.** The [check of the options](invalid-node-option.md) treated an unassigned address as a configuration error.

**Fix.** The check still precedes every change, but that error exits with 1.

**Test.** The `--listen-ip` cases of `an_invalid_configuration_is_refused_before_anything_changes`.

**Cost.** systemd restarts a host with a mistyped address every second. That changes nothing on disk.
