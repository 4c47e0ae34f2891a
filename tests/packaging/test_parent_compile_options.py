"""FetchContent in a parent project whose compile options the client library inherits."""

import subprocess

import pytest
from test_installation import run_program
from test_open_installation_bugs import write_project


class HiddenSymbolError(Exception):
    pass


# See journal/bug-fetch-content-visibility-option.md.
@pytest.mark.xfail(strict=True, raises=HiddenSymbolError, reason="the option overrides the preset")
def test_fetch_content_links_in_a_project_with_a_visibility_option(tmp_path):
    options_path = tmp_path / "options.cmake"
    options_path.write_text("add_compile_options(-fvisibility=hidden)\n")
    run_program(*write_project(tmp_path, "C CXX"), f"-DCMAKE_PROJECT_user_INCLUDE={options_path}")
    command = ["cmake", "--build", tmp_path / "build"]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    if "undefined reference to `tfb_open_consumer'" in result.stdout:
        raise HiddenSymbolError("libtfb.so does not export tfb_open_consumer")
    assert result.returncode == 0, result.stdout + result.stderr
