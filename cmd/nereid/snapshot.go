package main

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/kv/namedsnapshot"
	"github.com/nereidfs/nereid/internal/net/wire"
)

type snapshotOptions struct{ reportOptions }

// bindCatalog is bindStore for a run function that uses the catalog.
func (o *snapshotOptions) bindCatalog(run func(context.Context, *namedsnapshot.Catalog, []string) error) func(*cobra.Command, []string) error {
	return o.connection.bindStore(func(ctx context.Context, store *kvclient.Client, arguments []string) error {
		return run(ctx, namedsnapshot.NewCatalog(store), arguments)
	})
}

func newSnapshotCommand() *cobra.Command {
	return newGroupCommand("snapshot", "Keep read-only versions of the whole filesystem",
		newSnapshotCreateCommand(), newSnapshotListCommand(), newSnapshotDeleteCommand(), newSnapshotScheduleCommand(), newSnapshotDiffCommand())
}

type snapshotInfo struct {
	Name          string    `json:"name"`
	State         string    `json:"state"`
	Origin        string    `json:"origin"`
	CreationTime  time.Time `json:"creation_time,omitzero"`
	RetainedBytes int64     `json:"retained_bytes"`
	Failure       string    `json:"failure,omitempty"`
}

func describeSnapshot(snapshot *wire.NamedSnapshot) snapshotInfo {
	info := snapshotInfo{
		Name: snapshot.Name, State: strings.ToLower(snapshot.State.String()), Origin: strings.ToLower(snapshot.Period.String()),
		RetainedBytes: snapshot.RetainedBytes, Failure: snapshot.Failure,
	}
	if snapshot.CreationTime != 0 {
		info.CreationTime = time.Unix(0, snapshot.CreationTime).UTC()
	}
	return info
}

func newSnapshotCreateCommand() *cobra.Command {
	var options snapshotOptions
	command := &cobra.Command{
		Use:   "create NAME",
		Short: "Record the whole filesystem at one instant",
		Long: `Record the whole filesystem at one instant during this command. Every mount then
has it at DIRECTORY/.snapshots/NAME, in each directory that it contains.`,
		Args: cobra.ExactArgs(1),
		RunE: options.bindCatalog(func(ctx context.Context, catalog *namedsnapshot.Catalog, arguments []string) error {
			snapshot, err := catalog.Create(ctx, arguments[0])
			if err != nil {
				return err
			}
			return options.printResult(describeSnapshot(snapshot), fmt.Sprintf("Created snapshot %q.", snapshot.Name))
		}),
	}
	options.addFlags(command)
	return command
}

func newSnapshotDeleteCommand() *cobra.Command {
	var options snapshotOptions
	command := &cobra.Command{
		Use:   "delete NAME",
		Short: "Delete a snapshot; its space returns in the background",
		Args:  cobra.ExactArgs(1),
		RunE: options.bindCatalog(func(ctx context.Context, catalog *namedsnapshot.Catalog, arguments []string) error {
			if err := catalog.Delete(ctx, arguments[0]); err != nil {
				return err
			}
			return options.printResult(map[string]string{"name": arguments[0], "state": "deleted"}, fmt.Sprintf("Deleted snapshot %q.", arguments[0]))
		}),
	}
	options.addFlags(command)
	return command
}
