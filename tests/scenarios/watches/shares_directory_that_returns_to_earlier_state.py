"""After a file is added to a shared directory and removed again, the version with that file stays the latest.

--control also edits another file, so that the directory differs from its first state.
"""

import os
import sys
import time

import lib
from steps import get_waiting_reason, write_file

IS_CONTROL = "--control" in sys.argv


def run_scenario(world):
    ana, ben, _ = [world.add(name) for name in ("ana", "ben", "cy")]
    directory = f"{world.dir}/exports"
    os.mkdir(directory)
    assert ana.cli("watch", directory, "--quiet-period", "1")[0] == 0
    write_file(f"{world.dir}/reel/picture.bin")
    os.rename(f"{world.dir}/reel", f"{directory}/reel")
    assert lib.wait(ana.ids, 60)
    (first_id,) = ana.ids()
    assert ana.get("share", file=first_id, should_wait=True, timeout_seconds=50)["state"] == "saved"
    time.sleep(1)
    write_file(f"{directory}/reel/wrong_mix.bin")
    assert lib.wait(lambda: ana.ids() - {first_id}, 60)
    (second_id,) = ana.ids() - {first_id}
    lib.wait(lambda: first_id not in ana.ids(), 20)  # The watch retracts the first share by itself.
    os.unlink(f"{directory}/reel/wrong_mix.bin")
    if IS_CONTROL:
        write_file(f"{directory}/reel/picture.bin")
    assert lib.wait(lambda: get_waiting_reason(ana) or ben.ids() - {first_id, second_id}, 60)
    result = ben.cli("fetch", "reel", "--latest", "--output", f"{ben.out}/reel")
    assert result[0] == 0, result
    names = sorted(os.listdir(f"{ben.out}/reel"))
    world.expect(names == ["picture.bin"], "--latest equals the watched directory", names, get_waiting_reason(ana))


lib.run(run_scenario, sys.argv[1])
