package soak

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/verify/clusterdriver"
	"github.com/nereidfs/nereid/internal/verify/soak/history"
)

// Config describes a run.
type Config struct {
	// BinaryPath is the nereid binary under test.
	BinaryPath string
	// Directory must exist and be empty. It receives the cluster and the details of each finding.
	Directory string
	// Duration is the time under load. The final checks take up to a few minutes more.
	Duration time.Duration
	// Seed fixes the faults and the choices of the clients, but not their timing.
	Seed uint64
	// CutsLinks adds cuts of single links, which gives Seed another sequence of faults.
	// The process must then be in a new network namespace, and needs the programs ip and nft.
	CutsLinks bool
	// IsOverloaded limits the nodes' processor time and links, and replaces the workloads and faults
	// with those of applyOverload. It needs a new network namespace, the programs ip and tc, and the cgroup CPU controller.
	IsOverloaded bool
	// TakesSnapshots adds snapshotWorkloads, and skews the clock of each node. The faults of Seed stay the same.
	TakesSnapshots bool
	// ChecksSpace waits for reclamation at the end, which takes a minute or two.
	ChecksSpace bool
	Logger      *slog.Logger
}

type run struct {
	config    Config
	cluster   *cluster
	report    *Report
	timeline  timeline
	startTime time.Time

	// load ends after config.Duration, retention before the final verification,
	// and lifetime if the run cannot continue. The first two end with lifetime.
	load, retention, lifetime context.Context
	abort                     context.CancelCauseFunc

	retainedBytes, retainedSnapshots *semaphore.Weighted
	// rateFactor scales the rates of the workloads.
	rateFactor float64
	// finalSpread is the time over which the rounds that are retained at the end are verified.
	finalSpread time.Duration
	// observeCall, if set, receives each call that is not expected to wait.
	observeCall func(name string, call history.Call)
}

// Run starts a cluster, checks it under load and faults, and stops it. An error
// means that the run could not finish, for example because a call never returned
// or the cluster did not recover. The report is valid in either case.
//
// Run sets the umask of the process to 0, and must run as root.
func Run(ctx context.Context, config Config) (*Report, error) {
	if (config.CutsLinks || config.TakesSnapshots) && config.IsOverloaded {
		return newReport(config.Directory), errors.New("a run with IsOverloaded cannot have CutsLinks or TakesSnapshots")
	}
	unix.Umask(0)
	r := &run{
		config:            config,
		cluster:           &cluster{Cluster: clusterdriver.Cluster{BinaryPath: config.BinaryPath, Directory: filepath.Join(config.Directory, "cluster")}},
		report:            newReport(config.Directory),
		rateFactor:        1,
		retainedBytes:     semaphore.NewWeighted(maxRetainedBytes),
		retainedSnapshots: semaphore.NewWeighted(maxRetainedSnapshotCount),
	}
	r.lifetime, r.abort = context.WithCancelCause(ctx)
	defer r.abort(nil)
	if config.CutsLinks {
		if err := createFirewall(); err != nil {
			return r.report, err
		}
		r.cluster.hasFirewall = true
	}
	nodeCount, flags := initialNodeCount, churnFlags
	if config.TakesSnapshots {
		flags = append([]string{clockSkewFlag}, flags...)
	}
	if config.IsOverloaded {
		// The default MTU of 64 KiB would leave a slow link's queue room for only six packets.
		if err := startLoopback("mtu", "9000"); err != nil {
			return r.report, err
		}
		launcher, err := clusterdriver.StartLauncher()
		if err != nil {
			return r.report, err
		}
		defer launcher.Close()
		r.cluster.Launcher = launcher
		nodeCount, flags = len(nodeLimits), nil
	}
	if err := r.cluster.startAndOpenMounts(nodeCount, flags); err != nil {
		return r.report, errors.Join(err, r.cluster.Stop())
	}

	var group sync.WaitGroup
	errFinished := errors.New("the run has finished")
	group.Go(func() {
		if err := r.runPhases(nodeCount); err != nil {
			r.abort(err)
		}
		r.abort(errFinished)
	})
	<-r.lifetime.Done()
	err := context.Cause(r.lifetime)
	if errors.Is(err, errFinished) {
		err = nil
	}
	// The first stop ends blocked calls, and the second ends what the nemesis started meanwhile.
	err = errors.Join(err, r.cluster.Stop())
	group.Wait()
	crashes, logErr := r.cluster.FindCrashes(failureMarkers...)
	for _, crash := range crashes {
		r.report.addFinding(Safety, crash)
	}
	for _, descriptor := range r.cluster.rootDescriptors {
		err = errors.Join(err, unix.Close(descriptor))
	}
	return r.report, errors.Join(err, logErr, r.cluster.Stop(), removeControlGroups())
}

