"""Collect photographs from unpacked Debian packages, deduplicate them and split them.

Writes OUTPUT_DIRECTORY/base/*.png, OUTPUT_DIRECTORY/held_out/*.png and manifest.tsv.
"""

import argparse
import re
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import cv2
import numpy as np
import numpy.typing as npt

MIN_SIDE = 200
MAX_SIDE = 2560
HELD_OUT_FRACTION = 0.08
MAX_THUMBNAIL_CORRELATION = 0.93
MAX_CONSTANT_PIXEL_FRACTION = 0.45
PLASMA_WALLPAPERS = [
    "BytheWater",
    "ColdRipple",
    "ColorfulCups",
    "DarkestHour",
    "EveningGlow",
    "FallenLeaf",
    "Grey",
    "Kite",
    "OneStandsOut",
    "Path",
    "summer_1am",
]
OPENCV_SAMPLES = [
    "aero1",
    "aero3",
    "aloeL",
    "apple",
    "baboon",
    "basketball1",
    "board",
    "box_in_scene",
    "building",
    "butterfly",
    "chicky_512",
    "ela_original",
    "fruits",
    "graf1",
    "home",
    "left01",
    "leuvenA",
    "licenseplate_motion",
    "messi5",
    "orange",
    "rubberwhale1",
    "smarties",
    "squirrel_cls",
    "stuff",
    "sudoku",
]
SKIMAGE_SAMPLES = [
    "astronaut",
    "brick",
    "camera",
    "chelsea",
    "coffee",
    "coins",
    "grass",
    "gravel",
    "hubble_deep_field",
    "motorcycle_left",
    "rocket",
]
GCOMPRIS_ACTIVITIES = [
    "categorization",
    "erase",
    "explore_farm_animals",
    "explore_monuments",
    "explore_world_animals",
    "explore_world_music",
]
FILE_PATTERNS = [
    "libjxl-testdata/**/wesaturate/500px/*",
    "libjxl-testdata/**/flower/flower.png",
    "lomiri-wallpapers-16.04/**/*.jpg",
    "mate-backgrounds/**/nature/*",
    "opencv-doc/**/examples/text/scenetext0*",
    "palapeli-data/**/*.jpg",
    "stellarium-data/**/landscapes/*/*",
    "tuxpaint-data/**/templates/*.jp*g",
    "tuxpaint-data/**/starters/*.jp*g",
    *(f"plasma-*/**/{name}/contents/images/2560x1600.jpg" for name in PLASMA_WALLPAPERS),
    *(f"opencv-doc/**/examples/data/{name}.*" for name in OPENCV_SAMPLES),
    *(f"python3-skimage/**/data/{name}.*" for name in SKIMAGE_SAMPLES),
    *(f"gcompris-qt-data/**/{name}.rcc" for name in GCOMPRIS_ACTIVITIES),
]


def read_encoded_images(package_directory: Path) -> Iterator[tuple[str, bytes]]:
    """Yield (source name, encoded bytes), including WebP entries of Qt resource files."""
    for pattern in FILE_PATTERNS:
        for path in sorted(package_directory.glob(pattern)):
            source = str(path.relative_to(package_directory))
            if path.suffix == ".rcc":
                content = path.read_bytes()
                for match in re.finditer(rb"RIFF(....)WEBP", content, re.DOTALL):
                    end = match.start() + 8 + int.from_bytes(match[1], "little")
                    yield f"{source}@{match.start()}", content[match.start() : end]
            elif path.suffix in (".jpg", ".jpeg", ".png") and path.is_file():
                yield source, path.read_bytes()


def decode_photograph(content: bytes) -> npt.NDArray[np.uint8] | None:
    """Return BGR pixels, or None for images that are small or mostly constant."""
    image = cv2.imdecode(np.frombuffer(content, np.uint8), cv2.IMREAD_COLOR)
    if image is None:
        return None
    scale = MAX_SIDE / max(image.shape[:2])
    if scale < 1:
        image = cv2.resize(image, None, fx=scale, fy=scale, interpolation=cv2.INTER_AREA)
    if min(image.shape[:2]) < MIN_SIDE:
        return None
    thumbnail = cv2.resize(image, (96, 96), interpolation=cv2.INTER_AREA)
    constant_fraction = (thumbnail[1:, 1:] == thumbnail[:-1, :-1]).all(axis=2).mean()
    return image if constant_fraction < MAX_CONSTANT_PIXEL_FRACTION else None


def compute_signature(image: npt.NDArray[np.uint8]) -> npt.NDArray[np.float64]:
    grayscale = cv2.cvtColor(image, cv2.COLOR_BGR2GRAY)
    signature = cv2.resize(grayscale, (32, 32), interpolation=cv2.INTER_AREA).ravel()
    signature = signature - signature.mean()
    return signature / (np.linalg.norm(signature) + 1e-9)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("package_directory", type=Path)
    parser.add_argument("output_directory", type=Path)
    arguments = parser.parse_args()

    sources, contents = zip(*read_encoded_images(arguments.package_directory), strict=True)
    photographs, signatures = [], []
    with ThreadPoolExecutor() as executor:
        for source, image in zip(sources, executor.map(decode_photograph, contents), strict=True):
            if image is None:
                continue
            signature = compute_signature(image)
            if all(signature @ other < MAX_THUMBNAIL_CORRELATION for other in signatures):
                signatures.append(signature)
                photographs.append((source, image))

    generator = np.random.default_rng(0)
    manifest_lines = []
    for index, (source, image) in enumerate(photographs):
        # Panorama tiles share a scene, so they are never held out.
        is_held_out = generator.random() < HELD_OUT_FRACTION and "stellarium" not in source
        relative_path = Path("held_out" if is_held_out else "base") / f"{index:05}.png"
        path = arguments.output_directory / relative_path
        path.parent.mkdir(parents=True, exist_ok=True)
        cv2.imwrite(str(path), image)
        manifest_lines.append(f"{relative_path}\t{image.shape[1]}\t{image.shape[0]}\t{source}\n")
    (arguments.output_directory / "manifest.tsv").write_text("".join(manifest_lines))
    print(f"photograph_count={len(photographs)} candidate_count={len(sources)}")


if __name__ == "__main__":
    main()
