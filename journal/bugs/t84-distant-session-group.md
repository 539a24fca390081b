# T84: a distant session group stays unavailable after its outage

**Found by** a tester, by reading. It showed in virtual time, with round trips of 0.22 s: reclamation never continued after the outage of a session group. The sessions of that group cannot expire meanwhile.

**Cause.** A group counted as unavailable until it answered within 0.2 s, and each probe was canceled then.

**Fix.** An epoch still waits only 0.2 s, but the probe continues for up to 2 s, and its answer counts in the next epoch.

**Cost.** During an outage, one node retries up to two reads of each unavailable group without a pause between epochs.

**Test.** `TestDistantSessionGroupCountsAsAvailableAfterItsOutage` failed 3 of 3 times before.
