package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/nereidfs/nereid/internal/fs"
)

func newACLCommand() *cobra.Command {
	return newGroupCommand("acl", "Enable POSIX access control lists", newACLEnableCommand(), newACLStatusCommand())
}

// bindSession adds the connection flags to command, which has no arguments, and makes it call run in a session.
func bindSession(command *cobra.Command, run func(context.Context, *fs.FileSystem, fs.Credentials) error) *cobra.Command {
	var options connectionOptions
	options.addFlags(command.Flags())
	command.Args, command.RunE = cobra.NoArgs, bindRun(func(ctx context.Context, _ []string) error {
		session, credentials, err := options.openSession(ctx)
		if err != nil {
			return err
		}
		defer session.Close()
		return run(ctx, session.FileSystem, credentials)
	})
	return command
}

func newACLEnableCommand() *cobra.Command {
	return bindSession(&cobra.Command{
		Use:   "enable",
		Short: "Let files have ACLs, permanently",
		Long: `Let files have POSIX ACLs. This needs root and an administrator's credential, and
cannot be undone. Afterwards, mount each worker again. A permission check of a user
who does not own the file then takes one more FUSE request.`,
	}, func(ctx context.Context, fileSystem *fs.FileSystem, credentials fs.Credentials) error {
		if err := fileSystem.EnableACLs(ctx, credentials); err != nil {
			return err
		}
		_, err := fmt.Println("Enabled ACLs. Mount each worker again: an earlier mount sets no ACL, and refuses the users whom one limits.")
		return err
	})
}

func newACLStatusCommand() *cobra.Command {
	command := &cobra.Command{Use: "status", Short: `Print "enabled" or "disabled"`}
	return bindSession(command, func(ctx context.Context, fileSystem *fs.FileSystem, _ fs.Credentials) error {
		isEnabled, err := fileSystem.AreACLsEnabled(ctx)
		if err == nil {
			_, err = fmt.Println(map[bool]string{true: "enabled", false: "disabled"}[isEnabled])
		}
		return err
	})
}
