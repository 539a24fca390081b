package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/fs/mount"
	"github.com/nereidfs/nereid/internal/verify/workload"
)

const (
	// ioctlBegin starts a transaction on a descriptor.
	ioctlBegin = 0x4E80
	// busyBlockSize is the size of the file that a client rewrites until it dies.
	busyBlockSize = 256 << 10
	// warmupDuration is how long the readers and the writers run before the clients die.
	warmupDuration   = 2 * time.Second
	readerPause      = 20 * time.Millisecond
	lockedFileSize   = 64 << 10
	lockPollInterval = 100 * time.Millisecond
)

// DeadClientsWorkload is the part of a DeadClientsConfig on which all participants must agree.
type DeadClientsWorkload struct {
	// ClientCount is per participant.
	ClientCount int
	// FileSize is the size of each client's unlinked file, and of its open transaction.
	FileSize int64
}

// DeadClientsConfig configures RunDeadClients.
type DeadClientsConfig struct {
	DeadClientsWorkload
	// Mounts must show the root of the cluster's filesystem.
	Mounts      []string
	Participant Participant
	NewCommand  CommandFactory
}

// DeadClientsResult summarizes what the surviving mounts saw.
type DeadClientsResult struct {
	KilledCount int `json:"killed_count"`
	// ReadCount counts the verifications of a client's two files, each of which opens, reads and closes them.
	ReadCount          int     `json:"read_count"`
	LongestReadSeconds float64 `json:"longest_read_seconds"`
	// LockReleaseSeconds is the time from the kill until another mount has acquired the last lock.
	LockReleaseSeconds float64     `json:"lock_release_seconds"`
	Reclamation        Reclamation `json:"reclamation"`
	Failures
}

type deadClientsRun struct {
	DeadClientsConfig
	*sharedRun
	mutex  sync.Mutex
	result DeadClientsResult
}

// RunDeadClients starts mounts and kills them all at once. Each then has an unlinked
// open file, a lock, an open transaction on the locked file and a write in flight.
// Another participant reads their files throughout, and takes over their locks.
func RunDeadClients(ctx context.Context, config DeadClientsConfig) (total DeadClientsResult, err error) {
	if err := errors.Join(validateRange("client count", config.ClientCount, maximumWorkerCount/4), validateRange("file size", config.FileSize, maximumFileSize)); err != nil {
		return total, err
	}
	results, err := runParticipant(ctx, config.Participant, config.Mounts, "dead-clients", config.DeadClientsWorkload, func(ctx context.Context, shared *sharedRun) (DeadClientsResult, error) {
		run := &deadClientsRun{DeadClientsConfig: config, sharedRun: shared}
		err := run.execute(ctx)
		return run.result, err
	})
	for index, result := range results {
		if index == 0 {
			total.Reclamation = result.Reclamation
		}
		total.KilledCount += config.ClientCount
		total.ReadCount += result.ReadCount
		total.LongestReadSeconds = max(total.LongestReadSeconds, result.LongestReadSeconds)
		total.LockReleaseSeconds = max(total.LockReleaseSeconds, result.LockReleaseSeconds)
		total.mergeFailures(result.Failures)
	}
	return total, err
}

func (r *deadClientsRun) execute(ctx context.Context) error {
	initialUsedBytes, err := measureUsedBytes(r.directories[0])
	if err := errors.Join(err, r.waitForParticipants(ctx, "measured")); err != nil {
		return err
	}
	var clients, readers sync.WaitGroup
	defer clients.Wait()
	alive, killClients := context.WithCancelCause(ctx)
	defer killClients(nil)
	isReady := make(chan struct{}, r.ClientCount)
	for index := range r.ClientCount {
		clients.Go(func() { killClients(r.runClient(alive, index, isReady)) })
	}
	for range r.ClientCount {
		select {
		case <-isReady:
		case <-alive.Done():
			return context.Cause(alive)
		}
	}
	if err := r.waitForParticipants(ctx, "ready"); err != nil {
		return err
	}

	defer readers.Wait()
	reading, endReading := context.WithCancel(ctx)
	defer endReading()
	for index := range r.ClientCount {
		if isAcquired, err := r.tryLock(index); isAcquired || err != nil {
			r.recordFailure(errors.Join(err, fmt.Errorf("%w: the lock of live client %d was not refused", errMismatch, index)))
		}
		readers.Go(func() { r.readFiles(reading, index) })
	}
	clock.Sleep(alive, warmupDuration)
	if err := errors.Join(r.waitForParticipants(ctx, "warm"), context.Cause(alive)); err != nil {
		return err
	}
	killClients(nil)
	if err := r.waitForLocks(ctx); err != nil {
		r.recordFailure(err)
	}
	if r.participant.Index == 0 {
		clientCount := int64(r.ClientCount * r.participant.Count)
		r.result.Reclamation, err = r.waitForReclamation(ctx, initialUsedBytes, clientCount*(lockedFileSize+busyBlockSize), clientCount*2*r.FileSize)
		r.recordFailure(err)
	}
	return r.waitForParticipants(ctx, "reclaimed")
}

func (r *deadClientsRun) recordFailure(err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.result.recordFailure(err)
}

