# T559: calls wait for minutes while a majority answers only intermittently

**Found by** an independent test, at 82f56132 and c42a2827. It is open, and no fix was tried.

**How it shows.** With a round trip of 1 s, two of three nodes run for 3 ms after each 4 or 4.7 s. Four calls gave `EIO` only after 525 s, and a large write had not returned after 900 s. With both nodes stopped for good, or without the round trip, small calls give `EIO` after 25 to 27 s.

**Cause.** Since K34's fix, a call's timeout grows by 48 times the delay of its range, and that delay has no maximum. It reached about 8.7 s. [T455's fix](t455-overload-fails-writes.md) gave large writes that extension too.

**Left to try.** A maximum for the extension. It would fail the calls of a cluster that is as slow but still advances, so it should apply only while the range commits nothing.

**Expected failure.** `paused_majority_extends_timeout.py`, whose delay depends on when the pauses fall.
