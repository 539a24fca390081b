package mapping

import (
	"fmt"
	"iter"

	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs/mount/pagereads"
)

// pagePipe holds references to up to blockPageCount pages of a mapping inode. It shows their current bytes, also after their drop.
type pagePipe struct {
	descriptor int
	// offsets has the offset of each page, in the order of the pipe.
	offsets []int64
}

// inspectPages is callKernel with a descriptor whose page reads fail, and whose close flushes nothing.
func (f *mappedFile) inspectPages(function func(descriptor int) error) error {
	return f.runOnPooledThread(func() error {
		threadID := uint32(unix.Gettid())
		f.server.inspectingThreads.Store(threadID, nil)
		defer f.server.inspectingThreads.Delete(threadID)
		return f.useDescriptor(unix.O_RDONLY, function)
	})
}

func readCacheStatus(descriptor int, offset, length int64) (status unix.Cachestat_t, _ error) {
	err := unix.Cachestat(uint(descriptor), &unix.CachestatRange{Off: uint64(offset), Len: uint64(length)}, &status, 0)
	return status, err
}

// mayBeDirty reports false only if no page of length bytes at offset is dirty or being written back.
func mayBeDirty(descriptor int, offset, length int64) bool {
	status, err := readCacheStatus(descriptor, offset, length)
	return err != nil || status.Dirty+status.Writeback > 0
}

func createBlockPipe() (ends [2]int, err error) {
	if err = unix.Pipe2(ends[:], unix.O_CLOEXEC|unix.O_NONBLOCK); err != nil {
		return ends, err
	}
	if _, err = unix.FcntlInt(uintptr(ends[0]), unix.F_SETPIPE_SZ, int(blockLength)); err != nil {
		closePipeEnds(ends)
	}
	return ends, err
}

func closePipeEnds(ends [2]int) { _, _ = unix.Close(ends[0]), unix.Close(ends[1]) }

// runOnOtherThread lets the locked goroutine of a pooled thread use the descriptor table of the process.
func runOnOtherThread(function func()) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		function()
	}()
	<-done
}

// spliceCachedPages returns a pipe with the cached pages of intervals, or nil if there is none. It runs in inspectPages, which gives source.
func spliceCachedPages(source int, intervals []pagereads.Interval) (*pagePipe, error) {
	ends, err := createBlockPipe()
	if err != nil {
		return nil, err
	}
	defer closePipeEnds(ends)
	pipe := &pagePipe{}
	for _, interval := range intervals {
		pipe.offsets = spliceInterval(source, ends[1], interval, pipe.offsets)
	}
	if len(pipe.offsets) == 0 {
		return nil, nil //nolint:nilnil // See above.
	}
	path := fmt.Sprintf("/proc/self/task/%d/fd/%d", unix.Gettid(), ends[0])
	if runOnOtherThread(func() { pipe.descriptor, err = unix.Open(path, unix.O_RDONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0) }); err != nil {
		return nil, err
	}
	return pipe, nil
}

// spliceInterval appends the cached pages of interval to the pipe destination, and their offsets to offsets.
func spliceInterval(source, destination int, interval pagereads.Interval, offsets []int64) []int64 {
	length := interval.EndOffset - interval.Offset
	status, err := readCacheStatus(source, interval.Offset, length)
	if err != nil || status.Cache == 0 {
		return offsets
	}
	if int64(status.Cache) < length/pageLength {
		middleOffset := interval.Offset + pagereads.RoundDown(length/2)
		offsets = spliceInterval(source, destination, pagereads.Interval{Offset: interval.Offset, EndOffset: middleOffset}, offsets)
		return spliceInterval(source, destination, pagereads.Interval{Offset: middleOffset, EndOffset: interval.EndOffset}, offsets)
	}
	// It ends at a page that has just been dropped. The size of the inode is a multiple of pageLength.
	splicedLength, _ := unix.Splice(source, new(interval.Offset), destination, nil, int(length), unix.SPLICE_F_NONBLOCK)
	for index := range splicedLength / pageLength {
		offsets = append(offsets, interval.Offset+index*pageLength)
	}
	return offsets
}

// peekPages yields the offset and the current bytes of each page, or nothing if the process has no free descriptor.
func (p *pagePipe) peekPages() iter.Seq2[int64, []byte] {
	return func(yield func(int64, []byte) bool) {
		ends, err := createBlockPipe()
		if err != nil {
			return
		}
		defer closePipeEnds(ends)
		data := make([]byte, int64(len(p.offsets))*pageLength)
		if _, err := unix.Tee(p.descriptor, ends[1], len(data), unix.SPLICE_F_NONBLOCK); err != nil {
			return
		}
		if length, _ := unix.Read(ends[0], data); length != len(data) {
			return
		}
		for index, offset := range p.offsets {
			if !yield(offset, data[int64(index)*pageLength:][:pageLength]) {
				return
			}
		}
	}
}

// close first empties the pipe, because an isolated thread can have a copy of its descriptor.
func (p *pagePipe) close() {
	_, _ = unix.Read(p.descriptor, make([]byte, blockLength))
	_ = unix.Close(p.descriptor)
}
