"""Editing software reads a MOV, an MXF and a DPX sequence by path, while machines fail.

Steps: three seeders have the media, and dan mounts them without a disk cache. ffmpeg decodes each one. After two frames
the seeders that have uploaded most are killed, and a quarter through dan's daemon is killed and restarted. ffmpeg then
seeks backwards and forwards, with another restart.
Promise: F20. Expected: ffmpeg reports no error, and every frame equals that of the source.
"""

import hashlib
import os
import subprocess
import sys
import threading
from functools import partial

import lib
from mounts import mount_files, wait_for_path
from steps import add_device, require, run_command, share_path

FFMPEG = ["ffmpeg", "-nostdin", "-v", "error", "-xerror", "-threads", "2"]
FRAME_RATE, FRAME_COUNT, WIDTH, HEIGHT = 25, 75, 640, 360
# By the name of the share: the path in it, and the encoder. Each has 35 to 70 MB, which exceeds the cache.
MEDIA = {
    "cut.mov": ("", ["-c:v", "prores_aw", "-profile:v", "3", "-pix_fmt", "yuv422p10le", "-s", "1280x720"]),
    "cut.mxf": ("", ["-c:v", "dnxhd", "-profile:v", "dnxhr_hq", "-pix_fmt", "yuv422p", "-s", "1920x1080"]),
    "frames": ("/shot.%04d.dpx", ["-pix_fmt", "gbrp10le"]),
}


def decode_frames(path, *options, start_s=0, actions=None):
    """Returns the exit code and the digest of each frame. ffmpeg is blocked while `actions[frame_index]` runs."""
    source = ["-ss", str(start_s), "-i", path]
    output = [*options, "-s", f"{WIDTH}x{HEIGHT}", "-pix_fmt", "yuv444p16le", "-f", "rawvideo", "-"]
    digests = []
    with subprocess.Popen([*FFMPEG, *source, *output], stdout=subprocess.PIPE) as process:
        while frame := process.stdout.read(WIDTH * HEIGHT * 6):
            (actions or {}).get(len(digests), lambda: None)()
            digests.append(hashlib.sha256(frame).hexdigest())
    return process.returncode, digests


def create_medium(world, name):
    """Returns the digests of its frames."""
    suffix, encoder = MEDIA[name]
    path = f"{world.dir}/{name}{suffix}"
    os.makedirs(os.path.dirname(path), exist_ok=True)
    source = f"testsrc2=size={WIDTH}x{HEIGHT}:rate={FRAME_RATE},noise=alls=60:allf=t"
    subprocess.run([*FFMPEG, "-f", "lavfi", "-i", source, "-frames:v", str(FRAME_COUNT), *encoder, path], check=True)
    exit_code, digests = decode_frames(path)
    require((exit_code, len(set(digests))) == (0, FRAME_COUNT), f"{name} does not have {FRAME_COUNT} distinct frames")
    return digests


def run_scenario(world):
    seeders = [add_device(world, name) for name in ("ana", "ben", "cleo")]
    dan = add_device(world, "dan", quota="1 kB")
    expected = dict(zip(MEDIA, lib.parallel(partial(create_medium, world), MEDIA), strict=True))
    file_ids = {name: share_path(world, seeders[0], f"{world.dir}/{name}") for name in MEDIA}
    lib.parallel(lambda node: [run_command(node, "seed", file_id) for file_id in file_ids.values()], seeders)
    require(world.converge(), "the daemons did not converge")
    restarts = []

    def kill_seeders(file_id):
        def count_uploaded_bytes(node):
            return sum(row["uploaded_bytes"] for row in node.get("transfers")["transfers"] if row["file_id"] == file_id)

        for node in sorted(seeders, key=count_uploaded_bytes)[1:]:
            node.kill()

    def restart_daemon():
        """The reads continue while the daemon is down."""
        dan.kill()
        restarts.append(threading.Timer(1, dan.start))
        restarts[-1].start()

    with mount_files(dan, "--cache-size", "0") as (mount_point, process):
        paths = {name: wait_for_path(mount_point, file_ids[name], name) + MEDIA[name][0] for name in MEDIA}
        for name, path in paths.items():
            actions = {2: partial(kill_seeders, file_ids[name]), FRAME_COUNT // 4: restart_daemon}
            exit_code, digests = decode_frames(path, actions=actions)
            world.expect((exit_code, digests) == (0, expected[name]), f"{name} decodes", exit_code, len(digests))
            require(restarts, "the daemon was not restarted")
            restarts.pop().join()
            lib.parallel(lambda node: node.proc or node.start(), seeders)
        world.expect(process.poll() is None, "the mount outlives the restarts")

    # The caches of the first mount have ended with it.
    with mount_files(dan, "--cache-size", "0"):
        seeders[0].kill()
        for start_s in (2, 0, 1):
            if start_s == 0:
                restart_daemon()
            for name, path in paths.items():
                result = decode_frames(path, "-frames:v", "3", start_s=start_s)
                world.expect(result == (0, expected[name][start_s * FRAME_RATE :][:3]), f"{name} seeks to {start_s} s")
        restarts.pop().join()


if __name__ == "__main__":
    lib.run(run_scenario, sys.argv[1])
