/*
 * The majority rule, by which a fenced node replaces its store without an operator, while
 * two replicas of one range move through joint configurations.
 *
 * Proof can reach any node at any time. A node's store has any descriptor up to the
 * committed one. Nodes 1 and 2 may belong to another history of the cluster: such a node
 * answers as active and its reads succeed, but it takes part in no commit of this history.
 */

#define NODES 5
#define LAST_GENERATION 4
#define BIT(node) (1 << (node))
#define COUNT(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1) + ((set) >> 4 & 1))

/* The voters are {0,1,2}, then {0,1,3}, then {0,3,4}. An odd generation is joint. */
#define VOTERS(move) ((move) == 0 -> 7 : ((move) == 1 -> 11 : 25))
#define OUTGOING(generation) VOTERS((generation) / 2)
#define INCOMING(generation) VOTERS(((generation) + 1) / 2)
#define MEMBERS(generation) (OUTGOING(generation) | INCOMING(generation))
#define HAS_COUNT(set, generation, count) (COUNT((set) & OUTGOING(generation)) >= count && COUNT((set) & INCOMING(generation)) >= count)
#define HAS_MAJORITY(set, generation) HAS_COUNT(set, generation, 2)

byte committedGeneration, storedGeneration[NODES];
/* Each of these is a set of nodes. supporting has the fenced nodes on whose support a lease may still rest. */
byte foreign, fenced, supporting, replaced;
byte answers[NODES], fencedEarlier[NODES];
#define VOTING (31 & ~fenced & ~foreign)

#ifdef WITHOUT_FENCE_BEFORE_POLL
#define MAY_POLL (!(supporting & BIT(self)))
#elif defined(WITHOUT_LEASE_EXPIRY)
#define MAY_POLL (fenced & BIT(self))
#else
#define MAY_POLL (fenced & ~supporting & BIT(self))
#endif

#ifdef WITHOUT_READ
#define READS_THROUGH(peer) true
#else
#define READS_THROUGH(peer) ((foreign & BIT(peer)) || HAS_MAJORITY(VOTING | supporting, committedGeneration))
#endif

#ifdef WITHOUT_MAJORITY
#define REQUIRED_ANSWERS 1
#else
#define REQUIRED_ANSWERS 2
#endif

#define POLL(peer) d_step { \
	MAY_POLL && peer != self && (MEMBERS(storedGeneration[self]) & ~fenced & BIT(peer)) && READS_THROUGH(peer) -> \
	answers[self] = answers[self] | BIT(peer) }

proctype Node(byte self) {
end:
	do
	:: d_step { !(fenced & BIT(self)) && answers[self] == 0 && (MEMBERS(committedGeneration) & BIT(self)) -> storedGeneration[self] = committedGeneration }
	:: d_step {
		!(fenced & BIT(self)) ->
		fencedEarlier[self] = supporting; fenced = fenced | BIT(self); supporting = supporting | BIT(self)
	}
	/* Supports have one duration, so they expire in the order of the fences. */
	:: d_step { (supporting & BIT(self)) && !(supporting & fencedEarlier[self]) -> supporting = supporting & ~BIT(self); fencedEarlier[self] = 0 }
	:: POLL(0)
	:: POLL(1)
	:: POLL(2)
	:: POLL(3)
	:: POLL(4)
	:: atomic {
		(fenced & BIT(self)) && HAS_COUNT(answers[self], storedGeneration[self], REQUIRED_ANSWERS) ->
		replaced = replaced | BIT(self); answers[self] = 0; storedGeneration[self] = 0;
		/* Every committed write is on a majority of the outgoing voters, so it keeps an intact store. */
		assert(COUNT(OUTGOING(committedGeneration) & ~replaced) >= 2);
		break
	}
	od
}

init {
	byte first, second;
	atomic {
		if
		:: foreign = 0
		:: foreign = BIT(1)
		:: foreign = BIT(2)
		fi;
		/* A violation needs two replaced nodes, and fencing a third would only remove behaviors. */
		select (first : 0 .. 4);
		select (second : 0 .. 4);
		if
		:: first < second && !(foreign & (BIT(first) | BIT(second))) -> run Node(first); run Node(second)
		:: else
		fi
	}
end:
	do
	/* The outgoing voters alone commit the start of a move, so its new voter may be fenced already. */
	:: d_step { committedGeneration < LAST_GENERATION && HAS_MAJORITY(VOTING, committedGeneration) -> committedGeneration++ }
	od
}
