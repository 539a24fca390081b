/*
 * A large write (package fs/content): one request stages two intents, commits at
 * the inode, and may later be overwritten, while maintenance resolves, settles
 * and collects from stale rows.
 */

#define INTENTS 2
#define MAX_STAGINGS 4
#define MAX(a, b) (a > b -> a : b)

/* The inode's range. isFenced means that the request is aborted or below the floor. */
bool isFenced;
byte commitTimestamp;
bool hasCommitRecord;
bool isReferenced[INTENTS];

/* The intents share range 0 until a split moves intent 1 to range 1. A timestamp of 0 means absent. */
byte clock[2];
byte rangeOf[INTENTS];
byte intentTimestamp[INTENTS];
bool isMarked[INTENTS];

/* Messages, and what their senders have read. */
byte stagingCount;
byte acknowledgedTimestamp[INTENTS];
bool isUnmarkConfirmed[INTENTS];
byte scannedTimestamp[INTENTS];
bool isSettled[INTENTS];
byte deletionTimestamp[INTENTS];

inline raiseClock(i, timestamp) {
	clock[rangeOf[i]] = MAX(clock[rangeOf[i]], timestamp)
}

inline deleteIntent(i) {
	intentTimestamp[i] = 0;
	isMarked[i] = false
}

inline stage(i) {
	stagingCount++;
	clock[rangeOf[i]]++;
	if
#ifdef WITHOUT_ABSENCE_GUARD
	:: true ->
#else
	:: intentTimestamp[i] == 0 ->
#endif
		intentTimestamp[i] = clock[rangeOf[i]];
		isMarked[i] = true
	:: else
	fi;
	if
	:: acknowledgedTimestamp[i] == 0 -> acknowledgedTimestamp[i] = clock[rangeOf[i]]
	:: skip
	fi
}

inline unmark(i) {
	raiseClock(i, commitTimestamp);
#ifdef WITHOUT_DUPLICATE_CHECK
	isMarked[i] = false;
#else
	isMarked[i] = isMarked[i] && intentTimestamp[i] >= commitTimestamp;
#endif
	isUnmarkConfirmed[i] = true
}

/* The second half of settle: read the commit record, and send a guarded deletion. */
inline judgeIntent(i) {
	if
	:: !hasCommitRecord || scannedTimestamp[i] >= commitTimestamp -> deletionTimestamp[i] = scannedTimestamp[i]
	:: else
	fi;
	scannedTimestamp[i] = 0;
	isSettled[i] = false
}

#ifdef WITHOUT_MARK_GUARD
#define IS_DELETABLE(i) (deletionTimestamp[i] > 0 && intentTimestamp[i] == deletionTimestamp[i])
#else
#define IS_DELETABLE(i) (deletionTimestamp[i] > 0 && intentTimestamp[i] == deletionTimestamp[i] && isMarked[i])
#endif

#ifdef WITHOUT_RESOLUTION_CONFIRMATION
#define IS_RESOLVED isUnmarkConfirmed[0]
#else
#define IS_RESOLVED (isUnmarkConfirmed[0] && isUnmarkConfirmed[1])
#endif

active proctype cluster() {
	byte i;
	/* isCollected[i]: the released extent has been processed at least once. */
	bool isCollected[INTENTS];
	do
	:: atomic {
		select(i : 0 .. 1);
		if
		:: stagingCount < MAX_STAGINGS -> stage(i)
		:: !isFenced && commitTimestamp == 0 && acknowledgedTimestamp[0] > 0 && acknowledgedTimestamp[1] > 0 ->
			commitTimestamp = MAX(acknowledgedTimestamp[0], acknowledgedTimestamp[1]) + 1;
			hasCommitRecord = true;
			isReferenced[0] = true;
			isReferenced[1] = true
		:: commitTimestamp > 0 -> unmark(i)
		:: IS_RESOLVED -> hasCommitRecord = false
		:: isMarked[i] && scannedTimestamp[i] == 0 -> scannedTimestamp[i] = intentTimestamp[i]
		:: scannedTimestamp[i] > 0 ->
#ifndef WITHOUT_DURABLE_ABORT
			isFenced = true;
#endif
			isSettled[i] = true
		:: isSettled[i] -> judgeIntent(i)
		:: IS_DELETABLE(i) -> deleteIntent(i)
		/* An overwrite or a truncation releases the extent. */
		:: isReferenced[i] = false
		:: commitTimestamp > 0 && !isReferenced[i] ->
#ifndef WITHOUT_CLOCK_RAISE
			raiseClock(i, commitTimestamp);
#endif
			deleteIntent(i);
			isCollected[i] = true
		:: rangeOf[1] == 0 ->
			rangeOf[1] = 1;
#ifndef WITHOUT_INHERITED_CLOCK
			clock[1] = clock[0]
#endif
		fi;
		i = 0;
		/* No byte of a live file is lost. */
		assert(!isReferenced[0] || intentTimestamp[0] > 0);
		assert(!isReferenced[1] || intentTimestamp[1] > 0)
	}
	:: break
	od;

	/* From any state, one round of maintenance leaves exactly the referenced intents. */
	atomic {
		for (i : 0 .. INTENTS - 1) {
			if
			:: hasCommitRecord -> unmark(i)
			:: else
			fi;
			if
			:: isMarked[i] || commitTimestamp > 0 && !isReferenced[i] && !isCollected[i] -> deleteIntent(i)
			:: else
			fi;
			assert(isReferenced[i] == (intentTimestamp[i] > 0))
		}
	}
}
