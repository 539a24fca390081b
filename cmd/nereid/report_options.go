package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/nereidfs/nereid/internal/cluster/connection"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
)

// reportOptions are the options of a command that prints text or JSON.
type reportOptions struct {
	connection connectionOptions
	printsJSON bool
}

func (o *reportOptions) addFlags(command *cobra.Command) {
	command.Flags().BoolVar(&o.printsJSON, "json", false, "print one JSON object")
	o.connection.addFlags(command.Flags())
}

// printResult prints result with --json, and otherwise text.
func (o *reportOptions) printResult(result any, text string) error {
	if o.printsJSON {
		return printJSON(result)
	}
	_, err := fmt.Println(text)
	return err
}

// bindStore is bindRun for a run function that uses the store. It starts no session, which full disks could refuse.
func (o *connectionOptions) bindStore(run func(context.Context, *kvclient.Client, []string) error) func(*cobra.Command, []string) error {
	return bindRun(func(ctx context.Context, arguments []string) error {
		clientConfig, err := o.loadConfig()
		if err != nil {
			return err
		}
		opened, err := connection.Open(ctx, clientConfig, connection.Options{OmitsSession: true})
		if err != nil {
			return err
		}
		defer opened.Close()
		return run(ctx, opened.KV, arguments)
	})
}
