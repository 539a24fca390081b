// Command simulate runs many seeds of package simulation in parallel, or replays one.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"runtime"
	"time"

	"github.com/nereidfs/nereid/internal/verify/simulation/runner"
)

var (
	firstSeed       = flag.Uint64("seed", 1, "first seed")
	seedCount       = flag.Uint64("count", 100, "number of seeds")
	processCount    = flag.Int("processes", runtime.GOMAXPROCS(0), "number of seeds that run at once")
	maxFailureCount = flag.Int("max-failures", 10, "start no seed after this many have failed")
	outputDirectory = flag.String("output-directory", "bin/simulation", "directory for the test binary and the patched sources")
	isVerbose       = flag.Bool("verbose", false, "print the summary of each seed")
	expectsFailure  = flag.Bool("expect-failure", false, "succeed only if a seed fails")
	isReplay        = flag.Bool("replay", false, "run only the first seed, and print its calls, its faults and the log of every process")
	patchPath       = flag.String("patch", "", "file with a patch that plants a bug or adds logging")
)

func main() {
	flag.Parse()
	if err := runCommand(); err != nil {
		fmt.Fprintln(os.Stderr, "simulate:", err)
		os.Exit(1)
	}
}

func runCommand() error {
	if *processCount < 1 {
		return fmt.Errorf("-processes is %d, expected at least 1", *processCount)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	var patches []string
	if *patchPath != "" {
		patch, err := os.ReadFile(*patchPath)
		if err != nil {
			return err
		}
		patches = append(patches, string(patch))
	}
	binary, err := runner.Build(ctx, *outputDirectory, patches...)
	if err != nil {
		return err
	}
	if !*isReplay {
		return runSeeds(ctx, binary)
	}
	result := binary.RunSeed(ctx, *firstSeed, "-log")
	fmt.Print(result.Output)
	if result.Failure != "" {
		return errors.New(result.Failure)
	}
	return nil
}

func runSeeds(ctx context.Context, binary runner.Binary) error {
	var runCount, failureCount int
	var cpuTime time.Duration
	coverage := runner.Coverage{}
	startTime := time.Now()
	binary.RunSeeds(ctx, *firstSeed, *seedCount, *processCount, func(result runner.Result) bool {
		runCount++
		coverage.AddResult(result)
		cpuTime += result.CPUTime
		if *isVerbose {
			fmt.Printf("seed %d took %.2f s: %s\n", result.Seed, result.CPUTime.Seconds(), result.Summary)
		}
		if result.Failure != "" {
			failureCount++
			fmt.Printf("seed %d: %s\n", result.Seed, result.Failure)
		}
		return failureCount < *maxFailureCount
	})
	fmt.Printf("ran %d seeds from %d in %.0f s, with %.2f s of CPU time each\n",
		runCount, *firstSeed, time.Since(startTime).Seconds(), cpuTime.Seconds()/float64(max(runCount, 1)))
	fmt.Println("totals:", coverage)
	switch {
	case *expectsFailure && failureCount == 0:
		return errors.New("no seed failed, but -expect-failure is set")
	case !*expectsFailure && failureCount > 0:
		return fmt.Errorf("%d seeds failed; replay one with: make replay SEED=number", failureCount)
	case !*expectsFailure:
		return errors.Join(coverage.CheckEvents(runCount), ctx.Err())
	}
	return ctx.Err()
}
