package engine

import "golang.org/x/time/rate"

// signal wakes a worker. Notifications that precede a run share it.
type signal chan struct{}

func newSignal() signal {
	return make(signal, 1)
}

func (s signal) notify() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// startWorker calls run after each notification, until the engine closes.
func (e *Engine) startWorker(name string, wakeup signal, run func() error) {
	errorRate := &rate.Sometimes{Interval: logInterval}
	e.workers.Go(func() {
		for {
			select {
			case <-wakeup:
			case <-e.closing:
				return
			}
			if err := run(); err != nil {
				errorRate.Do(func() { e.config.Logger.Error("engine maintenance failed", "task", name, "error", err) })
			}
		}
	})
}
