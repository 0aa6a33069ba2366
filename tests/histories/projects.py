"""Records a history of three overlapping projects under faults, and checks M14 and M19 to M22. Needs root.

Usage, with tests/scenarios in PYTHONPATH: projects.py BINARY EARLIER_BINARY RUN_DIRECTORY SEED ROUND_COUNT

It shares no code with `faulttest`. The rosters of alpha and beta change only between rounds, while every device
listens, so the readers of their files are known exactly. That of gamma also changes during the faults. Each name, tag
and content has a unique marker, and a device may show or store only those of the files that its member may read.
Three rounds are the minimum, and each takes about 90 s. The two rounds of `departures.py` follow them.
"""

import contextlib
import hashlib
import json
import os
import random
import re
import shutil
import subprocess
import sys
import threading
import time
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from pathlib import Path

import lib
from departures import NOT_PERMITTED, LeaverRound, WrapRound
from steps import require, run_command

PROJECTS = ["alpha", "beta", "gamma"]
ROUND_SECONDS = 25
MARKER_PATTERN = re.compile(rb"zq[ntc]\d{5}")
REPORT_COMMANDS = "list devices audit events:--since:0:--no-wait at-risk doctor status jobs recover transfers metrics"


@dataclass
class Source:
    number: int
    name: str
    project: str | None
    sharer: str
    digest: str
    readers: set = field(default_factory=set)
    # The members that must be able to read it once the group has converged.
    required_readers: set = field(default_factory=set)
    file_id: str | None = None
    is_saved: bool = False
    is_retracted: bool = False


def hash_output(path):
    return lib.sha(f"{path}/{min(os.listdir(path))}" if os.path.isdir(path) else path)


