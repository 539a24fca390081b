package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"slices"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/nereidfs/nereid/internal/cluster/connection"
	"github.com/nereidfs/nereid/internal/cluster/monitor"
	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/content"
	"github.com/nereidfs/nereid/internal/fs/mount"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/rpc"
)

type infoOptions struct {
	connection  connectionOptions
	printsJSON  bool
	firstOffset int64
	rowLimit    uint16
}

// fileInfo is the result of the command.
type fileInfo struct {
	Path string `json:"path"`
	// Inode is text, because a JSON number cannot hold 64 bits.
	Inode          uint64 `json:"inode,string"`
	Type           string `json:"type"`
	SizeBytes      int64  `json:"size_bytes"`
	AllocatedBytes int64  `json:"allocated_bytes"`
	*monitor.Layout
}

func newInfoCommand() *cobra.Command {
	var options infoOptions
	command := &cobra.Command{
		Use:   "info PATH",
		Short: "Show the chunks, ranges and nodes of a file",
		Long: `Show the chunks, ranges and nodes of a file. Symbolic links are followed.
The exit status is 1 if the file does not exist or its metadata is unavailable.` + pathHelp,
		Args: cobra.ExactArgs(1),
		RunE: bindRun(func(ctx context.Context, arguments []string) error { return runInfo(ctx, options, arguments[0]) }),
	}
	flags := command.Flags()
	flags.BoolVar(&options.printsJSON, "json", false, "print one JSON object")
	addSizeFlag(flags, &options.firstOffset, "offset", 0, "list the chunks from this offset in the file")
	flags.Uint16Var(&options.rowLimit, "limit", 16, "greatest `number` of chunks to list, and without --json of nodes")
	options.connection.addFlags(flags)
	return command
}

func runInfo(ctx context.Context, options infoOptions, path string) error {
	info, err := describeFile(ctx, options, path)
	if errors.Is(err, kvclient.ErrUnavailable) {
		return fmt.Errorf("%w; 'nereid status' names the nodes to start", err)
	} else if err != nil {
		return err
	}
	if options.printsJSON {
		return printJSON(info)
	}
	table := newTable(os.Stdout)
	printFileSummary(table, info)
	printFileLayout(table, info.Layout, int(options.rowLimit))
	return table.Flush()
}

