# T12: parallel writes time out on a saturated link

Found by an independent test of the core.

**Symptom.** On a healthy cluster, 13 of 16 parallel writes of 16 MiB gave `EIO` at 100 Mbit/s, and one of 64 MiB did at 20 Mbit/s.

**Cause.** A call's deadline assumed 4 MiB/s for that call alone, and a piece's 25 s included its wait behind the client's other pieces.

**Fix.** The timeout of a piece restarts whenever an earlier transfer ends (`kvclient/progress.go`). Later ones do not count, so a piece for an unavailable range still fails on a busy client. A mount's call on an open file has no timeout of its own while the mount completes transfers.

**Regression.** An independent test of this fix found that page reads of a file without a majority then failed one after another, 25 s apart, while the mount read other files. They queued for the file's subscription without a timeout. That of `Subscription.Confirm` now includes the wait (`TestConcurrentConfirmationsTimeOutTogether`).

**Cost.** On a saturated link, an outage is reported later by the time that the earlier transfers take.

**Tests.** `TestTransfersOnSaturatedLinkOutlastTheTimeout`, `TestRequestOutlastsItsTimeoutWhileTransfersComplete`.
