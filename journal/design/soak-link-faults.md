# Cutting single links in the soak

The soak isolated only whole members, so it could not show N43 and N44.

| Option | Verdict |
|---|---|
| A filter by peer in `rpc.IsolatingNetwork` | Not built. It would add a feature to the product, and TCP's acknowledgements would still cross a one-way cut. |
| A proxy before each node | Not built. It cannot tell which member has dialed, and adds a hop to every call. |
| nftables in a network namespace, with a group ID for each member | Chosen, after an independent tester's checker. The product is unchanged. |

One more fault in a cycle would change the order of all faults of every seed, so the cuts need `-soak.cut-links`. `TestCutDropsOnlyOneDirectionOfOneLink` tests the rules.

Seed 36 ran for 5 minutes on an overloaded machine, with one cut of each of the five kinds, which dropped 878 packets. It had 400,534 calls, no safety finding and no error during a cut. Two writes took 2.01 s during the cut from a node to a mount, and one took 2.5 s while another mount was isolated, so a strict run would have failed.
