"""Checks a record of `studio.py` against docs/promises.md, and exits 1 on a violation.

Usage: studio_check.py RUN_DIRECTORY
The name of each check starts with the IDs of its promises. A check that had no case fails too.
"""

import json
import math
import sys
from collections import Counter, defaultdict
from pathlib import Path

MAX_CONVERGENCE_SECONDS = 30
INDEFINITE_ERRORS = ("no_reply", "daemon_not_running")
MIN_CHECK_COUNT = 40
NO_ZONE = "00000000"


def read_records(directory):
    records = [json.loads(line) for line in Path(directory, "history.jsonl").read_text().splitlines()]
    records = [record for record in records if record["kind"] not in ("call", "reply", "usage")]
    for path in Path(directory).glob("*.log"):
        text = path.read_text(errors="replace")
        has_panic, has_token = "panicked" in text, "reelswarm-invite" in text
        records.append({"kind": "log", "n": 0, "node": path.stem, "has_panic": has_panic, "has_token": has_token})
    return records


class Checker:
    def __init__(self, records):
        self.counts, self.violations, self.records = Counter(), defaultdict(list), defaultdict(list)
        self.requests, self.routes = {}, defaultdict(list)
        for record in records:
            self.records[record["kind"]].append(record)
        for request in self.records["request"]:
            self.requests[request["n"]] = request
            self.routes[request["route"]].append(request)
        self.machines = {record["node"]: record for record in self.records["machine"]}
        self.sources = {record["number"]: record for record in self.records["source"]}
        self.rows = {record["file"]: record["row"] for record in self.records["row"]}
        self.saved_times = {record["file"]: record["t"] for record in self.records["saved"]}
        self.share_requests = {it["file"]: it for it in self.routes["POST share"] if it["file"]}
        self.file_sources = {file: self.sources[it["source"]] for file, it in self.share_requests.items()}
        for record in self.records["row"]:
            if "zqn" in record["name"]:
                self.file_sources.setdefault(record["file"], self.sources[int(record["name"].split("zqn")[1][:6])])
        self.listing_times = {}
        for request in self.routes["GET files"]:
            for file in request["ids"]:
                self.listing_times.setdefault(file, request["t"])
        self.retraction_times = {}
        for request in self.routes["POST retract"]:
            if request["error"] != "not_permitted":
                self.retraction_times.setdefault(request["file"], request["start"])

    def check(self, name, is_satisfied, *detail):
        self.counts[name] += 1
        if not is_satisfied:
            self.violations[name].append(str(detail)[:700])

    def get_member(self, node):
        return self.machines[node]["member"]

    def get_round(self, time):
        return [record for record in self.records["round"] if record["t"] <= time][-1]

    def is_adoption(self, file):
        return file in self.rows and self.rows[file]["sharer"] != self.get_member(self.file_sources[file]["node"])

    def get_share_time(self, file):
        return self.listing_times[file] if self.is_adoption(file) else self.file_sources[file]["t"]

    def is_kept(self, file, time):
        return self.saved_times.get(file, math.inf) < time < self.retraction_times.get(file, math.inf)

    def list_readers(self, file, kind, time=math.inf):
        """`kind` is "possible" or "required". Rosters change only while nothing is being sealed."""
        source, times = self.file_sources[file], [self.get_share_time(file)]
        for request in self.routes["POST reshare"]:
            is_certain = not request["error"] and request["reply"]["is_propagated"] and request["t"] < time
            if request["file"] == file and (is_certain if kind == "required" else request["start"] < time):
                times.append(request["start"])
        return {member for it in times for member in self.get_round(it)[kind][source["project"] or ""]}

    def check_outputs(self):
        first_trees = {}
        for record in self.records["output"]:
            request, tree = self.requests[record["request"]], record["tree"]
            file, member = request["file"], self.get_member(request["node"])
            expected_tree = self.file_sources[file]["tree"]
            first_trees[request["n"]] = tree
            if record["existing_tree"]:
                self.check(
                    "B19 F2 an existing file is unchanged",
                    request["error"] and tree == record["existing_tree"],
                    request,
                )
                continue
            if not request["error"]:
                self.check("B20 F1 F5 a fetch has the shared content", tree == expected_tree, request, tree)
            elif request["error"] in INDEFINITE_ERRORS:
                self.check(
                    "B18 an unacknowledged output is whole or absent", tree in ({}, expected_tree), request, tree
                )
            else:
                self.check("B18 a failed fetch writes nothing", not tree, request, tree)
            if member not in self.list_readers(file, "possible", request["t"]):
                self.check("B14 M6 M19 M20 an outsider fetches nothing", request["error"] and not tree, request)
            elif record["is_required"] and member in self.list_readers(file, "required", request["start"]):
                self.check("B16 M5 S5 L9 the audience fetches a saved file", not request["error"], request)
        for record in self.records["later_output"]:
            request, tree = self.requests[record["request"]], record["tree"]
            self.check("F1 F3 no later fault changes an output path", tree == first_trees[request["n"]], request, tree)
        for record in self.records["read"]:
            name = "F20 a mount" if record["interface"] == "mount" else "F14 playback"
            self.check(f"{name} gives the shared bytes", record["digest"] == record["expected_digest"], record)
            readers = self.list_readers(record["file"], "possible", record["t"])
            self.check("M19 F21 only the audience plays or reads", self.get_member(record["node"]) in readers, record)

    def check_secrecy(self):
        readers = {number: {self.get_member(source["node"])} for number, source in self.sources.items()}
        for file, source in self.file_sources.items():
            readers[source["number"]] |= self.list_readers(file, "possible")
        for source in self.sources.values():
            # A share can exist although its request got no reply.
            readers[source["number"]] |= set(self.get_round(source["t"])["possible"][source["project"] or ""])

        def list_leaks(node, markers):
            project_markers = [marker for marker in markers if self.sources[int(marker[3:])]["project"]]
            return [marker for marker in project_markers if self.get_member(node) not in readers[int(marker[3:])]]

        for request in self.requests.values():
            if request["markers"]:
                leaks = list_leaks(request["node"], request["markers"])
                self.check("M19 no reply has a name or tag of another project", not leaks, leaks, request)
        for record in self.records["snapshot"]:
            leaks = list_leaks(record["node"], record["stored_markers"])
            self.check("M19 no disk or log has a name or tag of another project", not leaks, record["node"], leaks)
            contents = [marker for marker in record["stored_markers"] if marker[2] == "c"]
            self.check("B2 M15 no data directory has plaintext", not contents, record["node"], contents)
        for file, row in self.rows.items():
            source = self.file_sources.get(file)
            self.check(
                "M14 M22 a file has the project of its source", source and row.get("project") == source["project"], row
            )
        for request in self.routes["POST share"]:
            project = self.sources[request["source"]]["project"] or ""
            if (
                self.get_member(request["node"]) not in self.get_round(request["start"])["possible"][project]
                and project
            ):
                self.check("M19 an outsider shares nothing in a project", request["error"], request)

    def check_index(self):
        for record in self.records["convergence"]:
            seconds = record["seconds"] or math.inf
            self.check("B12 convergence takes at most 30 s", seconds <= MAX_CONVERGENCE_SECONDS, record)
        for record in self.records["saved"]:
            has_lost_disk = any(
                fault["what"] == "empty_disk" and self.file_sources[record["file"]]["t"] < fault["t"] < record["t"]
                for fault in self.records["fault"]
            )
            if self.is_kept(record["file"], record["t"] + 0.001) and not has_lost_disk:
                self.check("B15 S1 `saved` has two copies on disk", len(record["holders"]) >= 2, record)
        for request in self.routes["POST retract"]:
            if self.get_member(request["node"]) != self.get_member(self.file_sources[request["file"]]["node"]):
                self.check(
                    "B7 only the sharer retracts", request["error"] or self.is_adoption(request["file"]), request
                )
        list_digests = {}
        for record in self.records["snapshot"]:
            request, node = self.requests[record["request"]], record["node"]
            ids, index = set(request["ids"]), self.get_round(record["t"])["index"]
            is_equal = list_digests.setdefault(index, record["list_digest"]) == record["list_digest"]
            self.check("B11 L1 all devices have one list", is_equal, node, index)
            numbers = Counter(self.file_sources[file]["number"] for file in ids if file in self.file_sources)
            for file in self.saved_times:
                if self.is_kept(file, record["t"]):
                    is_adopted = (
                        self.file_sources[file]["node"].startswith("hire")
                        and numbers[self.file_sources[file]["number"]]
                    )
                    self.check(
                        "B16 M9 M14 a saved file or its adoption is listed", file in ids or is_adopted, node, file
                    )
            for retraction in self.routes["POST retract"]:
                if not retraction["error"] and retraction["t"] < request["start"]:
                    self.check("L6 an acknowledged retraction stays", retraction["file"] not in ids, node, retraction)
            repeated_numbers = [number for number, count in numbers.items() if count > 1]
            self.check("A15 S3 M14 no source is listed twice", not repeated_numbers, node, repeated_numbers)
            self.check("F12 no staging remains", not record["stagings"], node, record["stagings"])
            if record["mounted_ids"] is not None:
                self.check_mount(record, ids)
        for record in self.records["audit"]:
            for file, holders in record["holders"].items():
                self.check(
                    "B16 S8 a saved file has two copies after a round",
                    len(holders) >= 2,
                    file,
                    holders,
                    record["index"],
                )

    def check_mount(self, snapshot, listed_ids):
        member, ids = self.get_member(snapshot["node"]), set(snapshot["mounted_ids"])
        known_ids = listed_ids & self.file_sources.keys()
        possible_ids = {file for file in known_ids if member in self.list_readers(file, "possible", snapshot["t"])}
        required_ids = {file for file in known_ids if member in self.list_readers(file, "required", snapshot["t"])}
        detail = snapshot["node"], ids - possible_ids, required_ids - ids
        self.check("F21 a mount shows exactly the readable files", required_ids <= ids <= possible_ids, *detail)

    def is_recipient(self, node, request, time):
        """`project:NAME` means the present members, so it includes each roster from the send until `time`."""
        machine, first_index = self.machines[node], self.get_round(request["start"])["index"]
        addresses = {machine["member"], f"device:{node}", f"site:{machine['site']}"}
        for record in self.records["round"][first_index : self.get_round(time)["index"] + 1]:
            addresses |= {f"project:{name}" for name, names in record["possible"].items() if machine["member"] in names}
        return bool(addresses & set(request["parameters"]["recipients"]))

    def check_subscriptions(self):
        subscriptions = {(record["node"], record["directory"]) for record in self.records["subscription"]}
        sends = [it for it in self.routes["POST send"] + self.routes["POST share"] if "recipients" in it["parameters"]]
        for record in self.records["snapshot"]:
            node, time, member = record["node"], record["t"], self.get_member(record["node"])
            possible, required = defaultdict(list), defaultdict(list)
            for request in [it for it in sends if it["start"] < time and self.is_recipient(node, it, time)]:
                file = request["file"]
                source = self.file_sources[file] if file else self.sources[request["source"]]
                if request["error"] in (None, *INDEFINITE_ERRORS):
                    possible["inbox"].append(source)
                is_due = (
                    not request["error"] and self.is_kept(file, time) and self.get_member(request["node"]) != member
                )
                # A send of a removed device may have been signed after its removal.
                if is_due and member in self.list_readers(file, "required", time) and request["node"][:4] != "hire":
                    required["inbox"].append(source)
            for source in self.sources.values():
                audience = self.get_round(source["t"])["required"][source["project"] or ""]
                if source["is_export"] and source["t"] < time and member in audience:
                    possible["tree"].append(source)
                    required["tree"].append(source)
            for directory, name in [("inbox", "C13 A4 an inbox"), ("tree", "A7 A15 A16 M22 a tree")]:
                if (node, directory) in subscriptions:
                    items = record["trees"][directory].items()
                    extra_items, missing_items = (
                        items - list_items(possible[directory]),
                        list_items(required[directory]) - items,
                    )
                    self.check(
                        f"{name} has only its files, each once and whole", not extra_items, node, time, extra_items
                    )
                    for source in required[directory]:
                        self.check(
                            f"{name} gets each of its files",
                            not list_items([source]) & missing_items,
                            node,
                            time,
                            source["name"],
                        )

    def check_deliveries(self):
        first_times = {}
        for record in self.records["output"]:
            request = self.requests[record["request"]]
            if record["tree"] and not record["existing_tree"]:
                key = request["node"], request["file"]
                first_times[key] = min(request["start"], first_times.get(key, math.inf))
        for record in self.records["delivery"]:
            request = self.requests[record["request"]]
            for node, trees in record["verified_trees"].items():
                has_output = first_times.get((node, request["file"]), math.inf) < request["t"]
                has_output |= self.file_sources[request["file"]]["tree"] in trees
                self.check(
                    "C14 a verified device has had the whole output", has_output, node, request["n"], request["file"]
                )

    def check_crowds(self):
        outputs = [(self.requests[record["request"]], record["tree"]) for record in self.records["output"]]
        for record in self.records["crowd"]:
            file = record["file"]
            if record["is_sealing"]:
                self.check("S3 an interrupted share is saved under its ID", file in self.saved_times, record)
            for node in record["fetchers"]:
                results = [(it, tree) for it, tree in outputs if (it["node"], it["file"]) == (node, file)]
                errors = {request["error"] for request, _ in results} - {None, *INDEFINITE_ERRORS}
                is_complete = any(tree for _, tree in results) and not errors
                self.check("S3 F4 L9 faults cost a crowd only time", is_complete, node, file, errors)

    def check_membership(self):
        for record in self.records["audit"]:
            hire, members = f"hire{record['index']}", record["members"]
            devices = sorted(members.get(hire, []))
            self.check(
                "M23 M24 a hire has exactly its approved machines",
                devices == [f"{hire}-first", f"{hire}-second"],
                members,
            )
            self.check("M23 no token file remains", not record["token_names"], record["token_names"])
        for request in self.routes["POST adopt"] + self.routes["POST discard"]:
            if request["parameters"]["from"][:4] != "hire":
                self.check("M14 a current member's files are refused", request["error"], request)
            elif request["route"] == "POST discard" and "files" in request["parameters"] and not request["error"]:
                for snapshot in [it for it in self.records["snapshot"] if it["t"] > request["t"]]:
                    ids = {file[:12] for file in request["parameters"]["files"]}
                    is_listed = ids & set(self.requests[snapshot["request"]]["ids"])
                    self.check("M14 a discarded file is not listed", not is_listed, snapshot["node"], request)

    def check_processes(self):
        for record in self.records["log"]:
            self.check(
                "O3 M15 no log has a panic or a token", not record["has_panic"] and not record["has_token"], record
            )
        for record in self.records["exit"]:
            self.check("O3 SIGTERM exits 0", record["code"] == 0, record)
        self.check("O3 no daemon exits by itself", not self.records["crash"], self.records["crash"])
        self.check(
            "the tool finished without an error",
            self.records["finish"] and not self.records["tool_error"],
            self.records["tool_error"],
        )

    def run_checks(self):
        self.check_outputs()
        self.check_secrecy()
        self.check_index()
        self.check_subscriptions()
        self.check_deliveries()
        self.check_crowds()
        self.check_membership()
        self.check_processes()
        self.check("every check has a case", len(self.counts) >= MIN_CHECK_COUNT, len(self.counts))
        return self.violations

    def summarize_history(self):
        transfers = [it for request in self.routes["GET transfers"] for it in request["reply"].get("transfers", [])]
        # The record `learned-link` has a version byte, and then the zone.
        zones = {it["node"]: it["learned_link"][2:10] for it in self.records["snapshot"] if it["learned_link"]}
        return {
            "requests": len(self.requests),
            "faults": Counter(record["what"] for record in self.records["fault"]),
            "saved_shares": len(self.saved_times),
            "adoptions": sum(map(self.is_adoption, self.file_sources)),
            "mount_errors": Counter(record["errno"] for record in self.records["read_error"]),
            "bottlenecks": Counter(it["bottleneck"] for it in transfers if it["bottleneck"]),
            "zone_sizes": sorted(Counter(zone for zone in zones.values() if zone != NO_ZONE).values()),
            "convergence_seconds": [record["seconds"] for record in self.records["convergence"]],
        }


def list_items(sources):
    """Returns the relative path and the digest of each file that a subscription writes for `sources`."""
    return {(str(Path(source["name"], item)), digest) for source in sources for item, digest in source["tree"].items()}


if __name__ == "__main__":
    checker = Checker(read_records(sys.argv[1]))
    violations = checker.run_checks()
    for check_name, case_count in sorted(checker.counts.items()):
        print(f"{case_count:7} {len(violations.get(check_name, [])) or 'ok':>5}  {check_name}")
        for text in violations.get(check_name, [])[:3]:
            print(f"{'':15}{text}")
    print(json.dumps(checker.summarize_history()))
    sys.exit(bool(violations))
