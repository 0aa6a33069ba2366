"""Encodes two versions of a synthetic cut with ffmpeg, and prints their paths."""

import argparse
import subprocess
from dataclasses import dataclass, replace
from pathlib import Path
from random import Random

FRAME_RATE = 24
PATTERNS = ("testsrc2", "smptehdbars", "rgbtestsrc", "testsrc", "yuvtestsrc")
FORMATS = {
    "prores": ("mov", "-c:v prores_aw -profile:v 3 -pix_fmt yuv422p10le -c:a pcm_s24le"),
    "dnxhr": ("mxf", "-c:v dnxhd -profile:v dnxhr_hq -pix_fmt yuv422p -c:a pcm_s24le"),
    "h264": ("mp4", "-c:v libx264 -preset veryfast -b:v 20M -pix_fmt yuv420p -c:a aac"),
}


@dataclass(frozen=True)
class Shot:
    pattern: str
    grain_seed: int
    frame_count: int
    first_frame: int = 0
    hue_degrees: int = 0


def edit_shots(shots: list[Shot], rng: Random) -> list[Shot]:
    """Regrades a tenth of the shots, trims a fifth, and moves a tenth."""
    shots, count = list(shots), max(1, len(shots) // 10)
    for index in rng.sample(range(len(shots)), count):
        shots[index] = replace(shots[index], hue_degrees=rng.randint(5, 30))
    for index in rng.sample(range(len(shots)), 2 * count):
        shots[index] = replace(shots[index], first_frame=rng.randint(1, 15))
    for _ in range(count):
        shot = shots.pop(rng.randrange(len(shots)))
        shots.insert(rng.randrange(len(shots)), shot)
    return shots


def encode_cut(arguments: argparse.Namespace, shots: list[Shot], audio_seed: int, path: Path) -> None:
    filters = [
        f"{shot.pattern}=s={arguments.resolution}:r={FRAME_RATE},format=yuv422p,setsar=1,"
        f"noise=alls=8:allf=t:all_seed={shot.grain_seed},scroll=h=0.00{shot.grain_seed}:v=0.001,"
        f"trim=start_frame={shot.first_frame}:end_frame={shot.frame_count},"
        f"setpts=PTS-STARTPTS,hue=h={shot.hue_degrees}[s{index}]"
        for index, shot in enumerate(shots)
    ]
    burn_in = ",drawtext=text=%{n}:fontsize=48:fontcolor=white:x=w/2:y=h*0.9" if arguments.burn_in else ""
    filters.append("".join(f"[s{index}]" for index in range(len(shots))) + f"concat=n={len(shots)}{burn_in}")
    duration_s = sum(shot.frame_count - shot.first_frame for shot in shots) / FRAME_RATE
    filters.append(f"anoisesrc=r=48000:seed={audio_seed}:d={duration_s},aformat=channel_layouts=stereo")
    options = ["-filter_complex", ";".join(filters), "-r", str(FRAME_RATE), *FORMATS[arguments.format][1].split()]
    subprocess.run(["ffmpeg", "-v", "error", "-y", *options, path], check=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("format", choices=FORMATS)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--shot-count", type=int, default=20)
    parser.add_argument("--resolution", default="1920x1080")
    parser.add_argument("--burn-in", action="store_true", help="draw the frame number into the picture")
    arguments = parser.parse_args()
    rng = Random(arguments.seed)
    shots = [
        Shot(rng.choice(PATTERNS), rng.randint(100, 999), rng.randint(24, 72)) for _ in range(arguments.shot_count)
    ]
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    for number, version in enumerate([shots, edit_shots(shots, rng)], start=11):
        path = arguments.output_directory / f"reel_v{number}.{FORMATS[arguments.format][0]}"
        encode_cut(arguments, version, number, path)
        print(path)


if __name__ == "__main__":
    main()
