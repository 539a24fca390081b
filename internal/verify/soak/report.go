package soak

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"
)

// maxFindingCount bounds the findings of each category that are kept in full.
const maxFindingCount = 200

// Category separates incorrect results from the results that an overloaded machine can also cause.
type Category string

// The categories of findings.
const (
	// Safety is an incorrect or undecided result, a damaged filesystem, a crash or a call that never returns.
	Safety Category = "safety"
	// Availability is a call that failed or stalled although the cluster could serve it.
	Availability Category = "availability"
	// Resources is memory that grows, or space that is not reclaimed.
	Resources Category = "resources"
)

// Report is the result of a run. Its methods are safe for concurrent use.
type Report struct {
	// directory receives the full text of each finding.
	directory string

	mutex    sync.Mutex
	findings map[Category][]string
	counts   map[string]int64
	maxima   map[string]time.Duration
}

func newReport(directory string) *Report {
	return &Report{directory: directory, findings: map[Category][]string{}, counts: map[string]int64{}, maxima: map[string]time.Duration{}}
}

// addFinding saves text and returns its summary, or "" if the category is full.
func (r *Report) addFinding(category Category, text string) string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.counts["findings: "+string(category)]++
	if len(r.findings[category]) == maxFindingCount {
		return ""
	}
	summary, details, _ := strings.Cut(text, "\n")
	if details != "" {
		path := filepath.Join(r.directory, fmt.Sprintf("%s-%d.txt", category, len(r.findings[category])))
		if err := os.WriteFile(path, []byte(text), 0o644); err != nil {
			path = err.Error()
		}
		summary += "; details: " + path
	}
	r.findings[category] = append(r.findings[category], summary)
	return summary
}

func (r *Report) addCount(name string, count int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.counts[name] += int64(count)
}

func (r *Report) raiseMaximum(name string, duration time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.maxima[name] = max(r.maxima[name], duration)
}

// ListFindings returns one line for each of the first findings of category.
func (r *Report) ListFindings(category Category) []string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Clone(r.findings[category])
}

// GetCount returns the counter that String prints under name.
func (r *Report) GetCount(name string) int64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.counts[name]
}

// String lists the counters and the longest calls.
func (r *Report) String() string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var text strings.Builder
	for _, name := range slices.Sorted(maps.Keys(r.counts)) {
		fmt.Fprintf(&text, "%-52s %12d\n", name, r.counts[name])
	}
	for _, name := range slices.Sorted(maps.Keys(r.maxima)) {
		fmt.Fprintf(&text, "%-52s %12v\n", name, r.maxima[name].Round(time.Millisecond))
	}
	return text.String()
}
