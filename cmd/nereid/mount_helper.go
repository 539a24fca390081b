package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/coreos/go-systemd/v22/unit"
	"github.com/spf13/cobra"
)

const (
	// mountHelperName is the program that mount(8) runs for the type nereid. It is a link to this one.
	mountHelperName   = "mount.nereid"
	mountLogDirectory = "/var/log/nereid"
)

// genericMountFlags maps the options of mount(8) to the flags of `nereid mount`.
var genericMountFlags = map[string]string{"ro": "--read-only", "rw": "--read-only=false", "noexec": "--no-exec", "exec": "--no-exec=false"}

// ignoredMountOptions have no effect. A mount is always nosuid, nodev and synchronous, and keeps no access times.
var ignoredMountOptions = []string{
	"nosuid", "nodev", "sync", "async", "dirsync", "noatime", "nodiratime", "relatime", "defaults", "auto", "noauto", "nofail", "_netdev",
}

type mountHelperOptions struct {
	mountOptions []string
	isFake       bool
}

// mountPlan is the meaning of the arguments of mount(8).
type mountPlan struct {
	// arguments are the flags of `nereid mount`.
	arguments []string
	logPath   string
}

func newMountHelperCommand() *cobra.Command {
	var options mountHelperOptions
	command := &cobra.Command{
		Use:   mountHelperName + " SOURCE MOUNT_POINT [-o OPTIONS]",
		Short: "Mount Nereid in the background, for mount(8) and fstab",
		Long: `Mount Nereid in the background, for mount(8) and fstab.

SOURCE is "nereid" for the default configuration, or the path of a client.toml.
OPTIONS are ro, noexec, log-file=PATH and the flags of 'nereid mount' without
their dashes. The log is in ` + mountLogDirectory + ` by default.`,
		Args:          cobra.ExactArgs(2),
		SilenceErrors: true,
		SilenceUsage:  true,
		RunE: bindRun(func(_ context.Context, arguments []string) error {
			return runMountHelper(options, arguments[0], arguments[1])
		}),
	}
	flags := command.Flags()
	flags.StringSliceVarP(&options.mountOptions, "options", "o", nil, "comma-separated `OPTIONS`")
	flags.BoolVarP(&options.isFake, "fake", "f", false, "check the options, and do not mount")
	flags.BoolP("no-mtab", "n", false, "ignored")
	flags.BoolP("sloppy", "s", false, "ignored")
	flags.BoolP("verbose", "v", false, "ignored")
	return command
}

func planMount(source, mountPoint string, mountOptions []string) (mountPlan, error) {
	plan := mountPlan{logPath: filepath.Join(mountLogDirectory, "mount-"+unit.UnitNamePathEscape(mountPoint)+".log")}
	if source != "nereid" && source != "none" {
		configPath, err := filepath.Abs(source)
		if err != nil {
			return plan, err
		}
		if _, err := os.Stat(configPath); err != nil {
			return plan, fmt.Errorf(`the source must be "nereid" or the path of a client.toml, which holds the addresses of the nodes: %w`, err)
		}
		plan.arguments = []string{"--config=" + configPath}
	}
	mountFlags := newMountCommand().Flags()
	for _, option := range mountOptions {
		name, value, _ := strings.Cut(option, "=")
		name = strings.ReplaceAll(name, "_", "-")
		switch {
		case slices.Contains(ignoredMountOptions, option) || strings.HasPrefix(name, "x-"):
		case genericMountFlags[option] != "":
			plan.arguments = append(plan.arguments, genericMountFlags[option])
		case name == "log-file":
			plan.logPath = value
		case (name == "config" || name == "credential") && value != "":
			path, err := filepath.Abs(value) // The mount runs in the root directory.
			if err != nil {
				return plan, err
			}
			plan.arguments = append(plan.arguments, "--"+name+"="+path)
		case mountFlags.Lookup(name) != nil:
			plan.arguments = append(plan.arguments, "--"+name+option[len(name):])
		default:
			return plan, fmt.Errorf("unknown mount option %q; '%s --help' lists the options", option, mountHelperName)
		}
	}
	return plan, mountFlags.Parse(plan.arguments)
}

func runMountHelper(options mountHelperOptions, source, mountPoint string) error {
	mountPoint, err := filepath.Abs(mountPoint)
	if err != nil {
		return err
	}
	plan, err := planMount(source, mountPoint, options.mountOptions)
	if err != nil || options.isFake {
		return err
	}
	return startInBackground(append([]string{"mount", mountPoint}, plan.arguments...), plan.logPath)
}
