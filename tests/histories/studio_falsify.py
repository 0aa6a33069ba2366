"""Shows that `studio_check.py` can fail: falsifies one record at a time, and expects the named check to notice.

Usage: studio_falsify.py RUN_DIRECTORY
"""

import sys

from studio_check import Checker, read_records

WRONG_TREE = {".": "0" * 64}


def list_falsifications(checker):
    """Returns the start of a check's name, a record, and the fields that replace those of the record."""
    requests, records = checker.requests, checker.records

    def find_record(kind, predicate=lambda record: True):
        return next(record for record in reversed(records[kind]) if predicate(record))

    def find_output(error, has_existing_file=False):
        def is_match(record):
            return requests[record["request"]]["error"] == error and bool(record["existing_tree"]) == has_existing_file

        return find_record("output", is_match)

    def find_request(route, predicate):
        return find_record("request", lambda record: record["route"] == route and predicate(record))

    def change_tree(snapshot, directory, tree):
        return snapshot, {"trees": {**snapshot["trees"], directory: tree}}

    # hal is in no project.
    outsider = find_record("snapshot", lambda record: record["node"] == "hal")
    listing = requests[outsider["request"]]
    kept_ids = [
        file for file in listing["ids"] if checker.is_kept(file, outsider["t"]) and not checker.is_adoption(file)
    ]
    private_id = next(file for file in kept_ids if checker.file_sources[file]["project"])
    number, audit = checker.file_sources[private_id]["number"], find_record("audit")
    required_output = find_record(
        "output", lambda it: it["is_required"] and requests[it["request"]]["node"] == "ana" and it["tree"]
    )
    retraction = find_request("POST retract", lambda request: not request["error"])
    discard = find_request("POST discard", lambda request: not request["error"] and "files" in request["parameters"])
    inbox = max(records["snapshot"], key=lambda record: len(record["trees"]["inbox"]))
    tree = find_record("snapshot", lambda record: record["node"] == "gus")
    mount = find_record("snapshot", lambda record: record["node"] == "kim")
    row = find_record("row", lambda record: record["file"] == private_id)
    refusal = find_request(
        "POST share", lambda request: request["error"] == "not_permitted" and request["node"][:4] != "hire"
    )
    saved = find_record(
        "saved",
        lambda record: checker.is_kept(record["file"], outsider["t"]) and record["t"] < records["fault"][0]["t"],
    )
    return [
        ("B20", find_output(None), {"tree": WRONG_TREE}),
        ("B18 a failed", find_output("timeout"), {"tree": WRONG_TREE}),
        ("B18 an unacknowledged", find_output("no_reply"), {"tree": WRONG_TREE}),
        ("B19", find_output("output_exists", True), {"tree": WRONG_TREE}),
        ("F1 F3", find_record("later_output", lambda record: record["tree"]), {"tree": {}}),
        ("B14", requests[required_output["request"]], {"node": "hal", "file": private_id}),
        ("B16 M5", requests[required_output["request"]], {"error": "timeout"}),
        ("F20", find_record("read", lambda record: record["interface"] == "mount"), {"digest": ""}),
        ("F14", find_record("read", lambda record: record["interface"] == "play"), {"digest": ""}),
        ("M19 F21", find_record("read"), {"node": "hal", "file": private_id}),
        ("M19 no reply", listing, {"markers": [f"zqt{number:06}"]}),
        ("M19 no disk", outsider, {"stored_markers": [f"zqn{number:06}"]}),
        ("M19 an outsider", refusal, {"error": None}),
        ("B2 M15", inbox, {"stored_markers": [f"zqc{number:06}"]}),
        ("M14 M22", row, {"row": {**row["row"], "project": None}}),
        ("B12", find_record("convergence"), {"seconds": 30.5}),
        ("B15", saved, {"holders": ["ana"]}),
        ("B7", retraction, {"node": "vault"}),
        ("B11", outsider, {"list_digest": ""}),
        ("B16 M9", listing, {"ids": [file for file in listing["ids"] if file != private_id]}),
        ("L6", listing, {"ids": [*listing["ids"], retraction["file"]]}),
        ("M14 a discarded", listing, {"ids": [*listing["ids"], discard["parameters"]["files"][0][:12]]}),
        (
            "A15 S3",
            listing,
            {"ids": [*listing["ids"], *filter(checker.is_adoption, checker.rows), *checker.saved_times]},
        ),
        ("F12", outsider, {"stagings": [".reelswarm-staging-1"]}),
        ("F21", mount, {"mounted_ids": [*mount["mounted_ids"], private_id]}),
        ("F21", mount, {"mounted_ids": []}),
        ("B16 S8", audit, {"holders": {private_id: ["vault"]}}),
        ("C13 A4 an inbox has", *change_tree(inbox, "inbox", tree["trees"]["tree"])),
        ("C13 A4 an inbox gets", *change_tree(inbox, "inbox", {})),
        ("A7 A15 A16 M22 a tree has", *change_tree(tree, "tree", dict.fromkeys(tree["trees"]["tree"], ""))),
        ("A7 A15 A16 M22 a tree gets", *change_tree(tree, "tree", dict([*tree["trees"]["tree"].items()][1:]))),
        ("C14", find_record("delivery"), {"verified_trees": {"vault": []}}),
        ("S3 an interrupted", find_record("crowd"), {"file": "0" * 12, "is_sealing": True}),
        ("S3 F4", find_record("crowd"), {"fetchers": ["vault"]}),
        ("M23 M24", audit, {"members": {name: [*names, "stranger"] for name, names in audit["members"].items()}}),
        ("M23 no token", audit, {"token_names": ["hire0-first"]}),
        ("M14 a current", find_request("POST adopt", lambda it: it["parameters"]["from"] == "fay"), {"error": None}),
        ("O3 M15", find_record("log"), {"has_panic": True}),
        ("O3 SIGTERM", find_record("exit"), {"code": 101}),
        ("O3 no daemon", find_record("exit"), {"kind": "crash"}),
    ]


def count_violations(records, prefix):
    return sum(len(texts) for name, texts in Checker(records).run_checks().items() if name.startswith(prefix))


if __name__ == "__main__":
    history = read_records(sys.argv[1])
    falsifications, missed_prefixes = list_falsifications(Checker(history)), []
    for check_prefix, original, fields in falsifications:
        falsified = [{**record, **fields} if record is original else record for record in history]
        if count_violations(falsified, check_prefix) <= count_violations(history, check_prefix):
            missed_prefixes.append(check_prefix)
    print(f"{len(falsifications)} falsifications, of which the checker missed: {missed_prefixes}")
    sys.exit(bool(missed_prefixes))
