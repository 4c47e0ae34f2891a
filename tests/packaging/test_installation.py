"""Installs the project outside the checkout in each way, and builds frames with the examples."""

import os
import re
import shutil
import subprocess
import sys
import time
from contextlib import ExitStack
from string import Template

import pytest
from project_build import BUILD_DIRECTORY, PROJECT_DIRECTORY, run_program

FRAME_COUNT = 100
TIMEOUT_S = 60
CLUSTER_FILE = """
cluster_id = "installation-test"

[[scheduler_group]]
names = "scheduler-[0-2]"
addresses = "{network}.[1-3]"
data_directory = "{{name}}"

[[sender_group]]
names = "sender-[0-1]"
addresses = "{network}.[4-5]"
data_directory = "{{name}}"
buffer_bytes = 2_000_000

[[receiver_group]]
names = "receiver-[0-1]"
addresses = "{network}.[6-7]"
data_directory = "{{name}}"
slot_bytes = 8192
slot_count = 64
capacity_hz = 500
"""


def build_examples(directory, prefix, import_commands, *cmake_options):
    """Builds the installed examples in a new project; returns readout and reconstruction."""
    shutil.copytree(prefix / "share/tfb/examples", directory / "examples")
    (directory / "CMakeLists.txt").write_text(
        "cmake_minimum_required(VERSION 3.25)\nproject(user C CXX)\n"
        f"{import_commands}\nadd_subdirectory(examples)\n"
    )
    run_program("cmake", "-S", directory, "-B", directory / "build", "-GNinja", *cmake_options)
    run_program("cmake", "--build", directory / "build")
    return [
        [directory / f"build/examples/example-{role}"] for role in ("readout", "reconstruction")
    ]


def check_main_job(directory, prefix, readout, reconstruction, environment=None):
    """Requires that every frame reaches exactly one reconstruction, with both senders' bytes."""
    cluster_file = directory / "cluster.toml"
    network = f"127.{192 + os.getpid() // 256 % 63}.{os.getpid() % 256}"
    cluster_file.write_text(CLUSTER_FILE.format(network=network))
    output_file = directory / "frames.txt"
    with ExitStack() as stack:

        def start_program(*arguments, **options):
            child = subprocess.Popen(arguments, cwd=directory, env=environment, **options)
            stack.callback(child.wait)
            stack.callback(child.terminate)
            return child

        start_program(prefix / "bin/tfb-cluster", "up", cluster_file)
        options = ("--config", cluster_file, "--wait", "--timeout", str(TIMEOUT_S))
        run_program(prefix / "bin/tfb", "run", "start", *options)
        output = stack.enter_context(output_file.open("a"))
        for index in range(2):
            start_program(*reconstruction, f"receiver-{index}", stdout=output)
        readouts = [start_program(*readout, f"sender-{i}", str(FRAME_COUNT)) for i in range(2)]
        assert [child.wait(TIMEOUT_S) for child in readouts] == [0, 0]
        deadline_s = time.monotonic() + TIMEOUT_S
        while output_file.read_text().count("\n") < FRAME_COUNT and time.monotonic() < deadline_s:
            time.sleep(0.05)
    expected = [f"run 1 frame {index} sum {index * 2 * 4096}" for index in range(FRAME_COUNT)]
    assert sorted(output_file.read_text().splitlines()) == sorted(expected)


@pytest.fixture(scope="module")
def package_prefix(tmp_path_factory):
    """The directory /usr of the unpacked Debian package."""
    directory = tmp_path_factory.mktemp("package")
    run_program(
        "cpack", "-G", "DEB", "--config", BUILD_DIRECTORY / "CPackConfig.cmake", "-B", directory
    )
    (package_file,) = directory.glob("tfb_*.deb")
    run_program("dpkg-deb", "--extract", package_file, directory / "root")
    return directory / "root/usr"


def test_cmake_install_and_find_package(tmp_path):
    prefix = tmp_path / "prefix"
    run_program("cmake", "--install", BUILD_DIRECTORY, "--prefix", prefix)
    import_commands = "find_package(tfb 0.1 REQUIRED)"
    clients = build_examples(tmp_path, prefix, import_commands, f"-DCMAKE_PREFIX_PATH={prefix}")
    check_main_job(tmp_path, prefix, *clients)


def test_fetch_content_from_a_local_git_url(tmp_path, package_prefix):
    commit = run_program("git", "-C", PROJECT_DIRECTORY, "rev-parse", "HEAD").strip()
    import_commands = (
        "include(FetchContent)\n"
        f'FetchContent_Declare(tfb GIT_REPOSITORY "file://{PROJECT_DIRECTORY}" GIT_TAG {commit})\n'
        "FetchContent_MakeAvailable(tfb)"
    )
    clients = build_examples(tmp_path, package_prefix, import_commands)
    check_main_job(tmp_path, package_prefix, *clients)


