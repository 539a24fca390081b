/*
 * A write delegation (package fs/delegation): the holder sends records to the three
 * nodes of a log, checkpoints and returns, while leaders of the inode revoke and
 * answer stat, another client writes, and nodes crash, lose disks, split and move.
 *
 * A state of the file is the number of records that it includes.
 *
 * Each run adds one scenario to writes, returns and revocations. -DCOMBINED enables
 * all of them at once, and takes minutes.
 */

#ifndef RECORDS
#define RECORDS 2
#endif
#define MAX(a, b) (a > b -> a : b)
#define QUORUM(array, n) ((array[0] >= n) + (array[1] >= n) + (array[2] >= n) >= 2)
#define NONE 255

mtype = { LEASES, STATS, CHECKPOINTS, DISKS, KEYS, LOG_CHANGES };
mtype scenario;
#ifdef COMBINED
#define HAS(name) true
#else
#define HAS(name) (scenario == name)
#endif

/* The inode's range. */
mtype = { UNGRANTED, ACTIVE, ENDED };
mtype state = UNGRANTED;
byte committed;
bool isOverwritten, isPinned = true, hasLease;

/* The log's nodes. held is the last contiguous synced record, and acknowledged its highest value ever. */
bool hasKey[3] = true;
byte held[3], acknowledged[3], dropped[3];
bool isFenced[3], hasLostRecords[3];
bool hasDiskFailed;

/* The holder, and its commits that may still be delivered. */
bool isGranted, hasProposedReturn, knowsOutcome;
byte sent, completed, checkpointed;
byte proposalBase = NONE, proposalSequence;
bool proposalEnds;

/* A revocation. Its commit outlives its leader. */
byte revocationBase = NONE, revocationSequence, fencedNode = NONE;
bool isRevocationProposed;

/* A stat by another client. statFloor is the value of observed at its start. */
byte statFloor = NONE, statNode = NONE, statSequence;
bool hasTwoReplies;

/*
 * A return may be granted a successor in another log. That commit recalls no lease and waits for no fence.
 * The records of the successor are a run of this model of their own.
 */
bool hasSuccessor, wasActive;

/* The newest state that a finished call has acknowledged or shown. */
byte observed;

inline observe(sequence) {
	observed = MAX(observed, sequence);
	assert(state != ENDED || observed <= committed)
}

inline grantSuccessor() {
	/* No other client has had the file in between, and the successor continues every record that was sent. */
	assert(wasActive && committed == sent && !isOverwritten);
	hasSuccessor = true
}

inline applyChange(base, sequence, ends) {
#ifdef WITHOUT_NEW_ID_FOR_SUCCESSOR
	/* A late commit for the first log would match the successor, whose last checkpoint is 0. */
	assert(!hasSuccessor || base != 0);
#endif
	if
#ifdef WITHOUT_CHECKPOINT_NUMBER
	:: state == ACTIVE ->
#elif defined(WITHOUT_DELEGATION_ID)
	:: base == committed ->
#else
	:: state == ACTIVE && base == committed ->
#endif
		/* No record applies twice, or on top of a later write. */
		assert(sequence == base || base == committed && !isOverwritten);
		committed = sequence;
		state = (ends -> ENDED : state);
		observe(0)
	:: else
	fi
}

inline eraseRecords(i) {
	held[i] = 0;
	dropped[i] = 0;
	isFenced[i] = false
}

inline endRevocation() {
	revocationBase = NONE;
	revocationSequence = 0;
	fencedNode = NONE;
	isRevocationProposed = false
}

inline endStat() {
	statFloor = NONE;
	statNode = NONE;
	statSequence = 0;
	hasTwoReplies = false
}

#define ANSWERS(i) (hasKey[i] && !hasLostRecords[i])

#ifdef WITHOUT_KEY_CHECK
#define ACCEPTS(i) (!hasLostRecords[i] && !isFenced[i])
#else
#define ACCEPTS(i) (ANSWERS(i) && !isFenced[i])
#endif