func describeFile(ctx context.Context, options infoOptions, path string) (*fileInfo, error) {
	clientConfig, err := options.connection.loadConfig()
	if err != nil {
		return nil, err
	}
	session, err := connection.Open(ctx, clientConfig, connection.Options{Network: rpc.TCPNetwork{}, Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		return nil, err
	}
	defer session.Close()
	attributes, err := findFile(ctx, session.FileSystem, path)
	if err != nil {
		return nil, err
	}
	client, err := options.connection.dialCluster(ctx)
	if err != nil {
		return nil, err
	}
	defer client.Close()
	status, err := monitor.GetStatus(ctx, client.RPC, client.Addresses)
	if err != nil {
		return nil, err
	}
	info := &fileInfo{Path: monitor.QuoteName(path), Inode: attributes.Inode, Type: "special", SizeBytes: attributes.Size, AllocatedBytes: attributes.AllocatedBytes}
	if attributes.IsRegular() {
		info.Type = "file"
	} else if attributes.IsDirectory() {
		info.Type = "directory"
	}
	pieces := content.ScanPieces(ctx, session.KV.Read, attributes.Inode)
	info.Layout, err = monitor.DescribeLayout(status, attributes.Inode, pieces, options.firstOffset, int(options.rowLimit))
	return info, err
}

func findFile(ctx context.Context, fileSystem *fs.FileSystem, argument string) (*fs.Attributes, error) {
	target, err := parsePath(argument)
	if err != nil {
		return nil, err
	} else if !target.isCluster {
		return findMountedFile(ctx, fileSystem, target.path)
	}
	credentials, err := fs.GetProcessCredentials()
	if err != nil {
		return nil, err
	}
	attributes, err := fileSystem.ResolvePath(ctx, credentials, target.path, true)
	if err != nil {
		return nil, fmt.Errorf("look up %q in the cluster: %w", target.path, err)
	}
	return attributes, nil
}

func findMountedFile(ctx context.Context, fileSystem *fs.FileSystem, path string) (*fs.Attributes, error) {
	fileID, err := mount.IdentifyFile(path)
	if err != nil {
		return nil, err
	}
	if fileID.Inode < fs.RootInode {
		return nil, fmt.Errorf("%q is in a snapshot, and only live files can be described", path)
	}
	attributes, err := fileSystem.GetAttributes(ctx, fileID.Inode)
	isAbsent := errors.Is(err, syscall.ESTALE) || errors.Is(err, syscall.ENOENT)
	if isAbsent || err == nil && !fileID.BirthTime.IsZero() && !fileID.BirthTime.Equal(attributes.BirthTime) {
		return nil, fmt.Errorf("%q is not in the configured cluster: pass the --config of its mount", path)
	}
	return attributes, err
}

func printFileSummary(table io.Writer, info *fileInfo) {
	fmt.Fprintf(table, "Path:\t%s\n", info.Path)
	fmt.Fprintf(table, "Inode:\t%d (%s)\n", info.Inode, info.Type)
	fmt.Fprintf(table, "Size:\t%d bytes (%s allocated, %s of it inline)\n", info.SizeBytes, formatBytes(info.AllocatedBytes), formatBytes(info.InlineBytes))
	fmt.Fprintf(table, "Metadata:\trange %s on %s\n", info.MetadataRange.ID, formatReplicas(info.MetadataRange))
	fmt.Fprintf(table, "Data:\t%s in %s on %s (%s unavailable, %s under-replicated)\n",
		monitor.FormatCount(info.ChunkCount, "chunk"), monitor.FormatCount(info.RangeCount, "range"), monitor.FormatCount(len(info.Nodes), "node"),
		formatBytes(info.UnavailableBytes), formatBytes(info.UnderReplicatedBytes))
	fmt.Fprintf(table, "Degraded:\t%s\n", monitor.DescribeChunks(info.Redundancy))
}

func printFileLayout(table io.Writer, layout *monitor.Layout, rowLimit int) {
	if layout.ChunkCount == 0 || rowLimit == 0 {
		return
	}
	fmt.Fprint(table, "\nNODE\tSTATE\tBYTES\n")
	for _, share := range layout.Nodes[:min(len(layout.Nodes), rowLimit)] {
		fmt.Fprintf(table, "%s\t%s\t%s\n", share.Address, share.Liveness, formatBytes(share.Bytes))
	}
	if len(layout.Nodes) > rowLimit {
		fmt.Fprintf(table, "and %d more\n", len(layout.Nodes)-rowLimit)
	}
	fmt.Fprint(table, "\nOFFSET\tLENGTH\tSTORAGE\tRANGE\tSTATE\tREPLICAS\n")
	for _, chunk := range layout.Chunks {
		storage := "chunk"
		if chunk.IsInline {
			storage = "inline"
		} else if chunk.Range.ErasureCode != "" {
			storage = chunk.Range.ErasureCode
		}
		fmt.Fprintf(table, "%d\t%d\t%s\t%s\t%s\t%s\n", chunk.Offset, chunk.Length, storage, chunk.Range.ID, chunk.Range.State, formatReplicas(chunk.Range))
	}
	if layout.NextOffset > 0 {
		fmt.Fprintf(table, "--offset %d lists the next chunks.\n", layout.NextOffset)
	}
}

func formatReplicas(location monitor.RangeLocation) string {
	replicas := slices.Clone(location.Addresses)
	for index, address := range replicas {
		if slices.Contains(location.DownAddresses, address) {
			replicas[index] += " (down)"
		} else if address == location.LeaderAddress {
			replicas[index] += " (leader)"
		}
	}
	return strings.Join(replicas, ", ")
}
