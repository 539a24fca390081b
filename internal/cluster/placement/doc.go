// Package placement decides which nodes hold and lead each range.
//
// # Roles
//
// The live node with the lowest ID is the coordinator. It reads the routes and
// the liveness from its gossip cache, polls the leaders for the sizes and loads of
// their ranges, calls Plan, and sends each action to the leader of its range. The
// coordinator has no durable state and needs no range to be available.
//
// Safety does not depend on there being one coordinator, or on its view. The
// leader executes an action only if the generation of the range is the planned
// one, and promotes a learner only once it has caught up. Package replication
// refuses a change after which the range would have no live majority, and any
// leader finishes a joint consensus by itself.
//
// # Planning
//
// Plan is a pure function. In order of priority, it
//
//  1. removes learners that an interrupted action left behind,
//  2. replaces voters on lost nodes and adds missing ones, the least protected range first,
//  3. replaces voters on decommissioned nodes,
//  4. gives the ranges of the coded space their code, or seals them,
//  5. spreads the voters of each range evenly over the failure domains,
//  6. relieves the nodes that have far more load than the others,
//  7. balances the replicas,
//  8. moves file bytes off nodes that have far less free space than the others, and
//  9. balances the leaders.
//
// A drained or decommissioned node receives no replica and no leadership.
//
// The metadata space and the data space are balanced separately, because one
// costs CPU and the other costs disk and network. So is the system space,
// whose few ranges serve every session. The weight of a replica is its
// size plus a constant, so empty ranges are balanced by count and full ones by bytes.
// A node's fair share of the data follows its capacity (capacity.ComputeShares).
// Of the moves that improve the weights, it takes the one that best evens out the counts.
//
// Each balancing action lowers a sum of squares over the nodes, and running
// actions count as complete. Balancing therefore ends and never reverses itself
// while the sizes and the nodes stay the same. A tolerance keeps small changes
// in size from causing moves. Unless a node was recently added, it also covers
// the imbalance that hashing causes by chance.
//
// A copyset is a set of nodes that hold a range together. Two simultaneous
// failures stop a range only if they share a copyset, so the initial layout uses
// few copysets and moves prefer the copysets that exist.
//
// Each node sends and receives at most maxCopiesPerNode replicas at a time.
//
// # Load
//
// The load of a metadata or system range is the CPU time per second that its
// leader estimates from its requests and their bytes. It consists of parts: one on
// each voter for applying the writes, and one more on the leader. A node far above the
// median first has its large ranges split. It then loses one part in each plan, by a
// transfer of leadership or by the move of a follower. If every follower of a
// range is too busy to lead it, one is first replaced by an idle node.
//
// Those actions lower the sum of the squared loads by a margin, and the balance of
// counts and bytes moves a part only to a node with far less load. Noise never
// reaches Plan (load_table.go), so the actions for a steady load end.
//
// # Merges
//
// Two neighbors merge once they have been idle, and together below a quarter of the split size,
// for MergePolicy.Delay (merge_candidates.go). The boundaries of the initial layout stay. Before it
// balances replicas, Plan moves the smaller range to the nodes, the slots and the leader of the larger (merge.go).
//
// # Pressure
//
// A saturated node gets no replica and no leadership for balance. It gets a necessary
// replica only if no other node is suitable, and then sends and receives one at a time.
// None of that delays a range that the next failure could stop. A node that stays
// saturated while most others are not gives up as much as half of its share (slowness.go).
// If its processor is the cause, it gives up the leadership of metadata within seconds (straggler.go).
//
// # The coded space
//
// It is balanced by itself, by capacity. Until the serving nodes can hold the
// cluster's code, it is an empty part of the system range. It is then split off,
// grown to one voter for each fragment, divided, and given the code.
//
// When too few nodes remain, its ranges are sealed, and maintenance rewrites
// their chunks as copies. An empty sealed range loses its code and its surplus
// voters. chooseCodingGoal decides between the two directions.
package placement
