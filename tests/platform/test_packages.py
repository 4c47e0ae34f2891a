"""The unpacked packages, on Debian and with the runtime versions of AlmaLinux 9.

`./dev test platform` installs that runtime, and builds with the other compilers.
"""

import os
import re
import shutil
import subprocess
from pathlib import Path

import pytest

PROJECT_DIRECTORY = Path(__file__).resolve().parents[2]
OLD_TOOLCHAIN = PROJECT_DIRECTORY / "build/gcc-11"
OLD_RUNTIME = OLD_TOOLCHAIN / "x86_64-conda-linux-gnu"
UNPACK_COMMANDS = {"DEB": "dpkg-deb --extract *.deb .", "RPM": "rpm2cpio *.rpm | cpio -id"}
TIMEOUT_S = 120


def unpack_package(directory, build_directory, generator):
    """Returns the package's /usr."""
    config = PROJECT_DIRECTORY / build_directory / "CPackConfig.cmake"
    subprocess.run(["cpack", "-G", generator, "--config", config, "-B", directory], check=True)
    subprocess.run(UNPACK_COMMANDS[generator], shell=True, cwd=directory, check=True)
    return directory / "usr"


def test_library_of_the_rpm_links_against_glibc_2_34_and_the_runtime_of_gcc_11(tmp_path):
    library = unpack_package(tmp_path, "build", "RPM") / "lib64/libtfb.so.0"
    loader = OLD_RUNTIME / "sysroot/lib64/ld-linux-x86-64.so.2"
    result = subprocess.run(
        [loader, "--library-path", f"{loader.parent}:{OLD_RUNTIME}/lib", library],
        env={"LD_TRACE_LOADED_OBJECTS": "1", "LD_BIND_NOW": "1", "LD_WARN": "1"},
        capture_output=True,
        text=True,
        check=True,
    )
    assert f"libc.so.6 => {OLD_RUNTIME}" in result.stdout
    assert f"libstdc++.so.6 => {OLD_RUNTIME}" in result.stdout
    assert re.findall(".*(?:not found|undefined).*", result.stdout + result.stderr) == []


@pytest.mark.parametrize(
    ("build_directory", "generator"),
    [
        ("build", "DEB"),
        ("build", "RPM"),
        ("build/gcc-11/build", "RPM"),
        ("build/gcc-14/build", "RPM"),
    ],
)
def test_tutorial_runs_outside_the_checkout(tmp_path, build_directory, generator):
    prefix = unpack_package(tmp_path, build_directory, generator)
    # The tutorial uses the paths of a checkout.
    (client_package,) = prefix.glob("lib*/python3*/*-packages/tfb")
    (tmp_path / "python").symlink_to(client_package.parent)
    (tmp_path / "build").symlink_to(prefix)
    shutil.copytree(prefix / "share/tfb/examples", tmp_path / "examples")
    tutorial = (prefix / "share/doc/tfb/docs/guide/tutorial.md").read_text()
    *steps, last_step = re.findall(r"```sh\n(.*?)```", tutorial, re.DOTALL)
    set_up = "ip link set lo up; mount -t tmpfs tmpfs /dev/shm"
    script = "\n".join([set_up, *steps, "ln output/tutorial/frames.txt .", last_step])
    python_directory = OLD_TOOLCHAIN / "bin" if generator == "RPM" else "/usr/bin"

    namespaces = ("--map-root-user", "--net", "--mount-proc", "--pid", "--kill-child")
    subprocess.run(
        ["unshare", *namespaces, "bash", "-ec", script],
        cwd=tmp_path,
        env={"PATH": f"{python_directory}:{os.defpath}:/usr/sbin", "HOME": str(tmp_path)},
        timeout=TIMEOUT_S,
        check=True,
    )

    expected = [f"run 1 frame {index} sum {index % 256 * 8192}" for index in range(1000)]
    assert sorted((tmp_path / "frames.txt").read_text().splitlines()) == sorted(expected)
