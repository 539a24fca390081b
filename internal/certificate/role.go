package certificate

import (
	"crypto/x509"
	"fmt"
	"slices"
)

// Role is the kind of process that holds a certificate. It is stored as the
// organizational unit of the subject.
type Role string

const (
	// RoleNode is a storage node.
	RoleNode Role = "node"
	// RoleAdmin is an operator's command.
	RoleAdmin Role = "admin"
	// RoleWorker is a mount or another filesystem client.
	RoleWorker Role = "worker"
)

// allRoles is in ascending order of privilege.
var allRoles = []Role{RoleWorker, RoleAdmin, RoleNode}

func (r Role) validate() error {
	if !slices.Contains(allRoles, r) {
		return fmt.Errorf("unknown certificate role %q: expected one of %q", r, allRoles)
	}
	return nil
}

// GetRole returns the role of a certificate. It does not verify the signature.
func GetRole(certificate *x509.Certificate) (Role, error) {
	units := certificate.Subject.OrganizationalUnit
	if len(units) != 1 {
		return "", fmt.Errorf("certificate %q has %d organizational units: expected 1, the role", certificate.Subject, len(units))
	}
	role := Role(units[0])
	return role, role.validate()
}

// Includes reports whether r has every privilege of other. A node has those of
// an admin, and an admin those of a worker. Every role includes the empty role.
func (r Role) Includes(other Role) bool {
	return slices.Index(allRoles, r) >= slices.Index(allRoles, other)
}
