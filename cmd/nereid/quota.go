package main

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/nereidfs/nereid/internal/cluster/monitor"
	"github.com/nereidfs/nereid/internal/fs/quota"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
)

func newQuotaCommand() *cobra.Command {
	return newGroupCommand("quota", "Limit the bytes and the inodes below a directory", newQuotaSetCommand(), newQuotaListCommand(), newQuotaDeleteCommand())
}

var countPattern = regexp.MustCompile(`^\d+$|^\d+(\.\d+)?[kKMGT]$`)

// countValue is a flag value such as 500 or 10M.
type countValue struct{ target *int64 }

func (v countValue) Set(text string) error {
	count, err := humanize.ParseBigBytes(text)
	if err != nil || !count.IsInt64() || !countPattern.MatchString(text) {
		return errors.New("expected a non-negative count such as 500, 20k or 1.5M")
	}
	if isRoundedToZero(text, count.Int64()) {
		return errors.New("the count is less than one")
	}
	*v.target = count.Int64()
	return nil
}

func (v countValue) String() string { return strconv.FormatInt(*v.target, 10) }

func (countValue) Type() string { return "count" }

// changeQuota passes change the cluster path of the directory that argument names.
func changeQuota(ctx context.Context, connection connectionOptions, argument string, change func(path string) error) error {
	path, err := connection.resolveDirectory(ctx, argument)
	if err != nil {
		return err
	}
	if err := change(path); err != nil {
		return fmt.Errorf("%s%s: %w", clusterPrefix, monitor.QuoteName(path), err)
	}
	return nil
}

func newQuotaSetCommand() *cobra.Command {
	var connection connectionOptions
	var maxByteCount, maxInodeCount int64
	command := &cobra.Command{
		Use:   "set DIRECTORY",
		Short: "Make a directory a project, or change its limits",
		Long: `Make a directory a project, or change its limits. A limit that is not given stays
as it is, and 0 removes one. A project without limits only counts its usage.

The command returns when the existing files are counted. If it is interrupted,
the cluster finishes that. Clients apply a change within about 3 s.` + pathHelp,
		Example: "  nereid quota set nereid:/projects/genomes --bytes 200TB --inodes 10M",
		Args:    cobra.ExactArgs(1),
	}
	flags := command.Flags()
	command.RunE = connection.bindStore(func(ctx context.Context, store *kvclient.Client, arguments []string) error {
		var changes quota.LimitChanges
		if flags.Changed("bytes") {
			changes.MaxByteCount = &maxByteCount
		}
		if flags.Changed("inodes") {
			changes.MaxInodeCount = &maxInodeCount
		}
		return changeQuota(ctx, connection, arguments[0], func(path string) error { return quota.NewCatalog(store).SetQuota(ctx, path, changes) })
	})
	addSizeFlagWithMinimum(flags, &maxByteCount, "bytes", 0, 64<<10, "limit of the bytes of the files, such as 200TB")
	flags.Var(countValue{&maxInodeCount}, "inodes", "limit of the files and directories, such as 10M")
	connection.addFlags(flags)
	return command
}

func newQuotaDeleteCommand() *cobra.Command {
	var connection connectionOptions
	command := &cobra.Command{
		Use:   "delete DIRECTORY",
		Short: "End a project and its limits; its files stay",
		Args:  cobra.ExactArgs(1),
		RunE: connection.bindStore(func(ctx context.Context, store *kvclient.Client, arguments []string) error {
			return changeQuota(ctx, connection, arguments[0], func(path string) error { return quota.NewCatalog(store).DeleteQuota(ctx, path) })
		}),
	}
	connection.addFlags(command.Flags())
	return command
}

type projectInfo struct {
	monitor.ProjectStatus
	// IsCounting reports that the counts lack some of the files from before the quota or an upgrade.
	IsCounting bool `json:"is_counting"`
}

type quotaList struct {
	Projects []projectInfo `json:"projects"`
}

func newQuotaListCommand() *cobra.Command {
	var options reportOptions
	command := &cobra.Command{
		Use:   "list",
		Short: "Show the projects, with their usage and their limits",
		Args:  cobra.NoArgs,
		RunE: options.connection.bindStore(func(ctx context.Context, store *kvclient.Client, _ []string) error {
			report, err := quota.NewCatalog(store).ReadReport(ctx)
			if err != nil {
				return err
			}
			list := quotaList{Projects: []projectInfo{}}
			for _, project := range report.Projects {
				list.Projects = append(list.Projects, projectInfo{monitor.BuildProjectStatus(project.Quota), project.IsConverting || !report.IsComplete})
			}
			return options.printResult(list, list.String())
		}),
	}
	options.addFlags(command)
	return command
}

func (l quotaList) String() string {
	if len(l.Projects) == 0 {
		return "No quota exists."
	}
	var text strings.Builder
	table := newTable(&text)
	fmt.Fprint(table, "PROJECT\tBYTES\tLIMIT\tINODES\tLIMIT\tSTATE")
	for _, project := range l.Projects {
		state := "within limits"
		if project.IsAtLimit {
			state = "at limit"
		} else if project.IsCounting {
			state = "counting"
		}
		fmt.Fprintf(table, "\n%s\t%s\t%s\t%s\t%s\t%s", project.Path, formatBytes(max(project.ByteCount, 0)), formatLimit(project.MaxByteCount, formatBytes),
			humanize.Comma(project.InodeCount), formatLimit(project.MaxInodeCount, humanize.Comma), state)
	}
	_ = table.Flush() // A strings.Builder cannot fail.
	return text.String()
}

func formatLimit(limit int64, formatValue func(int64) string) string {
	if limit == 0 {
		return "-"
	}
	return formatValue(limit)
}