// describeFile returns a file of a client. Its content is the first size bytes of a keystream.
func (r *deadClientsRun) describeFile(kind string, participantIndex, clientIndex int, size int64) (name string, content workload.Span) {
	name = fmt.Sprintf("%s-%d-%d", kind, participantIndex, clientIndex)
	return name, workload.NewKeystream(r.seeds[participantIndex]+name).GetSpan(0, size)
}

// runClient runs a mount and uses it until ctx ends, which kills it.
func (r *deadClientsRun) runClient(ctx context.Context, index int, isReady chan<- struct{}) error {
	mountPoint, err := os.MkdirTemp("", "nereid-dead-client")
	if err != nil {
		return err
	}
	defer os.Remove(mountPoint)
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	command := r.NewCommand(ctx, "mount", mountPoint)
	var process sync.WaitGroup
	process.Go(func() {
		output, err := command.CombinedOutput()
		cancel(fmt.Errorf("%v: %w: %s", command, err, output))
	})
	directory := filepath.Join(mountPoint, filepath.Base(r.directories[0]))
	if _, err = r.participant.waitForAnyFile(ctx, directory); err == nil {
		err = r.useClient(ctx, directory, index, isReady)
	}
	cancel(err)
	process.Wait()
	_ = mount.Detach(mountPoint) // it fails if the process never mounted
	return err
}

// useClient returns at the first failed call, which is the result of killing the mount.
func (r *deadClientsRun) useClient(ctx context.Context, directory string, index int, isReady chan<- struct{}) error {
	var files []*os.File
	defer func() {
		for _, file := range files {
			_ = file.Close() // the mount is dead
		}
	}()
	var contents []workload.Span
	for _, file := range []struct {
		kind string
		size int64
	}{{"unlinked", r.FileSize}, {"locked", lockedFileSize}, {"busy", busyBlockSize}} {
		name, content := r.describeFile(file.kind, r.participant.Index, index, file.size)
		if err := writeSpanFile(ctx, filepath.Join(directory, name), content); err != nil {
			return err
		}
		opened, err := os.OpenFile(filepath.Join(directory, name), os.O_RDWR, 0)
		if err != nil {
			return err
		}
		files, contents = append(files, opened), append(contents, content)
	}
	unlinked, locked, busy := files[0], descriptor{number: int(files[1].Fd()), path: files[1].Name()}, files[2]
	if err := errors.Join(
		os.Remove(unlinked.Name()),
		callOnPath("flock", locked.path, func() error { return unix.Flock(locked.number, unix.LOCK_EX) }),
		callOnPath("ioctl", locked.path, func() error { return unix.IoctlSetInt(locked.number, ioctlBegin, 0) }),
		writeSpan(ctx, contents[0], locked.writeBytes),
	); err != nil {
		return err
	}
	isReady <- struct{}{}
	block := make([]byte, busyBlockSize)
	contents[2].Content.Fill(block, 0)
	for {
		if _, err := busy.WriteAt(block, 0); err != nil {
			return err
		}
		time.Sleep(readerPause)
	}
}

// readFiles verifies the files of a client of the previous participant until ctx ends. Its transaction must never appear.
func (r *deadClientsRun) readFiles(ctx context.Context, index int) {
	lockedName, lockedContent := r.describeFile("locked", r.getPreviousIndex(), index, lockedFileSize)
	busyName, busyContent := r.describeFile("busy", r.getPreviousIndex(), index, busyBlockSize)
	for clock.Sleep(ctx, readerPause) {
		startTime := time.Now()
		// A verification in progress is completed, so that a stall is measured in full.
		uncanceled := context.WithoutCancel(ctx)
		err := errors.Join(
			verifyFile(uncanceled, r.getPath(index, lockedName), lockedContent, busyBlockSize),
			verifyFile(uncanceled, r.getPath(index, busyName), busyContent, busyBlockSize))
		r.mutex.Lock()
		r.result.LongestReadSeconds = max(r.result.LongestReadSeconds, time.Since(startTime).Seconds())
		r.result.ReadCount++
		r.result.recordFailure(err)
		r.mutex.Unlock()
	}
}

// tryLock acquires and releases the lock of a client of the previous participant.
func (r *deadClientsRun) tryLock(index int) (isAcquired bool, err error) {
	name, _ := r.describeFile("locked", r.getPreviousIndex(), index, lockedFileSize)
	err = useFile(r.getPath(index, name), unix.O_RDWR, func(file descriptor) error {
		return callOnPath("flock", file.path, func() error { return unix.Flock(file.number, unix.LOCK_EX|unix.LOCK_NB) })
	})
	if errors.Is(err, unix.EWOULDBLOCK) {
		return false, nil
	}
	return err == nil, err
}

func (r *deadClientsRun) waitForLocks(ctx context.Context) error {
	timeout := r.participant.Timeout
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, fmt.Errorf("%w: the lock of a dead client is still held after %v", errMismatch, timeout))
	defer cancel()
	elapsed, err := runWorkers(ctx, r.ClientCount, func(ctx context.Context, index int) error {
		for {
			if isAcquired, err := r.tryLock(index); isAcquired || err != nil {
				return err
			}
			if !clock.Sleep(ctx, lockPollInterval) {
				return context.Cause(ctx)
			}
		}
	})
	r.result.LockReleaseSeconds = elapsed.Seconds()
	return err
}
