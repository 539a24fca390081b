package certificate

import (
	"crypto/sha256"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math"
	"strconv"
)

// generationShift puts the generation of a CA above 48 bits of its digest, in a rank.
const generationShift = 48

// Revision orders the states of a cluster's Authority. A credential only moves to a later one.
type Revision struct {
	// Rank is 0 for the first CA. It rises with each replacement, and differs between two concurrent ones.
	Rank uint64
	// TrustsFormer is true from a replacement until the retirement of the former CA.
	TrustsFormer bool
}

// IsAfter reports whether r supersedes other.
func (r Revision) IsAfter(other Revision) bool {
	return r.Rank > other.Rank || r.Rank == other.Rank && other.TrustsFormer && !r.TrustsFormer
}

// GetRevision returns the state of the replacements of the CA.
func (a Authority) GetRevision() Revision {
	generation := getGeneration(a.Certificate)
	if generation == 0 {
		return Revision{}
	}
	digest := a.GetCertificateDigest()
	return Revision{Rank: generation<<generationShift | binary.BigEndian.Uint64(digest[:])>>(64-generationShift), TrustsFormer: a.Former != nil}
}

// getGeneration returns the number of predecessors of a CA. The subject of the first has no number.
func getGeneration(authority *x509.Certificate) uint64 {
	generation, _ := strconv.ParseUint(authority.Subject.SerialNumber, 10, 64-generationShift)
	return generation
}

// GetCertificateDigest identifies the current CA.
func (a Authority) GetCertificateDigest() Fingerprint { return sha256.Sum256(a.Certificate.Raw) }

// GetFingerprint identifies the cluster, by the digest of its first CA. A successor only states it, so it proves nothing.
func (a Authority) GetFingerprint() Fingerprint {
	for _, text := range a.Certificate.Subject.Organization {
		if stated, err := hex.DecodeString(text); err == nil && len(stated) == len(Fingerprint{}) {
			return Fingerprint(stated)
		}
	}
	return a.GetCertificateDigest()
}

// GenerateSuccessor returns a CA with a new key, which a has signed and which trusts a.
func (a Authority) GenerateSuccessor() (Authority, error) {
	generation, fingerprint := getGeneration(a.Certificate)+1, a.GetFingerprint()
	if generation > math.MaxUint64>>generationShift {
		return Authority{}, fmt.Errorf("the CA has been replaced %d times, which is the limit", generation-1)
	}
	key, err := GenerateKey()
	if err != nil {
		return Authority{}, err
	}
	subject := pkix.Name{CommonName: authorityName, Organization: []string{hex.EncodeToString(fingerprint[:])}, SerialNumber: strconv.FormatUint(generation, 10)}
	certificate, err := a.signTemplate(buildAuthorityTemplate(subject), key.Public())
	return Authority{Certificate: certificate, Key: key, Former: a.Certificate}, err
}

// isSameOrSuccessor accepts a nil trusted.
func isSameOrSuccessor(issuer, trusted *x509.Certificate) bool {
	return trusted != nil && (issuer.Equal(trusted) || issuer.IsCA && issuer.CheckSignatureFrom(trusted) == nil)
}

// IsTrustedIssuer reports whether a accepts the certificates of the CA issuer.
func (a Authority) IsTrustedIssuer(issuer *x509.Certificate) bool {
	return isSameOrSuccessor(issuer, a.Certificate) || isSameOrSuccessor(issuer, a.Former)
}

// newReplacementError explains why one end refuses the other, although both name the same cluster.
func newReplacementError(nodeIssuer, clientIssuer *x509.Certificate) error {
	outdatedEnd := "client"
	if getGeneration(nodeIssuer) < getGeneration(clientIssuer) {
		outdatedEnd = "node"
	}
	return fmt.Errorf("the cluster's CA has been replaced: the node has generation %d and the client generation %d; run 'nereid join' with a new token on the %s",
		getGeneration(nodeIssuer), getGeneration(clientIssuer), outdatedEnd)
}
