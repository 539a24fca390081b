package main

import (
	"fmt"
	"io"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
)

func newTable(output io.Writer) *tabwriter.Writer {
	return tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
}

func formatBytes[T int64 | uint64 | float64](byteCount T) string {
	return humanize.IBytes(uint64(byteCount))
}

// formatSeconds shows about three digits, and a hyphen for a value that was not measured.
func formatSeconds(seconds float64) string {
	switch duration := time.Duration(seconds * float64(time.Second)).Abs(); {
	case duration == 0:
		return "-"
	case duration < 10*time.Millisecond:
		return fmt.Sprintf("%.2f ms", seconds*1000)
	case duration < time.Second:
		return fmt.Sprintf("%.0f ms", seconds*1000)
	default:
		return fmt.Sprintf("%.1f s", seconds)
	}
}
