package node

import (
	"cmp"
	"fmt"

	"github.com/nereidfs/nereid/internal/cluster/placement"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// ErasureCode names how a cluster stores large chunks. The empty name selects DefaultErasureCode.
type ErasureCode string

// The codes of a cluster. journal/design/coded-placement.md compares them.
const (
	// DefaultErasureCode survives any two lost disks.
	DefaultErasureCode ErasureCode = "4+2"
	// WideErasureCode survives any three lost disks. It is not the default, because it needs eight nodes and 7% more space.
	WideErasureCode ErasureCode = "5+3"
	// NoErasureCode keeps three copies of everything.
	NoErasureCode ErasureCode = "off"
)

var erasureCodeShapes = map[ErasureCode]*wire.ErasureCode{
	DefaultErasureCode: {DataFragmentCount: 4, ParityFragmentCount: 2},
	WideErasureCode:    {DataFragmentCount: 5, ParityFragmentCount: 3},
	NoErasureCode:      nil,
}

// Validate returns an error unless c is empty or names a code.
func (c ErasureCode) Validate() error {
	if _, isKnown := erasureCodeShapes[cmp.Or(c, DefaultErasureCode)]; !isKnown {
		return fmt.Errorf("erasure code is %q, expected %s, %s or %s", string(c), DefaultErasureCode, WideErasureCode, NoErasureCode)
	}
	return nil
}

func getCoding(manifest *wire.ClusterManifest) placement.Coding {
	return placement.Coding{Code: erasureCodeShapes[cmp.Or(ErasureCode(manifest.ErasureCode), DefaultErasureCode)], RangeCount: int(manifest.CodedRangeCount)}
}
