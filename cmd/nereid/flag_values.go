package main

import (
	"errors"
	"fmt"
	"regexp"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/pflag"
)

// ambiguousSizePattern matches what the parser would misread. It ignores commas, so that 1,5GB
// would be 15GB, and it drops a fraction of a byte, so that 4.096 would be 4.
var ambiguousSizePattern = regexp.MustCompile(`,|\.\d*\s*[bB]?\s*$`)

// sizeValue is a flag value such as 4096, 16KiB or 1.5GB.
type sizeValue struct {
	target *int64
	// minBytes applies to every value but 0.
	minBytes int64
}

func (v sizeValue) Set(text string) error {
	// ParseBytes multiplies in floating point, which makes 8.2MB one byte too small.
	size, err := humanize.ParseBigBytes(text)
	if err != nil || !size.IsInt64() || ambiguousSizePattern.MatchString(text) {
		return errors.New("expected a non-negative size such as 4096, 16KiB or 1.5GB")
	}
	if isRoundedToZero(text, size.Int64()) {
		return errors.New("the size is less than one byte")
	}
	if size.Sign() > 0 && size.Int64() < v.minBytes {
		return fmt.Errorf("%d bytes is below the minimum of %s; write the size with its unit, such as MiB or GB", size, formatBytes(v.minBytes))
	}
	*v.target = size.Int64()
	return nil
}

// isRoundedToZero recognizes a positive text whose parsed value is 0, which usually means a default or no limit.
func isRoundedToZero(text string, value int64) bool {
	return value == 0 && strings.ContainsAny(text, "123456789")
}

func (v sizeValue) String() string {
	if *v.target == 0 {
		return "0"
	}
	return humanize.IBytes(uint64(*v.target))
}

func (sizeValue) Type() string { return "size" }

func addSizeFlag(flags *pflag.FlagSet, target *int64, name string, defaultBytes int64, usage string) {
	addSizeFlagWithMinimum(flags, target, name, defaultBytes, 0, usage)
}

// addSizeFlagWithMinimum is for a setting in which a small number is a size that lacks its unit.
func addSizeFlagWithMinimum(flags *pflag.FlagSet, target *int64, name string, defaultBytes, minBytes int64, usage string) {
	*target = defaultBytes
	flags.Var(sizeValue{target, minBytes}, name, usage)
}

// durationValue is a flag value such as 500ms or 2h.
type durationValue struct {
	target      *time.Duration
	minDuration time.Duration
}

func (v durationValue) Set(text string) error {
	duration, err := time.ParseDuration(text)
	if err != nil || duration < 0 {
		return errors.New("expected a non-negative duration such as 500ms, 30s or 2h")
	}
	if duration < v.minDuration {
		return fmt.Errorf("must be at least %v", v.minDuration)
	}
	*v.target = duration
	return nil
}

func (v durationValue) String() string { return v.target.String() }

func (durationValue) Type() string { return "duration" }

func addDurationFlag(flags *pflag.FlagSet, target *time.Duration, name string, defaultDuration time.Duration, usage string) {
	addDurationFlagWithMinimum(flags, target, name, defaultDuration, 0, usage)
}

func addDurationFlagWithMinimum(flags *pflag.FlagSet, target *time.Duration, name string, defaultDuration, minDuration time.Duration, usage string) {
	*target = defaultDuration
	flags.Var(durationValue{target, minDuration}, name, usage)
}
