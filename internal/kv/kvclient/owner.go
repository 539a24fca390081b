package kvclient

import (
	"math/rand/v2"

	"github.com/nereidfs/nereid/internal/base/randomid"
)

// ownerMask selects the bits of an ID that come from Config.OwnerID. Of two owners,
// one pair in 16 million shares them, and 40 random bits separate the IDs of one owner.
const ownerMask uint64 = 0xffffff << 40

// NewID returns a random ID, such as the ID of a session, which is never 0 and belongs to Config.OwnerID.
func (c *Client) NewID() uint64 { return generateID(c.ownerID) }

// IsReadOnly reports whether the nodes refuse this client's writes.
func (c *Client) IsReadOnly() bool { return c.ownerID != 0 }

func generateID(ownerID uint64) uint64 {
	if ownerID == 0 {
		return randomid.Generate()
	}
	return ownerID&ownerMask | max(rand.Uint64()&^ownerMask, 1)
}

// IsOwnedID reports whether id can come from a client with ownerID.
func IsOwnedID(ownerID, id uint64) bool { return (ownerID^id)&ownerMask == 0 }
