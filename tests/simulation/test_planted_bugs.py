"""A planted bug is evidence for the simulator only while it changes the source."""

import tomllib

import pytest
from plant_bugs import BUG_FILE, SOURCE_DIRECTORY, replace_code

BUGS = tomllib.loads(BUG_FILE.read_text())


@pytest.mark.parametrize("name", BUGS)
def test_planted_bug_matches_the_source_once(name):
    bug = BUGS[name]
    text = (SOURCE_DIRECTORY / bug["file"]).read_text()
    assert replace_code(text, bug["original"], bug["replacement"]) != text
