package soak

import (
	"fmt"
	"hash/fnv"
	"path"
	"sync"
	"time"

	"github.com/nereidfs/nereid/internal/verify/workload"
)

// workloadSchedule starts a round at each interval, unless maxRoundCount are under way.
// The intervals fix the load, so that a faster cluster does not need more disk.
type workloadSchedule struct {
	name          string
	interval      time.Duration
	maxRoundCount int
	execute       func(*round) outcome
}

var workloads = []workloadSchedule{
	{"small-file", 400 * time.Millisecond, 6, fileWorkload{maxBlockLength: 2 * kibibyte, maxPause: 100 * time.Millisecond}.execute},
	{"medium-file", 900 * time.Millisecond, 4, fileWorkload{maxBlockLength: 160 * kibibyte, maxPause: 200 * time.Millisecond}.execute},
	{"large-file", 3 * time.Second, 3, fileWorkload{maxBlockLength: 2 * mebibyte, maxPause: 500 * time.Millisecond}.execute},
	{"unlinked-file", 4 * time.Second, 6, fileWorkload{maxBlockLength: 256 * kibibyte, maxPause: 2 * time.Second, isUnlinked: true}.execute},
	{"watched-file", 1500 * time.Millisecond, 4, fileWorkload{maxBlockLength: 2 * kibibyte, maxPause: 600 * time.Millisecond, hasOneWriter: true}.execute},
	{"tree", 400 * time.Millisecond, 6, executeTree},
	{"log", 1500 * time.Millisecond, 4, localLog.execute},
	{"stream", time.Second, 5, executeStream},
	{"lock", 1500 * time.Millisecond, 4, executeLock},
	{"listing", time.Second, 1, executeListing},
	{"small-handoff", 100 * time.Millisecond, 8, handoffWorkload{minLength: 64, maxLength: 256 * kibibyte}.execute},
	{"large-handoff", 1500 * time.Millisecond, 3, handoffWorkload{minLength: mebibyte, maxLength: 48 * mebibyte}.execute},
}

// startRounds starts rounds until the load ends. active counts each until its first verification.
func (r *run) startRounds(parentDirectory string, schedule workloadSchedule, active, unfinished *sync.WaitGroup) {
	slots := make(chan struct{}, schedule.maxRoundCount)
	for index := 0; sleep(r.load, r.scaleInterval(schedule.interval)); index++ {
		select {
		case slots <- struct{}{}:
		case <-r.load.Done():
			return
		}
		active.Add(1)
		unfinished.Go(func() {
			finish := r.newRound(path.Join(parentDirectory, fmt.Sprintf("%s-%d", schedule.name, index))).execute(schedule)
			<-slots
			active.Done()
			finish()
		})
	}
}

func (r *run) newRound(directory string) *round {
	hash := fnv.New64a()
	_, _ = fmt.Fprint(hash, r.config.Seed, directory) // a hash never fails
	return &round{run: r, directory: directory, seed: hash.Sum64(), content: workload.NewKeystream(fmt.Sprint(hash.Sum64()))}
}
