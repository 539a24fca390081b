package simulation

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"syscall"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

const (
	// livenessTimeout bounds each wait for progress while no fault is active.
	livenessTimeout = 90 * time.Second
	retryInterval   = 200 * time.Millisecond
)

// superuser makes the calls whose credentials do not matter.
var superuser fs.Credentials

// workload is one way of using the filesystem, with its checks.
type workload interface {
	// runStep makes one call, or a few that belong together.
	runStep(c *client)
	// probe reads the final state and changes it. It is repeated until it succeeds.
	probe(c *client) error
}

type workloadKind struct {
	name string
	// create makes the files of the workload, while no fault is active.
	create func(s *simulation, creator *client) workload
}

var workloadKinds = []workloadKind{
	{"files", newFileWorkload},
	{"appends", newAppendWorkload},
	{"chunks", newChunkWorkload},
	{"namespace", newNamespaceWorkload},
	{"moves", newMoveWorkload},
	{"locks", newLockWorkload},
	{"unlinked-files", newUnlinkedFileWorkload},
	{"streams", newStreamWorkload},
	{"subscriptions", newSubscriptionWorkload},
}

// client is one process that uses the filesystem.
type client struct {
	*testcluster.Client
	process int
	// fileSystem is nil until the client has a session.
	fileSystem *fs.FileSystem
	// ctx ends when the client crashes or closes.
	ctx     context.Context
	cancel  context.CancelFunc
	workers sync.WaitGroup
	// files holds the handles that the client's workers share, by inode.
	files map[uint64]*fs.File
	// unsettledCalls holds, by object, the calls with an unknown outcome that may still take effect.
	unsettledCalls map[string][]call
	// expiryCount is the number of sessions that the client has lost, as far as it knows.
	expiryCount int
	// expectedExpiryCount is the number that would justify what the client has seen, and expiryEvidence says what that was.
	expectedExpiryCount int
	expiryEvidence      error
	// lastOutageTime is when the client was last paused, or lacked the majority of a range. It is zero if it never did.
	lastOutageTime time.Time
}

// expiryCounter is a slog.Handler that notices the warning with which a filesystem replaces its session.
type expiryCounter struct {
	slog.Handler
	client *client
}

func (h expiryCounter) Handle(ctx context.Context, record slog.Record) error {
	for attribute := range record.Attrs {
		if attribute.Key == "expired_session" {
			h.client.expiryCount++
		}
	}
	return h.Handler.Handle(ctx, record)
}

func (s *simulation) newClient() *client {
	c := &client{Client: s.cluster.StartClient(), files: map[uint64]*fs.File{}, unsettledCalls: map[string][]call{}}
	s.startedClientCount++
	c.process = -s.startedClientCount
	c.ctx, c.cancel = context.WithCancel(context.Background())
	return c
}

// openFileSystem starts the client's session unless it has one.
func (s *simulation) openFileSystem(c *client) (err error) {
	if c.fileSystem == nil {
		logger := slog.New(expiryCounter{s.logger.With("process", c.Name).Handler(), c})
		c.fileSystem, err = fs.Open(c.ctx, fs.Config{KV: c.KV, Logger: logger, CacheBytes: drawElement[int64](0, 1<<20), Relocation: s.coding.relocation})
		if err == nil {
			s.fileSystems = append(s.fileSystems, c.fileSystem)
		}
	}
	return err
}

// startClient adds a client that runs every workload until the fault phase ends.
func (s *simulation) startClient() {
	c := s.newClient()
	s.clients = append(s.clients, c)
	s.startWorker(c, func() {
		for s.openFileSystem(c) != nil {
			if !clock.Sleep(c.ctx, retryInterval) || s.faultPhase.Err() != nil {
				return
			}
		}
		for _, load := range s.workloads {
			for range 1 + rand.IntN(3)/2 {
				s.startWorker(c, func() { s.runBursts(c, load) })
			}
		}
	})
}

func (s *simulation) startWorker(c *client, work func()) {
	c.workers.Add(1)
	s.workers.Go(func() {
		defer c.workers.Done()
		s.scheduler.SetProcess(c.process)
		work()
	})
}

func (s *simulation) runBursts(c *client, load workload) {
	for c.ctx.Err() == nil && s.waitForBurst(2*s.getCommitLatency()) {
		for stepCount := rand.IntN(4); stepCount > 0 && c.ctx.Err() == nil && s.faultPhase.Err() == nil; stepCount-- {
			load.runStep(c)
		}
	}
}

// runObserved lets any client make a read directly before and after change. The first read
// takes a lease, and the second is stale unless change has recalled that lease.
func (s *simulation) runObserved(probability float64, observe func(observer *client), change func()) {
	observer := drawElement(s.clients...)
	if observer.fileSystem == nil || !drawBool(probability) {
		change()
		return
	}
	observe(observer)
	change()
	if observer.ctx.Err() == nil {
		observe(observer)
	}
}

// getFile returns the client's shared handle of inode.
func (c *client) getFile(inode uint64) (*fs.File, error) {
	if file := c.files[inode]; file != nil {
		return file, nil
	}
	file, _, err := c.fileSystem.OpenFile(c.ctx, superuser, inode, syscall.O_RDWR)
	if err == nil {
		c.files[inode] = file
	}
	return file, err
}

func (c *client) close() {
	c.cancel()
	c.workers.Wait()
	if c.fileSystem != nil {
		c.fileSystem.Close()
	}
	c.Close()
}

// retryUntilSuccess reports a violation of property if attempt keeps failing for timeout.
func (s *simulation) retryUntilSuccess(property string, timeout time.Duration, attempt func() error) {
	for startTime := time.Now(); !s.t.Failed(); time.Sleep(max(retryInterval, time.Since(startTime)/10)) {
		err := attempt()
		if err == nil {
			return
		}
		s.logger.Info("waiting", "property", property, "error", err)
		if time.Since(startTime) > timeout {
			s.reportViolation(property, "after %v: %v", timeout, err)
		}
	}
}

// createInode creates a file or a directory in the root, for a workload to use.
func (s *simulation) createInode(creator *client, name string, credentials fs.Credentials, isDirectory bool) (inode uint64) {
	s.retryUntilSuccess("liveness", livenessTimeout, func() error {
		if err := s.openFileSystem(creator); err != nil {
			return err
		}
		attributes, err := creator.makeInode(credentials, fs.RootInode, name, isDirectory)
		if fs.GetErrno(err) == syscall.EEXIST {
			attributes, err = creator.fileSystem.Lookup(creator.ctx, superuser, fs.RootInode, name)
		}
		if err == nil {
			inode = attributes.Inode
		}
		return err
	})
	s.inodes = append(s.inodes, inode)
	return inode
}

func (c *client) makeInode(credentials fs.Credentials, parent uint64, name string, isDirectory bool) (*fs.Attributes, error) {
	if isDirectory {
		return c.fileSystem.MakeDirectory(c.ctx, credentials, parent, name, 0o777)
	}
	return c.fileSystem.MakeNode(c.ctx, credentials, parent, name, 0o666, 0)
}
