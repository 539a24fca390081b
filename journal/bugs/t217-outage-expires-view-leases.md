# T217: an outage expires the view leases of live readers

**Found by** an independent test of the core. After two of three nodes were paused for 40 s, 12 of 68 slow copies of an overwritten file gave `EIO`.

**Suspected cause.** The collector counts a lease's 30 s through the outage, and then races with its renewal. Holds, transactions and sessions exclude that time.

**Open.** A fix was begun and not finished. Restarting that wait after an outage is left to try.

**Test.** The script `outage_expires_view_lease`, an expected failure.
