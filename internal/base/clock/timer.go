package clock

import (
	"time"
)

// ResetTimer restarts *timer, or creates it if it is nil.
func ResetTimer(timer **time.Timer, delay time.Duration, function func()) {
	if *timer == nil {
		*timer = time.AfterFunc(delay, function)
	} else {
		(*timer).Reset(delay)
	}
}
