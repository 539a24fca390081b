# U32: `retire-ca` cuts off a running mount

**Open.** Found by an independent test, which ran the steps of "Replace the CA" without a pause. Calls waited for up to 9 s, and gave `EIO` with a timeout of 5 s. The manual promises that no call fails.

**Cause,** as the tester read it. Another command on the worker renews the credential file, which ends the state `outdated`. The mount keeps the former certificate in memory until its next check of the file, every 10 s.

**No fix has been tried.** Candidates: read the credential file again when a node refuses the certificate.

**Expected failure.** `retire_ca_cuts_off_running_mount.py`.
