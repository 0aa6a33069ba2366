"""Measures playback with ffmpeg and the fetch of one clip, and prints the result as one JSON line."""

import argparse
import math
import subprocess
import sys
import time
from collections.abc import Iterator
from functools import partial
from pathlib import Path
from random import Random
from typing import NamedTuple

from bench.concurrency import Timeline, map_concurrently
from bench.dataset import Source, count_mismatches, generate_source, load_source
from bench.network import Host
from bench.report import Result, compute_percentiles, summarize_values
from bench.scenarios import CrowdPlan, Scale, add_scale_options, plan_uniform, read_scale
from bench.testbed import Testbed, create_parser, run_benchmark

FRAME_RATE = 24
# A viewer has stalled if a frame is this much later than its first frame implies. Players buffer at least as much.
STALL_THRESHOLD_S = 0.5
CLIP_COUNT = 10
FFMPEG_COMMAND = ["ffmpeg", "-nostdin", "-v", "error"]


class Movie(NamedTuple):
    source: Source
    frame_checksums: list[str]


class Viewing(NamedTuple):
    first_picture_s: float
    stall_s: float


def read_frames(command: list[str]) -> Iterator[str]:
    """Completes an ffmpeg `command` that has its input, and yields the checksum of each frame as it arrives."""
    output_options = ["-c", "copy", "-flush_packets", "1", "-f", "framecrc", "-"]
    with subprocess.Popen([*command, *output_options], stdout=subprocess.PIPE, text=True) as process:
        yield from (line.split(",")[5].strip() for line in process.stdout or [] if not line.startswith("#"))
    if process.returncode:
        raise RuntimeError(f"ffmpeg exited {process.returncode}")


def generate_movie(path: Path, scale: Scale) -> Movie:
    """Writes uncompressed random frames at half the link rate. The index is at the end of the file."""
    pixel_count = scale.node_mbit_s * 1e6 / 2 / 16 / FRAME_RATE
    width = 16 * math.ceil(math.sqrt(pixel_count) / 16)
    height = math.ceil(pixel_count / width)
    source = ["-f", "rawvideo", "-pix_fmt", "uyvy422", "-s", f"{width}x{height}", "-r", str(FRAME_RATE)]
    output = ["-frames:v", str(math.ceil(scale.size_bytes / (2 * width * height))), "-c", "rawvideo", str(path)]
    subprocess.run([*FFMPEG_COMMAND, *source, "-i", "/dev/urandom", *output], check=True)
    return Movie(load_source(path), list(read_frames([*FFMPEG_COMMAND, "-i", str(path)])))


