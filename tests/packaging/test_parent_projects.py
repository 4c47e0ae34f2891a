"""The client library in an installation prefix, and in parent projects with other settings."""

import os
import sys

from project_build import BUILD_DIRECTORY, PROJECT_DIRECTORY, run_program


def write_project(directory, languages):
    """Returns the command that configures the project."""
    (directory / "CMakeLists.txt").write_text(f"""
cmake_minimum_required(VERSION 3.25)
project(user {languages})
include(FetchContent)
FetchContent_Declare(tfb SOURCE_DIR "{PROJECT_DIRECTORY}")
FetchContent_MakeAvailable(tfb)
add_executable(worker "{PROJECT_DIRECTORY}/examples/reconstruction.c")
target_link_libraries(worker PRIVATE tfb::client)
""")
    return "cmake", "-S", directory, "-B", directory / "build", "-GNinja"


def test_installed_python_client_needs_only_pythonpath(tmp_path):
    run_program("cmake", "--install", BUILD_DIRECTORY, "--prefix", tmp_path)
    environment = os.environ | {"PYTHONPATH": str(tmp_path / "lib/python3/dist-packages")}
    environment.pop("LD_LIBRARY_PATH", None)
    run_program(sys.executable, "-c", "import tfb", env=environment)


def test_fetch_content_configures_in_a_c_project(tmp_path):
    run_program(*write_project(tmp_path, "C"))
    run_program("cmake", "--build", tmp_path / "build")


def test_fetch_content_links_in_a_project_with_hidden_visibility(tmp_path):
    run_program(*write_project(tmp_path, "C CXX"), "-DCMAKE_CXX_VISIBILITY_PRESET=hidden")
    run_program("cmake", "--build", tmp_path / "build")


def test_fetch_content_links_in_a_project_with_a_visibility_option(tmp_path):
    options_path = tmp_path / "options.cmake"
    options_path.write_text("add_compile_options(-fvisibility=hidden)\n")
    run_program(*write_project(tmp_path, "C CXX"), f"-DCMAKE_PROJECT_user_INCLUDE={options_path}")
    run_program("cmake", "--build", tmp_path / "build")
