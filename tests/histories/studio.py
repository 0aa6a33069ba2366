"""Records the clients of one group that uses every feature at once, under overlapping faults. Needs root and FUSE.

Usage, with tests/scenarios in PYTHONPATH: studio.py BINARY RUN_DIRECTORY SEED ROUND_COUNT

`studio_check.py` checks the record. The group has 19 permanent machines: three sites, two switches, two gateways, and
two laptops that reach only those. In each round a hire's machines enrol, the previous hire is removed, its files are
adopted and discarded, and the sharer of a crowd fails during sealing. A round takes about two minutes.
"""

import os
import random
import shutil
import subprocess
import sys
import threading
import time
import traceback
from pathlib import Path

import homes
import lib
from deployment import get_token_path, invite_members
from machines import Network, create_volume, cut_power, shorten_id, start_daemon, stop_daemon
from sealing import attach_drive
from steps import require, run_command
from studio_clients import Clients

FAULT_SECONDS = 50
CROWD_BYTES, CROWD_READ_BYTES_PER_SECOND = 100_000_000, 10_000_000
SWITCH_MACHINES = {"a": ["ben", "cy", "dee", "eve", "fay"], "b": ["gus", "ida", "jo", "kim", "ben2"]}
ROSTERS = {"alpha": ["ana", "ben", "cy", "ida", "home1", "pia"], "beta": ["ana", "eve", "gus", "home2", "pia"]}
# dee is in alpha in every second round.
ROTATING_MEMBER = "dee"
# They share nothing, so the loss of one of their disks excuses no loss.
SERVER_NAMES = ["vault", "archive", "gate1", "gate2"]


