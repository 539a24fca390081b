package simulation

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/nereidfs/nereid/internal/fs/fsck"
)

// repairTimeout bounds the time in which every range must have agreeing replicas again.
const repairTimeout = 3 * time.Minute

// checkLiveness requires that the calls in progress return, and that each client can then use each workload.
func (s *simulation) checkLiveness() {
	hasFinished := false
	go func() {
		s.workers.Wait()
		hasFinished = true
	}()
	s.retryUntilSuccess("liveness", livenessTimeout, func() error {
		if !hasFinished {
			return errors.New("a call has not returned")
		}
		return nil
	})
	for _, c := range s.clients {
		s.retryUntilSuccess("liveness", livenessTimeout, func() error { return s.openFileSystem(c) })
		for _, load := range s.workloads {
			s.retryUntilSuccess("liveness", livenessTimeout, func() error { return load.probe(c) })
		}
	}
}

// expectExpiry records evidence that the client has lost a session since its expiryCount had the given value.
func (c *client) expectExpiry(expiryCount int, evidence error) {
	if expiryCount >= c.expectedExpiryCount {
		c.expectedExpiryCount, c.expiryEvidence = expiryCount+1, evidence
	}
}

// checkSessions requires that a client lost an open file or a lock only together with its session.
func (s *simulation) checkSessions() {
	for _, c := range s.clients {
		s.retryUntilSuccess("open files and locks", livenessTimeout, func() error {
			if c.expiryCount < c.expectedExpiryCount {
				return fmt.Errorf("%s still has its session, but got: %w", c.Name, c.expiryEvidence)
			}
			return nil
		})
		if c.expiryCount > 0 && !s.mayLoseSession(c) {
			s.reportViolation("availability", "the session of %s expired although it always had a majority of every range", c.Name)
		}
	}
}

// checkFilesystem requires that fsck finds no damage, can compare every replica, and finds every copy and fragment.
func (s *simulation) checkFilesystem() {
	store := s.cluster.NewClient()
	s.retryUntilSuccess("repair", repairTimeout, func() error {
		report, err := fsck.Check(context.Background(), fsck.Config{KV: store})
		switch {
		case err != nil:
			return err
		case report.ProblemCount > 0:
			s.reportViolation("fsck", "%v", report.Problems)
		case len(report.Warnings) > 0:
			return errors.New(report.Warnings[0])
		case report.Chunks.IncompleteCount > 0:
			return fmt.Errorf("%d chunks lack a copy or a fragment", report.Chunks.IncompleteCount)
		}
		return nil
	})
}

// repairFault runs 'fsck --repair' during the calls and the other faults. They cause no damage, so it must change nothing.
var repairFault = faultKind{"repair", func(f *faultInjector) {
	s := f.simulation
	err := fsck.Repair(s.faultPhase, s.drawClient().KV, func(description string) { s.reportViolation("fsck", "a repair %s", description) })
	s.recordEvent("fault: repair: %v", err)
}}