class PlaybackBenchmark:
    """A tenth of the plan's fetchers are viewers. They hold no replica, so they download whatever they read."""

    def __init__(self, arguments: argparse.Namespace, scale: Scale, plan: CrowdPlan, testbed: Testbed) -> None:
        self.arguments, self.scale, self.testbed = arguments, scale, testbed
        self.cluster = testbed.start_group()
        self.sharer, *hosts = (self.cluster.hosts[index] for index in [plan.sharer, *plan.fetchers])
        viewer_count = math.ceil(len(hosts) / 10)
        self.viewers, self.fetchers = hosts[:viewer_count], hosts[viewer_count:]
        self.mismatch_counts: list[int] = []

    def measure_phases(self) -> Result:
        map_concurrently(lambda host: self.cluster.run_json(host, "drain"), self.viewers)
        movie = generate_movie(self.testbed.source_directory / "unwatched.mov", self.scale)
        file_id, reference_ratio, _ = self._run_crowd(movie, [])
        result = self._measure_seeded_playback(file_id, movie)
        for path in [movie.source.path, *self._list_outputs(movie)]:
            path.unlink()
        self.cluster.run_json(self.sharer, "retract", file_id)
        movie = generate_movie(self.testbed.source_directory / "watched.mov", self.scale)
        file_id, ratio, viewings = self._run_crowd(movie, self.viewers)
        self.cluster.run_json(self.sharer, "retract", file_id)
        return result | {
            **summarize_values("crowd_first_picture_{}_s", [viewing.first_picture_s for viewing in viewings]),
            "viewer_count": len(viewings),
            "stalled_count": sum(viewing.stall_s > STALL_THRESHOLD_S for viewing in viewings),
            "stall_max_s": max(viewing.stall_s for viewing in viewings),
            "p99_ratio_without_viewers": reference_ratio,
            "p99_ratio_with_viewers": ratio,
            "clip_received_ratio": self._measure_clip(),
            "mismatch_count": sum(self.mismatch_counts),
        }

    def _list_outputs(self, movie: Movie) -> list[Path]:
        return [self.testbed.get_output_path(host, movie.source.path) for host in self.fetchers]

    def _run_crowd(self, movie: Movie, viewers: list[Host]) -> tuple[str, float, list[Viewing]]:
        """Returns the file ID, the p99 of the fetchers over the bound, and the result of each viewer."""

        def fetch_movie(host: Host) -> float:
            self.testbed.fetch_file(host, file_id, movie.source.path)
            return timeline.get_elapsed_s()

        with Timeline() as timeline:
            file_id = self.cluster.share_file(self.sharer, movie.source.path)
            fetches = [timeline.schedule_action(0, partial(fetch_movie, host)) for host in self.fetchers]
            play = partial(self._play_frames, file_id, movie, range(len(movie.frame_checksums)))
            plays = [timeline.schedule_action(self.arguments.viewer_start_s, partial(play, host)) for host in viewers]
            if incomplete_count := timeline.wait_for_actions(self.arguments.timeout_s):
                raise TimeoutError(f"{incomplete_count} fetchers or viewers have not finished")
        self.mismatch_counts.append(count_mismatches(movie.source, self._list_outputs(movie)))
        [p99_s] = compute_percentiles([fetch.result() for fetch in fetches], [99])
        return file_id, p99_s / self.scale.bound_s, [play.result() for play in plays]

    def _measure_seeded_playback(self, file_id: str, movie: Movie) -> Result:
        """A seek starts ffmpeg again, at a whole second in the second half."""
        rng, duration_s = Random(self.arguments.seed), (len(movie.frame_checksums) - 1) // FRAME_RATE
        starts_s, seeks_s = [], []
        for host in self.viewers:
            index = FRAME_RATE * rng.randint(duration_s // 2, duration_s)
            starts_s.append(self._play_frames(file_id, movie, range(1), host).first_picture_s)
            seeks_s.append(self._play_frames(file_id, movie, range(index, index + 1), host).first_picture_s)
        return summarize_values("seeded_first_picture_{}_s", starts_s) | summarize_values("seek_{}_s", seeks_s)

    def _play_frames(self, file_id: str, movie: Movie, indexes: range, host: Host) -> Viewing:
        """Reads in real time. The times include the `play` command and the start of ffmpeg."""
        start_time = time.monotonic()
        url = self.cluster.run_json(host, "play", file_id, "--no-open")["url"]
        options = ["-re", "-rw_timeout", round(self.arguments.timeout_s * 1e6), "-ss", indexes.start // FRAME_RATE]
        command = host.wrap_command([*FFMPEG_COMMAND, *map(str, options), "-i", url, "-frames:v", str(len(indexes))])
        frames = [(checksum, time.monotonic() - start_time) for checksum in read_frames(command)]
        expected = [movie.frame_checksums[index] for index in indexes]
        self.mismatch_counts.append([checksum for checksum, _ in frames] != expected)
        delays_s = [time_s - index / FRAME_RATE for index, (_, time_s) in enumerate(frames)]
        return Viewing(delays_s[0], max(delays_s) - delays_s[0])

    def _measure_clip(self) -> float:
        """Returns all bytes on the fetcher's downlink, with their headers, over the size of the clip."""
        card = generate_source(self.testbed.source_directory / "card", self.scale.size_bytes, CLIP_COUNT)
        clip, host = load_source(sorted(card.path.iterdir())[CLIP_COUNT // 2]), self.viewers[0]
        file_id = self.cluster.run_json(self.sharer, "share", card.path)["file_id"]
        output_path = self.testbed.get_output_path(host, card.path)
        initial_bytes = self.testbed.network.read_traffic().hosts[host.index].down
        options = ["--include", clip.path.name, "--output", output_path, "--timeout", self.arguments.timeout_s]
        self.cluster.run_json(host, "fetch", file_id, *options)
        received_bytes = self.testbed.network.read_traffic().hosts[host.index].down - initial_bytes
        self.mismatch_counts.append(count_mismatches(clip, [output_path / clip.path.name]))
        return received_bytes / clip.size_bytes


def main() -> int:
    parser = create_parser(__doc__)
    add_scale_options(parser)
    parser.add_argument("--viewer-start-s", type=float, default=0, help="from the share to the viewers' `play`")
    arguments = parser.parse_args()
    scale = read_scale(arguments)
    if scale.fetcher_count < 2 or scale.node_mbit_s <= 0:
        parser.error("expected --fetcher-count of at least 2 and a positive --node-mbit-s")
    plan = plan_uniform(scale, Random(arguments.seed))
    return run_benchmark(
        arguments, plan.sites, lambda testbed: PlaybackBenchmark(arguments, scale, plan, testbed).measure_phases()
    )


if __name__ == "__main__":
    sys.exit(main())
