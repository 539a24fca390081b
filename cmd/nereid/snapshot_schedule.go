package main

import (
	"context"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/nereidfs/nereid/internal/kv/namedsnapshot"
	"github.com/nereidfs/nereid/internal/net/wire"
)

type scheduleInfo struct {
	HourlyCount uint32 `json:"hourly_count"`
	DailyCount  uint32 `json:"daily_count"`
	WeeklyCount uint32 `json:"weekly_count"`
	Failure     string `json:"failure,omitempty"`
}

func describeSchedule(status *wire.SnapshotCatalog) scheduleInfo {
	schedule := status.GetSchedule()
	return scheduleInfo{schedule.GetHourlyCount(), schedule.GetDailyCount(), schedule.GetWeeklyCount(), status.ScheduleFailure}
}

func (s scheduleInfo) String() string {
	text := fmt.Sprintf("The schedule keeps %d hourly, %d daily and %d weekly snapshots.", s.HourlyCount, s.DailyCount, s.WeeklyCount)
	if s.HourlyCount+s.DailyCount+s.WeeklyCount == 0 {
		text = "The schedule is off."
	}
	if s.Failure != "" {
		text += " It is failing: " + s.Failure
	}
	return text
}

func newSnapshotScheduleCommand() *cobra.Command {
	var options snapshotOptions
	var schedule wire.SnapshotSchedule
	var isOff bool
	countFlags := []string{"hourly", "daily", "weekly"}
	command := &cobra.Command{
		Use:   "schedule",
		Short: "Show or set how many periodic snapshots the cluster keeps",
		Long: `Show the schedule, or change the counts that are given. The cluster creates a
snapshot in each period, and deletes the oldest ones beyond the count. With a
count of 0, it neither creates nor deletes those of that period.`,
		Example: "  nereid snapshot schedule --daily 7 --weekly 4",
		Args:    cobra.NoArgs,
	}
	flags := command.Flags()
	command.RunE = options.bindCatalog(func(ctx context.Context, catalog *namedsnapshot.Catalog, _ []string) error {
		status, err := catalog.GetStatus(ctx)
		if err != nil {
			return err
		}
		if isOff || slices.ContainsFunc(countFlags, flags.Changed) {
			chooseCount := func(flagName string, givenCount, currentCount uint32) uint32 {
				if isOff || flags.Changed(flagName) {
					return givenCount
				}
				return currentCount
			}
			status = &wire.SnapshotCatalog{Schedule: &wire.SnapshotSchedule{
				HourlyCount: chooseCount("hourly", schedule.HourlyCount, status.Schedule.GetHourlyCount()),
				DailyCount:  chooseCount("daily", schedule.DailyCount, status.Schedule.GetDailyCount()),
				WeeklyCount: chooseCount("weekly", schedule.WeeklyCount, status.Schedule.GetWeeklyCount()),
			}}
			if err := catalog.SetSchedule(ctx, status.Schedule); err != nil {
				return err
			}
		}
		info := describeSchedule(status)
		return options.printResult(info, info.String())
	})
	flags.Uint32Var(&schedule.HourlyCount, "hourly", 0, "`number` of hourly snapshots to keep")
	flags.Uint32Var(&schedule.DailyCount, "daily", 0, "`number` of daily snapshots to keep")
	flags.Uint32Var(&schedule.WeeklyCount, "weekly", 0, "`number` of weekly snapshots to keep")
	flags.BoolVar(&isOff, "off", false, "set every count to 0")
	for _, flagName := range countFlags {
		command.MarkFlagsMutuallyExclusive("off", flagName)
	}
	options.addFlags(command)
	return command
}
