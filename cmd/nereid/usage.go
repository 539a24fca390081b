package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os/user"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/nereidfs/nereid/internal/cluster/monitor"
	"github.com/nereidfs/nereid/internal/fs/quota"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// usageGrouping is the value of --by.
type usageGrouping string

func (g *usageGrouping) Set(text string) error {
	if !slices.Contains([]string{"project", "user", "project,user"}, text) {
		return errors.New("expected project, user or project,user")
	}
	*g = usageGrouping(text)
	return nil
}

func (g *usageGrouping) String() string { return string(*g) }

func (*usageGrouping) Type() string { return "columns" }

func (g *usageGrouping) hasProjects() bool { return *g != "user" }

func (g *usageGrouping) hasUsers() bool { return *g != "project" }

type usageRow struct {
	// Path and UserID are nil unless the rows are grouped by them. Path is empty outside of all projects.
	Path       *string `json:"path,omitempty"`
	UserID     *uint32 `json:"user_id,omitempty"`
	ByteCount  int64   `json:"byte_count"`
	InodeCount int64   `json:"inode_count"`
}

type usageList struct {
	// Rows is in descending order of bytes.
	Rows       []usageRow `json:"rows"`
	ByteCount  int64      `json:"byte_count"`
	InodeCount int64      `json:"inode_count"`
	IsCounting bool       `json:"is_counting"`
}

func newUsageCommand() *cobra.Command {
	var options reportOptions
	grouping := usageGrouping("project")
	command := &cobra.Command{
		Use:   "usage",
		Short: "Show the bytes and the inodes of each project or user, without a scan",
		Long: `Show the bytes and the inodes of each project or user, the largest first. The bytes
are those of the files, without holes, redundancy and snapshots. A project is a
directory that 'nereid quota set' has named.`,
		Example: "  nereid usage --by user",
		Args:    cobra.NoArgs,
		RunE: options.connection.bindStore(func(ctx context.Context, store *kvclient.Client, _ []string) error {
			report, err := quota.NewCatalog(store).ReadReport(ctx)
			if err != nil {
				return err
			}
			list := groupUsage(report, grouping)
			return options.printResult(list, list.formatTable(grouping))
		}),
	}
	command.Flags().Var(&grouping, "by", "what a row stands for: project, user or project,user")
	options.addFlags(command)
	return command
}

func groupUsage(report *quota.Report, grouping usageGrouping) usageList {
	_, total := report.Accounts.SumProjects()
	list := usageList{Rows: []usageRow{}, ByteCount: total.ByteCount, InodeCount: total.InodeCount, IsCounting: report.IsCounting()}
	groups := wire.UsageTable{}
	for account, usage := range report.Accounts {
		if !grouping.hasProjects() {
			account.Project = 0
		}
		if !grouping.hasUsers() {
			account.UserID = 0
		}
		groups.AddUsage(account, usage)
	}
	paths := report.IndexPaths()
	for _, account := range slices.SortedFunc(maps.Keys(groups), func(a, b wire.Account) int {
		return cmp.Or(cmp.Compare(groups[b].ByteCount, groups[a].ByteCount), cmp.Compare(paths[a.Project], paths[b.Project]), cmp.Compare(a.UserID, b.UserID))
	}) {
		row := usageRow{ByteCount: groups[account].ByteCount, InodeCount: groups[account].InodeCount}
		if grouping.hasProjects() {
			row.Path = new(paths[account.Project])
		}
		if grouping.hasUsers() {
			row.UserID = &account.UserID
		}
		list.Rows = append(list.Rows, row)
	}
	return list
}

func (l usageList) formatTable(grouping usageGrouping) string {
	var text strings.Builder
	table := newTable(&text)
	fmt.Fprintf(table, "%s\tBYTES\tINODES\n", strings.ToUpper(strings.ReplaceAll(grouping.String(), ",", "\t")))
	for _, row := range l.Rows {
		if row.Path != nil {
			fmt.Fprintf(table, "%s\t", monitor.QuoteName(cmp.Or(*row.Path, "(none)")))
		}
		if row.UserID != nil {
			fmt.Fprintf(table, "%s\t", formatUser(*row.UserID))
		}
		fmt.Fprintf(table, "%s\t%s\n", formatBytes(max(row.ByteCount, 0)), humanize.Comma(row.InodeCount))
	}
	_ = table.Flush() // A strings.Builder cannot fail.
	fmt.Fprintf(&text, "\nTotal: %s in %s.", formatBytes(max(l.ByteCount, 0)), monitor.FormatCount(int(l.InodeCount), "inode"))
	if l.IsCounting {
		text.WriteString("\nThe counts are incomplete: the files from before an upgrade or a new quota are still being counted.")
	}
	return text.String()
}

// formatUser uses the names of this machine.
func formatUser(userID uint32) string {
	if account, err := user.LookupId(fmt.Sprint(userID)); err == nil {
		return fmt.Sprintf("%s (%d)", monitor.QuoteName(account.Username), userID)
	}
	return fmt.Sprint(userID)
}