class Studio:
    def __init__(self, world, seed, round_count):
        self.round_count = round_count
        self.world, self.rng, self.network = world, random.Random(seed), Network(world)
        self.clients, self.stop_event, self.nodes = Clients(self), threading.Event(), {}
        self.possible_audiences, self.required_audiences = {}, {}

    def prepare_machine(self, node, switch, site, is_hire=False):
        self.nodes[node.name], node.site, node.is_hire, node.has_mount = node, site, is_hire, False
        create_volume(node)
        self.network.attach_machine(node, switch)
        self.world.log("machine", node=node.name, member=node.member, site=site, switch=switch)

    def add_device(self, name, switch=None, site="london", **options):
        return self.world.add(
            name,
            site=site,
            machine=name,
            device_name=name,
            prepare=lambda node: self.prepare_machine(node, switch, site),
            **options,
        )

    def set_up(self):
        world, nodes = self.world, self.nodes
        world.settings |= {"grace_period": "30s", "repair_delay": "60s"}
        admin = self.add_device("ana")
        self.add_device("hal", admin=True)
        self.add_device("vault", storage_role="storage")
        self.add_device("archive", site="paris", storage_role="storage")
        self.add_device("pia", site="paris")
        gateways = [
            self.add_device(name, gateway="true", advertise=f"10.77.{len(world.nodes) + 1}.2")
            for name in ["gate1", "gate2"]
        ]
        for switch, names in SWITCH_MACHINES.items():
            self.network.add_switch(switch)
            for name in names:
                self.add_device(name, switch, device_of=nodes["ben"] if name == "ben2" else None)
        homes.confine_next_nodes(world, 2, gateways)
        for name in ["home1", "home2"]:
            self.add_device(name, site="home")
        for project, members in ROSTERS.items():
            run_command(admin, "project", "create", project)
            run_command(admin, "project", "add", project, *members)
        run_command(admin, "project", "require")
        require(world.converge(), "the group did not converge")
        for node in self.list_workstations():
            self.add_rule(node, "inbox", "subscribe", "--addressed")
        for name in ["gus", "home2", "fay"]:
            self.add_rule(nodes[name], "tree", "subscribe", "--preserve-paths", "--tag", "tree")
        for name, project in [("pia", "beta"), ("jo", None)]:
            nodes[name].watch_project = project
            os.mkdir(directory := nodes[name].home + ".exports")
            audience = ["--project", project] if project else ["--everyone"]
            run_command(nodes[name], "watch", directory, "--recursive", "--tag", "tree", "--quiet-period", 2, *audience)
        for name in ["ida", "home1", "kim"]:
            nodes[name].has_mount = True
            world.mounts.append(nodes[name].home + ".mount")
            self.start_programs(nodes[name])

    def add_rule(self, node, name, command, *options):
        os.mkdir(f"{node.home}/{name}")
        run_command(node, command, f"{node.home}/{name}", *options)
        self.world.log("subscription", node=node.name, directory=name)

    def list_workstations(self):
        return [node for node in self.world.nodes if node.name not in SERVER_NAMES and node.proc]

    def start_programs(self, node):
        if not node.proc:
            start_daemon(node, *["--enrollment-file"] * node.is_hire)
        if node.has_mount and (not node.mount_process or node.mount_process.poll() is not None):
            lib.wait(node.state, 20)
            command = node.command("mount", node.home + ".mount", "--cache-size", "16MB")
            with open(f"{self.world.logs}/{node.name}.log", "a") as log:
                node.mount_process = subprocess.Popen(command, stdout=log, stderr=log)

    def fail_machine(self, node, kind, seconds):
        with node.fault_lock:
            if kind == "pause":
                node.pause()
                self.stop_event.wait(seconds)
                return node.resume()
            if kind == "stop":
                lib.wait(node.state, 3)
                stop_daemon(node)
            else:
                cut_power(node) if kind == "power_loss" else node.kill()
            if kind == "empty_disk":
                self.world.fault(kind, node)
                with node.volume_lock:
                    lib.sh(f"rm -r {node.data}/entries.redb {node.data}/store && sync -f {node.home}")
            self.stop_event.wait(seconds)
            self.start_programs(node)

    def inject_machine_fault(self, _, rng):
        nodes = [node for node in self.world.nodes if node.proc]
        node = rng.choice(nodes + [self.nodes[name] for name in ["gate1", "gate2", "pia", "jo", "cy"]])
        self.fail_machine(node, rng.choice(["kill", "power_loss", "power_loss", "pause", "stop"]), rng.uniform(0, 6))

    def inject_network_fault(self, _, rng):
        nodes, node = self.world.nodes, rng.choice(self.world.nodes)
        sides = [[node], rng.sample(nodes, 8), [other for other in nodes if other.site == "paris"]]
        sides += [[other for other in nodes if other.switch == switch] for switch in SWITCH_MACHINES]
        self.network.cut_off(rng.choice(sides), lambda: self.stop_event.wait(rng.uniform(2, 12)))

    def cut_all_power(self):
        nodes = [node for node in self.world.nodes if node.proc or node.fault_lock.locked()]
        lib.parallel(lambda node: self.fail_machine(node, "power_loss", 2), nodes)

    def run_crowd(self, index, drive, rng):
        """The fetchers repeat their request after a failure of their own daemon."""
        clients, sharer = self.clients, self.nodes[["ana", "ben", "pia", "home1"][index % 4]]
        project = "alpha" if index % 3 == 2 else None
        source = clients.create_source(sharer, rng, project, CROWD_BYTES, drive.path, frame_count=12 * (index % 2))
        source["is_crowd"] = True
        drive.slow_down(CROWD_READ_BYTES_PER_SECOND)
        with sharer.fault_lock:
            require(lib.wait(sharer.state, 60), f"{sharer.name} does not answer")
            file_id = clients.start_share(sharer, source)
            require(file_id, f"{sharer.name} refused the share of the crowd")
            # The daemon syncs the source meanwhile, which resumption needs.
            time.sleep(2)

        def fetch_until_complete(node):
            deadline = time.monotonic() + FAULT_SECONDS + 150
            while time.monotonic() < deadline:
                tree = clients.fetch_file(node, None, file_id, max(1, deadline - time.monotonic()))
                if tree:
                    break
                time.sleep(1)

        members = self.required_audiences[project or ""]
        fetchers = [n for n in self.world.nodes if n.member in members and n.name not in [sharer.name, *SERVER_NAMES]]
        thread = threading.Thread(target=lib.parallel, args=(fetch_until_complete, fetchers))
        thread.start()
        time.sleep(rng.uniform(1, 5))
        is_sealing = sharer.name not in clients.list_holders(file_id)
        self.fail_machine(sharer, rng.choice(["kill", "power_loss", "stop"]), 2)
        self.world.log("crowd", file=shorten_id(file_id), is_sealing=is_sealing, fetchers=[n.name for n in fetchers])
        thread.join()

    def add_hired_machine(self, name, switch, token):
        node = self.world.create_machine(name, name.split("-")[0])
        self.prepare_machine(node, switch, "london", is_hire=True)
        os.mkdir(node.data)
        settings = {"site": "london", "device_name": name, "machine": name, **self.world.settings}
        node.settings = {"port": 26000, **settings}
        node.configure()
        get_token_path(node).write_text(token + "\n")
        lib.sh(f"sync -f {node.home}")
        self.start_programs(node)
        self.world.nodes.append(node)
        return node

    def enroll_hire(self, member, token):
        """The member approves its second machine, and not the third, which has a copy of the token."""

        def has_joined(node):
            return node.get("status", limit=5).get("member") == member

        first = self.add_hired_machine(member + "-first", "a", token)
        lib.wait(lambda: has_joined(first), 180, 1)
        second, _ = (self.add_hired_machine(f"{member}-{name}", "b", token) for name in ["second", "stranger"])

        def approve_second():
            machines = self.clients.send_request(first, "GET", "enrollment")[0].get("machines", [])
            if ids := [machine["device_id"] for machine in machines if machine["name"] == second.name]:
                self.clients.send_request(first, "POST", "enrollment/approve", machines=ids)
            return has_joined(second)

        lib.wait(approve_second, 180, 1)

    def remove_member(self, member):
        """Returns whether `member` was already removed."""
        members = self.nodes["hal"].get("members").get("members")
        is_removed = bool(members) and all(other["name"] != member for other in members)
        if not is_removed:
            self.clients.send_request(self.nodes["hal"], "POST", "remove", member=member)
        return is_removed

    def take_over_files(self, leaver, timeout):
        """Removes `leaver`, adopts its files, and discards those that have a saved adoption."""
        send_request, admin, adopter = self.clients.send_request, self.nodes["hal"], self.nodes["cy"]
        if not self.remove_member(leaver):
            return
        options = {"from": leaver, "everyone": True, "should_wait": True, "timeout_seconds": timeout}
        send_request(adopter, "POST", "adopt", **options)
        preview, _ = send_request(admin, "POST", "discard", **{"from": leaver, "is_dry_run": True})
        if ids := [file["file_id"] for file in preview.get("files", []) if file["adoption_id"]]:
            send_request(admin, "POST", "discard", **{"from": leaver, "files": ids})
        for node, route in [(admin, "discard"), (adopter, "adopt")]:
            send_request(node, "POST", route, **{"from": "fay"})

    def start_thread(self, function, *arguments):
        def run_function():
            try:
                function(*arguments)
            except Exception:
                self.world.log("tool_error", text=traceback.format_exc())

        thread = threading.Thread(target=run_function)
        thread.start()
        return thread

    def start_loop(self, operation, node, mean_seconds):
        def run_loop(rng):
            while not self.stop_event.wait(rng.expovariate(1 / mean_seconds)):
                operation(node, rng)

        return self.start_thread(run_loop, random.Random(self.rng.random()))

    def list_current_nodes(self, index):
        """The devices that are members at the end of round `index`."""
        hired_names = [f"hire{index}-first", f"hire{index}-second"]
        return [node for node in self.world.nodes if not node.is_hire or node.name in hired_names]

    def wait_for_convergence(self, index):
        def has_converged():
            replies = lib.parallel(lambda node: node.get("status", limit=5), self.list_current_nodes(index))
            states = {(reply.get("state"), reply.get("index_digest")) for reply in replies}
            return states == {("ready", replies[0].get("index_digest"))}

        return lib.wait(has_converged, 120)

    def change_audiences(self, index):
        """Rosters change only here, while every device listens, so the readers of each file are known."""
        admin, leaver = self.nodes["hal"], f"hire{index - 1}"
        permanent_members = sorted({node.member for node in self.world.nodes if not node.is_hire})
        required = {"": permanent_members, **ROSTERS}
        required["alpha"] = ROSTERS["alpha"] + [ROTATING_MEMBER] * (index % 2)
        if index:
            run_command(admin, "project", "add" if index % 2 else "remove", "alpha", ROTATING_MEMBER)
            run_command(admin, "project", "add", "alpha", leaver)
        possible = {**required, "": [*permanent_members, leaver, f"hire{index}"], "alpha": [*required["alpha"], leaver]}
        self.required_audiences, self.possible_audiences = required, possible
        require(self.wait_for_convergence(index - 1), "the group did not converge")
        self.world.log("round", index=index, required=required, possible=possible)

    def run_load(self, index, drive):
        """Returns the threads that continue after the last fault."""
        clients, nodes, rng = self.clients, self.nodes, self.rng
        for node in [node for node in self.list_current_nodes(index - 1) if node.is_hire] * 4:
            clients.share_file(node, rng)
        token = invite_members(nodes["ana"], [f"hire{index}"], 3)[f"hire{index}"]
        lib.sh("sync -f " + " ".join(node.home for node in self.world.nodes))
        self.stop_event.clear()
        threads = [self.start_loop(clients.run_workstation, node, 1) for node in self.list_workstations() * 2]
        threads += [self.start_loop(clients.read_mount, node, 0.3) for node in nodes.values() if node.has_mount]
        threads += [self.start_loop(clients.export_item, nodes[name], 3) for name in ["pia", "jo"]]
        if index:
            threads.append(self.start_loop(lambda leaver, _: self.take_over_files(leaver, 5), f"hire{index - 1}", 4))
        threads.append(self.start_thread(self.run_crowd, index, drive, random.Random(rng.random())))
        threads.append(self.start_thread(self.enroll_hire, f"hire{index}", token))
        time.sleep(2)
        fault_threads = [self.start_loop(self.inject_machine_fault, None, 1) for _ in range(3)]
        fault_threads.append(self.start_loop(self.inject_network_fault, None, 6))
        time.sleep(FAULT_SECONDS * 0.7)
        if index % 2:
            fault_threads.append(self.start_thread(self.cut_all_power))
        else:
            fault_threads.append(
                self.start_thread(self.fail_machine, nodes[rng.choice(SERVER_NAMES[:2])], "empty_disk", 1)
            )
        time.sleep(FAULT_SECONDS * 0.3)
        self.stop_event.set()
        for thread in fault_threads:
            thread.join()
        return threads

    def wait_until_idle(self, index):
        """Waits until the watches have shared every export, and no current device has a job or a download."""
        clients, nodes = self.clients, self.list_current_nodes(index)

        def is_idle(node):
            jobs, transfers = node.get("jobs").get("jobs", []), node.get("transfers").get("transfers", [])
            is_busy = any(transfer["phase"] in ("sealing", "fetching", "verifying") for transfer in transfers)
            return not is_busy and all(job["state"] not in ("queued", "running") for job in jobs)

        def has_settled():
            for name in ["pia", "jo"]:
                clients.send_request(self.nodes[name], "GET", "files")
            numbers = {source["number"] for source in clients.shares.values()}
            has_exports = all(it["number"] in numbers for it in clients.sources.values() if it["is_export"])
            return has_exports and all(lib.parallel(is_idle, nodes))

        for _ in range(2):
            time.sleep(3)
            seconds = lib.wait(has_settled, 60, 1)
        self.world.log("idle", seconds=seconds)

    def verify_round(self, index):
        clients, admin, nodes = self.clients, self.nodes["ana"], self.list_current_nodes(index)
        if index:
            # `remove` refuses while a share of the leaver has no other copy.
            is_removed = lib.wait(lambda: self.remove_member(f"hire{index - 1}"), 180, 2)
            require(is_removed, f"hire{index - 1} cannot be removed")
            for _ in range(2):
                self.take_over_files(f"hire{index - 1}", 60)
                self.wait_for_convergence(index)
                admin.get("unconfirmed", member=f"hire{index - 1}")
                clients.send_request(admin, "POST", "confirm", member=f"hire{index - 1}")
                self.wait_for_convergence(index)
            self.take_over_files(f"hire{index - 1}", 60)
        self.wait_until_idle(index)
        files = clients.send_request(admin, "GET", "files")[0]["files"]
        for file in files:
            source = clients.shares.get(file["file_id"])
            if source and file["file_id"] not in clients.saved_ids:
                sharer = self.nodes[source["node"]]
                clients.wait_until_saved(self.nodes["cy"] if sharer.is_hire else sharer, file["file_id"], 30)
        self.wait_for_convergence(index)
        time.sleep(2)
        lib.parallel(clients.record_snapshot, nodes)
        saved_ids = [file["file_id"] for file in files if file["file_id"] in clients.saved_ids]
        members = {it["name"]: [device["name"] for device in it["devices"]] for it in admin.get("members")["members"]}
        token_names = [node.name for node in nodes if get_token_path(node).exists()]
        holders = {shorten_id(file_id): clients.list_holders(file_id) for file_id in saved_ids}
        self.world.log("audit", index=index, members=members, token_names=token_names, holders=holders)
        small_ids = [file_id for file_id in saved_ids if not clients.shares[file_id].get("is_crowd")]
        fetches = {node: self.rng.sample(small_ids, 6) for node in self.list_workstations()}
        # ana is in both projects.
        fetches[admin] = saved_ids if index == self.round_count - 1 else self.rng.sample(small_ids, 20)

        def fetch_files(node):
            for file_id in fetches[node]:
                clients.fetch_file(node, None, file_id, 60 if node in nodes else 1, is_required=node in nodes)

        lib.parallel(fetch_files, fetches)
        clients.delete_outputs()

    def run_round(self, index, drive):
        self.change_audiences(index)
        threads = self.run_load(index, drive)
        self.world.log("healed")
        # Only the permanent machines count, because those of the hire may still be enrolling.
        seconds = self.wait_for_convergence(None)
        self.world.log("convergence", seconds=seconds, load=os.getloadavg()[0])
        for thread in threads:
            thread.join()
        self.verify_round(index)
        drive.speed_up()
        for path in Path(drive.path).glob("zqn*"):
            shutil.rmtree(path) if path.is_dir() else path.unlink()
        for node in self.world.nodes:
            if node.member == f"hire{index - 2}" or node.name.endswith("stranger"):
                node.kill(fault=False)
        self.world.say(f"round {index}: converged after {seconds} s, {len(self.clients.saved_ids)} saved shares")


def run_scenario(world):
    studio = Studio(world, int(sys.argv[3]), int(sys.argv[4]))
    try:
        studio.set_up()
        with attach_drive(world) as drive:
            for index in range(studio.round_count):
                studio.run_round(index, drive)
        world.log("finish")
    finally:
        studio.stop_event.set()
        for node in world.nodes:
            if node.mount_process:
                node.mount_process.kill()


lib.run(run_scenario, sys.argv[1], sys.argv[2])
