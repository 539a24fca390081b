package main

import (
	"github.com/spf13/cobra"

	"github.com/nereidfs/nereid/internal/cluster/access"
)

func newCredentialCommand() *cobra.Command {
	return newGroupCommand("credential", "Manage the credentials of the machines that have joined",
		newAccessListCommand(access.KindCredential),
		newAccessRevokeCommand(access.KindCredential, "Refuse a credential from now on, and close its connections"),
		newReplaceAuthorityCommand(),
		newRetireAuthorityCommand())
}
