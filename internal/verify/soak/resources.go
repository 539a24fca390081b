package soak

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/nereidfs/nereid/internal/verify/clusterdriver"
)

const (
	sampleInterval = 5 * time.Second
	// samplesPerLogLine limits the log to two lines a minute.
	samplesPerLogLine = 6
	// maxDiskBytes ends a run that would otherwise fill the disk.
	maxDiskBytes = 10_000_000_000

	// minMemoryRunDuration is the shortest run in which the caches of fixed size fill before memory is measured.
	minMemoryRunDuration = 10 * time.Minute
	// Memory is flat if it grows by no more than this fraction plus this constant.
	memoryGrowthFraction = 0.2
	memoryGrowthBytes    = 32 * mebibyte

	// spaceSlackBytes is how much more than a new node each node may use after everything is deleted, for its range records and manifests.
	spaceSlackBytes    = 8 * mebibyte
	reclamationTimeout = 5 * time.Minute
)

// measuredMembers are never killed while memory is measured.
var measuredMembers = []string{"node-0", "mount-0"}

// isMeasuringMemory is true after the first third of a long run.
func (r *run) isMeasuringMemory() bool {
	return r.config.Duration >= minMemoryRunDuration && r.getTime() > r.config.Duration/3
}

// monitorResources samples memory and disk until the load ends, and then checks that memory was flat.
func (r *run) monitorResources() {
	samples := map[string][]int64{}
	for index := 0; sleep(r.load, sampleInterval); index++ {
		diskBytes := r.cluster.measureDiskBytes()
		if diskBytes > maxDiskBytes {
			r.abort(fmt.Errorf("the nodes use %d bytes of disk, and the limit is %d", diskBytes, maxDiskBytes))
		}
		attributes := []any{"at", r.getTime(), "calls", r.report.GetCount("calls"), "disk_mib", diskBytes / mebibyte}
		for _, name := range measuredMembers {
			// A member that is restarting has no sample.
			if residentBytes, err := r.cluster.measureBytesOutsideReadCache(name); err == nil {
				attributes = append(attributes, name+"_mib", residentBytes/mebibyte)
				if r.isMeasuringMemory() {
					samples[name] = append(samples[name], residentBytes)
				}
			}
		}
		if index%samplesPerLogLine == 0 {
			r.config.Logger.Info("progress", attributes...)
		}
	}
	for _, name := range measuredMembers {
		if len(samples[name]) == 0 && r.isMeasuringMemory() {
			r.addFinding(Resources, fmt.Errorf("%s: every measurement of its memory has failed", name))
		}
	}
	for name, residentBytes := range samples {
		early, late, err := checkMemory(residentBytes)
		r.report.addCount("resident MiB of "+name+", early", int(early/mebibyte))
		r.report.addCount("resident MiB of "+name+", late", int(late/mebibyte))
		if err != nil {
			r.addFinding(Resources, fmt.Errorf("%s: %w", name, err))
		}
	}
}

// checkMemory compares the medians of the first and the last third of samples, which is not empty.
func checkMemory(samples []int64) (early, late int64, err error) {
	getMedian := func(values []int64) int64 { return slices.Sorted(slices.Values(values))[len(values)/2] }
	count := max(1, len(samples)/3)
	early, late = getMedian(samples[:count]), getMedian(samples[len(samples)-count:])
	if float64(late-early) > memoryGrowthFraction*float64(early)+memoryGrowthBytes {
		err = fmt.Errorf("resident memory outside the read cache grew from %d MiB to %d MiB", early/mebibyte, late/mebibyte)
	}
	return early, late, err
}

// checkSpace waits until the space is back at its starting level, both on disk and as the cluster reports it.
func (r *run) checkSpace(initialBytes int64, nodeCount int) error {
	limitBytes := int64(nodeCount) * (initialBytes/initialNodeCount + spaceSlackBytes)
	start := time.Now()
	for {
		status, err := r.cluster.GetStatus()
		if err != nil {
			return err
		}
		diskBytes := r.cluster.measureDiskBytes()
		isReclaimed := max(diskBytes, status.UsedBytes) <= limitBytes
		if isReclaimed || time.Since(start) > reclamationTimeout || !sleep(r.lifetime, time.Second) {
			r.report.addCount("disk MiB at the start", int(initialBytes/mebibyte))
			r.report.addCount("disk MiB at the end", int(diskBytes/mebibyte))
			r.report.raiseMaximum("wait for reclamation", time.Since(start))
			if !isReclaimed {
				r.addFinding(Resources, fmt.Errorf("after everything was deleted, %d MiB are on disk and %d MiB are reported as used, expected at most %d MiB",
					diskBytes/mebibyte, status.UsedBytes/mebibyte, limitBytes/mebibyte))
			}
			return nil
		}
	}
}

// measureDiskBytes returns the allocated bytes of all nodes. It skips files that are deleted meanwhile.
func (c *cluster) measureDiskBytes() (totalBytes int64) {
	_ = filepath.Walk(c.GetPath("node"), func(_ string, information fs.FileInfo, err error) error {
		if err == nil {
			totalBytes += information.Sys().(*syscall.Stat_t).Blocks * 512
		}
		return nil
	})
	return totalBytes
}

// measureBytesOutsideReadCache omits the read cache, which grows into the machine's available memory by design.
// A segment that the cache has evicted but not freed still counts, and so does the cache's index.
func (c *cluster) measureBytesOutsideReadCache(memberName string) (int64, error) {
	exposition, err := c.ScrapeMetrics(memberName)
	if err != nil {
		return 0, err
	}
	cacheBytes, err := clusterdriver.FindSeriesValue(exposition, "nereid_read_cache_bytes")
	if err != nil {
		return 0, err
	}
	residentBytes, err := c.measureResidentBytes(memberName)
	return residentBytes - int64(cacheBytes), err
}

func (c *cluster) measureResidentBytes(memberName string) (int64, error) {
	processID, err := c.GetProcessID(memberName)
	if err != nil {
		return 0, err
	}
	content, err := os.ReadFile(fmt.Sprintf("/proc/%d/statm", processID))
	if err != nil {
		return 0, err
	}
	pageCount, err := strconv.ParseInt(strings.Fields(string(content))[1], 10, 64)
	if err == nil && pageCount == 0 {
		err = errors.New(memberName + " has exited")
	}
	return pageCount * int64(os.Getpagesize()), err
}