func (r *run) runPhases(nodeCount int) error {
	n := &nemesis{run: r, random: rand.New(rand.NewPCG(r.config.Seed, 0)), nodeCount: nodeCount, voters: map[string][]string{}}
	if r.cluster.hasFirewall { // Every member has just been restarted.
		if err := n.waitUntilHealthy(); err != nil {
			return err
		}
		sleep(r.lifetime, reconnectTime)
	}
	initialBytes := r.cluster.measureDiskBytes()
	r.startTime = time.Now()
	var endLoad, endRetention context.CancelFunc
	r.load, endLoad = context.WithCancel(r.lifetime)
	defer endLoad()
	r.retention, endRetention = context.WithCancel(r.lifetime)
	defer endRetention()

	var active, unfinished sync.WaitGroup
	active.Go(r.monitorResources)
	active.Go(r.countEvents)
	var err error
	if r.config.IsOverloaded {
		err = n.applyOverload(&active, &unfinished)
	} else {
		defer time.AfterFunc(r.config.Duration, endLoad).Stop()
		for _, schedule := range listWorkloads(r.config.TakesSnapshots) {
			active.Go(func() { r.startRounds("", schedule, &active, &unfinished) })
		}
		err = n.injectFaults()
	}
	if err != nil {
		r.abort(err)
	}
	endLoad()
	active.Wait()

	// What is still retained is verified after a crash of every node.
	if r.lifetime.Err() == nil {
		r.config.Logger.Info("verifying the retained rounds", "at", r.getTime())
		if err := n.restartAllNodes(); err != nil {
			r.abort(err)
		}
		r.checkFilesystem()
	}
	endRetention()
	unfinished.Wait()
	if r.lifetime.Err() != nil {
		return nil
	}
	r.checkFilesystem()
	if !r.config.ChecksSpace {
		return nil
	}
	// A failed mkdir can take effect after its round has removed the directory.
	if len(r.report.ListFindings(Safety)) == 0 {
		entries, err := os.ReadDir(r.cluster.getPath(0, ""))
		for _, entry := range entries {
			err = errors.Join(err, unix.Rmdir(r.cluster.getPath(0, entry.Name())))
		}
		if err != nil {
			return fmt.Errorf("empty the root directory: %w", err)
		}
	}
	return r.checkSpace(initialBytes, n.nodeCount)
}

func (n *nemesis) restartAllNodes() error {
	indexes := n.random.Perm(n.nodeCount)
	return n.applyFault(faultInterval{name: "kill all nodes", breaksMajority: true, mountIndex: noMount}, indexes, func() error {
		return errors.Join(n.cluster.controlMembers("kill-node", indexes...), n.cluster.controlMembers("start-node", indexes...))
	})
}

// checkFilesystem runs fsck on a healthy cluster.
func (r *run) checkFilesystem() {
	output, err := r.cluster.RunCommand(nil, "fsck", "--json")
	r.report.addCount("fsck runs", 1)
	var result struct {
		ProblemCount int `json:"problem_count"`
	}
	if json.Unmarshal(output, &result) == nil && result.ProblemCount > 0 {
		r.addFinding(Safety, fmt.Errorf("fsck found %d problems\n%s", result.ProblemCount, output))
	} else if err != nil && r.load.Err() == nil {
		r.addFinding(Availability, err)
	} else if err != nil {
		r.addFinding(Safety, err)
	}
}

// getTime reads the clock of all histories.
func (r *run) getTime() time.Duration { return time.Since(r.startTime) }

func (r *run) scaleInterval(interval time.Duration) time.Duration {
	return time.Duration(float64(interval) / r.rateFactor)
}

// addFinding ignores the failures that follow from aborting the run.
func (r *run) addFinding(category Category, err error) {
	if r.lifetime.Err() != nil {
		return
	}
	if summary := r.report.addFinding(category, err.Error()); summary != "" {
		r.config.Logger.Warn("finding", "category", category, "summary", summary)
	}
}

// sleep returns false if ctx ends first.
func sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return ctx.Err() == nil
	case <-ctx.Done():
		return false
	}
}
