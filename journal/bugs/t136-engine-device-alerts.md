# T136: no alert fired for a full engine device

**Found by** an independent test of the operator's tools, by reading.

**Cause.** The fix of [K22](k22-early-enospc.md) added the device's metrics and `status` problems, but left the rules unchanged. The package also lacked the rules, to which its documents link.

**Fix.** `NereidNodeFull` and `NereidNodeNearlyFull` cover that device, and the package includes `examples/`.

**Test.** A case of `TestAlertRulesFire`, which fails with the former rules.
