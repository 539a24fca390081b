package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/nereidfs/nereid/internal/base/backoff"
	"github.com/nereidfs/nereid/internal/base/clock"
)

const (
	minimumPollInterval = time.Millisecond
	maximumPollInterval = 20 * time.Millisecond
)

// Participant identifies one of the processes of a run.
type Participant struct {
	// RunName is the same for all participants, and new for each run.
	RunName string
	Index   int
	Count   int
	// Timeout bounds each wait for another participant.
	Timeout time.Duration
	// KeepsFiles leaves the run directory in place at the end.
	KeepsFiles bool
}

func (p Participant) validate() error {
	switch {
	case p.Count < 1:
		return fmt.Errorf("participant count must be at least 1, got %d", p.Count)
	case p.Index < 0 || p.Index >= p.Count:
		return fmt.Errorf("participant index must be between 0 and %d, got %d", p.Count-1, p.Index)
	case p.Count > 1 && p.RunName == "":
		return fmt.Errorf("a run name is required with %d participants", p.Count)
	case strings.Contains(p.RunName, "/"):
		return fmt.Errorf("run name %q must not contain a slash", p.RunName)
	case p.Timeout <= 0:
		return fmt.Errorf("participant timeout must be positive, got %v", p.Timeout)
	}
	return nil
}

// waitForAnyFile returns the first of paths that exists.
func (p Participant) waitForAnyFile(ctx context.Context, paths ...string) (string, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, p.Timeout, fmt.Errorf("timeout after %v", p.Timeout))
	defer cancel()
	intervals := backoff.Exponential{Initial: minimumPollInterval, Max: maximumPollInterval}
	for pollCount := 0; ; pollCount++ {
		for _, path := range paths {
			if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
				return path, err
			}
		}
		if !clock.Sleep(ctx, intervals.GetDelay(pollCount)) {
			return "", fmt.Errorf("wait for another participant to create %s: %w", paths[0], context.Cause(ctx))
		}
	}
}

func getMessagePath(directory, phase string, participantIndex int) string {
	return filepath.Join(directory, fmt.Sprintf("%s-%d.json", phase, participantIndex))
}

// publishMessage atomically creates this participant's message for phase.
func (p Participant) publishMessage(directory, phase string, message any) error {
	path := getMessagePath(directory, phase, p.Index)
	if _, err := os.Stat(path); err == nil {
		return fmt.Errorf("%s exists: run name %q was already used with participant index %d", path, p.RunName, p.Index)
	}
	return p.writeMessage(path, message)
}

// writeMessage atomically creates or replaces path, also if another participant does so at once.
func (p Participant) writeMessage(path string, message any) error {
	encoded, err := json.Marshal(message)
	if err != nil {
		return err
	}
	temporaryPath := fmt.Sprintf("%s.%d%s", path, p.Index, partialSuffix)
	if err := os.WriteFile(temporaryPath, encoded, 0o666); err != nil {
		return err
	}
	return os.Rename(temporaryPath, path)
}

// exchangeMessages is a barrier: it publishes message and returns the messages
// of all participants, by index.
func exchangeMessages[T any](ctx context.Context, p Participant, directory, phase string, message T) ([]T, error) {
	if err := p.publishMessage(directory, phase, message); err != nil {
		return nil, err
	}
	messages := make([]T, p.Count)
	for index := range messages {
		path, err := p.waitForAnyFile(ctx, getMessagePath(directory, phase, index))
		if err != nil {
			return nil, err
		}
		encoded, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		if err := json.Unmarshal(encoded, &messages[index]); err != nil {
			return nil, fmt.Errorf("decode %s: %w", path, err)
		}
	}
	return messages, nil
}

// leaveRun ends this participant's use of directory. Participant 0 removes the
// directory after all others have left.
func (p Participant) leaveRun(ctx context.Context, directory string) error {
	const phase = "exit"
	if p.KeepsFiles {
		return nil
	}
	if p.Index != 0 {
		return p.publishMessage(directory, phase, struct{}{})
	}
	if _, err := exchangeMessages(ctx, p, directory, phase, struct{}{}); err != nil {
		return err
	}
	return os.RemoveAll(directory)
}
