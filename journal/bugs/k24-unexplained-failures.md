# K24: unexplained failures of the soak and the simulation

Found by the developers' own runs. **No cause was established by a replay.**

A seed replays only on exactly its sources. That still works: seed 155 at 5bcf665 and seed 3689 at cfa091f fail as they did.

| Failure | What was done | What cannot be replayed |
|---|---|---|
| Simulation seeds 465, 1149 and 8556 | All three pass on each of the 76 commits from 18deaec to cfa091f that changed non-test code under `internal/`, other than the mount and the soak. Seed 8556 needs 30 s of CPU time at c38b874 and 2a58f00, and under 10 s elsewhere, so under load it may have exceeded the timeout of 60 s. | The journal names neither their commit nor their symptom. The sources were probably uncommitted, or were rebased later. |
| One of 7,988 seeds in which a node never caught up | Seed 155 at 5bcf665 has the same symptom, and [its cause](../design/coded-verification.md) was fixed in e7ca34b. | The seed and its commit were not recorded, so it is not known whether the cause was the same. |
| The undecided history of soak seed 33 | The soak reported such a history without its calls. It now saves them (`TestUndecidedErrorListsEveryCall`). That run also had an outage of 160 s (K26), and the search is exponential in the calls that fail during one. | A soak's seed fixes its faults but not its timing, and the history is lost. |
| Three appends out of order on 60 nodes | That check allowed clocks to differ by 100 ms, and those of the workers differed by 111 and 125 ms. The reports were of at most 3 ms. Since 2c921a3 the check needs no agreement of clocks. | The run used many machines, and its histories are not in the repository. |

## Why there is no expected failure

An expected failure needs an input on which the present code fails, always or sometimes. None of these four has one:

- A simulation seed selects a schedule only together with its sources. On the present ones, seeds 465, 1149 and 8556 are unrelated runs, and the fourth seed is unknown.
- The undecided history was not saved, and no seed reproduces it.
- The appends were reported by a check that was wrong, and no longer exists.

The only remaining input is any run of the simulation or the soak. Marking those as intermittent failures would make CI accept every future violation, so they stay assertions. A recurrence fails with its seed or its saved history.
