// Package aesgcm provides AES-GCM (NIST SP 800-38D) with the standard nonce and tag lengths.
//
// The standard library processes one block per instruction. On a processor with VAES and
// VPCLMULQDQ, this package processes four, for keys of 128 bits. In every other case, and in
// FIPS 140 mode, it returns the cipher of the standard library. Both produce the same bytes.
//
// No branch and no address depends on a key or on the data. Open decrypts only after it has verified the tag.
package aesgcm
