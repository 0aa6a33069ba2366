"""The clients of `studio.py`. They record what they send and get back, and judge nothing."""

import contextlib
import glob
import json
import os
import shutil
import subprocess
import time
from pathlib import Path

import lib
from machines import find_markers, hash_bytes, hash_tree, shorten_id

SOURCE_SIZES = [20, 100_000, 100_000, 700_000, 2_500_000, 9_000_000]
SUBSCRIPTION_DIRECTORIES = ["inbox", "tree"]


class Clients:
    def __init__(self, studio):
        self.studio, self.world = studio, studio.world
        # The sources by their numbers, and by the IDs of their shares.
        self.sources, self.shares = {}, {}
        self.rows, self.retracted_ids, self.saved_ids, self.kept_outputs = set(), set(), set(), []

    def send_request(self, node, method, route, source=None, **parameters):
        start_time = self.world.now()
        reply = node.api(method, route, limit=parameters.get("timeout_seconds", 20) + 20, **parameters)
        supplied_markers = find_markers(json.dumps(parameters).encode())
        request = {"node": node.name, "route": f"{method} {route}", "start": start_time, "error": lib.err(reply)}
        request["markers"] = [it for it in find_markers(json.dumps(reply).encode()) if it not in supplied_markers]
        request["file"] = shorten_id(parameters.get("file") or reply.get("file_id"))
        request["source"] = source and source["number"]
        if route == "files":
            request["ids"] = [shorten_id(row["file_id"]) for row in reply.get("files", [])]
            self.record_rows(reply.get("files", []))
        else:
            request |= {"parameters": parameters, "reply": reply}
        return reply, self.world.log("request", **request)

    def record_rows(self, rows):
        for row in rows:
            name = row.get("private_name", row["name"])
            if (row["file_id"], name) not in self.rows:
                self.rows.add((row["file_id"], name))
                self.world.log("row", file=shorten_id(row["file_id"]), name=name, row=row)
                if markers := find_markers(name.encode()):
                    self.shares.setdefault(row["file_id"], self.sources[int(markers[0][3:])])

    def create_source(self, node, rng, project, size_bytes=None, directory=None, prefix="", frame_count=0):
        number = next(self.world.counter) % 1_000_000
        name = f"zqn{number:06}" + ("" if frame_count else ".bin")
        path = Path(directory or f"{self.world.dir}/sources", name)
        paths = [path / f"plate.{index:04}.ari" for index in range(frame_count)] or [path]
        for item_path in paths:
            item_path.parent.mkdir(parents=True, exist_ok=True)
            item_bytes = (size_bytes or rng.choice(SOURCE_SIZES)) // len(paths)
            item_path.write_bytes(f"zqc{number:06}".encode() + rng.randbytes(item_bytes))
            # A watch does not wait for further frames of a render that ended a day ago.
            os.utime(item_path, (time.time() - 86_400,) * 2)
        source = {"number": number, "name": prefix + name, "path": str(path), "node": node.name, "project": project}
        source |= {"tree": hash_tree(path), "is_export": bool(prefix)}
        self.sources[number] = source
        self.world.log("source", **source)
        return source

    def choose_recipients(self, rng, project):
        members = [member for member in self.studio.required_audiences[project or ""] if member[:4] != "hire"]
        member = rng.choice(members)
        device = rng.choice([node.name for node in self.world.nodes if node.member == member])
        choices = [[member], [f"device:{device}"], rng.sample(members, 2), ["site:paris"], ["site:home"]]
        return rng.choice(choices + [[f"project:{project}"]] * bool(project))

    def start_share(self, node, source, **options):
        audience = {"project": source["project"]} if source["project"] else {"everyone": True}
        tags = [f"zqt{source['number']:06}"]
        reply, _ = self.send_request(
            node, "POST", "share", source, path=source["path"], tags=tags, **audience, **options
        )
        if file_id := reply.get("file_id"):
            self.shares[file_id] = source
        return file_id

    def wait_until_saved(self, node, file_id, timeout):
        reply, _ = self.send_request(node, "GET", "share", file=file_id, should_wait=True, timeout_seconds=timeout)
        if reply.get("state") == "saved" and file_id not in self.saved_ids:
            self.saved_ids.add(file_id)
            self.world.log("saved", file=shorten_id(file_id), node=node.name, holders=self.list_holders(file_id))

    def list_holders(self, file_id):
        """Reads the volumes twice, because a pin can move while they are read."""

        def has_copy(node):
            with node.volume_lock:
                return node.has_copy(file_id)

        return sorted({node.name for node in self.world.nodes * 2 if has_copy(node)})

    def share_file(self, node, rng):
        own_projects = [name for name in ["alpha", "beta"] if node.member in self.studio.possible_audiences[name]]
        project = rng.choice([None, None, *own_projects * 3, rng.choice(["alpha", "beta"])])
        source = self.create_source(node, rng, project, frame_count=rng.choice([0, 0, 0, 5]))
        options = {"recipients": self.choose_recipients(rng, project)} if rng.random() < 0.3 else {}
        if file_id := self.start_share(node, source, **options):
            self.wait_until_saved(node, file_id, 6)

    def choose_file(self, rng, predicate=lambda source: True):
        """Prefers recent files."""
        should_skip_retracted = rng.random() < 0.9
        ids = [
            file_id
            for file_id, source in list(self.shares.items())
            if predicate(source) and not source.get("is_crowd")
            if not (should_skip_retracted and file_id in self.retracted_ids)
        ]
        return ids and (ids[-min(len(ids), int(rng.paretovariate(0.5)))] if rng.random() < 0.6 else rng.choice(ids))

    def fetch_file(self, node, rng, file_id=None, timeout=8, is_required=False):
        file_id, path = file_id or self.choose_file(rng), Path(node.out, f"o{next(self.world.counter)}")
        existing_tree = None
        if rng and rng.random() < 0.05:
            with node.volume_lock, open(path, "wb", buffering=0) as file:
                file.write(b"existing")
                os.fsync(file.fileno())
                existing_tree = hash_tree(path)
        _, number = self.send_request(node, "POST", "fetch", file=file_id, path=str(path), timeout_seconds=timeout)
        with node.volume_lock:
            tree = hash_tree(path)
        self.world.log("output", request=number, tree=tree, existing_tree=existing_tree, is_required=is_required)
        self.kept_outputs.append((number, path))
        return tree

    def delete_outputs(self):
        outputs, self.kept_outputs = self.kept_outputs, []
        for number, path in outputs:
            self.world.log("later_output", request=number, tree=hash_tree(path))
            shutil.rmtree(path) if path.is_dir() else path.unlink(missing_ok=True)

    def play_file(self, node, rng):
        if file_id := self.choose_file(rng, lambda source: "." in source["tree"]):
            reply, _ = self.send_request(node, "POST", "play", file=file_id, timeout_seconds=4)
            if "url" in reply:
                command = ["nsenter", "--net=" + node.ns, "curl", "--noproxy", "*", "-fsm", "6", reply["url"]]
                content = subprocess.run(command, capture_output=True).stdout
                self.record_read("play", node, file_id, self.shares[file_id]["path"], 0, len(content), content)

    def record_read(self, interface, node, file_id, source_path, offset, length, content):
        with open(source_path, "rb") as file:
            expected = os.pread(file.fileno(), length, offset)
        digests = {"digest": hash_bytes(content), "expected_digest": hash_bytes(expected)}
        self.world.log("read", interface=interface, node=node.name, file=shorten_id(file_id), size=length, **digests)

    def read_mount(self, node, rng):
        if not (file_id := self.choose_file(rng)):
            return
        source = self.shares[file_id]
        name, item = Path(source["name"]), rng.choice(list(source["tree"]))
        suffix = glob.escape(str(Path(name.parent, f"{name.name} [{shorten_id(file_id)}]", name, item)))
        source_path = Path(source["path"], item)
        offset, length = rng.randrange(source_path.stat().st_size), rng.choice([10, 100_000, 4_000_000])
        try:
            for path in glob.glob(f"{node.home}.mount/projects/*/*/{suffix}") + glob.glob(
                f"{node.home}.mount/everyone/*/{suffix}"
            ):
                with open(path, "rb") as file:
                    file.seek(offset)
                    self.record_read("mount", node, file_id, source_path, offset, length, file.read(length))
        except OSError as error:
            self.world.log("read_error", node=node.name, file=shorten_id(file_id), errno=error.errno)

    def change_own_file(self, node, rng):
        if file_id := self.choose_file(rng, lambda source: source["node"] == node.name and not source["is_export"]):
            route, options = rng.choice(["retract", "reshare", "send", "send"]), {}
            if route == "retract":
                self.retracted_ids.add(file_id)
            elif route == "send":
                options["recipients"] = self.choose_recipients(rng, self.shares[file_id]["project"])
            self.send_request(node, "POST", route, file=file_id, **options)

    def retract_foreign_file(self, node, rng):
        names = {other.name for other in self.world.nodes if other.member == node.member or other.is_hire}
        if file_id := self.choose_file(rng, lambda source: source["node"] not in names):
            self.send_request(node, "POST", "retract", file=file_id)

    def query_delivery(self, node, rng):
        """Also records which of the verified devices have an output of a subscription at that moment."""
        if not (file_id := self.choose_file(rng, lambda source: source["node"] == node.name) or self.choose_file(rng)):
            return
        reply, number = self.send_request(node, "GET", "delivery", file=file_id)
        names = [device["name"] for device in reply.get("devices", []) if device["state"] == "verified"]
        source, trees = self.shares[file_id], {}
        for other in [other for other in self.world.nodes if other.name in names]:
            with other.volume_lock:
                paths = [Path(other.home, directory, source["name"]) for directory in SUBSCRIPTION_DIRECTORIES]
                trees[other.name] = [hash_tree(path) for path in paths]
        self.world.log("delivery", request=number, verified_trees=trees)

    def send_query(self, node, rng):
        route = rng.choice(["files"] * 4 + ["transfers"] * 3 + ["devices", "at-risk", "jobs", "shares", "recoverable"])
        self.send_request(node, "GET", route)

    def manage_storage(self, node, rng):
        route = rng.choice(["seed", "unseed", "gc"])
        options = {} if route == "gc" else {"file": self.choose_file(rng)}
        self.send_request(node, "POST", route, **options, **({"timeout_seconds": 4} if route == "seed" else {}))

    def export_item(self, node, rng):
        """A file stays open for longer than the quiet period. A sequence is renamed into the tree."""
        prefix = f"{node.name}/ep{rng.randrange(2)}/day{rng.randrange(3)}/"
        source = self.create_source(node, rng, node.watch_project, prefix=prefix, frame_count=rng.choice([0, 0, 6]))
        path = Path(node.home + ".exports", source["name"])
        path.parent.mkdir(parents=True, exist_ok=True)
        if os.path.isdir(source["path"]):
            os.rename(shutil.copytree(source["path"], source["path"] + ".copy"), path)
        else:
            content = Path(source["path"]).read_bytes()
            with open(path, "wb", buffering=0) as file:
                file.write(content[:15])
                time.sleep(rng.choice([0, 3]))
                file.write(content[15:])

    def run_workstation(self, node, rng):
        weights = {self.share_file: 3, self.fetch_file: 6, self.play_file: 1, self.change_own_file: 2}
        weights |= {self.retract_foreign_file: 0.2, self.query_delivery: 2, self.send_query: 3, self.manage_storage: 1}
        operation = rng.choices(list(weights), list(weights.values()))[0]
        (operation if len(self.shares) - len(self.retracted_ids) > 3 else self.share_file)(node, rng)

    def record_snapshot(self, node):
        """Runs while no client does, and no fault."""
        for route in ["audit", "events", "jobs", "watches", "subscriptions", "transfers", "status", "diagnosis"]:
            self.send_request(node, "GET", route)
        reply, number = self.send_request(node, "GET", "files")
        public_rows = [
            {key: row[key] for key in row if not key.startswith("private_")} for row in reply.get("files", [])
        ]
        markers = set()
        for path in [*Path(node.data).rglob("*"), Path(self.world.logs, node.name + ".log")]:
            with contextlib.suppress(FileNotFoundError):
                markers |= set(find_markers(path.read_bytes())) if path.is_file() else set()
        mounted_paths = glob.glob(f"{node.home}.mount/**/*[[]????????????]", recursive=True)
        link_path = Path(node.data, "learned-link")
        self.world.log(
            "snapshot",
            node=node.name,
            request=number,
            list_digest=hash_bytes(json.dumps(public_rows).encode()),
            readable_ids=[shorten_id(row["file_id"]) for row in reply.get("files", []) if "private_name" in row],
            stored_markers=sorted(markers),
            trees={name: hash_tree(Path(node.home, name)) for name in SUBSCRIPTION_DIRECTORIES},
            stagings=list(map(str, Path(node.home).rglob(".reelswarm-staging-*"))),
            mounted_ids=[path[-13:-1] for path in mounted_paths] if node.has_mount else None,
            learned_link=link_path.read_bytes().hex() if link_path.exists() else None,
        )
