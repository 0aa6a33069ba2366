"""Upgrades groups of real earlier daemons, and checks O9 and I15. Needs root.

Usage, with tests/scenarios in PYTHONPATH: upgrades.py BINARY EARLIER_BINARY RUN_DIRECTORY MODE SEED

MODE `together` upgrades a stopped group of any release. `rolling` upgrades a group of `8964bde` one machine at a time,
during a crowd and further shares. Both expect the same afterwards: every file, member, rule and job is kept, nothing
is shared or delivered again, and neither a later joiner, a removed member nor a project's outsider has got a key.
"""

import json
import os
import random
import sys
import threading
import time
from pathlib import Path

import lib
from machines import Network, create_volume, cut_power, find_markers, hash_tree, select_binary
from steps import require, run_command, write_file

NOT_PERMITTED = 5
CROWD_BYTES = 300_000_000
LISTED_FIELDS = ["file_id", "name", "size_bytes", "sharer", "is_directory", "tags", "shared_at"]


class Upgrade:
    def __init__(self, world, rng):
        self.world, self.rng, self.network = world, rng, Network(world)
        self.earlier_binary = os.path.abspath(sys.argv[2])
        # The trees of the saved shares by their IDs, for the whole group and for the project.
        self.trees, self.project_trees, self.project_markers = {}, {}, set()

    def add_device(self, name, switch=None, **options):
        def prepare(node):
            select_binary(node, self.earlier_binary)
            create_volume(node)
            self.network.attach_machine(node, switch)

        return self.world.add(
            name, prepare=prepare, **options, **({"machine": name} if sys.argv[4] == "rolling" else {})
        )

    def share_source(self, node, *options, size_bytes=None):
        """Returns the ID and the tree of a saved share, or None."""
        number = next(self.world.counter)
        path = f"{self.world.dir}/sources/zqn{number:06}"
        for item in [""] if size_bytes or number % 3 else ["/a.bin", "/clips/b.bin"]:
            write_file(path + item, size_bytes or self.rng.choice([1, 200_000, 3_000_000]))
        if "--project" in options:
            self.project_markers.add(f"zqn{number:06}")
        exit_code, stdout, _ = node.cli("--json", "share", path, "--timeout", 80, *options)
        return (json.loads(stdout)["file_id"], hash_tree(path)) if exit_code == 0 else None

    def read_file(self, node, file_id, command="fetch", timeout=90):
        path = f"{node.out}/o{next(self.world.counter)}"
        exit_code = node.cli(
            command, file_id, "--output", path, *["--timeout", timeout] * (command == "fetch"), limit=120
        )[0]
        tree = hash_tree(path)
        lib.sh(f"rm -rf {path}")
        return exit_code, tree

    def list_files(self, node):
        return [{field: file[field] for field in LISTED_FIELDS} for file in run_command(node, "list")["files"]]

    def list_members(self, node):
        members = run_command(node, "members")["members"]
        return sorted((it["name"], it["member_id"], sorted(d["device_id"] for d in it["devices"])) for it in members)

    def wait_for_delivery(self, name):
        return lib.wait(lambda: os.path.exists(f"{self.subscriber.home}/inbox/{name}"), 90)

    def populate_group(self, editor_count):
        world = self.world
        self.admin, self.exporter = self.add_device("ana"), self.add_device("ben")
        self.subscriber = self.add_device("cy", site="paris")
        self.add_device("ben2", device_of=self.exporter)
        self.add_device("vault", storage_role="storage")
        for switch in "ab":
            self.network.add_switch(switch)
        for index in range(editor_count):
            self.add_device(f"editor{index}", [None, "a", "b"][index % 3])
        self.removed_node = self.add_device("gone")
        require(world.converge(), "the group did not converge")
        self.exports = self.exporter.home + "/exports"
        write_file(self.exports + "/private.bin")
        os.mkdir(self.subscriber.home + "/inbox")
        run_command(self.subscriber, "subscribe", self.subscriber.home + "/inbox", "--tag", "cuts")
        run_command(self.exporter, "watch", self.exports, "--tag", "cuts", "--quiet-period", 1)
        time.sleep(2)
        for item in ["kept.bin", "deleted.bin", "retracted.bin", "card/a.bin"]:
            write_file(f"{self.exports}/{item}", 100_000)
            require(self.wait_for_delivery(item.split("/")[0]), f"{item} was not delivered")
        os.unlink(self.subscriber.home + "/inbox/deleted.bin")
        self.trees = dict(self.share_source(node) for node in world.nodes * 3)
        self.retracted_id, self.retracted_tree = self.share_source(self.admin)
        for node, file in [(self.admin, self.retracted_id), (self.exporter, "retracted.bin")]:
            run_command(node, "retract", file, "--yes")
        require(world.converge(), "the group did not converge")
        run_command(self.admin, "remove", "gone", "--yes")
        self.removed_node.removed = True
        self.late_node, self.earlier_ids = self.add_device("late"), list(self.trees)
        run_command(self.admin, "reshare", self.earlier_ids.pop(0))
        require(world.converge(), "the group did not converge")
        self.files, self.members = self.list_files(self.admin), self.list_members(self.admin)
        self.inbox_tree = hash_tree(self.subscriber.home + "/inbox")
        self.jobs = [(job["job_id"], job["file_id"]) for job in run_command(self.subscriber, "jobs")["jobs"]]
        lib.sh("sync -f " + " ".join(node.home for node in world.nodes))

    def stop_for_upgrade(self, node):
        self.rng.choice([node.stop, node.stop, node.kill, lambda: cut_power(node)])()
        select_binary(node, self.world.binary)

    def upgrade_together(self):
        for node in self.world.nodes:
            self.stop_for_upgrade(node)
        lib.parallel(lambda node: node.start(ready=False), self.world.nodes)

    def run_sharer(self, stop_event, rng):
        while not stop_event.wait(0.5):
            node = rng.choice([node for node in self.world.nodes if node is not self.removed_node])
            is_private = node in self.roster and self.has_project and node.binary == self.world.binary
            if share := self.share_source(node, *["--project", "alpha"] * is_private):
                (self.project_trees if is_private else self.trees).update([share])

    def upgrade_during_crowd(self):
        world, stop_event = self.world, threading.Event()
        editors = [node for node in world.nodes if node.name.startswith("editor")]
        self.roster, self.has_project = [self.admin, *editors[::2]], False
        file_id, tree = self.share_source(editors[0], size_bytes=CROWD_BYTES)
        fetchers = [node for node in world.live() if node is not editors[0]]
        for node in fetchers:
            run_command(node, "fetch", file_id, "--output", node.out + "/crowd", "--no-wait")
        threads = [threading.Thread(target=self.run_sharer, args=(stop_event, random.Random(n))) for n in range(4)]
        for thread in threads:
            thread.start()
        others, interrupted_count = self.rng.sample(world.nodes[1:], len(world.nodes) - 1), 0
        for node in [*others[:3], self.admin, *others[3:]]:
            time.sleep(1)
            interrupted_count += node in fetchers and not os.path.exists(node.out + "/crowd")
            self.stop_for_upgrade(node)
            world.expect(node.start(ready=node is not self.removed_node), f"{node.name} starts")
            if node is self.admin:
                run_command(node, "project", "create", "alpha")
                run_command(node, "project", "add", "alpha", *[member.name for member in self.roster])
                self.has_project = True
        stop_event.set()
        for thread in threads:
            thread.join()
        lib.wait(lambda: all(os.path.exists(node.out + "/crowd") for node in fetchers), 300)
        failed_names = [node.name for node in fetchers if hash_tree(node.out + "/crowd") != tree]
        world.expect(not failed_names, "every job of the crowd has the right output", failed_names)
        world.expect(interrupted_count > len(fetchers) / 2, "most upgrades interrupted a job", interrupted_count)
        world.expect(self.project_trees, "the project has files", len(self.project_trees))
        for node in world.nodes:
            results = {
                file_id: self.read_file(node, file_id, timeout=30 if node in self.roster else 2)
                for file_id in self.project_trees
            }
            if node in self.roster:
                is_expected = results == {file_id: (0, tree) for file_id, tree in self.project_trees.items()}
            else:
                content = b"".join(path.read_bytes() for path in Path(node.data).glob("[ea]*/*") if path.is_file())
                content += Path(node.data, "entries.redb").read_bytes()
                is_expected = not any(tree for _, tree in results.values())
                is_expected &= not self.project_markers & set(find_markers(content))
            world.expect(
                is_expected, f"{node.name} reads the project only as a member", [it[0] for it in results.values()]
            )

    def check_group(self):
        world = self.world
        world.expect(
            lib.wait(lambda: len({node.get("status").get("index_digest") for node in world.live()}) == 1, 30),
            "one index",
        )
        new_id, new_tree = self.share_source(self.exporter)
        write_file(self.exports + "/zz-new.bin")
        world.expect(self.wait_for_delivery("zz-new.bin"), "the watch and the subscription continue")
        time.sleep(5)
        expected_exports = ["card", "deleted.bin", "kept.bin", "zz-new.bin"]
        for node in world.live():
            files = self.list_files(node)
            names = [file["name"] for file in files]
            claims = {
                "the earlier files": all(file in files for file in self.files),
                "every saved file": {*self.trees, *self.project_trees} <= {file["file_id"] for file in files},
                "no retracted file": self.retracted_id not in {file["file_id"] for file in files},
                "each source once": len(names) == len(set(names)),
                "only the exports": sorted(file["name"] for file in files if file["tags"]) == expected_exports,
                "the members": self.list_members(node) == self.members,
                "intact copies": not run_command(node, "scrub")["damaged_files"],
            }
            world.expect(all(claims.values()), f"{node.name} is whole", [it for it in claims if not claims[it]])
        inbox_tree = hash_tree(self.subscriber.home + "/inbox")
        world.expect(inbox_tree.pop("zz-new.bin", 0) and inbox_tree == self.inbox_tree, "nothing is delivered again")
        jobs = [(job["job_id"], job["file_id"]) for job in run_command(self.subscriber, "jobs")["jobs"]]
        world.expect(set(self.jobs) <= set(jobs), "the jobs are kept")
        for node in [self.admin, self.subscriber]:
            failed_ids = [file_id for file_id, tree in self.trees.items() if self.read_file(node, file_id) != (0, tree)]
            world.expect(not failed_ids, f"{node.name} fetches all {len(self.trees)} saved files", failed_ids)
        result = self.read_file(self.subscriber, self.retracted_id, "recover")
        world.expect(result == (0, self.retracted_tree), "the retracted file can be recovered", result)
        exit_codes = {self.read_file(self.late_node, file_id)[0] for file_id in self.earlier_ids}
        world.expect(exit_codes == {NOT_PERMITTED}, "the later joiner has no earlier key", exit_codes)
        reshared_id = next(iter(self.trees))
        results = [self.read_file(self.late_node, file_id) for file_id in [reshared_id, new_id]]
        world.expect(results == [(0, self.trees[reshared_id]), (0, new_tree)], "it has the reshared and the new key")
        later_ids = [new_id, *self.trees.keys() - {reshared_id, *self.earlier_ids}][:10]
        has_output = any(self.read_file(self.removed_node, file_id, timeout=1)[1] for file_id in later_ids)
        world.expect(not has_output, "the removed member reads no later file")
        has_panic = any("panicked" in path.read_text() for path in Path(world.logs).glob("*.log"))
        world.expect(not has_panic and all(node.proc.poll() is None for node in world.nodes), "no daemon has crashed")


def run_scenario(world):
    upgrade, is_rolling = Upgrade(world, random.Random(int(sys.argv[5]))), sys.argv[4] == "rolling"
    upgrade.populate_group(12 if is_rolling else 0)
    upgrade.upgrade_during_crowd() if is_rolling else upgrade.upgrade_together()
    upgrade.check_group()


lib.run(run_scenario, sys.argv[1], sys.argv[3])
