package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/nereidfs/nereid/internal/base/atomicfile"
	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/base/concurrent"
	"github.com/nereidfs/nereid/internal/cluster/capacity"
)

const (
	// formationFileName holds the number of nodes for which the first node waits, a space and the erasure code.
	// It is in the data directory, so that a node that has lost its disk never forms a second cluster.
	formationFileName = "formation"
	// formationTimeout ends an attempt during which a node has stopped.
	formationTimeout = 2 * time.Minute
)

// RequestFormation makes the node of dataDirectory form a cluster once at least nodeCount nodes have joined.
func RequestFormation(dataDirectory string, nodeCount int, code ErasureCode) error {
	if err := code.Validate(); err != nil {
		return err
	}
	if nodeCount < capacity.ReplicaCount {
		return fmt.Errorf("a cluster needs at least %d nodes, got %d", capacity.ReplicaCount, nodeCount)
	}
	if _, err := os.Stat(filepath.Join(dataDirectory, storeDirectoryName)); err == nil {
		return fmt.Errorf("data directory %s holds the store of an earlier node: use an empty directory", dataDirectory)
	}
	if err := os.MkdirAll(dataDirectory, 0o700); err != nil {
		return fmt.Errorf("%w; run the command as root, or pass --data-directory", err)
	}
	return atomicfile.Replace(filepath.Join(dataDirectory, formationFileName), fmt.Appendf(nil, "%d %s", nodeCount, code), 0o600)
}

// formCluster carries out a RequestFormation. It takes every node that has joined,
// so that a repetition includes any member that an interrupted attempt has left.
func (i *instance) formCluster() error {
	path := filepath.Join(i.config.DataDirectory, formationFileName)
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	countText, code, _ := strings.Cut(string(content), " ")
	nodeCount, parseErr := strconv.Atoi(countText)
	if err := errors.Join(err, parseErr); err != nil {
		return fmt.Errorf("read %s: %w", path, err)
	}
	for lastCause, startTime := "", time.Now(); ; {
		err := i.attemptFormation(nodeCount, ErasureCode(code))
		if err == nil {
			i.config.Logger.Info("formed the cluster")
			return os.Remove(path)
		}
		if err.Error() != lastCause && i.lifetime.Err() == nil {
			lastCause = err.Error()
			i.config.Logger.Info("waiting to form the cluster", "cause", lastCause)
		}
		if !clock.Sleep(i.lifetime, min(retryInterval+time.Since(startTime)/20, joinInterval)) {
			return nil
		}
	}
}

func (i *instance) attemptFormation(nodeCount int, code ErasureCode) error {
	addresses := i.access.ListNodeAddresses()
	if len(addresses) < nodeCount {
		return fmt.Errorf("%d of %d nodes have joined: run 'nereid join' and 'nereid node' on the others", len(addresses), nodeCount)
	}
	ctx, cancel := context.WithTimeout(i.lifetime, formationTimeout)
	defer cancel()
	errs := concurrent.Map(addresses, nodeConcurrency, func(address string) error {
		_, err := describeNode(ctx, i.client, address)
		return err
	})
	if err := cmp.Or(errs...); err != nil {
		return fmt.Errorf("%w; start that node, or revoke its credential", err)
	}
	return InitializeWithLayout(ctx, i.client, addresses, Layout{ErasureCode: code})
}
