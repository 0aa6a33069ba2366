"""`fetch --mhl` of one file records it as original, although the history beside it lists other bytes for that name.

Steps: a directory's history lists a clip whose name is in NFC. That clip is deleted. Fetch a share with other bytes and
the same name in NFD, as a Mac writes it, with `--output DIRECTORY/ --mhl`.
Promise: A13 ("A name that differs from the history only in Unicode normalization is verified").
--control: the share's name is in NFC.
"""

import os
import sys
import unicodedata

import lib
import steps

NAME = "Sc\u00e8ne 4.mov"


def run_scenario(world):
    node, card = world.add("ana"), f"{world.dir}/output"
    steps.write_file(f"{world.dir}/A001/{NAME}")
    steps.require(steps.fetch_with_manifest(node, f"{world.dir}/A001", card)[0] == 0, "the card has no history")
    os.unlink(f"{card}/{NAME}")
    source_path = f"{world.dir}/{unicodedata.normalize('NFC' if '--control' in sys.argv else 'NFD', NAME)}"
    steps.write_file(source_path)
    result = steps.fetch_with_manifest(node, source_path, f"{card}/")
    world.expect(result[0] == 1, "a clip that differs from the history gets no manifest", result)


lib.run(run_scenario, sys.argv[1])
