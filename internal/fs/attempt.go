package fs

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	minCallTimeout = 28 * time.Second
	// callTimeoutMargin lets a request fail with its own cause before its call times out.
	callTimeoutMargin = 3 * time.Second
	// immediateAttemptCount covers a stale cached value and one lost race. Later attempts back off.
	immediateAttemptCount = 3
	maxRetryDelay         = 50 * time.Millisecond
)

// getCallTimeout returns the bound of a call with all of its attempts.
func getCallTimeout(client *kvclient.Client) time.Duration {
	return max(minCallTimeout, client.GetTimeout()+callTimeoutMargin)
}

// GetCallTimeout returns a bound for a whole call. It exceeds GetStoreTimeout, which normally ends first.
func (f *FileSystem) GetCallTimeout() time.Duration { return getCallTimeout(f.kv) }

// transactor runs optimistic transactions.
type transactor struct {
	kv    *kvclient.Client
	cache *metadataCache
	// limits is empty without a session.
	limits *quotaLimits
}

func newTransactor(client *kvclient.Client) *transactor {
	return &transactor{kv: client, cache: newMetadataCache(client), limits: &quotaLimits{}}
}

// attempt is one try of an optimistic transaction. Every value that its plan
// obtains becomes a condition of the commit.
type attempt struct {
	ctx context.Context
	*transactor
	// allowsSpeculation is true only in the first attempt of a call.
	allowsSpeculation bool
	// changesImmutability exempts the attempt from requireMutableInodes.
	changesImmutability bool
	values              map[storeKey]*loadedValue
	readCount           int
	// snapshots holds the source of the value behind each of checks.
	snapshots []readSnapshotID
	checks    []*wire.Operation
	mutations []*wire.Operation
	// leasedMutations holds the mutations whose keys the caller's next lookup will read.
	leasedMutations []*wire.Operation
	// fileNames holds the results of getFileNames, with the changes of this attempt. It may be nil.
	fileNames map[uint64]*fileNames
	// admissionTimes is shared by the attempts of a call. See admitInode.
	admissionTimes map[admittedInode]clock.Instant
}

// readSnapshotID identifies values that were read at one instant. The zero value stands for the cache.
type readSnapshotID struct {
	readNumber int
	group      uint64
}

type loadedValue struct {
	value     *wire.Value
	snapshot  readSnapshotID
	isChecked bool
}

// runTransaction calls plan until the mutations that it adds have committed at anchorGroup.
//
// If plan fails or adds no mutation, that result is returned only if everything
// that plan used was true at one instant, and the outcome is nil.
func (t *transactor) runTransaction(ctx context.Context, anchorGroup uint64, plan func(*attempt) error) (*wire.Outcome, error) {
	ctx, cancel := clock.WithCallTimeout(ctx, getCallTimeout(t.kv))
	defer cancel()
	contention := contention{startTime: time.Now()}
	defer func() { contention.reservation.Release() }()
	var hasMisjudgedFlag bool
	admissionTimes := map[admittedInode]clock.Instant{}
	for attemptIndex := 0; ; attemptIndex++ {
		if err := contention.prepareAttempt(ctx, t.kv, attemptIndex); err != nil {
			return nil, err
		}
		current := &attempt{
			ctx: ctx, transactor: t, allowsSpeculation: attemptIndex == 0,
			values: map[storeKey]*loadedValue{}, admissionTimes: admissionTimes,
		}
		planError := plan(current)
		if planError == nil {
			planError = current.requireMutableInodes(hasMisjudgedFlag)
		}
		if planError == nil && len(current.mutations) > 0 {
			outcome, err := current.commitMutations(anchorGroup, contention.reservation.GetID())
			failure, isConflict := errors.AsType[*kvclient.ConditionError](err)
			if !isConflict {
				return outcome, err
			}
			hasMisjudgedFlag = hasMisjudgedFlag || current.isFlagCheck(failure.OperationIndex)
			contention.contested = current.findContestedCheck(anchorGroup, failure)
			continue
		}
		if isUnavailable(planError) {
			return nil, planError
		}
		if isConfirmed, err := current.confirmReads(); err != nil {
			return nil, err
		} else if isConfirmed {
			return nil, planError
		}
	}
}

func waitBeforeAttempt(ctx context.Context, attemptIndex int) error {
	if attemptIndex < immediateAttemptCount {
		return nil
	}
	if !clock.Sleep(ctx, rand.N(min(time.Duration(attemptIndex)*time.Millisecond, maxRetryDelay))) {
		return fmt.Errorf("gave up after %d attempts that conflicted with other calls: %w", attemptIndex, ctx.Err())
	}
	return nil
}

func (a *attempt) commitMutations(anchorGroup, reservationID uint64) (*wire.Outcome, error) {
	transaction := &wire.Transaction{AnchorGroup: anchorGroup, Operations: append(a.checks, a.mutations...), ReservationId: reservationID}
	outcome, err := a.kv.Commit(a.ctx, transaction, a.leasedMutations...)
	if err != nil {
		return nil, err
	}
	a.cache.recordMutations(a.mutations, outcome.Timestamp)
	return outcome, nil
}

// confirmReads reports whether the values that the plan used were all true at one instant.
func (a *attempt) confirmReads() (bool, error) {
	if slices.Contains(a.snapshots, readSnapshotID{}) {
		return false, nil
	}
	if reads, timestamps, isSufficient := a.listConfirmingReads(); isSufficient {
		if len(reads) == 0 {
			return true, nil
		}
		results, err := a.kv.Read(a.ctx, reads...)
		return err == nil && slices.EqualFunc(results, timestamps, func(result *wire.ReadResult, timestamp int64) bool {
			return result.Value.GetTimestamp() == timestamp
		}), err
	}
	_, err := a.kv.Commit(a.ctx, &wire.Transaction{AnchorGroup: a.checks[0].Group, Operations: a.checks})
	if isConditionError(err) {
		return false, nil
	}
	return err == nil, err
}

