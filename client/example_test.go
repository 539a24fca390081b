package client_test

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log"
	"time"

	"github.com/nereidfs/nereid/client"
)

func Example() {
	ctx := context.Background()
	config, err := client.LoadConfig("") // the file that NEREID_CONFIG names
	if err != nil {
		log.Panic(err)
	}
	cluster, err := client.Connect(ctx, config)
	if err != nil {
		log.Panic(err)
	}
	defer cluster.Close()

	if err := cluster.WriteFile(ctx, "/sample.txt", []byte("GATTACA"), 0o644); err != nil {
		log.Panic(err)
	}
	content, err := cluster.ReadFile(ctx, "/sample.txt")
	fmt.Println(string(content), err)

	_, err = cluster.Stat(ctx, "/absent.txt")
	fmt.Println(errors.Is(err, fs.ErrNotExist))
	// Output:
	// GATTACA <nil>
	// true
}

// A file of any size appears at once, complete with a header that was written last.
func ExampleClient_BeginReplace() {
	ctx := context.Background()
	cluster := connectClient(ctx)
	defer cluster.Close()

	transaction, err := cluster.BeginReplace(ctx, "/reads.txt", 0o644)
	if err != nil {
		log.Panic(err)
	}
	defer transaction.Abort()
	if _, err := fmt.Fprint(transaction, "count=?\nACGT\nTTGA\n"); err != nil {
		log.Panic(err)
	}
	if _, err := transaction.WriteAt([]byte("2"), 6); err != nil {
		log.Panic(err)
	}
	if err := transaction.Commit(); err != nil {
		log.Panic(err)
	}

	content, err := cluster.ReadFile(ctx, "/reads.txt")
	fmt.Printf("%q %v\n", content, err)
	// Output: "count=2\nACGT\nTTGA\n" <nil>
}

// The next stage starts as soon as the previous one has published its result.
func ExampleClient_Wait() {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	cluster := connectClient(ctx)
	defer cluster.Close()

	published := make(chan error)
	go func() { published <- cluster.WriteFile(ctx, "/aligned.bam", []byte("BAM"), 0o644) }()

	fmt.Println(cluster.Wait(ctx, "/aligned.bam"), <-published)
	// Output: <nil> <nil>
}

func ExampleClient_FS() {
	ctx := context.Background()
	cluster := connectClient(ctx)
	defer cluster.Close()

	for _, directory := range []string{"/runs/2031/lane1", "/runs/2032/lane2"} {
		if err := cluster.MkdirAll(ctx, directory, 0o755); err != nil {
			log.Panic(err)
		}
	}
	fmt.Println(fs.Glob(cluster.FS(ctx, "/runs"), "*/lane*"))
	// Output: [2031/lane1 2032/lane2] <nil>
}
