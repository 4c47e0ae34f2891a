import shutil

import pytest


def pytest_sessionfinish(session, exitstatus):
    """Deletes the temporary files of a passing run, unless `--basetemp` names their directory.

    They include every cluster's preallocated buffers, and pytest would keep those of three runs.
    Deleting them earlier delays the `fsync` calls of running tests. xdist's workers have a
    `--basetemp`, so only its controller deletes.
    """
    if exitstatus == pytest.ExitCode.OK and session.config.option.basetemp is None:
        shutil.rmtree(session.config._tmp_path_factory.getbasetemp(), ignore_errors=True)
