# T232: a call at the closed read gate got EPERM or EIO when its mount ended

**Found by** the soak, and explained by an independent test: 29 of 160 readers got `EPERM` from a killed mount.

**Cause.** Reading a fanotify event opens its file, and the kernel denies the call if that `OPEN` fails. At an orderly exit, the gate also denied the calls whose refresh had been canceled, and canceled requests got `EIO`.

**Fix, for an orderly exit.** The gate first stops reading events, and denies nothing from then on. The end of its group permits the waiting calls, after the caches have been disabled, so they get `ENOTCONN` from their own requests. Every reply after the cancellation is `ENOTCONN`.

**Cost.** Reads wait during the exit, instead of failing at once.

**Still open: a killed mount** (4 of 32 readers). SIGKILL interrupts an `OPEN` that is still queued, so no other process can answer it. Only a reader that outlives the mount avoids that. The guard could read the events, pass their descriptors to the mount, and after its death answer their `OPEN` with `ENOSYS`, which the kernel takes as a success. That was not built: every read at a closed gate would then depend on the guard, for a wrong errno on a call that fails in any case. `FAN_REPORT_FD_ERROR` does not help, because `fanotify_read` denies such an event all the same.

**Tests.** `TestUnmountEndsCallAtReadGateWithENOTCONN`. The script `closed_gate_kill_gives_eperm` is the expected failure, and its control uses SIGTERM.

**The guard of K15 widened one race,** which `TestIsolatedOrKilledMountFailsAndRecovers` showed in one of three CI runs. The connection now outlasts a killed mount until its guard aborts it, and the kernel ends a request that is queued at that instant with `ECONNABORTED`. `cluster kill-mount` therefore waits for the guard too. `TestMountErrorsNameTheirRemedy` kills its mount itself, and now repeats a call that got that error; nobody else has reviewed that change. Left to try: let the guard empty the queue just before its abort.

**Further errnos.** An independent test got `EIO` from 131 of 200 writes of 4 MiB that SIGKILL interrupted, and `ECONNABORTED` from 98 of 100 at SIGTERM. Neither has a test. The strict soak with seed 5103 met the `EPERM` once, at the kill of a mount.