#ifdef WITHOUT_LATE_KEY_DELETION
#define MAY_DELETE_KEY (state != ACTIVE)
#else
#define MAY_DELETE_KEY (state == ENDED)
#endif

#ifdef WITHOUT_SILENCE_AFTER_RETURN
#define MAY_SEND (isGranted && !knowsOutcome)
#else
#define MAY_SEND (isGranted && !knowsOutcome && !hasProposedReturn)
#endif

#ifdef WITHOUT_ATOMIC_LOG_CHANGE
#define MAY_GRANT_SUCCESSOR true
#else
#define MAY_GRANT_SUCCESSOR (state == ACTIVE && proposalBase == committed)
#endif

#ifdef WITHOUT_DRAIN
#define RETURNED_SEQUENCE completed
#else
#define RETURNED_SEQUENCE sent
#endif

#ifdef WITHOUT_COMMIT_BEFORE_DROP
#define DROPPABLE_SEQUENCE completed
#else
#define DROPPABLE_SEQUENCE checkpointed
#endif

#ifdef WITHOUT_MOVE_VETO
#define MAY_MOVE true
#else
#define MAY_MOVE (!hasKey[0] || !hasKey[1] || !hasKey[2])
#endif

#ifdef WITHOUT_HOLDER_LEASE
#define MAY_READ (completed == sent)
#elif defined(WITHOUT_WAIT_FOR_RECORDS)
#define MAY_READ hasLease
#else
#define MAY_READ (hasLease && completed == sent)
#endif

#ifdef WITHOUT_PIN_COVERAGE
#define MAY_UNPIN true
#else
#define MAY_UNPIN (state != ACTIVE)
#endif

#ifdef WITHOUT_ENFORCEMENT_AT_APPLY
#define MAY_OVERWRITE (state != UNGRANTED && !hasLease)
#else
#define MAY_OVERWRITE (state == ENDED && !hasLease)
#endif

#ifdef WITHOUT_STAT_QUORUM
#define IS_STAT_DURABLE true
#else
#define IS_STAT_DURABLE QUORUM(held, statSequence)
#endif

