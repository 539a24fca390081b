package certificate

import (
	"fmt"
	"slices"
)

// Role is the kind of process that holds a certificate.
type Role string

const (
	// RoleNode is a storage node.
	RoleNode Role = "node"
	// RoleAdmin is an operator's command.
	RoleAdmin Role = "admin"
	// RoleWorker is a mount or another filesystem client.
	RoleWorker Role = "worker"
	// RoleReadOnly is a worker that cannot change files.
	RoleReadOnly Role = "read-only"
)

// allRoles is in ascending order of privilege.
var allRoles = []Role{RoleReadOnly, RoleWorker, RoleAdmin, RoleNode}

// Validate returns an error unless r is one of the four roles.
func (r Role) Validate() error {
	if !slices.Contains(allRoles, r) {
		return fmt.Errorf("unknown role %q: expected one of %q", r, allRoles)
	}
	return nil
}

// Includes reports whether r has every privilege of other. Each role has the privileges of
// the roles below it. Every role includes the empty role.
func (r Role) Includes(other Role) bool {
	return slices.Index(allRoles, r) >= slices.Index(allRoles, other)
}
