# U32: `retire-ca` cuts off a running mount

**Found by** an independent test, which ran the steps of "Replace the CA" without a pause. Calls waited for up to 9 s, and gave `EIO` with a timeout of 5 s. The manual promises that no call fails.

**Cause,** as the tester read it. Another command on the worker renews the credential file, which ends the state `outdated`. The mount keeps the former certificate in memory until its next check of the file, every 10 s.

**Fix.** When a node presents a later CA in a handshake, the client reads its credential file before it sends its certificate. Other handshakes read no file.

**Test.** `TestHandshakeUsesTheRenewalOfAnotherProcess` and `retire_ca_cuts_off_running_mount.py`.
