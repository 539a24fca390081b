package buffer

import "sync"

// sharedBufferCount limits pool.shared, which no collection empties.
const sharedBufferCount = 16

// pools[n] holds buffers with a capacity of Alignment<<n bytes.
var pools = newPools()

// pool holds free heap buffers of one capacity.
//
// A sync.Pool keeps up to two buffers for each processor that no other processor can take.
// With 32 processors and the socket buffers of minArenaCapacity, they occupy 16 MiB, so that capacity uses shared first.
type pool struct {
	// shared is nil for the other capacities.
	shared       chan *Buffer
	perProcessor sync.Pool
}

func newPools() []pool {
	created := make([]pool, 32)
	created[getPoolIndex(minArenaCapacity)].shared = make(chan *Buffer, sharedBufferCount)
	return created
}

// takeBuffer returns nil if the pool is empty.
func (p *pool) takeBuffer() *Buffer {
	select {
	case buffer := <-p.shared:
		return buffer
	default:
		buffer, _ := p.perProcessor.Get().(*Buffer)
		return buffer
	}
}

func (p *pool) addBuffer(buffer *Buffer) {
	select {
	case p.shared <- buffer:
	default:
		p.perProcessor.Put(buffer)
	}
}
