# The Python client of an installation prefix does not find its library

**Found by.** An independent tester, a model.

**Symptom.** After `cmake --install --prefix`, with `PYTHONPATH` set as in `docs/guide/installation.md`, `import
tfb` raises `OSError`. It works with `LD_LIBRARY_PATH`, which the manual requires only with pkg-config.

**Cause.** `_load_library` searches the package, a source tree and the system, but not `lib` of the prefix.
Release 0.2.0 has it too.

**Fix.** A package in `lib/python3/dist-packages` searches that `lib` before the system. It has no cost.

**Test.** `test_installed_python_client_needs_only_pythonpath`.
