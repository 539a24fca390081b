package main

import (
	"context"
	"fmt"
	"math"
	"os"
	"time"

	systemd "github.com/coreos/go-systemd/v22/dbus"
	"github.com/godbus/dbus/v5"
)

const guardScopeTimeout = 5 * time.Second

// startGuardScope moves the guard of a mount to a control group of its own, if systemd manages the processes of this PID namespace.
// A freeze or a kill of the mount's unit would otherwise include the guard, which must then drop the mount's pages.
func startGuardScope(ctx context.Context, guardID int, mountPoint string) error {
	if name, _ := os.ReadFile("/proc/1/comm"); string(name) != "systemd\n" {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, guardScopeTimeout)
	defer cancel()
	// Unlike the system bus, this socket exists early in the boot.
	manager, err := systemd.NewSystemdConnectionContext(ctx)
	if err != nil {
		return fmt.Errorf("connect to systemd: %w", err)
	}
	defer manager.Close()
	name := fmt.Sprintf("fuse-abort-guard-%d.scope", guardID)
	if _, err := manager.StartTransientUnitContext(ctx, name, "fail", []systemd.Property{
		systemd.PropDescription("Guard of the Nereid mount on " + mountPoint),
		systemd.PropPids(uint32(guardID)),
		// The guard ends with its mount, also at a shutdown, and takes a thread for each blocked page.
		{Name: "DefaultDependencies", Value: dbus.MakeVariant(false)},
		{Name: "TasksMax", Value: dbus.MakeVariant(uint64(math.MaxUint64))},
		{Name: "CollectMode", Value: dbus.MakeVariant("inactive-or-failed")},
	}, nil); err != nil {
		return fmt.Errorf("start %s: %w", name, err)
	}
	return nil
}
