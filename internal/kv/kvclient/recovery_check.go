package kvclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/nereidfs/nereid/internal/net/certificate"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// MethodDescribeReplicas serves a wire.DescribeReplicasRequest.
var MethodDescribeReplicas = rpc.Method{ID: 43, Name: "describe replicas", Class: rpc.ClassRequest, MinimumRole: certificate.RoleWorker, CallWeight: locateCallWeight}

// MaxDescribedGroupCount limits the groups of a wire.DescribeReplicasRequest.
const MaxDescribedGroupCount = 256

// ConfirmRecoveryNumbers returns ErrAborted if the range of a group in expectedNumbers has another recovery number.
//
// It needs a majority of each range, and no leader. A recovery requires that the survivors are no majority,
// so every majority that answers includes either a recovered replica, or a node that disproves the loss.
func (r Router) ConfirmRecoveryNumbers(ctx context.Context, expectedNumbers map[uint64]uint64) error {
	check := recoveryCheck{router: r, unconfirmed: maps.Clone(expectedNumbers), confirmingNodeIDs: map[uint64][]uint64{}}
	for retry := (retryState{}); len(check.unconfirmed) > 0; {
		if err := retry.wait(ctx); err != nil {
			return fmt.Errorf("confirm the ranges of %d groups with staged bytes: %w", len(check.unconfirmed), err)
		}
		err := check.askMembers(ctx)
		if errors.Is(err, ErrAborted) {
			return err
		}
		retry.record(err)
	}
	return nil
}

// recoveryCheck is the state of one ConfirmRecoveryNumbers.
type recoveryCheck struct {
	router Router
	// unconfirmed holds the expected recovery number of each group that lacks a majority of confirmations.
	unconfirmed map[uint64]uint64
	// confirmingNodeIDs holds, by group, the nodes whose replicas have that number.
	confirmingNodeIDs map[uint64][]uint64
}

// replicaReport is the answer of one node.
type replicaReport struct {
	nodeID uint64
	routes []*wire.Route
	err    error
}

// askMembers calls each member of the unconfirmed ranges once, and returns as soon as every group is confirmed.
func (c *recoveryCheck) askMembers(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	clear(c.confirmingNodeIDs) // A recovery may have followed the answers of an earlier round.
	requests, err := c.planRequests(ctx)
	if err != nil {
		return err
	}
	reports := make(chan replicaReport, len(requests))
	for _, request := range requests {
		go func() {
			address, _ := c.router.GetAddress(request.NodeId)
			response := &wire.DescribeReplicasResponse{}
			err := c.router.client.callAddress(ctx, address, MethodDescribeReplicas, request, response)
			reports <- replicaReport{request.NodeId, response.Routes, err}
		}()
	}
	var lastError error
	for range requests {
		report := <-reports
		lastError = cmp.Or(report.err, lastError)
		if err := c.addReport(report); err != nil || len(c.unconfirmed) == 0 {
			return err
		}
	}
	// The members may have changed.
	groups := slices.Sorted(maps.Keys(c.unconfirmed))
	return cmp.Or(c.router.RefreshRoute(ctx, groups[rand.IntN(len(groups))]), lastError)
}

// planRequests names one group of each range. The next round has the ranges that exceed a request.
func (c *recoveryCheck) planRequests(ctx context.Context) (map[uint64]*wire.DescribeReplicasRequest, error) {
	requests := map[uint64]*wire.DescribeReplicasRequest{}
	for _, group := range slices.Sorted(maps.Keys(c.unconfirmed)) {
		route, err := c.router.FindRoute(ctx, group)
		if err != nil {
			return nil, err
		}
		for _, member := range route.Range.Replicas {
			request := cmp.Or(requests[member.NodeId], &wire.DescribeReplicasRequest{NodeId: member.NodeId})
			if len(request.Groups) < MaxDescribedGroupCount && !slices.ContainsFunc(request.Groups, route.Range.ContainsGroup) {
				request.Groups, requests[member.NodeId] = append(request.Groups, group), request
			}
		}
	}
	return requests, nil
}

// addReport counts the confirmations of a group in its newest known descriptor.
func (c *recoveryCheck) addReport(report replicaReport) error {
	for _, route := range report.routes {
		c.router.Routes.Insert(route)
	}
	for group, expectedNumber := range c.unconfirmed {
		newest := c.router.Routes.Find(group).GetRange()
		if newest.GetRecoveryNumber() > expectedNumber {
			return fmt.Errorf("%w: the range of group %#x has been recovered since it stored staged bytes", ErrAborted, group)
		}
		isConfirming := slices.ContainsFunc(report.routes, func(route *wire.Route) bool {
			return route.Range.ContainsGroup(group) && route.Range.GetRecoveryNumber() == expectedNumber
		})
		if isConfirming {
			c.confirmingNodeIDs[group] = append(c.confirmingNodeIDs[group], report.nodeID)
		}
		if newest != nil && newest.HasNodeMajority(func(nodeID uint64) bool { return slices.Contains(c.confirmingNodeIDs[group], nodeID) }) {
			delete(c.unconfirmed, group)
		}
	}
	return nil
}