// listConfirmingReads returns the keys outside the last snapshot, and their
// timestamps. If they still have those, they also had them at that snapshot, which
// spares a commit. That needs keys that exist, and were read before that snapshot.
func (a *attempt) listConfirmingReads() (reads []*wire.Read, timestamps []int64, isSufficient bool) {
	for index, snapshot := range a.snapshots {
		last, check := a.snapshots[len(a.snapshots)-1], a.checks[index]
		if snapshot == last {
			continue
		}
		condition := check.Conditions[0]
		if snapshot.readNumber >= last.readNumber || condition.Kind != wire.Condition_TIMESTAMP_EQUALS {
			return nil, nil, false
		}
		reads, timestamps = append(reads, kvclient.ReadKey(check.Group, check.Key)), append(timestamps, condition.Operand)
	}
	return reads, timestamps, true
}

func (a *attempt) addCheck(snapshot readSnapshotID, check *wire.Operation) {
	a.snapshots, a.checks = append(a.snapshots, snapshot), append(a.checks, check)
}

// loadValues makes keys available in at most one round trip. It adds no condition.
func (a *attempt) loadValues(keys ...storeKey) error {
	var missingKeys []storeKey
	isEveryKeyCached := a.allowsSpeculation
	for _, key := range keys {
		if a.values[key] != nil {
			continue
		}
		missingKeys = append(missingKeys, key)
		if isEveryKeyCached {
			cached := a.cache.findValue(key.group, []byte(key.key))
			a.values[key], isEveryKeyCached = &loadedValue{value: cached.value}, cached.isKnown
		}
	}
	if isEveryKeyCached || len(missingKeys) == 0 {
		return nil
	}
	// One key needs the round trip, so it refreshes the others too.
	reads := make([]*wire.Read, len(missingKeys))
	for index, key := range missingKeys {
		reads[index] = key.buildRead()
	}
	results, err := a.kv.Read(a.ctx, reads...)
	if err != nil {
		return err
	}
	a.readCount++
	for index, key := range missingKeys {
		a.values[key] = &loadedValue{value: results[index].Value, snapshot: readSnapshotID{a.readCount, key.group}}
		a.cache.recordValue(key, results[index].Value)
	}
	return nil
}

// getValue returns the value of key, or nil, and makes the commit conditional on it.
func (a *attempt) getValue(key storeKey) (*wire.Value, error) {
	if err := a.loadValues(key); err != nil {
		return nil, err
	}
	loaded := a.values[key]
	if !loaded.isChecked {
		loaded.isChecked = true
		a.addCheck(loaded.snapshot, kvclient.Check(key.group, []byte(key.key), kvclient.IsUnchanged(loaded.value)))
	}
	return loaded.value, nil
}

// isStatFieldWithin reports whether a field of inode's stat key is in [minimum, maximum].
// The commit depends only on that answer, because the key changes with every write.
// Without a lease on it, the first attempt assumes true.
func (a *attempt) isStatFieldWithin(inode uint64, fieldIndex uint32, minimum, maximum int64) (bool, error) {
	check := kvclient.Check(inode, schema.StatKey())
	snapshot, field := readSnapshotID{}, minimum
	if !a.allowsSpeculation {
		stat, err := a.kv.Get(a.ctx, inode, schema.StatKey())
		if err != nil {
			return false, err
		}
		a.readCount++
		snapshot, field = readSnapshotID{a.readCount, inode}, stat.GetField(fieldIndex)
		if stat == nil {
			a.addCheck(snapshot, check.WithConditions(kvclient.IsAbsent()))
			return false, newStaleError(inode)
		}
	} else if stat := a.cache.findValue(inode, schema.StatKey()).value; stat != nil {
		field = stat.GetField(fieldIndex)
	}
	switch {
	case field < minimum:
		check.WithConditions(kvclient.FieldAtMost(fieldIndex, minimum-1))
	case field > maximum:
		check.WithConditions(kvclient.FieldAtLeast(fieldIndex, maximum+1))
	default:
		check.WithConditions(kvclient.FieldAtLeast(fieldIndex, minimum), kvclient.FieldAtMost(fieldIndex, maximum))
	}
	a.addCheck(snapshot, check)
	return minimum <= field && field <= maximum, nil
}

func (a *attempt) getAccess(inode uint64) (accessRecord, error) {
	value, err := a.getValue(makeAccessKey(inode))
	if err == nil && value == nil {
		err = newStaleError(inode)
	}
	return decodeAccess(inode, value), err
}

func (a *attempt) addMutations(operations ...*wire.Operation) {
	a.mutations = append(a.mutations, operations...)
}

// addLeasedMutations is addMutations for keys on which the commit should return read leases.
func (a *attempt) addLeasedMutations(operations ...*wire.Operation) {
	a.addMutations(operations...)
	a.leasedMutations = append(a.leasedMutations, operations...)
}

func (a *attempt) putAccess(access accessRecord) {
	a.addMutations(kvclient.Put(access.inode, schema.AccessKey(), access.encode()))
}

// buildStatUpdate returns the operation that applies changes to a stat key and sets the change time.
func buildStatUpdate(inode uint64, changes ...*wire.FieldChange) *wire.Operation {
	return kvclient.Update(inode, schema.StatKey(), append(changes, kvclient.SetFieldToTimestamp(schema.StatFieldChangeTime))...)
}
