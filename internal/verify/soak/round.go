package soak

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/verify/soak/history"
	"github.com/nereidfs/nereid/internal/verify/workload"
)

const (
	kibibyte = 1 << 10
	mebibyte = 1 << 20

	// maxRetainedBytes bounds the finished rounds that await a second verification.
	// Each counts for at least a MiB, which also bounds the memory of their histories.
	maxRetainedBytes = 400 * mebibyte
	minRetention     = 5 * time.Second
	maxRetention     = 10 * time.Minute

	retryDelay = 200 * time.Millisecond
)

// round is one short use of a workload, in its own directory and with its own history.
type round struct {
	run       *run
	directory string
	content   workload.Keystream
	seed      uint64

	lastClientIndex atomic.Int64
	lastWriteID     atomic.Uint32
	// hasViolation keeps the directory for inspection.
	hasViolation atomic.Bool
	// cleanups precede the removal of the directory.
	cleanups []func()
}

// outcome is what a workload leaves behind.
type outcome struct {
	// verify observes the final state through a client and checks the whole
	// history. It returns false if a fault prevented that. It is nil if the
	// workload could not be set up.
	verify    func(*client) bool
	sizeBytes int
}

// recorder collects the operations of concurrent clients.
type recorder[Operation any] struct {
	mutex      sync.Mutex
	operations []Operation
}

func (r *recorder[Operation]) add(operation Operation) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.operations = append(r.operations, operation)
}

func runConcurrently(count int, task func(index int)) {
	var group sync.WaitGroup
	for index := range count {
		group.Go(func() { task(index) })
	}
	group.Wait()
}

// drawLogUniform returns a number in [low, high] for which each order of magnitude is equally likely.
func drawLogUniform[Number ~int | ~int64](random *rand.Rand, low, high Number) Number {
	return Number(float64(low) * math.Pow(float64(high)/float64(low), random.Float64()))
}

// drawSkewed returns an index below count, with low indexes far more likely.
func drawSkewed(random *rand.Rand, count int) int {
	return drawLogUniform(random, 1, count+1) - 1
}

func (r *round) newClient(mountIndex int) *client {
	index := r.lastClientIndex.Add(1)
	return &client{
		round: r, index: int(index), mountIndex: mountIndex,
		random: rand.New(rand.NewPCG(r.seed, uint64(index))), creationTime: r.run.getTime(),
	}
}

// newClients spreads clients over the mounts. It omits a faulty mount, which
// would block the round at its start; the rounds under way cover that mount.
func (r *round) newClients(count int) []*client {
	var mountIndexes []int
	mountCount := len(r.run.cluster.rootDescriptors)
	now := r.run.getTime()
	faults := r.run.timeline.listOverlapping(history.Call{Start: now, End: now})
	for index := range mountCount {
		if len(faults) == 0 || faults[0].mountIndex != index {
			mountIndexes = append(mountIndexes, index)
		}
	}
	firstPosition := int(r.seed%uint64(mountCount)) + int(r.lastClientIndex.Load())
	clients := make([]*client, count)
	for index := range clients {
		clients[index] = r.newClient(mountIndexes[(firstPosition+index)%len(mountIndexes)])
	}
	return clients
}

// addViolation records err unless it is nil. A history.ErrUndecided counts too, because its history may hide a violation.
func (r *round) addViolation(err error) {
	if err != nil && !r.hasViolation.Swap(true) {
		r.run.addFinding(Safety, fmt.Errorf("%s: %w", r.directory, err))
	}
}

// retry calls attempt with a new client each time, until it returns true or the run is aborted.
func (r *round) retry(attempt func(*client) bool) {
	start := time.Now()
	for !r.hasViolation.Load() && !attempt(r.newClients(1)[0]) && sleep(r.run.lifetime, retryDelay) {
		if time.Since(start) > hangTimeout {
			r.addViolation(fmt.Errorf("the directory has been unusable for %v", hangTimeout))
		}
	}
}

// changeOnce repeats a change until it is known to have taken effect. After an
// indeterminate attempt, repeatedErrno shows that it has.
func (r *round) changeOnce(name string, repeatedErrno error, change func(*client) error) {
	isRepeated := false
	r.retry(func(c *client) bool {
		call := c.record(name, func() error { return change(c) })
		isDone := isRepeated && errors.Is(call.Err, repeatedErrno) || c.expectSuccess(name, call)
		isRepeated = true
		return isDone
	})
}

// execute runs the workload and verifies it. It returns the rest of the round,
// which may wait for minutes, verifies again, and removes the directory.
func (r *round) execute(schedule workloadSchedule) (finish func()) {
	owner := r.newClients(1)[0]
	var result outcome
	if owner.try("mkdir", func() error { return unix.Mkdir(owner.getPath(""), 0o755) }) {
		result = schedule.execute(r)
	}
	return r.verifyOutcome(schedule.name, result)
}

// verifyOutcome is the part of execute that follows the workload.
func (r *round) verifyOutcome(workloadName string, result outcome) (finish func()) {
	if result.verify == nil {
		return r.remove
	}
	r.retry(result.verify)
	r.run.report.addCount("rounds: "+workloadName, 1)
	weight := int64(max(result.sizeBytes, mebibyte))
	if result.sizeBytes == 0 || !r.run.retainedBytes.TryAcquire(weight) {
		r.remove()
		return func() {}
	}
	return func() {
		defer r.run.retainedBytes.Release(weight)
		random := r.newClients(1)[0].random
		if !sleep(r.run.retention, drawLogUniform(random, minRetention, maxRetention)) {
			sleep(r.run.lifetime, time.Duration(random.Float64()*float64(r.run.finalSpread)))
		}
		r.retry(result.verify)
		r.run.report.addCount("rounds verified again later", 1)
		r.remove()
	}
}

func (r *round) remove() {
	for _, cleanup := range r.cleanups {
		cleanup()
	}
	r.retry(func(c *client) bool { return os.RemoveAll(c.getPath("")) == nil })
}
