package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/nereidfs/nereid/internal/certificate"
)

func newCertificatesCommand() *cobra.Command {
	return newGroupCommand("certificates", "Manage the certificates of a cluster", &cobra.Command{
		Use:   "generate DIRECTORY",
		Short: "Create a certificate authority and the node, admin and worker certificates",
		Long: `Create a certificate authority and the node, admin and worker certificates.
A directory that already has a certificate authority is left unchanged.

Every machine needs ca.crt. A node also needs node.crt and node.key, a worker
worker.crt and worker.key, and 'nereid init' admin.crt and admin.key.`,
		Args: cobra.ExactArgs(1),
		RunE: bindRun(func(_ context.Context, arguments []string) error { return runCertificatesGenerate(arguments[0]) }),
	})
}

func runCertificatesGenerate(directory string) error {
	if err := certificate.GenerateCluster(directory); err != nil {
		return err
	}
	fmt.Printf("The certificates are in %s\n", directory)
	return nil
}
