"""`credential retire-ca` cuts off a running mount until its next check of the credential file. The control waits for that check first.

`nereid status` on the worker renews the file, which ends the state `outdated`, but the mount keeps the former certificate in memory.
"""
import json
import time

from call_support import get_outcome
from operator_cluster import Cluster, SetupError, run_main, wait_until

CHECK_INTERVAL_SECONDS = 10


def check_calls(binary_path: str, is_control: bool) -> tuple[bool, str]:
    with Cluster(binary_path) as cluster:
        cluster.create(3)
        worker_directory, _ = cluster.add_worker()
        with open(worker_directory / "client.toml", "a") as config_file:
            config_file.write('timeout = "5s"\n')
        root = cluster.start_mount(0, config_directory=worker_directory)

        # The mount has just started, so its next check is about CHECK_INTERVAL_SECONDS away.
        cluster.run_command("credential", "replace-ca", is_checked=True)
        cluster.run_command("status", config_directory=worker_directory, is_checked=True)
        wait_until(lambda: all(entry["state"] != "outdated" for entry in json.loads(cluster.run_command("credential", "list", "--json").stdout)),
                   20, "no credential is outdated", 0.1)
        if is_control:
            time.sleep(CHECK_INTERVAL_SECONDS + 1)
        cluster.run_command("credential", "retire-ca", is_checked=True)

        outcomes, deadline = [], time.monotonic() + 15
        while time.monotonic() < deadline:
            outcomes.append(get_outcome((root / str(len(outcomes))).mkdir))
            time.sleep(0.1)
        errors = [outcome for outcome in outcomes if outcome != "success"]
        if len(errors) == len(outcomes):
            raise SetupError(f"no mkdir has succeeded: {errors}")
        refusal_count = (cluster.directory / "mount-0.log").read_text().count("CA has been replaced")
        return bool(errors) and refusal_count > 0, f"{len(outcomes)} calls, with the errors {errors}; the mount logged {refusal_count} refusals of its certificate"


run_main(check_calls)
