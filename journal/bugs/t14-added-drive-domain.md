# T14: an added drive got another failure domain

Found by an independent test of the operator's tools.

## How it showed

The drives of a server had `failure_domain` in their `node.toml`. A drive that was added later got the host as its domain, so 12 ranges lost their majority with that one server.

## Cause

`join --drives` took the domain only from its flag.

## Fix

Without the flag it takes that of the existing drives, and refuses if those differ.

## Test

`TestAddedDriveKeepsTheServersDomainAndEngines`.
