"""Runs reelswarm daemons under load and faults, then checks the recorded history. Requires root."""

import argparse
import os
import resource
import shutil
import signal
import sys
import time
import traceback
from collections.abc import Callable
from contextlib import closing
from pathlib import Path
from typing import NamedTuple

from faulttest import enrollment, gateways, relays, seals, settings, storage_growth
from faulttest.checker.report import report_history
from faulttest.driver import RandomDriver, RoundDriver
from faulttest.group import Group, create_group
from faulttest.history import HISTORY_FILE_NAME, HistoryWriter
from faulttest.leavers import LeaverDriver
from faulttest.mounts import MountDriver
from faulttest.outputs_scenario import driver as outputs
from faulttest.projects import ProjectDriver
from faulttest.theft import TheftDriver
from faulttest.turnover import driver as turnover
from faulttest.versions.driver import VersionDriver
from faulttest.volume import enter_private_mount_namespace
from faulttest.volumes import driver as volumes


class Scenario(NamedTuple):
    create_driver: Callable[[Group, int], RoundDriver]
    select_profile: Callable[[int], settings.MachineProfile]
    min_node_count: int
    max_site_count: int = 6


SCENARIOS = {
    # With one member removed and two at their quota, three machines can still hold a file shared with --copies 3.
    "random": Scenario(RandomDriver, settings.select_profile, 6),
    # It needs an admin who can be outside a project.
    "projects": Scenario(ProjectDriver, settings.select_profile, 9),
    # It needs an editor who has one device.
    "leavers": Scenario(LeaverDriver, settings.select_profile_without_quota, 8),
    # It needs a removable admin and two storage devices.
    "turnover": Scenario(turnover.TurnoverDriver, turnover.select_profile, 12),
    # It needs three editors that have one device each.
    "theft": Scenario(TheftDriver, settings.select_profile_without_quota, 12),
    # Each site has about six fetchers and six idle devices.
    "relays": Scenario(relays.RelayDriver, settings.select_profile_without_quota, 24, relays.SITE_COUNT),
    # Four machines enrol in each round, and the others run the clients.
    "enrollment": Scenario(enrollment.EnrollmentDriver, enrollment.select_profile, 12),
    # Three devices hold the sealed copies, and each of the others runs one case of a staging round.
    "outputs": Scenario(outputs.OutputDriver, outputs.select_profile, 19),
    # One device shares, three fetch, and the others run the clients of `random`.
    "seals": Scenario(seals.SealDriver, seals.select_profile, 8),
    # Four devices share, and two are storage devices.
    "versions": Scenario(VersionDriver, settings.select_profile_without_quota, 12),
    # Five have a fault of their mount in each round.
    "mounts": Scenario(MountDriver, settings.select_profile_without_quota, 8),
    # Three are storage devices, and two receive a sent file.
    "storage": Scenario(
        storage_growth.StorageGrowthDriver, storage_growth.select_profile, 9, storage_growth.SITE_COUNT
    ),
    # Two are gateways, and six are laptops.
    "gateways": Scenario(gateways.GatewayDriver, gateways.select_profile, 12, 3),
    # Two are storage devices, and eight others each run one case of a damaged staging.
    "volumes": Scenario(volumes.VolumeDriver, volumes.select_profile, 12),
}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        "python3 -m faulttest", description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("binary", type=Path, help="the reelswarm executable")
    parser.add_argument("--output-dir", type=Path, required=True, help="a new directory for the history and the logs")
    parser.add_argument("--scenario", choices=SCENARIOS, default="random", help="the kinds of round")
    parser.add_argument("--node-count", type=int, help="number of daemons, if more than the scenario's minimum")
    parser.add_argument("--duration-s", type=float, default=60, help="minimum duration")
    parser.add_argument("--min-fault-count", type=int, default=0, help="minimum number of faults")
    parser.add_argument("--seed", type=int, default=1, help="seed of the fault schedule and the workload")
    parser.add_argument("--work-dir", type=Path, default=Path("/var/tmp"), help="parent directory of the disk images")
    arguments = parser.parse_args()
    if os.geteuid():
        parser.error("network namespaces and loop devices require root")
    if not (arguments.binary.is_file() and os.access(arguments.binary, os.X_OK)):
        parser.error(f"{arguments.binary} is not an executable file")
    if not shutil.which("b3sum"):
        parser.error("b3sum is not on PATH; install the package b3sum")
    min_node_count = SCENARIOS[arguments.scenario].min_node_count
    if arguments.node_count is None:
        arguments.node_count = min_node_count
    if arguments.node_count < min_node_count:
        parser.error(f"--node-count is {arguments.node_count}, expected at least {min_node_count}")
    if (arguments.output_dir / HISTORY_FILE_NAME).exists():
        parser.error(f"{arguments.output_dir} already contains a history; choose another --output-dir")
    return arguments


def main() -> int:
    arguments = parse_arguments()
    output_directory, work_directory = arguments.output_dir, arguments.work_dir.resolve()
    output_directory.mkdir(parents=True, exist_ok=True)
    enter_private_mount_namespace()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    _, max_descriptor_count = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_descriptor_count, max_descriptor_count))
    create_driver, select_profile, _, max_site_count = SCENARIOS[arguments.scenario]
    with closing(HistoryWriter(output_directory / HISTORY_FILE_NAME)) as history:
        details = {name: getattr(arguments, name) for name in ("scenario", "seed", "node_count")}
        history.record_event("start", unix_time=time.time(), **details)
        try:
            with create_group(
                arguments.binary,
                arguments.node_count,
                work_directory,
                output_directory,
                history,
                select_profile,
                max_site_count,
            ) as group:
                create_driver(group, arguments.seed).run_rounds(arguments.duration_s, arguments.min_fault_count)
            history.record_event("finish")
        except (Exception, KeyboardInterrupt):
            # The partial history is still checked. Without a `finish` event it cannot pass.
            traceback.print_exc()
    return report_history(output_directory)


if __name__ == "__main__":
    sys.exit(main())
