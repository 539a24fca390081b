package access

import (
	"crypto/x509"

	"github.com/nereidfs/nereid/internal/net/certificate"
	"github.com/nereidfs/nereid/internal/net/wire"
)

func encodeRevision(revision certificate.Revision) *wire.AuthorityRevision {
	return &wire.AuthorityRevision{Rank: revision.Rank, TrustsFormer: revision.TrustsFormer}
}

func decodeRevision(encoded *wire.AuthorityRevision) certificate.Revision {
	return certificate.Revision{Rank: encoded.GetRank(), TrustsFormer: encoded.GetTrustsFormer()}
}

// encodeAuthority includes the key only for a recipient of the node role.
func encodeAuthority(authority certificate.Authority, recipientRole certificate.Role) *wire.Authority {
	encoded := &wire.Authority{Certificate: authority.Certificate.Raw}
	if authority.Former != nil {
		encoded.FormerCertificate = authority.Former.Raw
	}
	if recipientRole == certificate.RoleNode {
		encoded.Key, _ = x509.MarshalPKCS8PrivateKey(authority.Key) // It cannot fail for the ECDSA key of a credential.
	}
	return encoded
}

func decodeAuthority(encoded *wire.Authority) (authority certificate.Authority, err error) {
	authority.Certificate, err = x509.ParseCertificate(encoded.GetCertificate())
	if err == nil && len(encoded.FormerCertificate) > 0 {
		authority.Former, err = x509.ParseCertificate(encoded.FormerCertificate)
	}
	if err == nil && len(encoded.Key) > 0 {
		authority.Key, err = certificate.DecodeKey(encoded.Key)
	}
	return authority, err
}
