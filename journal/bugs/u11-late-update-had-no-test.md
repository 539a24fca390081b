# U11: the cancellation of a late update had no test

**Found by** a review. A notification that updates a page could arrive after the kernel had read that page again, and overwrite a store to the new bytes. Commit f533190a cancels it, but no test could force that order.

**Fix.** `Server.InterceptStores` runs a function before each notification. `TestLateUpdateUndoesNoStoreToAPageThatWasReadAgain` evicts the page there, loads it and stores to it. It fails without the call of `cancelStores`.
