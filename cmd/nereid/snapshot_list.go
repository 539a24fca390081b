package main

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/nereidfs/nereid/internal/kv/namedsnapshot"
)

type snapshotList struct {
	Snapshots     []snapshotInfo `json:"snapshots"`
	RetainedBytes int64          `json:"retained_bytes"`
	LacksSpace    bool           `json:"lacks_space,omitempty"`
	Schedule      scheduleInfo   `json:"schedule"`
}

func newSnapshotListCommand() *cobra.Command {
	var options snapshotOptions
	command := &cobra.Command{
		Use:   "list",
		Short: "Show the snapshots, the space that they retain, and the schedule",
		Args:  cobra.NoArgs,
		RunE: options.bindCatalog(func(ctx context.Context, catalog *namedsnapshot.Catalog, _ []string) error {
			status, err := catalog.GetStatus(ctx)
			if err != nil {
				return err
			}
			list := snapshotList{Snapshots: []snapshotInfo{}, RetainedBytes: status.RetainedBytes, LacksSpace: status.LacksSpace, Schedule: describeSchedule(status)}
			for _, snapshot := range status.Snapshots {
				list.Snapshots = append(list.Snapshots, describeSnapshot(snapshot))
			}
			return options.printResult(list, list.String())
		}),
	}
	options.addFlags(command)
	return command
}

func (l snapshotList) String() string {
	footer := l.Schedule.String()
	if l.LacksSpace {
		footer += fmt.Sprintf("\nUnder %d%% of the space is available, so no snapshot is created.", namedsnapshot.MinAvailablePercent)
	}
	if len(l.Snapshots) == 0 {
		return "No snapshot exists.\n" + footer
	}
	var text strings.Builder
	table := newTable(&text)
	fmt.Fprintln(table, "NAME\tCREATED\tORIGIN\tRETAINED\tSTATE")
	for _, snapshot := range l.Snapshots {
		creationTime := "-"
		if !snapshot.CreationTime.IsZero() {
			creationTime = snapshot.CreationTime.Format(time.RFC3339)
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\n", snapshot.Name, creationTime, snapshot.Origin, formatBytes(snapshot.RetainedBytes),
			strings.TrimSuffix(snapshot.State+": "+snapshot.Failure, ": "))
	}
	_ = table.Flush() // A strings.Builder cannot fail.
	return fmt.Sprintf("%s\nThe snapshots retain %s.\n%v", &text, formatBytes(l.RetainedBytes), footer)
}
