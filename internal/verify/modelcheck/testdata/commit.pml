/*
 * A multi-range transaction (package store): one request, two attempts and two
 * participant groups. Every operation is an increment, whose locks coexist, so
 * no lock conflict can hide a repeated application.
 */

#define ATTEMPTS 2
#define PARTICIPANTS 2
#define MAX_PREPARES 5
#define LOCKS (ATTEMPTS * PARTICIPANTS)
/* A lock index l names attempt l / PARTICIPANTS in participant l % PARTICIPANTS. */
#define ATTEMPT(l) (l / PARTICIPANTS)
#define GROUP(l) (l % PARTICIPANTS)
#define MAX(a, b) (a > b -> a : b)

mtype = { UNDECIDED, COMMITTED, ABORTED };

/* The anchor's range. isBelowFloor means that the floor has passed every ID. */
mtype outcome = UNDECIDED;
bool isAttemptAborted[ATTEMPTS];
byte commitRecord[ATTEMPTS];
bool isBelowFloor;
bool hasAnchorSplit;
byte anchorCount;

/* The participants share range 0 until a split moves participant 1 to range 1. */
byte clock[2];
byte rangeOf[PARTICIPANTS];
byte lockTimestamp[LOCKS];
byte participantCount[PARTICIPANTS];

/* Messages, and what coordinators have heard. */
byte prepareCount;
byte preparedTimestamp[LOCKS];
bool isCommitApplied[ATTEMPTS];
byte sentCommitTimestamp[ATTEMPTS];
bool isAbortSent[ATTEMPTS];
bool isResolutionConfirmed[LOCKS];
bool isAbortReported;

inline prepare(l) {
	prepareCount++;
	if
	:: lockTimestamp[l] == 0 ->
		clock[rangeOf[GROUP(l)]]++;
		lockTimestamp[l] = clock[rangeOf[GROUP(l)]]
	:: else
	fi;
	/* The coordinator uses one response, and the others are lost. */
	if
	:: preparedTimestamp[l] == 0 -> preparedTimestamp[l] = lockTimestamp[l]
	:: skip
	fi
}

#define IS_PREPARED(a) (preparedTimestamp[a * PARTICIPANTS] > 0 && preparedTimestamp[a * PARTICIPANTS + 1] > 0)

inline commit(a) {
	isCommitApplied[a] = true;
	if
#ifdef WITHOUT_STORED_OUTCOME
	:: outcome != ABORTED && !isBelowFloor && !isAttemptAborted[a] ->
#else
	:: outcome == UNDECIDED && !isBelowFloor && !isAttemptAborted[a] ->
#endif
		outcome = COMMITTED;
		anchorCount++;
		commitRecord[a] = MAX(preparedTimestamp[a * PARTICIPANTS], preparedTimestamp[a * PARTICIPANTS + 1]) + 1
	:: else
	fi;
	/* These are not read again, and equal values merge states. */
	preparedTimestamp[a * PARTICIPANTS] = 1;
	preparedTimestamp[a * PARTICIPANTS + 1] = 1
}

/* A waiter, a sweep or the coordinator asks the anchor, and sends the answer to the participants. */
inline settleAttempt(a) {
	if
	:: commitRecord[a] > 0 -> sentCommitTimestamp[a] = commitRecord[a]
	:: else ->
#ifndef WITHOUT_DURABLE_ABORT
		isAttemptAborted[a] = !isBelowFloor;
#endif
		isAbortSent[a] = true
	fi
}

inline resolve(l, timestamp) {
#ifndef WITHOUT_CLOCK_RAISE
	clock[rangeOf[GROUP(l)]] = MAX(clock[rangeOf[GROUP(l)]], timestamp);
#endif
	if
#ifdef WITHOUT_DUPLICATE_CHECK
	:: lockTimestamp[l] > 0 && timestamp > 0 -> participantCount[GROUP(l)]++
#else
	:: lockTimestamp[l] > 0 && lockTimestamp[l] < timestamp -> participantCount[GROUP(l)]++
#endif
	:: else
	fi;
	lockTimestamp[l] = 0
}

#ifdef WITHOUT_RESOLUTION_CONFIRMATION
#define IS_RESOLVED(a) isResolutionConfirmed[a * PARTICIPANTS]
#else
#define IS_RESOLVED(a) (isResolutionConfirmed[a * PARTICIPANTS] && isResolutionConfirmed[a * PARTICIPANTS + 1])
#endif

#define IS_PENDING(l) (lockTimestamp[l] > 0 && lockTimestamp[l] < commitRecord[ATTEMPT(l)])

/* A reader waits for a pending lock, so it sees the anchor and both participants agree. */
inline checkInvariants() {
	assert(anchorCount <= 1);
	assert(!isAbortReported || anchorCount == 0);
	assert(participantCount[0] + IS_PENDING(0) + IS_PENDING(2) == anchorCount);
	assert(participantCount[1] + IS_PENDING(1) + IS_PENDING(3) == anchorCount)
}

active proctype cluster() {
	byte l;
	do
	:: atomic {
		select(l : 0 .. 3);
		if
		:: prepareCount < MAX_PREPARES -> prepare(l)
		:: !isCommitApplied[ATTEMPT(l)] && IS_PREPARED(ATTEMPT(l)) -> commit(ATTEMPT(l))
		/* Without the guard, the else in settleAttempt would bind to this selection and never run. */
		:: true -> settleAttempt(ATTEMPT(l))
		:: sentCommitTimestamp[ATTEMPT(l)] > 0 ->
			resolve(l, sentCommitTimestamp[ATTEMPT(l)]);
			isResolutionConfirmed[l] = true
		:: isAbortSent[ATTEMPT(l)] -> resolve(l, 0)
		:: IS_RESOLVED(ATTEMPT(l)) -> commitRecord[ATTEMPT(l)] = 0
		/* The client settles a request that timed out. */
		:: outcome == UNDECIDED && !isBelowFloor -> outcome = ABORTED; isAbortReported = true
		/* Collection deletes the outcomes, but no commit record. */
		:: outcome = UNDECIDED; isAttemptAborted[0] = false; isAttemptAborted[1] = false;
#ifndef WITHOUT_FLOOR
			isBelowFloor = true
#endif
		:: !hasAnchorSplit ->
			hasAnchorSplit = true;
#ifdef WITHOUT_INHERITED_FLOOR
			isBelowFloor = false
#endif
		:: rangeOf[1] == 0 ->
			rangeOf[1] = 1;
#ifndef WITHOUT_INHERITED_CLOCK
			clock[1] = clock[0]
#endif
		fi;
		l = 0;
		checkInvariants()
	}
	:: break
	od;

	/* From any state, one sweep with no lost message leaves no lock and no record. */
	atomic {
		for (l : 0 .. LOCKS - 1) {
			resolve(l, commitRecord[ATTEMPT(l)])
		}
		commitRecord[0] = 0;
		commitRecord[1] = 0;
		checkInvariants()
	}
}