active proctype cluster() {
	byte i;
#ifndef COMBINED
	if
	:: scenario = LEASES
	:: scenario = STATS
	:: scenario = CHECKPOINTS
	:: scenario = DISKS
	:: scenario = KEYS
	:: scenario = LOG_CHANGES
	fi;
#endif
end:
	do
	/* The inode's range. A log's leader may refuse a delegation that was not granted. */
	:: d_step { state == UNGRANTED && isPinned -> state = ACTIVE; isGranted = true }
	:: d_step { state == UNGRANTED -> state = ENDED }
	:: d_step { HAS(LEASES) && state == ACTIVE -> hasLease = true }
	:: d_step { HAS(LEASES) && MAY_OVERWRITE -> isOverwritten = true }
	:: d_step { HAS(LEASES) && MAY_UNPIN -> isPinned = false }
	/* An expiry or a recall. */
	:: hasLease = false
	/* A crash, a split or a move keeps the rows, outlasts the leases, and ends the leader's calls. */
	:: d_step { !hasLease -> endRevocation(); endStat() }

	/* The holder. */
	:: d_step { MAY_SEND && sent < RECORDS -> sent++ }
	:: d_step {
		completed < sent && !knowsOutcome && QUORUM(acknowledged, completed + 1) ->
		completed++;
		assert(isPinned || completed <= committed);
		observe(completed)
	}
	:: d_step {
		HAS(CHECKPOINTS) && proposalBase == NONE && !hasProposedReturn && completed > checkpointed ->
		proposalBase = checkpointed; proposalSequence = completed
	}
	:: d_step {
		isGranted && proposalBase == NONE && !hasProposedReturn ->
		proposalBase = checkpointed; proposalSequence = RETURNED_SEQUENCE; proposalEnds = true; hasProposedReturn = true
	}
	:: d_step { proposalBase != NONE -> applyChange(proposalBase, proposalSequence, proposalEnds) }
	:: d_step {
		HAS(LOG_CHANGES) && proposalEnds && !hasSuccessor && MAY_GRANT_SUCCESSOR ->
		wasActive = state == ACTIVE;
		applyChange(proposalBase, proposalSequence, true);
		grantSuccessor();
		wasActive = false
	}
	:: d_step {
		proposalBase != NONE && !proposalEnds && committed >= proposalSequence ->
		checkpointed = proposalSequence; proposalBase = NONE; proposalSequence = 0
	}
	:: d_step {
		isGranted && state == ENDED && !knowsOutcome ->
		knowsOutcome = true;
#ifndef WITHOUT_OUTCOME
		completed = committed;
#endif
		/* The holder repeats every later record on the ordinary path. */
		assert(completed == committed);
		observe(completed)
	}
	:: d_step { isGranted && !knowsOutcome && MAY_READ -> assert(completed >= observed && !isOverwritten) }

	/* Other clients. */
	:: d_step { state == ENDED -> observe(committed) }
	:: d_step { state == ACTIVE && revocationBase == NONE -> revocationBase = committed; revocationSequence = committed }
	:: d_step { revocationBase != NONE && (!hasKey[0] || !hasKey[1] || !hasKey[2]) -> isRevocationProposed = true }
	:: d_step { isRevocationProposed -> applyChange(revocationBase, revocationSequence, true) }
	:: d_step { HAS(STATS) && state == ACTIVE && statFloor == NONE -> statFloor = observed }
	:: d_step { hasTwoReplies && IS_STAT_DURABLE -> assert(statSequence >= statFloor); observe(statSequence); endStat() }

	/* The log's nodes. */
	:: atomic {
		select(i : 0 .. 2);
		if
		:: ACCEPTS(i) && held[i] < sent ->
			held[i]++;
			acknowledged[i] = MAX(acknowledged[i], held[i])
		:: ACCEPTS(i) ->
			dropped[i] = DROPPABLE_SEQUENCE;
			held[i] = MAX(held[i], dropped[i]);
			acknowledged[i] = MAX(acknowledged[i], held[i])
		:: revocationBase != NONE && !isRevocationProposed && fencedNode != i && ANSWERS(i) ->
#ifndef WITHOUT_FENCE
			isFenced[i] = true;
#endif
			revocationSequence = (dropped[i] <= revocationBase -> MAX(revocationSequence, held[i]) : revocationSequence);
			isRevocationProposed = fencedNode != NONE;
			fencedNode = (isRevocationProposed -> NONE : i)
		:: statFloor != NONE && !hasTwoReplies && statNode != i && ANSWERS(i) ->
			statSequence = MAX(statSequence, held[i]);
			hasTwoReplies = statNode != NONE;
			statNode = (hasTwoReplies -> NONE : i)
		:: HAS(KEYS) && MAY_DELETE_KEY ->
			hasKey[i] = false;
			eraseRecords(i)
		/* The nodes are symmetric, so only node 0 loses its disk, misses a split, or is replaced. */
		:: HAS(DISKS) && i == 0 && !hasDiskFailed ->
			hasDiskFailed = true;
#ifndef WITHOUT_LOSS_REPORT
			hasLostRecords[i] = true;
#endif
			eraseRecords(i)
		:: HAS(KEYS) && i == 0 && MAY_MOVE ->
			hasKey[i] = hasKey[0] && hasKey[1] && hasKey[2];
			eraseRecords(i)
		/* A crash, and the snapshot after a missed split, keep everything that was answered. */
#ifdef WITHOUT_DURABLE_FENCE
		:: isFenced[i] = false
#endif
#ifdef WITHOUT_RECORDS_ACROSS_SPLIT
		:: i == 0 -> eraseRecords(i)
#endif
		:: skip
		fi;
		i = 0
	}
	od
}
