package soak

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/nereidfs/nereid/internal/verify/soak/history"
)

func newCall(mountIndex int, startSeconds, endSeconds int, err error) history.Call {
	return history.Call{Mount: mountIndex, Start: time.Duration(startSeconds) * time.Second, End: time.Duration(endSeconds) * time.Second, Err: err}
}

func TestCheckAvailability(t *testing.T) {
	faults := timeline{faults: []faultInterval{
		{name: "one node", start: 10 * time.Second, end: 20 * time.Second, mountIndex: noMount},
		{name: "mount 1", start: 30 * time.Second, end: 40 * time.Second, mountIndex: 1},
		{name: "all nodes", start: 50 * time.Second, end: ongoing, mountIndex: noMount, breaksMajority: true},
	}}
	for name, test := range map[string]struct {
		call        history.Call
		isPermitted bool
	}{
		"short wait":                  {newCall(0, 11, 13, nil), true},
		"definite error":              {newCall(0, 11, 12, syscall.ENOENT), true},
		"stall without a fault":       {newCall(0, 1, 4, nil), false},
		"stall on one node":           {newCall(0, 11, 14, nil), false},
		"failure on one node":         {newCall(0, 11, 12, syscall.EIO), false},
		"command fails on one node":   {newCall(noMount, 11, 12, history.ErrIndeterminate), false},
		"stall on another mount":      {newCall(0, 31, 34, nil), false},
		"failure on the faulty mount": {newCall(1, 31, 32, syscall.ENOTCONN), true},
		"failure after the recovery":  {newCall(1, 41, 42, syscall.ENOTCONN), false},
		"failure without a majority":  {newCall(0, 49, 74, syscall.EIO), true},
	} {
		assert.Equal(t, test.isPermitted, faults.checkAvailability(test.call, stallLimit) == nil, name)
	}
}

func TestCheckProbe(t *testing.T) {
	for call, expectedCategory := range map[history.Call]Category{
		newCall(0, 0, 25, syscall.EIO):    "",
		newCall(0, 0, 31, syscall.EIO):    Availability,
		newCall(0, 0, 1, nil):             Safety,
		newCall(0, 0, 25, syscall.ENOENT): Safety,
	} {
		category, err := checkProbe(call)
		assert.Equal(t, expectedCategory, category, call)
		assert.Equal(t, expectedCategory != "", err != nil, call)
	}
}

func TestCheckMemory(t *testing.T) {
	var noisy, growing []int64
	for index := range int64(90) {
		noisy, growing = append(noisy, (200+index%7*40)*mebibyte), append(growing, (200+2*index)*mebibyte)
	}
	_, _, err := checkMemory(noisy)
	assert.NoError(t, err)
	_, _, err = checkMemory(growing)
	assert.ErrorContains(t, err, "grew from 230 MiB to 350 MiB")
}
