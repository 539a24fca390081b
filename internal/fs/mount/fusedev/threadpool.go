package fusedev

import "sync/atomic"

const maxIdleThreadCount = 64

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
		go func() {
			if err := RunIsolated(func() error { return servePooledCalls(call) }); err != nil {
				call.result <- err
			}
		}()
	}
	return <-call.result
}

func servePooledCalls(call pooledCall) error {
	dropInheritedFiles()
	for {
		call.result <- call.function()
		if idleThreadCount.Add(1) > maxIdleThreadCount {
			idleThreadCount.Add(-1)
			return nil
		}
		call = <-idleThreads
		idleThreadCount.Add(-1)
	}
}
