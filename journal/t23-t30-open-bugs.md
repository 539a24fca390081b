# T23 to T30: open bugs that independent tests of the fixes found

T23 to T25 and T27 are new since e840ad4, and T26 and T28 are worse. The fixes that cause them stay, because the former bugs lost confirmed bytes or hung for good. `make known-bugs` has a script for each but T26.

| ID | Symptom | Cause | State |
|---|---|---|---|
| T30 | With dirty mappings and `ftruncate` loops on two mounts, one call blocks for 25 to 32 s. At e840ad4 that load gave `SIGBUS` and hung. | Unknown | Not attempted |
