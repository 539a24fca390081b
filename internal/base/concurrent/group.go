package concurrent

import (
	"context"
	"sync"
)

// Group counts the tasks of a component, and refuses new ones after Cancel.
// Unlike a sync.WaitGroup, it allows a task to be added during Wait. Its mutex is a leaf.
type Group struct {
	ctx    context.Context
	cancel context.CancelFunc
	// mutex orders each addition to tasks before the end of ctx, and so before Wait.
	mutex sync.RWMutex
	tasks sync.WaitGroup
}

// NewGroup returns a group and a context that ends with its Cancel.
func NewGroup() (*Group, context.Context) {
	ctx, cancel := context.WithCancel(context.Background())
	return &Group{ctx: ctx, cancel: cancel}, ctx
}

// BeginTask reports whether the group accepts a task. If so, the caller must call EndTask.
func (g *Group) BeginTask() bool {
	g.mutex.RLock()
	defer g.mutex.RUnlock()
	if g.ctx.Err() != nil {
		return false
	}
	g.tasks.Add(1)
	return true
}

// EndTask ends a task that BeginTask accepted.
func (g *Group) EndTask() {
	g.tasks.Done()
}

// StartTask runs task in a goroutine, and reports false instead after Cancel.
// task must return soon after the context of the group ends.
func (g *Group) StartTask(task func()) bool {
	if !g.BeginTask() {
		return false
	}
	go func() {
		defer g.EndTask()
		task()
	}()
	return true
}

// Cancel ends the context of the group.
func (g *Group) Cancel() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.cancel()
}

// Wait returns when every accepted task has ended. Cancel must precede it.
func (g *Group) Wait() {
	g.tasks.Wait()
}