class History:
    def __init__(self, world, earlier_binary, seed):
        self.world, self.rng, self.counts = world, random.Random(seed), Counter()
        self.present_binary, self.earlier_binary = world.binary, earlier_binary
        self.sources, self.texts, self.outputs = [], defaultdict(set), []
        self.files = []
        self.rosters, self.possible_rosters, self.backups = defaultdict(set), defaultdict(set), {}
        self.stop_event, self.is_required, self.round_sources = threading.Event(), False, []

    def add_node(self, name, binary=None, **options):
        def prepare(node):
            node.binary = binary or self.present_binary
            node.command = lambda *arguments: [
                *["nsenter", "--net=" + node.ns, node.binary, "--data-dir", node.data],
                *map(str, arguments),
            ]

        return self.world.add(name, prepare=prepare, machine=name, **options)

    def report_violation(self, *detail):
        self.world.expect(False, *detail)

    def run_client(self, node, *arguments):
        """Records the markers of the reply, except those that the request has supplied."""
        exit_code, stdout, stderr = node.cli("--json", *arguments, limit=40)
        supplied = set(MARKER_PATTERN.findall(" ".join(map(str, arguments)).encode()))
        self.texts[node.name] |= set(MARKER_PATTERN.findall((stdout + stderr).encode())) - supplied
        self.counts[f"{arguments[0]}/{exit_code}"] += 1
        with contextlib.suppress(ValueError):
            return exit_code, json.loads(stdout)
        return exit_code, {}

    def create_source(self, node, project, directory, rng, previous=None):
        number = next(self.world.counter) % 100_000
        name = previous.name if previous else f"zqn{number:05}.cut"
        content = f"zqc{number:05}".encode() + rng.randbytes(rng.choice([1000, 300_000, 3 * lib.MB]))
        if rng.random() < 0.15:
            content += random.Random(0).randbytes(20 * lib.MB)
        path = Path(directory, name)
        content_path = path / f"zqc{number:05}.bin" if rng.random() < 0.25 else path
        content_path.parent.mkdir(parents=True, exist_ok=True)
        source = Source(number, name, project, node.member, hashlib.sha256(content).hexdigest())
        self.sources.append(source)
        self.round_sources.append(source)
        content_path.write_bytes(content)
        return source, path

    def share_file(self, node, rng):
        own = [s for s in self.sources if s.sharer == node.member and s.is_saved and s.project and not s.is_retracted]
        previous = rng.choice(own) if own and rng.random() < 0.4 else None
        own_projects = [project for project in PROJECTS if node.member in self.rosters[project]]
        project = previous.project if previous else rng.choice([*PROJECTS, *own_projects * 4, None, None])
        source, path = self.create_source(node, project, f"{node.home}/{next(self.world.counter)}", rng, previous)
        options = ["--project", project] if project else ["--everyone"]
        if node.binary == self.earlier_binary and not project:
            options = []
        elif previous and rng.random() < 0.7 and node.binary == self.present_binary:
            options = ["--replaces", previous.file_id]
        elif not project and self.is_required and node.binary == self.present_binary and rng.random() < 0.5:
            # No file may result, so nobody may read this one.
            source.project, options = "omitted", []
        if rng.random() < 0.2 and options:
            options += ["--to", f"project:{project}" if project and rng.random() < 0.6 else "fay,cy"]
        exit_code, reply = self.run_client(
            node, "share", path, "--tag", f"zqt{source.number:05}", "--timeout", 8, *options
        )
        source.file_id, source.is_saved = reply.get("file_id"), exit_code == 0

    def read_file(self, node, source, selector=None, *options, command="fetch"):
        path = f"{node.out}/o{next(self.world.counter)}"
        timeout = ["--timeout", 8] if command == "fetch" else []
        exit_code, _ = self.run_client(node, command, selector or source.file_id, "-o", path, *timeout, *options)
        digest = hash_output(path) if exit_code == 0 else None
        if digest:
            self.outputs.append((node, digest, source if not selector and not options else None, source.name))
            shutil.rmtree(path) if os.path.isdir(path) else os.unlink(path)
        return exit_code, digest

    def play_file(self, node, source):
        exit_code, reply = self.run_client(node, "play", source.file_id, "--no-open", "--timeout", 5)
        if exit_code == 0:
            command = ["nsenter", "--net=" + node.ns, "curl", "--noproxy", "*", "-fsm", "8", reply["url"]]
            result = subprocess.run(command, capture_output=True)
            if result.returncode == 0:
                self.counts["playback"] += 1
                self.outputs.append((node, hashlib.sha256(result.stdout).hexdigest(), source, source.name))

    def run_load(self, node, rng):
        while not self.stop_event.wait(rng.expovariate(2)):
            known = [source for source in self.sources if source.file_id]
            source, draw = rng.choice(known) if known else None, rng.random()
            if draw < 0.25 or not source:
                self.share_file(node, rng)
            elif draw < 0.5:
                self.read_file(node, source, None, *["--latest"] * (draw < 0.33))
            elif draw < 0.6:
                self.play_file(node, source)
            elif draw < 0.75:
                self.run_client(node, rng.choice(["delivery", "contents", "versions", "seed"]), source.file_id)
            elif draw < 0.8 and (retracted := [source for source in known if source.is_retracted]):
                self.read_file(node, rng.choice(retracted), command="recover")
            elif own := [source for source in known if source.sharer == node.member]:
                source = rng.choice(own)
                if draw < 0.85:
                    source.is_retracted = True
                    self.run_client(node, "retract", source.file_id, "--yes")
                elif draw < 0.92:
                    self.round_sources.append(source)
                    self.run_client(node, "reshare", source.file_id)
                else:
                    self.run_client(node, "send", source.file_id, "--to", rng.choice(["fay", "cy,dee", "site:london"]))

    def run_exports(self, node, rng):
        while not self.stop_event.wait(3):
            self.create_source(node, "beta", node.home + "/exports", rng)

    def change_gamma(self, admin, rng):
        while not self.stop_event.wait(rng.expovariate(0.2)):
            action, member = rng.choice(["add", "remove"]), rng.choice(["cy", "dee", "eve"])
            self.possible_rosters["gamma"] |= {member} if action == "add" else set()
            self.run_client(admin, "project", action, "gamma", member)

    def inject_fault(self, nodes):
        rng = self.rng
        kind = rng.choice(["partition", "partition", "kill", "kill", "pause", "restore", "rollback"])
        names = {"restore": self.backups, "rollback": ["ben2", "dee"]}.get(kind)
        node = rng.choice([node for node in nodes if not names or node.name in names])
        self.counts[f"fault/{kind}"] += 1
        if kind == "partition":
            self.world.cut(rng.sample(nodes, rng.randint(1, 5)))
            time.sleep(rng.uniform(2, 6))
            return self.world.heal()
        if kind == "pause":
            node.pause()
            time.sleep(2)
            return node.resume()
        node.stop() if kind == "rollback" else node.kill()
        if kind == "restore":
            self.scan_node(node)
            shutil.rmtree(node.data)
            lib.sh(f"cp -a {self.backups[node.name]} {node.data}")
        elif kind == "rollback":
            node.binary = self.earlier_binary
            node.start(ready=False)
            time.sleep(5)
            node.stop()
            node.binary = self.present_binary
        node.start(ready=False)

    def scan_node(self, node):
        for path in [*Path(node.data).rglob("*"), Path(self.world.logs, node.name + ".log")]:
            with contextlib.suppress(FileNotFoundError):
                if path.is_file():
                    content = path.read_bytes()
                    self.counts["scanned_bytes"] += len(content)
                    self.texts[node.name] |= set(MARKER_PATTERN.findall(content + os.fsencode(path.name)))

    def wait_for_convergence(self):
        def get_view(node):
            status, projects = node.get("status"), node.get("projects").get("projects")
            rosters = projects and [project["members"] for project in projects]
            return status.get("state"), status.get("index_digest"), str(rosters)

        def has_converged():
            views = lib.parallel(get_view, self.world.live())
            is_sealing = any(
                t["phase"] == "sealing" for n in self.world.live() for t in n.get("transfers")["transfers"]
            )
            has_one_index = {view[:2] for view in views} == {("ready", views[0][1])}
            return has_one_index and len({view[2] for view in views} - {"None"}) == 1 and not is_sealing

        require(lib.wait(has_converged, 120), "the group did not converge")

    def read_rosters(self, admin):
        self.rosters = {project["name"]: set(project["members"]) for project in admin.get("projects")["projects"]}
        self.possible_rosters = {name: members - {"hal", "fay", "gus"} for name, members in self.rosters.items()}

    def record_readers(self):
        for source in self.round_sources:
            members = {node.member for node in self.world.nodes}
            is_first = not source.readers
            source.readers |= {
                source.sharer,
                *self.possible_rosters.get(source.project, [] if source.project else members),
            }
            if is_first and source.project in ("alpha", "beta"):
                source.required_readers = set(self.rosters[source.project])
        self.round_sources = []

    def verify_node(self, node):
        for command in REPORT_COMMANDS.split():
            self.run_client(node, *command.split(":"))
        listed_ids, is_present = node.ids(), node.binary == self.present_binary
        live = [source for source in self.sources if source.file_id in listed_ids and source.is_saved]
        for source in random.Random(node.name + str(len(live))).sample(live, min(len(live), 14)):
            exit_code, digest = self.read_file(node, source)
            if node.member not in source.readers or (source.project and not is_present):
                self.counts["outsider_fetch"] += 1
                if exit_code != NOT_PERMITTED:
                    self.report_violation("an outsider's fetch exits 5", node.name, exit_code, source)
                self.run_client(node, "delivery", source.file_id)
                continue
            if node.member in source.required_readers and not digest:
                self.report_violation("a member reads a saved file", node.name, exit_code, source)
            for options in [[], ["--latest"]]:
                _, digest = self.read_file(node, source, source.name, *options)
                cuts = [other for other in live if other.name == source.name]
                self.counts["name_with_several_cuts"] += len(cuts) > 1
                # Two devices of one member can share at once, so only a later second makes a cut the later one.
                times = {file["file_id"]: file["shared_at"] for file in self.files}
                chosen = next((cut for cut in cuts if cut.digest == digest), None)
                if chosen and times[chosen.file_id] < max(times[cut.file_id] for cut in cuts):
                    self.report_violation("a name selects no older cut", node.name, options, cuts)
        self.scan_node(node)

    def check_history(self):
        readers, by_digest = defaultdict(set), {source.digest: source for source in self.sources}
        for source in self.sources:
            for marker in (source.name[:8], f"zqt{source.number:05}", f"zqc{source.number:05}"):
                readers[marker.encode()] |= source.readers
        for node in self.world.nodes:
            inbox_paths = Path(node.home, "inbox").rglob("*")
            self.texts[node.name] |= {m for path in inbox_paths for m in MARKER_PATTERN.findall(os.fsencode(path))}
            if markers := {marker for marker in self.texts[node.name] if node.member not in readers[marker]}:
                self.report_violation("a device has only its own markers", node.name, markers)
                self.texts[node.name] -= markers
        for node, digest, expected, name in self.outputs:
            source = by_digest.get(digest)
            if (
                not source
                or source.name != name
                or source is not (expected or source)
                or node.member not in source.readers
            ):
                self.report_violation("an output is the requested, permitted file", node.name, source, expected)
        self.counts["checked_output"] += len(self.outputs)
        self.outputs = []
        for source in self.sources:
            if source.is_saved and not source.is_retracted and source.file_id not in {f["file_id"] for f in self.files}:
                self.report_violation("a saved file is listed", source)

    def reject_stolen_admin(self, name, admin):
        """An admin is removed while it is cut off with eve. It changes the rosters and removes cy, and is rejected."""
        thief = self.add_node(name, admin=True)
        self.wait_for_convergence()
        self.world.cut([thief, self.world.nodes[6]])
        run_command(admin, "remove", name, "--yes", "--force")
        changes = [["add", project, "fay", name] for project in PROJECTS] + [["require", "--off"]]
        for arguments in [["project", *change] for change in changes] + [["remove", "cy", "--yes", "--force"]]:
            self.counts["thief_command"] += self.run_client(thief, *arguments)[0] in (0, 3)
        self.world.heal()
        thief.removed = True
        self.counts["unconfirmed_removal"] += bool(lib.wait(lambda: "cy" in admin.cli("unconfirmed")[1], 40))
        for node in [self.world.nodes[0], self.world.nodes[2]] * 3:
            self.share_file(node, self.rng)
        sources = self.round_sources
        self.record_readers()
        self.counts["rejection"] += self.run_client(admin, "reject", name, "--yes")[0] == 0
        # The automatic grants to cy follow the present roster, so they must arrive before the next change of it.
        owed_ids = {source.file_id for source in sources if source.is_saved and "cy" in source.required_readers}
        self.counts["owed_key"] += len(owed_ids)

        def has_owed_keys():
            files = self.world.nodes[4].get("files").get("files", [])
            return owed_ids <= {file["file_id"] for file in files if "private_name" in file}

        if not lib.wait(has_owed_keys, 90):
            self.report_violation("a reinstated member gets the keys of its projects", owed_ids)
        self.wait_for_convergence()

    def run_round(self, index, admins, extension=None):
        world, rng = self.world, self.rng
        if index % 3 == 2 and not extension:
            self.reject_stolen_admin(f"thief{index}", admins[0])
        for project in ["alpha", "beta"]:
            for member in rng.sample(["cy", "dee", "eve", "ida"], 2):
                run_command(
                    admins[0], "project", "remove" if member in self.rosters[project] else "add", project, member
                )
        if index == 1:
            run_command(admins[1], "project", "require")
            self.is_required = True
        if extension:
            extension.change_rosters()
        self.wait_for_convergence()
        self.read_rosters(admins[0])
        # The backups have this round's rosters. The scenario `restored_device_keeps_later_audience` covers older ones.
        for node in rng.sample(world.live(), 3):
            node.stop()
            self.backups[node.name] = f"{node.home}/backup-{index}"
            lib.sh(f"cp -a {node.data} {self.backups[node.name]}")
            node.start()
        tasks = [(self.run_load, node) for node in world.live()] + [(self.change_gamma, node) for node in admins]
        tasks.append((self.run_exports, world.nodes[2]))
        tasks += extension.list_tasks() if extension else []
        threads = [threading.Thread(target=task, args=(node, random.Random(rng.random()))) for task, node in tasks]
        self.stop_event.clear()
        for thread in threads:
            thread.start()
        deadline = time.monotonic() + ROUND_SECONDS
        while time.monotonic() < deadline:
            self.inject_fault(world.live())
            time.sleep(rng.uniform(0, 1))
        self.stop_event.set()
        for thread in threads:
            thread.join()
        for path in self.backups.values():
            shutil.rmtree(path)
        self.backups = {}
        self.wait_for_convergence()
        time.sleep(4)
        self.wait_for_convergence()
        if extension:
            extension.finish_round()
        # The watch may share an export of an earlier round only now.
        self.files = world.nodes[2].get("files")["files"]
        for source in [source for source in self.sources if not source.file_id]:
            self.round_sources.append(source)
            is_export = Path(world.nodes[2].home, "exports", source.name).exists()
            file = next((f for f in self.files if is_export and f.get("private_name") == source.name), {})
            source.file_id = file.get("file_id")
            self.counts["watch_share"] += bool(file)
        self.record_readers()
        lib.parallel(self.verify_node, world.live())
        self.check_history()
        world.say(f"round {index}: {len(self.sources)} sources, {len(self.files)} files")


