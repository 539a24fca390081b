# K34: overload looks like a failure

**Found by** the developers, on saturated machines. **It is open.** Both symptoms now show in virtual time, with a delay on every message. Each row is one run of six writes.

| One-way delay | Longest write | Expiries of a new subscription |
|---|---|---|
| 0.1 s | 0.4 s | 7 |
| 0.2 s | 0.8 s | 10 |
| 0.4 s | 9.7 s, and then 1.6 s each | 1 |
| 1 s | `EIO` each time | 1 |

**Causes**, by reading. A peer is unreachable after 0.6 s of silence. The timeout then adapts to the round trip of a handshake, but a probe has only 3 s for its two round trips. A subscription that is not yet registered ends with its leader's lease, so it tolerates a round trip of under 0.2 s. An expiry drops the file's cached pages, and gives no wrong answer.

**Why it stays.** A node that is silent for 0.7 s cannot be told from a dead one, and a longer timeout would break the 2 s bound after a failure. Timeouts that grow after each false suspicion could serve a lasting overload, and were not attempted. Registering every subscription at once would cost each open three commits.

**Tests.** `TestOverloadedClusterServesWrites` and `TestNewSubscriptionOutlastsAnOverload` are expected failures.
