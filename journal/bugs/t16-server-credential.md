# T16: retiring a server's first drive stopped its commands

Found by an independent test of the operator's procedures.

**Symptom.** After the revocation of that drive's credential, the server's mounts gave `EIO` and its commands failed.

**Cause.** `JoinDrives` pointed `client.toml` at that credential.

**Fix.** It obtains another, `server.pem`, which has the node role and no address. The admin role would suffice, but such a credential is lost once no command has used it for 15 months.

**Cost.** One more credential to revoke with the server.

**Test.** `TestCommandsOfAServerOutlastTheRevocationOfItsFirstDrive`.
