package main

import (
	"fmt"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"
)

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print the version",
		Args:  cobra.NoArgs,
		Run: func(*cobra.Command, []string) {
			fmt.Printf("nereid %s (%s, %s/%s)\n", getVersion(), runtime.Version(), runtime.GOOS, runtime.GOARCH)
		},
	}
}

// getVersion returns the tag or the pseudo-version that the Go toolchain embedded.
func getVersion() string {
	if info, isAvailable := debug.ReadBuildInfo(); isAvailable {
		return info.Main.Version
	}
	return "unknown"
}
