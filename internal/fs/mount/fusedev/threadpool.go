package fusedev

import (
	"sync"
	"sync/atomic"
)

const (
	initialThreadCount = 4
	maxIdleThreadCount = 64
)

// pooledCall is a call of RunPooled.
type pooledCall struct {
	function func() error
	result   chan error
}

var (
	// idleThreads receives a call if a pooled thread is waiting for one.
	idleThreads     = make(chan pooledCall)
	idleThreadCount atomic.Int32
)

// RunPooled is RunIsolated for frequent calls. It reuses an idle thread, or adds one. function can use no descriptor
// that another thread has opened. It must close its own, and must change neither namespaces nor credentials.
func RunPooled(function func() error) error {
	call := pooledCall{function, make(chan error, 1)}
	select {
	case idleThreads <- call:
	default:
		select {
		case idleThreads <- call:
		case err := <-startPooledThread():
			return err
		}
	}
	return <-call.result
}

// startInitialThreads precedes the first mount. A later thread first closes its copies of the process's descriptors on that
// mount. On older kernels that needs their inode locks, whose holders can be waiting for a pooled call.
var startInitialThreads = sync.OnceFunc(func() {
	for range initialThreadCount {
		startPooledThread()
	}
})

// startPooledThread returns a channel that gets the error if the thread cannot start.
func startPooledThread() <-chan error {
	failure := make(chan error, 1)
	go func() {
		if err := RunIsolated(servePooledCalls); err != nil {
			failure <- err
		}
	}()
	return failure
}

func servePooledCalls() error {
	dropInheritedFiles()
	defer idleThreadCount.Add(-1)
	for idleThreadCount.Add(1); ; {
		call := <-idleThreads
		idleThreadCount.Add(-1)
		if call.result <- call.function(); idleThreadCount.Add(1) > maxIdleThreadCount {
			return nil
		}
	}
}
