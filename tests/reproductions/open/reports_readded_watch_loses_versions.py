"""After a change of a watch's quiet period or tags, `--latest` silently delivers the cut from before the change.

Steps: export cut.bin into a watched directory. Run `watch` with another quiet period; if it answers "remove it first",
run `unwatch` and repeat it, which gives the same rule ID. Export cut.bin again.
Promise: A10 (a new export is the next version) and F17 (the first version's full ID names the stack).
Expected: `fetch --latest` returns the second export, by the first version's ID and by name.
--control: the rule is not changed.
"""

import os
import sys

from lib import run, sha, wait

IS_CONTROL = "--control" in sys.argv


def run_scenario(world):
    sharer, reader, _ = world.group(["ana", "ben", "cy"])
    directory = f"{world.dir}/exports"
    path = f"{directory}/cut.bin"
    os.mkdir(directory)

    def export_cut(expected_count):
        with open(path, "wb") as file:
            file.write(os.urandom(20_000))
        assert wait(lambda: len(reader.ids()) == expected_count and not sharer.get("shares")["shares"], 30), (
            "the export was not saved"
        )

    assert sharer.cli("watch", directory, "--quiet-period", "1")[0] == 0
    export_cut(1)
    [first_id] = reader.ids()
    if not IS_CONTROL and sharer.cli("watch", directory, "--quiet-period", "2")[0] != 0:
        assert sharer.cli("unwatch", sharer.get("watches")["rules"][0]["rule_id"])[0] == 0
        assert sharer.cli("watch", directory, "--quiet-period", "2")[0] == 0
    export_cut(2)
    for index, selector in enumerate((first_id, "cut.bin")):
        output_path = f"{reader.out}/{index}"
        exit_code, _, error_text = reader.cli("fetch", selector, "--latest", "--output", output_path, "--timeout", "30")
        world.expect(
            exit_code == 0 and sha(output_path) == sha(path),
            f"`fetch {selector[:12]} --latest` returns the second export",
            f"exit code={exit_code}",
            f"stderr={error_text!r}",
        )


run(run_scenario, sys.argv[1])
