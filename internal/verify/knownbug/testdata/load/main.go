// Command load runs one workload through many Go clients, for overload_support.py.
//
// It prints "ready" when its clients are connected, and starts the calls at the end of its standard
// input. It then prints one JSON object for each period of 5 s, until it is killed.
package main

import (
	"bytes"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"log"
	"math"
	"math/rand/v2"
	"os"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nereidfs/nereid/client"
)

const directoryCount, filesPerDirectory = 512, 8

var (
	clientCount  = flag.Int("clients", 1, "number of sessions")
	workerCount  = flag.Int("workers", 1, "number of concurrent callers")
	expectedPath = flag.String("expected", "", "local copy of /reference, which each worker reads once; without it, the workers stat and create files")

	ctx    = context.Background()
	mutex  sync.Mutex
	period periodSummary
)

// periodSummary describes the calls that ended in one period.
type periodSummary struct {
	CallCount  int      `json:"call_count"`
	MaxSeconds float64  `json:"max_seconds"`
	Errors     []string `json:"errors,omitempty"`
}

func exitOnError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func runParallel(count int, function func(index int) error) {
	var group errgroup.Group
	group.SetLimit(32)
	for index := range count {
		group.Go(func() error { return function(index) })
	}
	exitOnError(group.Wait())
}

func recordCall(call func() error) {
	startTime := time.Now()
	err := call()
	mutex.Lock()
	defer mutex.Unlock()
	period.CallCount++
	period.MaxSeconds = max(period.MaxSeconds, time.Since(startTime).Seconds())
	if err != nil {
		period.Errors = append(period.Errors, err.Error())
	}
}

func createFile(session *client.Client, path string) error {
	file, err := session.OpenFile(ctx, path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return err
	}
	return file.Close()
}

func createDirectories(session *client.Client) {
	runParallel(directoryCount, func(index int) error { return session.Mkdir(ctx, fmt.Sprint("/", index), 0o755) })
	runParallel(directoryCount*filesPerDirectory, func(index int) error {
		return createFile(session, fmt.Sprint("/", index%directoryCount, "/", index/directoryCount))
	})
}

// makeMetadataCall selects its directory by Zipf's law. One call in four creates a file.
func makeMetadataCall(session *client.Client) error {
	directory := fmt.Sprint("/", min(directoryCount, int(math.Pow(directoryCount+1, rand.Float64())))-1, "/")
	if rand.N(4) == 0 {
		return createFile(session, fmt.Sprint(directory, "new-", rand.Uint64()))
	}
	_, err := session.Stat(ctx, fmt.Sprint(directory, rand.N(filesPerDirectory)))
	return err
}

func readReference(session *client.Client, expected []byte) error {
	file, err := session.Open(ctx, "/reference")
	if err != nil {
		return err
	}
	defer file.Close()
	buffer := make([]byte, 1<<20)
	for offset := 0; offset < len(expected); offset += len(buffer) {
		if _, err := io.ReadFull(file, buffer); err != nil {
			return err
		}
		if !bytes.HasPrefix(expected[offset:], buffer) {
			return fmt.Errorf("incorrect bytes at offset %d", offset)
		}
	}
	return nil
}

func main() {
	flag.Parse()
	config, err := client.LoadConfig("")
	exitOnError(err)
	config.UsesLeases, config.KnownNodesPath = true, ""
	sessions := make([]*client.Client, *clientCount)
	runParallel(len(sessions), func(index int) (err error) {
		sessions[index], err = client.Connect(ctx, config)
		return err
	})
	runWorker := func(session *client.Client) {
		for {
			recordCall(func() error { return makeMetadataCall(session) })
		}
	}
	if *expectedPath == "" {
		createDirectories(sessions[0])
	} else {
		expected, err := os.ReadFile(*expectedPath)
		exitOnError(err)
		runWorker = func(session *client.Client) { recordCall(func() error { return readReference(session, expected) }) }
	}
	fmt.Println("ready")
	_, err = io.ReadAll(os.Stdin)
	exitOnError(err)
	for index := range *workerCount {
		go runWorker(sessions[index%len(sessions)])
	}
	for range time.Tick(5 * time.Second) {
		mutex.Lock()
		exitOnError(json.NewEncoder(os.Stdout).Encode(period))
		period = periodSummary{}
		mutex.Unlock()
	}
}
