// Package bench generates load through mounts and verifies every result. It
// uses only system calls, so it also measures other shared filesystems.
//
// # The handoff
//
// A worker writes a file, rewrites the middle eighth, truncates the tail and
// renames the file. The file is then read through another mount, and its size
// and every byte are compared with the content that package workload defines.
//
// # Cases
//
// Every other benchmark is a Case with two phases: it writes files through some
// mounts, then verifies them through others. A case of writes times the first
// phase, and a case of reads the second. RunCase supplies the run directory.
//
// # Participants
//
// A handoff has one or more participants: processes, usually on separate machines,
// that communicate only through files in the run directory. Participant i
// verifies the files of participant i-1, in a ring. A single participant
// verifies its own files through its next mount, and does not wait for them: a
// file that is not visible as soon as its rename returns is a mismatch.
//
// With a file count, a worker waits for each file of the previous participant, so the
// slowest machine sets the rate. With a duration it does not wait (timedWorker).
//
// RunMixed, RunAtomicWrites, RunDeadClients and RunReferenceRead use the same ring
// (runParticipant). The second and third also start nereid processes, to kill them.
package bench
