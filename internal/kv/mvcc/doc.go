// Package mvcc reads and writes versioned keys in the engine. It evaluates
// conditions and mutations, and knows nothing of ranges, locks or Raft.
//
// The current version of a key is one row of storage.TableLatest, so the common
// read is one lookup, and a scan meets no old version. While a hold covers a
// group, a write first copies the version that it supersedes to
// storage.TableHistory, under the key and the write's own timestamp. The version
// at T is then the first one that was superseded after T, or else the current
// one. If that version is newer than T, the key did not exist at T. A named snapshot
// needs only the version that was current at its timestamp, and the same rule finds it.
//
// The rejected alternative keeps every version for a fixed time. It doubles the
// engine writes of a hot key for readers that almost never come, and a slow
// listing needs a hold all the same.
//
// A Writer stops at its CostLimit, and leaves the rest of its transaction as a
// Remainder, which later ones resume at the same timestamp. It writes only the
// last version of each large value, however often the transaction changes it.
//
// Reader and Writer keep their first engine error, and do nothing after it.
// Callers check Err once, at the end.
package mvcc
