"""Two further rounds of `projects.py`, checked against M14 and the requests of docs/projects.md.

In the first, leo is removed, his files are adopted and discarded, and fay is hired into alpha. In the second, alpha is
closed. All of that happens during the faults. An adoption is recognized by the unique tag of its original.
"""

import time

import lib
from steps import require, run_command

GRACE_PERIOD_SECONDS = 10
NOT_PERMITTED = 5


def accept_requests(history, node):
    for request in history.run_client(node, "requests")[1].get("requests", []):
        # Only now may the roster of alpha get this member's earlier files.
        history.round_sources += [s for s in history.sources if (s.sharer, s.project) == (node.member, "alpha")]
        history.run_client(node, "requests", "accept", request["request_id"])


def list_project_files(node, project):
    return [file for file in node.get("files")["files"] if file.get("project") == project]


class LeaverRound:
    def __init__(self, history):
        self.history, self.world = history, history.world
        self.nodes = {node.name: node for node in self.world.live()}
        # The originals that an admin may have discarded without a saved adoption.
        self.abandoned_ids = set()
        for node in self.nodes.values():
            node.stop()
            node.binary = history.present_binary
            node.configure(grace_period=f"{GRACE_PERIOD_SECONDS}s")
            require(node.start(), f"{node.name} did not become ready")
        leo = history.add_node("leo")
        for source in history.sources:
            source.readers |= set() if source.project else {"leo"}
        for project in ["alpha", "beta"]:
            run_command(self.nodes["ana"], "project", "add", project, "leo")
        history.wait_for_convergence()
        history.read_rosters(self.nodes["ana"])
        self.stacks = [self.share_stack(leo, project) for project in ["alpha", "beta", None] * 2]
        self.originals = {source.file_id: source for stack in self.stacks for source in stack}
        # No command passes `--everyone` for these.
        self.withheld_ids = {source.file_id for source in self.stacks[-1]}
        history.record_readers()
        run_command(leo, "drain", "--timeout", 80)
        leo.stop()
        leo.removed = True

    def share_stack(self, leo, project):
        history, stack = self.history, []
        for _ in range(3):
            directory = f"{leo.home}/{next(self.world.counter)}"
            source, path = history.create_source(leo, project, directory, history.rng, stack[-1] if stack else None)
            options = ["--project", project] if project else ["--everyone"]
            options += ["--replaces", stack[-1].file_id] if stack else []
            source.file_id = run_command(leo, "share", path, "--tag", f"zqt{source.number:05}", *options)["file_id"]
            source.is_saved = True
            stack.append(source)
        return stack

    def change_rosters(self):
        run_command(self.nodes["ana"], "project", "add", "alpha", "fay", "--request-history")

    def list_tasks(self):
        self.history.possible_rosters["alpha"].add("fay")
        adoptions = [(self.adopt_files, self.nodes[name]) for name in ["ana", "ben", "ben2", "cy", "eve", "gus"]]
        discards = [(self.discard_files, self.nodes[name]) for name in ["ana", "hal"]]
        # ben accepts only after the checks, so until then fay must lack his earlier files.
        return adoptions + discards + [(self.accept_requests, self.nodes[name]) for name in ["ana", "cy", "dee"]]

    def accept_requests(self, node, rng):
        while not self.history.stop_event.wait(rng.expovariate(0.2)):
            accept_requests(self.history, node)

    def adopt_files(self, node, rng):
        history = self.history
        while not history.stop_event.wait(rng.expovariate(0.4)):
            stack = rng.choice(self.stacks)
            options = ["--everyone"] * (not stack[0].project and stack[0].file_id not in self.withheld_ids)
            timeout = rng.choice([0.2, 0.5, 8])
            history.round_sources += stack
            history.run_client(node, "adopt", "--from", "leo", stack[0].file_id, "--timeout", timeout, *options)
            if history.run_client(node, "adopt", "--from", "dee", "--timeout", 2)[0] == 0:
                history.report_violation("a current member's files are not adopted", node.name)
            self.check_latest_versions(node, stack)

    def discard_files(self, node, rng):
        history = self.history
        history.run_client(node, "remove", "leo", "--force")
        while not history.stop_event.wait(rng.expovariate(0.7)):
            exit_code, preview = history.run_client(node, "discard", "--from", "leo", "--dry-run")
            if exit_code == NOT_PERMITTED:
                history.run_client(node, "remove", "leo", "--force")
            if files := [file for file in preview.get("files", []) if file["adoption_id"] or "state" in file]:
                file = rng.choice(files)
                self.originals[file["file_id"]].is_retracted = True
                exit_code, reply = history.run_client(node, "discard", "--from", "leo", file["file_id"])
                history.counts["discard_under_faults"] += exit_code == 0
                # A pending adoption can fail before the command, which then reports the file as not adopted.
                has_adoption = any(it["adoption_id"] for it in [file, *reply.get("files", [])])
                if not has_adoption and "not saved yet" not in str(reply):
                    self.abandoned_ids.add(file["file_id"])
            if history.run_client(node, "discard", "--from", "dee")[0] == 0:
                history.report_violation("a current member's files are not discarded", node.name)

    def list_adoptions(self, node, source):
        tag, files = f"zqt{source.number:05}", node.get("files").get("files", [])
        return [it for it in files if tag in it.get("private_tags", it["tags"]) and it["file_id"] != source.file_id]

    def check_latest_versions(self, node, stack):
        for adoption in self.list_adoptions(node, stack[0]):
            _, digest = self.history.read_file(node, stack[0], adoption["file_id"], "--latest")
            self.history.counts["latest_of_adoption/" + ("output" if digest else "error")] += 1
            if digest not in (None, stack[-1].digest) and stack[-1].file_id not in self.abandoned_ids:
                self.history.report_violation("an adoption's latest version is the last cut", node.name, stack)

    def finish_round(self):
        history, ana, ben = self.history, self.nodes["ana"], self.nodes["ben"]
        history.run_client(ana, "remove", "leo", "--force")
        history.wait_for_convergence()
        listed_ids = ben.ids()
        permitted_ids = (self.originals.keys() - self.withheld_ids) & listed_ids
        history.round_sources += self.originals.values()
        # Only the member who has begun a stack can continue it.
        for name in ["ana", "cy", "eve", "gus", "dee", "ben"]:
            for file_id in [file_id for file_id in self.originals if file_id in permitted_ids]:
                history.run_client(self.nodes[name], "adopt", "--from", "leo", file_id, "--everyone", "--timeout", 30)
            history.wait_for_convergence()
        for source in self.originals.values():
            source.is_retracted = True
        holders = {file_id: set(self.world.holders(file_id)) - {self.world.nodes[-1]} for file_id in listed_ids}
        start_time = time.monotonic()
        is_discarded = lib.wait(lambda: history.run_client(ana, "discard", "--from", "leo")[0] == 0, 60)
        history.wait_for_convergence()
        if not is_discarded or any(self.originals.keys() & node.ids() for node in self.world.live()):
            history.report_violation("a discard hides the files on every device")
        for file_id in self.originals.keys() & listed_ids:
            holder_count = len(holders[file_id] & set(self.world.holders(file_id)))
            if holder_count < 2 and time.monotonic() - start_time < GRACE_PERIOD_SECONDS:
                history.report_violation("a discarded file keeps two copies in its grace period", file_id)

        def list_stored_ids():
            return {file_id for file_id in self.originals for node in self.world.live() if node.has_copy(file_id)}

        if not lib.wait(lambda: not list_stored_ids(), 120):
            history.report_violation("the copies of a discarded file are freed", list_stored_ids())
        for stack in self.stacks:
            self.check_latest_versions(ben, stack)
            for source in stack:
                self.check_adoptions(source)

    def check_adoptions(self, source):
        history, adoptions = self.history, self.list_adoptions(self.nodes["ben"], source)
        history.counts["adoption"] += len(adoptions)
        history.counts["abandoned_original"] += source.file_id in self.abandoned_ids
        if source.file_id in self.withheld_ids and adoptions:
            history.report_violation("no adoption goes to the whole group by omission", source)
        if not adoptions and source.file_id not in self.withheld_ids | self.abandoned_ids:
            history.report_violation("a file that was reported as adopted has an adoption", source)

        def check_reader(node):
            is_member = not source.project or node.member in history.rosters[source.project]
            exit_code, digest = history.read_file(node, source, adoption["file_id"])
            if (exit_code, digest) != ((0, source.digest) if is_member else (NOT_PERMITTED, None)):
                history.report_violation("exactly the audience reads an adoption", node.name, exit_code, source)

        for adoption in adoptions:
            if adoption.get("project") != source.project:
                history.report_violation("an adoption keeps its project", source, adoption)
            lib.parallel(check_reader, self.world.live())

    def check_hire(self):
        history, fay = self.history, self.nodes["fay"]

        def list_unreadable_files():
            return [file for file in list_project_files(fay, "alpha") if "private_name" not in file]

        history.counts["file_before_acceptance"] += len(list_unreadable_files())
        for node in self.world.live():
            accept_requests(history, node)
        history.record_readers()
        if not lib.wait(lambda: not list_unreadable_files(), 60):
            history.report_violation("after all acceptances, the hire reads every file", list_unreadable_files())


class WrapRound:
    def __init__(self, history):
        self.history, self.admin = history, history.world.nodes[0]

    def change_rosters(self):
        pass

    def list_tasks(self):
        self.history.possible_rosters["alpha"].add("fay")
        return [(self.close_project, node) for node in self.history.world.live()]

    def close_project(self, node, rng):
        while not self.history.stop_event.wait(rng.expovariate(0.2)):
            if node is self.admin:
                self.history.run_client(node, "project", "close", "alpha")
            self.accept_retractions(node)

    def accept_retractions(self, node):
        for request in self.history.run_client(node, "requests")[1].get("requests", []):
            self.history.run_client(node, "requests", "accept", request["request_id"])

    def finish_round(self):
        history = self.history
        history.run_client(self.admin, "project", "close", "alpha")
        history.wait_for_convergence()
        for node in history.world.live():
            self.accept_retractions(node)
        history.wait_for_convergence()
        for source in history.sources:
            source.is_retracted |= source.project == "alpha"
            history.counts["wrapped_file"] += bool(source.project == "alpha" and source.file_id)
        requests = run_command(self.admin, "project", "status", "alpha")["requests"]
        if files := list_project_files(self.admin, "alpha") + requests:
            history.report_violation("a wrap leaves no file and no request", files)
