# FetchContent fails in a C project

**Found by.** An independent tester, a model.

**Symptom.** With `project(user C)`, the documented commands end with "No known features for CXX compiler".
They work with `project(user C CXX)`, and `find_package` works with both.

**Cause.** `tfb_shared` has the public compile feature `cxx_std_20`. C++ is enabled in the directory of tfb,
but not in that of the parent.
Release 0.2.0 has it too.

**Fix.** The feature applies only to targets whose directory has a C++ compiler. It has no cost.

**Test.** `test_fetch_content_configures_in_a_c_project`.