def run_scenario(world):
    history = History(world, sys.argv[2], int(sys.argv[4]))
    ana, hal = history.add_node("ana"), history.add_node("hal", admin=True)
    ben = history.add_node("ben")
    history.add_node("ben2", device_of=ben)
    for name in ["cy", "dee", "eve", "fay"]:
        history.add_node(name)
    for name in ["gus", "ida"]:
        history.add_node(name, history.earlier_binary)
    # hal and gus are never in a project, and fay only in the last two rounds.
    for project, members in zip(PROJECTS, ["ana ben cy ida", "ben dee eve", "ana cy dee"], strict=True):
        run_command(hal, "project", "create", project)
        run_command(hal, "project", "add", project, *members.split())
    history.wait_for_convergence()
    history.read_rosters(ana)
    os.mkdir(ben.home + "/exports")
    run_command(ben, "watch", ben.home + "/exports", "--project", "beta", "--quiet-period", 1)
    for node, options in zip(world.nodes[4:9], [["--project", "alpha"], [], ["--addressed"], [], []], strict=True):
        os.mkdir(node.home + "/inbox")
        run_command(node, "subscribe", node.home + "/inbox", *options)
    round_count = int(sys.argv[5])
    for index in range(round_count):
        history.run_round(index, [ana, hal])
    history.run_round(round_count, [ana, hal], leaver_round := LeaverRound(history))
    leaver_round.check_hire()
    history.run_round(round_count + 1, [ana, hal], WrapRound(history))
    history.counts["project_file"] = sum(bool(source.project and source.file_id) for source in history.sources)
    history.counts["permitted_marker"] = sum(map(len, history.texts.values()))
    world.say(json.dumps(dict(sorted(history.counts.items()))))
    for name in [
        "outsider_fetch",
        "checked_output",
        "permitted_marker",
        "name_with_several_cuts",
        "watch_share",
        "rejection",
        "unconfirmed_removal",
        "adoption",
        "discard_under_faults",
        "file_before_acceptance",
        "wrapped_file",
    ]:
        world.expect(history.counts[name], f"the history has a case of {name}", history.counts[name])


lib.run(run_scenario, sys.argv[1], sys.argv[3])
