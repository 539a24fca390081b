# N59: a repeated `join` left the machine unusable

Found by an independent test of the Go client and the commands.

## How it showed

`join` succeeded although it kept a revoked credential while the nodes were silent, wrote a credential that `client.toml` does not name, or reset `data_directory`.

## Cause

No answer counted as acceptance, and `join` read neither configuration file.

## Fix

A credential is kept only after a node has accepted it. `join` takes the credential's path, the data directory and the advertised address from the existing configuration unless a flag sets them.

Cost: a repeated `join` fails while no node answers.

## Test

`TestRepeatedJoinReplacesTheConfiguredRevokedCredential` and `TestRepeatedJoinKeepsTheDataDirectory`.

That fix took an empty flag for an omitted one, so `--advertise-address ""` could not clear the setting. It now can, like `--engine-directory` and `--failure-domain` (`TestRepeatedJoinClearsOnlyTheSettingsWithAnEmptyFlag`).
