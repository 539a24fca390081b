/*
 * One payload under "key first, bytes second", while its range splits and a learner
 * replaces voter 0. With DATA_FRAGMENTS 1 the payload is replicated, and a majority
 * acknowledges it. Otherwise it is coded, and every voter does.
 *
 * Any node may lose power at any time, and any number of times. Only its synced state
 * is therefore stored: each step finds it at an arbitrary applied index from the synced
 * one on. Syncs that the protocol does not require would only remove behaviors. A lost
 * node takes no further step. A move preserves the asserted invariant, so further moves
 * follow by induction.
 */

#ifndef VOTERS
#define VOTERS 3
#define DATA_FRAGMENTS 1
#endif
#define MAJORITY (VOTERS / 2 + 1)
#define WRITE_QUORUM (DATA_FRAGMENTS == 1 -> MAJORITY : VOTERS)
#define LEARNER VOTERS

/* The committed log. An index of 0 means that it has no such entry. The entry at endIndex ends the move. */
byte lastIndex, keyIndex, splitIndex, joinIndex, endIndex;
bool isPromoted;
#define INCLUDES(index, entry) (entry != 0 && entry <= index)
#define GENERATION(index) (INCLUDES(index, splitIndex) + INCLUDES(index, joinIndex) + INCLUDES(index, endIndex))
#define IS_MOVING(index) (INCLUDES(index, joinIndex) && !INCLUDES(index, endIndex))

/* The writer's route is the descriptor at routeIndex. */
byte routeIndex;
bool isWritten, isLearnerCaughtUp;

byte syncedIndex[VOTERS + 1], flags[VOTERS + 1];
/* The node has synced its bytes. */
#define STORED 1
/* It has a snapshot of only the left half of the split. The key is in the right half. */
#define ORPHANED 2
/* The writer has its acknowledgement, or the node has checked the generation too early. */
#define ACKNOWLEDGED 4
#define CHECKED 8
/* The learner has its report, and that report offers the bytes. */
#define REPORTED 16
#define OFFERED 32
/* Its log has the key, and a provisional holder keeps the bytes until it has applied that log. */
#define HELD 64
#define HAS(node, flag) ((flags[node] & flag) != 0)
#define SET(flag) flags[node] = flags[node] | (flag)
#define CLEAR(flag) flags[node] = flags[node] & ~(flag)

/* The old voters begin at node 0, and the new ones at node 1. */
#define TERM(first, offset, flag) (offset < VOTERS && HAS((first + offset) % (VOTERS + 1), flag))
#define COUNT(first, flag) (TERM(first, 0, flag) + TERM(first, 1, flag) + TERM(first, 2, flag) + TERM(first, 3, flag) + \
	TERM(first, 4, flag) + TERM(first, 5, flag) + TERM(first, 6, flag) + TERM(first, 7, flag))

/* These are 0 between steps. */
byte node, appliedIndex, i, j, swapped;
#define HAS_REPLICA (!HAS(node, ORPHANED) && (node != LEARNER || INCLUDES(appliedIndex, joinIndex)))

inline appendEntry(entry) {
	lastIndex++;
	entry = lastIndex
}

inline clearEverywhere(flag) {
	for (node : 0 .. VOTERS) { CLEAR(flag) }
}

/* The voters that stay are interchangeable. */
inline sortVoters() {
	for (i : 1 .. VOTERS - 2) {
		for (j : i + 1 .. VOTERS - 1) {
			if
			:: 8 * flags[i] + syncedIndex[i] > 8 * flags[j] + syncedIndex[j] ->
				swapped = flags[i]; flags[i] = flags[j]; flags[j] = swapped;
				swapped = syncedIndex[i]; syncedIndex[i] = syncedIndex[j]; syncedIndex[j] = swapped
			:: else
			fi
		}
	}
}

#ifdef WITHOUT_CHECK_AFTER_SYNC
#define HAS_GENERATION HAS(node, CHECKED)
#define OMITS_SPLIT
#elif defined(WITHOUT_SINGLE_GENERATION)
#define HAS_GENERATION (GENERATION(appliedIndex) >= GENERATION(routeIndex))
#else
#define HAS_GENERATION (GENERATION(appliedIndex) == GENERATION(routeIndex))
#endif

#ifdef WITHOUT_MAJORITY_OF_REPORTS
#define REPORT_QUORUM (MAJORITY - 1)
#else
#define REPORT_QUORUM MAJORITY
#endif

