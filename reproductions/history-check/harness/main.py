"""Runs scenarios inside the private network and mount namespaces that the run script creates."""

import resource
import shutil
import signal
import sys
import traceback
from pathlib import Path

import faults
from cluster import Environment, run_command

SCENARIOS = faults.SCENARIOS


def run_scenarios():
    release_directory, jdk_directory, library_directory, output_directory = map(Path, sys.argv[1:5])
    if Path("/proc/net/route").read_text().count("\n") > 1:
        sys.exit("the network namespace has routes, so it is not a new one; use the run script")
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    run_command("ip", "link", "set", "lo", "up")
    Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
    failure_counts = []
    for specification in sys.argv[5:] or SCENARIOS:
        name, _, option_text = specification.partition(":")
        options = {
            key: int(value) if value.isdigit() else value for key, value in (pair.split("=") for pair in option_text.split(",") if pair)
        }
        scenario = SCENARIOS[name]
        scenario_directory = output_directory / f"{name}-{options.get('seed', 1)}"
        shutil.rmtree(scenario_directory, ignore_errors=True)
        scenario_directory.mkdir()
        print(f"=== {specification}")
        try:
            environment = Environment(release_directory, jdk_directory, library_directory, output_directory / "build", scenario_directory)
            failure_counts.append((specification, len(scenario(environment, **options))))
        except Exception:
            traceback.print_exc()
            failure_counts.append((specification, "harness error"))
    print(f"=== {failure_counts=}")
    sys.exit(any(count for _, count in failure_counts))


run_scenarios()
