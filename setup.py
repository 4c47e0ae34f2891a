"""Builds the Python client for pip, with its own copy of the client library."""

import re
import shutil
import subprocess
from pathlib import Path

from setuptools import Distribution, setup
from setuptools.command.build_ext import build_ext


class LibraryBuilder(build_ext):
    def run(self) -> None:
        options = ["-DTFB_CLIENT_ONLY=ON", "-DCMAKE_BUILD_TYPE=Release"]
        subprocess.run(["cmake", "-S", ".", "-B", self.build_temp, "-GNinja", *options], check=True)
        subprocess.run(["cmake", "--build", self.build_temp], check=True)
        shutil.copy(Path(self.build_temp, "lib/libtfb.so.0"), Path(self.build_lib, "tfb"))


class BinaryDistribution(Distribution):
    def has_ext_modules(self) -> bool:
        return True


setup(
    version=re.findall(r"project\(tfb VERSION (\S+)", Path("CMakeLists.txt").read_text())[0],
    distclass=BinaryDistribution,
    cmdclass={"build_ext": LibraryBuilder},
    options={"build": {"build_base": "build/wheel"}},  # build/lib belongs to CMake.
)