inline stepNode() {
	if
	/* The node installs a snapshot of the right half. */
	:: HAS(node, ORPHANED) ->
		syncedIndex[node] = appliedIndex;
		CLEAR(ORPHANED)
	/* It has missed the split, and installs a snapshot of the left half. */
	:: HAS_REPLICA && appliedIndex < splitIndex ->
#ifdef WITHOUT_RETENTION
		CLEAR(STORED);
#endif
		syncedIndex[node] = splitIndex;
		SET(ORPHANED)
	/* It backfills the bytes. The learner may get them from copies that were never acknowledged. */
	:: (isWritten -> COUNT(0, STORED) >= DATA_FRAGMENTS : node == LEARNER) -> SET(STORED)
	/* It frees bytes that have no key, or learns of its removal. */
	:: !INCLUDES(appliedIndex, keyIndex) && !HAS(node, HELD) || endIndex != 0 && node == (isPromoted -> 0 : LEARNER) -> CLEAR(STORED)
#ifdef WITHOUT_CHECK_AFTER_SYNC
	:: !isWritten && GENERATION(appliedIndex) == GENERATION(routeIndex) -> SET(CHECKED)
#endif
	:: !isWritten && HAS_REPLICA && INCLUDES(appliedIndex, keyIndex) && HAS_GENERATION ->
#ifndef WITHOUT_PROVISIONAL_HOLDER
		SET(HELD);
#endif
		SET(STORED | ACKNOWLEDGED)
	:: (node != LEARNER && IS_MOVING(lastIndex) && keyIndex != 0 && !isLearnerCaughtUp && !HAS(node, REPORTED)
#ifndef WITHOUT_REPORT_AFTER_JOIN
		&& INCLUDES(appliedIndex, joinIndex) && (!HAS(node, ORPHANED) || appliedIndex == splitIndex)
#endif
		) ->
#ifndef WITHOUT_SYNC_BEFORE_REPORT
		syncedIndex[node] = appliedIndex;
#endif
		SET(REPORTED | OFFERED * HAS(node, STORED))
	/* The learner has no key, has the bytes, or knows that they were never acknowledged without it. */
	:: node == LEARNER && HAS_REPLICA && (!INCLUDES(appliedIndex, keyIndex) || HAS(node, STORED) ||
		COUNT(0, REPORTED) >= REPORT_QUORUM && COUNT(0, OFFERED) < DATA_FRAGMENTS) ->
#ifndef WITHOUT_SYNC_OF_LEARNER
		syncedIndex[node] = appliedIndex;
#endif
		isLearnerCaughtUp = true;
		clearEverywhere(REPORTED | OFFERED)
	:: else
	fi
}

inline stepWriterOrLeader() {
	if
	:: !isWritten && GENERATION(routeIndex) != GENERATION(lastIndex) ->
		routeIndex = lastIndex;
		clearEverywhere(ACKNOWLEDGED | CHECKED)
	:: (COUNT((isPromoted && INCLUDES(routeIndex, endIndex)), ACKNOWLEDGED) >= WRITE_QUORUM
#ifndef WITHOUT_QUORUM_OF_NEW_VOTERS
		&& (!IS_MOVING(routeIndex) || COUNT(1, ACKNOWLEDGED) >= WRITE_QUORUM)
#endif
		) ->
		isWritten = true;
		routeIndex = 0;
		clearEverywhere(ACKNOWLEDGED | CHECKED)
	:: keyIndex == 0 -> appendEntry(keyIndex)
#ifndef OMITS_SPLIT
	:: splitIndex == 0 -> appendEntry(splitIndex)
#endif
	:: joinIndex == 0 -> appendEntry(joinIndex)
	/* The move is completed or abandoned. */
	:: IS_MOVING(lastIndex) ->
		appendEntry(endIndex);
		isPromoted = isLearnerCaughtUp;
		clearEverywhere(REPORTED | OFFERED)
	:: else
	fi
}

active proctype Range() {
	do
	:: atomic {
		if
		:: select (node : 0 .. VOTERS);
			select (appliedIndex : syncedIndex[node] .. lastIndex);
			stepNode()
		:: stepWriterOrLeader()
		fi;
		skip;
		d_step {
			sortVoters();
			node = 0; appliedIndex = 0; i = 0; j = 0; swapped = 0;
			/* Every majority of the voters can restore an acknowledged payload. */
			assert(!isWritten || COUNT(isPromoted, STORED) - (VOTERS - MAJORITY) >= DATA_FRAGMENTS)
		}
	}
	od
}
