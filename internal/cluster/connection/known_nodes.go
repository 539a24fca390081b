package connection

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/base/config"
	"github.com/nereidfs/nereid/internal/cluster/access"
	"github.com/nereidfs/nereid/internal/net/rpc"
)

const (
	// knownNodeCount is the number of live nodes up to which a client learns more, and
	// the number of other nodes that it retains.
	knownNodeCount  = 8
	refreshInterval = 30 * time.Second
)

// knownNodes lets a machine find the cluster after all its configured nodes have been
// replaced. It has its own file, because client.toml belongs to the administrator.
type knownNodes struct {
	// path is empty if only the configured addresses may be used.
	path    string
	content knownNodesFile
	logger  *slog.Logger
}

type knownNodesFile struct {
	// ConfiguredAddresses are the addresses from which Addresses were learned. A file with other
	// values is ignored, so that an edit of the configuration always takes effect: it
	// may point to a restored copy of the cluster, which accepts the same credential.
	ConfiguredAddresses []string `toml:"configured_addresses"`
	Addresses           []string `toml:"addresses"`
}

func loadKnownNodes(clientConfig config.Client, logger *slog.Logger) *knownNodes {
	k := &knownNodes{path: clientConfig.KnownNodesPath, content: knownNodesFile{clientConfig.Addresses, clientConfig.Addresses}, logger: logger}
	var saved knownNodesFile
	if err := config.ReadTOML(k.path, &saved); err == nil && slices.Equal(saved.ConfiguredAddresses, clientConfig.Addresses) {
		k.content = saved
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		logger.Warn("ignoring the known nodes", "error", err)
	}
	return k
}

// listAddresses returns the known addresses, followed by the remaining configured ones.
func (k *knownNodes) listAddresses() []string {
	return slices.Concat(k.content.Addresses, subtractAddresses(k.content.ConfiguredAddresses, k.content.Addresses))
}

// refresh returns the error of access.CheckAccess. It writes the file only after a change.
func (k *knownNodes) refresh(ctx context.Context, client *rpc.Client) error {
	liveAddresses, err := access.CheckAccess(ctx, client, k.listAddresses())
	if len(liveAddresses) == 0 || k.path == "" {
		return err
	}
	if merged := mergeAddresses(k.content.Addresses, liveAddresses); !slices.Equal(merged, k.content.Addresses) {
		k.content.Addresses = merged
		if err := config.WriteTOML(k.path, k.content); err != nil {
			k.logger.Warn("could not record the known nodes", "error", err)
		}
	}
	return nil
}

func (k *knownNodes) runRefreshes(ctx context.Context, client *rpc.Client) {
	for clock.Sleep(ctx, refreshInterval) {
		if err := k.refresh(ctx, client); err != nil {
			k.logger.Debug("could not refresh the known nodes", "error", err)
		}
	}
}

// mergeAddresses returns the known addresses that are live, then random further live
// ones, and then known ones that are not live. It retains those because liveAddresses
// may be the view of a node that is cut off from the others.
func mergeAddresses(knownAddresses, liveAddresses []string) []string {
	absent, added := subtractAddresses(knownAddresses, liveAddresses), subtractAddresses(liveAddresses, knownAddresses)
	kept := subtractAddresses(knownAddresses, absent)
	rand.Shuffle(len(added), func(i, j int) { added[i], added[j] = added[j], added[i] })
	return slices.Concat(kept, added[:min(len(added), max(0, knownNodeCount-len(kept)))], absent[:min(len(absent), knownNodeCount)])
}

func subtractAddresses(addresses, excluded []string) []string {
	return slices.DeleteFunc(slices.Clone(addresses), func(address string) bool { return slices.Contains(excluded, address) })
}
