import shutil

import pytest

HAS_FAILED = pytest.StashKey[bool]()
# Each takes 2 to 4 minutes on one xdist worker, and would otherwise end after all other files.
LONG_TEST_FILES = (
    "test_process_faults.py",
    "test_load_and_readout.py",
    "test_network_faults.py",
    "test_run_catalog_eviction.py",
)


def pytest_collection_modifyitems(items):
    items.sort(key=lambda item: item.path.name not in LONG_TEST_FILES)


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item, call):
    """Deletes `tmp_path`, with its preallocated buffers, after a test that has not failed."""
    report = (yield).get_result()
    item.stash[HAS_FAILED] = item.stash.get(HAS_FAILED, False) or report.failed
    directory = (item.funcargs or {}).get("tmp_path")
    if call.when == "teardown" and directory and not item.stash[HAS_FAILED]:
        shutil.rmtree(directory, ignore_errors=True)


def pytest_sessionfinish(session, exitstatus):
    """Deletes the files of shared fixtures after a passing run, unless `--basetemp` is given.

    xdist's workers have a `--basetemp`, so only its controller deletes.
    """
    if exitstatus == pytest.ExitCode.OK and session.config.option.basetemp is None:
        shutil.rmtree(session.config._tmp_path_factory.getbasetemp(), ignore_errors=True)
