package certificate

import (
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"strconv"
	"time"
)

// ID identifies a credential or a token. It is not secret.
type ID uint64

// ParseID is the inverse of ID.String.
func ParseID(text string) (ID, error) {
	id, err := strconv.ParseUint(text, 16, 64)
	if err != nil || len(text) != len(ID(0).String()) {
		return 0, errors.New("expected an ID of 16 hexadecimal digits, not a name, an address or a token")
	}
	return ID(id), nil
}

// String returns 16 hexadecimal digits.
func (id ID) String() string { return fmt.Sprintf("%016x", uint64(id)) }

// MarshalText implements encoding.TextMarshaler.
func (id ID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// Identity is what a certificate states about its holder. A renewal changes only the times.
type Identity struct {
	ID ID
	// Name describes the machine to people. It need not be unique.
	Name string
	Role Role
	// CloneID is the cluster ID of the clone that the holder has joined, or 0.
	CloneID ID
	// The certificate is valid from MaxClockOffset before IssueTime until ExpiryTime.
	IssueTime, ExpiryTime time.Time
}

// MaxClockOffset is how far a machine's clock may be behind that of the issuing node.
const MaxClockOffset = 24 * time.Hour

// String returns the role, the ID and the name.
func (i Identity) String() string {
	return fmt.Sprintf("%s credential %v (%s)", i.Role, i.ID, i.Name)
}

func (i Identity) buildSubject() pkix.Name {
	subject := pkix.Name{CommonName: i.Name, OrganizationalUnit: []string{string(i.Role)}, SerialNumber: i.ID.String()}
	if i.CloneID != 0 {
		subject.Organization = []string{i.CloneID.String()}
	}
	return subject
}

func parseIdentity(certificate *x509.Certificate) (Identity, error) {
	subject := certificate.Subject
	id, err := ParseID(subject.SerialNumber)
	if err != nil || len(subject.OrganizationalUnit) != 1 {
		return Identity{}, fmt.Errorf("certificate %q has no credential ID or no role", subject)
	}
	identity := Identity{
		ID: id, Name: subject.CommonName, Role: Role(subject.OrganizationalUnit[0]),
		IssueTime: certificate.NotBefore.Add(MaxClockOffset), ExpiryTime: certificate.NotAfter,
	}
	if len(subject.Organization) > 0 {
		if identity.CloneID, err = ParseID(subject.Organization[0]); err != nil {
			return Identity{}, fmt.Errorf("the clone ID of certificate %q: %w", subject, err)
		}
	}
	return identity, identity.Role.Validate()
}

// CheckValidity returns an error unless the certificate is valid now. clockOwner names this machine in it.
func (i Identity) CheckValidity(clockOwner string) error {
	switch now := time.Now(); {
	case now.After(i.ExpiryTime):
		return fmt.Errorf("%v expired at %s, and the clock of %s shows %s", i, FormatTime(i.ExpiryTime), clockOwner, FormatTime(now))
	case now.Before(i.IssueTime.Add(-MaxClockOffset)):
		return fmt.Errorf("clock skew: %v was issued at %s, and the clock of %s shows %s: synchronize the clocks",
			i, FormatTime(i.IssueTime), clockOwner, FormatTime(now))
	}
	return nil
}

// IsRenewalDue reports whether a third of the lifetime has passed, or the issuer's clock was too far ahead.
func (i Identity) IsRenewalDue() bool {
	age := time.Since(i.IssueTime)
	return age >= i.ExpiryTime.Sub(i.IssueTime)/3 || age < -MaxClockOffset
}

// FormatTime returns the form in which messages about credentials state a time.
func FormatTime(instant time.Time) string { return instant.UTC().Format(time.RFC3339) }
