"""FetchContent in a parent project whose compile options the client library inherits."""

from test_installation import run_program
from test_open_installation_bugs import write_project


def test_fetch_content_links_in_a_project_with_a_visibility_option(tmp_path):
    options_path = tmp_path / "options.cmake"
    options_path.write_text("add_compile_options(-fvisibility=hidden)\n")
    run_program(*write_project(tmp_path, "C CXX"), f"-DCMAKE_PROJECT_user_INCLUDE={options_path}")
    run_program("cmake", "--build", tmp_path / "build")