def test_package_serves_python_and_pkg_config(tmp_path, package_prefix):
    environment = os.environ | {
        "PKG_CONFIG_PATH": str(package_prefix / "lib/pkgconfig"),
        "LD_LIBRARY_PATH": str(package_prefix / "lib"),
        "PYTHONPATH": str(package_prefix / "lib/python3/dist-packages"),
    }
    examples = package_prefix / "share/tfb/examples"
    flags = run_program("pkg-config", "--cflags", "--libs", "tfb", env=environment).split()
    run_program("cc", examples / "reconstruction.c", *flags, "-o", tmp_path / "reconstruction")
    readout = [sys.executable, examples / "readout.py"]
    check_main_job(tmp_path, package_prefix, readout, [tmp_path / "reconstruction"], environment)


def test_python_client_installs_with_pip(tmp_path, package_prefix):
    source, target = tmp_path / "source", tmp_path / "site-packages"
    run_program("git", "clone", "--quiet", PROJECT_DIRECTORY, source)
    options = ("--no-index", "--no-deps", "--no-build-isolation", "--target", target)
    run_program(sys.executable, "-m", "pip", "install", *options, source)
    shutil.rmtree(source)
    version = run_program(package_prefix / "bin/tfb", "--version").strip()
    assert (target / f"tfb-{version}.dist-info").is_dir()
    examples = package_prefix / "share/tfb/examples"
    clients = [[sys.executable, examples / f"{role}.py"] for role in ("readout", "reconstruction")]
    # Unbuffered workers would interleave their lines.
    environment = os.environ | {"PYTHONPATH": str(target), "PYTHONUNBUFFERED": ""}
    check_main_job(tmp_path, package_prefix, *clients, environment)


def list_anchors(page):
    headings = re.findall(r"^#+ (.+)", page.read_text(), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def test_packaged_manual_has_this_release_and_no_broken_link(package_prefix):
    manual = package_prefix / "share/doc/tfb"
    version = run_program(package_prefix / "bin/tfb", "--version").strip()
    assert re.findall(r"## ([\d.]+)", (manual / "CHANGELOG.md").read_text())[0] == version
    broken_links = []
    for page in {manual / "README.md", *manual.rglob("*.md")}:
        for path, anchor in re.findall(r"\]\(([^\s:#)]*)#?([\w-]*)\)", page.read_text()):
            target = page.parent / path if path else page
            if not target.exists() or (anchor and anchor not in list_anchors(target)):
                broken_links.append(f"{page.relative_to(manual)}: {path}#{anchor}")
    assert sorted(broken_links) == []


def test_api_unit_has_a_valid_command_line(package_prefix):
    unit = (package_prefix / "lib/systemd/system/tfb-api.service").read_text()
    variables = dict(re.findall(r'^Environment="?(\w+)=([^"\n]*)', unit, re.MULTILINE))
    (command,) = re.findall(r"^ExecStart=/usr/(.*)", unit, re.MULTILINE)
    command = Template(command).substitute(variables).replace("/etc/", f"{package_prefix}/absent/")
    program, *arguments = command.split()
    result = subprocess.run(
        [package_prefix / program, *arguments], stderr=subprocess.PIPE, text=True, check=False
    )
    assert "absent/tfb/viewer.token" in result.stderr
    assert f"RestartPreventExitStatus={result.returncode}\n" in unit
    assert "/api/v1/run/start" in (package_prefix / "share/tfb/openapi.json").read_text()


@pytest.mark.parametrize("role", ["scheduler", "sender", "receiver"])
def test_systemd_unit_has_a_valid_command_line(package_prefix, role):
    unit = (package_prefix / f"lib/systemd/system/tfb-{role}@.service").read_text()
    (command,) = (line for line in unit.splitlines() if line.startswith("ExecStart=/usr/"))
    missing_file = str(package_prefix / "absent.toml")
    variables = dict(re.findall(r"^Environment=(\w+)=(.*)", unit, re.MULTILINE))
    command = Template(command).substitute(variables, TFB_CONFIG=missing_file)
    program, *arguments = command.removeprefix("ExecStart=/usr/").replace("%i", "absent").split()
    result = subprocess.run(
        [package_prefix / program, *arguments], stderr=subprocess.PIPE, text=True, check=False
    )
    assert arguments[0] == role
    assert missing_file in result.stderr
    assert f"RestartPreventExitStatus={result.returncode} " in unit
