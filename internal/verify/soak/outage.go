package soak

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/verify/soak/history"
)

const (
	// failureLimit is the time within which a call without a majority must fail.
	failureLimit = 30 * time.Second
	// leaseExpiryTime is how long after the loss of the majority a read may still be answered, correctly, under a lease.
	leaseExpiryTime = 3 * time.Second
)

// probes are calls of one request each, on a file and a directory that no other call uses.
var probes = []struct {
	name   string
	invoke func(file, directory int) error
}{
	{"pwrite", func(file, _ int) error { _, err := unix.Pwrite(file, []byte{1}, 0); return err }},
	{"pread", func(file, _ int) error { _, err := unix.Pread(file, []byte{0}, 0); return err }},
	{"fstat", func(file, _ int) error { return unix.Fstat(file, &unix.Stat_t{}) }},
	{"mkdir", func(_, directory int) error { return unix.Mkdirat(directory, "child", 0o755) }},
}

// causeOutage leaves one node, so that no range has a majority, until every probe has failed.
func (n *nemesis) causeOutage(d disruption) error {
	r := n.newRound(fmt.Sprintf("outage-%d", n.getTime()))
	defer r.remove()
	clients := r.newClients(len(probes))
	var files, directories []int
	for index, c := range clients {
		name := probes[index].name
		if index == 0 && !c.try("mkdir", func() error { return unix.Mkdir(c.getPath(""), 0o755) }) {
			return nil
		}
		file, isFileOpen := c.open(name, unix.O_RDWR|unix.O_CREAT)
		if !isFileOpen {
			return nil
		}
		defer c.close(file)
		directory, isDirectoryOpen := c.open(".", unix.O_RDONLY|unix.O_DIRECTORY)
		if !isDirectoryOpen {
			return nil
		}
		defer c.close(directory)
		files, directories = append(files, file), append(directories, directory)
	}

	var group sync.WaitGroup
	defer group.Wait()
	indexes := n.drawMembers(d, n.nodeCount-1, n.nodeCount)
	return n.applyFault(faultInterval{name: "outage", breaksMajority: true, mountIndex: noMount}, indexes, func() error {
		return d.disrupt(indexes, func() {
			time.Sleep(leaseExpiryTime)
			for index, c := range clients {
				group.Go(func() {
					call := c.record(probes[index].name, func() error { return probes[index].invoke(files[index], directories[index]) })
					n.report.raiseMaximum("longest call without a majority", call.End-call.Start)
					if category, err := checkProbe(call); err != nil {
						n.addFinding(category, fmt.Errorf("%s %w", probes[index].name, err))
					}
				})
			}
			sleep(n.lifetime, failureLimit+time.Second)
		})
	})
}

// checkProbe checks a call that began while no range had a majority, which then lasted beyond failureLimit.
func checkProbe(call history.Call) (Category, error) {
	switch {
	case call.End-call.Start > failureLimit:
		return Availability, fmt.Errorf("%v did not fail within %v without a majority", call, failureLimit)
	case !errors.Is(call.Err, unix.EIO):
		return Safety, fmt.Errorf("%v did not fail with EIO without a majority", call)
	default:
		return "", nil
	}
}
