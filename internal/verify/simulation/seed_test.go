//go:build simulation

package simulation

import (
	"flag"
	"io"
	"os"
	"runtime"
	"testing"
)

var (
	seed      = flag.Uint64("seed", 1, "seed to run")
	printsLog = flag.Bool("log", false, "print the calls, the faults and the log of every process")
)

// TestSeed uses a type that only the patched runtime has. Package runner builds and starts it.
func TestSeed(t *testing.T) {
	var logOutput io.Writer = io.Discard
	if *printsLog {
		logOutput = os.Stdout
	}
	Run(t, *seed, runtime.SimulationScheduler{}, logOutput)
}
